//! Tables, with their columns, indexes and constraints.
//!
//! A column is named by its position, which never changes: a dropped column keeps its place. A row
//! is therefore always as wide as `Table::columns`, with NULL for the dropped ones.

use baton_model::Timestamp;
use baton_transactions::Tree;
use baton_values::{NO_TYPMOD, Oid, Type, Typmod, Value};

use super::{
    Collation, Header, IndexPart, Key, PartitionOf, Partitioning, RowSecurity, Semantics,
    StoredSql, Trigger,
};

#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    pub header: Header,
    pub columns: Vec<Column>,
    /// Holds the rows, under the key of the clustered index, or else under hidden row IDs.
    pub tree: Tree,
    /// In order of creation.
    pub indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    /// The tables with a foreign key to this one, itself included if it has one.
    pub referenced_by: Vec<Oid>,
    /// By the constraint's OID. A constraint that has been dropped may still be listed.
    pub constraint_comments: Vec<(Oid, String)>,
    /// After `DISABLE TRIGGER ALL`: its own foreign keys that its new rows are not checked against.
    pub disabled_as_child: Vec<Oid>,
    /// Likewise, the foreign keys that take no notice when one of its rows loses its key.
    pub disabled_as_parent: Vec<Oid>,
    /// In the order of their names, in which they fire.
    pub triggers: Vec<Trigger>,
    pub security: RowSecurity,
    pub partitioning: Option<Partitioning>,
    pub partition_of: Option<PartitionOf>,
    pub publishing: super::Publishing,
}

/// Something that a table asks of its writers. A shortcut lists those that it can serve, so a new one shuts it out.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub enum Feature<'t> {
    Index(&'t Index),
    ForeignKey(&'t ForeignKey),
    /// The column that decides a row's partition.
    PartitionKey(usize),
    Referenced,
    Checks,
    Triggers,
    RowSecurity,
    /// Its writers record each row that they write.
    Published,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub typmod: Typmod,
    /// See [`super::Declared::domain`].
    pub domain: Option<Oid>,
    pub not_null: bool,
    pub default: Option<ColumnDefault>,
    /// The value in rows that were written before the column was added.
    pub missing: Value,
    pub dropped: bool,
    /// `None` is its type's.
    pub collation: Option<Collation>,
    pub comment: Option<String>,
    /// If it is generated or names functions: the rules by which its stored values are known to be right.
    pub computed_by: Semantics,
    /// Additions to it by key don't wait for each other, in any transaction at read committed.
    pub reservable: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnDefault {
    Expression(StoredSql),
    /// The next value of a sequence: a `serial`, a plain `DEFAULT nextval(..)`, or an identity.
    Sequence {
        sequence: Oid,
        identity: Option<Identity>,
    },
    /// `GENERATED ALWAYS AS (..) STORED`: computed from the row at each insert and update.
    Generated(StoredSql),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    /// The table's own tree, if the index is clustered.
    pub tree: Tree,
    pub kind: IndexKind,
    pub parts: Vec<IndexPart>,
    pub include: Vec<usize>,
    pub predicate: Option<StoredSql>,
    pub nulls_distinct: bool,
    pub state: IndexState,
    /// If it was built after its table: snapshots older than this would find the wrong entries.
    pub complete_since: Option<Timestamp>,
    /// Every column that the parts, `include` and the predicate read, in rising order.
    pub columns_used: Vec<usize>,
    pub comment: Option<String>,
    /// The rules by which all of its entries are known to be right.
    pub computed_by: Semantics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKind {
    Plain,
    Unique,
    /// The index of a `UNIQUE` constraint, which has the index's name and the next OID.
    UniqueConstraint,
    /// The same for `PRIMARY KEY`.
    PrimaryKey,
    /// `USING gin`. It has no order, and a row may have any number of entries in it.
    Inverted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexState {
    /// Writers remove entries and add none, since others who don't know of the index yet would
    /// leave those behind.
    Announced,
    /// Writers keep it up, but it may lack older rows, so no query may read it.
    Building,
    Ready,
    /// It is about to be dropped, and nobody touches it.
    Abandoned,
    /// A unique index that an upgrade could not check or rebuild. No query may read it, and it takes
    /// no new entry, since it may lack the key of an older row.
    Doubted,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub expression: StoredSql,
    pub columns_used: Vec<usize>,
    /// False after `NOT VALID`: new rows are checked, but old ones may fail.
    pub validated: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// Pairs up with `columns`.
    pub parent_columns: Vec<usize>,
    /// The parent's unique index on exactly `parent_columns`, perhaps in another order.
    pub parent_index: Oid,
    pub match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    pub deferral: Deferral,
    pub validated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
    /// `SET NULL (columns)`, with a bit for each place in [`ForeignKey::columns`].
    SetNullIn(u32),
    SetDefaultIn(u32),
}

impl ReferentialAction {
    /// Whether it assigns to the child's column at this place in the key, if it updates the child.
    pub fn sets(self, place: usize) -> bool {
        self.listed().is_none_or(|places| places >> place & 1 == 1)
    }

    /// The bits of its list of columns, if it has one.
    pub fn listed(self) -> Option<u32> {
        match self {
            Self::SetNullIn(places) | Self::SetDefaultIn(places) => Some(places),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deferral {
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

impl Table {
    /// The position of the column of this name.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.live_columns().find(|(_, column)| column.name == name).map(|(at, _)| at)
    }

    /// The columns that are not dropped, with their positions.
    pub fn live_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.dropped)
    }

    /// Each constraint's name and OID.
    pub fn constraints(&self) -> impl Iterator<Item = (&str, Oid)> {
        let keys = self.indexes.iter().filter(|index| index.is_constraint());
        keys.map(|index| (&*index.name, index.oid + 1))
            .chain(self.checks.iter().map(|check| (&*check.name, check.oid)))
            .chain(self.foreign_keys.iter().map(|key| (&*key.name, key.oid)))
            .chain(self.constraint_triggers().map(|trigger| (&*trigger.name, trigger.oid + 1)))
    }

    pub fn constraint_triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.triggers.iter().filter(|trigger| trigger.deferral.is_some())
    }

    pub fn constraint_comment(&self, constraint: Oid) -> Option<&String> {
        self.constraint_comments.iter().find(|(oid, _)| *oid == constraint).map(|(_, text)| text)
    }

    pub fn set_constraint_comment(&mut self, constraint: Oid, text: Option<String>) {
        let others = self.constraints().map(|(_, oid)| oid).filter(|oid| *oid != constraint);
        let kept = others.filter_map(|oid| Some((oid, self.constraint_comment(oid)?.clone())));
        self.constraint_comments = kept.chain(text.map(|text| (constraint, text))).collect();
    }

    pub fn primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.kind == IndexKind::PrimaryKey)
    }

    /// The index in whose order the rows are stored. A scan of it reads no other tree.
    pub fn clustered(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.tree == self.tree)
    }

    /// Whether a foreign key could refer to this column, so that changing it needs the strongest
    /// row lock.
    pub fn is_key_column(&self, column: usize) -> bool {
        let mut keys = self.indexes.iter().filter(|index| index.can_be_referenced());
        keys.any(|index| index.parts.iter().any(|part| part.column() == Some(column)))
    }

    pub fn features(&self) -> impl Iterator<Item = Feature<'_>> {
        // Every field is named, so that a new one can't be overlooked.
        let Self {
            indexes,
            foreign_keys,
            partitioning,
            partition_of,
            referenced_by,
            checks,
            triggers,
            security,
            publishing,
            // These ask nothing of a write that its plan doesn't have.
            columns: _,
            header: _,
            tree: _,
            constraint_comments: _,
            disabled_as_child: _,
            disabled_as_parent: _,
        } = self;
        let others = [
            partition_of.as_ref().map(|of| Feature::PartitionKey(of.column)),
            partitioning.as_ref().map(|by| Feature::PartitionKey(by.column)),
            referenced_by.first().map(|_| Feature::Referenced),
            checks.first().map(|_| Feature::Checks),
            triggers.first().map(|_| Feature::Triggers),
            security.policies.first().map(|_| Feature::RowSecurity),
            publishing.audiences.first().map(|_| Feature::Published),
        ];
        let keys =
            indexes.iter().map(Feature::Index).chain(foreign_keys.iter().map(Feature::ForeignKey));
        keys.chain(others.into_iter().flatten())
    }

    pub fn trees(&self) -> impl Iterator<Item = Tree> {
        let others = self.indexes.iter().map(|index| index.tree).filter(|tree| *tree != self.tree);
        std::iter::once(self.tree).chain(others)
    }

    /// The indexes that have trees of their own to keep up, with their positions in `indexes`.
    pub fn secondary_indexes(&self) -> impl Iterator<Item = (usize, &Index)> {
        let is_kept =
            |index: &Index| index.tree != self.tree && index.state != IndexState::Abandoned;
        self.indexes.iter().enumerate().filter(move |(_, index)| is_kept(index))
    }
}

impl Column {
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.to_owned(),
            ty,
            typmod: NO_TYPMOD,
            domain: None,
            not_null: false,
            default: None,
            missing: Value::Null,
            dropped: false,
            collation: None,
            comment: None,
            computed_by: Semantics::of_new_column(),
            reservable: false,
        }
    }

    /// What keeps the place of the column that was at this position.
    pub fn dropped(position: usize) -> Self {
        let name = format!("........pg.dropped.{}........", position + 1);
        Self { dropped: true, ..Self::new(&name, Type::Int4) }
    }

    pub fn identity(&self) -> Option<Identity> {
        match self.default {
            Some(ColumnDefault::Sequence { identity, .. }) => identity,
            _ => None,
        }
    }

    /// What its default or its generated value is computed from.
    pub fn expression(&self) -> Option<&StoredSql> {
        match &self.default {
            Some(ColumnDefault::Expression(sql) | ColumnDefault::Generated(sql)) => Some(sql),
            _ => None,
        }
    }

    pub fn is_generated(&self) -> bool {
        matches!(self.default, Some(ColumnDefault::Generated(_)))
    }

    /// Whether some row may store another generated value than its expression gives now.
    pub fn may_be_stale(&self) -> bool {
        self.is_generated() && self.computed_by.is_outdated()
    }

    /// Whether it is a generated key that may differ from what its routine gives now. Its values are served
    /// as they are, but its unique indexes take no new key until its owner has vouched for them.
    pub fn is_in_doubt(&self) -> bool {
        self.computed_by == Semantics::MIXED && self.is_generated()
    }
}

impl IndexKind {
    /// As it follows `USING`.
    pub fn method(self) -> &'static str {
        if self == Self::Inverted { "gin" } else { "btree" }
    }
}

impl Index {
    /// Whether an earlier release may have computed other entries than this one would.
    pub fn may_be_stale(&self) -> bool {
        self.computed_by.is_outdated() && self.expressions().next().is_some()
    }

    /// Whether a new row's entry is sure to find its key free.
    pub fn takes_any_entry(&self) -> bool {
        !self.is_unique() && self.state == IndexState::Ready && !self.may_be_stale()
    }

    /// Whether both are unique, and would refuse the same rows. `REINDEX CONCURRENTLY` makes such a pair.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let rule = |it: &'_ Self| (it.is_unique(), it.nulls_distinct);
        self.is_unique()
            && rule(self) == rule(other)
            && (&self.parts, &self.predicate) == (&other.parts, &other.predicate)
    }

    pub fn is_unique(&self) -> bool {
        !matches!(self.kind, IndexKind::Plain | IndexKind::Inverted)
    }

    pub fn is_inverted(&self) -> bool {
        self.kind == IndexKind::Inverted
    }

    pub fn is_constraint(&self) -> bool {
        matches!(self.kind, IndexKind::UniqueConstraint | IndexKind::PrimaryKey)
    }

    pub fn can_be_referenced(&self) -> bool {
        self.is_unique() && self.predicate.is_none() && !self.has_expression()
    }

    pub fn has_expression(&self) -> bool {
        self.parts.iter().any(|part| part.column().is_none())
    }

    /// Those of its parts and its predicate.
    pub fn expressions(&self) -> impl Iterator<Item = &StoredSql> {
        let keys = self.parts.iter().filter_map(|part| match &part.key {
            Key::Expression { sql, .. } => Some(sql),
            Key::Column(_) => None,
        });
        keys.chain(&self.predicate)
    }

    /// The key's columns, unless a part is an expression.
    pub fn key_columns(&self) -> Option<Vec<usize>> {
        self.parts.iter().map(IndexPart::column).collect()
    }
}

impl ForeignKey {
    /// The columns in the list of `ON DELETE SET NULL` or `SET DEFAULT`, if it has one.
    pub fn columns_set_on_delete(&self) -> Option<Vec<usize>> {
        let set = self.columns.iter().enumerate().filter(|(place, _)| self.on_delete.sets(*place));
        self.on_delete.listed().map(|_| set.map(|(_, column)| *column).collect())
    }
}
