//! PostgreSQL's row and table lock modes, and which of them conflict.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowLock {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
    /// Keeps a row as it is for a moment, while an index is built. It conflicts as `Share` does, but
    /// those who would not wait lock the row beside it, and wait only if they go on to change it.
    Backfill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableLock {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

/// A row mode or a table mode. The two kinds never conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Mode(u8);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Modes(u16);

const ROW_MODES: u8 = 4;
/// Codes are stored, so these row modes come after the table modes.
const BACKFILL: u8 = 12;
const ADDITION: u8 = 13;

/// For each mode, a bit for each mode that it conflicts with, the weakest rightmost.
const CONFLICTS: [u16; 14] = [
    0b1000,
    0b1100 | 1 << ADDITION,
    0b1110 | 1 << BACKFILL | 1 << ADDITION,
    0b1111 | 1 << BACKFILL | 1 << ADDITION,
    0b1000_0000 << ROW_MODES,
    0b1100_0000 << ROW_MODES,
    0b1111_0000 << ROW_MODES,
    0b1111_1000 << ROW_MODES,
    0b1110_1100 << ROW_MODES,
    0b1111_1100 << ROW_MODES,
    0b1111_1110 << ROW_MODES,
    0b1111_1111 << ROW_MODES,
    0b1100 | 1 << ADDITION,
    0b1110 | 1 << BACKFILL,
];

impl From<RowLock> for Mode {
    fn from(lock: RowLock) -> Self {
        Self(if lock == RowLock::Backfill { BACKFILL } else { lock as u8 })
    }
}

impl From<TableLock> for Mode {
    fn from(lock: TableLock) -> Self {
        Self(ROW_MODES + lock as u8)
    }
}

impl Mode {
    pub const ADDITION: Self = Self(ADDITION);

    pub fn from_code(code: u8) -> Option<Self> {
        (usize::from(code) < CONFLICTS.len()).then_some(Self(code))
    }

    pub fn code(self) -> u8 {
        self.0
    }

    pub fn rivals(self) -> Modes {
        Modes(CONFLICTS[usize::from(self.0)])
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        self.rivals().has(other)
    }

    pub fn bars_additions(self) -> bool {
        self.conflicts_with(Self::ADDITION)
    }

    /// Whether holding this mode keeps out everything that `other` would.
    pub fn covers(self, other: Self) -> bool {
        self.rivals().0 & other.rivals().0 == other.rivals().0
    }
}

impl Modes {
    pub const ALL: Self = Self(u16::MAX);
    pub const BACKFILL: Self = Self(1 << BACKFILL);
    pub const ADDITION: Self = Self(1 << ADDITION);

    pub fn has(self, mode: Mode) -> bool {
        self.0 >> mode.0 & 1 == 1
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflicts_are_mutual() {
        let modes = || (0..).map_while(Mode::from_code);
        for (a, b) in modes().flat_map(|a| modes().map(move |b| (a, b))) {
            assert_eq!(a.conflicts_with(b), b.conflicts_with(a), "{a:?} and {b:?}");
        }
    }
}
