//! `CREATE INDEX`, `REINDEX`, and dropping an index.

use std::sync::Arc;

use baton_catalog::{
    Collation, Index, IndexKind, IndexPart, IndexState, Key, Mark, Meaning, Named, OperatorClass,
    OrSqlError, Semantics, StoredSql, Table,
};
use baton_query::Purpose;
use baton_syntax::{CreateIndex, Kind, Name};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SortOrder, SqlError, Type, sql_error};

use super::column::require_collatable;
use super::concurrently::{Backfill, locate, retire};
use super::constraint::positions;
use super::drop::Dropping;
use super::{
    Draft, Env, find_owned, name_taken, no_relation, owned_table, require_kind, skip_or_fail, view,
};

const MAX_INDEX_COLUMNS: usize = 32;

pub(super) async fn create(env: &Env, create: &CreateIndex) -> Result<()> {
    // PostgreSQL takes `Share`, but two builds must not both start from the same definition.
    let lock = match create.concurrently {
        true => TableLock::ShareUpdateExclusive,
        false => TableLock::ShareRowExclusive,
    };
    let mut draft = Draft::of(env, &*owned_table(env, &create.table, lock).await?);
    super::require_not_in_use(env, "CREATE INDEX", &draft.table)?;
    super::require_right_to_name(env, draft.table.schema)?;
    let index = draft.define_index(create).await?;
    if let Some(name) = &create.name
        && env.access.name_is_taken(draft.table.schema, name).await?
    {
        return skip_or_fail(env, create.if_not_exists, name_taken(name));
    }
    draft.require_current_values(&index).await?;
    if !create.concurrently {
        let old = draft.snapshot();
        draft.add_index(index).await?;
        draft.save().await?;
        return super::partition::pass_on(env, &old, lock, create.table.only).await;
    }
    require_unpartitioned(&draft.table, "CREATE INDEX CONCURRENTLY")?;
    draft.add_index_concurrently(index).await
}

pub(super) fn require_unpartitioned(table: &Table, action: &str) -> Result<()> {
    match table.partitioning {
        Some(_) => Err(SqlError::unsupported(format_args!("{action} on a partitioned table"))),
        None => Ok(()),
    }
}

/// What an expression adds to the name that is made up for its index.
pub(super) fn label(sql: &StoredSql) -> Result<String> {
    Ok(match baton_query::derived_name(&baton_syntax::expression(&sql.text)?).as_str() {
        "?column?" => "expr".to_owned(),
        name => name.to_owned(),
    })
}

fn require_accepted(class: OperatorClass, ty: Type) -> Result<()> {
    let name = class.name();
    match (class.input(), ty) {
        (Type::Text, Type::Text | Type::Varchar) | (Type::Bpchar, Type::Bpchar) => Ok(()),
        (Type::Jsonb, Type::Jsonb) => Ok(()),
        (Type::AnyArray, Type::Array(_)) if ty.is_ordered() => Ok(()),
        // It would ignore trailing spaces.
        (Type::Bpchar, Type::Text | Type::Varchar) => {
            Err(SqlError::unsupported(format_args!("the operator class \"{name}\" on {ty}")))
        }
        _ => Err(sql_error!(
            DATATYPE_MISMATCH,
            "operator class \"{name}\" does not accept data type {ty}"
        )),
    }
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
                _ if bound.ty() == Type::Record => {
                    return Err(sql_error!(
                        INVALID_TABLE_DEFINITION,
                        "an index's key can't be a record"
                    ));
                }
                _ => (label(&sql)?, Key::Expression { sql, ty: bound.ty() }),
            };
            require_collatable(bound.ty(), item.collation)?;
            let declared = match key {
                Key::Column(column) => self.table.columns[column].collation,
                Key::Expression { .. } => None,
            };
            let collation =
                item.collation.filter(|it| *it != Collation::implied(declared, bound.ty()));
            parts.push(IndexPart { key, order: item.order, class: item.class, collation });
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

        let mut index = self
            .new_index(name, create.kind, parts, positions(&self.table, &create.include)?)
            .await?;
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
        mut parts: Vec<IndexPart>,
        include: Vec<usize>,
    ) -> Result<Index> {
        if parts.len() + include.len() > MAX_INDEX_COLUMNS {
            let message = format!("cannot use more than {MAX_INDEX_COLUMNS} columns in an index");
            return Err(sql_error!(TOO_MANY_COLUMNS, "{message}"));
        }
        let is_sorted = |part: &IndexPart| part.order != SortOrder::ASCENDING;
        if kind == IndexKind::Inverted && (!include.is_empty() || parts.iter().any(is_sorted)) {
            return Err(SqlError::unsupported("an order or INCLUDE in a GIN index"));
        }
        self.require_indexable(kind, &parts)?;
        parts.iter_mut().for_each(|part| _ = part.class.take_if(|class| class.is_default()));
        let mut columns_used: Vec<_> =
            parts.iter().filter_map(IndexPart::column).chain(include.clone()).collect();
        columns_used.sort_unstable();
        columns_used.dedup();
        Ok(Index {
            oid: self.new_index_oid().await?,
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
            computed_by: Semantics::of_new_values(),
        })
    }

    pub(super) fn require_indexable(&self, kind: IndexKind, parts: &[IndexPart]) -> Result<()> {
        let (is_inverted, method) = (kind == IndexKind::Inverted, kind.method());
        for part in parts {
            let ty = match part.key {
                Key::Column(column) => self.table.columns[column].ty,
                Key::Expression { ty, .. } => ty,
            };
            require_collatable(ty, part.collation)?;
            let has_default =
                ty.is_ordered() && (!is_inverted || matches!(ty, Type::Jsonb | Type::Array(_)));
            let fault = match part.class {
                Some(class) if class.is_inverted() != is_inverted => {
                    format!("operator class \"{}\" does not exist", class.name())
                }
                Some(class) => {
                    require_accepted(class, ty)?;
                    continue;
                }
                None if has_default => continue,
                None => format!("data type {ty} has no default operator class"),
            };
            return Err(sql_error!(UNDEFINED_OBJECT, "{fault} for access method \"{method}\""));
        }
        Ok(())
    }

    /// Adds a secondary index, and fills it.
    pub(super) async fn add_index(&mut self, index: Index) -> Result<()> {
        let tree = self.env.transaction().create_tree().await.or_sql()?;
        self.table.indexes.push(Index { tree, ..index });
        self.save().await?;
        self.fill_index(self.table.indexes.len() - 1).await
    }

    /// The same while writers go on. It commits several times, and leaves its last transaction open.
    async fn add_index_concurrently(mut self, index: Index) -> Result<()> {
        let env = self.env;
        let (tree, oid) = (env.transaction().create_tree().await.or_sql()?, index.oid);
        self.table.indexes.push(Index { tree, state: IndexState::Announced, ..index });
        self.save().await?;
        Backfill { env, table: self.table.oid, index: oid, tree }.run().await
    }

    pub(super) async fn rebuild_index(&mut self, at: usize) -> Result<()> {
        let (index, transaction) = (&mut self.table.indexes[at], self.env.transaction());
        transaction.drop_tree(index.tree).await.or_sql()?;
        (index.tree, index.state) = (transaction.create_tree().await.or_sql()?, IndexState::Ready);
        index.computed_by = Semantics::CURRENT;
        self.fill_index(at).await
    }

    pub(super) async fn new_index_oid(&self) -> Result<Oid> {
        let oid = self.env.access.new_oid_in(self.table.oid).await?;
        super::temporary::forget_past(self.env, oid);
        Ok(oid)
    }

    pub(super) async fn drop_index(&mut self, oid: Oid, dropping: &Dropping) -> Result<()> {
        let (env, table) = (self.env, self.table.oid);
        self.saved_around(dropping.foreign_keys_to(env, table, Some(oid))).await?;
        if self.table.indexes.iter().any(|index| index.oid == oid && index.is_constraint()) {
            self.saved_around(dropping.routines_of_key(env, table, oid)).await?;
        }
        let old = self.snapshot();
        let Some(index) = self.table.indexes.extract_if(.., |index| index.oid == oid).next() else {
            return Ok(());
        };
        if index.kind == IndexKind::PrimaryKey {
            // A query that groups by the key may read the table's other columns.
            self.saved_around(dropping.broken_policies(env, table)).await?;
            for view in view::broken_views(env, table, None).await? {
                dropping.relation(env, view.oid).await?;
            }
        }
        if index.tree == self.table.tree {
            return self.rewrite(&old, None).await;
        }
        env.transaction().drop_tree(index.tree).await.or_sql()
    }
}

/// The table that `REINDEX` is about, and the indexes of it that have trees of their own.
async fn to_reindex(
    env: &Env,
    kind: Kind,
    name: &Name,
    lock: TableLock,
) -> Result<(Arc<Table>, Vec<usize>)> {
    let named = find_owned(env, name, lock).await?.ok_or_else(|| no_relation(name))?;
    require_kind(&named, kind, name)?;
    let (table, only) = match named {
        Named::Index(table, at) => (table, Some(at)),
        Named::Relation(relation) => (env.access.table(relation.oid, lock).await?, None),
    };
    require_unpartitioned(&table, "REINDEX")?;
    let is_chosen = |at: &usize| only.is_none_or(|only| only == *at);
    let mut draft = Draft::of(env, &table);
    for at in (0..table.indexes.len()).filter(is_chosen) {
        draft.require_current_values(&table.indexes[at]).await?;
    }
    let chosen = table.secondary_indexes().map(|(at, _)| at).filter(is_chosen).collect();
    Ok((draft.snapshot(), chosen))
}

pub(super) async fn reindex(env: &Env, kind: Kind, name: &Name) -> Result<()> {
    let (table, chosen) = to_reindex(env, kind, name, TableLock::AccessExclusive).await?;
    super::require_no_cursor(env, "REINDEX", &table)?;
    let mut draft = Draft::of(env, &table);
    for at in chosen {
        draft.rebuild_index(at).await?;
    }
    draft.save().await
}

/// Builds a twin of each index while writers go on, swaps their trees and drops the twin. As in
/// PostgreSQL, a failure leaves the index as it was, and perhaps a twin to drop.
pub(super) async fn reindex_concurrently(env: &Env, kind: Kind, name: &Name) -> Result<()> {
    let (table, chosen) = to_reindex(env, kind, name, TableLock::ShareUpdateExclusive).await?;
    for index in chosen.into_iter().map(|at| table.indexes[at].oid) {
        super::commit_and_begin(env).await?;
        // One that has been dropped since the statement began needs no rebuild.
        let found = locate(env, table.oid, index, TableLock::ShareUpdateExclusive).await?;
        let Some((table, at)) = found else { continue };
        let (draft, model) = (Draft::of(env, &table), &table.indexes[at]);
        // It may be the twin of a rebuild that failed, and every writer would then have to keep two.
        if kind == Kind::Table && model.state != IndexState::Ready {
            let warning =
                sql_error!(WARNING, "skipping reindex of invalid index \"{}\"", model.name);
            env.notice(warning);
            continue;
        }
        let twin = Index {
            oid: env.access.new_oid_in(table.oid).await?,
            name: draft.unused_name(&[], "ccnew").await?,
            kind: if model.is_unique() { IndexKind::Unique } else { model.kind },
            complete_since: None,
            computed_by: Semantics::CURRENT,
            ..model.clone()
        };
        let twin_oid = twin.oid;
        draft.add_index_concurrently(twin).await?;

        let locked = env.access.table(table.oid, TableLock::ShareUpdateExclusive).await?;
        let mut draft = Draft::of(env, &locked);
        // Between the transactions, the index may have been dropped, or become the table's own tree.
        let indexes = &mut draft.table.indexes;
        let find = |oid| indexes.iter().position(|it| it.oid == oid && it.tree != locked.tree);
        if let (Some(own_at), Some(twin_at)) = (find(index), find(twin_oid)) {
            let [own, twin] = indexes.get_disjoint_mut([own_at, twin_at]).expect("they are two");
            std::mem::swap(&mut own.tree, &mut twin.tree);
            std::mem::swap(&mut own.state, &mut twin.state);
            std::mem::swap(&mut own.complete_since, &mut twin.complete_since);
            std::mem::swap(&mut own.computed_by, &mut twin.computed_by);
            // Nobody has added to such a tree, and it must not go on refusing new keys.
            if twin.state == IndexState::Doubted {
                twin.state = IndexState::Announced;
            }
            // The trees keep their order, or writers from before and after this could deadlock.
            indexes.swap(own_at, twin_at);
        }
        draft.save().await?;
        retire(env, table.oid, twin_oid).await?;
    }
    Ok(())
}
