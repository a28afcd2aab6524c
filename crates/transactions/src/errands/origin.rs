//! Sending an errand, and learning what became of it.
//!
//! If the client was promised an ID, that transaction is *away* until the errand's end is known,
//! and nothing can abort it. It then gets a commit record of its own, which the client need not
//! wait for: until that is durable, the errand's receipt stands in for it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_model::waits::Cause;
use baton_model::{HashMap, LifeId};
use bytes::Bytes;
use futures::future::{Either, OptionFuture, select};

use super::cipher::Envelope;
use super::{Delivery, Dispatch, Stub};
use crate::commit::debts::Event;
use crate::commit::writers::{Phase, Writer};
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::spans::Writes;
use crate::watched::Watched;
use crate::{Connection, Error, Promises, Result};

/// The first cancel may have left before the errand did.
const CANCEL_AGAIN: Duration = Duration::from_millis(50);
const READ_AGAIN: Duration = Duration::from_millis(100);

/// The places for receipts that this life has at each home.
#[derive(Default)]
pub struct Places(Watched<HashMap<LifeId, AtHome>>);

#[derive(Default)]
struct AtHome {
    free: Vec<u32>,
    count: u32,
}

/// An errand that writes was sent, and this life ended before it learned the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeUnknown;

impl NodeState {
    /// `None` if the home is dead, so that none is taken after [`Self::finish_errands_to`].
    fn take_place(&self, home: LifeId) -> Option<u32> {
        let mut places = self.errands.places.0.lock();
        if self.life.view().fences(home) {
            return None;
        }
        let places = places.entry(home).or_default();
        Some(places.free.pop().unwrap_or_else(|| {
            places.count += 1;
            places.count - 1
        }))
    }

    fn free_place(&self, home: LifeId, place: u32) {
        self.errands.places.0.update(|places| {
            places.get_mut(&home).expect("it has a place there").free.push(place);
        });
    }

    pub(crate) fn busy_places(&self, home: LifeId) -> Vec<u32> {
        let places = self.errands.places.0.lock();
        let Some(AtHome { free, count }) = places.get(&home) else { return Vec::new() };
        (0..*count).filter(|place| !free.contains(place)).collect()
    }

    /// Waits until this life needs none of a dead home's receipts.
    pub(crate) async fn finish_errands_to(&self, home: LifeId) {
        let is_idle = |places: &AtHome| places.free.len() == places.count as usize;
        let forget = |places: &mut HashMap<LifeId, AtHome>| {
            places.get(&home).is_none_or(is_idle).then(|| drop(places.remove(&home)))
        };
        self.errands.places.0.until(forget).await;
    }

    async fn deliver(
        self: &Arc<Self>,
        home: LifeId,
        number: u64,
        dispatch: Dispatch,
        envelope: Option<Envelope>,
    ) -> Result<Delivery> {
        let (stub, key) = (dispatch.stub, envelope.as_ref().map(Envelope::key));
        let message = match envelope {
            Some(envelope) => Message::ErrandWithEnvelope(number, dispatch, envelope),
            None => Message::Errand(number, dispatch),
        };
        self.counters.errands.add_one();
        match self.call(home, number, &message).await? {
            Some(Answer::Errand(delivery)) => return Ok(delivery),
            Some(other) => unreachable!("sent an errand, and got {other:?}"),
            None => baton_host::rare!("errand: its home dies"),
        }
        let reply = match stub.filter(|_| !baton_host::planted!("errand-receipt-not-read")) {
            Some(stub) => Box::pin(self.await_receipt(home, stub.place, number)).await?,
            None => None,
        };
        Ok(match (reply, key) {
            // The receipt proves the commit, even if its reply can't be read.
            (Some(stored), Some(key)) => Delivery::Committed(key.open(stored).unwrap_or_default()),
            (Some(reply), None) => Delivery::Committed(reply),
            (None, _) => Delivery::Declined(Bytes::new()),
        })
    }

    /// A receipt that can't be read leaves the outcome unknown, so its client waits out an outage.
    async fn await_receipt(
        self: &Arc<Self>,
        home: LifeId,
        place: u32,
        number: u64,
    ) -> Result<Option<Bytes>> {
        loop {
            match self.read_receipt(home, place, number).await {
                Err(Error::Outage) => baton_host::sleep(READ_AGAIN).await,
                result => return result,
            }
        }
    }

    fn record_promise(self: &Arc<Self>, writer: Arc<Writer>, home: LifeId, place: u32) {
        let node = self.clone();
        self.life.spawn(async move {
            if node.pipeline.commit(writer, Writes::default()).await.is_ok() {
                node.free_place(home, place);
            }
        });
    }
}

impl Connection {
    /// Whether its transactions mean the same on another node, where its own locks would be a
    /// stranger's.
    pub fn may_send_errands(&self) -> bool {
        self.0.advisory.borrow().is_empty()
    }

    /// Has another node run a transaction for this connection, which has none open. A cancel
    /// or a timeout is passed on, but if it `writes`, the wait lasts until the outcome is known, and
    /// the future must be run to its end. The receipt goes to a place of the `promises`, if any.
    pub async fn send_errand(
        &self,
        home: LifeId,
        request: Bytes,
        writes: bool,
        promises: Option<&Promises>,
    ) -> Result<Delivery, OutcomeUnknown> {
        let (node, declined) = (self.node(), Delivery::Declined(Bytes::new()));
        let deliver = async |stub| {
            let number = node.unique_number();
            let envelope = (writes && !node.allows_clear_replies())
                .then(|| promises.and_then(Promises::envelope).unwrap_or_else(Envelope::random));
            let mut delivering =
                pin!(node.deliver(home, number, Dispatch { stub, request }, envelope));
            let delivering = async {
                if let Ok(delivery) = self.interruptible(&mut delivering).await {
                    return delivery;
                }
                loop {
                    baton_host::rare!("errand: it is cancelled");
                    node.tell(home, &Message::Cancel(number));
                    if !writes {
                        return Ok(Delivery::Declined(Bytes::new()));
                    }
                    if let Ok(delivery) = baton_host::timeout(CANCEL_AGAIN, &mut delivering).await {
                        return delivery;
                    }
                }
            };
            // The home's round trip makes the reply true. This one keeps a node that can't reach
            // storage from serving through the others, and costs no time.
            let confirmed = async {
                let (delivering, tick) = (pin!(delivering), pin!(node.pipeline.snapshot()));
                match select(tick, delivering).await {
                    Either::Left((ticked, delivering)) => ticked.and(Ok(delivering))?.await,
                    Either::Right((delivery, tick)) => {
                        match delivery.as_ref().map_err(Error::clone)? {
                            Delivery::Declined(_) => {}
                            Delivery::Read(_) => match self.interruptible(tick).await {
                                // It has stored nothing, so it is as if it had not been run.
                                Err(_) => return Ok(Delivery::Declined(Bytes::new())),
                                Ok(ticked) => drop(ticked?),
                            },
                            Delivery::Committed(_) => drop(tick.await?),
                        }
                        delivery
                    }
                }
            };
            node.life.until_ended(Cause::Errand.during(confirmed)).await?
        };
        if !writes {
            return Ok(deliver(None).await.unwrap_or(declined));
        }
        let own_place = OptionFuture::from(promises.map(Promises::place_for_errand));
        let Ok(own_place) = own_place.await.transpose() else { return Ok(declined) };
        let Some(place) = node.take_place(home).filter(|_| !node.life.is_ended()) else {
            return Ok(declined);
        };
        let promised = self.0.reserved.borrow().clone();
        let leaves = |writer: &Arc<Writer>| {
            baton_host::planted!("errand-promise-can-be-aborted")
                || writer.enter_if(|phase| phase == Phase::Running, Phase::Away)
        };
        if !promised.as_ref().is_none_or(leaves) {
            node.free_place(home, place);
            return Ok(declined);
        }
        let stub = Stub {
            place: own_place.unwrap_or(place),
            promised: promised.as_ref().map(|writer| writer.xid),
        };
        let sent = baton_host::now();
        let delivery = deliver(Some(stub)).await.map_err(|error| {
            // Only a later life of some node can now say what became of a promised ID.
            node.life.end(format_args!("it could not finish an errand: {error}"));
            OutcomeUnknown
        })?;
        match delivery {
            Delivery::Declined(_) => self.0.leaves.borrow_mut().queued_since = Some(sent),
            Delivery::Committed(_) => self.note(Event::CommitElsewhere),
            Delivery::Read(_) => {}
        }
        match (promised, &delivery) {
            (Some(writer), Delivery::Committed(_)) => {
                self.0.reserved.take();
                node.record_promise(writer, home, place);
            }
            (promised, _) => {
                promised
                    .map(|writer| writer.enter_if(|phase| phase == Phase::Away, Phase::Running));
                node.free_place(home, place);
            }
        }
        Ok(delivery)
    }
}
