//! A server on a machine of its own, and helpers that stand in for membership.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BLOCK_HEADER, BlockId, LifeId, Member, NodeId, Page, Slot, Version, View};
use baton_simhost::{DiskImage, Machine};
use baton_storage::map::Map;
use baton_storage::{MirrorState, Server, ServerConfig, Session, Storage, Swap};
use baton_wire::Secret;

/// Two sectors, so that a block can tear.
pub const BLOCK_SIZE: usize = 1024;
pub const FOLDER: &str = "/data";

pub fn secret() -> Secret {
    Secret::new("the tests' secret")
}

pub async fn pause(millis: u64) {
    baton_host::sleep(Duration::from_millis(millis)).await;
}

#[derive(Clone)]
pub struct Rig {
    pub machine: Machine,
    /// Its `--mirrors`.
    pub mirrors: Vec<String>,
    pub create: bool,
    pub first_map: Option<Arc<Map>>,
    pub sole_survivor: bool,
    pub accept_older: bool,
    pub hold_bytes: u64,
    pub batch_spacing: Duration,
    /// How often the server has been started.
    pub starts: Rc<Cell<u32>>,
    stopped_by: Rc<RefCell<Option<String>>>,
}

impl Rig {
    pub fn new(name: &str) -> Self {
        Self {
            machine: Machine::new(name),
            mirrors: Vec::new(),
            create: true,
            first_map: None,
            sole_survivor: false,
            accept_older: false,
            hold_bytes: u64::MAX,
            batch_spacing: Duration::ZERO,
            starts: Rc::default(),
            stopped_by: Rc::default(),
        }
    }

    pub fn start() -> Self {
        let rig = Self::new("storage");
        rig.restart();
        rig
    }

    /// The same server, with no memory of why it last stopped.
    pub fn afresh(&self) -> Self {
        Self { stopped_by: Rc::default(), ..self.clone() }
    }

    /// Kills the server if it runs, and starts it.
    pub fn restart(&self) {
        if self.machine.is_running() {
            self.machine.kill();
        }
        self.starts.update(|starts| starts + 1);
        let config = ServerConfig {
            mirrors: self.mirrors.clone(),
            create: self.create,
            first_map: self.first_map.clone(),
            sole_survivor: self.sole_survivor,
            accept_older: self.accept_older,
            hold_bytes: self.hold_bytes,
            batch_spacing: self.batch_spacing,
            ..ServerConfig::tiny(FOLDER, self.address(), secret(), BLOCK_SIZE)
        };
        let stopped_by = self.stopped_by.clone();
        self.machine.start(2, async move {
            let error = match Server::start(config).await {
                Ok(server) => server.run().await,
                Err(error) => error,
            };
            stopped_by.replace(Some(error.to_string()));
        });
    }

    /// Kills the server, and starts it on this disk.
    pub fn restart_on(&self, image: DiskImage) {
        if self.machine.is_running() {
            self.machine.kill();
        }
        self.machine.disk().restore(image);
        self.restart();
    }

    pub fn address(&self) -> String {
        self.machine.address(7000).to_string()
    }

    /// The error with which the server last gave up, if it has.
    pub fn stopped_by(&self) -> Option<String> {
        self.stopped_by.borrow().clone()
    }

    pub async fn connect(&self) -> Storage {
        loop {
            match Storage::connect(&self.address(), &secret()).await {
                Ok(storage) => return storage,
                Err(_) => pause(10).await,
            }
        }
    }

    /// A server with one member.
    pub async fn with_session() -> (Self, Storage, Session) {
        let rig = Self::start();
        let storage = rig.connect().await;
        let session = admit(&storage).await;
        (rig, storage, session)
    }

    pub fn files_in(&self, folder: &str) -> Vec<PathBuf> {
        let files = self.machine.disk().files().into_iter().map(|(path, _)| path);
        files.filter(|path| path.starts_with(format!("{FOLDER}/{folder}"))).collect()
    }

    /// Flips a bit in the first copy of `bytes` under `folder`.
    pub fn flip_bit_in(&self, folder: &str, bytes: &[u8]) {
        let disk = self.machine.disk();
        let find = |path: PathBuf| {
            let offset =
                disk.read(&path).windows(bytes.len()).position(|window| window == bytes)?;
            Some((path, offset))
        };
        let (path, offset) = self.files_in(folder).into_iter().find_map(find).expect("a copy");
        disk.flip_bit(&path, offset as u64, 3);
    }
}

/// Three mirrors.
#[derive(Clone)]
pub struct Set(pub [Rig; 3]);

impl Set {
    /// Lists the three as each other's mirrors, from their next start.
    pub fn of(mut rigs: [Rig; 3]) -> Self {
        let addresses = rigs.each_ref().map(Rig::address);
        rigs.iter_mut().for_each(|rig| rig.mirrors = addresses.to_vec());
        Self(rigs)
    }

    pub async fn start() -> (Self, Storage) {
        let set = Self::of(["a", "b", "c"].map(Rig::new));
        set.0.iter().for_each(Rig::restart);
        let storage = set.0[0].connect().await;
        in_sync(&storage).await;
        (set, storage)
    }
}

pub async fn in_sync(storage: &Storage) {
    while states(storage).await != [MirrorState::InSync; 3] {
        pause(20).await;
    }
}

pub async fn states(storage: &Storage) -> Vec<MirrorState> {
    storage.mirrors().await.into_iter().map(|mirror| mirror.state).collect()
}

/// The view that follows `view`, changed by `change`.
pub fn next_view(view: &View, change: impl FnOnce(&mut View)) -> View {
    let mut next = View { number: view.number.next(), ..view.clone() };
    change(&mut next);
    next
}

pub fn add_member(view: &mut View, token: u64) {
    view.last_life = view.last_life.next();
    view.members.push(Member {
        life: view.last_life,
        node: NodeId(1),
        slot: Slot(0),
        admitted: view.number,
        token,
        sql: String::new(),
        peer: String::new(),
        levels: baton_model::Levels::SUPPORTED,
    });
}

pub async fn install(storage: &Storage, change: impl FnOnce(&mut View)) {
    let next = next_view(&*storage.view().await, change);
    assert_eq!(storage.swap_view(next, &[]).await, Ok(Swap::Installed));
}

/// A database of these tests is at level 1 otherwise.
pub async fn allow_floors(storage: &Storage) {
    install(storage, |view| view.level = baton_model::Level::FOURTH).await;
}

pub async fn admit(storage: &Storage) -> Session {
    install(storage, |view| add_member(view, 0)).await;
    storage.session(storage.roster().view.last_life)
}

pub async fn evict(storage: &Storage, life: LifeId) {
    install(storage, |view| {
        view.members.retain(|member| member.life != life);
        view.unretired.push(life);
    })
    .await;
}

pub async fn retire(storage: &Storage, life: LifeId) {
    install(storage, |view| view.unretired.retain(|&other| other != life)).await;
}

/// Writes `block` often enough that no other is left in staging, from where a restart would repair it.
pub async fn flush_staging(session: &Session, block: u64) {
    pause(1000).await;
    for version in 6..=9 {
        session.write_blocks(vec![page(block, version)]).await.unwrap();
        pause(50).await;
    }
}

/// `len` bytes that `seed` determines.
pub fn pattern(seed: u64, len: usize) -> Vec<u8> {
    let word = |index: u64| (seed + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_mul(index | 1);
    (0..).flat_map(|index| word(2 * index).to_le_bytes()).take(len).collect()
}

/// A page whose contents its ID and version determine.
pub fn page(id: u64, version: u64) -> Page {
    match version {
        0 => Page::blank(BlockId(id), BLOCK_SIZE),
        _ => {
            let body = pattern(id.rotate_left(20) ^ version, BLOCK_SIZE - BLOCK_HEADER);
            Page::new(BlockId(id), Version(version), &body)
        }
    }
}
