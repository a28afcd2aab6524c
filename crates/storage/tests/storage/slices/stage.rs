//! A root with block servers, and one member.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BlockId, Level};
use baton_simhost::{DiskImage, Machine};
use baton_storage::map::{ExtentSize, Map, ServerId};
use baton_storage::{BlockServer, BlockServerConfig, BlockServerFigures, Error, Session, Storage};

use crate::rig::{FOLDER, Rig, Set, admit, install, page, pause, secret};

pub const EXTENT: u64 = 4;
/// They lie in every part of the slices.
pub fn blocks() -> impl Iterator<Item = u64> + Clone {
    (0..40).flat_map(|step| [0, 1].map(|index| (1 + step * 103) * EXTENT + index))
}

/// One `baton blocks`.
#[derive(Clone)]
pub struct Holder {
    pub machine: Machine,
    pub root: String,
    pub advertise: Option<String>,
    pub replaces: Option<String>,
    pub zone: String,
    pub state: Rc<RefCell<State>>,
}

#[derive(Default)]
pub struct State {
    monitor: Option<Box<dyn Fn() -> BlockServerFigures>>,
    stopped_by: Option<String>,
}

impl Holder {
    pub fn new(roots: &[Rig]) -> Self {
        let root = Vec::from_iter(roots.iter().map(Rig::address)).join(",");
        Self {
            machine: Machine::new("blocks"),
            root,
            advertise: None,
            replaces: None,
            zone: String::new(),
            state: Rc::default(),
        }
    }

    pub fn address(&self) -> String {
        self.machine.address(7100).to_string()
    }

    pub fn stop(&self) {
        if self.machine.is_running() {
            self.machine.kill();
        }
    }

    pub fn restart(&self) {
        self.stop();
        self.state.take();
        let tiny = BlockServerConfig::tiny(FOLDER, self.address(), &self.root, secret());
        let Self { advertise, replaces, zone, state, .. } = self.clone();
        let config = BlockServerConfig { advertise, replaces, zone, ..tiny };
        self.machine.start(2, async move {
            let error = match BlockServer::start(config).await {
                Ok(server) => {
                    state.borrow_mut().monitor = Some(Box::new(server.monitor()));
                    server.run().await
                }
                Err(error) => error,
            };
            state.borrow_mut().stopped_by = Some(error.to_string());
        });
    }

    pub fn restart_on(&self, image: DiskImage) {
        self.stop();
        self.machine.disk().restore(image);
        self.restart();
    }

    pub fn stopped_by(&self) -> Option<String> {
        self.state.borrow().stopped_by.clone()
    }

    /// Waits for it to exit, with an error that has these words.
    pub async fn exits_with(&self, words: &str) {
        soon(words, || self.stopped_by().is_some()).await;
        let error = self.stopped_by().unwrap();
        assert!(error.contains(words), "{error}");
    }

    /// None until it serves.
    pub fn figures(&self) -> Option<BlockServerFigures> {
        self.state.borrow().monitor.as_ref().map(|monitor| monitor())
    }
}

#[derive(Clone)]
pub struct Stage {
    pub roots: Vec<Rig>,
    pub holders: Vec<Holder>,
    pub storage: Storage,
    pub session: Session,
}

impl Stage {
    pub async fn start(copies: usize, servers: usize) -> Self {
        Self::on(vec![Rig::new("root")], copies, servers).await
    }

    pub async fn mirrored(copies: usize, servers: usize) -> Self {
        Self::on(Set::of(["a", "b", "c"].map(Rig::new)).0.into(), copies, servers).await
    }

    async fn on(mut roots: Vec<Rig>, copies: usize, servers: usize) -> Self {
        for root in &mut roots {
            root.first_map = Some(Arc::new(Map::new(copies, servers, ExtentSize(EXTENT))));
            root.restart();
        }
        let holders = Vec::from_iter((0..servers).map(|_| Holder::new(&roots)));
        holders.iter().for_each(Holder::restart);
        let storage = roots[0].connect().await;
        let stage = Self { session: admit(&storage).await, roots, holders, storage };
        stage.settle().await;
        stage
    }

    /// A further server, which has yet to be started.
    pub fn add(&mut self) -> Holder {
        let holder = self.outsider();
        self.holders.push(holder.clone());
        holder
    }

    pub fn outsider(&self) -> Holder {
        Holder::new(&self.roots)
    }

    pub async fn raise_level(&self) {
        install(&self.storage, |view| view.level = Level::FOURTH).await;
    }

    pub fn map(&self) -> Arc<Map> {
        self.storage.map().unwrap()
    }

    pub fn id(&self, holder: &Holder) -> ServerId {
        self.map().at_address(&holder.address()).unwrap()
    }

    pub async fn drain(&self, holder: &Holder) {
        self.storage.drain(self.id(holder)).await.unwrap();
    }

    /// Whether no seat is moving, and every running server has all that it should.
    pub fn is_settled(&self) -> bool {
        let map = self.map();
        let is_in_sync =
            |it: BlockServerFigures| it.map == map.number && it.condition.slices_behind == 0;
        let mut running = self.holders.iter().filter(|holder| holder.machine.is_running());
        map.is_dealt()
            && map.teams.iter().all(|team| team.moving.is_none())
            && running.all(|holder| holder.figures().is_some_and(is_in_sync))
    }

    pub async fn settle(&self) {
        soon("the servers settle", || self.is_settled()).await;
    }

    /// Writes all of [`blocks`] at each of these versions.
    pub async fn write(&self, versions: Range<u64>) {
        for version in versions {
            let pages = Vec::from_iter(blocks().map(|id| page(id, version)));
            patiently(async || self.session.write_blocks(pages.clone()).await).await.unwrap();
        }
    }

    pub async fn assert_reads(&self, version: u64) {
        for id in blocks() {
            assert_eq!(read(&self.session, id).await, Ok(version), "block {id}");
            let current = patiently(async || self.session.read_current(BlockId(id)).await).await;
            assert_eq!(current, Ok(page(id, version)));
        }
    }
}

/// Returns the version, and checks the contents.
pub async fn read(session: &Session, id: u64) -> Result<u64, Error> {
    let found = patiently(async || session.read_newest(BlockId(id)).await).await?.page;
    assert_eq!(found, page(id, found.version.0));
    Ok(found.version.0)
}

/// Repeats an operation for as long as its slice has no majority.
pub async fn patiently<T>(operation: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match operation().await {
            Err(Error::Outage) => pause(20).await,
            result => return result,
        }
    }
}

pub async fn soon(what: &str, holds: impl Fn() -> bool) {
    let began = baton_host::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(30), "waited in vain: {what}");
        pause(5).await;
    }
}

/// None if it takes longer.
pub async fn within<T>(millis: u64, work: impl Future<Output = T>) -> Option<T> {
    baton_host::timeout(Duration::from_millis(millis), work).await.ok()
}

/// A member on a machine of its own. Its session's calls must run there.
pub async fn member(root: &Rig) -> (Machine, Session) {
    let (machine, root, (made, session)) =
        (Machine::new("member"), root.clone(), tokio::sync::oneshot::channel());
    machine.start(1, async move {
        let storage = root.connect().await;
        let _ = made.send(admit(&storage).await);
        std::future::pending().await
    });
    (machine, session.await.unwrap())
}
