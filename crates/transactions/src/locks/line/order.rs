//! Whose turn it is in one line, as a state machine without I/O.
//!
//! 1. The oldest waiter goes first.
//! 2. A lock passes within a node for nothing, and between nodes for a commit and a transfer. So a
//!    waiter that takes the lock begins a *run*: those of its node who are waiting by then count as being
//!    as old as it was.
//! 3. A waiter has a *turn* unless one ahead of it holds it back. It loses the turn if an older one comes.
//! 4. Nobody is held back by a waiter that must wait for it anyway.
//! 5. At a row, as in PostgreSQL, nobody waits for a holder that it doesn't conflict with. So only a
//!    waiter with a turn holds others back, and once it waits for a holder, only those who would too.
//!    At an advisory or table lock, every waiter holds back the later ones that it conflicts with.
//! 6. Waking a pipeline takes longer than its hold. So while those of one node keep finding the lock
//!    free, ever more of them have turns at once.
//! 7. Where holds are long, rules 2 and 6 gain little and make the oldest wait. A *slow* line does without.
//! 8. Additions don't wait for each other, so a stream of them could pass a locker for ever. They begin no
//!    run while one waits, and a locker that waits behind an addition holds back the later ones.
//!
//! Waiters that are alike form a *class*, and the first of a class that is held back stands for the
//! rest. So no event's work grows with the length of the line.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::{Instant, planted};
use baton_model::LifeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Act;
use crate::Xid;
use crate::locks::mode::{Mode, Modes};

/// How many waiters of one class may have turns at once.
const MAX_TURNS: usize = 32;
/// How many waiters may follow the first in a run.
const MAX_RUN: usize = 128;
/// A line is slow if its locks have lately come further apart than this.
pub const SLOW: Duration = Duration::from_millis(50);
/// A slow line has a few quick locks in a row now and then, so it takes this many to call one brisk.
const LOCKS_FOR_A_TEMPO: u32 = 8;
/// A line stays with its keeper until another node has had at least this many more locks than the rest.
const MIN_LEAD: usize = 16;

/// Names one place in a line. It is unique in the cluster, and tells its waiter's life as an ID does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlaceId(pub u64);

impl PlaceId {
    pub fn life(self) -> LifeId {
        Xid(self.0).life()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Want {
    pub mode: Mode,
    /// Waiters in these modes must wait for a lock that it has already.
    pub passes: Modes,
    pub is_dashing: bool,
}

/// A waiter that has got the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Taker {
    pub xid: Xid,
    pub mode: Mode,
    pub is_dashing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Turn {
    /// The last to have taken the lock. The waiter can wait for it without a look at the leaf.
    pub after: Option<Taker>,
    pub is_followed: bool,
    /// The line has waiters on several nodes.
    pub is_spread: bool,
    /// The line has other pipelines, which could use the lock while this waiter fetches its leaves.
    pub may_step_aside: bool,
    /// Holds are short, so a pipeline that finds the row free may have it without joining the line.
    /// For an addition: no locker is in the line, so other additions need not join it.
    pub may_be_passed: bool,
    pub tempo: Tempo,
}

/// How closely a line's locks follow each other.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Tempo {
    #[default]
    Unknown,
    Brisk,
    Slow,
}

/// The lower goes first.
type Rank = (Instant, PlaceId);

#[derive(Clone, Debug, Hash)]
struct Class {
    life: LifeId,
    want: Want,
    /// Each with the modes that it holds back.
    waiters: BTreeMap<Rank, Modes>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Run {
    life: LifeId,
    first: Rank,
    began: Instant,
    left: usize,
}

impl Run {
    fn includes(&self, (since, place): Rank) -> bool {
        place.life() == self.life
            && (since <= self.began && self.left > 0 || planted!("line-run-never-ends"))
    }
}

/// What one pass over the head of the line has found.
#[derive(Default)]
struct Verdicts {
    turns: SmallVec<[PlaceId; 4]>,
    /// For each class, the waiter that holds back all of it who have no turn.
    held_by: SmallVec<[Option<PlaceId>; 4]>,
}

#[derive(Clone, Debug, Hash)]
pub struct Order {
    is_for_row: bool,
    classes: Vec<Class>,
    places: BTreeMap<PlaceId, (Instant, Want)>,
    turns: Vec<(PlaceId, Turn)>,
    last_taker: Option<Taker>,
    /// When it was founded, or a waiter last got the lock.
    pub moved: Instant,
    /// How many have, up to [`LOCKS_FOR_A_TEMPO`], and a moving mean of the time between them.
    locks: u32,
    pace: Duration,
    run: Option<Run>,
    /// How many dashing waiters of one class may have turns at once.
    window: usize,
    /// The node that may have had most of the locks lately, and by how many.
    leader: (LifeId, usize),
}

impl Order {
    pub fn new(is_for_row: bool, moved: Instant) -> Self {
        let (classes, places, turns, last_taker, locks, pace, run, leader) = Default::default();
        Self {
            is_for_row,
            classes,
            places,
            turns,
            last_taker,
            moved,
            locks,
            pace,
            run,
            window: 1,
            leader,
        }
    }

    fn tempo(&self) -> Tempo {
        match self.pace > SLOW {
            true if self.locks > LOCKS_FOR_A_TEMPO / 3 => Tempo::Slow,
            false if self.locks == LOCKS_FOR_A_TEMPO => Tempo::Brisk,
            _ => Tempo::Unknown,
        }
    }

    /// Whether any waiter would keep additions out.
    fn has_locker(&self) -> bool {
        self.classes.iter().any(|class| class.want.mode.bars_additions())
            && !planted!("line-lets-additions-pass-a-locker")
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn places(&self) -> impl Iterator<Item = PlaceId> {
        self.classes.iter().flat_map(|class| class.waiters.keys()).map(|&(_, place)| place)
    }

    fn class_of(&self, place: PlaceId, want: Want) -> Option<usize> {
        self.classes.iter().position(|class| (class.life, class.want) == (place.life(), want))
    }

    fn find(&self, place: PlaceId) -> Option<(usize, Rank)> {
        let &(since, want) = self.places.get(&place)?;
        Some((self.class_of(place, want).expect("it has a class"), (since, place)))
    }

    pub fn apply(&mut self, place: PlaceId, act: Act, now: Instant) {
        match act {
            Act::Join(want, waited) => self.join(place, want, now - waited),
            Act::Stall(barred) => self.stall(place, barred),
            Act::SlowDown => self.window = 1,
            Act::Take { taker, was_prompt } => self.take(place, taker, was_prompt, now),
            Act::Leave => self.leave(place),
        }
    }

    fn join(&mut self, place: PlaceId, want: Want, since: Instant) {
        let class = self.class_of(place, want).unwrap_or_else(|| {
            self.classes.push(Class { life: place.life(), want, waiters: BTreeMap::new() });
            self.classes.len() - 1
        });
        self.classes[class].waiters.insert((since, place), want.mode.rivals());
        self.places.insert(place, (since, want));
    }

    fn stall(&mut self, place: PlaceId, barred: Modes) {
        if let Some((class, rank)) = self.find(place)
            && self.is_for_row
            && !planted!("line-holds-back-for-any-holder")
        {
            let Class { want, waiters, .. } = &mut self.classes[class];
            waiters.insert(rank, want.mode.rivals().intersection(barred));
        }
    }

    fn take(&mut self, place: PlaceId, taker: Taker, was_prompt: bool, now: Instant) {
        let Some((_, rank)) = self.find(place) else { return };
        self.leave(place);
        self.last_taker = Some(taker);
        if taker.is_dashing && was_prompt {
            self.window = MAX_TURNS.min(self.window + 1);
        }
        let goes_on = |run: &Run| {
            self.classes.iter().flat_map(|it| it.waiters.keys().next()).any(|&it| run.includes(it))
        };
        self.run = Some(match self.run {
            Some(run) if run.includes(rank) => Run { left: run.left.saturating_sub(1), ..run },
            Some(run) if goes_on(&run) => run,
            _ => Run { life: place.life(), first: rank, began: now, left: MAX_RUN },
        });
        // One long hold does not make the line slow.
        let gap = (now - std::mem::replace(&mut self.moved, now)).min(3 * SLOW);
        self.pace = (self.locks * self.pace + gap) / (self.locks + 1);
        self.locks = LOCKS_FOR_A_TEMPO.min(self.locks + 1);
        if self.tempo() == Tempo::Slow || taker.mode == Mode::ADDITION && self.has_locker() {
            (self.run, self.window) = (None, 1);
        }
        self.leader = match self.leader {
            // Additions are posted, and so gain nothing by being near their line.
            same if taker.mode == Mode::ADDITION => same,
            (life, lead) if life == place.life() => (life, self.enough_lead().min(lead + 1)),
            (_, 0) => (place.life(), 1),
            (life, lead) => (life, lead - 1),
        };
    }

    fn leave(&mut self, place: PlaceId) {
        let Some((class, rank)) = self.find(place) else { return };
        self.places.remove(&place);
        self.turns.retain(|&(other, _)| other != place);
        self.classes[class].waiters.remove(&rank);
        if self.classes[class].waiters.is_empty() {
            self.classes.swap_remove(class);
        }
    }

    /// A move makes the waiters of other nodes fetch the leaf again, so it must have been earned by more
    /// locks than that.
    fn enough_lead(&self) -> usize {
        let others = self.classes.iter().filter(|class| class.life != self.leader.0);
        MIN_LEAD.max(2 * others.map(|class| class.waiters.len()).sum::<usize>())
    }

    /// The node that should keep the line, if one takes most of its locks.
    pub fn best_keeper(&self) -> Option<LifeId> {
        let (life, lead) = self.leader;
        (lead >= self.enough_lead()).then_some(life)
    }

    /// The waiter that holds this one back, and the mode that this one wants.
    pub fn ahead_of(&self, place: PlaceId) -> Option<(PlaceId, Mode)> {
        let ((class, _), verdicts) = (self.find(place)?, self.judge());
        let ahead = verdicts.held_by[class].filter(|_| !verdicts.turns.contains(&place))?;
        Some((ahead, self.classes[class].want.mode))
    }

    /// Call it after any change. It tells those who have gained a turn or lost one.
    pub fn review(&mut self, mut tell: impl FnMut(PlaceId, Option<Turn>)) {
        let due = self.judge().turns;
        for (place, _) in self.turns.extract_if(.., |(place, _)| !due.contains(place)) {
            tell(place, None);
        }
        let pipelines = self.classes.iter().filter(|class| class.want.is_dashing);
        let pipelines = pipelines.map(|class| class.waiters.len()).sum::<usize>();
        // A crowd of pipelines may be slow only because each fetches its leaves with the row locked.
        let is_crowd = pipelines > MAX_TURNS;
        let fresh = Turn {
            after: self.last_taker,
            is_followed: self.places.len() > 1,
            is_spread: self.classes.windows(2).any(|pair| pair[0].life != pair[1].life),
            tempo: self.tempo(),
            may_step_aside: is_crowd || pipelines > 1 && self.tempo() != Tempo::Slow,
            may_be_passed: self.is_for_row && (is_crowd || self.tempo() == Tempo::Brisk),
        };
        for place in due {
            let is_adder = self.places[&place].1.mode == Mode::ADDITION;
            let fresh =
                if is_adder { Turn { may_be_passed: !self.has_locker(), ..fresh } } else { fresh };
            let is_stale = |turn: &Turn| {
                fresh.is_followed && !turn.is_followed
                    || is_adder && fresh.may_be_passed != turn.may_be_passed
            };
            match self.turns.iter_mut().find(|(other, _)| *other == place) {
                None => tell(place, Some(self.turns.push_mut((place, fresh)).1)),
                Some((_, turn)) if is_stale(turn) => {
                    *turn = Turn { after: turn.after, ..fresh };
                    tell(place, Some(*turn));
                }
                Some(_) => {}
            }
        }
    }

    fn judge(&self) -> Verdicts {
        let mut verdicts = Verdicts::default();
        verdicts.held_by.resize(self.classes.len(), None);
        let mut rests: SmallVec<[_; 4]> =
            self.classes.iter().map(|it| it.waiters.iter().enumerate().peekable()).collect();
        // Those that may hold others back, each with its class and the modes that it holds back.
        let mut ahead = SmallVec::<[(usize, Modes, PlaceId); 4]>::new();
        loop {
            let open = rests.iter_mut().enumerate().filter(|it| verdicts.held_by[it.0].is_none());
            let firsts = open.filter_map(|(class, rest)| Some((*rest.peek()?.1.0, class)));
            let next = match planted!("line-serves-the-youngest") {
                false => firsts.min_by_key(|&(rank, _)| (self.rank_in_run(rank), rank)),
                true => firsts.max(),
            };
            let Some((_, class)) = next else { return verdicts };
            let (position, (&(_, place), &bars)) = rests[class].next().expect("it was seen");
            let Class { want, waiters, .. } = &self.classes[class];
            let held_by = match position < self.most_turns(*want) {
                true => self.first_in_the_way(class, &ahead),
                false => waiters.keys().next().map(|&(_, first)| first),
            };
            verdicts.held_by[class] = held_by;
            verdicts.turns.extend(held_by.is_none().then_some(place));
            let bars = match held_by.filter(|_| self.is_for_row) {
                None => bars,
                Some(first) if self.places[&first].1.mode == Mode::ADDITION => {
                    bars.intersection(Modes::ADDITION)
                }
                Some(_) => continue,
            };
            if ahead.iter().all(|it| (it.0, it.1) != (class, bars)) {
                ahead.push((class, bars, place));
            }
        }
    }

    fn rank_in_run(&self, rank: Rank) -> Rank {
        self.run.filter(|run| run.includes(rank)).map_or(rank, |run| run.first.min(rank))
    }

    fn most_turns(&self, Want { mode, passes, is_dashing }: Want) -> usize {
        match mode.conflicts_with(mode) && !passes.has(mode) {
            true if is_dashing => self.window,
            true => 1,
            false => MAX_TURNS,
        }
    }

    fn first_in_the_way(&self, class: usize, ahead: &[(usize, Modes, PlaceId)]) -> Option<PlaceId> {
        let Want { mode, passes, .. } = self.classes[class].want;
        for &(other, bars, place) in ahead.iter().filter(|it| it.0 != class) {
            if !passes.has(self.classes[other].want.mode) || planted!("line-holds-back-a-holder") {
                if bars.has(mode) {
                    return Some(place);
                }
            } else if !self.is_for_row {
                // The later ones may be waiting for the one that it has passed.
                break;
            }
        }
        None
    }
}

#[cfg(test)]
mod exhaustive;
