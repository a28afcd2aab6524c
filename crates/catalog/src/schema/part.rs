//! One part of an index's key.

use baton_values::{SortOrder, Type};
use serde::{Deserialize, Serialize};

use super::{Collation, StoredSql};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "StoredPart", try_from = "StoredPart")]
pub struct IndexPart {
    pub key: Key,
    pub order: SortOrder,
    /// `None` is its type's default.
    pub class: Option<PatternClass>,
    /// `None` is its column's.
    pub collation: Option<Collation>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    Column(usize),
    Expression { sql: StoredSql, ty: Type },
}

/// An operator class that orders by bytes. So does the one collation, and it is kept only for dumps
/// and for the tools that compare schemas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatternClass {
    Text = 1,
    Varchar = 2,
    Bpchar = 3,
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

/// Releases before 0.5 stored a flag for `NULLS FIRST` where this has `options`.
#[derive(Serialize, Deserialize)]
struct StoredPart {
    key: Key,
    descending: bool,
    /// From the lowest bit: that flag, two bits for the class, and the collation.
    options: u8,
}

impl From<IndexPart> for StoredPart {
    fn from(IndexPart { key, order, class, collation }: IndexPart) -> Self {
        let class = class.map_or(0, |class| class as u8);
        let options = Collation::number(collation) << 3 | class << 1 | u8::from(order.nulls_first);
        Self { key, descending: order.descending, options }
    }
}

impl TryFrom<StoredPart> for IndexPart {
    type Error = &'static str;

    fn try_from(StoredPart { key, descending, options }: StoredPart) -> Result<Self, Self::Error> {
        Ok(Self {
            key,
            order: SortOrder { descending, nulls_first: options & 1 == 1 },
            class: PatternClass::ALL.into_iter().find(|class| *class as u8 == options >> 1 & 3),
            collation: Collation::numbered(options >> 3)?,
        })
    }
}
