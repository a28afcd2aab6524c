//! `CREATE TABLE ... (LIKE source)`.

use std::sync::Arc;

use baton_catalog::{
    Check, Column, ColumnDefault, Index, IndexKind, IndexPart, IndexState, Key, Privileges,
    Relation, Semantics, Table,
};
use baton_syntax::{Like, SequenceOption};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, Value};

use super::constraint::Contents;
use super::{Draft, Env, column, column_position, index};

pub(super) struct Model<'l> {
    pub like: &'l Like,
    table: Arc<Table>,
}

impl<'l> Model<'l> {
    pub async fn find(env: &Env, like: &'l Like) -> Result<Self> {
        let name = &like.source;
        if let Some(Relation::Composite(_)) = env.access.peek(name.qualifier(), &name.name).await? {
            return Err(SqlError::unsupported("LIKE of a composite type"));
        }
        let source =
            env.access.relation(name.qualifier(), &name.name, TableLock::AccessShare).await?;
        env.access.require(env.access.role(), Privileges::SELECT, &source)?;
        let Relation::Table(table) = source else {
            return Err(SqlError::unsupported("LIKE of what is no table"));
        };
        Ok(Model { like, table })
    }

    fn gives(&self, part: &str) -> bool {
        self.like.including.contains(&part)
    }

    fn comment(&self, comment: &Option<String>) -> Option<String> {
        comment.clone().filter(|_| self.gives("COMMENTS"))
    }
}

impl Draft<'_> {
    pub(super) async fn append_like(&mut self, model: &Model<'_>) -> Result<()> {
        let env = self.env;
        for (place, old) in model.table.columns.iter().enumerate() {
            if old.dropped {
                // It can be attached to the model only if each column is in the same place.
                let keeps_place =
                    model.table.partitioning.is_some() && place == self.table.columns.len();
                self.table.columns.extend(keeps_place.then(|| old.clone()));
                continue;
            }
            let comment = model.comment(&old.comment);
            let new = Column {
                default: None,
                missing: Value::Null,
                comment,
                computed_by: Semantics::VOUCHED,
                reservable: false,
                ..old.clone()
            };
            column::admit_type(env, &new).await?;
            column::push(&mut self.table.columns, new)?;
            let at = self.table.columns.len() - 1;
            let part = match old.identity() {
                Some(_) => "IDENTITY",
                None if old.is_generated() => "GENERATED",
                None => "DEFAULTS",
            };
            match old.default.clone().filter(|_| model.gives(part)) {
                Some(ColumnDefault::Sequence { sequence, identity: identity @ Some(_) }) => {
                    let options = self.options_of(sequence).await?;
                    self.give_sequence(at, identity, &options).await?;
                }
                default => self.table.columns[at].default = default,
            }
        }
        // A generated column may read one that comes after it.
        self.adopt_defaults(&model.table).await
    }

    /// Makes the defaults that were copied from another table this one's own.
    pub(super) async fn adopt_defaults(&mut self, from: &Table) -> Result<()> {
        for (_, old) in from.live_columns() {
            let at = column_position(&self.table, &old.name)?;
            let mut default = self.table.columns[at].default.take();
            if let Some(ColumnDefault::Expression(sql) | ColumnDefault::Generated(sql)) =
                &mut default
            {
                *sql = self.adopt(sql, from).await?;
            } else if let Some(ColumnDefault::Sequence { sequence, .. }) = default {
                // The lock makes a `DROP SEQUENCE` wait, and so find this default too.
                self.env.access.by_oid(sequence, TableLock::AccessShare, Wait::Block).await?;
            }
            self.table.columns[at].default = default;
        }
        Ok(())
    }

    async fn options_of(&self, sequence: u32) -> Result<Vec<SequenceOption>> {
        use SequenceOption::{Cache, Cycle, Increment, Max, Min, Start};
        let found = self.env.access.by_oid(sequence, TableLock::AccessShare, Wait::Block).await?;
        let Some(Relation::Sequence(it)) = found else {
            unreachable!("an identity column keeps its sequence from being dropped")
        };
        let range =
            [Min(Some(it.min)), Max(Some(it.max)), Start(it.start), Increment(it.increment)];
        Ok(range.into_iter().chain([Cycle(it.cycle)]).chain(it.cache.map(Cache)).collect())
    }

    /// Adds the model's checks and indexes, if they were asked for.
    pub(super) async fn copy_constraints(&mut self, model: &Model<'_>) -> Result<()> {
        for old in model.table.checks.iter().filter(|_| model.gives("CONSTRAINTS")) {
            self.require_free_constraint_name(&old.name)?;
            let (oid, columns_used) = (
                self.env.access.new_oid_in(self.table.oid).await?,
                self.places_of(&model.table, &old.columns_used)?,
            );
            let expression = self.adopt(&old.expression, &model.table).await?;
            self.table.checks.push(Check {
                oid,
                expression,
                columns_used,
                validated: true,
                ..old.clone()
            });
            let comment = model.comment(&model.table.constraint_comment(old.oid).cloned());
            self.table.set_constraint_comment(oid, comment);
        }
        let mut indexes: Vec<_> =
            model.table.indexes.iter().filter(|_| model.gives("INDEXES")).collect();
        indexes.sort_by_key(|index| index.kind != IndexKind::PrimaryKey);
        for old in indexes {
            let index = self.copy_index(&model.table, old).await?;
            let index = Index { comment: model.comment(&old.comment), ..index };
            self.add_key(index, Contents::New).await?;
        }
        // The table is empty, so no index has entries that this could make wrong.
        self.follow_whole_rows().await?;
        Ok(())
    }

    pub(super) async fn copy_index(&self, model: &Table, old: &Index) -> Result<Index> {
        let (mut parts, mut labels) = (Vec::new(), Vec::new());
        for part @ IndexPart { key, .. } in &old.parts {
            let (key, label) = match key {
                Key::Column(at) => (
                    Key::Column(self.places_of(model, &[*at])?[0]),
                    model.columns[*at].name.clone(),
                ),
                Key::Expression { sql, ty } => {
                    let sql = self.adopt(sql, model).await?;
                    let label = index::label(&sql)?;
                    (Key::Expression { sql, ty: *ty }, label)
                }
            };
            parts.push(IndexPart { key, ..*part });
            labels.push(label);
        }
        let include = self.places_of(model, &old.include)?;
        labels.extend(self.column_names(&include));
        let name = match old.kind {
            IndexKind::PrimaryKey => self.unused_name(&[], "pkey").await?,
            IndexKind::UniqueConstraint => self.unused_name(&labels, "key").await?,
            IndexKind::Plain | IndexKind::Unique | IndexKind::Inverted => {
                self.unused_name(&labels, "idx").await?
            }
        };
        let predicate = match &old.predicate {
            Some(sql) => Some(self.adopt(sql, model).await?),
            None => None,
        };
        Ok(Index {
            predicate,
            oid: self.new_index_oid().await?,
            name,
            tree: self.table.tree,
            parts,
            include,
            state: IndexState::Ready,
            complete_since: None,
            columns_used: self.places_of(model, &old.columns_used)?,
            comment: None,
            computed_by: Semantics::CURRENT,
            ..old.clone()
        })
    }

    /// Where some of the model's columns are in this table.
    fn places_of(&self, model: &Table, columns: &[usize]) -> Result<Vec<usize>> {
        columns.iter().map(|at| column_position(&self.table, &model.columns[*at].name)).collect()
    }
}
