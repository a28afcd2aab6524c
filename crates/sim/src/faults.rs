//! The faults of a random run. Each one strikes in the midst of a rush, lasts a while, and heals.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep, spawn_task};
use baton_simhost::random::{below, millis, one_in, pick, within};
use baton_simhost::{Delay, DiskImage, Link, Machine, times_reached};

use crate::checks::LONGEST_STALL;
use crate::cluster::Cluster;
use crate::history::Outage;
use crate::scenario::Weather;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash,
    /// Two or three nodes crash, each while the one before is being recovered.
    CrashSeveral,
    CrashEverything,
    /// A node's appends are stuck on their way while its ticks pass, and then it loses power.
    CrashBehindLog,
    /// A node crashes, and then a process dies or freezes at a rarely reached mark.
    StrikeAtMark,
    Pause,
    Leave,
    Partition,
    CutLink,
    CutFromStorage,
    /// Packets are kept, and arrive all at once.
    HoldLink,
    SlowLink,
    /// Lost heartbeats get a healthy node suspected.
    LoseHeartbeats,
    ResetConnections,
    CrashStorage,
    PauseStorage,
    FailSync,
    FillDisk,
    SkewClock,
    /// A second process runs with a node's ID.
    Twin,
    /// Storage comes back with an empty folder, and later with the right one.
    EmptyFolder,
}

use Fault::*;

const STORM: &[Fault] = &[
    Crash,
    Crash,
    Crash,
    CrashSeveral,
    CrashSeveral,
    CrashEverything,
    CrashBehindLog,
    CrashBehindLog,
    CrashBehindLog,
    StrikeAtMark,
    StrikeAtMark,
    StrikeAtMark,
    Pause,
    Pause,
    Leave,
    Partition,
    CutLink,
    CutFromStorage,
    HoldLink,
    HoldLink,
    SlowLink,
    LoseHeartbeats,
    ResetConnections,
    ResetConnections,
    CrashStorage,
    CrashStorage,
    PauseStorage,
    FailSync,
    FillDisk,
    SkewClock,
    Twin,
];

/// Roughly, in bytes on the wire. A tick is smaller.
const SMALLEST_APPEND: usize = 64;

pub type Tally = BTreeMap<Fault, u64>;

/// Injects the scenario's faults, and returns when all have healed.
pub async fn inject(cluster: &Rc<Cluster>) -> Tally {
    let injector = Injector::new(cluster);
    let mut tally = Tally::new();
    let mut under_way = Vec::new();
    // This one comes alone, because a node that restarted meanwhile could not tell the folders apart.
    if cluster.scenario.weather == Weather::Storm && one_in(16) {
        cluster.pace.rush(injector.rush).await;
        injector.suffer(EmptyFolder).await;
        tally.insert(EmptyFolder, 1);
    }
    for _ in 0..cluster.scenario.faults {
        let fault = match cluster.scenario.weather {
            Weather::Outages => injector.outage().await,
            Weather::Storm => {
                cluster.pace.rush(injector.rush).await;
                let (fault, injector) = (pick(STORM), injector.clone());
                under_way.push(spawn_task(async move { injector.suffer(fault).await }));
                fault
            }
        };
        *tally.entry(fault).or_default() += 1;
        if one_in(2) {
            sleep(injector.a_while()).await;
        } else {
            futures::future::join_all(under_way.drain(..)).await;
            sleep(injector.a_while()).await;
        }
    }
    futures::future::join_all(under_way).await;
    tally
}

#[derive(Clone)]
struct Injector {
    cluster: Rc<Cluster>,
    /// The transactions in one rush.
    rush: usize,
    /// How many processes are yet to be struck at a mark.
    ambushes: Rc<Cell<usize>>,
}

fn crash(machine: Machine) {
    if one_in(3) { machine.cut_power() } else { machine.kill() }
}

impl Injector {
    fn new(cluster: &Rc<Cluster>) -> Self {
        let scenario = &cluster.scenario;
        let rush = 40 + scenario.commits / (2 * scenario.faults.max(1));
        let injector = Self { cluster: cluster.clone(), rush, ambushes: Rc::default() };
        let ambusher = injector.clone();
        baton_simhost::on_mark(move |mark| ambusher.ambush(mark));
        injector
    }

    /// The rarer the mark, the likelier the strike.
    fn ambush(&self, mark: &str) {
        if self.ambushes.get() == 0 || !one_in(3 + times_reached(mark) as usize) {
            return;
        }
        self.ambushes.update(|left| left - 1);
        let victim = if one_in(3) { self.any_node() } else { Machine::current() };
        if victim == self.cluster.storage || self.cluster.machines().contains(&victim) {
            tracing::info!(mark, victim = victim.name(), "ambush");
            if one_in(4) { victim.pause() } else { crash(victim) }
        }
    }

    /// Too short to be noticed, just about long enough, or plenty.
    fn a_while(&self) -> Duration {
        let silence = self.cluster.scenario.silence.as_millis() as u64;
        millis(pick(&[0..3, 0..30, silence / 2..silence * 3 / 2, silence..silence * 4]))
    }

    fn any_node(&self) -> Machine {
        pick(&self.cluster.machines())
    }

    /// `count` different nodes.
    fn some_nodes(&self, count: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.cluster.scenario.nodes).collect();
        (0..count.min(nodes.len())).map(|_| nodes.swap_remove(below(nodes.len()))).collect()
    }

    /// A link between two servers, one of them a node.
    fn any_link(&self) -> Link {
        let node = self.any_node();
        let mut others = self.cluster.machines();
        others.retain(|&other| other != node);
        others.push(self.cluster.storage);
        let link = node.link_to(pick(&others));
        pick(&[link, link.reverse()])
    }

    async fn suffer(&self, fault: Fault) {
        let cluster = &self.cluster;
        let (index, storage) = (below(cluster.scenario.nodes), cluster.storage);
        let (node, link) = (cluster.machine(index), self.any_link());
        tracing::info!(?fault, node = node.name(), from = link.from.name(), to = link.to.name());
        let mut links = Vec::new();
        match fault {
            Crash => crash(node),
            CrashSeveral => {
                for victim in self.some_nodes(2 + below(2)) {
                    crash(cluster.machine(victim));
                    sleep(pick(&[millis(0..1), millis(0..10), self.a_while()])).await;
                }
            }
            CrashEverything => cluster.machines().into_iter().chain([storage]).for_each(crash),
            CrashBehindLog => {
                links.push(node.link_to(storage));
                links[0].hold_large_writes(SMALLEST_APPEND);
                sleep(millis(1..30)).await;
                node.cut_power();
                links[0].reset_connections();
            }
            StrikeAtMark => {
                self.ambushes.update(|left| left + 1 + below(2));
                if !one_in(4) {
                    crash(node);
                }
                sleep(cluster.scenario.silence * 2).await;
                self.ambushes.set(0);
            }
            Pause => node.pause(),
            Leave => cluster.ask_to_leave(index),
            Partition => {
                let side = self.some_nodes(1 + below(cluster.scenario.nodes - 1));
                links = cluster.partition(&side, one_in(2));
            }
            CutLink | CutFromStorage | HoldLink => {
                let link = if fault == CutFromStorage { node.link_to(storage) } else { link };
                links = pick(&[vec![link], vec![link.reverse()], vec![link, link.reverse()]]);
                links.iter().copied().for_each(if fault == HoldLink {
                    Link::hold
                } else {
                    Link::cut
                });
            }
            SlowLink => {
                links.push(link);
                link.set_delay(Delay::micros(500, within(1000..=40_000)));
            }
            LoseHeartbeats => {
                links.extend(cluster.machines().into_iter().map(|other| node.link_to(other)));
                links.iter().for_each(|link| link.lose_datagrams(pick(&[1, 1, 2])));
            }
            ResetConnections => {
                for _ in 0..=below(8) {
                    let to_clients = self.any_node().link_to(Machine::current());
                    pick(&[link, self.any_link(), to_clients]).reset_some_connections();
                    sleep(millis(0..4)).await;
                }
            }
            CrashStorage if one_in(3) => crash(storage),
            CrashStorage => {
                storage.disk().cut_power_after(below(24) as u32);
                sleep(millis(10..50)).await;
                storage.cut_power();
            }
            PauseStorage => storage.pause(),
            FailSync => cluster.fail_syncs(),
            FillDisk => cluster.fill_disk(),
            Twin => {
                let twin = cluster.start_twin(index);
                sleep(cluster.scenario.silence * 2).await;
                sleep(self.a_while()).await;
                twin.kill();
            }
            EmptyFolder => {
                storage.kill();
                let folder = storage.disk().image();
                storage.disk().restore(DiskImage::default());
                cluster.start_storage();
                sleep(self.a_while()).await;
                storage.kill();
                storage.disk().restore(folder);
                cluster.start_storage();
            }
            SkewClock => node.skew_wall_clock(millis(0..86_400_000)),
        }
        sleep(self.a_while()).await;
        cluster.pace.hurry(self.rush / 2);
        sleep(millis(0..3)).await;
        tracing::info!(?fault, "heals");
        links.into_iter().for_each(Link::heal);
        match fault {
            Pause => node.resume(),
            PauseStorage => storage.resume(),
            FailSync | FillDisk => cluster.mend_disk(),
            StrikeAtMark => Machine::all().for_each(Machine::resume),
            _ => {}
        }
        if matches!(
            fault,
            Crash | CrashSeveral | CrashBehindLog | CrashEverything | StrikeAtMark | Leave
        ) {
            for index in self.some_nodes(cluster.scenario.nodes) {
                cluster.start_node(index);
                sleep(pick(&[Duration::ZERO, millis(0..5)])).await;
            }
        }
        if matches!(fault, CrashEverything | StrikeAtMark | CrashStorage | FailSync | FillDisk) {
            cluster.start_storage();
        }
    }

    /// Takes a minority out of a healthy cluster, for longer than a stall may last.
    async fn outage(&self) -> Fault {
        let cluster = &self.cluster;
        cluster.whole().await;
        cluster.pace.rush(self.rush).await;
        let victims = self.some_nodes(1 + below((cluster.scenario.nodes - 1) / 2));
        let machines = victims.iter().map(|&victim| cluster.machine(victim));
        let fault = pick(&[Crash, Crash, Pause, Partition]);
        tracing::info!(?fault, ?victims, "outage");
        match fault {
            Crash => machines.for_each(crash),
            Pause => machines.for_each(Machine::pause),
            _ => drop(cluster.partition(&victims, one_in(2))),
        }
        let began = now();
        sleep(LONGEST_STALL).await;
        let survivor = (0..).find(|node| !victims.contains(node)).expect("a majority is left");
        let end = async {
            sleep(Duration::from_millis(500)).await;
            cluster.history().outages.push(Outage { victims, during: began..now() });
            cluster.heal();
        };
        // Writing every register can take a tiny cache seconds, and holds up all other writers.
        let registers = cluster.scenario.registers;
        let write = async {
            cluster.write_through(survivor, registers - 1..registers).await;
            cluster.write_through(survivor, 0..registers).await;
        };
        futures::join!(write, end);
        fault
    }
}
