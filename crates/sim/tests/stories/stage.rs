//! The words that stories are told in.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_model::Version;
use baton_sim::blocks::{self, block_of};
use baton_sim::checks::{Verdict, Violation};
use baton_sim::{Cluster, Scenario, Stack, simulate};
use baton_simhost::Machine;

pub use baton_sim::SMALLEST_BLOCK;

pub type Stage = Rc<Cluster>;

const SEEDS: u64 = 3;

pub fn tell(stack: Stack, nodes: usize, story: impl AsyncFn(&Stage) + Clone + 'static) {
    for seed in 0..SEEDS {
        tell_once(Scenario::story(stack, nodes, seed), story.clone());
    }
}

pub fn tell_once(scenario: Scenario, story: impl AsyncFn(&Stage) + 'static) {
    let seed = scenario.host.seed;
    if let Err(violation) = verdict(scenario, story) {
        panic!("seed {seed}: {violation}");
    }
}

/// Tells the story with a planted bug, and returns what gave the bug away.
pub fn expose(
    bug: &str,
    stack: Stack,
    nodes: usize,
    story: impl AsyncFn(&Stage) + Clone + 'static,
) -> Violation {
    expose_in(bug, |seed| Scenario::story(stack, nodes, seed), story)
}

pub fn expose_in(
    bug: &str,
    scenario: impl Fn(u64) -> Scenario,
    story: impl AsyncFn(&Stage) + Clone + 'static,
) -> Violation {
    let tell = |seed| verdict(scenario(seed).with_bug(Some(bug)), story.clone());
    (0..SEEDS).find_map(|seed| tell(seed).err()).unwrap_or_else(|| panic!("{bug} went unnoticed"))
}

pub fn verdict(scenario: Scenario, story: impl AsyncFn(&Stage) + 'static) -> Verdict {
    if let Ok(filter) = std::env::var("BATON_SIM_LOG") {
        baton_sim::print_logs(filter.parse().expect("BATON_SIM_LOG is a level or a list of them"));
    }
    let script = async move |stage: &Stage| {
        story(stage).await;
        Ok(())
    };
    simulate(scenario, script).verdict
}

pub async fn millis(count: u64) {
    sleep(Duration::from_millis(count)).await;
}

/// Fails the story unless `work` ends in time.
pub async fn within<T>(millis: u64, work: impl Future<Output = T>) -> T {
    let limit = Duration::from_millis(millis);
    timeout(limit, work).await.unwrap_or_else(|_| panic!("still waiting after {limit:?}"))
}

/// Raises one register, and says whether that was acknowledged. If not, nobody else may write the
/// register before this returns.
pub async fn try_put(stage: &Stage, node: usize, key: u64) -> bool {
    let id = stage.history().begin(node, now());
    let acknowledged = blocks::try_write(stage, node, id, vec![key]).await;
    blocks::settle(stage, id, key).await;
    acknowledged
}

pub async fn put(stage: &Stage, node: usize, key: u64) {
    assert!(try_put(stage, node, key).await, "node {node} did not write register {key}");
}

pub async fn get(stage: &Stage, node: usize, key: u64) -> u64 {
    blocks::try_read(stage, node, key).await.expect("the node serves").version
}

/// Stores all that the node has changed. False if it was evicted first.
pub async fn checkpoint(stage: &Stage, node: usize) -> bool {
    blocks::on_node(stage, node, async |_, cache, _| cache.checkpoint().await).await.is_some()
}

pub async fn stored_version(stage: &Stage, through: usize, key: u64) -> Version {
    let read = async move |_: &_, _: &_, storage: &baton_storage::Session| {
        Ok(storage.read_block(block_of(key)).await.expect("storage serves").version)
    };
    blocks::on_node(stage, through, read).await.expect("the node serves")
}

/// The registers whose blocks `node` masters.
pub async fn mastered_by(stage: &Stage, node: usize) -> Vec<u64> {
    let (view, life) = (stage.view().await, stage.current(node).expect("the node serves").0.id());
    let master = |key| view.assignment(block_of(key).bucket(view.buckets.len())).master;
    (0..stage.scenario.registers).filter(|&key| master(key) == life).collect()
}

pub async fn evicted(stage: &Stage, node: usize) {
    let id = Cluster::node_id(node);
    stage.wait_for_view(|view| view.members.iter().all(|member| member.node != id)).await;
}

/// Calls `strike` the next time that any process reaches `mark`, from inside that process. The
/// result says whether it has happened.
pub fn at_mark(mark: &'static str, strike: impl FnOnce() + 'static) -> Rc<Cell<bool>> {
    after(Rc::new(Cell::new(true)), mark, strike)
}

/// Like [`at_mark`], counting only marks that are reached once `armed` is set.
pub fn after(
    armed: Rc<Cell<bool>>,
    mark: &'static str,
    strike: impl FnOnce() + 'static,
) -> Rc<Cell<bool>> {
    let (struck, mut strike) = (Rc::new(Cell::new(false)), Some(strike));
    let flag = struck.clone();
    baton_simhost::on_mark(move |reached| {
        let due = reached == mark && armed.get() && Machine::current().is_running();
        if let Some(strike) = strike.take_if(|_| due) {
            strike();
            flag.set(true);
        }
    });
    struck
}

/// Every process loses power at once, and starts again.
pub async fn cold_start(stage: &Stage) {
    stage.servers().into_iter().for_each(Machine::cut_power);
    stage.heal();
    stage.whole().await;
}
