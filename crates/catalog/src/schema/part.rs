//! One part of an index's key.

use baton_values::{SortOrder, Type};

use super::{Collation, StoredSql};

#[derive(Clone, Debug, PartialEq)]
pub struct IndexPart {
    pub key: Key,
    pub order: SortOrder,
    /// `None` is its type's default.
    pub class: Option<PatternClass>,
    /// `None` is its column's.
    pub collation: Option<Collation>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Key {
    Column(usize),
    Expression { sql: StoredSql, ty: Type },
}

/// An operator class that orders by bytes. So does the one collation, and it is kept only for dumps
/// and for the tools that compare schemas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatternClass {
    Text,
    Varchar,
    Bpchar,
}

impl IndexPart {
    pub fn column(&self) -> Option<usize> {
        match self.key {
            Key::Column(column) => Some(column),
            Key::Expression { .. } => None,
        }
    }
}

impl PatternClass {
    pub const ALL: [Self; 3] = [Self::Text, Self::Varchar, Self::Bpchar];

    pub fn name(self) -> &'static str {
        match self {
            Self::Text => "text_pattern_ops",
            Self::Varchar => "varchar_pattern_ops",
            Self::Bpchar => "bpchar_pattern_ops",
        }
    }

    /// The type as which it compares values.
    pub fn input(self) -> Type {
        if self == Self::Bpchar { Type::Bpchar } else { Type::Text }
    }
}
