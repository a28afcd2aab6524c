//! Who holds each seat of the mirror set.
//!
//! A mirror that has lost its disk has forgotten what it confirmed, and a client may still be
//! counting one of those confirmations. So each holder of a seat is an *incarnation*, which it
//! announces to the others before it copies from them. They tell their clients ahead of any later
//! answer, and a client never counts an answer from a superseded incarnation. Hence a majority that
//! includes the old disk also includes an answer given before the copy began.
//!
//! This is the crash vector of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects
//! Without Stable Storage" (2017). Ours also carries addresses, so moving a mirror is the same step.

use serde::{Deserialize, Serialize};

pub const MAX_MIRRORS: usize = 3;
pub const THIRD_SEAT: usize = 2;

/// How many of `mirrors` make a majority.
pub fn quorum(mirrors: usize) -> usize {
    mirrors / 2 + 1
}

/// A count in the high half, and in the low half a random number that tells rival claims apart.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

impl Incarnation {
    #[must_use]
    pub fn successor(self, random: u32) -> Self {
        Self(((self.0 >> 32) + 1) << 32 | u64::from(random))
    }

    /// Whether its holder knew of no earlier one.
    pub fn is_first(self) -> bool {
        self.0 >> 32 == 1
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub incarnation: Incarnation,
    pub address: String,
}

/// Seats are added at the end and never removed, and each only ever moves to a later incarnation.
/// So any two lists can be merged, and the mirrors need not agree on one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(pub(crate) Vec<Seat>);

impl std::ops::Deref for Seats {
    type Target = [Seat];
    fn deref(&self) -> &[Seat] {
        &self.0
    }
}

impl Seats {
    /// The lowest of all, if there is no such seat.
    pub fn incarnation(&self, index: usize) -> Incarnation {
        self.get(index).map_or_else(Incarnation::default, |seat| seat.incarnation)
    }

    /// Gives `seat` its place if it is the later holder, and says whether it is.
    pub fn offer(&mut self, index: usize, seat: &Seat) -> bool {
        let is_later = seat.incarnation > self.incarnation(index);
        let count = self.len();
        match self.0.get_mut(index) {
            Some(held) if is_later => *held = seat.clone(),
            None if is_later && index == count && count < MAX_MIRRORS => self.0.push(seat.clone()),
            _ => return false,
        }
        true
    }

    /// Whether `claimed` would displace the third seat's holder by one that takes itself for the first, and
    /// so might not copy what that holder has confirmed.
    pub fn would_add_the_third_again(&self, claimed: &Self) -> bool {
        let (held, claimed) = (self.incarnation(THIRD_SEAT), claimed.incarnation(THIRD_SEAT));
        held.is_first() && claimed.is_first() && claimed > held
    }

    /// The same addresses, with incarnations that any holder's supersedes.
    #[must_use]
    pub fn as_hearsay(&self) -> Self {
        Self(self.iter().map(|seat| Seat { incarnation: Incarnation(1), ..seat.clone() }).collect())
    }

    /// Says whether anything changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.iter().enumerate().filter(|(index, seat)| self.offer(*index, seat)).count() > 0
    }
}
