//! The version of SQL's rules.

/// A version of the rules by which expressions get their values. Each index and generated column
/// records the one that computed what it stores, so that an upgrade knows which of them to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Semantics(pub(crate) u32);

impl Semantics {
    /// Those of any release up to 0.6, which recorded none.
    pub const UNRECORDED: Self = Self(0);
    /// A release raises this if an immutable function, an operator, a cast or a type's input may give
    /// another result than before.
    pub const CURRENT: Self = Self(1);
    /// Those of 0.7 and 0.8 together, in a unique index amid a roll. It takes keys, and if it has an
    /// expression, only 0.7 reads it.
    /// For a column, see [`crate::Column::is_in_doubt`].
    pub const MIXED: Self = Self(u32::MAX);

    /// What a new index or column records.
    pub fn of_new_values() -> Self {
        if baton_host::planted!("stale-indexes") {
            return Self::UNRECORDED;
        }
        Self::CURRENT
    }

    pub fn is_outdated(self) -> bool {
        self < Self::CURRENT
    }
}
