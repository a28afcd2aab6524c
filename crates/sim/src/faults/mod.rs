//! The faults of a random run. Each one strikes in the midst of a rush, lasts a while, and heals.

mod bad_disks;
mod block_servers;
mod disks;
mod filling;
mod long_logs;
mod network;
mod nodes;
mod outages;
mod proxies;
mod releases;
mod sickness;
mod storage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{sleep, spawn_task};
use baton_simhost::Machine;
use baton_simhost::random::{below, millis, one_in, pick};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};

use crate::cluster::Cluster;
use crate::scenario::Weather;

pub(crate) use network::links_between;

/// How often each kind of fault has struck.
pub type Tally = BTreeMap<&'static str, u64>;

#[derive(Clone, Copy)]
struct Fault {
    name: &'static str,
    /// How likely it is, beside the others of its list.
    weight: usize,
    /// Strikes, lasts and heals.
    run: fn(&Injector) -> LocalBoxFuture<'_, ()>,
}

/// Lists methods of [`Injector`], each with its weight.
macro_rules! faults {
    ($($name:ident: $weight:literal),+ $(,)?) => {
        &[$(Fault { name: stringify!($name), weight: $weight, run: |it| it.$name().boxed_local() }),+]
    };
}

const OF_NODES: &[Fault] = faults![
    crash_node: 3, crash_several_nodes: 2, crash_behind_log: 3, pause_node: 2, leave: 1,
    lose_heartbeats: 1, skew_clock: 1, start_twin: 1, sicken_node: 3,
];
/// These may stop a storage server, or cut it off.
const OF_EVERYTHING: &[Fault] = faults![
    crash_everything: 1, strike_at_mark: 3, partition: 1, cut_link: 1, cut_from_storage: 1,
    hold_link: 2, slow_link: 1, reset_connections: 2, crash_storage: 2, pause_storage: 1,
    fail_syncs: 1, fill_disk: 1, start_copy: 2,
];
/// These strike block servers too.
const OF_MIRRORS: &[Fault] = faults![
    crash_mirror_and_node: 2, crash_several_mirrors: 2, cut_off_mirror: 3, slow_mirror: 1,
    wipe_mirror: 4, move_mirror: 2, flip_bits: 2, lose_blocks: 3, lose_versions: 1, lose_file: 1,
    roll_back_control: 1,
];
const OF_BLOCK_SERVERS: &[Fault] = faults![
    crash_block_servers: 3, crash_zone: 2, cut_from_block_servers: 2, crash_ahead_of_writes: 3,
    add_block_server: 2, drain_block_server: 2, copy_block_server: 2,
];
const BLOCK_SERVER_OUTAGES: &[Fault] =
    faults![zone_outage: 6, slice_outage: 6, slice_and_node_outage: 6];
const OF_PROXIES: &[Fault] = faults![
    restart_proxy: 2, pause_proxy: 1, cut_proxy_from_node: 3, reset_proxy_connections: 5,
    strand_resumptions: 2,
];
const SHIFTS: &[Fault] = faults![crash_host: 1, slow_node: 1];
const LAGGARDS: &[Fault] = faults![lagging_node: 1];
const OUTAGES: &[Fault] = faults![node_outage: 3, sick_node_outage: 3, slow_disks_outage: 1];
const MIRROR_OUTAGES: &[Fault] =
    faults![mirror_outage: 3, mirror_and_node_outage: 6, majority_outage: 3];
const BAD_DISKS: &[Fault] = faults![long_full_disk: 1, hung_disk: 1, failing_reads: 1];
const LONG_LOGS: &[Fault] = faults![long_log_outage: 1];
const FILLING_MIRRORS: &[Fault] = faults![restarts_in_a_rebuild: 3, restarts_after_an_abandon: 1];
const GROWTH: &[Fault] = faults![restarts_in_a_growth: 1];
const UPGRADE: &[Fault; 2] = faults![mix_releases: 1, finalize: 1];
/// These come alone. Each says why.
const SPECIAL: &[Fault; 3] = faults![empty_folder: 1, roll_back_mirror: 1, grow: 1];

/// Injects the scenario's faults, and returns when all have healed.
pub async fn inject(cluster: &Rc<Cluster>) -> Tally {
    let (injector, scenario) = (Injector::new(cluster), &cluster.scenario);
    let [empty_folder, roll_back_mirror, grow] = *SPECIAL;
    let (mut under_way, grows_at) = (Vec::new(), below(scenario.faults));
    if scenario.weather == Weather::Storm && !cluster.is_mirrored() && one_in(16) {
        cluster.pace.rush(injector.rush).await;
        injector.suffer(empty_folder).await;
    }
    if scenario.shifts_sessions {
        injector.suffer(draw([SHIFTS])).await;
    }
    if scenario.has_laggard {
        injector.suffer(draw([LAGGARDS])).await;
    }
    for turn in 0..scenario.faults {
        if scenario.grows && turn == grows_at && scenario.weather != Weather::FillingMirrors {
            injector.suffer(grow).await;
        }
        let is_redundant = !cluster.redundant_machines().is_empty();
        let choose = |plain: &[&[Fault]], mirrored: Option<_>, spread| {
            draw(plain.iter().copied().chain(mirrored).chain(scenario.spreading.and(Some(spread))))
        };
        if scenario.weather == Weather::Outages {
            let mirrored = cluster.is_mirrored().then_some(MIRROR_OUTAGES);
            injector.suffer(choose(&[OUTAGES], mirrored, BLOCK_SERVER_OUTAGES)).await;
        } else if scenario.weather == Weather::BadDisks {
            injector.suffer(draw([BAD_DISKS])).await;
        } else if scenario.weather == Weather::LongLogs {
            injector.suffer(draw([LONG_LOGS])).await;
        } else if scenario.weather == Weather::FillingMirrors {
            let faults = if cluster.is_mirrored() { FILLING_MIRRORS } else { GROWTH };
            injector.suffer(draw([faults])).await;
        } else if is_redundant && one_in(16) {
            join_all(under_way.drain(..)).await;
            injector.suffer(roll_back_mirror).await;
        } else {
            cluster.pace.rush(injector.rush).await;
            let of_proxies = if scenario.proxies > 0 { OF_PROXIES } else { &[] };
            let fault = choose(
                &[OF_NODES, OF_EVERYTHING, of_proxies],
                is_redundant.then_some(OF_MIRRORS),
                OF_BLOCK_SERVERS,
            );
            let step = scenario.upgrades.then(|| UPGRADE[2 * turn / scenario.faults]);
            for fault in [fault].into_iter().chain(step) {
                let injector = injector.clone();
                under_way.push(spawn_task(async move { injector.suffer(fault).await }));
            }
        }
        if one_in(2) {
            join_all(under_way.drain(..)).await;
        }
        sleep(injector.a_while()).await;
    }
    join_all(under_way).await;
    injector.tally.take()
}

fn draw<'f>(lists: impl IntoIterator<Item = &'f [Fault]>) -> Fault {
    let weighed = lists.into_iter().flatten().flat_map(|&fault| vec![fault; fault.weight]);
    pick(&weighed.collect::<Vec<_>>())
}

fn crash(machine: Machine) {
    tracing::info!(machine = machine.name(), "crashes");
    if one_in(3) { machine.cut_power() } else { machine.kill() }
}

/// `count` different ones, in any order.
fn some_of<T>(mut all: Vec<T>, count: usize) -> Vec<T> {
    (0..count.min(all.len())).map(|_| all.swap_remove(below(all.len()))).collect()
}

fn at_least_one_of<T>(all: Vec<T>) -> Vec<T> {
    let count = 1 + below(all.len());
    some_of(all, count)
}

struct Injector {
    cluster: Rc<Cluster>,
    /// The transactions in one rush.
    rush: usize,
    tally: RefCell<Tally>,
    /// How many processes are yet to be struck at a mark.
    ambushes: Cell<usize>,
    /// A fault is about to harm a mirror's disk, so no other may.
    disk_at_risk: Cell<bool>,
}

impl Injector {
    fn new(cluster: &Rc<Cluster>) -> Rc<Self> {
        let scenario = &cluster.scenario;
        let rush = 40 + scenario.commits / (2 * scenario.faults.max(1));
        let (tally, ambushes, disk_at_risk) = Default::default();
        let injector =
            Rc::new(Self { cluster: cluster.clone(), rush, tally, ambushes, disk_at_risk });
        let ambusher = injector.clone();
        baton_simhost::on_mark(move |mark| ambusher.ambush(mark));
        injector
    }

    async fn suffer(&self, fault: Fault) {
        tracing::info!(fault = fault.name, "strikes");
        self.count(fault.name, 1);
        (fault.run)(self).await;
        tracing::info!(fault = fault.name, "has healed");
    }

    fn count(&self, fault: &'static str, change: i64) {
        let mut tally = self.tally.borrow_mut();
        let times = tally.entry(fault).or_default();
        *times = times.strict_add_signed(change);
    }

    /// Too short to be noticed, just about long enough, or plenty.
    fn a_while(&self) -> Duration {
        let silence = self.cluster.scenario.silence.as_millis() as u64;
        millis(pick(&[0..3, 0..30, silence / 2..silence * 3 / 2, silence..silence * 4]))
    }

    /// Lets a fault last, and returns in the midst of the rush in which it is to heal.
    async fn last(&self) {
        sleep(self.a_while()).await;
        self.cluster.pace.hurry(self.rush / 2);
        sleep(millis(0..3)).await;
    }

    fn any_node(&self) -> Machine {
        pick(&self.cluster.machines())
    }

    fn some_nodes(&self, count: usize) -> Vec<usize> {
        some_of((0..self.cluster.scenario.nodes).collect(), count)
    }

    fn any_mirror(&self) -> Machine {
        pick(&self.cluster.mirrors())
    }

    /// A mirror, or a block server.
    fn any_storage(&self) -> Machine {
        pick(&self.cluster.storage_machines())
    }

    fn some_mirrors(&self) -> Vec<Machine> {
        at_least_one_of(self.cluster.mirrors())
    }

    fn some_storage(&self) -> Vec<Machine> {
        at_least_one_of(self.cluster.storage_machines())
    }

    /// Starts the nodes that are not running, one by one.
    async fn restart_nodes(&self) {
        for node in self.some_nodes(self.cluster.scenario.nodes) {
            self.cluster.start_node(node);
            sleep(pick(&[Duration::ZERO, millis(0..5)])).await;
        }
    }
}
