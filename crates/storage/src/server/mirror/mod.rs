//! This server as one of a set: taking its seat, copying what it lacks, and repairing its blocks.
//!
//! A server on its own takes its seat in the same way, and has nobody to copy from.

mod blocks;
mod cut;
mod filling;
mod growth;
mod lineage;
mod logs;
mod lost_pages;
mod repair;
mod rivals;
mod salvage;
mod seating;
mod skew;
mod slow_sectors;
mod stuck;
mod survey;
mod survivor;
mod vouching;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_host::{Instant, now, until_true};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::control::Record;
use super::service::Service;
use crate::client::Fan;
use crate::protocol::{Answer, Purpose, Report, Summary};
use crate::seats::{Incarnation, MAX_MIRRORS, Seat, Seats};
use crate::{DiskUse, MirrorState};

pub use cut::Copied;
pub use lineage::Lineage;
pub use salvage::Dependencies;

/// How often a mirror compares itself with each of the others. It copies only what they had a period
/// ago, since anything newer is probably on its way from a node.
const PERIOD: Duration = Duration::from_millis(250);
/// A mirror is in sync while its last complete comparisons began at most this long ago.
const FRESH: Duration = Duration::from_secs(3);

/// What a folder remembers of its place in the set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Place {
    /// None while the folder is empty.
    pub database: Option<u64>,
    pub seat: Option<usize>,
    pub seats: Seats,
    /// The last incarnation that it announced, or was about to.
    pub claimed: Incarnation,
    /// Whether it holds all that its seat has ever confirmed.
    pub is_whole: bool,
    /// What anyone saw of an incarnation before this one has been, or is being, copied back.
    pub restored_in: Incarnation,
}

impl Place {
    /// None until its first claim has been answered.
    pub fn own_seat(&self) -> Option<&Seat> {
        self.seat.and_then(|seat| self.seats.get(seat))
    }

    fn has_only_seat(&self) -> bool {
        self.seat == Some(0) && self.seats.len() <= 1
    }

    pub fn needs_others(&self) -> bool {
        self.database.is_some() && !self.has_only_seat()
    }
}

#[derive(Default)]
pub struct Mirroring {
    /// Where the others reach this server.
    address: String,
    may_create: bool,
    /// Whether it answers ticks, reads and proposals. Before that it only takes writes.
    votes: AtomicBool,
    /// While it may be a copy, it talks to no address but those that the operator listed.
    is_displaced: AtomicBool,
    /// Where other mirrors have said that they are, since this one had older addresses for them.
    introduced: Mutex<[Option<String>; MAX_MIRRORS]>,
    /// It has found that its lone server's folder is to grow ([`growth`]).
    is_growing: AtomicBool,
    /// The claim with which this run has set out to add the third seat.
    first_claim: Mutex<Option<Incarnation>>,
    /// It has waited in vain for the members to vouch for its folder.
    is_unproven: AtomicBool,
    /// The three folders together lack something that one of them depends on.
    is_inconsistent: AtomicBool,
    /// The other mirrors that are not whole, and so have nothing for this one to copy.
    refusing: [AtomicBool; MAX_MIRRORS],
    /// Since when each other mirror has owed this one its list of writes, which it reads from its disk.
    asked_at: Mutex<[Option<Instant>; MAX_MIRRORS]>,
    vouchers: Mutex<vouching::Vouchers>,
    /// Counts the times that it had to give up its seat, and take it afresh.
    unseatings: AtomicU64,
    claiming: tokio::sync::Mutex<()>,
    pub logs: Passes,
    blocks: Passes,
    /// The view of [`Copied`], as it has been saved.
    pub saved_view: AtomicU32,
    /// When the pass began that [`Copied`] has its other fields from.
    blocks_copied_at: Mutex<Instant>,
    slow_sectors: slow_sectors::SlowSectors,
}

impl Mirroring {
    pub fn new(address: String, may_create: bool, is_displaced: bool) -> Self {
        Self { address, may_create, is_displaced: is_displaced.into(), ..Self::default() }
    }

    /// Whether this is the checksum of the address at which the others reach it.
    pub fn is_at(&self, digest: u32) -> bool {
        baton_model::checksum(self.address.as_bytes()) == digest
    }

    /// Has the next survey ask `address` too.
    pub fn introduce(&self, seat: usize, address: String) {
        if let Some(known) = self.introduced.lock().get_mut(seat) {
            *known = Some(address);
        }
    }

    pub fn is_displaced(&self) -> bool {
        self.is_displaced.load(SeqCst)
    }

    pub fn votes(&self) -> bool {
        self.votes.load(SeqCst)
    }
}

/// The progress of one kind of copying. A *pass* copies all that one other mirror had when it began.
#[derive(Default)]
pub struct Passes {
    /// Counts the requests for a pass without delay.
    demand: AtomicU64,
    from: Mutex<[Pass; MAX_MIRRORS]>,
    changed: Notify,
}

#[derive(Clone, Copy, Default)]
struct Pass {
    /// The demand and the time at the start of the last complete one.
    demand: u64,
    began: Option<Instant>,
    /// How far the next has got, if it compares all blocks.
    percent: Option<u8>,
}

impl Passes {
    /// Has passes begin now, and returns the demand that they meet.
    pub fn hurry(&self) -> u64 {
        let demand = self.demand.fetch_add(1, SeqCst) + 1;
        self.changed.notify_waiters();
        demand
    }

    /// Waits until all that these mirrors hold now has been copied.
    async fn complete(&self, seats: &[usize]) {
        let demand = self.hurry();
        let is_met = |&seat: &usize| self.from.lock()[seat].demand >= demand;
        until_true(&self.changed, || seats.iter().all(is_met)).await;
    }

    fn begin(&self) -> Pass {
        Pass { demand: self.demand.load(SeqCst), began: Some(now()), percent: None }
    }

    /// Waits for `period`, unless someone is in a hurry.
    async fn dawdle(&self, seat: usize, period: Duration) {
        let is_wanted = || self.demand.load(SeqCst) > self.from.lock()[seat].demand;
        let _ = baton_host::timeout(period, until_true(&self.changed, is_wanted)).await;
    }

    fn end(&self, seat: usize, pass: Pass) {
        self.from.lock()[seat] = pass;
        self.changed.notify_waiters();
    }

    fn is_fresh(&self, seat: usize) -> bool {
        self.from.lock()[seat].began.is_some_and(|began| began.elapsed() <= FRESH)
    }
}

impl Service {
    /// Starts the tasks that only a mirror with others needs.
    pub fn start_mirroring(self: &Arc<Self>, scrub_pause: Duration) {
        let service = self.clone();
        baton_host::spawn(self.clone().watch_for_epochs());
        baton_host::spawn_on(baton_host::workers() - 1, move || async move {
            let open = || Fan::open(None, &service.link, Purpose::Copying);
            let (for_logs, for_blocks) = (open(), open());
            for seat in 0..MAX_MIRRORS {
                baton_host::spawn(service.clone().follow_logs(for_logs.clone(), seat));
                baton_host::spawn(service.clone().follow_blocks(for_blocks.clone(), seat));
            }
            baton_host::spawn(service.clone().review_awaited_blocks(for_blocks.clone()));
            baton_host::spawn(service.clone().repair_blocks(for_blocks));
            baton_host::spawn(service.clone().retry_slow_sectors());
            service.blocks.clone().scrub(scrub_pause).await;
        });
    }

    pub fn is_whole(&self) -> bool {
        let record = self.record.lock();
        record.place.is_whole && !record.lineage.is_doubted && !record.lineage.is_forked
    }

    /// Whether it runs without `--mirrors`.
    fn is_alone(&self) -> bool {
        self.link.seeds.len() == 1
    }

    /// The seats of the other mirrors.
    fn others(&self) -> Vec<usize> {
        let own = self.record.lock().place.seat;
        (0..self.link.mirrors()).filter(|&seat| Some(seat) != own).collect()
    }

    async fn until_another_holds(&self, seat: usize) {
        until_true(&self.changed, || self.others().contains(&seat)).await;
    }

    pub fn report(&self) -> Report {
        // This is read first, so that the ID is at least as new as the decision.
        let has_decided = self.mirroring.is_growing.load(SeqCst);
        let (place, Lineage { epochs, moved_together, .. }, departed, origin, restarts) = {
            let Record { place, lineage, copied, origin, restarts, .. } = &*self.record.lock();
            (place.clone(), lineage.clone(), copied.departed, origin.clone(), restarts.clone())
        };
        let accepted = self.fence.read().newest().number;
        let (witnesses, rebuilt_in) = (self.link.witnesses(), self.record.lock().rebuilt_in);
        let seats = self.clients.lock().seats().clone();
        let (covered, is_cover_shared) = self.covers();
        let is_muted = self.link.known().is_muted;
        let may_be_forked = is_muted || self.record.lock().lineage.is_forked;
        Report {
            may_be_forked,
            database: place.database,
            origin,
            is_alone: self.is_alone(),
            is_undecided: !self.is_alone() && place.has_only_seat() && !has_decided,
            may_create: self.mirroring.may_create,
            first_map: self.first_map.clone(),
            is_displaced: self.mirroring.is_displaced(),
            moved_together,
            epochs,
            restarts,
            block_size: self.blocks.block_size(),
            seat: place.seat,
            seats,
            decree: self.decree(),
            accepted,
            holdings: self.holdings(),
            departed,
            covered,
            is_cover_shared,
            witness: self.witness(),
            history: self.history.clone(),
            witnesses,
            rebuilt_in,
            is_stuck: self.is_stuck(),
            is_whole: self.is_whole(),
            has_met_block_servers: self
                .decree()
                .map
                .iter()
                .all(|it| self.check_ins.has_met_all_of(it)),
            votes: self.mirroring.votes(),
            state: self.state(),
            disk_use: DiskUse {
                block_bytes: self.blocks.disk_use(),
                log_bytes: self.logs.disk_use(),
            },
            uptime: self.started.elapsed(),
            levels: self.link.levels,
        }
    }

    pub fn summarize(&self, known_decree: u64) -> Answer {
        let is_proven = self.is_proven();
        let seats = self.clients.lock().seats().clone();
        let decree = Some(self.decree()).filter(|decree| decree.number > known_decree);
        let (cursors, copied) = {
            let record = self.record.lock();
            (record.cursors, record.copied.view)
        };
        let logs = self.logs.extents();
        Answer::Summary(Box::new(Summary { seats, decree, logs, cursors, copied, is_proven }))
    }

    /// Whether its folder is known not to be an older one, or has been cut to a consistent state.
    fn is_proven(&self) -> bool {
        self.mirroring.votes() && !self.awaits_cut()
    }

    fn state(&self) -> MirrorState {
        let Mirroring { logs, blocks, refusing, .. } = &self.mirroring;
        let mut others = self.others();
        others.retain(|&seat| self.agreement.lanes()[seat].is_connected());
        // One whose disk hangs is as good as absent, provided that there is another to compare with.
        let asked_at = *self.mirroring.asked_at.lock();
        let answers = |&seat: &usize| asked_at[seat].is_none_or(|at| at.elapsed() <= FRESH);
        if others.iter().any(|seat| answers(seat) && !refusing[*seat].load(SeqCst)) {
            others.retain(answers);
        }
        let is_fresh = |&seat: &usize| {
            logs.is_fresh(seat) && blocks.is_fresh(seat) || refusing[seat].load(SeqCst)
        };
        let percent = |&seat: &usize| match blocks.from.lock()[seat] {
            Pass { percent: Some(percent), .. } => percent,
            Pass { began, .. } => u8::from(began.is_some()) * 99,
        };
        let percent = others.iter().map(percent).min().unwrap_or(0);
        let is_seated = self.clients.lock().is_seated();
        let is_forked = self.record.lock().lineage.is_forked;
        let has_all_blocks = self.is_alone() || self.record.lock().awaited_blocks.is_empty();
        let is_current = self.mirroring.votes() && has_all_blocks && others.iter().all(is_fresh);
        if is_forked {
            MirrorState::Forked
        } else if is_current && self.is_fit_to_go_on_alone() {
            MirrorState::InSync
        } else if self.mirroring.is_unproven.load(SeqCst) {
            MirrorState::Unproven
        } else if self.mirroring.is_inconsistent.load(SeqCst) {
            MirrorState::Inconsistent
        } else if self.is_whole() && is_seated {
            MirrorState::CatchingUp { percent }
        } else if !self.is_whole() && !others.is_empty() {
            MirrorState::Rebuilding { percent }
        } else {
            MirrorState::Waiting
        }
    }
}
