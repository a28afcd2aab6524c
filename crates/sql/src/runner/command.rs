//! The utility statements that act on the session, and the few that only lock or maintain.

use std::sync::Arc;

use baton_catalog::{Deferral, Named, OrSqlError, Privileges, Relation};
use baton_query::{Column, Expression, Purpose, resolve_type};
use baton_syntax::ast::Expr;
use baton_syntax::{Command, Control, Explain, Name, SettingScope, Statement};
use baton_transactions::{TableLock, Wait};
use baton_values::{NO_TYPMOD, Result, SqlState, Type, sql_error};

use super::execute::prepare_for_commits;
use super::statements::no_statement;
use super::{Call, Caller, Outcome, Prepared, Ran, Runner, Source, Stop, needs_catalog};
use crate::ddl;
use crate::environment::{ChannelChange, Environment};
use crate::settings::{KNOWN, Known, join_values};

impl Runner {
    /// The columns of the rows that a command returns, if it returns any.
    pub fn command_columns(&self, command: &Command) -> Result<Option<Vec<Column>>> {
        let text = |name: &str| Column {
            name: name.into(),
            ty: Type::Text,
            typmod: NO_TYPMOD,
            domain: None,
            origin: None,
        };
        Ok(match command {
            Command::Show(None) => Some(["name", "setting", "description"].map(text).into()),
            Command::Show(Some(name)) => {
                Some(vec![text(&self.env.session.settings.borrow().get(name)?.0)])
            }
            Command::Fetch(fetch) if !fetch.discard => {
                let name = fetch.cursor.as_bytes();
                let portals = &self.block.portals;
                let of_portal = || portals.portal(name)?.0.last_plan();
                let plan = portals.cursor(name).map(|(plan, _)| plan).or_else(of_portal);
                plan.and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            Command::Execute { explain: Some(options), .. } => {
                Some(vec![Column::of_plan(*options)])
            }
            // What `PREPARE` made is a query, so this goes no deeper.
            Command::Execute { name, .. } => {
                let plan = self.env.session.statements.get(name.as_bytes())?.last_plan();
                plan.and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            _ => None,
        })
    }

    pub(super) async fn command(
        &self,
        caller: &mut impl Caller,
        command: &Command,
        call: Call<'_>,
    ) -> Outcome<Ran> {
        let Runner { env, block } = self;
        if let Command::DiscardAll = command {
            self.require_alone("DISCARD ALL", &call)?;
            // A pool ignores the answer, and would lend the session to a stranger as it stands.
            let discarded = self.discard_all(caller).await;
            return discarded.map(|()| "DISCARD ALL".into()).or(Err(Stop::Close));
        }
        // A held cursor can go back by one `FETCH` only, so earlier replies must stand.
        caller.confirm().await?;
        if matches!(command, Command::Close(_) | Command::Deallocate(_))
            && block.status() == crate::TransactionStatus::InTransaction
        {
            // A failure would lose the block. So it reads nothing, and then has nothing to wait for.
            block.enter()?;
            env.transaction().check_running().or_sql()?;
        } else {
            self.start_statement(caller).await?;
        }
        let is_in_transaction = call.among_several || env.frames.are_any_open();
        let require_block =
            |what| if is_in_transaction { Ok(()) } else { block.require_block(what) };
        let statements = &env.session.statements;
        let tag = match command {
            Command::Set { scope, name, values } => {
                if *scope == SettingScope::Transaction {
                    require_block("SET LOCAL").unwrap_or_else(|it| env.notice(it));
                }
                env.set(name, join_values(name, values)?.as_deref(), *scope)?;
                "SET"
            }
            Command::SetModes { scope, prefix, modes } => {
                if *scope == SettingScope::Transaction {
                    require_block("SET TRANSACTION").unwrap_or_else(|it| env.notice(it));
                }
                for (mode, value) in modes {
                    env.set(&format!("{prefix}transaction_{mode}"), Some(value), *scope)?;
                }
                "SET"
            }
            Command::SetConstraints { names, deferred } => {
                require_block("SET CONSTRAINTS").unwrap_or_else(|it| env.notice(it));
                set_constraints(env, names, *deferred).await?;
                "SET CONSTRAINTS"
            }
            Command::Reset(Some(name)) => {
                env.set(name, None, SettingScope::Session).map(|()| "RESET")?
            }
            Command::Reset(None) => {
                env.session.settings.borrow_mut().reset_all(&env.access.directory())?;
                // Some pools send no more than this before they lend the session to another client.
                if !env.frames.are_any_open() {
                    env.connection.void_shown_xid();
                }
                "RESET"
            }
            Command::Show(name) => {
                Box::pin(self.show(caller, command, name.as_deref())).await.map(|()| "SHOW")?
            }
            Command::Prepare { name, types, query, text } => {
                let mut declared = Vec::new();
                for ty in types {
                    let ty = Type::from_oid(resolve_type(&**env, ty).await?.oid());
                    declared.push(ty.filter(|it| *it != Type::Unknown));
                }
                let source = Source::named(name, declared, query.clone(), text);
                let prepared = Prepared::new(env, Arc::new(source)).await?;
                statements.add(caller, name.as_bytes(), prepared).map(|()| "PREPARE")?
            }
            Command::Execute { name, arguments, explain } => {
                return self.execute_prepared(caller, name, arguments, *explain).await;
            }
            Command::Deallocate(name) => self.deallocate(caller, name.as_deref())?,
            Command::Declare(declare) => {
                if !declare.hold {
                    require_block("DECLARE CURSOR")?;
                }
                env.expect_query().await?;
                let (plan, params) = match call.prepared {
                    Some(prepared) => (prepared.plan(env).await?, call.params),
                    None => Box::pin(call.plan(env, &declare.query)).await?,
                };
                self.declare(declare, plan, params).await.map(|()| "DECLARE CURSOR")?
            }
            Command::Fetch(fetch) => {
                let count = self.fetch(caller, fetch).await?;
                return Ok(Ran::counted(if fetch.discard { "MOVE" } else { "FETCH" }, count));
            }
            Command::Close(Some(name)) => {
                self.close(caller, name.as_bytes()).map(|()| "CLOSE CURSOR")?
            }
            Command::Close(None) => {
                block.portals.close_all_named(caller);
                "CLOSE CURSOR ALL"
            }
            Command::DiscardAll => unreachable!("it has been run"),
            Command::DiscardSequences => {
                env.session.drawn.take();
                "DISCARD SEQUENCES"
            }
            Command::Listen(channel) => {
                env.change_channels(ChannelChange::Listen(channel.clone())).map(|()| "LISTEN")?
            }
            Command::Unlisten(channel) => env
                .change_channels(ChannelChange::Unlisten(channel.clone()))
                .map(|()| "UNLISTEN")?,
            Command::Notify { channel, payload } => {
                env.notify(channel, payload).map(|()| "NOTIFY")?
            }
            Command::ImportSnapshot(name) => {
                require_block("SET TRANSACTION").unwrap_or_else(|it| env.notice(it));
                Box::pin(env.import_snapshot(name)).await.map(|()| "SET")?
            }
            Command::DiscardTemporary => self.discard_temporary().await.map(|()| "DISCARD TEMP")?,
            Command::DiscardPlans => {
                env.frames.forget_constants();
                "DISCARD PLANS"
            }
            Command::Lock { tables, mode, wait } => {
                require_block("LOCK TABLE")?;
                for name in tables {
                    lock(env, name, *mode, *wait).await?;
                }
                "LOCK TABLE"
            }
            Command::Maintain { analyzes, tag, tables } => {
                if *tag == "VACUUM" {
                    self.require_alone(tag, &call)?;
                }
                let mut named = Vec::new();
                for Name { schema, name, .. } in tables {
                    let lock = TableLock::AccessShare;
                    named.push(env.access.relation(schema.as_deref(), name, lock).await?);
                }
                if *analyzes {
                    Box::pin(crate::analyze::run(env, named)).await?;
                }
                if *tag == "VACUUM" {
                    if tables.is_empty() {
                        block.commit(caller).await?;
                        env.connection.free_dropped_trees().await.or_sql()?;
                        block.enter()?;
                    }
                    self.commit_last(caller, tag).await?;
                }
                tag
            }
            Command::VacuumFull(tables) => {
                self.require_alone("VACUUM", &call)?;
                prepare_for_commits(caller).await?;
                Box::pin(ddl::vacuum_full(env, tables)).await?;
                self.commit_last(caller, "VACUUM").await.map(|()| "VACUUM")?
            }
            Command::Do { language, body } => {
                self.offer_steps(&call);
                self.in_steps(caller, env.run_block(language.as_deref(), body))
                    .await
                    .map(|()| "DO")?
            }
            Command::Checkpoint => {
                if !env.has_power(baton_catalog::Predefined::Checkpoint) {
                    env.require_superuser("run CHECKPOINT")?;
                }
                env.checkpoint().await.map(|()| "CHECKPOINT")?
            }
        };
        Ok(tag.into())
    }

    async fn show(
        &self,
        caller: &mut impl Caller,
        command: &Command,
        name: Option<&str>,
    ) -> Result<()> {
        let columns = self.command_columns(command)?.expect("SHOW returns rows");
        let settings = self.env.session.settings.borrow().clone();
        caller.begin_rows(&columns, None);
        if let Some(name) = name {
            return caller.send_row(&columns, &[settings.get(name)?.1.into()]).await;
        }
        for Known { name, .. } in KNOWN.iter() {
            let row = [(*name).into(), settings.get(name)?.1.into(), "".into()];
            caller.send_row(&columns, &row).await?;
        }
        Ok(())
    }

    async fn execute_prepared(
        &self,
        caller: &mut impl Caller,
        name: &str,
        arguments: &[Expr],
        explain: Option<Explain>,
    ) -> Outcome<Ran> {
        let env = &self.env;
        Box::pin(self.wake(caller, name.as_bytes())).await?;
        let prepared = env.session.statements.get(name.as_bytes())?;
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
        let has_domain = |plan: &super::Plan| {
            plan.prepared.declared_parameters().iter().any(|it| it.domain.is_some())
        };
        if prepared.types.iter().copied().any(needs_catalog)
            || prepared.last_plan().as_deref().is_some_and(has_domain)
        {
            env.access.refresh().await?;
        }
        env.expect_query().await?;
        let mut values = Vec::new();
        for (at, argument) in arguments.iter().enumerate() {
            let ty = prepared.parameter(env, at);
            let bound = Expression::bind(&**env, None, argument, Purpose::Argument, Some(ty));
            values.push(bound.await?);
        }
        let make_plan = async || match explain {
            Some(options) => prepared.explained(env, options).await,
            None => prepared.plan(env).await,
        };
        // Its locks come before the snapshot that an argument may take.
        let mut plan = make_plan().await?;
        let (mut statement, generation) = (env.statement(), env.access.generation());
        let params = Expression::eval_together(&**env, &values, statement.clone()).await?;
        let is_outdated = generation != env.access.generation()
            || !env.access.still_hold(&plan.dependencies, statement.reads_at()).await?;
        if is_outdated {
            plan = make_plan().await?;
        }
        // As in PostgreSQL, only a query that changes nothing shares its arguments' point of view.
        if is_outdated || plan.prepared.changes_rows() {
            statement = env.statement();
        } else if values.iter().any(Expression::may_read_tables) {
            // It has no shortcuts, since an argument may have written rows or opened a cursor.
            statement = statement.lend();
        }
        // PostgreSQL runs it to its end under any row limit. Rows that nothing depends on need not be kept.
        if plan.prepared.has_effects() {
            caller.take_all_rows();
        }
        self.run_plan(caller, plan, Call { params, ..Call::default() }, statement).await
    }

    async fn discard_temporary(&self) -> Result<()> {
        if self.env.access.may_see_temporary() {
            let _defining =
                self.env.start_defining(None, self.block.portals.relations_being_read())?;
            Box::pin(ddl::temporary::discard(&self.env)).await?;
        }
        Ok(())
    }

    fn deallocate(&self, caller: &mut impl Caller, name: Option<&str>) -> Result<&'static str> {
        let statements = &self.env.session.statements;
        let Some(name) = name.map(str::as_bytes) else {
            statements.close_all_named(caller);
            return Ok("DEALLOCATE ALL");
        };
        statements.close(caller, name).then_some("DEALLOCATE").ok_or_else(|| no_statement(name))
    }

    /// Runs a statement that the block [spares](super::Block::spares), and returns its tag.
    pub(super) fn clean_up_lost_block(
        &self,
        caller: &mut impl Caller,
        statement: &Statement,
    ) -> Result<&'static str> {
        match statement {
            Statement::Command(it) if let Command::Deallocate(name) = &**it => {
                self.deallocate(caller, name.as_deref())
            }
            Statement::Control(Control::Savepoint(_)) => Ok("SAVEPOINT"),
            Statement::Control(Control::Release(_)) => Ok("RELEASE"),
            _ => Ok("ROLLBACK"),
        }
    }

    /// It commits at once, so that no later error brings the settings back.
    async fn discard_all(&self, caller: &mut impl Caller) -> Outcome {
        let Runner { env, block } = self;
        self.start_statement(caller).await?;
        block.portals.close_all_named(caller);
        env.session.statements.close_all_named(caller);
        env.session.drawn.take();
        env.frames.forget_constants();
        env.local.note_lock_change(env.connection.holds_advisory_locks());
        env.connection.advisory_unlock_all();
        env.connection.abort_next_xid();
        self.discard_temporary().await?;
        env.change_channels(ChannelChange::Unlisten(None))?;
        env.set("session_authorization", None, SettingScope::Session)?;
        env.session.settings.borrow_mut().reset_all(&env.access.directory())?;
        self.commit_last(caller, "DISCARD ALL").await
    }
}

async fn set_constraints(env: &Environment, names: &[Name], deferred: bool) -> Result<()> {
    let mut oids = Vec::new();
    for name in names {
        let (listing, before) = (env.listing().await?, oids.len());
        for schema in env.access.schemas_for(name.qualifier())? {
            let tables = listing.tables().filter(|table| table.schema == schema);
            let constraints = tables.flat_map(|table| {
                let keys = table.foreign_keys.iter().map(|it| (&it.name, it.oid, it.deferral));
                keys.chain(
                    table.triggers.iter().filter_map(|it| Some((&it.name, it.oid, it.deferral?))),
                )
            });
            for (_, oid, deferral) in constraints.filter(|it| *it.0 == name.name) {
                if deferred && deferral == Deferral::NotDeferrable {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "constraint \"{name}\" is not deferrable"
                    ));
                }
                let partitions = listing.tables().filter_map(|table| table.partition_of.as_ref());
                let copies = partitions.flat_map(|of| &of.inherited).filter(|it| it.origin == oid);
                oids.extend(copies.map(|it| it.own).chain([oid]));
            }
            if oids.len() > before {
                break;
            }
        }
        if oids.len() == before {
            return Err(sql_error!(
                UNDEFINED_OBJECT,
                "deferrable constraint \"{name}\" does not exist"
            ));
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
        if let Relation::Table(table) = &relation
            && !(name.only && seen.is_empty())
        {
            for partition in table.partitions() {
                env.access.by_oid(partition, mode, wait).await.map_err(explain)?;
            }
        }
        if let Relation::View(view) = relation
            && seen.insert(view.oid)
        {
            env.pace().await?;
            for &source in &view.sources {
                if let Some(relation) = env.access.peek_at(source).await? {
                    require(
                        if view.security_invoker { env.access.role() } else { view.owner },
                        &relation,
                    )?;
                }
                pending.extend(env.access.by_oid(source, mode, wait).await.map_err(explain)?);
            }
        }
    }
    Ok(())
}
