//! Sequences whose values are in time order on all nodes, as PostgreSQL's are.
//!
//! One node at a time has values in hand. That is the *coordinator*, the oldest member, and the
//! others send it their draws in batches. A node that draws in bulk, or more than all others together, is *lent*
//! the values and needs no messages. The coordinator passes the others' draws on to it, until it has lost its lead.
//!
//! While the coordinator is spared for being slow, the others send their draws to the steward, which makes them as
//! its own. So it is soon lent the values, and the coordinator is needed only when those run out.
//!
//! Order rests on four things:
//!
//! - A draw joins only a batch that has yet to be sent, and no values are left over from one.
//! - A coordinator changes only by being fenced, and may go on answering for a while after that. So
//!   its successor serves nothing until every member has adopted a view that fences it, and has
//!   dropped what it was lent.
//! - A fenced borrower may go on answering too. So the coordinator serves nothing after such a loan until every
//!   member has adopted the fence.
//! - A fenced node's own draws are never shown or committed (rule 17).

use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_model::waits::Cause;
use baton_model::{Level, LifeId, View};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell, oneshot};

use super::portions::Range;
use super::{ById, RangeLength, Sequence, SequenceState};
use crate::database::NodeState;
use crate::peers::{Answer, Message, Question};
use crate::watched::Watched;
use crate::{Connection, Error, Result};

/// A statement that has drawn this many values is a bulk load.
const BULK: u32 = 16;
/// A bulk load keeps a loan for this long, or it would get one value for each round trip.
const BULK_TURN: Duration = Duration::from_millis(2);
/// A borrower that has stopped drawing loses its loan after others have drawn this many values.
const LONGEST_LEAD: u64 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    Draw {
        count: u64,
        is_bulk: bool,
    },
    Set(SequenceState),
    State,
    /// From the coordinator: give back the loan with this number.
    Recall(u64),
    /// From the coordinator: draw this many values for another node from the loan with this number. From level 3.
    PassedOn {
        loan: u64,
        count: u64,
    },
}

impl Request {
    /// Whether a successor may be asked, though the coordinator may have served it before it was fenced.
    fn may_repeat(self) -> bool {
        match self {
            // That leaves a gap at worst.
            Self::Draw { .. } | Self::State => true,
            // Others may have drawn in between, and would get the same values again.
            Self::Set(_) => false,
            Self::Recall(_) | Self::PassedOn { .. } => unreachable!("a request to a borrower"),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Fewer values than were asked for only if the sequence has no more.
    Drawn(Vec<Range>, Option<(u64, Supply)>),
    State(SequenceState),
    Returned(Supply),
    /// `None` if the borrower lacks the values, or has lost its lead. From level 3.
    PassedOn(Option<Range>),
}

/// Values that are durable and have not been handed out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Supply {
    range: Range,
    /// The last that was handed out. If that is unknown, the stored state stands for it.
    last: Option<i64>,
}

impl Supply {
    fn take(&mut self, wanted: u64, step: i64) -> Option<Range> {
        let taken = self.range.split_off(wanted.min(self.range.count), step);
        let before_last = taken.count.checked_sub(1)?;
        self.last = Some(taken.next.wrapping_add(step.wrapping_mul(before_last as i64)));
        Some(taken)
    }
}

#[derive(Default)]
pub struct Counters {
    by_id: ById<Counter>,
    has_taken_over: OnceCell<()>,
}

#[derive(Default)]
struct Counter {
    hand: Watched<Hand>,
    /// Only the coordinator uses it, for one request at a time.
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Hand {
    supply: Supply,
    /// The last loan that this node has received.
    loan: Option<Loan>,
    /// The draws of the next batch, and whether any of them is a bulk load's.
    batch: Vec<oneshot::Sender<Result<i64>>>,
    is_bulk: bool,
    is_asking: bool,
    lead: Lead,
}

/// The node that has lately drawn more than all others together, if any has, and by how many values. This is
/// Boyer and Moore's majority vote.
#[derive(Clone, Copy, Default)]
struct Lead(LifeId, u64);

impl Lead {
    fn count(&mut self, taker: LifeId, values: u64) {
        *self = match *self {
            Self(leader, by) if leader == taker => Self(leader, (by + values).min(LONGEST_LEAD)),
            Self(leader, by) if by >= values => Self(leader, by - values),
            // One batch shows no habit.
            _ => Self(taker, 1),
        };
    }

    fn of(self, node: LifeId) -> u64 {
        if self.0 == node { self.1 } else { 0 }
    }
}

#[derive(Clone, Copy)]
struct Loan {
    lender: LifeId,
    number: u64,
    kept_until: Instant,
}

#[derive(Default)]
struct Ledger {
    /// The borrower, and the loan's number.
    lent: Option<(LifeId, u64)>,
    length: RangeLength,
}

impl Hand {
    fn take(&mut self, taker: LifeId, wanted: u64, step: i64) -> Option<Range> {
        let taken = self.supply.take(wanted, step)?;
        self.lead.count(taker, taken.count);
        Some(taken)
    }

    /// Draws for the node that the `lender` stands for.
    fn take_for(&mut self, loan: (LifeId, u64), count: u64, step: i64) -> Option<Range> {
        let is_lent = self.loan.is_some_and(|it| (it.lender, it.number) == loan);
        let may = is_lent && self.supply.range.count >= count && self.lead.1 >= count;
        may.then(|| self.take(loan.0, count, step))?
    }

    fn drop_void_loan(&mut self, view: &View) {
        let is_void = |loan: &mut Loan| view.fences(loan.lender);
        if self.loan.take_if(is_void).is_some() && !planted!("sequence-loan-outlives-its-lender") {
            self.supply = Supply::default();
        }
    }
}

impl Counters {
    fn get(&self, sequence: &Sequence) -> Arc<Counter> {
        self.by_id.get_or(sequence.id, Counter::default)
    }

    /// Keeps a counter that is in use or party to a loan. A reader takes no lock on a sequence, so its
    /// request can follow the drop, and the recall that it causes waits until the loan is found.
    pub fn forget(&self, id: u64) {
        let mut by_id = self.by_id.0.write();
        let is_idle = |counter: &mut Counter| {
            counter.hand.lock().loan.is_none() && counter.ledger.get_mut().lent.is_none()
        };
        if by_id.get_mut(&id).and_then(Arc::get_mut).is_some_and(is_idle) {
            by_id.remove(&id);
        }
    }

    pub fn adopt(&self, view: &View) {
        for counter in self.by_id.0.read().values() {
            counter.hand.update(|hand| hand.drop_void_loan(view));
        }
    }
}

enum Draw {
    Made(i64),
    Batched(oneshot::Receiver<Result<i64>>),
}

impl Draw {
    async fn value(self) -> Result<i64> {
        match self {
            Self::Made(value) => Ok(value),
            Self::Batched(value) => value.await.map_err(|_| Error::Evicted)?,
        }
    }
}

/// The side of a node that draws.
impl NodeState {
    async fn ask_coordinator(
        &self,
        sequence: &Sequence,
        request: Request,
    ) -> Result<(LifeId, Reply)> {
        loop {
            let coordinator = self.life.view().lives().next().ok_or(Error::Evicted)?;
            match self.ask(coordinator, Question::Sequence(*sequence, request)).await? {
                Some(Answer::Sequence(reply)) => return Ok((coordinator, reply)),
                Some(other) => unreachable!("asked about a sequence, and got {other:?}"),
                None if request.may_repeat() => rare!("sequence: its coordinator dies"),
                None => return Err(Error::SettingUnconfirmed),
            }
        }
    }

    pub(super) async fn set_ordered(
        &self,
        sequence: &Sequence,
        state: SequenceState,
    ) -> Result<()> {
        // A coordinator that is dead already costs only this question, which can be repeated.
        if self.life.view().lives().next() != Some(self.id) {
            self.ordered_state(sequence).await?;
        }
        self.ask_coordinator(sequence, Request::Set(state)).await.map(drop)
    }

    pub(super) async fn ordered_state(&self, sequence: &Sequence) -> Result<SequenceState> {
        match self.ask_coordinator(sequence, Request::State).await? {
            (_, Reply::State(state)) => Ok(state),
            (_, other) => unreachable!("asked for a sequence's state, and got {other:?}"),
        }
    }

    /// Sends a batch to the steward if there is need of one, or else to the coordinator.
    async fn send_batch(
        &self,
        sequence: &Sequence,
        count: u64,
        is_bulk: bool,
    ) -> Result<(LifeId, Reply)> {
        // Draws go only to older members, so no two that disagree on the steward wait for each other.
        let stands_in = |steward: LifeId| {
            let view = self.life.view();
            view.level >= Level::FOURTH && view.lives().next() < Some(steward) && steward < self.id
        };
        while let Some(steward) = Some(self.life.steward()).filter(|&it| !is_bulk && stands_in(it))
        {
            rare!("sequence: the steward draws for another node");
            let number = self.unique_number();
            match self.call(steward, number, &Message::Draws(number, *sequence, count)).await? {
                Some(Answer::Sequence(reply)) => return Ok((steward, reply)),
                Some(other) => unreachable!("sent draws to the steward, and got {other:?}"),
                None => rare!("sequence: its steward dies"),
            }
        }
        self.ask_coordinator(sequence, Request::Draw { count, is_bulk }).await
    }

    /// The steward's side of [`Self::send_batch`].
    pub(crate) async fn draw_for_another(
        self: &Arc<Self>,
        sequence: &Sequence,
        count: u64,
    ) -> Result<Reply> {
        self.until_open().await;
        let mut ranges = Vec::new();
        for draw in Vec::from_iter((0..count).map(|_| self.draw(sequence, false))) {
            match draw.value().await {
                Ok(next) => ranges.push(Range { next, count: 1 }),
                Err(Error::SequenceExhausted) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Reply::Drawn(ranges, None))
    }

    /// Takes a value that is in hand, or else joins the next batch.
    fn draw(self: &Arc<Self>, sequence: &Sequence, is_bulk: bool) -> Draw {
        let counter = self.sequences.ordered.get(sequence);
        let mut hand = counter.hand.lock();
        if let Some(value) = hand.take(self.id, 1, sequence.increment) {
            return Draw::Made(value.next);
        }
        let (draw, value) = oneshot::channel();
        hand.batch.push(draw);
        hand.is_bulk |= is_bulk;
        if !std::mem::replace(&mut hand.is_asking, true) {
            self.life.spawn(self.clone().send_draws(*sequence, counter.clone()));
        }
        Draw::Batched(value)
    }

    /// Sends one batch after another, until no draw is waiting.
    async fn send_draws(self: Arc<Self>, sequence: Sequence, counter: Arc<Counter>) {
        let step = sequence.increment;
        loop {
            let (batch, is_bulk) = {
                let hand = &mut *counter.hand.lock();
                let mut batch = std::mem::take(&mut hand.batch);
                while !batch.is_empty()
                    && let Some(value) = hand.take(self.id, 1, step)
                {
                    batch.pop().map(|draw| draw.send(Ok(value.next)));
                }
                hand.is_asking = !batch.is_empty();
                (batch, std::mem::take(&mut hand.is_bulk))
            };
            if batch.is_empty() {
                return;
            }
            let (ranges, error) =
                match self.send_batch(&sequence, batch.len() as u64, is_bulk).await {
                    Ok((lender, Reply::Drawn(ranges, lent))) => {
                        if let Some((number, supply)) = lent {
                            let turn = if is_bulk { BULK_TURN } else { Duration::ZERO };
                            let loan =
                                Loan { lender, number, kept_until: baton_host::now() + turn };
                            counter.hand.update(|hand| {
                                (hand.supply, hand.loan) = (supply, Some(loan));
                                hand.lead = Lead(self.id, self.config.draws_before_loan.into());
                                hand.drop_void_loan(&self.life.view());
                            });
                        }
                        (ranges, Error::SequenceExhausted)
                    }
                    Ok((_, other)) => unreachable!("drew from a sequence, and got {other:?}"),
                    Err(error) => (Vec::new(), error),
                };
            let mut values = ranges.into_iter().flat_map(|range| range.values(step));
            for draw in batch {
                let _gave_up = draw.send(values.next().ok_or_else(|| error.clone()));
            }
        }
    }

    /// Gives back a loan, which may still be on its way from the network to `hand`.
    async fn give_back(&self, counter: &Counter, lender: LifeId, number: u64) -> Supply {
        let is_its = |loan: &Loan| (loan.lender, loan.number) == (lender, number);
        let is_void = || self.life.view().fences(lender);
        let arrival = |hand: &mut Hand| match hand.loan.filter(is_its) {
            None if !is_void() => None,
            loan => Some(loan),
        };
        if let Some(loan) = counter.hand.until(arrival).await {
            baton_host::sleep_until(loan.kept_until).await;
        }
        let mut hand = counter.hand.lock();
        match hand.loan.take_if(|loan| is_its(loan)) {
            Some(_) => std::mem::take(&mut hand.supply),
            None => Supply::default(),
        }
    }
}

/// The coordinator's side.
impl NodeState {
    pub(crate) async fn serve_sequence(
        &self,
        from: LifeId,
        sequence: &Sequence,
        request: Request,
    ) -> Result<Reply> {
        let (counters, counter) = (&self.sequences.ordered, self.sequences.ordered.get(sequence));
        match request {
            Request::Recall(number) => {
                return Ok(Reply::Returned(self.give_back(&counter, from, number).await));
            }
            Request::PassedOn { loan, count } => {
                let taken = counter.hand.lock().take_for((from, loan), count, sequence.increment);
                return Ok(Reply::PassedOn(taken));
            }
            Request::Draw { count, is_bulk: false } => {
                if let Some(range) = self.pass_on(sequence, &counter, from, count).await? {
                    return Ok(Reply::Drawn(vec![range], None));
                }
            }
            _ => {}
        }
        if !planted!("sequence-successor-serves-at-once") {
            counters.has_taken_over.get_or_try_init(|| self.ask_all(Question::HasView)).await?;
        }
        let mut ledger = counter.ledger.lock().await;
        if let Some((borrower, number)) = ledger.lent {
            rare!("sequence: a loan is recalled");
            let recall = Question::Sequence(*sequence, Request::Recall(number));
            if !planted!("sequence-loan-not-recalled") {
                match Box::pin(self.ask(borrower, recall)).await? {
                    Some(Answer::Sequence(Reply::Returned(supply))) => {
                        counter.hand.lock().supply = supply;
                    }
                    Some(other) => unreachable!("recalled a loan, and got {other:?}"),
                    None if planted!("sequence-fenced-steward-is-still-heard") => {}
                    None => Box::pin(self.ask_all(Question::HasView)).await?,
                }
            }
            ledger.lent = None;
            if borrower != from {
                counter.hand.lock().lead = Lead::default();
            }
        }
        match request {
            Request::Draw { count, is_bulk } => {
                let ranges =
                    self.draw_in_order(sequence, &counter, &mut ledger, from, count).await?;
                let mut hand = counter.hand.lock();
                let leads = hand.lead.of(from) >= self.config.draws_before_loan.into();
                let lends = from != self.id && (is_bulk || leads);
                ledger.lent = lends.then(|| (from, self.unique_number()));
                let lent =
                    ledger.lent.map(|(_, number)| (number, std::mem::take(&mut hand.supply)));
                Ok(Reply::Drawn(ranges, lent))
            }
            Request::Set(state) => {
                counter.hand.lock().supply = Supply::default();
                self.update_sequence(sequence, |_| Ok((Reply::State(state), state))).await
            }
            Request::State => {
                let last = counter.hand.lock().supply.last;
                Ok(Reply::State(match last {
                    Some(last_value) => SequenceState { last_value, is_called: true },
                    None => self.stored_state(sequence).await?,
                }))
            }
            Request::Recall(_) | Request::PassedOn { .. } => unreachable!("a borrower's request"),
        }
    }

    /// Has the borrower draw for another node, if there is a loan. Any number of these may be under way. One
    /// that a recall has overtaken finds no loan, and a fenced borrower's answer doesn't arrive.
    async fn pass_on(
        &self,
        sequence: &Sequence,
        counter: &Counter,
        taker: LifeId,
        count: u64,
    ) -> Result<Option<Range>> {
        let lent = counter.ledger.lock().await.lent.filter(|&(borrower, _)| borrower != taker);
        let Some((borrower, loan)) = lent else {
            return Ok(None);
        };
        rare!("sequence: a draw is passed on");
        let question = Question::Sequence(*sequence, Request::PassedOn { loan, count });
        Ok(match Box::pin(self.ask(borrower, question)).await? {
            Some(Answer::Sequence(Reply::PassedOn(range))) => range,
            Some(other) => unreachable!("passed a draw on, and got {other:?}"),
            None => None,
        })
    }

    async fn draw_in_order(
        &self,
        sequence: &Sequence,
        counter: &Counter,
        ledger: &mut Ledger,
        taker: LifeId,
        mut count: u64,
    ) -> Result<Vec<Range>> {
        let mut ranges = Vec::new();
        while count > 0 {
            let taken = counter.hand.lock().take(taker, count, sequence.increment);
            if let Some(range) = taken {
                count -= range.count;
                ranges.push(range);
                continue;
            }
            let wanted = ledger.length.next(self.config.max_sequence_range);
            match self.update_sequence(sequence, |state| sequence.advance(state, wanted)).await {
                Ok(range) => counter.hand.lock().supply.range = range,
                Err(Error::SequenceExhausted) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(ranges)
    }
}

impl Connection {
    pub(super) async fn next_ordered_value(&self, sequence: &Sequence) -> Result<i64> {
        let draws = &self.0.draws;
        draws.update(|draws| draws.saturating_add(1));
        match self.node().draw(sequence, draws.get() >= BULK) {
            Draw::Made(value) => Ok(value),
            batched => self.interruptible(Cause::Sequence.during(batched.value())).await?,
        }
    }
}
