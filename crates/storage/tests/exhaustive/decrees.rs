//! One life with an append under way, and proposers that wish to evict it or to keep it.

use std::sync::Arc;

use baton_host::planted;
use baton_model::{LifeId, Lsn, Member, NodeId, Slot, View, ViewNumber};
use baton_storage::agreement::{Acceptor, Ballot, Decree, Promise};

use crate::World;
use crate::rebuild::{Answers, QUORUM, Rebuild, SEATS, VICTIM, Work};

const LIFE: LifeId = LifeId(1);
const END: Lsn = Lsn(1);

#[derive(Clone, Hash)]
pub struct Set {
    last: Arc<Decree>,
    mirrors: [Mirror; 3],
    rebuild: Rebuild,
    append: Answers<()>,
    is_confirmed: bool,
    /// In order of ballot.
    proposers: Vec<Proposer>,
    decided: Vec<Arc<Decree>>,
}

#[derive(Clone, Default, Hash)]
struct Mirror {
    acceptor: Acceptor,
    log: Lsn,
}

#[derive(Clone, Hash)]
enum Proposer {
    Preparing(Arc<View>, Answers<Promise>),
    Proposing(Arc<Decree>, Answers<()>),
    Done,
}

impl Set {
    /// Each wish says whether that proposer evicts the life.
    pub fn new(wishes: &[bool], loses_a_disk: bool) -> Self {
        let (node, slot, admitted) = (NodeId(1), Slot(0), ViewNumber(1));
        let (sql, peer) = Default::default();
        let members = vec![Member {
            life: LIFE,
            node,
            slot,
            admitted,
            token: 0,
            sql,
            peer,
            levels: baton_model::Levels::SUPPORTED,
        }];
        let with = Arc::new(View { number: admitted, members, last_life: LIFE, ..View::default() });
        let (number, unretired) = (admitted.next(), vec![LIFE]);
        let without = Arc::new(View { number, members: Vec::new(), unretired, ..(*with).clone() });
        let last = Arc::new(Decree { number: 1, view: with.clone(), ..Decree::default() });
        let mut mirror = Mirror::default();
        mirror.acceptor.learn(&last);
        let proposer = |&evicts: &bool| {
            Proposer::Preparing(if evicts { &without } else { &with }.clone(), Answers::new())
        };
        Self {
            last,
            mirrors: [mirror.clone(), mirror.clone(), mirror],
            rebuild: Rebuild::NotBegun(loses_a_disk),
            append: Answers::new(),
            is_confirmed: false,
            proposers: wishes.iter().map(proposer).collect(),
            decided: Vec::new(),
        }
    }

    /// The proposer's message reaches a mirror.
    fn deliver(&mut self, index: usize, seat: usize) -> Option<()> {
        let ballot = Ballot { round: index as u32 + 1, nonce: 0 };
        let Mirror { acceptor, log } = &mut self.mirrors[seat];
        match &mut self.proposers[index] {
            Proposer::Preparing(wish, promises) => {
                let lives = self.last.evicted_by(wish);
                acceptor.promise(&self.last, ballot, &lives).ok()?;
                let logs = lives.iter().map(|&life| (life, Lsn(0)..*log)).collect();
                let promise = Promise { accepted: acceptor.accepted.clone(), logs };
                promises.hear_from(seat, self.rebuild).get_or_insert(promise);
            }
            Proposer::Proposing(proposal, votes) => {
                acceptor.must_hold(proposal).all(|(_, end)| *log >= end).then_some(())?;
                acceptor.accept(ballot, proposal).ok()?;
                *votes.hear_from(seat, self.rebuild) = Some(());
            }
            Proposer::Done => return None,
        }
        Some(())
    }

    /// The proposer acts on a majority's answers.
    fn conclude(&mut self, index: usize) -> Option<()> {
        self.proposers[index] = match &self.proposers[index] {
            Proposer::Preparing(wish, promises) if promises.is_majority() => {
                let proposal = self.last.follower(wish, &promises.all().collect::<Vec<_>>());
                Proposer::Proposing(proposal, Answers::new())
            }
            Proposer::Proposing(proposal, votes) if votes.is_majority() => {
                self.decided.push(proposal.clone());
                self.decided.dedup();
                Proposer::Done
            }
            _ => return None,
        };
        Some(())
    }

    /// The append reaches a mirror's disk, which confirms it unless the life is sealed.
    fn append(&mut self, seat: usize) {
        let mirror = &mut self.mirrors[seat];
        mirror.log = END;
        if mirror.acceptor.serves(LIFE) {
            *self.append.hear_from(seat, self.rebuild) = Some(());
            self.is_confirmed |= self.append.is_majority();
        }
    }

    fn work(&mut self, work: &Work) {
        let [victim, others @ ..] = &mut self.mirrors;
        match *work {
            Work::Forget => *victim = Mirror::default(),
            Work::Inherit(_) if planted!("mirrors-forget-votes-and-clock") => {
                victim.acceptor.learn(&self.last);
            }
            Work::Inherit(seat) => victim.acceptor.absorb(&others[seat - 1].acceptor),
            Work::Copy(seat) => victim.log = victim.log.max(others[seat - 1].log),
        }
    }
}

impl World for Set {
    fn successors(&self, found: &mut Vec<Self>) {
        let mut after = |change: &dyn Fn(&mut Self) -> Option<()>| {
            let mut set = self.clone();
            found.extend(change(&mut set).map(|()| set));
        };
        for index in 0..self.proposers.len() {
            after(&|set| set.conclude(index));
            for seat in SEATS.filter(|&seat| self.rebuild.votes(seat)) {
                after(&|set| set.deliver(index, seat));
            }
        }
        for seat in SEATS {
            after(&|set| set.rebuild.takes_writes(seat).then(|| set.append(seat)));
            // It is copied from another mirror, or is synced without its answer arriving.
            after(&|set| (set.mirrors[seat].log < END).then(|| set.mirrors[seat].log = END));
            after(&|set| {
                set.decided.first().map(|decree| set.mirrors[seat].acceptor.learn(decree))
            });
        }
        for (work, rebuild) in self.rebuild.steps() {
            after(&|set| {
                set.rebuild = rebuild;
                set.work(&work);
                Some(())
            });
        }
    }

    fn check(&self) -> Result<(), &'static str> {
        let require = |holds: bool, property| if holds { Ok(()) } else { Err(property) };
        let is_majority = |holds: &dyn Fn(&Mirror) -> bool| {
            let is_excused = |seat| seat == VICTIM && !self.rebuild.votes(seat);
            SEATS.filter(|&seat| holds(&self.mirrors[seat]) || is_excused(seat)).count() >= QUORUM
        };
        require(self.decided.len() <= 1, "one decree is decided")?;
        let is_kept = !self.is_confirmed || is_majority(&|mirror| mirror.log == END);
        require(is_kept, "a majority holds a confirmed append")?;
        let Some(extent) = self.decided.first().and_then(|decree| decree.ended.get(&LIFE)) else {
            return Ok(());
        };
        require(
            is_majority(&|mirror| !mirror.acceptor.serves(LIFE)),
            "a majority holds the fence",
        )?;
        require(!self.is_confirmed || extent.end == END, "a confirmed append is in the log")?;
        require(is_majority(&|mirror| mirror.log >= extent.end), "a majority holds the log")
    }
}
