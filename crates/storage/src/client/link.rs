//! What all of one client's connections share: how to reach each mirror, and what they have said.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, SystemTime};

use baton_model::{Levels, LifeId, WrongLevel};
use baton_wire::{Path, Receiver, Secret, Sender, WireError, test_path};
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::chart::{Chart, KnownServer, KnownTeam};
use super::hedging::Hedging;
use crate::Fingerprint;
use crate::agreement::Decree;
use crate::check_in::Dispute;
use crate::epoch::Epoch;
use crate::history::{Run, Witness, Witnesses};
use crate::origin::Origin;
use crate::protocol::{
    Greeting, Hello, Opening, Purpose, Refusal, Report, Request, Voucher, protocol,
};
use crate::restarts::Restarts;
use crate::seats::{Incarnation, MAX_MIRRORS, Seats, quorum};
use crate::{ClusterTime, Joiner, Roster, VectorClock};

/// Short enough that an attempt made during a partition does not outlast it by much.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("the server did not answer in time")]
    TimedOut,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the server has no seat yet, and is waiting for the other mirrors; its log says why")]
    Empty,
    #[error(
        "the servers at {0} and {1} hold different databases; give --storage only one's addresses"
    )]
    Mixture(String, String),
    #[error(transparent)]
    WrongLevel(#[from] WrongLevel),
}

impl ConnectError {
    /// Whether an operator must act before another attempt can succeed.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Wire(error) => error.is_permanent(),
            Self::TimedOut
            | Self::Empty
            | Self::Refused(Refusal::NotSeated | Refusal::Grown(_)) => false,
            Self::Refused(Refusal::WrongFolder(_) | Refusal::LeftBehind)
            | Self::Mixture(..)
            | Self::WrongLevel(_) => true,
        }
    }
}

pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
    /// The server, as it was when it greeted.
    pub witness: Witness,
}

pub struct Link {
    /// The addresses that the operator gave.
    pub seeds: Vec<String>,
    secret: Secret,
    /// What this process supports.
    pub levels: Levels,
    known: Mutex<Known>,
    /// Copies of what every operation needs, so that it takes no lock. Zero is a missing seat.
    incarnations: [AtomicU64; MAX_MIRRORS],
    disks_full: [AtomicBool; MAX_MIRRORS],
    /// The seat that was last the first to answer.
    fastest: AtomicUsize,
    pub hedging: Hedging,
    pub chart: Chart,
    pub vector_clock: VectorClock,
    pub time: ClusterTime,
    pub time_measured: Notify,
    pub seats_changed: Notify,
    pub roster_changed: Notify,
}

#[derive(Default)]
pub struct Known {
    pub database: u64,
    /// The ID that the database had before it grew to mirrors, or else the same.
    pub first_database: u64,
    /// On a client, those of the set as it first found it.
    pub restarts: Restarts,
    /// On a mirror, the digest of its epochs.
    pub epochs: u64,
    /// A mirror has no connection with the others until it has found that its folder is of their history,
    /// since its witnesses would otherwise have sound folders doubted.
    pub is_muted: bool,
    /// A mirror that the others can restart without connects only to these, and takes no connection
    /// from any. It has found them voting, and has saved their notes ([`crate::restarts`]).
    pub sources: Option<Vec<(Run, Incarnation)>>,
    /// On a block server, its folder, once the witnesses cover what that has seen.
    pub folder: Option<u64>,
    /// On a block server, the mirrors' runs that it has found not to have gone back.
    pub trusted: Fingerprint,
    /// On a backup's client, when a lone server last said that its folder was made.
    pub made_at: Option<SystemTime>,
    pub block_size: usize,
    pub seats: Seats,
    pub mirrors: [KnownMirror; MAX_MIRRORS],
    pub decree: Arc<Decree>,
    pub roster: Roster,
    pub joiner: Option<Joiner>,
    /// The lives that this process has run, and that may be members.
    pub lives: Vec<LifeId>,
    /// The one that heartbeats speak for. It has not ended.
    pub life: Option<LifeId>,
}

impl Known {
    /// Takes the IDs of a folder.
    pub fn identify(&mut self, database: Option<u64>, origin: Option<&Origin>) {
        self.database = database.unwrap_or_default();
        self.first_database = origin.map_or(self.database, |origin| origin.database);
    }

    /// Whether a majority of the root has gone on without this block server's folder.
    pub fn is_left_behind(&self) -> bool {
        self.mirrors.iter().filter(|it| it.has_left_us).count() >= quorum(self.seats.len())
    }

    /// If both others agree with this folder, it is that mirror which is older, and must be told so.
    fn is_alone_in_leaving_us(&self, seat: usize) -> bool {
        let agrees =
            |it: &&KnownMirror| it.met.is_some() && it.trouble.is_none() && !it.has_left_us;
        // Mirrors that have all restarted take each other's word, so their greetings alone prove nothing.
        self.mirrors[seat].has_left_us
            && self.trusted == Fingerprint(self.mirrors.each_ref().map(|it| Some(it.met?.run)))
            && self.mirrors.iter().filter(agrees).count() == MAX_MIRRORS - 1
    }

    pub fn voucher(&self) -> Voucher {
        Voucher { lives: self.lives.clone(), decree: self.decree.number }
    }
}

#[derive(Default)]
pub struct KnownMirror {
    /// Where it last answered.
    pub reached_at: Option<String>,
    /// The most that is known of the seat, which may come from a folder or from another process.
    pub witness: Option<Witness>,
    /// What this process has seen for itself. A copy of a folder has its original's saved witnesses, so
    /// only this shows which database the process belongs to.
    pub met: Option<Witness>,
    /// Those who ask it to join, and the number of the decree that it had when it said so.
    pub joiners: Vec<Joiner>,
    decree: u64,
    pub trouble: Option<String>,
    /// Whether `trouble` is one that an operator must see to.
    is_refused: bool,
    /// Whether its last greeting was [`Refusal::LeftBehind`].
    has_left_us: bool,
    /// Set while it refuses this program as too old.
    pub outdated: Option<WrongLevel>,
}

impl KnownMirror {
    fn learn(&mut self, witness: &Witness) {
        self.witness.get_or_insert(*witness).update(witness);
    }

    fn meet(&mut self, witness: &Witness) {
        self.learn(witness);
        self.met.get_or_insert(*witness).update(witness);
    }
}

impl Link {
    pub fn new(seeds: Vec<String>, secret: &Secret) -> Self {
        let levels = Levels::ours();
        Self {
            seeds,
            secret: secret.clone(),
            levels,
            known: Mutex::default(),
            incarnations: Default::default(),
            disks_full: Default::default(),
            fastest: AtomicUsize::new(0),
            hedging: Hedging::default(),
            chart: Chart::default(),
            vector_clock: VectorClock::default(),
            time: ClusterTime::default(),
            time_measured: Notify::new(),
            seats_changed: Notify::new(),
            roster_changed: Notify::new(),
        }
    }

    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock()
    }

    pub fn incarnation(&self, seat: usize) -> Incarnation {
        Incarnation(self.incarnations[seat].load(SeqCst))
    }

    /// How many seats the set has.
    pub fn mirrors(&self) -> usize {
        self.incarnations.iter().take_while(|incarnation| incarnation.load(SeqCst) > 0).count()
    }

    pub fn fastest(&self) -> usize {
        self.fastest.load(Relaxed)
    }

    pub fn answered_first(&self, seat: usize) {
        if self.fastest() != seat {
            self.fastest.store(seat, Relaxed);
        }
    }

    /// Whether too few mirrors have room to make a majority.
    pub fn is_disk_full(&self) -> bool {
        let (mirrors, full) = (self.mirrors(), self.disks_full.iter().filter(|f| f.load(Relaxed)));
        full.count() > mirrors - quorum(mirrors)
    }

    pub fn set_disk_full(&self, seat: usize, is_full: bool) {
        self.disks_full[seat].store(is_full, Relaxed);
    }

    /// The addresses at which a seat's holder may be, the likeliest first.
    pub fn addresses(&self, seat: usize) -> Vec<String> {
        let Known { seats, mirrors, .. } = &*self.known();
        // A server on its own knows only what it listens on, which others may be unable to dial.
        let announced = seats.get(seat).filter(|_| seats.len() > 1).map(|seat| &seat.address);
        let is_anothers = |address: &String| {
            let mut reached = mirrors.iter().map(|mirror| mirror.reached_at.as_ref());
            reached.position(|at| at == Some(address)).is_some_and(|other| other != seat)
        };
        let seeds = self.seeds.iter().filter(|address| !is_anothers(address));
        let mut addresses = Vec::new();
        for address in mirrors[seat].reached_at.iter().chain(announced).chain(seeds) {
            if !addresses.contains(address) {
                addresses.push(address.clone());
            }
        }
        addresses
    }

    /// Asks the server at `address` about itself.
    pub async fn survey(&self, address: &str) -> Result<Report, ConnectError> {
        self.ask_once(address, &Hello::Survey).await
    }

    /// Has the server at `address` enter an epoch.
    pub async fn announce(&self, address: &str, epoch: &Epoch) -> Result<Report, ConnectError> {
        let database = self.known().database;
        self.ask_once(address, &Hello::Enter(database, Box::new(epoch.clone()))).await
    }

    /// Tells the server at `address` where the holder of a seat is.
    pub async fn introduce(
        &self,
        address: &str,
        seat: usize,
        at: &str,
    ) -> Result<Report, ConnectError> {
        let database = self.known().database;
        self.ask_once(address, &Hello::Introduce(database, seat, at.to_owned())).await
    }

    /// Asks the server at `address` when its folder was made. None if it can't say.
    pub async fn ask_when_made(&self, address: &str) -> Result<Option<SystemTime>, ConnectError> {
        self.ask_about(address, &Hello::MadeAt).await
    }

    /// Asks the server at `address` how full its disk is. None if it can't say.
    pub async fn ask_for_room(&self, address: &str) -> Result<Option<crate::Room>, ConnectError> {
        self.ask_about(address, &Hello::Room).await
    }

    /// Tells the mirror at `address` that it is an older copy, unless its release can't be told.
    pub async fn dispute(&self, address: &str, dispute: Dispute) -> Result<(), ConnectError> {
        in_time(async {
            let (sender, mut receiver) =
                baton_wire::connect(address, &self.secret, protocol(self.levels)).await?;
            if receiver.levels.newest >= baton_model::Level::FOURTH {
                sender.send(&Hello::Dispute(dispute.into()));
                receiver.recv::<Report>().await?;
            }
            Ok(())
        })
        .await
    }

    async fn ask_about<T: serde::de::DeserializeOwned>(
        &self,
        address: &str,
        hello: &Hello,
    ) -> Result<Option<T>, ConnectError> {
        in_time(async {
            let (sender, mut receiver) =
                baton_wire::connect(address, &self.secret, protocol(self.levels)).await?;
            sender.send(hello);
            Ok(receiver.recv().await?)
        })
        .await
    }

    async fn ask_once(&self, address: &str, hello: &Hello) -> Result<Report, ConnectError> {
        in_time(async {
            let (sender, mut receiver) =
                baton_wire::connect(address, &self.secret, protocol(self.levels)).await?;
            sender.send(hello);
            let report: Report = receiver.recv().await?;
            let level = report.decree.view.level;
            // A server that is past that level too is about to raise it.
            if self.levels.are_past(level) && receiver.levels.supports(level) {
                self.levels.require(level, "the cluster").map_err(WireError::from)?;
            }
            Ok(report)
        })
        .await
    }

    /// Whether new connections carry full packets to and from a majority of the mirrors.
    pub async fn paths_work(&self, patience: Duration) -> bool {
        let works = async |seat| match self.addresses(seat).first() {
            Some(to) => self.path_works(to, patience).await,
            None => false,
        };
        let (tests, needed) = ((0..self.mirrors()).map(works), quorum(self.mirrors()));
        let passed = FuturesUnordered::from_iter(tests).filter(|&works| ready(works));
        passed.take(needed).count().await == needed
    }

    pub async fn path_works(&self, to: &str, patience: Duration) -> bool {
        self.test_path(to, patience).await == Path::Works
    }

    async fn test_path(&self, to: &str, patience: Duration) -> Path {
        test_path(to, &self.secret, protocol(self.levels), patience).await
    }

    /// Whether paths that carry only small packets leave one of these teams without a majority. A server
    /// that is dead or frozen is no fault of a path.
    pub async fn loses_large_packets(&self, teams: &[Arc<KnownTeam>], patience: Duration) -> bool {
        let voters = teams.iter().flat_map(|team| &team.voters);
        let servers = BTreeMap::from_iter(voters.map(|it| (it.id, it.address.as_str())));
        let test = async |(id, to)| (id, self.test_path(to, patience).await);
        let mut tests = FuturesUnordered::from_iter(servers.into_iter().map(test));
        let (mut teams, mut cleared) = (Vec::from_iter(teams), BTreeSet::new());
        while !teams.is_empty()
            && let Some((server, path)) = tests.next().await
        {
            cleared.extend((path != Path::LosesLargePackets).then_some(server));
            teams.retain(|team| {
                !team.voters.iter().all(|it| cleared.contains(&it.id))
                    && !team.has_majority(|it| cleared.contains(&it.id))
            });
        }
        !teams.is_empty()
    }

    /// A copy of the root has the same map, so a block server is shown which root this process has met.
    pub async fn connect_to_blocks(
        &self,
        server: &KnownServer,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        in_time(async {
            let (sender, mut receiver) =
                baton_wire::connect(&server.address, &self.secret, protocol(self.levels)).await?;
            sender.send(&Hello::OpenSlices(
                server.id,
                server.incarnation,
                purpose,
                self.fingerprint(),
            ));
            let witness = receiver.recv::<Greeting>().await??;
            Ok(Connection { sender, receiver, witness })
        })
        .await
    }

    pub async fn connect(
        &self,
        seat: usize,
        address: &str,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        in_time(async {
            let (sender, mut receiver) =
                baton_wire::connect(address, &self.secret, protocol(self.levels)).await?;
            let opening = {
                let known = self.known();
                let (&Known { database, epochs, .. }, mirror) = (&*known, &known.mirrors[seat]);
                let is_the_seats = known.seats.get(seat).is_some_and(|it| it.address == address)
                    || mirror.reached_at.as_deref() == Some(address);
                let first_database = is_the_seats.then_some(known.first_database);
                let holder =
                    known.seats.get(seat).filter(|_| !is_the_seats && known.seats.len() > 1);
                let expected_at = holder.map(|it| baton_model::checksum(it.address.as_bytes()));
                Opening {
                    purpose,
                    database,
                    first_database,
                    expected_at,
                    epochs,
                    seat,
                    witness: mirror.witness,
                    folder: known.folder.filter(|_| !known.is_alone_in_leaving_us(seat)),
                }
            };
            sender.send(&Hello::Open(opening));
            let greeting = receiver.recv::<Greeting>().await?;
            if let Err(Refusal::Grown(database)) = greeting {
                self.known().database = database;
            }
            let has_left_us = matches!(greeting, Err(Refusal::LeftBehind));
            if has_left_us || greeting.is_ok() {
                self.known().mirrors[seat].has_left_us = has_left_us;
            }
            if has_left_us {
                self.roster_changed.notify_waiters();
            }
            let witness = greeting?;
            self.greeted(opening, &witness)?;
            if witness.incarnation >= self.incarnation(seat) {
                self.reached(seat, address);
            }
            Ok(Connection { sender, receiver, witness })
        })
        .await
    }

    /// A server that has restarted was checked against the witness in the opening. If a late answer
    /// from its last run has shown more since, it must be checked again. Any later one is void.
    fn greeted(&self, opening: Opening, witness: &Witness) -> Result<(), Refusal> {
        let Opening { seat, purpose, .. } = opening;
        let Known { mirrors, sources, .. } = &mut *self.known();
        let seen = mirrors[seat].witness;
        let is_no_source =
            sources.as_ref().is_some_and(|all| !all.contains(&(witness.run, witness.incarnation)));
        let is_unchecked = seen != opening.witness && seen.is_some_and(|it| it.run != witness.run);
        let is_superseded = witness.incarnation < self.incarnation(seat);
        if is_unchecked || is_no_source || is_superseded && !purpose.is_between_mirrors() {
            return Err(Refusal::NotSeated);
        }
        mirrors[seat].meet(witness);
        self.incarnations[seat].fetch_max(witness.incarnation.0, SeqCst);
        Ok(())
    }

    pub fn reached(&self, seat: usize, address: &str) {
        self.known().mirrors[seat].reached_at = Some(address.to_owned());
    }

    pub fn saw(&self, seat: usize, witness: &Witness) {
        self.known().mirrors[seat].meet(witness);
    }

    pub fn witnesses(&self) -> Witnesses {
        self.known().mirrors.each_ref().map(|mirror| mirror.witness)
    }

    /// Takes on what another process, or this one's last run, has seen.
    pub fn learn_witnesses(&self, witnesses: &Witnesses) {
        for (mirror, witness) in self.known().mirrors.iter_mut().zip(witnesses) {
            witness.inspect(|witness| mirror.learn(witness));
        }
    }

    /// See [`Request::Witnessed`].
    pub fn witnessed(&self, request: Request) -> Request {
        Request::Witnessed(Box::new((self.witnesses(), request)))
    }

    pub fn learn_seats(&self, seats: &Seats) {
        let mut known = self.known();
        let before = known.seats.clone();
        if !known.seats.merge(seats) {
            return;
        }
        let Known { seats, mirrors, .. } = &mut *known;
        for (index, seat) in seats.iter().enumerate() {
            self.incarnations[index].fetch_max(seat.incarnation.0, SeqCst);
            if before.get(index).is_some_and(|old| old.address != seat.address) {
                mirrors[index].reached_at = None;
            }
        }
        drop(known);
        self.seats_changed.notify_waiters();
    }

    /// The joiners are all whom any mirror with the newest view has heard from (rule 4).
    pub fn roster_pushed(&self, seat: usize, pushed: Option<Arc<Decree>>, joiners: Vec<Joiner>) {
        let mut known = self.known();
        let Known { mirrors, decree, roster, joiner, .. } = &mut *known;
        mirrors[seat].joiners = joiners;
        if let Some(pushed) = pushed {
            mirrors[seat].decree = pushed.number;
            if pushed.number > decree.number {
                assert!(pushed.view.number >= decree.view.number, "the view went back");
                joiner.take_if(|joiner| joiner.is_admitted_by(&pushed.view));
                pushed.map.iter().for_each(|map| self.chart.learn(map));
                self.vector_clock.enter(&pushed.view, self.chart.number());
                (roster.view, *decree) = (pushed.view.clone(), pushed);
            }
        }
        let current = mirrors.iter().filter(|mirror| mirror.decree == decree.number);
        roster.joiners = current.flat_map(|mirror| mirror.joiners.iter().cloned()).collect();
        roster.joiners.sort();
        roster.joiners.dedup();
        drop(known);
        self.roster_changed.notify_waiters();
    }

    /// Records how an attempt to reconnect went, and logs each new cause of failure once.
    pub fn report(&self, seat: usize, address: &str, failure: Option<&ConnectError>) {
        let trouble = failure.map(ToString::to_string);
        let is_refused = failure.is_some_and(ConnectError::is_permanent);
        let mut known = self.known();
        let mirror = &mut known.mirrors[seat];
        // A server on an older folder exits, and "connection refused" must not hide why.
        if mirror.trouble == trouble || (mirror.is_refused && failure.is_some() && !is_refused) {
            return;
        }
        (mirror.trouble, mirror.is_refused) = (trouble, is_refused);
        mirror.outdated = match failure {
            Some(ConnectError::Wire(WireError::WrongLevel(error @ WrongLevel::TooOld { .. }))) => {
                Some(*error)
            }
            _ => None,
        };
        drop(known);
        self.roster_changed.notify_waiters();
        match failure {
            None => tracing::info!(address, "storage is back"),
            Some(error) if is_refused => tracing::error!(address, %error, "refusing storage"),
            Some(error) => tracing::warn!(address, %error, "waiting for storage"),
        }
    }
}

async fn in_time<T>(
    attempt: impl Future<Output = Result<T, ConnectError>>,
) -> Result<T, ConnectError> {
    baton_host::timeout(CONNECT_TIMEOUT, attempt).await.unwrap_or(Err(ConnectError::TimedOut))
}
