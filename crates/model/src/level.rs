//! Levels, which let programs of two releases share one cluster.
//!
//! 1. The view has one level, which never falls. Only `baton finalize` raises a running cluster's.
//! 2. A program reads what was stored at any level up to its newest. It writes at the view's, on the wire
//!    and on disk.
//! 3. A program that doesn't support a running cluster's level is refused before it touches any data.
//!    A stopped database of an earlier level rises to the program's oldest.
//! 4. A released type is frozen. A change is a new last variant or a new numbered field, which is
//!    written only from its level on.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Level;

impl Level {
    /// That of a new database, until its first members give it their newest. It suits every program.
    pub const UNSET: Self = Self(0);
    /// Also that of all that releases up to 0.6 stored.
    pub const FIRST: Self = Self(1);
    /// That of release 0.8.
    pub const SECOND: Self = Self(2);
    /// That of release 0.9.
    pub const THIRD: Self = Self(3);
    /// That of release 0.10.
    pub const FOURTH: Self = Self(4);

    fn release(self) -> &'static str {
        if self == Self::THIRD { "release 0.9" } else { "the release before this one" }
    }

    /// Refuses a `feature` that stores or sends what only programs of the `needed` level can read,
    /// unless this level, which is the view's, has reached that.
    pub fn allow(self, needed: Self, feature: &'static str) -> Result<(), NotFinalized> {
        if self >= needed { Ok(()) } else { Err(NotFinalized { feature, needed, level: self }) }
    }
}

/// The levels that a program supports, which are those that it can run at. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

impl Levels {
    /// This release's. A release supports its own level and the one before it.
    pub const SUPPORTED: Self = Self { oldest: Level::THIRD, newest: Level::FOURTH };

    /// This process's. They are [`Self::SUPPORTED`], except in a [rehearsal](crate::rehearsal).
    pub fn ours() -> Self {
        let newest_of = |ahead| Level(Self::SUPPORTED.newest.0.strict_add_signed(ahead));
        match baton_host::releases_ahead() {
            0 => Self::SUPPORTED,
            ahead => {
                Self { oldest: newest_of(ahead - 1).max(Level::FIRST), newest: newest_of(ahead) }
            }
        }
    }

    pub const fn only(level: Level) -> Self {
        Self { oldest: level, newest: level }
    }

    pub fn supports(self, level: Level) -> bool {
        level == Level::UNSET || self.meet(Self::only(level))
    }

    /// Whether all of them are later than `level`.
    pub fn are_past(self, level: Level) -> bool {
        level != Level::UNSET && level < self.oldest
    }

    /// Whether they have a level in common.
    pub fn meet(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }

    /// Those that are still of use once the view has reached `level`.
    #[must_use]
    pub fn since(self, level: Level) -> Self {
        Self { oldest: level.clamp(self.oldest, self.newest), ..self }
    }

    /// Fails unless this program, whose levels these are, supports the `level` of `what`.
    pub fn require(self, level: Level, what: &'static str) -> Result<(), WrongLevel> {
        match level {
            Level::UNSET => Ok(()),
            _ => self.require_any(Self::only(level), what),
        }
    }

    /// Fails unless this program can read `what`, which was stored at `level`.
    pub fn require_readable(self, level: Level, what: &'static str) -> Result<(), WrongLevel> {
        self.require(level.max(self.oldest), what)
    }

    /// Like [`Self::require`], where any of several levels would do.
    pub fn require_any(self, theirs: Self, what: &'static str) -> Result<(), WrongLevel> {
        if self.newest < theirs.oldest {
            Err(WrongLevel::TooOld { what, needed: theirs.oldest, ours: self })
        } else if theirs.newest < self.oldest {
            Err(WrongLevel::TooNew { what, reached: theirs.newest, ours: self })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self { oldest, newest } if oldest == newest => write!(f, "level {newest}"),
            Self { oldest, newest } => write!(f, "levels {oldest} to {newest}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongLevel {
    #[error(
        "this program is too old for {what}, which needs level {needed}, while it supports {ours}: run \
         a newer release of Baton"
    )]
    TooOld { what: &'static str, needed: Level, ours: Levels },
    #[error(
        "this program is too new for {what}, which has only reached level {reached}, while it needs \
         {ours}: first upgrade to {} and run its `baton finalize`, or else stop every process, and \
         start this release on the same folders",
        ours.oldest.release()
    )]
    TooNew { what: &'static str, reached: Level, ours: Levels },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{feature} needs level {needed}, and the cluster is at level {level}: upgrade every process, and \
     then run `baton finalize`"
)]
pub struct NotFinalized {
    feature: &'static str,
    needed: Level,
    level: Level,
}
