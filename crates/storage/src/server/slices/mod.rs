//! The block server, which holds some slices of a spread database ([`crate::map`]).
//!
//! It stores blocks as a mirror does, but has no logs, no clock and no vote on the view. All that it must
//! know of those comes from its check-ins with the root ([`crate::check_in`]). Its rules are:
//!
//! 1. **The permit.** A life's write is stored only if a check-in that was sent after it arrived finds the
//!    life still served. So a write that arrives after an eviction is never stored.
//! 2. **The lazy seal.** Before it serves a request that names a newer view, it voids the permits that it
//!    has not used, and finishes the batch that it is staging. So no write of an evicted life appears
//!    behind the back of its recovery, though a change of view never waits for a block server.
//! 3. **The record.** A batch is neither shown nor confirmed until the root has recorded it. A folder that
//!    falls short of that record is an older copy, and never votes again.
//! 4. **Generations.** It answers only for slices in which it votes, and only if the request's map has
//!    their present generation. It tests that again when the answer is ready. Each start raises the
//!    generation, and whoever knows of that no longer turns to an earlier run, which may live on in a
//!    copy of the folder.
//! 5. **The last pass.** A newcomer copies from a majority of the holders, each of which has first learned
//!    of the generation that seats it. So it has every write that the old generation can ever confirm.
//! 6. **A newcomer votes only once the root has recorded that pass**, and only then does the leaver free
//!    the slice.
//! 7. **Trust.** It lets a restarted mirror count it only after it has found that the root is not older
//!    than before, and has the logs that its last permit rested on. So a root that was rolled back admits no node.

mod admission;
mod completeness;
mod connection;
mod copying;
mod cursors;
mod folder;
mod follower;
mod kinship;
mod liaison;
mod moves;
mod pace;
mod permits;
mod record;
mod service;
mod store;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_host::Task;
use baton_wire::Secret;

use super::ServerError;
use service::Service;

pub use admission::NotAdmitted;
pub(super) use record::Identity;
pub use service::BlockServerFigures;

#[derive(Clone)]
pub struct BlockServerConfig {
    pub dir: PathBuf,
    /// `HOST:PORT`, at which the nodes and the other block servers reach it. Port 0 picks a free port.
    pub listen: String,
    /// Where the others reach it, if that is not at `listen`.
    pub advertise: Option<String>,
    /// Any of the root's addresses, which commas separate.
    pub root: String,
    /// Empty for a server that is a zone of its own.
    pub zone: String,
    /// The address of a server whose seats a new folder is to take.
    pub replaces: Option<String>,
    pub secret: Secret,
    /// Memory for the table of versions and recently used blocks.
    pub cache_bytes: usize,
    /// Memory for the requests and answers of all connections together.
    pub buffer_bytes: usize,
    /// While this many blocks of the nodes' writes are under way, no more are read.
    pub writes_in_flight: usize,
    /// For a new folder: how many batches may be staged, and how many the list of writes holds.
    pub slots: u64,
    pub listed_batches: u64,
    pub ballast_bytes: u64,
    /// How many bytes a second it copies in bulk, to or from the others, while it serves nodes.
    pub copy_rate: u64,
    /// The pause after each few blocks that it reads back to find damage.
    pub scrub_pause: Duration,
    /// Tells how much room the disk has left, for the operator.
    pub free_bytes: fn(&Path) -> u64,
}

impl BlockServerConfig {
    pub fn new(
        dir: impl Into<PathBuf>,
        listen: impl ToString,
        root: impl ToString,
        secret: Secret,
    ) -> Self {
        Self {
            dir: dir.into(),
            listen: listen.to_string(),
            advertise: None,
            root: root.to_string(),
            zone: String::new(),
            replaces: None,
            secret,
            cache_bytes: 1 << 30,
            buffer_bytes: 1 << 30,
            writes_in_flight: 8192,
            slots: 32,
            listed_batches: 1 << 15,
            ballast_bytes: 64 << 20,
            copy_rate: 48 << 20,
            scrub_pause: Duration::from_millis(50),
            free_bytes: |_| 0,
        }
    }

    /// With limits so small that a short simulated run meets them all.
    pub fn tiny(
        dir: impl Into<PathBuf>,
        listen: impl ToString,
        root: impl ToString,
        secret: Secret,
    ) -> Self {
        Self {
            cache_bytes: 16 << 10,
            buffer_bytes: 256 << 10,
            writes_in_flight: 512,
            slots: 6,
            listed_batches: 64,
            ballast_bytes: 512 << 10,
            scrub_pause: Duration::from_millis(5),
            ..Self::new(dir, listen, root, secret)
        }
    }
}

/// A running block server. Dropping it stops new connections; the rest runs until the process ends.
pub struct BlockServer {
    service: Arc<Service>,
    address: SocketAddr,
    listening: Task<()>,
}

impl BlockServer {
    /// Takes the folder, waits for the root, has it vouch for the folder, and starts to serve.
    pub async fn start(config: BlockServerConfig) -> Result<Self, ServerError> {
        let listener = super::bind(&config.listen).await?;
        let address = listener.local_addr();
        let advertised = match &config.advertise {
            Some(advertised) => advertised.clone(),
            None if address.ip().is_unspecified() => {
                return Err(NotAdmitted::NoAddress(address).into());
            }
            None if config.listen.ends_with(":0") => address.to_string(),
            None => config.listen.clone(),
        };
        let admitted = admission::admit(&config, advertised).await?;
        let service = Service::start(config, admitted).await?;
        let listening = baton_host::spawn_task(connection::listen(listener, service.clone()));
        Ok(Self { service, address, listening })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Gives the server's figures each time that it is called.
    pub fn monitor(&self) -> impl Fn() -> BlockServerFigures + use<> {
        let service = self.service.clone();
        move || service.figures()
    }

    /// Serves until the disk fails or a copy of the folder takes over, then drops every client. The
    /// process should then exit.
    pub async fn run(self) -> ServerError {
        let error = self.service.store.folder.health.failure().await;
        drop(self.listening);
        self.service.clients.lock().disconnect(|_| true);
        error
    }
}
