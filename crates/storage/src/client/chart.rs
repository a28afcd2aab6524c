//! What all of one client's connections know of the block servers: the newest map, and who is in trouble.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use baton_host::{Instant, now, planted, until_true};
use baton_model::{BlockId, Slot};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::hedging::Hedging;
use super::laggards::Laggards;
use crate::map::{Awaited, ExtentSize, Map, MapServer, ServerId, Team};
use crate::seats::{Incarnation, MAX_MIRRORS};

/// For how long requests wait for a team that has no majority. That outlasts a server's restart, and ends
/// before every client of a busy cluster has met the team.
const GRACE: Duration = Duration::from_millis(1500);
/// A trouble that nobody has seen for this long is over.
const MEMORY: Duration = Duration::from_millis(600);
/// With more servers than this for each copy, a node's requests would each have a packet of their own.
const FEW_SERVERS: usize = 8;
/// A paced connection rests this long after each write, for each of the further ones. So a node's pages leave
/// in about a thousand packets a second.
const PACE_PER_SERVER: Duration = Duration::from_millis(1);
const LONGEST_PACE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Chart {
    /// The map's, so that an operation takes no shared lock. Zero if there is none.
    number: AtomicU64,
    /// How many servers the map has, for the same reason.
    servers: AtomicUsize,
    /// How many it has for each copy, past the first few.
    crowd: AtomicUsize,
    /// The slot of this process's life plus one, or zero.
    slot: AtomicUsize,
    layout: Mutex<Option<Arc<Layout>>>,
    changed: Notify,
    pub hedging: Hedging,
    pub laggards: Laggards,
}

/// One map, with the state of each of its servers and teams.
pub struct Layout {
    pub map: Arc<Map>,
    pub servers: Vec<Arc<KnownServer>>,
    pub teams: Vec<Arc<KnownTeam>>,
}

/// One run of a block server.
pub struct KnownServer {
    pub id: ServerId,
    pub address: String,
    pub incarnation: Incarnation,
    is_late: AtomicBool,
    pub is_disk_full: AtomicBool,
}

/// One team of one map.
pub struct KnownTeam {
    pub map: u64,
    /// In the order of their zones.
    pub voters: Vec<Arc<KnownServer>>,
    /// For each of the voters.
    pub awaited: Vec<Option<Awaited>>,
    pub are_complete: Vec<bool>,
    pub seats: usize,
    pub destination: Destination,
    /// From when until when it has been seen without a majority.
    trouble: Mutex<Option<Range<Instant>>>,
    /// When a reservation last waited for it in vain.
    hung_at: Mutex<Option<Instant>>,
}

/// Names the servers that a block is written to. The default is the root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Destination([Option<ServerId>; MAX_MIRRORS]);

impl Chart {
    pub fn number(&self) -> u64 {
        self.number.load(SeqCst)
    }

    pub fn servers(&self) -> usize {
        self.servers.load(Relaxed)
    }

    /// Whether packets, and not bytes, bound the rate of requests (journal/two-terabytes.md).
    pub fn is_crowded(&self) -> bool {
        self.crowd.load(Relaxed) > 0
    }

    /// For how long the messages that no client waits for should gather.
    pub fn pace(&self) -> Duration {
        LONGEST_PACE.min(PACE_PER_SERVER * self.crowd.load(Relaxed) as u32)
    }

    pub fn set_slot(&self, slot: Slot) {
        self.slot.store(usize::from(slot.0) + 1, Relaxed);
    }

    /// Picks the voter that is asked first. A few servers each take a share of the blocks, which keeps their
    /// caches from holding the same pages. Among many, each node keeps to one zone, so that three times as
    /// many of its requests can share a packet.
    pub fn first_choice(&self, block: BlockId) -> usize {
        let slot = self.slot.load(Relaxed);
        if slot > 0 && self.is_crowded() { slot } else { block.0 as usize }
    }

    pub fn still_has(&self, awaited: Awaited) -> bool {
        self.layout().is_some_and(|layout| layout.map.awaited(awaited.server) == Some(awaited))
    }

    pub fn layout(&self) -> Option<Arc<Layout>> {
        (self.number() > 0).then(|| self.layout.lock().clone())?
    }

    pub async fn until_number(&self, least: u64) {
        if self.number() < least {
            until_true(&self.changed, || self.number() >= least).await;
        }
    }

    /// Cuts a range so that each part has one team, or lies on the root.
    pub fn by_extent(&self, Range { mut start, end }: Range<BlockId>) -> Vec<Range<BlockId>> {
        let (size, mut parts) = (self.layout().map(|it| it.map.extent_size), Vec::new());
        while start < end {
            let is_cut =
                |size: &ExtentSize| size.extent_of(start) == 0 || size.slice_of(start).is_some();
            let cut = size.filter(is_cut).map(|size| size.blocks_of(size.extent_of(start)).end);
            let stop = cut.map_or(end, |cut| cut.min(end));
            parts.push(std::mem::replace(&mut start, stop)..stop);
        }
        parts
    }

    pub fn learn(&self, map: &Arc<Map>) {
        let mut layout = self.layout.lock();
        if map.number > self.number() {
            *layout = Some(Arc::new(Layout::new(map, layout.as_deref())));
            self.servers.store(map.present().count(), Relaxed);
            self.crowd.store((self.servers() / map.copies).saturating_sub(FEW_SERVERS), Relaxed);
            self.number.store(map.number, SeqCst);
            self.changed.notify_waiters();
        }
    }
}

impl Layout {
    fn new(map: &Arc<Map>, last: Option<&Self>) -> Self {
        let server = |id: ServerId| {
            let MapServer { address, incarnation, .. } = map.server(id).clone();
            let known = last.and_then(|last| last.servers.get(usize::from(id.0)));
            known.filter(|known| known.incarnation == incarnation).cloned().unwrap_or_else(|| {
                let (is_late, is_disk_full) = Default::default();
                Arc::new(KnownServer { id, address, incarnation, is_late, is_disk_full })
            })
        };
        let servers = Vec::from_iter((0..map.servers.len() as u16).map(ServerId).map(server));
        let earlier = last.iter().flat_map(|last| &last.teams);
        let troubles: BTreeMap<_, _> =
            earlier.filter_map(|it| Some((it.destination, it.trouble.lock().clone()?))).collect();
        let is_complete =
            |&id: &ServerId| map.server(id).is_complete || planted!("any-server-is-read-alone");
        let team = |team: &Team| {
            let destination =
                Destination(std::array::from_fn(|seat| team.seats.get(seat).copied()));
            let mut voters = Vec::from_iter(team.voters());
            voters.sort_by_key(|&id| &map.server(id).zone);
            Arc::new(KnownTeam {
                map: map.number,
                voters: voters.iter().map(|id| servers[usize::from(id.0)].clone()).collect(),
                awaited: voters.iter().map(|&id| map.awaited(id)).collect(),
                are_complete: voters.iter().map(is_complete).collect(),
                seats: team.seats.len(),
                destination,
                trouble: Mutex::new(troubles.get(&destination).cloned()),
                hung_at: Mutex::default(),
            })
        };
        Self { map: map.clone(), teams: map.teams.iter().map(team).collect(), servers }
    }

    /// The index of the block's team. None if the root has it, as it has all until the slices are dealt.
    pub fn team_of(&self, block: BlockId) -> Option<usize> {
        self.map.slices.get(usize::from(self.map.slice_of(block)?.0)).map(|&team| team.into())
    }
}

impl KnownServer {
    /// Whether a read has gone on without it, and nothing has come from it since.
    pub fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    pub fn set_late(&self, is_late: bool) {
        if self.is_late() != is_late {
            self.is_late.store(is_late, Relaxed);
        }
    }
}

impl KnownTeam {
    pub fn quorum(&self) -> usize {
        crate::seats::quorum(self.seats)
    }

    pub fn has_majority(&self, counts: impl Fn(&KnownServer) -> bool) -> bool {
        self.voters.iter().filter(|voter| counts(voter)).count() >= self.quorum()
    }

    pub fn note_trouble(&self) {
        let (mut trouble, now) = (self.trouble.lock(), now());
        let lasting = trouble.take().filter(|seen| now - seen.end < MEMORY);
        *trouble = Some(lasting.map_or(now, |seen| seen.start)..now);
    }

    pub fn note_hang(&self) {
        *self.hung_at.lock() = Some(now());
    }

    pub fn has_just_hung(&self) -> bool {
        self.hung_at.lock().is_some_and(|at| at.elapsed() < MEMORY)
    }

    /// Whether its trouble has outlasted the grace.
    pub fn is_out(&self) -> bool {
        let is_out =
            |seen: &Range<Instant>| seen.end - seen.start >= GRACE && seen.end.elapsed() < MEMORY;
        self.trouble.lock().as_ref().is_some_and(is_out)
    }
}
