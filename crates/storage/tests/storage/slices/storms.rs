//! Block servers through every fault at once, while seats move and two members read and write.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use baton_model::BlockId;
use baton_simhost::{DiskImage, Machine};
use baton_storage::{Error, Session};

use super::stage::{Holder, Stage, blocks, member, read};
use super::tell;
use crate::load::below;
use crate::mirror_crashes::disturb_between;
use crate::rig::{Rig, page, pause};

/// All that storage has reported.
#[derive(Default)]
struct Ledger {
    durable: RefCell<BTreeMap<u64, u64>>,
    /// What a message from the member that reported each of those would have carried.
    news: RefCell<BTreeMap<u64, Vec<u8>>>,
    last_sent: Cell<u64>,
    writes: Cell<u64>,
}

impl Ledger {
    fn least(&self, id: u64) -> u64 {
        self.durable.borrow().get(&id).copied().unwrap_or(0)
    }

    fn raise(&self, by: &Session, id: u64, version: u64) {
        if version > self.least(id) {
            let mut news = Vec::new();
            by.vector_clock().write_news(&mut 0, &mut news);
            self.durable.borrow_mut().insert(id, version);
            self.news.borrow_mut().insert(id, news);
        }
    }

    async fn work(self: Rc<Self>, session: Session) {
        loop {
            match self.operate(&session).await {
                Ok(()) => pause(below(30)).await,
                Err(Error::Outage | Error::DiskFull) => pause(50).await,
                Err(error) => panic!("{error}"),
            }
        }
    }

    async fn operate(&self, session: &Session) -> Result<(), Error> {
        let id = *any(&Vec::from_iter(blocks()));
        let least = self.least(id);
        if below(3) == 0 {
            session.vector_clock().read_news(&self.news.borrow()[&id]).unwrap();
            let found = session.read_current(BlockId(id)).await?;
            assert_eq!(found, page(id, found.version.0.max(least)));
        } else if below(2) == 0 {
            let found = session.read_newest(BlockId(id)).await?;
            assert!(found.page.version.0 >= least, "{:?} after version {least}", found.page);
            assert_eq!(found.page, page(id, found.page.version.0));
            self.raise(session, id, found.durable.0);
        } else {
            let version = self.last_sent.get() + 1;
            self.last_sent.set(version);
            // Half of the blocks are seldom written, so that only copying can bring them to a newcomer.
            let ids = Vec::from_iter(
                blocks().filter(|it| below(if it % 2 == 0 { 20 } else { 2000 }) == 0),
            );
            session.write_blocks(ids.iter().map(|&id| page(id, version)).collect()).await?;
            ids.into_iter().for_each(|id| self.raise(session, id, version));
            self.writes.update(|count| count + 1);
        }
        Ok(())
    }
}

fn any<T>(all: &[T]) -> &T {
    &all[below(all.len() as u64) as usize]
}

async fn disturb(stage: &Stage) {
    let is_root = below(5) == 0;
    let machine = if is_root { any(&stage.roots).machine } else { any(&stage.holders).machine };
    let other = *any(&Vec::from_iter(Machine::all().filter(|&it| it != machine)));
    disturb_between(machine, other, || below(if below(8) == 0 { 4000 } else { 400 })).await;
    start_the_dead(stage);
}

fn start_the_dead(stage: &Stage) {
    stage.roots.iter().filter(|root| !root.machine.is_running()).for_each(Rig::restart);
    for holder in stage.holders.iter().filter(|holder| !holder.machine.is_running()) {
        let error = holder.stopped_by();
        assert!(error.as_ref().is_none_or(|it| it.contains("no storage space")), "{error:?}");
        holder.restart();
    }
}

async fn storm(stage: &Stage) {
    for _ in 0..below(4) {
        futures::join!(disturb(stage), async {
            pause(below(300)).await;
            disturb(stage).await;
        });
    }
}

async fn settle(stage: &Stage) {
    for _ in 0..600 {
        start_the_dead(stage);
        if stage.is_settled() {
            return;
        }
        pause(100).await;
    }
    let figures = Vec::from_iter(stage.holders.iter().map(Holder::figures));
    panic!("they never settled: {figures:?} {:?} {:?}", stage.map().servers, stage.map().teams);
}

/// Loses a folder, or has the operator change the servers. Returns any that is to leave.
async fn upheaval(stage: &mut Stage) -> Option<Holder> {
    let (victim, copies) = (any(&stage.holders).clone(), stage.map().copies);
    let older = victim.machine.disk().image();
    storm(stage).await;
    match below(6) {
        0 if copies == 3 => victim.restart_on(older),
        1 if copies == 3 => victim.restart_on(DiskImage::default()),
        2 => {
            let other = any(&stage.holders);
            [&victim, other].into_iter().for_each(Holder::stop);
            let (one, two) = (victim.machine.disk().image(), other.machine.disk().image());
            victim.restart_on(two);
            other.restart_on(one);
        }
        3 => {
            stage.add();
            stage.holders.last_mut().unwrap().replaces = Some(victim.address());
            start_the_dead(stage);
            return Some(victim);
        }
        _ if stage.holders.len() > copies + below(3) as usize => {
            let revive = async {
                loop {
                    pause(500).await;
                    start_the_dead(stage);
                }
            };
            futures::future::select(Box::pin(stage.drain(&victim)), Box::pin(revive)).await;
            return Some(victim);
        }
        _ => stage.add().restart(),
    }
    None
}

async fn scenario(copies: usize) {
    let mut stage = match below(2) {
        0 => Stage::start(copies, copies + 1).await,
        _ => Stage::mirrored(copies, copies + 1).await,
    };
    let (ledger, (machine, session)) = (Rc::new(Ledger::default()), member(&stage.roots[0]).await);
    stage.write(1..2).await;
    blocks().for_each(|id| ledger.raise(&stage.session, id, 1));
    let work = |session: &Session| {
        futures::future::join_all([(); 2].map(|()| ledger.clone().work(session.clone())))
    };
    let _load = (
        baton_host::spawn_task(work(&stage.session)),
        baton_host::spawn_task(machine.call(work(&session))),
    );
    for _ in 0..5 {
        let leaver = upheaval(&mut stage).await;
        storm(&stage).await;
        settle(&stage).await;
        if let Some(leaver) = leaver {
            leaver.stop();
            stage.holders.retain(|it| it.machine != leaver.machine);
        }
        assert_eq!(stage.map().present().count(), stage.holders.len());
    }
    let machines =
        stage.holders.iter().map(|it| it.machine).chain(stage.roots.iter().map(|it| it.machine));
    machines.for_each(Machine::cut_power);
    settle(&stage).await;
    for id in blocks() {
        let least = ledger.least(id);
        assert!(read(&stage.session, id).await.unwrap() >= least);
    }
    assert!(ledger.writes.get() > 50);
    assert_eq!(stage.storage.verify().await.unwrap().problems, [""; 0]);
    // No fault here damages anything, so a repair would hide a bug.
    for repair in ["slices-mend-a-block", "slices-looks-for-extents", "storage-rebuilds-versions"] {
        assert_eq!(baton_simhost::times_reached(repair), 0, "{repair}");
    }
}

#[test]
fn whatever_one_copy_reported_survives() {
    tell(&[], || scenario(1));
}

#[test]
fn whatever_three_copies_reported_survives() {
    tell(&[], || scenario(3));
}
