//! How the mirrors agree on the next view, and on where the logs of the lives that it evicts end.
//!
//! It is one instance of Paxos for each *decree*, with no I/O here. A decree holds the whole state,
//! so a mirror that has missed some skips to the newest. Two things are added to Paxos:
//!
//! - A promise also *seals* the lives that the proposer wants evicted: the mirror confirms nothing
//!   more to them until the decree is decided, and says how far their logs have got. So the longest
//!   log among a majority of promises holds every confirmed append, and the fence is on a majority
//!   before anyone sees the view (rule 1).
//! - A mirror accepts a decree only when it holds those logs up to their ends. So a decided log is
//!   on a majority (rule 3).
//!
//! `tests/exhaustive` checks these rules with rival proposers and a lost disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Lsn, View};
use serde::{Deserialize, Serialize};

use crate::map::Map;

pub type Extents = BTreeMap<LifeId, Range<Lsn>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decree {
    pub number: u64,
    pub view: Arc<View>,
    /// The final extent of each log that the view lists as unretired.
    pub ended: Extents,
    /// None unless the database was spread when it was made.
    pub map: Option<Arc<Map>>,
}

impl Decree {
    /// The members that `next` leaves out.
    pub fn evicted_by(&self, next: &View) -> Vec<LifeId> {
        self.view.lives().filter(|&life| !next.has(life)).collect()
    }

    /// What a proposer that wishes for `next` must propose, given a majority's promises.
    pub fn follower(&self, next: &Arc<View>, promises: &[&Promise]) -> Arc<Self> {
        let accepted = promises.iter().filter_map(|promise| promise.accepted.as_ref());
        if let Some((_, decree)) = accepted.max_by_key(|(ballot, _)| *ballot)
            && !planted!("mirrors-ignore-an-accepted-decree")
        {
            rare!("storage-adopts-an-accepted-decree");
            return decree.clone();
        }
        let extent = |life: &LifeId| {
            let mut held = promises.iter().filter_map(|promise| promise.logs.get(life)).cloned();
            let decided = match self.ended.get(life) {
                Some(extent) => Some(extent.clone()),
                None if planted!("mirrors-end-a-log-at-any-copy") => held.next(),
                None => held.reduce(furthest),
            };
            (*life, decided.unwrap_or_default())
        };
        let ended = next.unretired.iter().map(extent).collect();
        Arc::new(Self { number: self.number + 1, view: next.clone(), ended, map: self.map.clone() })
    }
}

/// Combines two copies of a log. What either has trimmed is needed by nobody.
pub fn furthest(one: Range<Lsn>, other: Range<Lsn>) -> Range<Lsn> {
    one.start.max(other.start)..one.end.max(other.end)
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// From 1, for each decree.
    pub round: u32,
    /// Different for each attempt.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub accepted: Option<(Ballot, Arc<Decree>)>,
    /// The durable part of each log that was sealed.
    pub logs: Extents,
}

/// Why a mirror will not vote for a ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Objection {
    Promised(Ballot),
    /// Its newest decree is not the one that the proposal follows.
    HasDecree(Arc<Decree>),
}

/// One mirror's part. It must be saved before a vote is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    /// The newest that is known to be decided. The other fields are about the next.
    pub decree: Arc<Decree>,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Arc<Decree>)>,
    pub(crate) sealed: BTreeSet<LifeId>,
}

impl Acceptor {
    /// Whether the mirror may confirm anything to `life`.
    pub fn serves(&self, life: LifeId) -> bool {
        self.decree.view.has(life) && !self.sealed.contains(&life) || planted!("rule-1-no-fence")
    }

    /// The newest decree that may have been decided.
    pub fn newest(&self) -> &Arc<Decree> {
        self.accepted.as_ref().map_or(&self.decree, |(_, accepted)| accepted)
    }

    /// Whether the next decree has been begun.
    pub fn is_open(&self) -> bool {
        self.promised != Ballot::default()
    }

    pub fn learn(&mut self, decided: &Arc<Decree>) {
        if decided.number > self.decree.number {
            *self = Self { decree: decided.clone(), ..Self::default() };
        }
    }

    /// Promises to accept no lower ballot for the decree after `last`, and seals `lives`.
    pub fn promise(
        &mut self,
        last: &Arc<Decree>,
        ballot: Ballot,
        lives: &[LifeId],
    ) -> Result<(), Objection> {
        self.learn(last);
        self.raise_to(last.number, ballot)?;
        if !planted!("mirrors-promise-without-sealing") {
            self.sealed.extend(lives);
        }
        Ok(())
    }

    /// The logs that `proposal` ends, which the mirror must hold before it may accept.
    pub fn must_hold<'a>(&'a self, proposal: &'a Decree) -> impl Iterator<Item = (LifeId, Lsn)> {
        let is_new =
            |life| self.decree.view.has(life) && !planted!("mirrors-accept-without-the-log");
        let ends = proposal.ended.iter().map(|(&life, extent)| (life, extent.end));
        ends.filter(move |&(life, _)| is_new(life))
    }

    pub fn accept(&mut self, ballot: Ballot, proposal: &Arc<Decree>) -> Result<(), Objection> {
        self.raise_to(proposal.number.saturating_sub(1), ballot)?;
        self.accepted = Some((ballot, proposal.clone()));
        Ok(())
    }

    /// Takes on another mirror's votes, in place of those that this one may have forgotten.
    pub fn absorb(&mut self, other: &Self) {
        self.learn(&other.decree);
        if other.decree.number == self.decree.number {
            self.promised = self.promised.max(other.promised);
            self.sealed.extend(&other.sealed);
            let votes = [self.accepted.take(), other.accepted.clone()];
            self.accepted = votes.into_iter().flatten().max_by_key(|(ballot, _)| *ballot);
        }
    }

    fn raise_to(&mut self, last: u64, ballot: Ballot) -> Result<(), Objection> {
        if last != self.decree.number {
            Err(Objection::HasDecree(self.decree.clone()))
        } else if ballot < self.promised {
            Err(Objection::Promised(self.promised))
        } else {
            self.promised = ballot;
            Ok(())
        }
    }
}
