//! `CREATE TABLE` and `TRUNCATE`.

use std::sync::Arc;

use baton_catalog::{Column, OrSqlError, Privileges, Relation, Table};
use baton_query::Loader;
use baton_syntax::{Constraint, ConstraintKind, CreateTable, Kind, Name, SequenceOption};
use baton_transactions::TableLock;
use baton_values::{Result, Value, sql_error};

use super::{Draft, Env, granted_table, is_owned_by, new_header, owned_relations, sequence};
use crate::runner::{Call, Plan};

/// Returns how many rows it was filled with, if it was.
pub(super) async fn create(env: &Env, create: &CreateTable, call: Call<'_>) -> Result<Option<u64>> {
    let Some(header) = new_header(env, Kind::Table, &create.name, create.if_not_exists).await?
    else {
        return Ok(None);
    };
    // The tables that it is made from are found first, since one of them may have its name.
    let mut plan = None;
    if let Some((_, query, _)) = &create.from_query {
        plan = Some(call.plan(env, query).await?);
    }
    let mut found = Vec::new();
    for like in &create.likes {
        env.pace().await?;
        found.push(super::like::Model::find(env, like).await?);
    }
    let mut parent = None;
    if let Some((name, bound)) = create.partition_of.as_deref() {
        parent = Some((super::owned_table(env, name, TableLock::AccessExclusive).await?, bound));
    }
    let tree = env.transaction().create_tree().await.or_sql()?;
    let (columns, indexes, checks, foreign_keys, referenced_by) = Default::default();
    let (constraint_comments, disabled_as_child, disabled_as_parent) = Default::default();
    let table = Table {
        header,
        columns,
        tree,
        indexes,
        checks,
        foreign_keys,
        referenced_by,
        constraint_comments,
        disabled_as_child,
        disabled_as_parent,
        triggers: Vec::new(),
        security: baton_catalog::RowSecurity::default(),
        partitioning: None,
        partition_of: None,
        publishing: baton_catalog::Publishing::default(),
    };
    env.access.create(table.clone()).await?;
    super::require_own_type_name(env, &table).await?;
    if let Some(action) = create.on_commit {
        super::temporary::set_on_commit(env, &table, action).await?;
    }
    let mut draft = Draft { env, table };
    if let (Some((names, _, with_data)), Some((plan, params))) = (&create.from_query, plan) {
        return draft.define_by(names, &plan, params, *with_data).await;
    }
    if let Some((parent, _)) = &parent {
        draft.take_columns_of(parent).await?;
    }
    let (mut places, mut models) = (Vec::new(), Vec::new());
    for place in 0..=create.columns.len() {
        for model in found.extract_if(.., |model| model.like.place == place) {
            draft.append_like(&model).await?;
            models.push(model);
        }
        if let Some(column) = create.columns.get(place) {
            places.push(draft.append_column(column).await?);
        }
    }
    // A generated column may read any other, so it waits until all are there.
    for (at, column) in places.into_iter().zip(&create.columns) {
        draft.set_generation(at, column).await?;
    }
    draft.check_generated_columns().await?;
    // The primary key goes first, to become the table's order, and foreign keys may need the rest.
    let mut constraints: Vec<_> = create.constraints.iter().collect();
    constraints.sort_by_key(|constraint| match constraint.kind {
        ConstraintKind::Key { primary, .. } => u8::from(!primary),
        ConstraintKind::Foreign { .. } => 2,
        _ => 1,
    });
    for model in &models {
        Box::pin(draft.copy_constraints(model)).await?;
    }
    for (at, constraint) in constraints.iter().enumerate() {
        env.pace().await?;
        if !constraints[..at].iter().any(|earlier| repeats(constraint, earlier)) {
            draft.add_constraint(constraint, super::constraint::Contents::New).await?;
        }
    }
    if let Some((strategy, column)) = &create.partition_by {
        draft.partition_by(*strategy, column)?;
    }
    if let Some((parent, bound)) = &parent {
        Box::pin(draft.join(parent, bound)).await?;
    }
    draft.save().await.map(|()| None)
}

/// Whether an unnamed `UNIQUE` only says again what another key of its statement says.
fn repeats(constraint: &Constraint, other: &Constraint) -> bool {
    match (&constraint.kind, &other.kind) {
        (
            ConstraintKind::Key { primary: false, columns, include, nulls_distinct },
            ConstraintKind::Key { columns: same, include: also, nulls_distinct: likewise, .. },
        ) => {
            constraint.name.is_none()
                && (columns, include, nulls_distinct) == (same, also, likewise)
        }
        _ => false,
    }
}

/// The columns of a table or view that holds a query's result, the first of them renamed.
pub(super) fn result_columns(plan: &Plan, names: &[String]) -> Result<Vec<Column>> {
    let results = plan.prepared.columns().unwrap_or_default();
    if names.len() > results.len() {
        return Err(sql_error!(SYNTAX_ERROR, "too many column names were specified"));
    }
    let mut columns = Vec::new();
    for (at, result) in results.iter().enumerate() {
        let name = names.get(at).map_or(result.name.as_str(), String::as_str);
        super::column::push(
            &mut columns,
            Column { typmod: result.typmod, domain: result.domain, ..Column::new(name, result.ty) },
        )?;
    }
    Ok(columns)
}

impl Draft<'_> {
    async fn define_by(
        &mut self,
        names: &[String],
        plan: &Arc<Plan>,
        params: Vec<Value>,
        fill: bool,
    ) -> Result<Option<u64>> {
        let env = self.env;
        self.table.columns = result_columns(plan, names)?;
        for column in &self.table.columns {
            super::column::admit_type(env, column).await?;
        }
        self.save().await?;
        if !fill {
            return Ok(None);
        }
        env.frames.note_relation(self.table.oid);
        let all: Vec<_> = (0..self.table.columns.len()).collect();
        let mut rows = plan.start(env, params, env.statement()).await?;
        // Saving it may have published it.
        let table = env.access.table(self.table.oid, TableLock::AccessShare).await?;
        let mut loader = Loader::new(&**env, &table, &all, env.statement()).await?;
        let mut count = 0;
        while let Some(row) = rows.next().await? {
            loader.insert(0, row.to_vec()).await.map_err(|refused| refused.error)?;
            count += 1;
        }
        loader.finish().await.map(|_| Some(count))
    }
}

pub(super) async fn truncate(
    env: &Env,
    names: &[Name],
    restart: bool,
    cascade: bool,
) -> Result<()> {
    let mut tables = Vec::<Arc<Table>>::new();
    for name in names {
        env.pace().await?;
        let table =
            granted_table(env, name, Privileges::TRUNCATE, TableLock::AccessExclusive).await?;
        if name.only && table.partitioning.is_some() {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table"));
        }
        for oid in env.access.with_visible_partitions(table).await?.with_partitions() {
            if tables.iter().all(|listed| listed.oid != oid) {
                tables.push(env.access.table(oid, TableLock::AccessExclusive).await?);
            }
        }
    }
    let unlisted_child = |tables: &[Arc<Table>]| {
        let mut links =
            tables.iter().flat_map(|it| it.referenced_by.iter().map(move |child| (it, child)));
        let link = links.find(|(_, child)| tables.iter().all(|listed| listed.oid != **child));
        link.map(|(parent, child)| (parent.name.clone(), *child))
    };
    while let Some((parent, child)) = unlisted_child(&tables) {
        let require =
            |it: &Relation| env.access.require(env.access.role(), Privileges::TRUNCATE, it);
        // Even waiting for the lock holds up the table's users, so the right to it comes first.
        if cascade && let Some(child) = env.access.peek_at(child).await? {
            require(&child)?;
        }
        let lock = if cascade { TableLock::AccessExclusive } else { TableLock::AccessShare };
        let child = env.access.table(child, lock).await?;
        if !cascade {
            let message = "cannot truncate a table referenced in a foreign key constraint";
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}")
                .with_detail(format!("Table \"{}\" references \"{parent}\".", child.name)));
        }
        require(&Relation::Table(child.clone()))?;
        let notice = format!("truncate cascades to table \"{}\"", child.name);
        env.notice(sql_error!(SUCCESSFUL_COMPLETION, "{notice}"));
        tables.push(child);
    }
    tables.iter().try_for_each(|table| super::require_not_in_use(env, "TRUNCATE", table))?;
    let fire =
        |timing| baton_query::fire_truncate_triggers(&**env, &tables, timing, env.statement());
    fire(baton_catalog::Timing::Before).await?;
    for table in &tables {
        let _need = env.connection.declare_need(baton_transactions::Need::Vital);
        // A trigger may have changed what it can of a table in use, such as its privileges.
        let table = env.access.table(table.oid, TableLock::AccessExclusive).await?;
        let mut draft = Draft::of(env, &table);
        draft.replace_trees(table.clustered().is_some()).await?;
        draft.save().await?;
        if !restart {
            continue;
        }
        let is_own = |relation: &Relation| is_owned_by(relation, table.oid);
        for found in owned_relations(env, TableLock::AccessExclusive, is_own).await? {
            if let Relation::Sequence(owned) = found {
                sequence::alter(env, &owned, &[SequenceOption::Restart(None)]).await?;
            }
        }
    }
    baton_query::capture_truncation(&**env, &tables, cascade, restart).await?;
    fire(baton_catalog::Timing::After).await
}
