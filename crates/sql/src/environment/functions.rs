//! Functions of the session, of transactions and their outcomes, and of advisory locks.

use std::time::Duration;

use baton_catalog::{OrSqlError, to_sql_error};
use baton_syntax::SettingScope;
use baton_transactions::{AdvisoryKey, AdvisoryMode, Status, Wait, Xid};
use baton_values::{Result, Value, sql_error};

use super::{Environment, declare_functions};
use crate::engine::{Answer, Question, StatementKind};
use crate::settings::SERVER_VERSION;
use crate::system::Blockers;

declare_functions! {
    version() -> Text, Stable;
    current_user() -> Name, Stable;
    session_user() -> Name, Stable;
    current_database() -> Name, Stable;
    current_schema() -> Name, Stable;
    current_schemas(Bool) -> Array(Name.oid()), Stable;
    current_setting(Text) -> Text, Stable;
    current_setting(Text, Bool) -> Text, Stable;
    set_config(Text, Text, Bool) -> Text, Volatile, strict: false;
    pg_client_encoding() -> Name, Stable;
    getdatabaseencoding() -> Name, Stable;
    pg_is_in_recovery() -> Bool, Volatile;
    pg_is_wal_replay_paused() -> Bool, Volatile;
    pg_backend_pid() -> Int4, Stable;
    pg_trigger_depth() -> Int4, Stable;
    current_query() -> Text, Volatile;
    inet_client_addr() -> Inet, Stable;
    inet_client_port() -> Int4, Stable;
    pg_blocking_pids(Int4) -> Array(Int4.oid()), Volatile;
    pg_cancel_backend(Int4) -> Bool, Volatile;
    pg_terminate_backend(Int4) -> Bool, Volatile;
    pg_stat_clear_snapshot() -> Void, Volatile;
    pg_stat_force_next_flush() -> Void, Volatile;
    pg_stat_reset() -> Void, Volatile;
    pg_stat_statements_reset() -> Void, Volatile;
    pg_stat_statements_reset(Oid, Oid, Int8) -> Void, Volatile;
    pg_sleep(Float8) -> Void, Volatile;
    pg_notify(Text, Text) -> Void, Volatile, strict: false;
    pg_listening_channels() -> Array(Text.oid()), Stable;
    pg_notification_queue_usage() -> Float8, Volatile;
    pg_export_snapshot() -> Text, Volatile;
    baton_node_id() -> Int4, Stable;
    baton_hold_spare_locks(Int4) -> Void, Volatile;
    pg_current_xact_id() -> Xid8, Stable;
    pg_current_xact_id_if_assigned() -> Xid8, Stable;
    txid_current() -> Int8, Stable;
    txid_current_if_assigned() -> Int8, Stable;
    baton_next_xact_id() -> Xid8, Volatile;
    pg_xact_status(Xid8) -> Text, Volatile;
    baton_outcome(Xid8) -> Text, Volatile;
    pg_advisory_lock(Int8) -> Void, Volatile;
    pg_advisory_lock(Int4, Int4) -> Void, Volatile;
    pg_advisory_lock_shared(Int8) -> Void, Volatile;
    pg_advisory_lock_shared(Int4, Int4) -> Void, Volatile;
    pg_advisory_xact_lock(Int8) -> Void, Volatile;
    pg_advisory_xact_lock(Int4, Int4) -> Void, Volatile;
    pg_advisory_xact_lock_shared(Int8) -> Void, Volatile;
    pg_advisory_xact_lock_shared(Int4, Int4) -> Void, Volatile;
    pg_try_advisory_lock(Int8) -> Bool, Volatile;
    pg_try_advisory_lock(Int4, Int4) -> Bool, Volatile;
    pg_try_advisory_lock_shared(Int8) -> Bool, Volatile;
    pg_try_advisory_lock_shared(Int4, Int4) -> Bool, Volatile;
    pg_try_advisory_xact_lock(Int8) -> Bool, Volatile;
    pg_try_advisory_xact_lock(Int4, Int4) -> Bool, Volatile;
    pg_try_advisory_xact_lock_shared(Int8) -> Bool, Volatile;
    pg_try_advisory_xact_lock_shared(Int4, Int4) -> Bool, Volatile;
    pg_advisory_unlock(Int8) -> Bool, Volatile;
    pg_advisory_unlock(Int4, Int4) -> Bool, Volatile;
    pg_advisory_unlock_shared(Int8) -> Bool, Volatile;
    pg_advisory_unlock_shared(Int4, Int4) -> Bool, Volatile;
    pg_advisory_unlock_all() -> Void, Volatile;
}

/// Above what release 0.1 gave in its first 4,095 lives, and still exact in a double.
const FIRST_TXID: i64 = 1 << 52;

/// A number that no life could have issued is a caller's slip, and `aborted` would have it pay again.
fn xid(value: &Value) -> Result<Xid> {
    match Xid(value.as_xid8()) {
        xid if xid.life() == baton_model::LifeId::default() => {
            Err(sql_error!(INVALID_PARAMETER_VALUE, "{xid} is not a transaction's ID")
                .with_hint("An ID comes from pg_current_xact_id() or baton_next_xact_id()."))
        }
        xid => Ok(xid),
    }
}

impl Environment {
    pub(super) async fn call_session_function(&self, name: &str, args: &[Value]) -> Result<Value> {
        let (connection, directory) = (&self.connection, self.access.directory());
        let role = |oid| directory.role(oid).map(|role| role.name.as_str()).into();
        let assigned = || self.transaction().xid_if_assigned();
        Ok(match name {
            "pg_current_xact_id" => Value::Xid8(self.transaction().xid().or_sql()?.0),
            "pg_current_xact_id_if_assigned" => {
                assigned().map_or(Value::Null, |it| Value::Xid8(it.0))
            }
            "txid_current_if_assigned" if assigned().is_none() => Value::Null,
            "txid_current" | "txid_current_if_assigned" => {
                Value::Int(FIRST_TXID + self.transaction().rank().await.or_sql()? as i64)
            }
            "baton_next_xact_id" => {
                self.asked_for_id.set(true);
                Value::Xid8(connection.next_xid().0)
            }
            "pg_xact_status" => match args[0].as_xid8() {
                // PostgreSQL's invalid ID, and those that stand for its bootstrap and for frozen rows.
                0 => Value::Null,
                1 | 2 => spell(Status::Committed),
                _ => spell(connection.status(xid(&args[0])?).await.or_sql()?),
            },
            "baton_outcome" if directory.is_superuser(self.access.role()) => {
                spell(connection.outcome(xid(&args[0])?).await.or_sql()?)
            }
            "baton_outcome" => {
                spell(connection.outcome_sparing_others(xid(&args[0])?).await.or_sql()?)
            }
            "version" => {
                format!("PostgreSQL {SERVER_VERSION} on {}", std::env::consts::ARCH).into()
            }
            "current_user" => role(self.access.role()),
            "session_user" => role(self.session.settings.borrow().current.session_role),
            "current_database" => self.database.name.as_str().into(),
            "current_schema" => {
                self.access.search_path().first().map(|oid| directory.schema_name(*oid)).into()
            }
            "current_schemas" => {
                let path = if args[0].as_bool() {
                    self.access.schemas_for(None)?
                } else {
                    self.access.search_path()
                };
                Value::array(path.iter().map(|oid| directory.schema_name(*oid).into()).collect())
            }
            "current_setting" => match self.session.settings.borrow().get(args[0].as_str()) {
                Err(_) if args.get(1).is_some_and(Value::is_true) => Value::Null,
                found => found?.1.into(),
            },
            "set_config" if args[0].is_null() => {
                return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name"));
            }
            "set_config" => {
                let local = args[2].is_true();
                let scope = if local { SettingScope::Transaction } else { SettingScope::Session };
                let value = (!args[1].is_null()).then(|| args[1].as_str());
                self.set(args[0].as_str(), value, scope)?;
                self.session.settings.borrow().get(args[0].as_str())?.1.into()
            }
            "pg_client_encoding" => self.session.settings.borrow().get("client_encoding")?.1.into(),
            "getdatabaseencoding" => "UTF8".into(),
            "pg_is_in_recovery" => false.into(),
            "pg_is_wal_replay_paused" => {
                Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is not in progress"))?
            }
            "pg_trigger_depth" => self.frames.triggers.get().into(),
            "pg_backend_pid" => self.notifications.sender.get().into(),
            "current_query" => self.local.handle.activity.lock().query.as_deref().into(),
            "inet_client_addr" => self.local.handle.activity.lock().client.map(|it| it.ip()).into(),
            "inet_client_port" => {
                self.local.handle.activity.lock().client.map(|it| i32::from(it.port())).into()
            }
            "baton_node_id" => i32::from(self.service.life.node().0).into(),
            "baton_hold_spare_locks" => {
                self.require_superuser("hold spare locks")?;
                let held = self.service.cache.hold_spare_locks(args[0].as_int().max(0) as u32);
                let held = connection.interruptible(held).await.or_sql()?;
                held.map_err(|error| to_sql_error(error.into()))?;
                Value::VOID
            }
            "pg_blocking_pids" => self.blocking_pids(args[0].as_int() as i32).await?,
            "pg_cancel_backend" => self.interrupt(args[0].as_int() as i32, false).await?.into(),
            "pg_terminate_backend" => self.interrupt(args[0].as_int() as i32, true).await?.into(),
            "pg_notify" => {
                let text = |at: usize| if args[at].is_null() { "" } else { args[at].as_str() };
                self.notify(text(0), text(1)).map(|()| Value::VOID)?
            }
            "pg_listening_channels" => {
                Value::array(self.notifications.channels().into_iter().map(Value::from).collect())
            }
            // No listener holds notifications back, so there is no shared queue that could fill up.
            "pg_notification_queue_usage" => 0.0.into(),
            "pg_export_snapshot" => self.export_snapshot().await?.into(),
            "pg_stat_statements_reset" => {
                self.require_superuser("reset statistics")?;
                let number = |at: usize| args.get(at).map_or(0, Value::as_int);
                let which = StatementKind {
                    role: number(0) as u32,
                    database: number(1) as u32,
                    id: number(2) as u64,
                };
                self.ask_all(Question::ForgetStatements(which)).await.map(|_| Value::VOID)?
            }
            // A statement adds to its node's counts as it runs, so nothing is left to flush.
            "pg_stat_clear_snapshot" => {
                self.listed_sessions.take();
                Value::VOID
            }
            "pg_stat_force_next_flush" => Value::VOID,
            "pg_stat_reset" => {
                self.require_superuser("reset statistics")?;
                self.ask_all(Question::ForgetUsage(self.access.database()))
                    .await
                    .map(|_| Value::VOID)?
            }
            "pg_sleep" => {
                let time = Duration::try_from_secs_f64(args[0].as_float().clamp(0.0, 1e9))
                    .unwrap_or_default();
                connection.interruptible(baton_host::sleep(time)).await.or_sql()?;
                Value::VOID
            }
            "pg_advisory_unlock_all" => {
                self.local.note_lock_change(connection.holds_advisory_locks());
                connection.advisory_unlock_all();
                Value::VOID
            }
            _ => self.advisory(name, args).await?,
        })
    }

    /// The function's name says which lock, for how long, and whether to wait.
    async fn advisory(&self, name: &str, args: &[Value]) -> Result<Value> {
        let key = match args {
            [first, second] => AdvisoryKey::Two(first.as_int() as i32, second.as_int() as i32),
            _ => AdvisoryKey::One(args[0].as_int()),
        };
        let (mode, lock) = match name.ends_with("shared") {
            true => (AdvisoryMode::Shared, "ShareLock"),
            false => (AdvisoryMode::Exclusive, "ExclusiveLock"),
        };
        if name.contains("unlock") {
            let held = self.connection.advisory_unlock(key, mode);
            self.local.note_lock_change(held);
            if !held {
                self.notice(sql_error!(WARNING, "you don't own a lock of type {lock}"));
            }
            return Ok(held.into());
        }
        let wait = if name.contains("try") { Wait::NoWait } else { Wait::Block };
        let taken = match name.contains("xact") {
            true => self.transaction().advisory_lock(key, mode, wait).await.or_sql()?,
            false => {
                let taken = self.connection.advisory_lock(key, mode, wait).await.or_sql()?;
                self.local.note_lock_change(taken);
                taken
            }
        };
        Ok(if wait == Wait::Block { Value::VOID } else { taken.into() })
    }

    async fn blocking_pids(&self, pid: i32) -> Result<Value> {
        let blockers = match self.blockers.take().filter(|it| it.is_fresh()) {
            Some(blockers) => blockers,
            None => Box::new(Blockers::survey(self).await?),
        };
        let pids = blockers.of(self, pid).await?;
        self.blockers.set(Some(blockers));
        Ok(Value::array(pids.into_iter().map(Value::from).collect()))
    }

    /// Every function that a session computes.
    pub fn all_functions() -> impl Iterator<Item = &'static baton_query::SessionFunction> {
        let others = [
            super::sequences::FUNCTIONS,
            crate::system::FUNCTIONS,
            crate::replication::functions::FUNCTIONS,
        ];
        FUNCTIONS.iter().chain(others.into_iter().flatten())
    }

    pub async fn ask_all(&self, question: Question) -> Result<Vec<(baton_model::Member, Answer)>> {
        let answers = self.connection.interruptible(self.service.peers.ask_all(question.clone()));
        let answers = answers.await.or_sql()?.map_err(|evicted| to_sql_error(evicted.into()))?;
        for (member, answer) in &answers {
            let (node, cause) = match answer {
                Answer::Failed(cause) => (member.node, cause),
                Answer::Outage => return Err(to_sql_error(baton_transactions::Error::Outage)),
                _ => continue,
            };
            return Err(match question {
                Question::Checkpoint => {
                    sql_error!(IO_ERROR, "node {node} could not checkpoint: {cause}")
                }
                Question::Interrupt { pid, .. } => sql_error!(
                    IO_ERROR,
                    "node {node} has signalled session {pid}, but could not store that: {cause}"
                )
                .with_detail(
                    "If its proxy is cut off, that may resume it once the node has stopped.",
                ),
                _ => sql_error!(PROGRAM_LIMIT_EXCEEDED, "node {node} could not answer: {cause}"),
            });
        }
        Ok(answers)
    }

    /// Has every member store its changes and trim its log.
    pub async fn checkpoint(&self) -> Result<()> {
        self.ask_all(Question::Checkpoint).await.map(drop)
    }
}

fn spell(status: Status) -> Value {
    Value::text(match status {
        Status::InProgress => "in progress",
        Status::Committed => "committed",
        Status::Aborted => "aborted",
    })
}
