//! `CREATE INDEX`, with or without `CONCURRENTLY`, `REINDEX`, and dropping an index.

use std::sync::Arc;

use baton_catalog::{
    Index, IndexKind, IndexPart, IndexState, Key, Mark, Meaning, Named, OrSqlError, Relation,
    RowKey, Rows, StoredSql, Table,
};
use baton_query::{Purpose, TableExpressions, parse};
use baton_transactions::{Approach, RowLock, Sight, TableLock, Wait};
use baton_values::{Oid, Result, sql_error};
use sqlparser::ast::Expr;

use super::constraint::positions;
use super::drop::Dropping;
use super::{
    Draft, Env, find_owned, name_taken, no_relation, owned_table, require_kind, skip_or_fail, view,
};
use crate::syntax::{CreateIndex, Kind, Name};

const MAX_INDEX_COLUMNS: usize = 32;
/// How many rows one transaction of a concurrent build locks and enters.
const BACKFILL_BATCH: usize = 1000;

pub(super) async fn create(env: &Env, create: &CreateIndex) -> Result<()> {
    // PostgreSQL takes `Share`, but two builds must not both start from the same definition.
    let lock = match create.concurrently {
        true => TableLock::ShareUpdateExclusive,
        false => TableLock::ShareRowExclusive,
    };
    let mut draft = Draft::of(env, &*owned_table(env, &create.table, lock).await?);
    super::require_no_pending_checks(env, "CREATE INDEX", &draft.table)?;
    let index = draft.define_index(create).await?;
    if let Some(name) = &create.name
        && env.access.name_is_taken(draft.table.schema, name).await?
    {
        return skip_or_fail(env, create.if_not_exists, name_taken(name));
    }
    if !create.concurrently {
        draft.add_index(index).await?;
        return draft.save().await;
    }
    let (tree, oid) = (env.transaction().create_tree().await.or_sql()?, index.oid);
    draft.table.indexes.push(Index { tree, state: IndexState::Announced, ..index });
    draft.save().await?;
    Backfill { env, table: draft.table.oid, index: oid }.run().await
}

/// What an expression adds to the name that is made up for its index.
pub(super) fn label(sql: &StoredSql) -> Result<String> {
    let Expr::Function(call) = parse::expression(&sql.text)? else { return Ok("expr".to_owned()) };
    Ok(parse::name_parts(&call.name)?.pop().unwrap_or_default())
}

impl Draft<'_> {
    async fn define_index(&self, create: &CreateIndex) -> Result<Index> {
        let (mut parts, mut labels, mut read) = (Vec::new(), Vec::new(), Vec::new());
        for item in &create.items {
            let (sql, bound) = self.store(&item.key, Purpose::IndexKey, None).await?;
            let (label, key) = match (sql.marks(), &bound.columns()[..]) {
                ([Mark { bytes, meaning: Meaning::OwnColumn(_) }], &[column])
                    if bytes.len() == sql.text.len() =>
                {
                    (self.table.columns[column].name.clone(), Key::Column(column))
                }
                _ => (label(&sql)?, Key::Expression { sql, ty: bound.ty() }),
            };
            parts.push(IndexPart { key, order: item.order });
            labels.push(label);
            read.extend(bound.columns());
        }
        let mut predicate = None;
        if let Some(condition) = &create.predicate {
            let (sql, bound) = self.store(condition, Purpose::IndexPredicate, None).await?;
            read.extend(bound.columns());
            predicate = Some(sql);
        }
        let name = match &create.name {
            Some(name) => name.clone(),
            None => self.unused_name(&[labels, create.include.clone()].concat(), "idx").await?,
        };
        let kind = if create.unique { IndexKind::Unique } else { IndexKind::Plain };
        let mut index =
            self.new_index(name, kind, parts, positions(&self.table, &create.include)?).await?;
        index.columns_used.extend(read);
        index.columns_used.sort_unstable();
        index.columns_used.dedup();
        Ok(Index { predicate, nulls_distinct: create.nulls_distinct, ..index })
    }

    /// An index that shares the table's tree, until it is given one of its own.
    pub(super) async fn new_index(
        &self,
        name: String,
        kind: IndexKind,
        parts: Vec<IndexPart>,
        include: Vec<usize>,
    ) -> Result<Index> {
        if parts.len() + include.len() > MAX_INDEX_COLUMNS {
            let message = format!("cannot use more than {MAX_INDEX_COLUMNS} columns in an index");
            return Err(sql_error!(TOO_MANY_COLUMNS, "{message}"));
        }
        self.require_ordered(&parts)?;
        let mut columns_used: Vec<_> =
            parts.iter().filter_map(IndexPart::column).chain(include.clone()).collect();
        columns_used.sort_unstable();
        columns_used.dedup();
        Ok(Index {
            oid: self.env.access.new_oid().await?,
            name,
            tree: self.table.tree,
            kind,
            parts,
            include,
            predicate: None,
            nulls_distinct: true,
            state: IndexState::Ready,
            complete_since: None,
            columns_used,
            comment: None,
        })
    }

    pub(super) fn require_ordered(&self, parts: &[IndexPart]) -> Result<()> {
        let mut types = parts.iter().map(|part| match part.key {
            Key::Column(column) => self.table.columns[column].ty,
            Key::Expression { ty, .. } => ty,
        });
        match types.find(|ty| !ty.is_ordered()) {
            Some(ty) => Err(sql_error!(
                UNDEFINED_OBJECT,
                "data type {ty} has no default operator class for access method \"btree\""
            )),
            None => Ok(()),
        }
    }

    /// Adds a secondary index, and fills it.
    pub(super) async fn add_index(&mut self, index: Index) -> Result<()> {
        let tree = self.env.transaction().create_tree().await.or_sql()?;
        self.table.indexes.push(Index { tree, ..index });
        self.save().await?;
        self.fill_index(self.table.indexes.len() - 1).await
    }

    pub(super) async fn drop_index(&mut self, oid: Oid, dropping: &Dropping) -> Result<()> {
        let (env, table) = (self.env, self.table.oid);
        self.saved_around(dropping.foreign_keys_to(env, table, Some(oid))).await?;
        let old = self.snapshot();
        let Some(index) = self.table.indexes.extract_if(.., |index| index.oid == oid).next() else {
            return Ok(());
        };
        if index.kind == IndexKind::PrimaryKey {
            // A view that groups by the key may read the table's other columns.
            self.save().await?;
            for view in view::broken_views(env, table).await? {
                dropping.relation(env, view.oid).await?;
            }
        }
        if index.tree == self.table.tree {
            return self.rewrite(&old, None).await;
        }
        env.transaction().drop_tree(index.tree).await.or_sql()
    }
}

pub(super) async fn reindex(env: &Env, kind: Kind, name: &Name) -> Result<()> {
    let named = find_owned(env, name, TableLock::AccessExclusive).await?;
    let named = named.ok_or_else(|| no_relation(name))?;
    require_kind(&named, kind, name)?;
    let (table, only) = match named {
        Named::Index(table, at) => (table, Some(at)),
        Named::Relation(relation) => {
            (env.access.table(relation.oid, TableLock::AccessExclusive).await?, None)
        }
    };
    let (mut draft, transaction) = (Draft::of(env, &table), env.transaction());
    for (at, old) in table.secondary_indexes().filter(|(at, _)| only.is_none_or(|only| only == *at))
    {
        transaction.drop_tree(old.tree).await.or_sql()?;
        let (tree, state) = (transaction.create_tree().await.or_sql()?, IndexState::Ready);
        draft.table.indexes[at] = Index { tree, state, complete_since: None, ..old.clone() };
        draft.fill_index(at).await?;
    }
    draft.save().await
}

/// Fills an index while writers go on.
///
/// The index is published as `Announced` and then as `Building`, each time waiting for the writers
/// that started before. So nobody adds an entry while there is a writer who would not remove it,
/// and in the end each change of a row keeps that row's entry right. What is left are the rows that
/// nobody has changed since. Each is entered under its own lock, so that it can't change meanwhile.
///
/// Keys mostly rise, so the batches go down from the highest, and don't chase the new rows.
struct Backfill<'e> {
    env: &'e Env,
    table: Oid,
    index: Oid,
}

impl Backfill<'_> {
    /// Leaves its last transaction, which makes the index ready, for the session to commit.
    async fn run(&self) -> Result<()> {
        let env = self.env;
        self.outwait_writers().await?;
        let (table, at) = self.next_transaction(TableLock::ShareUpdateExclusive).await?;
        // A rewrite of the table may have made it ready.
        if table.indexes[at].state == IndexState::Announced {
            let mut draft = Draft::of(env, &table);
            draft.table.indexes[at].state = IndexState::Building;
            draft.save().await?;
        }
        self.outwait_writers().await?;
        let (mut before, mut tree) = (None, None);
        loop {
            let (table, at) = self.next_transaction(TableLock::RowShare).await?;
            // A rewrite of the table has filled the index, and changed the keys.
            if tree.replace(table.tree).is_some_and(|before| before != table.tree) {
                break;
            }
            let mut keys = Rows::new(&table, &env.statement())
                .keys_before(before.as_ref(), BACKFILL_BATCH)
                .await?;
            let Some(last) = keys.last() else { break };
            before = Some(last.clone());
            let is_last = keys.len() < BACKFILL_BATCH;
            keys.reverse();
            // Waiting for one row while holding others could deadlock with a writer.
            for busy in self.enter(&table, at, keys, Wait::SkipLocked).await? {
                let (table, at) = self.next_transaction(TableLock::RowShare).await?;
                self.enter(&table, at, vec![busy], Wait::Block).await?;
            }
            if is_last {
                break;
            }
        }
        let (table, at) = self.next_transaction(TableLock::ShareUpdateExclusive).await?;
        let mut draft = Draft::of(env, &table);
        draft.table.indexes[at].state = IndexState::Ready;
        draft.table.indexes[at].complete_since = Some(env.statement().snapshot().await.or_sql()?);
        draft.save().await
    }

    /// Commits, and waits for the writers that may not have seen that commit.
    async fn outwait_writers(&self) -> Result<()> {
        self.next_transaction(TableLock::AccessShare).await?;
        if baton_host::planted!("index-built-before-old-writers-end") {
            return Ok(());
        }
        self.env.transaction().wait_for_users(self.table.into(), TableLock::Share).await.or_sql()
    }

    /// Returns the keys that it found no row to lock at.
    async fn enter(
        &self,
        table: &Arc<Table>,
        at: usize,
        keys: Vec<RowKey>,
        wait: Wait,
    ) -> Result<Vec<RowKey>> {
        let (statement, mut missed) = (self.env.statement(), Vec::new());
        let (rows, expressions) =
            (Rows::new(table, &statement), TableExpressions::bind(&**self.env, table).await?);
        for key in keys {
            match rows
                .lock(&key, Approach { sight: Sight::Latest, lock: RowLock::Share, wait })
                .await?
            {
                Some(locked) => rows.backfill(at, &locked.key, &locked.row, &expressions).await?,
                None => missed.push(key),
            }
        }
        Ok(missed)
    }

    /// Commits, begins again, and finds the table and the index's position in it.
    async fn next_transaction(&self, lock: TableLock) -> Result<(Arc<Table>, usize)> {
        let env = self.env;
        super::commit_and_begin(env).await?;
        if let Some(Relation::Table(table)) =
            env.access.by_oid(self.table, lock, Wait::Block).await?
            && let Some(at) = table.indexes.iter().position(|index| index.oid == self.index)
        {
            return Ok((table, at));
        }
        Err(sql_error!(UNDEFINED_OBJECT, "the index was dropped while it was being built"))
    }
}
