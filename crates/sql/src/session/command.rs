//! The utility statements that act on the session, and the few that only lock or maintain.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Deferral, Named, Privileges, Relation};
use baton_query::{Column, Expression, Purpose, resolve_type};
use baton_syntax::ast::Expr;
use baton_syntax::{Command, Fetch, Name, SettingScope};
use baton_transactions::{TableLock, Wait};
use baton_values::{NO_TYPMOD, Result, SqlState, Type, Value, sql_error};

use super::cursor::no_cursor;
use super::execute::{Ran, plan_for};
use super::output::Sink;
use super::plan::Source;
use super::portal::Prepared;
use super::{Conversation, Outcome, Stop};
use crate::environment::Environment;
use crate::settings::{KNOWN, Known, join_values};
use crate::{TransactionStatus, ddl};

impl Conversation<'_> {
    /// The columns of the rows that a command returns, if it returns any.
    pub(super) fn command_columns(&self, command: &Command) -> Result<Option<Vec<Column>>> {
        let text = |name: &str| Column {
            name: name.into(),
            ty: Type::Text,
            typmod: NO_TYPMOD,
            origin: None,
        };
        Ok(match command {
            Command::Show(None) => Some(["name", "setting", "description"].map(text).into()),
            Command::Show(Some(name)) => {
                Some(vec![text(&self.state.settings.borrow().get(name)?.0)])
            }
            Command::Fetch(fetch) if !fetch.discard => {
                let name = fetch.cursor.as_bytes();
                let of_portal = || self.portals.get(name)?.statement.last_plan();
                let plan = self.cursors.get(name).map(|it| it.plan.clone()).or_else(of_portal);
                plan.and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            // What `PREPARE` made is a query, so this goes no deeper.
            Command::Execute { name, .. } => {
                let plan = self.statement(name.as_bytes())?.last_plan();
                plan.and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            _ => None,
        })
    }

    pub(super) async fn command(
        &mut self,
        command: &Command,
        prepared: Option<&Prepared>,
        params: Vec<Value>,
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        if let Command::DiscardAll = command {
            self.require_alone("DISCARD ALL", sink)?;
            // A pool ignores the answer, and would lend the session to a stranger as it stands.
            return self.discard_all().await.map(|()| "DISCARD ALL".into()).or(Err(Stop::Close));
        }
        // A held cursor can go back by one `FETCH` only, so earlier replies must stand.
        self.confirm().await?;
        let env = &self.start_statement().await?;
        let in_block = self.block.status != TransactionStatus::Idle || sink.among_several;
        let require_block =
            |this: &Self, what| if in_block { Ok(()) } else { this.require_block(what) };
        let tag = match command {
            Command::Set { scope, name, values } => {
                if *scope == SettingScope::Transaction {
                    require_block(self, "SET LOCAL").unwrap_or_else(|it| self.state.notice(it));
                }
                env.set(name, join_values(name, values)?.as_deref(), *scope)?;
                "SET"
            }
            Command::SetModes { scope, prefix, modes } => {
                if *scope == SettingScope::Transaction {
                    require_block(self, "SET TRANSACTION")
                        .unwrap_or_else(|it| self.state.notice(it));
                }
                for (mode, value) in modes {
                    env.set(&format!("{prefix}transaction_{mode}"), Some(value), *scope)?;
                }
                "SET"
            }
            Command::SetConstraints { names, deferred } => {
                require_block(self, "SET CONSTRAINTS").unwrap_or_else(|it| self.state.notice(it));
                set_constraints(env, names, *deferred).await?;
                "SET CONSTRAINTS"
            }
            Command::Reset(Some(name)) => {
                env.set(name, None, SettingScope::Session).map(|()| "RESET")?
            }
            Command::Reset(None) => {
                self.state.settings.borrow_mut().reset_all(&env.access.directory())?;
                "RESET"
            }
            Command::Show(name) => {
                Box::pin(self.show(env, command, name.as_deref(), sink)).await.map(|()| "SHOW")?
            }
            Command::Prepare { name, types, query } => {
                let declared = types.iter().map(|ty| Ok(Some(resolve_type(&**env, ty)?.0)));
                let source = Source::named(name, declared.collect::<Result<_>>()?, query.clone());
                let prepared = Prepared::new(env, Arc::new(source)).await?;
                self.keep_statement(name.as_bytes(), prepared).map(|()| "PREPARE")?
            }
            Command::Execute { name, arguments } => {
                return self.execute_prepared(env, name, arguments, sink).await;
            }
            Command::Deallocate(Some(name)) => {
                self.statement(name.as_bytes())?;
                self.close_statement(name.as_bytes());
                "DEALLOCATE"
            }
            Command::Deallocate(None) => {
                self.close_named_statements();
                "DEALLOCATE ALL"
            }
            Command::Declare(declare) => {
                if !declare.hold {
                    require_block(self, "DECLARE CURSOR")?;
                }
                let plan = plan_for(env, &declare.query, prepared).await?;
                self.declare(env, declare, plan, params).await.map(|()| "DECLARE CURSOR")?
            }
            Command::Fetch(Fetch { cursor, movement, discard }) => {
                let sink = Some(sink).filter(|_| !discard);
                let count = self.fetch(env, cursor.as_bytes(), *movement, sink).await?;
                return Ok(Ran::counted(if *discard { "MOVE" } else { "FETCH" }, count));
            }
            Command::Close(Some(name)) => {
                let name = name.as_bytes();
                let found = self.portals.remove(name).is_some() || self.close_cursor(name);
                found.then_some("CLOSE CURSOR").ok_or_else(|| no_cursor(name))?
            }
            Command::Close(None) => {
                self.close_all_cursors();
                "CLOSE CURSOR ALL"
            }
            Command::DiscardAll => unreachable!("it has been run"),
            Command::DiscardSequences => {
                self.state.drawn.take();
                "DISCARD SEQUENCES"
            }
            Command::Vacuous(tag) => tag,
            Command::Lock { tables, mode, wait } => {
                require_block(self, "LOCK TABLE")?;
                for name in tables {
                    lock(env, name, *mode, *wait).await?;
                }
                "LOCK TABLE"
            }
            Command::Maintain { tag, tables } => {
                if *tag == "VACUUM" {
                    self.require_alone(tag, sink)?;
                }
                for Name { schema, name } in tables {
                    env.access.relation(schema.as_deref(), name, TableLock::AccessShare).await?;
                }
                if *tag == "VACUUM" {
                    self.commit_implicit().await?;
                }
                tag
            }
            Command::VacuumFull(tables) => {
                self.require_alone("VACUUM", sink)?;
                self.prepare_for_commits().await?;
                Box::pin(ddl::vacuum_full(env, tables)).await?;
                self.commit_implicit().await.map(|()| "VACUUM")?
            }
            Command::Checkpoint => {
                env.require_superuser("run CHECKPOINT")?;
                env.checkpoint().await.map(|()| "CHECKPOINT")?
            }
        };
        Ok(tag.into())
    }

    async fn show(
        &mut self,
        env: &Environment,
        command: &Command,
        name: Option<&str>,
        sink: &mut Sink,
    ) -> Result<()> {
        let columns = self.command_columns(command)?.expect("SHOW returns rows");
        let settings = self.state.settings.borrow().clone();
        self.begin_rows(&columns, sink);
        if let Some(name) = name {
            return self.send_row(env, &columns, &[settings.get(name)?.1.into()], sink).await;
        }
        for Known { name, .. } in KNOWN.iter() {
            let row = [(*name).into(), settings.get(name)?.1.into(), "".into()];
            self.send_row(env, &columns, &row, sink).await?;
        }
        Ok(())
    }

    async fn execute_prepared(
        &mut self,
        env: &Rc<Environment>,
        name: &str,
        arguments: &[Expr],
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        let prepared = self.statement(name.as_bytes())?;
        if !prepared.is_query() {
            return Err(
                baton_values::SqlError::unsupported("EXECUTE of a utility statement").into()
            );
        }
        if arguments.len() != prepared.types.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(sql_error!(SYNTAX_ERROR, "{message}").into());
        }
        if prepared.last_plan().is_some_and(|plan| plan.names_relations) {
            env.listing().await?;
        }
        if prepared.types.iter().copied().any(super::portal::needs_catalog) {
            env.access.refresh().await?;
        }
        let mut params = Vec::new();
        for (argument, &ty) in arguments.iter().zip(&prepared.types) {
            let bound =
                Expression::bind(&**env, None, argument, Purpose::Argument, Some((ty, NO_TYPMOD)));
            params.push(bound.await?.eval(&**env, &[]).await?);
        }
        let plan = prepared.plan(env).await?;
        self.run_plan(env, plan, params, env.statement(), sink).await
    }

    /// It commits at once, so that no later error brings the settings back.
    async fn discard_all(&mut self) -> Outcome {
        let env = self.start_statement().await?;
        self.close_all_cursors();
        self.close_named_statements();
        self.state.drawn.take();
        self.state.note_lock_change(env.connection.holds_advisory_locks());
        env.connection.advisory_unlock_all();
        env.connection.abort_next_xid();
        env.set("session_authorization", None, SettingScope::Session)?;
        self.state.settings.borrow_mut().reset_all(&env.access.directory())?;
        self.commit_implicit().await
    }
}

async fn set_constraints(env: &Environment, names: &[Name], deferred: bool) -> Result<()> {
    let mut oids = Vec::new();
    for name in names {
        let (listing, before) = (env.listing().await?, oids.len());
        for schema in env.access.schemas_for(name.qualifier())? {
            let tables = listing.tables().filter(|table| table.schema == schema);
            let keys =
                tables.flat_map(|table| &table.foreign_keys).filter(|key| key.name == name.name);
            for key in keys {
                if deferred && key.deferral == Deferral::NotDeferrable {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "constraint \"{name}\" is not deferrable"
                    ));
                }
                oids.push(key.oid);
            }
            if oids.len() > before {
                break;
            }
        }
        if oids.len() == before {
            return Err(sql_error!(UNDEFINED_OBJECT, "foreign key \"{name}\" does not exist"));
        }
    }
    env.deferred.set(env, Some(&oids[..]).filter(|oids| !oids.is_empty()), deferred).await
}

/// Locks a table, or a view and all that it reads.
async fn lock(env: &Environment, name: &Name, mode: TableLock, wait: Wait) -> Result<()> {
    let explain = |error: baton_values::SqlError| match error.state {
        SqlState::LOCK_NOT_AVAILABLE if wait == Wait::NoWait => {
            sql_error!(LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"{name}\"")
        }
        _ => error,
    };
    let mut any_of = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
    any_of.set(Privileges::INSERT, mode == TableLock::RowExclusive);
    any_of.set(Privileges::SELECT, mode == TableLock::AccessShare);
    let require = |role, relation: &Relation| env.access.require_any(role, any_of, relation);
    // Even waiting for a lock holds up the table's users, so the right to it comes first.
    if let Some(relation) = env.access.peek(name.qualifier(), &name.name).await? {
        require(env.access.role(), &relation)?;
    }
    let relation = match env
        .access
        .find(name.qualifier(), &name.name, mode, wait)
        .await
        .map_err(explain)?
    {
        Some(Named::Relation(relation)) if !matches!(relation, Relation::Sequence(_)) => relation,
        Some(_) => return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot lock relation \"{name}\"")),
        None => return Err(ddl::no_relation(name)),
    };
    require(env.access.role(), &relation)?;
    let (mut pending, mut seen) = (vec![relation], baton_model::HashSet::default());
    while let Some(relation) = pending.pop() {
        if let Relation::View(view) = relation
            && seen.insert(view.oid)
        {
            baton_query::end_long_turn().await;
            for &source in &view.sources {
                if let Some(relation) = env.access.peek_at(source).await? {
                    require(view.owner, &relation)?;
                }
                pending.extend(env.access.by_oid(source, mode, wait).await.map_err(explain)?);
            }
        }
    }
    Ok(())
}
