//! This life's transactions that have an ID and have not ended, and a cache of final outcomes.

use std::sync::{Arc, OnceLock};

use baton_model::{HashMap, Timestamp};
use parking_lot::Mutex;

use crate::Xid;
use crate::commit::outcomes::Verdict;
use crate::commit::pipeline::Ticket;
use crate::commit::status::Report;
use crate::session::SessionId;
use crate::watched::Watched;

const SHARDS: u64 = 64;
/// With the pauses between them, this many looks take about 100 us.
const SPINS: usize = 100;

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Running,
    /// Another node is running it as an errand, and may commit it at any moment.
    Away,
    /// A serializable transaction is re-checking its reads, at this timestamp once it has one.
    Certifying(Option<Timestamp>),
    /// It has a place in the log, and will commit unless the life ends. Its locks are free for
    /// local transactions, which commit after it (rule 18).
    Queued(Ticket, Option<Timestamp>),
    /// Its commit record has been appended, and may not be durable yet.
    Logged(Timestamp),
    Ended(Verdict),
}

#[derive(Clone, Copy)]
pub struct Progress {
    pub phase: Phase,
    /// Counts the times that it has let go of some locks and run on.
    pub releases: u64,
    /// Its worker, if it is dashing to its commit.
    pub dashing_on: Option<usize>,
}

impl Progress {
    pub fn as_open(self) -> Report {
        Report::Open { releases: self.releases, is_dashing: self.dashing_on.is_some() }
    }
}

/// What other transactions can see of one that has an ID.
pub struct Writer {
    pub xid: Xid,
    pub session: SessionId,
    /// It only holds a lock for its session, and will never commit.
    pub is_holder: bool,
    /// The holders of the advisory locks that its transaction took before it had this ID.
    pub holders: OnceLock<Vec<Arc<Writer>>>,
    pub progress: Watched<Progress>,
}

impl Writer {
    pub fn phase(&self) -> Phase {
        self.progress.lock().phase
    }

    pub fn enter(&self, phase: Phase) {
        self.progress.update(|progress| progress.phase = phase);
    }

    /// Changes the phase if `may` allows it, and says whether it did.
    pub fn enter_if(&self, may: impl FnOnce(Phase) -> bool, phase: Phase) -> bool {
        self.progress
            .update(|progress| may(progress.phase).then(|| progress.phase = phase).is_some())
    }

    /// If it is dashing on another thread, waits for its commit without sleeping, and says whether
    /// that came. A sleeper would wake only after all its worker's other tasks, with its own locks
    /// held meanwhile.
    pub fn outspin(&self) -> bool {
        let has_let_go = |_| {
            (0..32).for_each(|_| std::hint::spin_loop());
            self.phase() != Phase::Running
        };
        let dashing_on = self.progress.lock().dashing_on;
        dashing_on.is_some_and(|worker| worker != baton_host::worker())
            && (0..SPINS).any(has_let_go)
    }

    /// Has those who wait for it look at their rows again. Call it after the rows have changed.
    pub fn release_some(&self) {
        self.progress.update(|progress| progress.releases += 1);
    }
}

pub struct Writers {
    /// This life's first ID. The lower ones are never issued, and count as aborted.
    pub first: Xid,
    /// Held until the new writer is listed, so that an issued ID that isn't listed has ended.
    next_serial: Mutex<u64>,
    shards: Vec<Mutex<Shard>>,
}

struct Shard {
    active: HashMap<Xid, Arc<Writer>>,
    /// Of any life. Each ID has one place, which a later one may take.
    verdicts: Vec<Option<(Xid, Verdict)>>,
}

impl Shard {
    fn place(&mut self, xid: Xid) -> &mut Option<(Xid, Verdict)> {
        let spread = u64::from(xid.life().0).wrapping_mul(0x9E37_79B9) + xid.serial() / SHARDS;
        let places = self.verdicts.len();
        &mut self.verdicts[spread as usize % places]
    }
}

impl Writers {
    pub fn new(first: Xid, cached_verdicts: usize) -> Self {
        let verdicts = vec![None; cached_verdicts.div_ceil(SHARDS as usize)];
        let shard =
            |_| Mutex::new(Shard { active: HashMap::default(), verdicts: verdicts.clone() });
        Self {
            first,
            next_serial: Mutex::new(first.serial()),
            shards: (0..SHARDS).map(shard).collect(),
        }
    }

    fn shard(&self, xid: Xid) -> parking_lot::MutexGuard<'_, Shard> {
        self.shards[(xid.0 % SHARDS) as usize].lock()
    }

    pub fn begin(&self, session: SessionId) -> Arc<Writer> {
        self.begin_as(session, false)
    }

    pub fn begin_holder(&self, session: SessionId) -> Arc<Writer> {
        self.begin_as(session, true)
    }

    fn begin_as(&self, session: SessionId, is_holder: bool) -> Arc<Writer> {
        let progress =
            Watched::new(Progress { phase: Phase::Running, releases: 0, dashing_on: None });
        let holders = OnceLock::new();
        let mut writer = Arc::new(Writer { xid: Xid(0), session, is_holder, holders, progress });
        let mut next = self.next_serial.lock();
        Arc::get_mut(&mut writer).expect("not shared yet").xid = Xid::new(self.first.life(), *next);
        self.shard(writer.xid).active.insert(writer.xid, writer.clone());
        *next += 1;
        writer
    }

    /// The serial number of this life's next ID.
    pub fn issued(&self) -> u64 {
        *self.next_serial.lock()
    }

    pub fn has_issued(&self, xid: Xid) -> bool {
        xid.serial() < self.issued()
    }

    pub fn get(&self, xid: Xid) -> Option<Arc<Writer>> {
        self.shard(xid).active.get(&xid).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Writer>> {
        let active = |shard: &Mutex<Shard>| Vec::from_iter(shard.lock().active.values().cloned());
        self.shards.iter().flat_map(active).collect()
    }

    /// The phase of any transaction, as far as this node's memory tells.
    pub fn phase(&self, xid: Xid) -> Option<Phase> {
        let mut shard = self.shard(xid);
        match *shard.place(xid) {
            Some((known, verdict)) if known == xid => Some(Phase::Ended(verdict)),
            _ => shard.active.get(&xid).map(|writer| writer.phase()),
        }
    }

    pub fn remember(&self, xid: Xid, verdict: Verdict) {
        let mut shard = self.shard(xid);
        shard.active.remove(&xid);
        *shard.place(xid) = Some((xid, verdict));
    }

    /// Aborts a transaction unless it has a place in the log.
    pub fn abort(&self, writer: &Writer) {
        let abortable = |phase| matches!(phase, Phase::Running | Phase::Certifying(_));
        if writer.enter_if(abortable, Phase::Ended(Verdict::Aborted)) {
            self.remember(writer.xid, Verdict::Aborted);
            writer.holders.get().into_iter().flatten().for_each(|holder| self.abort(holder));
        }
    }
}
