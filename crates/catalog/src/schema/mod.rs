//! The definitions of schema objects. The module `store` says how they are stored.

mod array_names;
mod collation;
mod database;
mod directory;
mod event_trigger;
mod extension;
mod groups;
mod indexed;
mod part;
mod partition;
mod policy;
mod privileges;
mod publication;
mod rights;
mod role;
mod routine;
mod semantics;
mod spelling;
mod stored;
mod table;
mod trigger;
mod types;

use std::sync::Arc;

use baton_values::{Oid, Type};

pub use array_names::{array_name, element_name};
pub use collation::Collation;
pub use database::{DEFAULT_TEMPLATE, Database, FIRST_DATABASE, FIRST_DATABASE_NAME};
pub use directory::{
    DefaultScope, Directory, Enum, INFORMATION_SCHEMA, PG_CATALOG, PUBLIC_SCHEMA, Schema,
};
pub use event_trigger::{DdlEvent, EventTrigger};
pub use extension::{Extension, PLPGSQL_EXTENSION};
pub use part::{IndexPart, Key, OperatorClass};
pub use partition::{
    Inherited, Leaving, Partition, PartitionBound, PartitionOf, Partitioning, Strategy,
};
pub use policy::{Policy, PolicyCommand, RowSecurity};
pub use privileges::{Acl, AclItem, DefaultPrivileges, ObjectClass, PUBLIC_ROLE, Privileges};
pub use publication::{Actions, Audience, Publication, Publishing, ReplicaIdentity};
pub use rights::Extent;
pub use role::{Membership, Predefined, Role, SUPERUSER, ScramVerifier};
pub use routine::{Hints, Language, Parallel, Parameter, ParameterMode, Routine, StandardBody};
pub use semantics::Semantics;
pub use spelling::{Spelling, spell_constant, spell_star};
pub use stored::{Binding, Implied, Mark, Meaning, Source, SourceColumn, StoredSql};
pub use table::{
    Check, Column, ColumnDefault, Deferral, Feature, ForeignKey, Identity, Index, IndexKind,
    IndexState, ReferentialAction, Table,
};
pub use trigger::{Enabled, Events, Timing, Trigger};
pub use types::{Composite, Declared, Domain};

/// What relations, routines and domains have in common. Each of them derefs to it.
#[derive(Clone, Debug, PartialEq)]
pub struct Header {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
}

impl Header {
    pub fn new(oid: Oid, schema: Oid, name: &str, owner: Oid) -> Self {
        Self { oid, schema, name: name.to_owned(), owner, acl: Acl::default(), comment: None }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Relation {
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    /// A table of `pg_catalog` or `information_schema`, whose rows the session computes.
    Virtual(Arc<VirtualTable>),
    Composite(Arc<Composite>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub header: Header,
    pub query: StoredSql,
    /// The names override the query's own.
    pub columns: Vec<Column>,
    /// The relations that the query names.
    pub sources: Vec<Oid>,
    /// Whether the query, or that of a view under it, reads or spells `regclass` values.
    pub mentions_regclass: bool,
    /// As a table's.
    pub triggers: Vec<Trigger>,
    /// Its query has the rights and the policies of the current role, and not its owner's.
    pub security_invoker: bool,
    /// No condition of its reader's that could tell of a row is tested before its own.
    pub security_barrier: bool,
}

impl View {
    /// Whether a column holds records, whose fields may follow those of a table that it reads.
    pub fn has_records(&self) -> bool {
        self.columns.iter().any(|column| column.ty.is_row())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct VirtualTable {
    pub header: Header,
    pub columns: Vec<Column>,
    /// The columns by which rows can be found without computing all of them.
    pub keys: Vec<usize>,
    /// The columns that PostgreSQL fills, and Baton can't.
    pub unfilled: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Sequence {
    pub header: Header,
    /// Names the counter, which is outside transactions. `RESTART` takes a new one.
    pub counter: u64,
    pub ty: Type,
    pub start: i64,
    /// The counter's first value: `start`, unless the sequence was restarted.
    pub first: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
    /// As the definition says. Above 1, values need not be in order.
    pub cache: Option<i64>,
    /// The table and column that the sequence is dropped with.
    pub owned_by: Option<(Oid, usize)>,
}

impl Sequence {
    /// What to give `Connection::next_value`.
    pub fn counter(&self) -> baton_transactions::Sequence {
        let Self { counter: id, first: start, increment, min, max, cycle, .. } = *self;
        let ordered = self.cache.is_none_or(|cache| cache == 1);
        baton_transactions::Sequence { id, start, increment, min, max, cycle, ordered }
    }

    /// What `SELECT * FROM` a sequence returns.
    pub fn columns() -> Vec<Column> {
        [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)]
            .map(|(name, ty)| Column { not_null: true, ..Column::new(name, ty) })
            .into()
    }
}

impl Relation {
    /// As error messages say it.
    pub fn kind(&self) -> &'static str {
        match self {
            Relation::Table(_) | Relation::Virtual(_) => "table",
            Relation::View(_) => "view",
            Relation::Sequence(_) => "sequence",
            Relation::Composite(_) => "type",
        }
    }

    pub fn all_privileges(&self) -> Privileges {
        match self {
            Relation::Sequence(_) => Privileges::ALL_ON_SEQUENCE,
            _ => Privileges::ALL_ON_TABLE,
        }
    }

    pub fn header_mut(&mut self) -> &mut Header {
        match self {
            Relation::Table(table) => &mut Arc::make_mut(table).header,
            Relation::View(view) => &mut Arc::make_mut(view).header,
            Relation::Sequence(sequence) => &mut Arc::make_mut(sequence).header,
            Relation::Virtual(table) => &mut Arc::make_mut(table).header,
            Relation::Composite(composite) => &mut Arc::make_mut(composite).header,
        }
    }

    pub fn triggers(&self) -> &[Trigger] {
        match self {
            Relation::Table(table) => &table.triggers,
            Relation::View(view) => &view.triggers,
            _ => &[],
        }
    }

    /// Those of a table or a view.
    pub fn triggers_mut(&mut self) -> &mut Vec<Trigger> {
        match self {
            Relation::Table(table) => &mut Arc::make_mut(table).triggers,
            Relation::View(view) => &mut Arc::make_mut(view).triggers,
            _ => unreachable!("no other relation has triggers"),
        }
    }

    /// A table's indexes, its primary key's among them.
    pub fn indexes(&self) -> &[Index] {
        match self {
            Relation::Table(table) => &table.indexes,
            _ => &[],
        }
    }
}

impl std::ops::Deref for Relation {
    type Target = Header;

    fn deref(&self) -> &Header {
        match self {
            Relation::Table(table) => table,
            Relation::View(view) => view,
            Relation::Sequence(sequence) => sequence,
            Relation::Virtual(table) => table,
            Relation::Composite(composite) => composite,
        }
    }
}

macro_rules! relation_kinds {
    ($($variant:ident($kind:ty)),+) => {$(
        impl std::ops::Deref for $kind {
            type Target = Header;

            fn deref(&self) -> &Header {
                &self.header
            }
        }

        impl From<$kind> for Relation {
            fn from(relation: $kind) -> Self {
                Relation::$variant(Arc::new(relation))
            }
        }
    )+};
}

relation_kinds!(
    Table(Table),
    View(View),
    Sequence(Sequence),
    Virtual(VirtualTable),
    Composite(Composite)
);
