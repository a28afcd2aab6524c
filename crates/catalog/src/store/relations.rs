//! The messages that store relations. `baton_format` has the rules for changing them.

use std::ops::Range;

use baton_format::{Malformed, Stores, codes, message, oneof};
use baton_transactions::{Tree, TreeId};
use baton_values::{Oid, SortOrder, Type, Value, decode_whole_row, encode_row};

use super::directory::StoredAcl;
use super::routines::StoredTrigger;
use crate::{
    Binding, Check, Collation, Column, ColumnDefault, Composite, Declared, Deferral, ForeignKey,
    Header, Identity, Implied, Index, IndexKind, IndexPart, IndexState, Inherited, Key, Leaving,
    Mark, Meaning, OperatorClass, Partition, PartitionBound, PartitionOf, Partitioning, Policy,
    PolicyCommand, ReferentialAction, Relation, RowSecurity, Semantics, Sequence, Source,
    SourceColumn, StoredSql, Strategy, Table, View, VirtualTable,
};

#[derive(Clone, prost::Message)]
pub struct StoredType {
    #[prost(uint32, tag = 1)]
    pub oid: u32,
}

impl Stores<Type> for StoredType {
    fn store(ty: &Type) -> Self {
        Self { oid: ty.oid() }
    }

    fn load(self) -> Result<Type, Malformed> {
        Type::from_oid(self.oid).ok_or_else(|| Malformed::new("an unknown type"))
    }
}

#[derive(Clone, prost::Message)]
pub struct StoredValue {
    /// A row of one column.
    #[prost(bytes, tag = 1)]
    pub row: Vec<u8>,
}

impl Stores<Value> for StoredValue {
    fn store(value: &Value) -> Self {
        let mut row = Vec::new();
        encode_row([value], &mut row);
        Self { row }
    }

    fn load(self) -> Result<Value, Malformed> {
        let mut row =
            decode_whole_row(&self.row).map_err(|error| Malformed::new(&error.message))?;
        row.pop().ok_or_else(|| Malformed::new("a value is missing"))
    }
}

impl Stores<Semantics> for u32 {
    fn store(semantics: &Semantics) -> Self {
        semantics.0
    }

    fn load(self) -> Result<Semantics, Malformed> {
        Ok(Semantics(self))
    }
}

codes! {
    Collation { Default = 1, C = 2, Posix = 3, UcsBasic = 4 }
    OperatorClass { Text = 1, Varchar = 2, Bpchar = 3, Jsonb = 4, JsonbPath = 5, Array = 6 }
    PolicyCommand { All = 0, Select = 1, Insert = 2, Update = 3, Delete = 4 }
    Strategy { Range = 0, List = 1 }
    Identity { Always = 0, ByDefault = 1 }
    IndexKind { Plain = 0, Unique = 1, UniqueConstraint = 2, PrimaryKey = 3, Inverted = 4 }
    IndexState { Announced = 0, Building = 1, Ready = 2, Abandoned = 3, Doubted = 4 }
    Deferral { NotDeferrable = 0, InitiallyImmediate = 1, InitiallyDeferred = 2 }
}

message! {
    StoredHeader for Header {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(uint32, tag = 2)] schema: u32,
        #[prost(string, tag = 3)] name: String,
        #[prost(uint32, tag = 4)] owner: u32,
        #[prost(message, required, tag = 5)] acl: StoredAcl,
        #[prost(string, optional, tag = 6)] comment: Option<String>,
    }
    StoredTable for Table {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(message, repeated, tag = 2)] columns: Vec<StoredColumn>,
        #[prost(message, required, tag = 3)] tree: StoredTree,
        #[prost(message, repeated, tag = 4)] indexes: Vec<StoredIndex>,
        #[prost(message, repeated, tag = 5)] checks: Vec<StoredCheck>,
        #[prost(message, repeated, tag = 6)] foreign_keys: Vec<StoredForeignKey>,
        #[prost(uint32, repeated, tag = 7)] referenced_by: Vec<u32>,
        #[prost(message, repeated, tag = 8)] constraint_comments: Vec<StoredComment>,
        #[prost(uint32, repeated, tag = 9)] disabled_as_child: Vec<u32>,
        #[prost(uint32, repeated, tag = 10)] disabled_as_parent: Vec<u32>,
        #[prost(message, repeated, tag = 11)] triggers: Vec<StoredTrigger>,
        #[prost(message, required, tag = 12)] security: StoredRowSecurity,
        #[prost(message, optional, tag = 13)] partitioning: Option<StoredPartitioning>,
        #[prost(message, optional, tag = 14)] partition_of: Option<StoredPartitionOf>,
        #[prost(message, optional, tag = 15)] publishing: Option<super::publications::StoredPublishing>,
    }
    StoredPartitioning for Partitioning {
        #[prost(uint32, tag = 1)] strategy: u32,
        #[prost(uint64, tag = 2)] column: u64,
        #[prost(message, repeated, tag = 3)] partitions: Vec<StoredPartition>,
        #[prost(message, optional, tag = 4)] leaving: Option<StoredLeaving>,
    }
    StoredLeaving for Leaving {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(uint64, optional, tag = 2)] since: Option<u64>,
    }
    StoredPartition for Partition {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(message, optional, tag = 2)] bound: Option<StoredPartitionBound>,
    }
    StoredPartitionBound for PartitionBound {
        #[prost(message, repeated, tag = 1)] values: Vec<StoredValue>,
        #[prost(message, optional, tag = 2)] from: Option<StoredValue>,
        #[prost(message, optional, tag = 3)] to: Option<StoredValue>,
    }
    StoredPartitionOf for PartitionOf {
        #[prost(uint32, tag = 1)] parent: u32,
        #[prost(uint64, tag = 2)] column: u64,
        #[prost(bool, tag = 3)] is_default: bool,
        #[prost(message, repeated, tag = 4)] bounds: Vec<StoredPartitionBound>,
        #[prost(message, repeated, tag = 5)] inherited: Vec<StoredInherited>,
    }
    StoredInherited for Inherited {
        #[prost(uint32, tag = 1)] own: u32,
        #[prost(uint32, tag = 2)] origin: u32,
    }
    StoredRowSecurity for RowSecurity {
        #[prost(bool, tag = 1)] is_enabled: bool,
        #[prost(bool, tag = 2)] is_forced: bool,
        #[prost(message, repeated, tag = 3)] policies: Vec<StoredPolicy>,
    }
    StoredPolicy for Policy {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] command: u32,
        #[prost(bool, tag = 4)] is_permissive: bool,
        #[prost(uint32, repeated, tag = 5)] roles: Vec<u32>,
        #[prost(message, optional, tag = 6)] using: Option<StoredText>,
        #[prost(message, optional, tag = 7)] check: Option<StoredText>,
        #[prost(string, optional, tag = 8)] comment: Option<String>,
    }
    StoredView for View {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(message, required, tag = 2)] query: StoredText,
        #[prost(message, repeated, tag = 3)] columns: Vec<StoredColumn>,
        #[prost(uint32, repeated, tag = 4)] sources: Vec<u32>,
        #[prost(bool, tag = 5)] mentions_regclass: bool,
        #[prost(message, repeated, tag = 6)] triggers: Vec<StoredTrigger>,
        #[prost(bool, tag = 7)] security_invoker: bool,
        #[prost(bool, tag = 8)] security_barrier: bool,
    }
    StoredSequence for Sequence {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(uint64, tag = 2)] counter: u64,
        #[prost(message, required, tag = 3)] ty: StoredType,
        #[prost(sint64, tag = 4)] start: i64,
        #[prost(sint64, tag = 5)] first: i64,
        #[prost(sint64, tag = 6)] increment: i64,
        #[prost(sint64, tag = 7)] min: i64,
        #[prost(sint64, tag = 8)] max: i64,
        #[prost(bool, tag = 9)] cycle: bool,
        #[prost(sint64, optional, tag = 10)] cache: Option<i64>,
        #[prost(message, optional, tag = 11)] owned_by: Option<StoredOwner>,
    }
    StoredOwner for (Oid, usize) [(table, column)] {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(uint64, tag = 2)] column: u64,
    }
    StoredComposite for Composite {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(message, repeated, tag = 2)] columns: Vec<StoredColumn>,
    }
    StoredVirtualTable for VirtualTable {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(message, repeated, tag = 2)] columns: Vec<StoredColumn>,
        #[prost(uint64, repeated, tag = 3)] keys: Vec<u64>,
        #[prost(uint64, repeated, tag = 4)] unfilled: Vec<u64>,
    }

    StoredTree for Tree [Tree { id: TreeId(id), root }] {
        #[prost(uint64, tag = 1)] id: u64,
        #[prost(uint64, tag = 2)] root: u64,
    }
    StoredDeclared for Declared {
        #[prost(message, required, tag = 1)] ty: StoredType,
        #[prost(sint32, tag = 2)] typmod: i32,
        #[prost(uint32, optional, tag = 3)] domain: Option<u32>,
    }
    StoredColumn for Column {
        #[prost(string, tag = 1)] name: String,
        #[prost(message, required, tag = 2)] ty: StoredType,
        #[prost(sint32, tag = 3)] typmod: i32,
        #[prost(bool, tag = 4)] not_null: bool,
        #[prost(message, optional, tag = 5)] default: Option<StoredColumnDefault>,
        #[prost(message, required, tag = 6)] missing: StoredValue,
        #[prost(bool, tag = 7)] dropped: bool,
        #[prost(uint32, optional, tag = 8)] collation: Option<u32>,
        #[prost(string, optional, tag = 9)] comment: Option<String>,
        #[prost(uint32, tag = 10)] computed_by: u32,
        #[prost(uint32, optional, tag = 11)] domain: Option<u32>,
        #[prost(bool, tag = 12)] reservable: bool,
    }
    StoredIndex for Index {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(message, required, tag = 3)] tree: StoredTree,
        #[prost(uint32, tag = 4)] kind: u32,
        #[prost(message, repeated, tag = 5)] parts: Vec<StoredPart>,
        #[prost(uint64, repeated, tag = 6)] include: Vec<u64>,
        #[prost(message, optional, tag = 7)] predicate: Option<StoredText>,
        #[prost(bool, tag = 8)] nulls_distinct: bool,
        #[prost(uint32, tag = 9)] state: u32,
        #[prost(uint64, optional, tag = 10)] complete_since: Option<u64>,
        #[prost(uint64, repeated, tag = 11)] columns_used: Vec<u64>,
        #[prost(string, optional, tag = 12)] comment: Option<String>,
        #[prost(uint32, tag = 13)] computed_by: u32,
    }
    StoredPart for IndexPart
        [IndexPart { key, order: SortOrder { descending, nulls_first }, class, collation }]
    {
        #[prost(message, required, tag = 1)] key: StoredKey,
        #[prost(bool, tag = 2)] descending: bool,
        #[prost(bool, tag = 3)] nulls_first: bool,
        #[prost(uint32, optional, tag = 4)] class: Option<u32>,
        #[prost(uint32, optional, tag = 5)] collation: Option<u32>,
    }
    StoredCheck for Check {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(message, required, tag = 3)] expression: StoredText,
        #[prost(uint64, repeated, tag = 4)] columns_used: Vec<u64>,
        #[prost(bool, tag = 5)] validated: bool,
    }
    StoredForeignKey for ForeignKey {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint64, repeated, tag = 3)] columns: Vec<u64>,
        #[prost(uint32, tag = 4)] parent: u32,
        #[prost(uint64, repeated, tag = 5)] parent_columns: Vec<u64>,
        #[prost(uint32, tag = 6)] parent_index: u32,
        #[prost(bool, tag = 7)] match_full: bool,
        #[prost(message, required, tag = 8)] on_update: StoredAction,
        #[prost(message, required, tag = 9)] on_delete: StoredAction,
        #[prost(uint32, tag = 10)] deferral: u32,
        #[prost(bool, tag = 11)] validated: bool,
    }
    StoredComment for (Oid, String) [(oid, text)] {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] text: String,
    }

    StoredText for StoredSql {
        #[prost(string, tag = 1)] text: String,
        #[prost(message, optional, tag = 2)] binding: Option<StoredBinding>,
    }
    StoredBinding for Binding {
        #[prost(message, optional, tag = 1)] own_table: Option<StoredSource>,
        #[prost(message, repeated, tag = 2)] marks: Vec<StoredMark>,
        #[prost(string, repeated, tag = 3)] bare_names: Vec<String>,
        #[prost(string, repeated, tag = 4)] results: Vec<String>,
        #[prost(bool, tag = 5)] has_row_types: bool,
        #[prost(message, repeated, tag = 6)] row_types: Vec<StoredSource>,
        #[prost(uint32, repeated, tag = 7)] expanded_types: Vec<u32>,
    }
    StoredMark for Mark [Mark { bytes: Range { start, end }, meaning }] {
        #[prost(uint64, tag = 1)] start: u64,
        #[prost(uint64, tag = 2)] end: u64,
        #[prost(message, required, tag = 3)] meaning: StoredMeaning,
    }
    StoredSource for Source {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] schema: String,
        #[prost(string, tag = 3)] name: String,
        #[prost(message, repeated, tag = 4)] columns: Vec<StoredSourceColumn>,
        #[prost(bool, tag = 5)] has_text_address: bool,
    }
    StoredSourceColumn for SourceColumn {
        #[prost(uint64, tag = 1)] position: u64,
        #[prost(string, tag = 2)] name: String,
        #[prost(bool, tag = 3)] is_read: bool,
    }
    StoredReading for (Type, Value) [(ty, value)] {
        #[prost(message, required, tag = 1)] ty: StoredType,
        #[prost(message, required, tag = 2)] value: StoredValue,
    }
}

oneof! {
    StoredRelation in relation for Relation {
        1 => Table [Relation::Table(table)] {
            #[prost(message, required, tag = 1)] table: StoredTable,
        }
        2 => View [Relation::View(view)] {
            #[prost(message, required, tag = 1)] view: StoredView,
        }
        3 => Sequence [Relation::Sequence(sequence)] {
            #[prost(message, required, tag = 1)] sequence: StoredSequence,
        }
        4 => Virtual [Relation::Virtual(table)] {
            #[prost(message, required, tag = 1)] table: StoredVirtualTable,
        }
        5 => Composite [Relation::Composite(composite)] {
            #[prost(message, required, tag = 1)] composite: StoredComposite,
        }
    }
    StoredColumnDefault in column_default for ColumnDefault {
        1 => Expression [ColumnDefault::Expression(sql)] {
            #[prost(message, required, tag = 1)] sql: StoredText,
        }
        2 => Sequence [ColumnDefault::Sequence { sequence, identity }] {
            #[prost(uint32, tag = 1)] sequence: u32,
            #[prost(uint32, optional, tag = 2)] identity: Option<u32>,
        }
        3 => Generated [ColumnDefault::Generated(sql)] {
            #[prost(message, required, tag = 1)] sql: StoredText,
        }
    }
    StoredKey in key for Key {
        1 => Column [Key::Column(position)] {
            #[prost(uint64, tag = 1)] position: u64,
        }
        2 => Expression [Key::Expression { sql, ty }] {
            #[prost(message, required, tag = 1)] sql: StoredText,
            #[prost(message, required, tag = 2)] ty: StoredType,
        }
    }
    StoredAction in action for ReferentialAction {
        1 => NoAction [ReferentialAction::NoAction] {}
        2 => Restrict [ReferentialAction::Restrict] {}
        3 => Cascade [ReferentialAction::Cascade] {}
        4 => SetNull [ReferentialAction::SetNull] {}
        5 => SetDefault [ReferentialAction::SetDefault] {}
        6 => SetNullIn [ReferentialAction::SetNullIn(places)] {
            #[prost(uint32, tag = 1)] places: u32,
        }
        7 => SetDefaultIn [ReferentialAction::SetDefaultIn(places)] {
            #[prost(uint32, tag = 1)] places: u32,
        }
    }
    StoredMeaning in meaning for Meaning {
        1 => Relation [Meaning::Relation(source)] {
            #[prost(message, required, tag = 1)] source: StoredSource,
        }
        2 => SchemaOf [Meaning::SchemaOf(relation)] {
            #[prost(uint32, tag = 1)] relation: u32,
        }
        3 => Star [Meaning::Star(list)] {
            #[prost(string, optional, tag = 1)] list: Option<String>,
        }
        4 => OwnTable [Meaning::OwnTable] {}
        5 => OwnColumn [Meaning::OwnColumn(position)] {
            #[prost(uint64, tag = 1)] position: u64,
        }
        6 => Enum [Meaning::Type(oid)] {
            #[prost(uint32, tag = 1)] oid: u32,
        }
        7 => Constant [Meaning::Constant { readings, is_cast }] {
            #[prost(message, repeated, tag = 1)] readings: Vec<StoredReading>,
            #[prost(bool, tag = 2)] is_cast: bool,
        }
        8 => Implied [Meaning::Implied(Implied { has_natural_join, expanded, needed_whole, targets })] {
            #[prost(bool, tag = 1)] has_natural_join: bool,
            #[prost(uint64, repeated, tag = 2)] expanded: Vec<u64>,
            #[prost(uint64, repeated, tag = 3)] needed_whole: Vec<u64>,
            #[prost(uint64, repeated, tag = 4)] targets: Vec<u64>,
        }
        9 => KeepsType [Meaning::KeepsType] {}
        10 => NamesAfterStars [Meaning::NamesAfterStars] {}
        12 => Parameter [Meaning::Parameter(position)] {
            #[prost(uint64, tag = 1)] position: u64,
        }
        11 => Routine [Meaning::Routine(oid)] {
            #[prost(uint32, tag = 1)] oid: u32,
        }
    }
}
