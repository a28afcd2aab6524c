//! Creates, alters and drops triggers, which are part of their relation's definition.

use baton_catalog::{Enabled, Events, Named, Privileges, Relation, Table, Timing, Trigger};
use baton_syntax::code::{CreateTrigger, Event};
use baton_syntax::{Alteration, Name, Triggers};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SqlError, Type, sql_error};

use super::naming::has_constraint;
use super::stored::names_column;
use super::{Draft, Env, column_position, find_allowed, find_owned, no_relation, skip_or_fail};

pub(super) async fn create(env: &Env, create: &CreateTrigger) -> Result<()> {
    let may = |it: &Relation| env.access.require(env.access.role(), Privileges::TRIGGER, it);
    let found = find_allowed(env, &create.table, TableLock::ShareRowExclusive, may).await?;
    let mut relation = bearer(found, &create.table)?;
    check_form(create, &relation)?;
    let table = match &relation {
        Relation::Table(table) => table.clone(),
        Relation::View(view) => view.as_table().into(),
        _ => unreachable!("only tables and views bear triggers"),
    };
    // Each partition gets a copy of a row trigger, which runs as whoever writes to that one.
    for partition in table.partitions().filter(|_| create.is_for_each_row) {
        env.access.peek_at(partition).await?.iter().try_for_each(may)?;
    }
    let (events, columns) = events(create, &table)?;
    let [old_table, new_table] = transition_tables(create, &relation)?;
    let mut trigger = Trigger {
        oid: env.access.new_oid_in(relation.oid).await?,
        name: create.name.clone(),
        timing: create.timing,
        events,
        columns,
        for_each_row: create.is_for_each_row,
        old_table,
        new_table,
        condition: None,
        function: function(env, &create.function, Type::Trigger).await?,
        arguments: create.arguments.clone(),
        deferral: create.deferral,
        enabled: Enabled::OnOrigin,
        comment: None,
    };
    if let Some(text) = &create.condition {
        let condition =
            baton_query::define_trigger_condition(&**env, &table, &trigger, text).await?;
        trigger.condition = Some(super::stored::settle(env, condition).await?);
    }
    if let Ok(at) = position(&relation, &create.name) {
        let old = relation.triggers_mut().remove(at);
        if !create.replace || old.deferral.is_some() {
            return Err(taken("trigger", &create.name, &relation));
        }
        require_unshared(&table, &old, "replacing")?;
        // Events that are waiting know their trigger only by its OID.
        super::require_not_in_use(env, "replace a trigger of", &table)?;
        (trigger.oid, trigger.comment) = (old.oid, old.comment);
    } else if create.deferral.is_some() && has_constraint(&table, &create.name) {
        return Err(taken("constraint", &create.name, &relation));
    }
    if table.partition_of.is_some() && trigger.for_each_row && !create.transition_tables.is_empty()
    {
        return Err(SqlError::unsupported("a row trigger with a transition table on a partition"));
    }
    relation.triggers_mut().push(trigger);
    save(env, relation).await?;
    super::partition::pass_on(env, &table, TableLock::ShareRowExclusive, false).await
}

fn require_unshared(table: &Table, trigger: &Trigger, action: &str) -> Result<()> {
    if table.partitioning.is_some() && trigger.for_each_row
        || table.origin_of(trigger.oid).is_some()
    {
        return Err(SqlError::unsupported(format_args!(
            "{action} a trigger that partitions share"
        )));
    }
    Ok(())
}

async fn save(env: &Env, mut relation: Relation) -> Result<()> {
    relation.triggers_mut().sort_by(|one, other| one.name.cmp(&other.name));
    env.access.save(relation).await
}

/// The relation that was found, if it can have triggers.
fn bearer(found: Option<Named>, name: &Name) -> Result<Relation> {
    match found.ok_or_else(|| no_relation(name))? {
        Named::Relation(relation @ (Relation::Table(_) | Relation::View(_))) => Ok(relation),
        _ => Err(sql_error!(WRONG_OBJECT_TYPE, "relation \"{}\" cannot have triggers", name.name)),
    }
}

fn taken(kind: &str, name: &str, relation: &Relation) -> SqlError {
    sql_error!(
        DUPLICATE_OBJECT,
        "{kind} \"{name}\" for relation \"{}\" already exists",
        relation.name
    )
}

fn missing(name: &str, table: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{table}\" does not exist")
}

fn position(relation: &Relation, name: &str) -> Result<usize> {
    let found = relation.triggers().iter().position(|trigger| trigger.name == name);
    found.ok_or_else(|| missing(name, &relation.name))
}

fn check_form(create: &CreateTrigger, relation: &Relation) -> Result<()> {
    let (is_instead, is_for_row) = (create.timing == Timing::InsteadOf, create.is_for_each_row);
    let truncates = create.events.contains(&Event::Truncate);
    let misplaced = match relation {
        Relation::Table(_) if is_instead => Some("Tables cannot have INSTEAD OF triggers."),
        Relation::View(_) if is_for_row && !is_instead => {
            Some("Views cannot have row-level BEFORE or AFTER triggers.")
        }
        Relation::View(_) if truncates => Some("Views cannot have TRUNCATE triggers."),
        _ => None,
    };
    if let Some(detail) = misplaced {
        let error = sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is a {}", relation.name, relation.kind());
        return Err(error.with_detail(detail));
    }
    let has_columns =
        create.events.iter().any(|it| matches!(it, Event::Update(of) if !of.is_empty()));
    let faults = [
        (truncates && is_for_row, "TRUNCATE FOR EACH ROW triggers are not supported"),
        (is_instead && !is_for_row, "INSTEAD OF triggers must be FOR EACH ROW"),
        (
            is_instead && create.condition.is_some(),
            "INSTEAD OF triggers cannot have WHEN conditions",
        ),
        (is_instead && has_columns, "INSTEAD OF triggers cannot have column lists"),
        (
            create.replace && create.deferral.is_some(),
            "CREATE OR REPLACE CONSTRAINT TRIGGER is not supported",
        ),
    ];
    match faults.iter().find(|(is_present, _)| *is_present) {
        Some((_, message)) => Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}")),
        None => Ok(()),
    }
}

/// The names of the old rows and of the new ones.
fn transition_tables(create: &CreateTrigger, relation: &Relation) -> Result<[Option<String>; 2]> {
    let invalid = |message: &str| Err(sql_error!(INVALID_OBJECT_DEFINITION, "{message}"));
    let mut names = [None, None];
    for (name, is_new) in &create.transition_tables {
        match &create.events[..] {
            _ if matches!(relation, Relation::View(_)) => {
                return Err(sql_error!(
                    WRONG_OBJECT_TYPE,
                    "triggers on views cannot have transition tables"
                ));
            }
            _ if create.timing != Timing::After => {
                return invalid("only an AFTER trigger can have transition tables");
            }
            [Event::Insert] if !is_new => {
                return invalid("an INSERT trigger cannot have an OLD TABLE");
            }
            [Event::Delete] if *is_new => {
                return invalid("a DELETE trigger cannot have a NEW TABLE");
            }
            [Event::Insert | Event::Delete] => {}
            [Event::Update(columns)] if columns.is_empty() => {}
            _ => {
                return Err(SqlError::unsupported(
                    "a transition table for TRUNCATE, for several events or for a list of columns",
                ));
            }
        }
        if names[usize::from(*is_new)].replace(name.clone()).is_some() || names[0] == names[1] {
            return invalid(
                "OLD TABLE and NEW TABLE can each be given once, and with different names",
            );
        }
    }
    Ok(names)
}

/// With the columns of `UPDATE OF`.
fn events(create: &CreateTrigger, table: &Table) -> Result<(Events, Vec<usize>)> {
    let (mut events, mut columns) = (Events::empty(), Vec::new());
    for event in &create.events {
        events |= match event {
            Event::Insert => Events::INSERT,
            Event::Delete => Events::DELETE,
            Event::Truncate => Events::TRUNCATE,
            Event::Update(names) => {
                for name in names {
                    let at = column_position(table, name)?;
                    if columns.contains(&at) {
                        return Err(super::column::repeated(name));
                    }
                    columns.push(at);
                }
                Events::UPDATE
            }
        };
    }
    Ok((events, columns))
}

/// The one without inputs, which must return this type.
pub(super) async fn function(env: &Env, name: &Name, result: Type) -> Result<Oid> {
    let overloads = env.access.routines(name.qualifier(), &name.name).await?;
    let Some(function) = overloads.iter().find(|it| it.inputs().next().is_none()) else {
        return Err(match baton_values::Postgres::Function.has(&name.name) {
            true => {
                SqlError::unsupported(format_args!("the built-in function {name} as a trigger"))
            }
            false => sql_error!(UNDEFINED_FUNCTION, "function {name}() does not exist"),
        });
    };
    env.access.require_execute(env.access.role(), function)?;
    if function.result.ty != result {
        return Err(sql_error!(
            INVALID_OBJECT_DEFINITION,
            "function {name} must return type {result}"
        ));
    }
    env.access.pin(function.oid).await.map(|()| function.oid)
}

pub(super) async fn rename(env: &Env, name: &str, table: &Name, how: &Alteration) -> Result<()> {
    let Alteration::Rename(to) = how else { unreachable!("a trigger has no schema and no owner") };
    let mut relation = bearer(find_owned(env, table, TableLock::AccessExclusive).await?, table)?;
    let at = position(&relation, name)?;
    if position(&relation, to).is_ok() {
        return Err(taken("trigger", to, &relation));
    }
    if let Relation::Table(table) = &relation
        && table.triggers[at].deferral.is_some()
        && has_constraint(table, to)
    {
        return Err(taken("constraint", to, &relation));
    }
    if let Relation::Table(table) = &relation {
        require_unshared(table, &table.triggers[at], "renaming")?;
    }
    relation.triggers_mut()[at].name.clone_from(to);
    save(env, relation).await
}

pub(super) async fn comment(
    env: &Env,
    name: &str,
    table: &Name,
    text: &Option<String>,
) -> Result<()> {
    let mut relation =
        bearer(find_owned(env, table, TableLock::ShareUpdateExclusive).await?, table)?;
    let at = position(&relation, name)?;
    relation.triggers_mut()[at].comment.clone_from(text);
    save(env, relation).await
}

pub(super) async fn drop(env: &Env, name: &str, table: &Name, if_exists: bool) -> Result<()> {
    let Some(found) = find_owned(env, table, TableLock::AccessExclusive).await? else {
        return skip_or_fail(env, if_exists, no_relation(table));
    };
    let mut relation = bearer(Some(found), table)?;
    let at = match position(&relation, name) {
        Ok(at) => at,
        Err(missing) if !if_exists => return Err(missing),
        Err(_) => {
            let message = format!("trigger \"{name}\" for relation \"{table}\" does not exist");
            return skip_or_fail(env, true, sql_error!(UNDEFINED_OBJECT, "{message}"));
        }
    };
    if let Relation::Table(table) = &relation {
        super::require_no_statement(env, "drop a trigger of", table)?;
        super::partition::require_own(table, table.triggers[at].oid, name)?;
    }
    let old = relation.clone();
    relation.triggers_mut().remove(at);
    save(env, relation).await?;
    let Relation::Table(old) = old else { return Ok(()) };
    super::partition::pass_on(env, &old, TableLock::AccessExclusive, false).await
}

/// Whether a trigger names a column, after `UPDATE OF` or in its condition.
pub(super) fn needs_column(trigger: &Trigger, column: usize) -> bool {
    trigger.columns.contains(&column)
        || trigger.condition.iter().any(|sql| names_column(sql, &[], column))
}

impl Draft<'_> {
    /// The constraint of a constraint trigger comes and goes with that.
    pub(super) fn require_no_trigger_named(&self, constraint: &str) -> Result<()> {
        if self.table.constraint_triggers().any(|trigger| trigger.name == constraint) {
            let message =
                format!("constraint \"{constraint}\" belongs to the trigger of that name");
            return Err(sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "{message}")
                .with_hint("Drop or rename the trigger instead."));
        }
        Ok(())
    }

    /// `ENABLE TRIGGER` or `DISABLE TRIGGER`.
    pub(super) async fn switch_triggers(
        &mut self,
        which: &Triggers,
        enabled: Enabled,
    ) -> Result<()> {
        let Table { header, triggers, .. } = &mut self.table;
        if let Triggers::Named(name) = which {
            let found = triggers.iter_mut().find(|trigger| trigger.name == *name);
            found.ok_or_else(|| missing(name, &header.name))?.enabled = enabled;
            return Ok(());
        }
        triggers.iter_mut().for_each(|trigger| trigger.enabled = enabled);
        match which {
            Triggers::All => self.switch_foreign_keys(enabled != Enabled::Never).await,
            _ => Ok(()),
        }
    }

    /// PostgreSQL enforces foreign keys by triggers on both tables, which a superuser can disable.
    async fn switch_foreign_keys(&mut self, enable: bool) -> Result<()> {
        let table = &mut self.table;
        if !table.foreign_keys.is_empty() || !table.referenced_by.is_empty() {
            self.env.require_superuser("enable or disable the triggers of foreign keys")?;
        }
        table.disabled_as_child.clear();
        table.disabled_as_parent.clear();
        if enable {
            return Ok(());
        }
        let mut keys = table.foreign_keys.clone();
        table.disabled_as_child.extend(keys.iter().map(|key| key.oid));
        for &child in table.referenced_by.iter().filter(|child| **child != table.header.oid) {
            if let Some(Relation::Table(child)) = self.env.access.peek_at(child).await? {
                keys.extend_from_slice(&child.foreign_keys);
            }
        }
        let referring = keys.iter().filter(|key| key.parent == table.header.oid);
        table.disabled_as_parent.extend(referring.map(|key| key.oid));
        Ok(())
    }
}
