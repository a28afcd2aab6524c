//! The functions of slots, positions and publications.

use baton_catalog::{Access, OrSqlError, Relation};
use baton_pgoutput::{Lsn, Message};
use baton_query::session_row;
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Result, SqlError, Value, check_room, sql_error};
use bytes::Bytes;

use super::{no_publication, refusal};
use crate::environment::{Environment, declare_functions};

declare_functions! {
    pg_create_logical_replication_slot(Name, Name) -> Record, Volatile;
    pg_create_logical_replication_slot(Name, Name, Bool) -> Record, Volatile;
    pg_create_logical_replication_slot(Name, Name, Bool, Bool) -> Record, Volatile;
    pg_drop_replication_slot(Name) -> Void, Volatile;
    pg_replication_slot_advance(Name, PgLsn) -> Record, Volatile;
    pg_current_wal_lsn() -> PgLsn, Volatile;
    pg_current_wal_flush_lsn() -> PgLsn, Volatile;
    pg_current_wal_insert_lsn() -> PgLsn, Volatile;
    pg_last_wal_receive_lsn() -> PgLsn, Volatile;
    pg_last_wal_replay_lsn() -> PgLsn, Volatile;
    pg_logical_emit_message(Bool, Text, Text) -> PgLsn, Volatile;
    pg_logical_emit_message(Bool, Text, Bytea) -> PgLsn, Volatile;
    pg_get_publication_tables(Text) -> Array(Record.oid()), Stable;
    pg_get_replica_identity_index(RegClass) -> RegClass, Stable;
    baton_resume_slot(Name) -> Void, Volatile;
    baton_revision(Oid) -> Text, Stable;
}

pub(crate) async fn call(env: &Environment, function: &str, args: &[Value]) -> Result<Value> {
    let (access, name) = (&env.access, || args[0].as_str());
    let slot_at = |position| session_row(function, vec![args[0].clone(), Value::Xid8(position)]);
    Ok(match function {
        "pg_create_logical_replication_slot" if args.get(3).is_some_and(Value::is_true) => {
            return Err(SqlError::unsupported("a slot for two-phase commits"));
        }
        "pg_create_logical_replication_slot" => {
            env.require_first_run("making a replication slot")?;
            let is_temporary = args.get(2).is_some_and(Value::is_true);
            slot_at(env.create_slot(name(), args[1].as_str(), is_temporary).await?.0)
        }
        "pg_drop_replication_slot" => {
            env.require_first_run("dropping a replication slot")?;
            env.drop_slot(name(), false).await.map(|()| Value::VOID)?
        }
        "pg_replication_slot_advance" => {
            let (claim, wanted) = (env.claim_slot(name()).await?, args[1].as_xid8());
            let position =
                env.on_feed(claim.confirm(wanted)).await?.map_err(|it| refusal(name(), it))?;
            if wanted < position {
                let (wanted, least) = (Lsn(wanted), Lsn(position));
                let message =
                    format!("cannot advance replication slot to {wanted}, minimum is {least}");
                return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"));
            }
            slot_at(position)
        }
        "baton_resume_slot" => {
            env.require_first_run("resuming a replication slot")?;
            env.resume_slot(name()).await.map(|()| Value::VOID)?
        }
        // As on any primary.
        "pg_last_wal_receive_lsn" | "pg_last_wal_replay_lsn" => Value::Null,
        "pg_logical_emit_message" => emit(env, args).await?,
        "baton_revision" => {
            let oid = args[0].as_int() as u32;
            let of_table = access.revision_of(oid, &*env.snapshots_directory().await?).await?;
            let publication = access.publications().await?.into_iter().find(|it| it.oid == oid);
            of_table.or(publication.map(|it| it.revision.to_string())).as_deref().into()
        }
        "pg_get_publication_tables" => {
            let all = access.publications().await?;
            let found =
                all.iter().find(|it| it.name == name()).ok_or_else(|| no_publication(name()))?;
            let relations = access.all_relations(Sight::Latest).await?;
            let covered =
                relations.iter().filter(|it| matches!(it, Relation::Table(it) if found.covers(it)));
            let row = |it: &Relation| {
                session_row(function, vec![it.oid.into(), Value::Null, Value::Null])
            };
            Value::array(covered.map(row).collect())
        }
        "pg_get_replica_identity_index" => {
            match access
                .by_oid(args[0].as_int() as u32, TableLock::AccessShare, Wait::Block)
                .await?
            {
                Some(Relation::Table(table)) => {
                    table.identity_index().map(|at| table.indexes[at].oid).into()
                }
                _ => Value::Null,
            }
        }
        _ => Value::Xid8(env.on_feed(env.service.database.seal_feed()).await?),
    })
}

/// Returns a position before the message's, which it gets only when it is sealed.
async fn emit(env: &Environment, args: &[Value]) -> Result<Value> {
    let content = match &args[2] {
        Value::Bytea(_) => args[2].as_bytes(),
        text => text.as_str().as_bytes(),
    };
    check_room(2 * content.len())?;
    let (is_transactional, prefix) = (args[0].as_bool(), args[1].as_str().to_owned());
    let message = Message::Emitted {
        is_transactional,
        at: Lsn(0),
        prefix,
        content: Bytes::copy_from_slice(content),
    };
    let record = async |access: &Access| match access.records_messages().await? {
        true => {
            access.transaction().record(access.database(), |out| message.encode(out)).await.or_sql()
        }
        false => Ok(()),
    };
    let before = env.service.database.known_end_of_feed();
    if is_transactional {
        record(&env.access).await?;
    } else {
        env.require_first_run("a message outside a transaction")?;
        let apart = async {
            let access = env.service.begin_in(&env.database.catalog);
            record(&access).await?;
            crate::engine::commit(&access).await
        };
        env.connection.interruptible(Box::pin(apart)).await.or_sql()??;
    }
    Ok(Value::Xid8(before))
}
