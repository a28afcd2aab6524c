//! Which value a column has when several additions set it, as with `updated_at = now()`.
//!
//! Of those that a reader sees, the last to be admitted wins. Under the row's lock that one would have
//! come last too. The order of their commits would not do, since old commits lose their timestamps.
//!
//! So an addition with settings has a *turn*, which is above all that its cell had then. When it is folded
//! ahead of an earlier one, it leaves a [`Winner`] to keep that one from overwriting it.

use std::collections::BTreeMap;

use baton_host::planted;
use baton_model::Timestamp;

use super::sheet::Digest;
use super::{Pending, add_terms, terms};
use crate::row::cell::Cell;
use crate::row::fields::{Input, put_number};
use crate::{Result, Xid};

type Columns = smallvec::SmallVec<[usize; 4]>;

/// The most that a winner takes: a column, a timestamp of 56 bits and a turn of 35.
const WINNER_LEN: usize = 2 + 8 + 5;
/// The least that an addition with settings takes beside its terms.
const PENDING_LEN: usize = 6;

/// A setting that has been folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Winner {
    pub(super) column: usize,
    /// When it committed.
    pub(super) at: Timestamp,
    pub(super) turn: u64,
}

impl Winner {
    pub fn parse(input: &mut Input<'_>) -> Option<Self> {
        Some(Self {
            column: input.length()?,
            at: Timestamp(input.number()?),
            turn: input.number()?,
        })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        for number in [self.column as u64, self.at.0, self.turn] {
            put_number(out, number);
        }
    }
}

impl Pending<'_> {
    pub(super) fn room_for_winners(&self) -> usize {
        WINNER_LEN * terms::settings(self.terms).count()
    }
}

impl Cell<'_> {
    pub(super) fn next_turn(&self, unread: &Digest) -> u64 {
        let turns =
            self.additions.iter().map(|it| it.turn).chain(self.winners.iter().map(|it| it.turn));
        1 + turns.fold(unread.last_turn, u64::max)
    }

    /// How much longer its pending settings can make it when they are folded, in any order. Each may
    /// lengthen the row and leave a winner, but one in a sheet waits for the room that its winner needs.
    pub(super) fn growth_by_settings(&self, unread: &Digest) -> usize {
        let growth = |it: &Pending<'_>| {
            let folded = terms::settings(it.terms).map(|(_, term)| term.len() + WINNER_LEN);
            folded.sum::<usize>().saturating_sub(PENDING_LEN + it.terms.len())
        };
        let counts = |it: &&Pending<'_>| it.turn > 0 && !planted!("settings-admitted-without-room");
        let own = self.additions.iter().take_while(|it| it.line.is_none());
        own.filter(counts).map(growth).sum::<usize>() + self.growth_by_sheets(unread)
    }

    /// How much longer the settings in its sheets can make the row. They leave no room behind when they are folded.
    pub fn growth_by_sheets(&self, unread: &Digest) -> usize {
        let set = unread.columns.iter().filter(|it| it.is_set);
        let mut longest = BTreeMap::from_iter(set.map(|it| (it.number, it.longest)));
        let listed = self.additions.iter().filter(|it| it.turn > 0 && it.line.is_some());
        for (column, term) in listed.flat_map(|it| terms::settings(it.terms)) {
            let so_far = longest.entry(column).or_default();
            *so_far = term.len().max(*so_far);
        }
        longest.values().sum()
    }

    /// A transaction that adds to a column which these terms set, or the other way round.
    pub(super) fn clash(&self, new: &[u8], unread: &Digest) -> Option<Xid> {
        let added = |terms| terms::amounts(terms).flatten().map(|(column, _)| column);
        let set = |terms| terms::settings(terms).map(|(column, _)| column);
        let (adds, sets): (Columns, Columns) = (added(new).collect(), set(new).collect());
        let clashing = self.additions.iter().find(|old| {
            !sets.is_empty() && added(old.terms).any(|it| sets.contains(&it))
                || old.turn > 0 && set(old.terms).any(|it| adds.contains(&it))
        });
        let clashes_with_sheets = sets.iter().any(|&it| unread.column(it).is_added_to)
            || adds.iter().any(|&it| unread.column(it).is_set);
        let other = clashing.map(|it| it.xid).or(unread.oldest.filter(|_| clashes_with_sheets));
        other.filter(|_| !planted!("rule-25-column-set-beside-an-amount"))
    }

    /// The first commit of a folded setting with a later turn.
    pub(super) fn overwritten_at(&self, column: usize, turn: u64) -> Option<Timestamp> {
        let later = self.winners.iter().filter(|it| it.column == column && it.turn > turn);
        later.map(|it| it.at).min().filter(|_| !planted!("rule-26-earlier-setting-wins"))
    }

    /// Changes a row by one of the cell's additions, for a reader at `as_of`. The earliest must go first.
    pub fn apply(&self, addition: &Pending<'_>, as_of: Timestamp, row: &mut Vec<u8>) -> Result<()> {
        if addition.turn == 0 {
            return add_terms(addition.terms, row);
        }
        add_terms(terms::without_settings(addition.terms), row)?;
        let stands =
            |it: &(usize, _)| self.overwritten_at(it.0, addition.turn).is_none_or(|at| at > as_of);
        terms::settings(addition.terms)
            .filter(stands)
            .try_for_each(|(_, term)| add_terms(term, row))
    }

    /// Keeps only the winners that are the first to overwrite some pending addition.
    pub(super) fn prune_winners(&mut self) {
        self.winners.sort_unstable();
        let mut beaten = (0, 0);
        self.winners.retain(|winner| {
            let mut earlier =
                self.additions.iter().filter(|it| (1..winner.turn).contains(&it.turn));
            let news = earlier.next().map(|it| (winner.column, it.turn)).filter(|&it| it > beaten);
            news.inspect(|&it| beaten = it).is_some()
        });
    }
}
