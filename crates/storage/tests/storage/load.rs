//! Random work, checked against a record of everything that storage has reported.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::rc::Rc;
use std::time::Duration;

use baton_host::Task;
use baton_model::{BlockId, LifeId, Lsn, View};
use baton_simhost::Config;
use baton_storage::{Error, Found, Session, Storage, Swap};

use crate::rig::{add_member, admit, next_view, page, pattern, pause};

const BLOCKS: u64 = 60;

pub fn below(limit: u64) -> u64 {
    baton_simhost::random::within(0..=limit - 1)
}

async fn moment() {
    baton_host::sleep(Duration::from_micros(below(3000))).await;
}

/// Spread over two files.
fn any_block() -> u64 {
    below(BLOCKS) + (1 << 17) - BLOCKS / 2
}

#[derive(Default)]
struct Reported {
    operations: u64,
    longest_wait: Duration,
    last_tick: u64,
    ticks: BTreeSet<u64>,
    versions: BTreeMap<u64, u64>,
    newest_sent: u64,
}

impl Reported {
    fn version(&mut self, id: u64, version: u64) {
        let known = self.versions.entry(id).or_default();
        *known = version.max(*known);
    }
}

async fn timed<T>(reported: &RefCell<Reported>, operation: impl Future<Output = T>) -> T {
    let began = baton_host::now();
    let result = operation.await;
    let reported = &mut *reported.borrow_mut();
    reported.operations += 1;
    reported.longest_wait = reported.longest_wait.max(began.elapsed());
    result
}

#[derive(Default)]
struct Log {
    /// Each append's position and length.
    sent: Vec<(u64, usize)>,
    durable: u64,
    trimmed: u64,
}

/// A life with its work running.
struct Life {
    session: Session,
    log: Rc<RefCell<Log>>,
    work: Vec<Task<Result<(), Error>>>,
}

impl Life {
    fn begin(session: Session, reported: &Rc<RefCell<Reported>>) -> Self {
        let log = Rc::<RefCell<Log>>::default();
        let work = vec![
            baton_host::spawn_task(ticks(session.clone(), reported.clone())),
            baton_host::spawn_task(writes(session.clone(), reported.clone())),
            baton_host::spawn_task(reads(session.clone(), reported.clone())),
            baton_host::spawn_task(appends(session.clone(), log.clone(), reported.clone())),
        ];
        Self { session, log, work }
    }

    /// Checks the log of this evicted life, and that it is final. Fails if the reader does.
    async fn check_log(&mut self, storage: &Storage, reader: &Session) -> Result<(), Error> {
        let life = self.session.life();
        let extent = reader.log_extent(life).await?;
        for task in self.work.drain(..) {
            let ended = baton_host::timeout(Duration::from_secs(20), task).await;
            assert_eq!(ended, Ok(Err(Error::Fenced)));
        }
        // One mirror may have trimmed more than the others had when the log was ended.
        let is_mirrored = storage.mirrors().await.len() > 1;
        let trimmed = if is_mirrored { self.log.borrow().trimmed } else { 0 };
        let is_needed = |&&(at, len): &&(u64, usize)| at + len as u64 > trimmed;
        let first = self.log.borrow().sent.iter().find(is_needed).map_or(trimmed, |&(at, _)| at);
        let needed = extent.start.max(Lsn(first))..extent.end;
        let found = reader.read_log(life, needed.clone()).await?;
        assert_eq!(reader.log_extent(life).await?, extent, "a dead log changed");
        let log = self.log.borrow();
        assert!(extent.start.0 <= log.trimmed && log.durable <= extent.end.0, "a log lost appends");
        let kept = log.sent.iter().filter(|(at, _)| needed.contains(&Lsn(*at)));
        assert!(found == kept.map(|&(at, len)| pattern(at, len)).collect::<Vec<_>>());
        Ok(())
    }
}

/// Only an epoch skips lives.
pub fn has_epoch_between(earlier: &View, later: &View) -> bool {
    later.last_life.0 >= earlier.last_life.0 + (1 << 16)
}

async fn ticks(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        let (before, count) = (reported.borrow().last_tick, 1 + below(100));
        let ticks: Vec<_> =
            timed(&reported, session.tick(count as u32)).await?.map(|tick| tick.0).collect();
        assert!(ticks[0] > before && ticks.len() == count as usize, "the clock went back");
        let last = reported.borrow().last_tick.max(ticks[ticks.len() - 1]);
        reported.borrow_mut().last_tick = last;
        let is_fresh = |tick| reported.borrow_mut().ticks.insert(tick);
        assert!(ticks.into_iter().all(is_fresh), "a timestamp was issued twice");
        moment().await;
    }
}

async fn writes(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        reported.borrow_mut().newest_sent += 10;
        let version = reported.borrow().newest_sent.saturating_sub(below(300)).max(1);
        let ids: Vec<_> = (0..1 + below(8)).map(|_| any_block()).collect();
        let pages = ids.iter().map(|&id| page(id, version)).collect();
        match timed(&reported, session.write_blocks(pages)).await {
            Err(Error::DiskFull) => continue,
            other => other?,
        }
        ids.into_iter().for_each(|id| reported.borrow_mut().version(id, version));
        moment().await;
    }
}

async fn reads(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        match timed(&reported, check_block(&session, any_block(), &reported)).await {
            // A read may have to write.
            Err(Error::DiskFull) => {}
            other => other?,
        }
        moment().await;
    }
}

async fn check_block(
    session: &Session,
    id: u64,
    reported: &RefCell<Reported>,
) -> Result<(), Error> {
    let known = reported.borrow().versions.get(&id).copied().unwrap_or(0);
    let Found { page: newest, durable } = session.read_newest(BlockId(id)).await?;
    assert!(known <= newest.version.0 && durable <= newest.version, "block {id} went back");
    assert_eq!(newest, page(id, newest.version.0));
    reported.borrow_mut().version(id, durable.0);
    let known = known.max(durable.0);
    let stored = session.stored_versions(vec![BlockId(id)]).await?[0].0;
    let found = session.read_block(BlockId(id)).await?;
    assert!(known <= stored && stored <= found.version.0, "block {id} went back");
    assert_eq!(found, page(id, found.version.0));
    reported.borrow_mut().version(id, found.version.0);
    Ok(())
}

async fn appends(
    session: Session,
    log: Rc<RefCell<Log>>,
    reported: Rc<RefCell<Reported>>,
) -> Result<(), Error> {
    let mut end = 0;
    loop {
        let pipeline = (0..1 + below(4)).map(|_| {
            let (at, len) = (end, 1 + below(3000) as usize);
            end += len as u64;
            log.borrow_mut().sent.push((at, len));
            session.append(Lsn(at), pattern(at, len).into())
        });
        timed(&reported, futures::future::try_join_all(pipeline)).await?;
        log.borrow_mut().durable = end;
        if below(8) == 0 {
            let before = end.saturating_sub(below(30_000)).max(log.borrow().trimmed);
            log.borrow_mut().trimmed = before;
            session.trim(Lsn(before)).await?;
        }
        moment().await;
    }
}

/// Two lives at work.
pub struct Load {
    storage: Storage,
    reported: Rc<RefCell<Reported>>,
    lives: Vec<Life>,
    /// An epoch ends every life, and must lose nothing. Unless this is set, it fails the test.
    pub expects_epochs: bool,
}

impl Load {
    pub async fn begin(storage: &Storage) -> Self {
        let mut load = Self {
            storage: storage.clone(),
            reported: Rc::default(),
            lives: Vec::new(),
            expects_epochs: false,
        };
        for _ in 0..2 {
            load.lives.push(Life::begin(admit(storage).await, &load.reported));
        }
        load
    }

    /// Evicts one life after a while, checks its log, and admits another.
    pub async fn replace_a_life(&mut self) {
        pause(below(1000)).await;
        let mut ended = vec![self.lives.swap_remove(below(2) as usize)];
        self.evict(ended[0].session.life()).await;
        while let Some(mut victim) = ended.pop() {
            let life = victim.session.life();
            match victim.check_log(&self.storage, &self.lives[0].session).await {
                Ok(()) => self.change_view(|view| view.unretired.retain(|&it| it != life)).await,
                Err(Error::Fenced) if self.expects_epochs => {
                    let view = self.storage.view().await;
                    assert!(view.members.is_empty(), "a life was fenced without an epoch");
                    ended.extend([self.lives.remove(0), victim]);
                    self.admit().await;
                }
                Err(error) => panic!("the log of life {life} can't be read: {error}"),
            }
        }
        self.admit().await;
    }

    async fn admit(&mut self) {
        let admitted = Cell::new(LifeId(0));
        self.change_view(|view| {
            add_member(view, 0);
            admitted.set(view.last_life);
        })
        .await;
        self.lives.push(Life::begin(self.storage.session(admitted.get()), &self.reported));
    }

    async fn evict(&self, life: LifeId) {
        self.change_view(|view| {
            assert!(view.has(life) || self.expects_epochs);
            let evicted = view.members.extract_if(.., |member| member.life == life);
            view.unretired.extend(evicted.map(|member| member.life));
        })
        .await;
    }

    async fn change_view(&self, change: impl Fn(&mut View)) {
        loop {
            let view = self.storage.view().await;
            match self.storage.swap_view(next_view(&view, &change), &[]).await {
                Ok(Swap::Outdated(roster))
                    if self.expects_epochs && has_epoch_between(&view, &roster.view) => {}
                outcome => return assert_eq!(outcome, Ok(Swap::Installed)),
            }
        }
    }

    /// How many appends, ticks, reads and writes have ended.
    pub fn operations(&self) -> u64 {
        self.reported.borrow().operations
    }

    /// The longest that any of those took, since this was last asked.
    pub fn longest_wait(&self) -> Duration {
        std::mem::take(&mut self.reported.borrow_mut().longest_wait)
    }

    /// Checks that storage still has all that it reported.
    pub async fn finish(mut self) {
        let reader = admit(&self.storage).await;
        for mut life in std::mem::take(&mut self.lives) {
            self.evict(life.session.life()).await;
            life.check_log(&self.storage, &reader).await.unwrap();
        }
        let ids: Vec<_> = self.reported.borrow().versions.keys().copied().collect();
        for id in ids {
            check_block(&reader, id, &self.reported).await.unwrap();
        }
        assert_eq!(self.storage.verify().await.unwrap().problems, [""; 0]);
    }
}

pub fn passes(
    seed: u64,
    planted: Option<&str>,
    scenario: impl Future<Output = ()> + 'static,
) -> bool {
    let config = Config {
        planted: planted.map(str::to_owned),
        time_limit: Duration::from_secs(300),
        ..Config::new(seed)
    };
    catch_unwind(std::panic::AssertUnwindSafe(|| baton_simhost::run_with(config, scenario))).is_ok()
}

/// Set `SEEDS` to a range, such as `100..5000`, for a longer run.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return 0..usual };
    let (first, end) = range.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}
