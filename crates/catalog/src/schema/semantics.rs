//! The version of SQL's rules.

/// A version of the rules by which expressions get their values. Each index and generated column
/// records the one that computed what it stores, so that an upgrade knows which of them to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Semantics(pub(crate) u32);

impl Semantics {
    /// Those of any release up to 0.6, which recorded none.
    pub const UNRECORDED: Self = Self(0);
    /// Those since 0.7. A later change of results goes by its level, so that a cluster can roll to it.
    pub const CURRENT: Self = Self(1);
    /// Those of two releases, in a unique index amid a roll. It takes keys, but if it has an expression,
    /// no query reads it.
    /// For a column, see [`crate::Column::is_in_doubt`].
    pub const MIXED: Self = Self(u32::MAX);

    /// Like [`Self::CURRENT`], for a column that has no values of a release up to 0.6. Releases 0.7 and
    /// 0.8 gave the other mark to every column of a table whose generated values they had checked.
    pub const VOUCHED: Self = Self(u32::MAX - 1);

    /// What a new index records.
    pub fn of_new_values() -> Self {
        if baton_host::planted!("stale-indexes") {
            return Self::UNRECORDED;
        }
        Self::CURRENT
    }

    pub fn of_new_column() -> Self {
        if Self::of_new_values().is_outdated() { Self::UNRECORDED } else { Self::VOUCHED }
    }

    pub fn is_outdated(self) -> bool {
        self < Self::CURRENT
    }
}
