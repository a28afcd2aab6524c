//! The commands of a replication connection. Such a session never moves, since its consumer knows how to resume.

mod sender;

use baton_catalog::OrSqlError;
use baton_pgoutput::{BadCommand, Command, Lsn, Options};
use baton_query::Column;
use baton_transactions::Isolation;
use baton_values::{NO_TYPMOD, NoSession, Result, SqlError, Type, Value, parse_text, sql_error};

use super::output::Sink;
use super::{Conversation, Session};
use crate::TransactionStatus;
use crate::runner::{Caller, Outcome, Runner};

/// What becomes of a new slot's snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Snapshot {
    Export,
    Use,
    Nothing,
}

/// Whether a startup packet's `replication` asks for a replication connection.
pub fn is_for_replication(parameters: &[(String, String)]) -> bool {
    let asked = parameters.iter().rfind(|(name, value)| name == "replication" && !value.is_empty());
    asked.is_some_and(|(_, value)| !["false", "off", "no", "0"].contains(&&*value.to_lowercase()))
}

fn snapshot_option(options: &Options) -> Result<Snapshot> {
    let mut snapshot = Snapshot::Export;
    for (name, value) in options {
        snapshot = match (&**name, value.as_deref()) {
            ("snapshot", Some("export")) => Snapshot::Export,
            ("snapshot", Some("use")) => Snapshot::Use,
            ("snapshot", Some("nothing")) => Snapshot::Nothing,
            ("two_phase", value)
                if !parse_text(&NoSession, Type::Bool, value.unwrap_or("on"))?.is_true() =>
            {
                snapshot
            }
            ("two_phase", _) => return Err(SqlError::unsupported("a slot for two-phase commits")),
            (name, value) => {
                let option = [name, value.unwrap_or_default()].join(" ");
                let message =
                    format!("unrecognized option of CREATE_REPLICATION_SLOT: {}", option.trim());
                return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
            }
        };
    }
    Ok(snapshot)
}

impl Session {
    pub(super) fn take_commands(&self, parameters: &[(String, String)]) -> Result<()> {
        if parameters.iter().any(|(name, value)| name == "replication" && value != "database") {
            return Err(SqlError::unsupported("physical replication")
                .with_hint("For logical replication, connect with replication=database."));
        }
        self.env.apply_settings();
        self.env.replication.takes_commands.set(true);
        crate::replication::require_right(&self.env)
    }
}

impl Conversation<'_> {
    /// False, with nothing done, if the text is SQL.
    pub(super) async fn replicate(&mut self, text: &str) -> Outcome<bool> {
        let command = Command::parse(text).map_err(|bad| match bad {
            BadCommand::Syntax(_) => sql_error!(SYNTAX_ERROR, "{bad}"),
            BadCommand::TooLong => sql_error!(PROGRAM_LIMIT_EXCEEDED, "{bad}"),
            BadCommand::Unsupported(what) => SqlError::unsupported(what),
        });
        let Some(command) = command? else { return Ok(false) };
        let runner @ Runner { env, .. } = self.runner;
        env.show_statement(
            &text[..text.floor_char_boundary(crate::engine::SHOWN_QUERY_BYTES)].into(),
        );
        self.link.sink = Sink::simple();
        self.link.replies.note_work();
        self.link.begin_statement().await?;
        runner.start_statement(&mut self.link).await?;
        let tag = match command {
            Command::IdentifySystem => {
                let end = env.on_feed(env.service.database.seal_feed()).await?;
                let system = env.service.life.database();
                self.answer([
                    ("systemid", Type::Text, system.to_string().into()),
                    ("timeline", Type::Int4, 1.into()),
                    ("xlogpos", Type::Text, Lsn(end).to_string().into()),
                    ("dbname", Type::Text, env.database.name.as_str().into()),
                ])
                .await?;
                "IDENTIFY_SYSTEM"
            }
            Command::CreateSlot { name, is_temporary, plugin, options } => {
                let snapshot = snapshot_option(&options)?;
                self.create_slot(&name, &plugin, is_temporary, snapshot).await?;
                "CREATE_REPLICATION_SLOT"
            }
            Command::DropSlot { name, waits } => {
                env.drop_slot(&name, waits).await.map(|()| "DROP_REPLICATION_SLOT")?
            }
            Command::Start { slot, from, options } => {
                self.require_no_block("START_REPLICATION")?;
                Box::pin(self.stream(&slot, from, &options)).await.map(|()| "START_REPLICATION")?
            }
        };
        self.link.end_statement();
        self.link.complete(tag.into());
        Ok(true)
    }

    fn require_no_block(&self, what: &str) -> Result<()> {
        match self.runner.block.status() {
            TransactionStatus::Idle => Ok(()),
            _ => Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "{what} cannot run inside a transaction block"
            )),
        }
    }

    async fn answer<const N: usize>(&mut self, row: [(&str, Type, Value); N]) -> Result<()> {
        let column = |(name, ty, _): &(&str, Type, Value)| Column {
            name: (*name).into(),
            ty: *ty,
            typmod: NO_TYPMOD,
            domain: None,
            origin: None,
        };
        let columns = row.each_ref().map(column);
        self.link.begin_rows(&columns, None);
        self.link.send_row(&columns, &row.map(|(_, _, value)| value)).await
    }

    async fn create_slot(
        &mut self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
        snapshot: Snapshot,
    ) -> Outcome {
        let Runner { env, block } = self.runner;
        let is_fresh = block.status() == TransactionStatus::InTransaction
            && env.session.modes().isolation == Isolation::RepeatableRead
            && !env.queried.get()
            && env.savepoints.get() == 0;
        if snapshot == Snapshot::Export {
            self.require_no_block("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export')")?;
        } else if snapshot == Snapshot::Use && !is_fresh {
            let message = "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must come first in a REPEATABLE READ transaction";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}").into());
        }
        let (position, holder) = env.create_slot(name, plugin, is_temporary).await?;
        let mut exported = None;
        if snapshot == Snapshot::Use {
            env.queried.set(true);
            env.transaction().import_snapshot(holder.snapshot().await.or_sql()?).await.or_sql()?;
            block.note_statement();
        } else if snapshot == Snapshot::Export {
            // It is withdrawn when the next transaction ends.
            block.forget_transaction();
            exported = Some(env.export_snapshot_of(holder).await?);
        }
        let row = [
            ("slot_name", name.into()),
            ("consistent_point", Lsn(position).to_string().into()),
            ("snapshot_name", exported.as_deref().into()),
            ("output_plugin", plugin.into()),
        ];
        Ok(self.answer(row.map(|(name, value)| (name, Type::Text, value))).await?)
    }
}
