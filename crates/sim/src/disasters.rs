//! Losses of data under load that only an operator can get past, and the operator's ways on.
//!
//! Nothing may be served before the operator acts. Afterwards, commits from after a known moment may
//! be gone. Those are struck from the history, and the rest must still pass every checker. So what
//! is left is whole, builds on nothing that was lost, and agrees with `baton_outcome`.

use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, Task, now, rare, sleep, timeout};
use baton_model::LifeId;
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{DiskImage, Machine};
use baton_storage::MirrorState;
use baton_transactions::Xid;

use crate::checks::{Checker, Verdict, losses, require};
use crate::cluster::{Cluster, POLL};
use crate::history::Attempt;
use crate::run::{read_everything, step};
use crate::scenario::Stack;
use crate::sql;

/// Long enough for mirrors to copy what they lack, and for a cluster that can serve to do so.
const A_WHILE: Duration = Duration::from_secs(2);

/// What the operator does about two mirrors that wait for the third.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WayOn {
    StartIt,
    AbandonIt,
    ReplaceIt,
}

/// What a mirror misses, while it gets the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    Blocks,
    /// Meanwhile a node restarts, and its log is replayed and retired.
    BlocksOfARetiredLog,
    /// The first node's appends, which those of the others build on.
    OneLog,
    /// The first node's blocks, and all news from the other mirrors. The other nodes' trims arrive.
    OneNodesBlocks,
    /// All that some of the nodes and mirrors send.
    SomeLinks,
}

impl Lag {
    fn any() -> Self {
        use Lag::*;
        pick(&[Blocks, Blocks, BlocksOfARetiredLog, OneLog, SomeLinks, SomeLinks, SomeLinks])
    }
}

/// One of the disasters that the cluster's storage can suffer.
pub async fn any(cluster: &Rc<Cluster>) -> Verdict {
    match below(2) {
        _ if !cluster.is_mirrored() => older_lone_folder(cluster).await,
        0 => sole_survivor(cluster).await,
        _ => {
            let way_on = pick(&[WayOn::StartIt, WayOn::AbandonIt, WayOn::ReplaceIt]);
            cold_start_of_two(cluster, !one_in(3), (!one_in(3)).then(Lag::any), way_on).await
        }
    }
}

/// Clients at work on a sound cluster.
struct Load<'a> {
    cluster: &'a Rc<Cluster>,
    clients: Vec<Task<()>>,
    began: Instant,
    /// The last life that is known to have served.
    last_life: LifeId,
}

impl<'a> Load<'a> {
    async fn begin(cluster: &'a Rc<Cluster>) -> Verdict<Self> {
        step("making the mirrors whole", cluster.mirrors_whole()).await?;
        sleep(A_WHILE).await;
        cluster.pace.start_again();
        let last_life = cluster.view().await.last_life;
        Ok(Self { cluster, clients: cluster.start_clients(), began: now(), last_life })
    }

    async fn run(&self, time: Duration) {
        let end = now() + time;
        while now() < end {
            self.cluster.pace.rush(40).await;
            sleep(millis(0..60)).await;
        }
        self.cluster.pace.rush(40).await;
    }

    /// Has a life begin, and hand out transaction IDs, which a lost history must not give out again.
    async fn restart_a_node(&mut self) -> Verdict {
        let node = below(self.cluster.scenario.nodes);
        self.cluster.machine(node).kill();
        self.cluster.start_node(node);
        step("writing through a new life", self.cluster.write_through(node, 0..1)).await?;
        self.last_life = self.lives().fold(self.last_life, LifeId::max);
        Ok(())
    }

    /// Has a mirror fall behind, and perhaps begin to catch up.
    async fn let_lag(&mut self, mirror: Machine, lag: Lag) -> Verdict {
        let cluster = self.cluster;
        let (first, mirrors) = (cluster.machine(0), cluster.mirrors());
        for machine in cluster.servers().into_iter().filter(|&other| other != mirror) {
            let link = machine.link_to(mirror);
            match lag {
                Lag::Blocks => link.hold_large_writes(cluster.scenario.block_size * 2),
                // A replay's few blocks must be held, and the view that retires its log must not.
                Lag::BlocksOfARetiredLog => link.hold_large_writes(cluster.scenario.block_size / 2),
                Lag::OneLog if machine == first || mirrors.contains(&machine) => link.hold(),
                Lag::SomeLinks if one_in(2) => link.hold(),
                Lag::OneNodesBlocks if mirrors.contains(&machine) => link.hold(),
                Lag::OneNodesBlocks if machine == first => {
                    link.hold_large_writes(cluster.scenario.block_size * 2);
                }
                Lag::OneLog | Lag::OneNodesBlocks | Lag::SomeLinks => {}
            }
        }
        match lag {
            Lag::OneLog => self.run(millis(20..200)).await,
            Lag::OneNodesBlocks => self.run(millis(100..600)).await,
            Lag::BlocksOfARetiredLog => {
                self.restart_a_node().await?;
                step("retiring a log", cluster.whole()).await?;
                self.run(millis(0..20)).await;
            }
            Lag::Blocks | Lag::SomeLinks => {
                if one_in(3) {
                    self.restart_a_node().await?;
                }
                self.run(pick(&[millis(0..20), millis(0..600)])).await;
                if one_in(4) {
                    baton_simhost::heal_network();
                    self.run(millis(0..300)).await;
                }
            }
        }
        Ok(())
    }

    fn lives(&self) -> impl Iterator<Item = LifeId> {
        let nodes = 0..self.cluster.scenario.nodes;
        nodes.filter_map(|node| self.cluster.current(node)).map(|(life, _)| life.id())
    }

    async fn cut_power(&mut self) {
        self.cluster.mirrors().into_iter().for_each(Machine::cut_power);
        self.cluster.machines().into_iter().for_each(Machine::kill);
        self.cluster.proxies.iter().for_each(|proxy| proxy.doomed().kill());
        self.cluster.pace.stop();
        // The clients record what they had sent when they see their connections close.
        sleep(Duration::from_millis(200)).await;
        self.clients.clear();
        // It has seen how far the folders had got, and would tell them.
        self.cluster.disconnect_observer();
        baton_simhost::heal_network();
    }

    /// Gives up the IDs of the lives after `known`. No folder has heard of those, so nothing can keep
    /// their IDs from being issued again. Their transactions are still judged by the data.
    fn forget_lives_after(&mut self, known: LifeId) {
        self.last_life = self.last_life.min(known);
        for attempt in &mut self.cluster.history().attempts {
            attempt.xid.take_if(|&mut xid| Xid(xid).life() > known);
        }
    }

    /// Settles the history by the data. Commits that were acknowledged before `safe` must be there.
    async fn survey_damage(self, safe: Instant) -> Verdict {
        let cluster = self.cluster;
        cluster.heal();
        step("finding storage", cluster.connect_observer()).await?;
        step("recovering from the disaster", cluster.whole()).await?;
        // A transaction ID is a life and a serial number. The history shows one issued twice only if
        // clients happened to ask for it both times, so the lives are compared too.
        let again = self.lives().find(|&life| life <= self.last_life);
        require!(Checker::Outcome, again.is_none(), "the IDs of {again:?} are issued again");
        let during = self.began..now();
        if cluster.scenario.stack == Stack::Sql {
            let is_recent = |attempt: &Attempt| during.contains(&attempt.began);
            step("asking for outcomes", sql::ask_for_outcomes(cluster, is_recent)).await?;
        }
        let last = read_everything(cluster).await?;
        losses::forgive(&mut cluster.history(), cluster.scenario.stack, &last, during, safe);
        Ok(())
    }
}

/// A mirror lags behind some of the nodes and mirrors, and then it is the only one left.
pub async fn sole_survivor(cluster: &Rc<Cluster>) -> Verdict {
    let (mut load, survivor) = (Load::begin(cluster).await?, pick(&cluster.mirrors()));
    load.run(millis(0..200)).await;
    load.let_lag(survivor, Lag::any()).await?;
    load.cut_power().await;
    go_on_alone(load, survivor).await
}

/// The operator's way on from one folder, while no mirror runs.
async fn go_on_alone(load: Load<'_>, survivor: Machine) -> Verdict {
    let cluster = load.cluster;
    cluster.data_is_lost.set(true);
    let set = cluster.mirrors.replace(vec![survivor]);
    cluster.sole_survivor.set(true);
    cluster.start_storage();
    sleep(A_WHILE).await;
    cluster.sole_survivor.set(false);
    let safe = if survivor.is_running() {
        rare!("disaster: a sole survivor goes on");
        load.began
    } else {
        rare!("disaster: a sole survivor is refused, and the others come back");
        cluster.mirrors.replace(set);
        now()
    };
    load.survey_damage(safe).await
}

/// All three folders are put back from snapshots, and the newest is of a mirror that was lagging.
pub async fn skewed_snapshots(cluster: &Rc<Cluster>, lag: Lag) -> Verdict {
    let (mut load, mut mirrors) = (Load::begin(cluster).await?, cluster.mirrors());
    mirrors.rotate_left(below(3));
    let [oldest, older, newest] = mirrors[..] else { panic!("the cluster has no mirrors") };
    load.run(millis(0..200)).await;
    let first = oldest.disk().image();
    if one_in(2) {
        load.run(pick(&[millis(0..20), millis(0..400)])).await;
    }
    let (second, taken) = (older.disk().image(), now());
    let known_to_older = cluster.saved_lives.borrow()[&older].max(load.last_life);
    load.let_lag(newest, lag).await?;
    load.cut_power().await;
    let known = cluster.saved_lives.borrow()[&newest].max(known_to_older);
    cluster.data_is_lost.set(true);
    let latest = [oldest, older].map(|mirror| (mirror, mirror.disk().image()));
    oldest.disk().restore(first);
    older.disk().restore(second);
    cluster.heal();
    step("finding storage", cluster.connect_observer()).await?;
    if timeout(A_WHILE * 3, cluster.view()).await.is_ok() {
        rare!("disaster: snapshots of different instants serve");
        load.forget_lives_after(known);
        return load.survey_damage(taken).await;
    }
    rare!("disaster: snapshots of different instants are refused");
    cluster.servers().into_iter().for_each(Machine::kill);
    cluster.disconnect_observer();
    // These come back only if the survivor is refused.
    for (mirror, disk) in latest {
        mirror.disk().restore(disk);
    }
    go_on_alone(load, newest).await
}

/// One mirror is down, and then the power fails. It comes back first, beside one whose disk may have
/// been rolled back: to after the first one's stop, or else to before a `lag` that ended in that stop.
pub async fn cold_start_of_two(
    cluster: &Rc<Cluster>,
    rolls_back: bool,
    lag: Option<Lag>,
    way_on: WayOn,
) -> Verdict {
    let (mut load, mut mirrors) = (Load::begin(cluster).await?, cluster.mirrors());
    mirrors.rotate_left(below(3));
    let [stale, older, third] = mirrors[..] else { panic!("the cluster has no mirrors") };
    load.run(millis(0..200)).await;
    if lag.is_none() {
        stale.kill();
        load.run(pick(&[millis(0..20), millis(0..700)])).await;
    }
    let (snapshot, taken) = (older.disk().image(), now());
    if let Some(lag) = lag {
        load.let_lag(stale, lag).await?;
        stale.kill();
    }
    load.restart_a_node().await?;
    load.run(millis(0..200)).await;
    load.cut_power().await;
    if rolls_back {
        cluster.data_is_lost.set(true);
        older.disk().restore(snapshot);
    }
    [stale, older].into_iter().for_each(|mirror| cluster.start_mirror(mirror));
    (0..cluster.scenario.nodes).for_each(|node| cluster.start_node(node));
    sleep(A_WHILE).await;
    let serves = || load.lives().next().is_some();
    require!(Checker::Durability, !serves(), "two restarted mirrors serve without the third");

    step("finding storage", cluster.connect_observer()).await?;
    let disk = third.disk().image();
    let abandon = async || step("giving up a mirror", cluster.abandon(third)).await;
    let goes_on = match way_on {
        WayOn::StartIt => return load.survey_damage(now()).await,
        WayOn::AbandonIt => abandon().await?,
        WayOn::ReplaceIt => {
            third.disk().restore(DiskImage::default());
            cluster.start_mirror(third);
            let goes_on = timeout(A_WHILE * 5, cluster.whole()).await.is_ok();
            require!(
                Checker::Progress,
                goes_on || !abandon().await?,
                "a replacement was no way on"
            );
            goes_on
        }
    };
    if !goes_on {
        rare!("disaster: two mirrors are refused, and the third comes back");
        require!(Checker::Progress, rolls_back, "two sound mirrors cannot go on");
        third.kill();
        third.disk().restore(disk);
        return load.survey_damage(now()).await;
    }
    step("going on without the mirror", cluster.whole()).await?;
    third.kill();
    third.disk().restore(disk);
    cluster.start_mirror(third);
    sleep(A_WHILE * 2).await;
    let is_forked = cluster.state_of(third).await == Some(MirrorState::Forked);
    require!(Checker::Durability, is_forked || !rolls_back, "a mirror of a lost history is back");
    if is_forked {
        rare!("disaster: a forked mirror stays out");
        let problems = step("checking", cluster.observer().verify()).await?.map(|it| it.problems);
        require!(
            Checker::Structure,
            problems.is_ok_and(|all| all.len() == 1),
            "no fork is reported"
        );
        third.kill();
        third.disk().restore(DiskImage::default());
    }
    load.survey_damage(if rolls_back { taken } else { now() }).await
}

/// A lone server's folder is rolled back. A node finds out, and then everything restarts.
pub async fn older_lone_folder(cluster: &Rc<Cluster>) -> Verdict {
    let (mut load, server) = (Load::begin(cluster).await?, cluster.mirrors()[0]);
    load.run(millis(0..200)).await;
    let (snapshot, taken) = (server.disk().image(), now());
    load.restart_a_node().await?;
    load.run(millis(100..200)).await;
    cluster.disconnect_observer();
    server.kill();
    cluster.data_is_lost.set(true);
    server.disk().restore(snapshot);
    cluster.folder_is_older.set(true);
    cluster.start_storage();
    let stopped = async || {
        while server.is_running() {
            sleep(POLL).await;
        }
    };
    step("waiting for a node to find the folder out", stopped()).await?;
    load.cut_power().await;
    cluster.heal();
    let is_refused = timeout(A_WHILE, stopped()).await.is_ok();
    require!(Checker::Durability, is_refused, "a restart has cleared the doubt of an older folder");
    rare!("disaster: an older folder is accepted");
    cluster.folder_is_older.set(false);
    cluster.accept_older.set(true);
    load.survey_damage(taken).await
}
