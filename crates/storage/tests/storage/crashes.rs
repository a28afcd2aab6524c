//! Random work through crashes, power cuts, a full disk, lost connections and evictions, checked
//! against a record of everything that storage has reported.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::time::Duration;

use baton_host::Task;
use baton_model::{BlockId, Lsn};
use baton_simhost::{Config, Machine};
use baton_storage::{Error, Session};

use crate::rig::{Rig, admit, evict, page, pattern, pause, retire};

const BLOCKS: u64 = 60;

fn below(limit: u64) -> u64 {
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
    last_tick: u64,
    versions: BTreeMap<u64, u64>,
    newest_sent: u64,
}

impl Reported {
    fn version(&mut self, id: u64, version: u64) {
        let known = self.versions.entry(id).or_default();
        *known = version.max(*known);
    }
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
            baton_host::spawn_task(appends(session.clone(), log.clone())),
        ];
        Self { session, log, work }
    }

    /// Checks the log of this evicted life, and that it is final.
    async fn check_log(self, reader: &Session) {
        let life = self.session.life();
        let extent = reader.log_extent(life).await.unwrap();
        for task in self.work {
            let ended = baton_host::timeout(Duration::from_secs(20), task).await;
            assert_eq!(ended, Ok(Err(Error::Fenced)));
        }
        let found = reader.read_log(life, extent.clone()).await.unwrap();
        assert_eq!(reader.log_extent(life).await, Ok(extent.clone()), "a dead log changed");
        let log = self.log.borrow();
        assert!(extent.start.0 <= log.trimmed && log.durable <= extent.end.0, "a log lost appends");
        let kept = log.sent.iter().filter(|(at, _)| extent.contains(&Lsn(*at)));
        assert!(found == kept.map(|&(at, len)| pattern(at, len)).collect::<Vec<_>>());
    }
}

async fn ticks(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        let (before, count) = (reported.borrow().last_tick, 1 + below(100));
        let ticks: Vec<_> = session.tick(count as u32).await?.map(|tick| tick.0).collect();
        assert!(ticks[0] > before && ticks.len() == count as usize, "the clock went back");
        let last = reported.borrow().last_tick.max(ticks[ticks.len() - 1]);
        reported.borrow_mut().last_tick = last;
        moment().await;
    }
}

async fn writes(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        reported.borrow_mut().newest_sent += 10;
        let version = reported.borrow().newest_sent.saturating_sub(below(300)).max(1);
        let ids: Vec<_> = (0..1 + below(8)).map(|_| any_block()).collect();
        match session.write_blocks(ids.iter().map(|&id| page(id, version)).collect()).await {
            Err(Error::DiskFull) => continue,
            other => other?,
        }
        ids.into_iter().for_each(|id| reported.borrow_mut().version(id, version));
        moment().await;
    }
}

async fn reads(session: Session, reported: Rc<RefCell<Reported>>) -> Result<(), Error> {
    loop {
        check_block(&session, any_block(), &reported).await?;
        moment().await;
    }
}

async fn check_block(
    session: &Session,
    id: u64,
    reported: &RefCell<Reported>,
) -> Result<(), Error> {
    let known = reported.borrow().versions.get(&id).copied().unwrap_or(0);
    let stored = session.stored_versions(vec![BlockId(id)]).await?[0].0;
    let found = session.read_block(BlockId(id)).await?;
    assert!(known <= stored && stored <= found.version.0, "block {id} went back");
    assert_eq!(found, page(id, found.version.0));
    reported.borrow_mut().version(id, found.version.0);
    Ok(())
}

async fn appends(session: Session, log: Rc<RefCell<Log>>) -> Result<(), Error> {
    let mut end = 0;
    loop {
        let pipeline = (0..1 + below(4)).map(|_| {
            let (at, len) = (end, 1 + below(3000) as usize);
            end += len as u64;
            log.borrow_mut().sent.push((at, len));
            session.append(Lsn(at), pattern(at, len).into())
        });
        futures::future::try_join_all(pipeline).await?;
        log.borrow_mut().durable = end;
        if below(8) == 0 {
            let before = end.saturating_sub(below(30_000)).max(log.borrow().trimmed);
            log.borrow_mut().trimmed = before;
            session.trim(Lsn(before)).await?;
        }
        moment().await;
    }
}

async fn faults(rig: Rig, client: Machine) {
    loop {
        pause(below(100)).await;
        match below(6) {
            0 => rig.machine.kill(),
            1 => rig.machine.cut_power(),
            2 | 3 => rig.machine.disk().cut_power_after(below(60) as u32),
            4 => rig.machine.link_to(client).reset_connections(),
            _ => rig.machine.disk().set_full(true),
        }
        pause(below(60)).await;
        rig.machine.disk().set_full(false);
        if !rig.machine.is_running() {
            rig.restart();
            // Now and then the clients get time to notice a power cut, and to work again.
            pause(below(3) * 1500).await;
        }
    }
}

async fn scenario() {
    let rig = Rig::start();
    let storage = rig.connect().await;
    let faults = baton_host::spawn_task(faults(rig.clone(), Machine::current()));
    let reported = Rc::default();
    let mut lives = Vec::new();
    for _ in 0..2 {
        lives.push(Life::begin(admit(&storage).await, &reported));
    }
    for _ in 0..5 {
        pause(below(1000)).await;
        let victim = lives.swap_remove(below(2) as usize);
        let life = victim.session.life();
        evict(&storage, life).await;
        victim.check_log(&lives[0].session).await;
        retire(&storage, life).await;
        lives.push(Life::begin(admit(&storage).await, &reported));
    }
    drop(faults);
    rig.machine.disk().set_full(false);
    rig.machine.cut_power();
    rig.restart();

    let reader = admit(&storage).await;
    for life in lives {
        evict(&storage, life.session.life()).await;
        life.check_log(&reader).await;
    }
    let ids: Vec<_> = reported.borrow().versions.keys().copied().collect();
    for id in ids {
        check_block(&reader, id, &reported).await.unwrap();
    }
    assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
}

fn passes(seed: u64, planted: Option<&str>) -> bool {
    let config = Config {
        planted: planted.map(str::to_owned),
        time_limit: Duration::from_secs(300),
        ..Config::new(seed)
    };
    catch_unwind(|| baton_simhost::run_with(config, scenario())).is_ok()
}

/// Set `SEEDS` for a longer run.
#[test]
fn whatever_storage_reported_survives() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        assert!(passes(seed, None), "seed {seed}");
    }
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        "rule-1-no-fence",
        "rule-2-lower-version",
        "rule-3-acknowledge-before-sync",
        "rule-3-no-torn-block-repair",
    ] {
        assert!((0..100).any(|seed| !passes(seed, Some(bug))), "{bug} went unnoticed");
    }
}
