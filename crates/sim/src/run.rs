//! One run: boot, the script, healing, and the verdict.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, now, sleep, timeout};
use baton_simhost::Machine;
use baton_simhost::random::{one_in, pick};
use futures::future::{Either, OptionFuture, join_all, select};

use crate::archive::Archive;
use crate::checks::{self, Checker, LONGEST_STALL, Verdict, Violation, require, rules};
use crate::cluster::Cluster;
use crate::faults::{self, Tally};
use crate::history::FinalState;
use crate::scenario::{Scenario, Stack};
use crate::{blocks, disasters, sql};

/// How long a healthy cluster gets for each step that the simulator waits on.
const PATIENCE: Duration = Duration::from_secs(30);
/// How many commits of the full workload a cluster makes once it has healed.
const MIXED_COMMITS: usize = 200;
const LONGEST_SCRIPT: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub struct Run<T> {
    pub verdict: Verdict<T>,
    /// Acknowledged transactions that changed something.
    pub commits: usize,
    pub trace: u64,
    pub polls: u64,
    pub elapsed: Duration,
    pub marks: BTreeMap<&'static str, u64>,
}

impl<T> Run<T> {
    /// A run that was cut short, and left no figures.
    pub(crate) fn failed(violation: Violation) -> Self {
        let (commits, trace, polls, elapsed, marks) = Default::default();
        Self { verdict: Err(violation), commits, trace, polls, elapsed, marks }
    }
}

pub fn simulate_seed(stack: Stack, seed: u64, bug: Option<&str>) -> Run<Tally> {
    simulate(Scenario::draw(stack, seed).with_bug(bug), random_run)
}

/// Boots a cluster, runs `script`, heals whatever it left broken, and checks everything.
pub fn simulate<T: 'static>(
    scenario: Scenario,
    script: impl AsyncFnOnce(&Rc<Cluster>) -> Verdict<T> + 'static,
) -> Run<T> {
    let host = scenario.host.clone();
    let main = async move {
        let cluster = Cluster::new(scenario);
        rules::watch(&cluster);
        baton_host::spawn(keep_connections_alive());
        let work = async {
            step("starting", cluster.boot()).await?;
            if cluster.scenario.stack == Stack::Sql {
                step("making the tables", sql::set_up(&cluster)).await?;
            }
            let output = timeout(LONGEST_SCRIPT, script(&cluster)).await;
            let output =
                output.map_err(|_| Checker::Progress.violation("the script is stuck"))??;
            let concluded = async {
                conclude(&cluster).await?;
                if cluster.scenario.ends_in_disaster {
                    disasters::any(&cluster).await?;
                    conclude(&cluster).await?;
                }
                Verdict::Ok(())
            };
            let concluded = concluded.await;
            match (concluded, cluster.lateness.take()) {
                (Err(graver), _) if graver.checker != Checker::Progress => Err(graver),
                (_, Some(lateness)) => Err(lateness),
                (concluded, None) => concluded.map(|()| output),
            }
        };
        let verdict = match select(pin!(cluster.violation.wait()), pin!(work)).await {
            Either::Left((violation, _)) => Err(violation.clone()),
            Either::Right((verdict, _)) => cluster.violation.get().cloned().map_or(verdict, Err),
        };
        let history = cluster.history();
        (
            verdict,
            history
                .attempts
                .iter()
                .filter(|a| a.acknowledged().is_some() && a.changes_data())
                .count(),
        )
    };
    match catch_unwind(AssertUnwindSafe(|| baton_simhost::run_with(host, main))) {
        Ok(baton_simhost::Report { output: (verdict, commits), trace, polls, elapsed, marks }) => {
            Run { verdict, commits, trace, polls, elapsed, marks }
        }
        Err(panic) => {
            Run::failed(Checker::Assertion.violation(baton_simhost::panic_message(&*panic)))
        }
    }
}

/// The clients' TCP keepalive. Without it, one whose node has lost power and come back goes on
/// waiting for a reply, on a connection that the node has never heard of.
pub(crate) async fn keep_connections_alive() {
    loop {
        sleep(Duration::from_secs(1)).await;
        Machine::current().send_keepalives();
    }
}

pub(crate) async fn step<T>(what: &str, work: impl Future<Output = T>) -> Verdict<T> {
    tracing::info!("{what}");
    timeout(PATIENCE, work).await.map_err(|_| Checker::Progress.violation(format!("stuck {what}")))
}

/// Tells a story while the clients of a random run begin a transaction every `gap`.
pub async fn beside_clients(cluster: &Rc<Cluster>, gap: Duration, story: impl Future<Output = ()>) {
    let (clients, mut story) = (cluster.start_clients(), pin!(story));
    while timeout(gap, &mut story).await.is_err() {
        cluster.pace.hurry(1);
    }
    cluster.pace.stop();
    join_all(clients).await;
}

/// Random transactions under random faults.
pub async fn random_run(cluster: &Rc<Cluster>) -> Verdict<Tally> {
    let archive = OptionFuture::from(cluster.scenario.has_archive.then(|| Archive::start(cluster)));
    let archive = archive.await.transpose()?;
    let clients = cluster.start_clients();
    let tally = faults::inject(cluster).await;
    cluster.heal();
    if cluster.scenario.upgrades {
        step("finishing the upgrade", cluster.finish_upgrade()).await?;
    }
    cluster.lateness.set(commit_after_healing(cluster).await.err());
    if cluster.scenario.has_impatience {
        sql::stop_long_transactions(cluster).await?;
    }
    if cluster.scenario.fills_disks && cluster.scenario.stack == Stack::Sql {
        sql::fill_and_free_disks(cluster).await?;
    }
    cluster.pace.stop();
    step("finishing the clients' transactions", join_all(clients)).await?;
    if let Some(archive) = archive {
        archive.restore_some(cluster).await?;
    }
    Ok(tally)
}

/// Reaches the scenario's count of commits in time: first with the full workload, and then with
/// payments that fight over the hot rows, but neither dawdle nor deadlock. Now and then the payments
/// must make up the whole count by themselves, in a time of their own.
async fn commit_after_healing(cluster: &Cluster) -> Verdict {
    let limit = if cluster.scenario.is_starved() { LONGEST_SCRIPT } else { PATIENCE };
    let (pace, count, deadline) = (&cluster.pace, cluster.scenario.commits, now() + limit);
    commit_until(cluster, pace.commits() + MIXED_COMMITS, deadline).await?;
    pace.orderly.set(true);
    let calm_since = now();
    let again = one_in(4).then(|| (pace.commits() + count, now() + limit));
    let grace = if cluster.scenario.allows_the_pace() { Duration::ZERO } else { 3 * limit };
    for (target, deadline) in [(count, deadline)].into_iter().chain(again) {
        commit_until(cluster, target, deadline + grace).await?;
    }
    if !cluster.scenario.is_starved() {
        cluster.history().calms.push(calm_since..now());
    }
    Ok(())
}

/// Keeps the clients of a healthy cluster running flat out. It may neither stall nor be late.
async fn commit_until(cluster: &Cluster, target: usize, deadline: Instant) -> Verdict {
    let pace = &cluster.pace;
    let mut latest = (pace.commits(), now());
    while latest.0 < target {
        pace.rush(40).await;
        if pace.commits() > latest.0 {
            latest = (pace.commits(), now());
        }
        require!(Checker::Progress, latest.1.elapsed() <= LONGEST_STALL, "commits have stopped");
        require!(Checker::Progress, now() <= deadline, "commits crawl: {} of {target}", latest.0);
    }
    tracing::info!(target, spare = ?(deadline - now()), "the commits are done");
    Ok(())
}

async fn conclude(cluster: &Rc<Cluster>) -> Verdict {
    let scenario = &cluster.scenario;
    cluster.heal();
    step("recovering", cluster.whole()).await?;
    for node in 0..scenario.nodes {
        let keys = 0..if node == 0 { scenario.registers } else { 1 };
        step("writing through every node", cluster.write_through(node, keys)).await?;
    }
    // A commit whose client has hung up may still be on its way.
    sleep(Duration::from_millis(100)).await;
    step("making the mirrors whole", cluster.mirrors_whole()).await?;
    if one_in(2) {
        cluster.servers().into_iter().for_each(Machine::cut_power);
        cluster.heal();
        step("starting cold", cluster.whole()).await?;
    }
    if cluster.is_mirrored() && one_in(2) {
        // Any two of them must have everything.
        pick(&cluster.mirrors()).kill();
    }
    if scenario.stack == Stack::Sql {
        step("recalling outcomes", sql::recall_outcomes(cluster)).await?;
    }
    let last = read_everything(cluster).await?;
    cluster.history().last = last;
    checks::check(&cluster.history())?;
    cluster.start_storage();
    step("making the mirrors whole", cluster.mirrors_whole()).await?;
    let problems = step("checking the structure", cluster.problems()).await?;
    require!(Checker::Structure, problems.is_empty(), "{problems:?}");
    Ok(())
}

pub(crate) async fn read_everything(cluster: &Rc<Cluster>) -> Verdict<FinalState> {
    match cluster.scenario.stack {
        Stack::Blocks => step("reading everything", blocks::read_everything(cluster)).await,
        Stack::Sql => step("reading everything", sql::read_everything(cluster)).await?,
    }
}
