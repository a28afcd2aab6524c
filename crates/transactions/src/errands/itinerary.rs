//! Follows a whole transaction to the leaves that it really locks, where its text did not show them.
//!
//! They join the planner's sample, and the statement [remembers](RouteMemory) the hottest for its next run. If one
//! has a home elsewhere, and is hotter than any that keeps the transaction here, the transaction *departs*: it is
//! rolled back before it asks for that leaf, and its session sends it there.

use std::collections::VecDeque;

use baton_host::Instant;
use baton_model::LifeId;
use baton_tree::Tree;
use parking_lot::Mutex;

use super::placement::{LeafUse, LeafUses, Usage};
use super::sampling::SampleId;
use crate::database::NodeState;
use crate::{Connection, Database, Error, Result, Transaction};

/// A transaction that locks more rows is bulk work, which gains nothing at the home of one of them.
const MOST_ROWS: u16 = 256;
const MOST_LEAVES: usize = 24;
/// How many of a statement's runs are remembered.
const RUNS: usize = 8;

/// The default one has no sample and can't depart, which suits an errand at its home.
#[derive(Default)]
pub struct Itinerary {
    /// The first `foreseen` were known before it ran.
    uses: LeafUses,
    foreseen: usize,
    rows: u16,
    sample: Option<SampleId>,
    /// The rank of the hottest leaf that draws it anywhere, as far as that is known.
    rank: Option<usize>,
    may_depart_until: Option<Instant>,
    /// The home for which it has been rolled back.
    departure: Option<LifeId>,
    /// It would have departed if it could.
    has_missed_a_home: bool,
}

impl Itinerary {
    pub(super) fn new(uses: LeafUses, sample: Option<SampleId>, rank: Option<usize>) -> Self {
        Self { foreseen: uses.len(), uses, sample, rank, ..Self::default() }
    }

    /// Says whether the leaf is news.
    fn add(&mut self, node: &NodeState, used: LeafUse) -> bool {
        let is_new =
            self.uses.len() < MOST_LEAVES && self.uses.iter().all(|it| it.leaf != used.leaf);
        if is_new {
            self.uses.push(used);
            self.sample.iter_mut().for_each(|it| node.errands.routing.add_to_sample(it, used));
        }
        is_new
    }

    /// `None` for bulk work.
    pub fn unforeseen(&self) -> Option<&[LeafUse]> {
        (self.rows <= MOST_ROWS).then(|| &self.uses[self.foreseen..])
    }
}

impl Connection {
    /// The itinerary lasts until it is taken, and so through a rollback and an errand.
    pub fn follow(&self, itinerary: Itinerary) {
        self.0.itinerary.replace(Some(itinerary));
    }

    pub fn is_followed(&self) -> bool {
        self.0.itinerary.borrow().is_some()
    }

    pub fn has_missed_a_home(&self) -> bool {
        self.0.itinerary.borrow().as_ref().is_some_and(|it| it.has_missed_a_home)
    }

    pub fn take_itinerary(&self) -> Option<Itinerary> {
        self.0.itinerary.take()
    }

    /// Takes a home's word on what an errand has [used](Itinerary::unforeseen).
    pub fn note_used_elsewhere(&self, uses: Option<&[LeafUse]>) {
        let Some(itinerary) = &mut *self.0.itinerary.borrow_mut() else { return };
        itinerary.rows = if uses.is_some() { 0 } else { u16::MAX };
        uses.into_iter().flatten().for_each(|&used| _ = itinerary.add(self.node(), used));
    }

    /// After any error, the caller must then ask for the [departure](Self::take_departure).
    pub fn allow_departure_until(&self, deadline: Instant) {
        self.0
            .itinerary
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.may_depart_until = Some(deadline));
    }

    /// Call this before anything that a rollback would not undo, or that another node would not do alike.
    pub fn stay(&self) {
        self.0.itinerary.borrow_mut().iter_mut().for_each(|it| it.may_depart_until = None);
    }

    /// The home that the transaction has been rolled back for. It can't depart again.
    pub fn take_departure(&self) -> Option<LifeId> {
        self.stay();
        self.0.itinerary.borrow_mut().as_mut()?.departure.take()
    }
}

impl Transaction {
    /// Call this before a row is locked or added to. If it fails, the transaction has ended, so no handler goes on.
    #[inline]
    pub(crate) fn note_use(&self, tree: Tree, key: &[u8], usage: Usage) -> Result<()> {
        if self.connection().is_followed() && self.departs_for(tree, key, usage) {
            baton_host::rare!("errand: it departs for a row that was not foreseen");
            if !baton_host::planted!("handler-catches-a-departure") {
                self.rollback();
            }
            return Err(Error::Ended);
        }
        Ok(())
    }

    fn departs_for(&self, tree: Tree, key: &[u8], usage: Usage) -> bool {
        let (node, connection) = (self.node(), self.connection());
        let mut itinerary = connection.0.itinerary.borrow_mut();
        let Some(itinerary) = itinerary.as_mut().filter(|_| !tree.is_fixed()) else { return false };
        itinerary.rows = itinerary.rows.saturating_add(1);
        if itinerary.rows > MOST_ROWS {
            return false;
        }
        let is_drawn = usage == Usage::Lock && !connection.is_errand();
        let pull = match node.owner_of_key(tree, key) {
            Some(owner) if is_drawn && itinerary.rank.is_none() => node.pull_of(owner),
            Some(_) => None,
            None => {
                let used = node.forest().guess_leaf(tree, key).map(|leaf| LeafUse { leaf, usage });
                let news = used.filter(|&used| itinerary.add(node, used) && is_drawn);
                node.draw_of(news.as_slice()).map(|it| it.pull)
            }
        };
        let Some(pull) = pull.filter(|it| itinerary.rank.is_none_or(|known| it.rank < known))
        else {
            return false;
        };
        itinerary.rank = Some(pull.rank);
        // An ID that the client knows would read as aborted, whatever the home did.
        let has_spent_id = self.xid_if_assigned().is_some_and(|own| connection.has_shown(own))
            && !baton_host::planted!("departure-spends-a-shown-id");
        let is_early = itinerary.may_depart_until.is_some_and(|it| baton_host::now() < it);
        let may_depart = is_early && !has_spent_id && self.check_running().is_ok();
        itinerary.departure = pull.other_home.filter(|_| may_depart);
        itinerary.has_missed_a_home = pull.other_home.is_some() && !may_depart;
        itinerary.departure.is_some()
    }
}

/// Where a statement's last runs have been drawn by leaves that nobody foresaw.
#[derive(Default)]
pub struct RouteMemory(Mutex<Runs>);

#[derive(Default)]
struct Runs {
    /// The hottest such leaf of each, with the latest last. Bulk work clears them.
    leaves: VecDeque<Option<LeafUse>>,
    usual: Option<LeafUse>,
}

impl RouteMemory {
    /// A leaf at the home that the next run will most likely need.
    pub fn usual(&self) -> Option<LeafUse> {
        self.0.lock().usual
    }

    /// A statement that is sent once, or that does bulk work, is better left where it is.
    pub fn knows_a_short_run(&self) -> bool {
        !self.0.lock().leaves.is_empty()
    }

    /// To be sent to the wrong home costs more than to depart, so nearly all runs that are drawn must agree.
    pub fn learn(&self, Database(node): &Database, itinerary: &Itinerary) {
        let runs = &mut *self.0.lock();
        let Some(uses) = itinerary.unforeseen() else { return *runs = Runs::default() };
        if runs.leaves.len() == RUNS {
            runs.leaves.pop_front();
        }
        runs.leaves.push_back(node.draw_of(uses).map(|it| it.used));
        let draws = runs.leaves.iter().flatten().filter_map(|&it| node.draw_of(&[it]));
        let draws = smallvec::SmallVec::<[_; RUNS]>::from_iter(draws);
        let backers = |home| draws.iter().filter(|it| it.pull.other_home == home).count();
        let best = draws.iter().min_by_key(|it| (RUNS - backers(it.pull.other_home), it.pull.rank));
        let is_usual = |count| 2 * count >= runs.leaves.len() && 5 * count >= 4 * draws.len();
        runs.usual = best.filter(|it| is_usual(backers(it.pull.other_home))).map(|it| it.used);
    }
}
