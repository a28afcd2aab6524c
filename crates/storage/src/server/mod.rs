//! The server.
//!
//! Workers read requests, and answer ticks and cached reads on the spot. One thread writes the
//! journal that holds every life's log, and another writes blocks, so neither waits for the other.

mod amending;
mod backup;
mod ballast;
mod blocks;
mod buffers;
mod check_ins;
mod clients;
mod clock;
mod connection;
mod control;
mod disputes;
mod file;
mod frame;
mod gauge;
mod greeting;
mod health;
mod holds;
mod logs;
mod mirror;
mod rise;
mod seed;
mod seeds;
mod service;
mod slices;
mod views;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::disk::ALIGNMENT;
use baton_host::{Task, TcpListener};
use baton_wire::Secret;
use futures::future::{Either, select};
use parking_lot::Mutex;

use crate::map::Map;
use crate::protocol::BEAT;
use crate::seats::MAX_MIRRORS;
use clients::Clients;
use health::Health;
use mirror::Dependencies;
use service::Service;

pub use health::ServerError;
pub use seed::Seed;
pub use seeds::{Part, Seeding, Seeds};
pub use slices::{BlockServer, BlockServerConfig, BlockServerFigures, NotAdmitted};

const SEGMENT_SIZE: u64 = 16 << 20;

#[derive(Clone)]
pub struct ServerConfig {
    pub dir: PathBuf,
    /// `HOST:PORT`. Port 0 picks a free port.
    pub listen: String,
    /// The addresses of the whole set, this server's among them. Empty for a server on its own.
    pub mirrors: Vec<String>,
    /// Makes a new database if the folders of the whole set are empty.
    pub create: bool,
    /// Spreads a new database over block servers. An existing one stays as it is.
    pub first_map: Option<Arc<Map>>,
    /// How to cut the logs when mirrors are lost. The default suits appends that depend on nothing.
    pub dependencies: Dependencies,
    /// Makes a mirror's folder a database of its own, because both other folders are lost.
    pub sole_survivor: bool,
    /// Goes on from a lone server's or a root's folder that has been found to be an older copy.
    pub accept_older: bool,
    pub secret: Secret,
    /// For a new database. An existing one keeps its own.
    pub block_size: usize,
    /// The size of each of the journal's files, for a new database. A multiple of 4096.
    pub segment_size: u64,
    /// Memory for recently used blocks.
    pub cache_bytes: usize,
    /// Memory for the newest appends, so that recovery need not read them from disk.
    pub log_memory: usize,
    /// Memory for the requests and answers of all connections together.
    pub buffer_bytes: usize,
    /// While this many bytes of appends wait for the disk, no more are read.
    pub queued_append_bytes: usize,
    /// The same for block writes.
    pub queued_block_bytes: usize,
    /// Beside appends, a batch of block writes that is not full begins this long after the last.
    pub batch_spacing: Duration,
    /// How many block files are kept open. A round of writes may open up to 512 more.
    pub open_files: usize,
    /// How many timestamps each save of the clock allows.
    pub clock_reserve: u64,
    /// The pause after each few blocks that a mirror reads back to find damage.
    pub scrub_pause: Duration,
    /// How much of the journal may be kept for backups alone.
    pub hold_bytes: u64,
}

impl ServerConfig {
    pub fn new(dir: impl Into<PathBuf>, listen: impl ToString, secret: Secret) -> Self {
        Self {
            dir: dir.into(),
            listen: listen.to_string(),
            mirrors: Vec::new(),
            create: false,
            first_map: None,
            dependencies: |_| crate::Frontier::default(),
            sole_survivor: false,
            accept_older: false,
            secret,
            block_size: 8192,
            segment_size: SEGMENT_SIZE,
            cache_bytes: 4 << 30,
            log_memory: 2 << 30,
            buffer_bytes: 1 << 30,
            queued_append_bytes: 64 << 20,
            queued_block_bytes: 32 << 20,
            batch_spacing: Duration::from_millis(10),
            open_files: blocks::FEW_OPEN_FILES,
            clock_reserve: 1 << 24,
            scrub_pause: Duration::from_millis(50),
            hold_bytes: 4 << 30,
        }
    }

    /// With limits so small that a short simulated run meets them all.
    pub fn tiny(
        dir: impl Into<PathBuf>,
        listen: impl ToString,
        secret: Secret,
        block_size: usize,
    ) -> Self {
        Self {
            create: true,
            block_size,
            segment_size: 32 * ALIGNMENT as u64,
            cache_bytes: 16 * block_size,
            log_memory: 8 << 10,
            queued_block_bytes: 0,
            batch_spacing: Duration::ZERO,
            clock_reserve: 512,
            scrub_pause: Duration::from_millis(5),
            ..Self::new(dir, listen, secret)
        }
    }

    fn is_mirrored(&self) -> bool {
        self.mirrors.len() > 1
    }

    /// The entry of `mirrors` that leads to the socket `bound`.
    async fn own_address(&self, bound: SocketAddr) -> Result<String, ServerError> {
        if !self.is_mirrored() {
            return Ok(bound.to_string());
        }
        let distinct = BTreeSet::from_iter(&self.mirrors).len();
        match self.entries_for(bound).await[..] {
            [own] if (self.mirrors.len(), distinct) == (MAX_MIRRORS, MAX_MIRRORS) => {
                Ok(own.clone())
            }
            _ => Err(ServerError::Mirrors(self.listen.clone())),
        }
    }

    /// At a start, a stale name may lead to an address that another mirror had. The server then has that
    /// one's name, and would never ask it anything.
    async fn until_renamed(&self, own: String, bound: SocketAddr) -> ServerError {
        loop {
            baton_host::sleep(NAME_CHECK).await;
            if let [other] = self.entries_for(bound).await[..]
                && *other != own
                && !baton_host::planted!("mirrors-keep-a-stale-name")
                && baton_host::resolve(&own).await.is_ok()
            {
                return ServerError::Renamed(own, other.clone());
            }
        }
    }

    async fn entries_for(&self, bound: SocketAddr) -> Vec<&String> {
        let is_own = |address: &SocketAddr| {
            let is_local = || baton_host::bind_udp(SocketAddr::new(address.ip(), 0)).is_ok();
            *address == bound
                || address.port() == bound.port() && bound.ip().is_unspecified() && is_local()
        };
        let mut own = Vec::new();
        for address in &self.mirrors {
            let resolved = baton_host::resolve(address).await.unwrap_or_default();
            own.extend(resolved.iter().any(is_own).then_some(address));
        }
        own
    }
}

/// How often a mirror resolves the names of its set again.
const NAME_CHECK: Duration = Duration::from_secs(5);

/// A running server. Dropping it stops new connections; the rest runs until the process ends.
pub struct Server {
    service: Arc<Service>,
    address: SocketAddr,
    listening: Task<()>,
}

impl Server {
    /// Takes the folder, repairs what a crash tore, and starts to serve. An empty folder becomes a
    /// copy of the other mirrors', or a new database. A mirror takes its seat in the background.
    pub async fn start(config: ServerConfig) -> Result<Self, ServerError> {
        if !config.block_size.is_power_of_two() || !(64..=65536).contains(&config.block_size) {
            return Err(ServerError::BlockSize(config.block_size));
        }
        assert!(config.segment_size > 0 && config.segment_size.is_multiple_of(ALIGNMENT as u64));
        let listener = bind(&config.listen).await?;
        let address = listener.local_addr();
        let own_address = config.own_address(address).await?;
        config.require_stopped(&own_address).await?;
        // Several machines may share options that list one server, and only that one is to create.
        let is_unlisted = config.mirrors.len() == 1 && config.entries_for(address).await.is_empty();
        let opening = ServerConfig { create: config.create && !is_unlisted, ..config.clone() };
        let name = own_address.clone();
        let service = match baton_host::blocking(move || Service::open(&opening, name)).await {
            Err(ServerError::NoDatabase(_)) if is_unlisted && config.create => {
                return Err(ServerError::Unlisted(config.mirrors.concat(), config.listen));
            }
            opened => Arc::new(opened?),
        };
        if config.sole_survivor || config.accept_older && service.fence.read().decree.map.is_none()
        {
            service.secede().await?;
        }
        let begin = async {
            service.begin_run().await;
            baton_host::spawn(service.clone().keep_seat());
            baton_host::spawn(service.clone().finish_abandoned_decrees());
            baton_host::spawn(service.clone().keep_amending());
            if config.is_mirrored() {
                service.start_mirroring(config.scrub_pause);
            } else {
                baton_host::until_true(&service.changed, || service.mirroring.votes()).await;
            }
        };
        if let Either::Right((error, _)) = select(pin!(begin), pin!(service.health.failure())).await
        {
            return Err(error);
        }
        baton_host::spawn(beat(service.clone(), config.hold_bytes));
        if config.is_mirrored() {
            let (config, health) = (config.clone(), service.health.clone());
            baton_host::spawn(async move {
                health.fail(config.until_renamed(own_address, address).await)
            });
        }
        let listening = baton_host::spawn_task(listen(listener, service.clone(), config.secret));
        Ok(Self { service, address, listening })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Gives the state that `baton status` shows for it.
    pub fn monitor(&self) -> impl Fn() -> crate::MirrorState + use<> {
        let service = self.service.clone();
        move || service.report().state
    }

    /// Serves until the disk fails or the folder proves to be the wrong one, then drops every client.
    /// The process should then exit.
    pub async fn run(self) -> ServerError {
        let error = self.service.health.failure().await;
        drop(self.listening);
        self.service.clients.lock().disconnect(|_| true);
        error
    }
}

async fn bind(address: &str) -> Result<TcpListener, ServerError> {
    let cannot_listen = |cause| ServerError::Listen(address.to_owned(), cause);
    baton_host::listen(baton_host::resolve(address).await.map_err(cannot_listen)?[0])
        .map_err(cannot_listen)
}

async fn listen(listener: TcpListener, service: Arc<Service>, secret: Secret) {
    let lobby = baton_wire::Lobby::new("storage");
    for id in 0.. {
        let caller = lobby.admit(&listener).await;
        baton_host::spawn(greeting::accept(service.clone(), secret.clone(), caller, id));
    }
}

/// Waits until a beat is due, and sends it.
async fn next_beat(clients: &Mutex<Clients>, health: &Arc<Health>) {
    // The journal has little room left when it reports a full disk, so nodes hear at once.
    let announce = async {
        loop {
            health.fullness_changed.notified().await;
            clients.lock().announce(health.is_disk_full());
        }
    };
    let _ = baton_host::timeout(BEAT, announce).await;
    clients.lock().beat(health.is_disk_full());
    health.look_for_room();
}

async fn beat(service: Arc<Service>, hold_bytes: u64) {
    loop {
        next_beat(&service.clients, &service.health).await;
        service.review_holds(hold_bytes);
        service.save_after_blocks();
    }
}
