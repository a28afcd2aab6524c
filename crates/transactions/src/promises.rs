//! Promises: how a session's commit, and its reply, are found from another node.
//!
//! A session behind a proxy names the ID of each commit beforehand, and the commit keeps its reply in
//! a receipt. The session has two places for receipts, which are the same on its own node and at each
//! home of its errands. A receipt replaces an earlier one, which the proxy no longer needs by then.
//!
//! The ID's outcome alone decides (rule 19), so a missing receipt never means an abort.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_host::Instant;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::commit::outcomes::Verdict;
use crate::commit::writers::{Phase, Writer};
use crate::errands::cipher::{Envelope, Envelopes, ReceiptKey};
use crate::errands::receipts::FIRST_SESSION_PLACE;
use crate::{Connection, Error, Result, Status, Transaction, Xid};

/// How long a place stays unused after its session has ended, since that may yet be resumed.
const QUARANTINE: Duration = Duration::from_secs(60);

/// The ID of the last errand that was given each of a session's two places.
type LastErrands = [Option<Arc<Writer>>; 2];

/// One life's places for the receipts of its sessions.
#[derive(Default)]
pub struct SessionPlaces(Mutex<Unused>);

#[derive(Default)]
struct Unused {
    /// Oldest first.
    freed: VecDeque<(Instant, u32, LastErrands)>,
    /// How many have ever been used.
    count: u32,
}

impl SessionPlaces {
    fn take(&self) -> (u32, LastErrands) {
        let mut unused = self.0.lock();
        if let Some((_, place, errands)) =
            unused.freed.pop_front_if(|it| it.0.elapsed() > QUARANTINE)
        {
            return (place, errands);
        }
        unused.count += 1;
        (FIRST_SESSION_PLACE + 2 * (unused.count - 1), LastErrands::default())
    }
}

/// What one connection has promised its proxy.
pub struct Promises {
    connection: Connection,
    place: u32,
    last: RefCell<Option<Arc<Writer>>>,
    errands: RefCell<LastErrands>,
    envelopes: Option<Envelopes>,
}

/// What became of a promised ID.
#[derive(Debug, PartialEq, Eq)]
pub enum Settlement {
    /// With the reply in its receipt, if that is still kept.
    Committed(Option<Bytes>),
    Aborted,
}

impl Promises {
    pub fn new(connection: &Connection) -> Self {
        let (place, errands) = connection.node().errands.session_places.take();
        Self {
            connection: connection.clone(),
            place,
            last: RefCell::default(),
            errands: errands.into(),
            envelopes: None,
        }
    }

    /// Later receipts can be read only with this key.
    pub fn encrypt_with(&mut self, key: ReceiptKey) {
        self.envelopes = Some(Envelopes::new(key));
    }

    pub(crate) fn envelope(&self) -> Option<Envelope> {
        self.envelopes.as_ref().map(Envelopes::next)
    }

    /// What [`Connection::settle`] needs to find this session's receipts.
    pub fn place(&self) -> u32 {
        self.place
    }

    /// Promises the ID of the next commit, which is that of the open transaction if it has one.
    pub fn promise(&self, open: Option<&Transaction>) -> Xid {
        let own = open.and_then(Transaction::writer_if_assigned).cloned();
        let next = own.unwrap_or_else(|| {
            let spare = self.connection.reserve();
            self.connection.0.session.spare_xid.store(spare.xid.0, Relaxed);
            spare
        });
        self.last.borrow_mut().insert(next).xid
    }

    /// Whether the last promised ID has committed, or is sure to unless the life ends.
    pub fn has_committed(&self) -> bool {
        self.last.borrow().as_ref().is_some_and(|writer| {
            !matches!(writer.phase(), Phase::Running | Phase::Ended(Verdict::Aborted))
        })
    }

    /// The place for the receipt of the next errand. An earlier receipt may still stand in for its
    /// ID's commit record (rule 19), and if both do, this waits.
    pub(crate) async fn place_for_errand(&self) -> Result<u32> {
        loop {
            let errands = self.errands.borrow().clone();
            if let Some(at) = errands.iter().position(|it| !is_being_recorded(it)) {
                self.errands.borrow_mut()[at] = Some(self.connection.reserve());
                return Ok(self.place + at as u32);
            }
            let older = errands.into_iter().flatten().min_by_key(|it| it.xid).expect("it has two");
            let recorded =
                older.progress.until(|it| matches!(it.phase, Phase::Ended(_)).then_some(()));
            self.connection.interruptible(recorded).await?;
        }
    }

    /// An ID that was promised long ago may lie in an outcome block that has left the cache, and all
    /// of the node's commits would wait for that block behind its own.
    pub async fn fetch_outcome_block(&self, xid: Xid) -> Result<()> {
        let fetching = self.connection.node().fetch_outcome_block(xid);
        self.connection.interruptible(fetching).await?
    }

    /// Call this just before the commit. On a full disk it keeps nothing, since the commit may be the
    /// one that makes room.
    pub async fn keep_reply(&self, transaction: &Transaction, reply: &[u8]) -> Result<()> {
        let node = self.connection.node();
        if node.cache.is_disk_full() {
            return Ok(());
        }
        let stored = match self.envelope() {
            _ if node.allows_clear_replies() => reply.to_vec(),
            Some(envelope) => envelope.enclose(reply),
            // The proxy has no ticket yet, so nobody could ask for the reply.
            None => return Ok(()),
        };
        match self
            .connection
            .interruptible(node.keep_reply(transaction, self.place, &stored))
            .await?
        {
            Err(Error::DiskFull) => Ok(()),
            kept => kept,
        }
    }
}

fn is_being_recorded(errand: &Option<Arc<Writer>>) -> bool {
    errand.as_ref().is_some_and(|it| !matches!(it.phase(), Phase::Running | Phase::Ended(_)))
        && !baton_host::planted!("proxy-errand-receipt-replaced-early")
}

impl Drop for Promises {
    fn drop(&mut self) {
        let mut unused = self.connection.node().errands.session_places.0.lock();
        unused.freed.push_back((baton_host::now(), self.place, self.errands.take()));
    }
}

impl Connection {
    /// Settles an ID that a session had promised, which has ended since.
    pub async fn settle(&self, xid: Xid, place: u32, key: &ReceiptKey) -> Result<Settlement> {
        match self.outcome_sparing_others(xid).await {
            Ok(Status::Committed) => {}
            // It was issued before it was promised, so it is of a history that storage has lost.
            Ok(_) | Err(crate::Error::FutureXid(_)) => return Ok(Settlement::Aborted),
            Err(error) => return Err(error),
        }
        let stored = self.node().find_reply(xid, place).await?;
        Ok(Settlement::Committed(stored.and_then(|stored| key.open(stored))))
    }
}
