//! Follows a change of a relation's columns wherever its row type is used.
//!
//! A stored record describes itself, so that rows are read without the catalog. The tables that hold
//! records of the type are therefore rewritten, and indexes that compute such records are rebuilt.
//! Stored SQL names fields as they were written, so a
//! change that would alter its meaning is refused.

use std::sync::Arc;

use baton_catalog::{
    Binding, Collation, Column, Header, Index, IndexState, Listed, Mark, Meaning, Relation,
    Routine, StoredSql, Table,
};
use baton_model::HashSet;
use baton_query::{Expression, Purpose, TableExpressions};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Reshape, Result, SqlError, Type, Value, sql_error};

use crate::ddl::refill::Refill;
use crate::ddl::{Draft, Env, stored_sql, view};

/// The relation has been saved with these `columns`, and is locked against new uses of its row type.
/// The change may break the users that the statement is dropping, for which `is_going` holds.
pub async fn follow(
    env: &Env,
    old: &Relation,
    columns: &[Column],
    is_going: &dyn Fn(Oid) -> bool,
) -> Result<()> {
    let before = old.row_columns().unwrap_or_default();
    let is_retyped = |old: &Column, at: usize| {
        let ty = |it: &Column| (it.declared(), Collation::implied(it.collation, it.ty));
        ty(old) != ty(&columns[at])
    };
    let differs = |at: &usize| {
        before.get(*at).is_none_or(|it| it.name != columns[*at].name || is_retyped(it, *at))
    };
    let positions = Vec::from_iter((0..columns.len()).filter(differs));
    if positions.is_empty() {
        return Ok(());
    }
    old.row_type().into_iter().for_each(|row| env.frames.note_change_of(&row.into()));
    let (listed, bearers) = bearers(env, old.oid, TableLock::AccessExclusive).await?;
    let holds = |it: &Column| it.declared().object().is_some_and(|it| bearers.contains(&it));
    if columns.iter().any(holds) {
        let name = &old.name;
        return Err(sql_error!(
            INVALID_TABLE_DEFINITION,
            "composite type {name} cannot be made a member of itself"
        ));
    }
    let change = Change { env, old, bearers: &bearers, positions: &positions, is_going };
    let objects = Vec::from_iter(bearers.iter().copied());
    Box::pin(change.check_lone_expressions(&listed, &objects)).await?;
    let is_harmed = |it: &Routine| !it.statements().iter().all(|sql| change.spares(sql));
    for routine in env.access.routines_using(&listed, &objects, is_harmed).await? {
        change.require(false, routine.kind(), routine)?;
    }
    for &at in positions.iter().filter(|at| !columns[**at].dropped) {
        Box::pin(crate::ddl::routine::standard::require_consent_to_column(
            env,
            old,
            at,
            &columns[at],
        ))
        .await?;
    }
    let needs_values = |at: usize| match before.get(at) {
        Some(before) => !columns[at].dropped && is_retyped(before, at),
        None => columns[at].default.is_some(),
    };
    let only_renames = positions
        .iter()
        .all(|&at| before.get(at).is_some_and(|it| !columns[at].dropped && !is_retyped(it, at)));
    let is_holder = |it: &Relation| it.row_columns().unwrap_or_default().iter().any(holds);
    let is_user =
        |it: &Relation| is_holder(it) || stored_sql(it).iter().any(|sql| change.concerns(sql));
    for user in env.access.relations_using(&listed, &objects, is_user).await? {
        let Some(user) = env.access.by_oid(user.oid, TableLock::AccessShare, Wait::Block).await?
        else {
            continue;
        };
        Box::pin(change.check_relation(&user)).await?;
        if let (Relation::Table(table), true) = (&user, is_holder(&user)) {
            change.require(!positions.iter().copied().any(needs_values), "table", table)?;
            Box::pin(change.rewrite(table)).await?;
        } else if let (Relation::Table(table), false) = (&user, only_renames)
            && table.indexes.iter().any(|index| change.concerns_index(index))
        {
            Box::pin(change.rebuild_indexes(table.oid)).await?;
        }
    }
    Ok(())
}

/// The relation, with the relations, domains and routines that hold, take or give its rows at any
/// depth. Those relations are locked, and the lists were read after that.
async fn bearers(env: &Env, relation: Oid, lock: TableLock) -> Result<(Listed, HashSet<Oid>)> {
    let mut found = HashSet::from_iter([relation]);
    loop {
        let (listed, known) = (env.access.list(Sight::Latest).await?, found.len());
        let holds = |it: &Relation| {
            let mut types =
                it.row_columns().into_iter().flatten().filter_map(|it| it.ty.relation());
            types.any(|held| found.contains(&held))
        };
        let objects = Vec::from_iter(found.iter().copied());
        for other in env.access.relations_using(&listed, &objects, holds).await? {
            if found.insert(other.oid) {
                env.access.by_oid(other.oid, lock, Wait::Block).await?;
            }
        }
        if found.len() == known {
            let directory = env.access.directory();
            let domains = directory
                .domains
                .iter()
                .filter(|it| it.base.ty.relation().is_some_and(|it| found.contains(&it)));
            found.extend(Vec::from_iter(domains.map(|domain| domain.oid)));
            let objects = Vec::from_iter(found.iter().copied());
            let needs = |it: &Routine| it.objects().any(|it| found.contains(&it));
            let routines = env.access.routines_using(&listed, &objects, needs).await?;
            found.extend(routines.iter().map(|routine| routine.oid));
            return Ok((listed, found));
        }
    }
}

/// The name of a table that stores rows of this relation, at any depth.
pub async fn table_holding(env: &Env, relation: Oid) -> Result<Option<String>> {
    let (listed, bearers) = bearers(env, relation, TableLock::AccessShare).await?;
    let is_holder = |it: &&Relation| {
        matches!(it, Relation::Table(_)) && it.oid != relation && bearers.contains(&it.oid)
    };
    Ok(listed.relations.iter().find(is_holder).map(|table| table.name.clone()))
}

struct Change<'a> {
    env: &'a Env,
    old: &'a Relation,
    bearers: &'a HashSet<Oid>,
    /// Those of the columns that are new or have changed.
    positions: &'a [usize],
    is_going: &'a dyn Fn(Oid) -> bool,
}

impl Change<'_> {
    fn concerns(&self, sql: &StoredSql) -> bool {
        // The views of the relation itself have been seen to with its change.
        let sources = sql.sources().map(|source| source.oid).filter(|it| *it != self.old.oid);
        sources.chain(sql.objects()).any(|object| self.bearers.contains(&object))
    }

    fn concerns_index(&self, index: &Index) -> bool {
        index.expressions().any(|sql| self.concerns(sql))
    }

    /// Whether the text has neither a constant with the old fields, nor takes one that has changed.
    fn spares(&self, sql: &StoredSql) -> bool {
        let is_borne =
            |(ty, _): &(Type, Value)| ty.relation().is_some_and(|it| self.bearers.contains(&it));
        let takes_changed = |binding: &Arc<Binding>| {
            let oid = self.old.oid;
            binding.expanded_types.contains(&oid)
                || binding.row_types.iter().any(|it| it.oid == oid)
                    && self.positions.iter().any(|at| sql.reads(oid, *at))
        };
        let is_outdated = |mark: &Mark| match &mark.meaning {
            Meaning::Constant { readings, .. } => readings.iter().any(is_borne),
            _ => false,
        };
        !(sql.binding.iter().any(takes_changed) || sql.marks().iter().any(is_outdated))
    }

    fn require(&self, holds: bool, kind: &str, user: &Header) -> Result<()> {
        let holds = holds || (self.is_going)(user.oid);
        let (name, user) = (&self.old.name, &user.name);
        match holds {
            true => Ok(()),
            false => Err(SqlError::unsupported(format_args!(
                "this change of \"{name}\" while {kind} \"{user}\" uses its row type"
            ))),
        }
    }

    async fn check_relation(&self, user: &Relation) -> Result<()> {
        self.require(stored_sql(user).iter().all(|sql| self.spares(sql)), user.kind(), user)?;
        let binds = match user {
            Relation::View(view) => view::binds(self.env, view).await?,
            Relation::Table(table) => view::unless_broken(self.bind_all(table).await)?.is_some(),
            _ => true,
        };
        self.require(binds, user.kind(), user)
    }

    async fn bind_all(&self, table: &Arc<Table>) -> Result<()> {
        for (at, _) in table.live_columns() {
            Expression::default_of(&**self.env, table, at).await?;
        }
        baton_query::check_trigger_conditions(&**self.env, table).await?;
        TableExpressions::bind(&**self.env, table).await.map(drop)
    }

    /// Those of domains, and the defaults of routines.
    async fn check_lone_expressions(&self, listed: &Listed, objects: &[Oid]) -> Result<()> {
        let (env, directory) = (&**self.env, self.env.access.directory());
        let check_default = async |kind, user: &Header, sql: &StoredSql| {
            let bound = Expression::stored(env, None, sql, Purpose::Default, None).await;
            self.require(self.spares(sql) && view::unless_broken(bound)?.is_some(), kind, user)
        };
        for domain in &directory.domains {
            if let Some(sql) = domain.default.as_ref().filter(|sql| self.concerns(sql)) {
                check_default("domain", domain, sql).await?;
            }
        }
        let defaults = |it: &Routine| {
            let all = it.parameters.iter().flat_map(|it| &it.default);
            Vec::from_iter(all.filter(|sql| self.concerns(sql)).cloned())
        };
        for user in
            env.access.routines_using(listed, objects, |it| !defaults(it).is_empty()).await?
        {
            for sql in
                env.access.routine_in_full(listed, user).await?.iter().flat_map(|it| defaults(it))
            {
                check_default(user.kind(), user, &sql).await?;
            }
        }
        for domain in &directory.domains {
            let checks = domain.checks.iter().map(|check| &check.expression);
            for sql in checks.filter(|sql| self.bearers.contains(&domain.oid) || self.concerns(sql))
            {
                let bound = Expression::domain_check(env, domain.base, sql, 0).await;
                self.require(
                    self.spares(sql) && view::unless_broken(bound)?.is_some(),
                    "domain",
                    domain,
                )?;
            }
        }
        Ok(())
    }

    /// Their keys may hold rows of the type, or have been computed from such rows.
    async fn rebuild_indexes(&self, table: Oid) -> Result<()> {
        let locked = self.env.access.by_oid(table, TableLock::AccessExclusive, Wait::Block);
        let Some(Relation::Table(table)) = locked.await? else { return Ok(()) };
        crate::ddl::require_not_in_use(self.env, "REINDEX", &table)?;
        let mut draft = Draft::of(self.env, &table);
        for (at, index) in table.secondary_indexes().filter(|(_, it)| self.concerns_index(it)) {
            // A concurrent build would go on with the entries that it has made so far.
            self.require(index.state == IndexState::Ready, "an unfinished index of table", &table)?;
            draft.rebuild_index(at).await?;
        }
        draft.save().await
    }

    async fn rewrite(&self, table: &Table) -> Result<()> {
        let old = self.old.row_type().expect("it has columns");
        let reshape = Reshape { new: self.env.access.row_type(old.oid).await?, old: old.into() };
        let mut draft = Draft::of(self.env, table);
        let stored = draft.snapshot();
        for column in &mut draft.table.columns {
            reshape.apply(&mut column.missing, column.ty);
        }
        let types = table.columns.iter().map(|column| column.ty).collect();
        draft.rewrite(&stored, Some(&Refill::reshaping(reshape, types))).await?;
        draft.save().await
    }
}
