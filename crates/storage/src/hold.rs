//! What a backup asks the mirrors to keep of the logs, and what it may conclude from their answers.
//!
//! There is no I/O here. A mirror's copy of a living log can end with appends that no majority has,
//! and that a fence will cut off. So a backup copies only what is *settled*.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_model::{LifeId, Lsn};
use serde::{Deserialize, Serialize};

pub type Positions = BTreeMap<LifeId, Lsn>;

/// The parts of the logs that a backup has yet to copy. The default is everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// These logs, each from the given position.
    pub from: Positions,
    /// And the whole log of each life after this one.
    pub last_life: LifeId,
}

impl Wanted {
    pub(crate) fn start_of(&self, life: LifeId) -> Option<Lsn> {
        self.from.get(&life).copied().or((life > self.last_life).then_some(Lsn(0)))
    }

    /// Rises as a backup goes on: it meets new lives, finishes the logs of dead ones, and copies more.
    pub(crate) fn progress(&self) -> impl Ord + use<> {
        (self.last_life, Reverse(self.from.len()), self.from.values().map(|at| at.0).sum::<u64>())
    }

    /// The wanted lives, of those up to `last_life`.
    pub(crate) fn lives(&self, last_life: LifeId) -> impl Iterator<Item = LifeId> {
        self.from.keys().copied().chain((self.last_life.0 + 1..=last_life.0).map(LifeId))
    }
}

/// How far a log has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// It will always reach this far.
    AtLeast(Lsn),
    /// Its life is fenced.
    Final(Lsn),
}

/// One mirror's account of the logs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// The last life from before its newest epoch, which names that epoch.
    pub epoch: LifeId,
    pub last_life: LifeId,
    /// Where each log that is not retired starts.
    pub starts: Positions,
    /// Where each of its copies ends.
    pub ends: Positions,
    /// The lives that it had not sealed when it had read those ends.
    pub served: Vec<LifeId>,
    /// Where the logs of fenced lives were decided to end.
    pub finals: Positions,
    /// Above every reading that its clock has given.
    pub clock: u64,
}

impl Account {
    fn has_retired(&self, life: LifeId) -> bool {
        life <= self.last_life && !self.starts.contains_key(&life)
    }
}

/// The accounts of at least a majority.
pub struct Accounts {
    pub all: Vec<Account>,
    pub quorum: usize,
}

impl Accounts {
    pub fn last_life(&self) -> LifeId {
        self.all.iter().map(|account| account.last_life).max().unwrap_or_default()
    }

    /// All that the stored blocks may lack. What any mirror has trimmed or retired is stored.
    pub fn unstored(&self) -> Wanted {
        let mut from = Positions::new();
        for (&life, &start) in self.all.iter().flat_map(|account| &account.starts) {
            from.entry(life).and_modify(|known| *known = start.max(*known)).or_insert(start);
        }
        from.retain(|&life, _| !self.all.iter().any(|account| account.has_retired(life)));
        Wanted { from, last_life: self.last_life() }
    }

    /// What a majority holds before it seals a life is part of the end that is decided later. `None`
    /// if the log has been retired and forgotten.
    pub fn settled(&self, life: LifeId) -> Option<End> {
        if let Some(&end) = self.all.iter().find_map(|account| account.finals.get(&life)) {
            return Some(End::Final(end));
        }
        let serving = self.all.iter().filter(|account| account.served.contains(&life));
        let mut ends: Vec<_> = serving.filter_map(|account| account.ends.get(&life)).collect();
        ends.sort_unstable();
        let end = ends.into_iter().nth_back(self.quorum - 1).copied().unwrap_or_default();
        let is_forgotten = self.all.iter().all(|account| account.has_retired(life));
        (!is_forgotten).then_some(End::AtLeast(end))
    }

    /// A point of the log before which lies all that was confirmed, and nothing that was not yet sent.
    pub fn longest(&self, life: LifeId) -> Lsn {
        let end = |account: &Account| match account.has_retired(life) {
            true => Lsn(u64::MAX),
            false => account.ends.get(&life).copied().unwrap_or_default(),
        };
        self.all.iter().map(end).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: LifeId = LifeId(1);

    fn copy(end: u64, is_served: bool) -> Account {
        Account {
            last_life: LIFE,
            starts: [(LIFE, Lsn(0))].into(),
            ends: [(LIFE, Lsn(end))].into(),
            served: Vec::from_iter(is_served.then_some(LIFE)),
            ..Account::default()
        }
    }

    fn settled<const N: usize>(all: [Account; N]) -> Option<End> {
        Accounts { all: all.into(), quorum: 2 }.settled(LIFE)
    }

    #[test]
    fn only_what_an_unsealed_majority_holds_is_settled() {
        let at_least = |end| Some(End::AtLeast(Lsn(end)));
        assert_eq!(settled([copy(9, true), copy(5, true)]), at_least(5));
        assert_eq!(settled([copy(9, true), copy(5, true), copy(7, true)]), at_least(7));
        assert_eq!(settled([copy(9, true), copy(9, false)]), at_least(0));
    }

    #[test]
    fn a_decided_end_overrules_a_longer_copy_and_outlasts_retirement() {
        let retired = || Account { last_life: LIFE, ..Account::default() };
        let knows = Account { finals: [(LIFE, Lsn(5))].into(), ..retired() };
        assert_eq!(settled([copy(9, true), knows]), Some(End::Final(Lsn(5))));
        assert_eq!(settled([retired(), retired()]), None);
    }
}
