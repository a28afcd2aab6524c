//! One part of an index's key.

use baton_values::{SortOrder, Type};

use super::{Collation, StoredSql};

#[derive(Clone, Debug, PartialEq)]
pub struct IndexPart {
    pub key: Key,
    pub order: SortOrder,
    /// `None` is its type's default.
    pub class: Option<OperatorClass>,
    /// `None` is its column's.
    pub collation: Option<Collation>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Key {
    Column(usize),
    Expression { sql: StoredSql, ty: Type },
}

/// The classes for patterns order by bytes. So does every collation, and they are kept only for dumps
/// and for the tools that compare schemas. The others are those of inverted indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperatorClass {
    Text,
    Varchar,
    Bpchar,
    Jsonb,
    JsonbPath,
    Array,
}

impl IndexPart {
    pub fn column(&self) -> Option<usize> {
        match self.key {
            Key::Column(column) => Some(column),
            Key::Expression { .. } => None,
        }
    }
}

impl OperatorClass {
    pub const ALL: [Self; 6] =
        [Self::Text, Self::Varchar, Self::Bpchar, Self::Jsonb, Self::JsonbPath, Self::Array];

    pub fn name(self) -> &'static str {
        match self {
            Self::Text => "text_pattern_ops",
            Self::Varchar => "varchar_pattern_ops",
            Self::Bpchar => "bpchar_pattern_ops",
            Self::Jsonb => "jsonb_ops",
            Self::JsonbPath => "jsonb_path_ops",
            Self::Array => "array_ops",
        }
    }

    /// The type as which it compares values.
    pub fn input(self) -> Type {
        match self {
            Self::Text | Self::Varchar => Type::Text,
            Self::Bpchar => Type::Bpchar,
            Self::Jsonb | Self::JsonbPath => Type::Jsonb,
            Self::Array => Type::AnyArray,
        }
    }

    pub fn is_inverted(self) -> bool {
        !self.input().is_collatable()
    }

    /// Whether an index has it without naming it.
    pub fn is_default(self) -> bool {
        matches!(self, Self::Jsonb | Self::Array)
    }
}
