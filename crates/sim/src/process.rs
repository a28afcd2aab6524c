//! What runs on each machine: the shipped servers, with tiny limits.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_cache::Cache;
use baton_membership::{Membership, Timing};
use baton_simhost::Machine;
use baton_storage::{NotAdmitted, Server, ServerConfig, ServerError};
use baton_wire::Secret;
use futures::future::{Either, select};

use crate::checks::Checker;
use crate::cluster::{Cluster, NodeMachine, PEER_PORT, SQL_PORT};
use crate::mirrors::address_of;
use crate::scenario::{Scenario, Stack, Weather};
use crate::sql::PASSWORD;

pub fn secret() -> Secret {
    Secret::new("the simulated cluster's secret")
}

/// Runs `start` on the test's machine a moment from now, as a supervisor would.
fn supervise(cluster: &Rc<Cluster>, start: impl FnOnce(&Rc<Cluster>) + 'static) {
    let cluster = cluster.clone();
    let test = Machine::all().next().expect("the test has a machine");
    drop(test.call(async move {
        baton_host::sleep(Duration::from_millis(20)).await;
        start(&cluster);
    }));
}

pub fn storage_config(cluster: &Cluster, machine: Machine, set: Vec<String>) -> ServerConfig {
    let block_size = cluster.scenario.block_size;
    let mut config = ServerConfig::tiny("/data", address_of(machine), secret(), block_size);
    if cluster.scenario.short_append_queue {
        config.queued_append_bytes = 1 << 10;
    }
    if cluster.scenario.fills_disks {
        // The ballast is in proportion to a segment, and must be so to the clients' appends too.
        config.segment_size = config.segment_size.max(4 << 20);
    }
    config.mirrors = set;
    config.dependencies = baton_log::Append::dependencies;
    config.clock_reserve = cluster.scenario.clock_reserve;
    config
}

pub async fn run_storage(config: ServerConfig) -> ServerError {
    let error = match Server::start(config).await {
        Ok(server) => server.run().await,
        Err(error) => error,
    };
    tracing::info!(%error, "storage stops");
    error
}

pub async fn storage(cluster: Rc<Cluster>, machine: Machine) {
    let mut config = storage_config(&cluster, machine, cluster.storage_addresses());
    config.sole_survivor = cluster.sole_survivor.get();
    config.accept_older = cluster.accept_older.take();
    config.first_map = cluster.first_map();
    let error = match cluster.block_machine(machine) {
        Some(server) => cluster.run_block_server(&server).await,
        None => run_storage(config).await,
    };
    if cluster.folder_is_older.get() && matches!(error, ServerError::Older)
        || cluster.sole_survivor.get() && matches!(error, ServerError::Incomplete)
    {
        return;
    }
    if cluster.lacks_files.get() == Some(machine) && matches!(error, ServerError::Damaged { .. }) {
        return;
    }
    // A drained server refuses an older folder. The fault goes on only once the map shows that it has left.
    if cluster.rolled_back.get() == Some(machine)
        && matches!(error, ServerError::NotAdmitted(NotAdmitted::OlderElsewhere(_)))
    {
        return;
    }
    let is_superseded =
        machine.name().starts_with("blocks") && cluster.block_machine(machine).is_none();
    if cluster.disk_has_failed.get() || cluster.disk_has_been_full.get() {
        supervise(&cluster, move |cluster| cluster.start_mirror(machine));
    } else if machine.is_running() && !is_superseded {
        cluster.report(Checker::Progress.violation(format!("storage stopped: {error}")));
    }
}

pub async fn node(cluster: Rc<Cluster>, node: usize) {
    serve(&cluster, &cluster.nodes[node], node).await;
    if cluster.nodes[node].restart.get() {
        supervise(&cluster, move |cluster| cluster.start_node(node));
    }
}

/// A second process with the ID of `node`, as an operator might start by mistake.
pub async fn twin(cluster: Rc<Cluster>, node: usize) {
    serve(&cluster, &cluster.twin, node).await;
}

/// The original's clients must not find them.
pub const SQL_PORT_OF_COPIES: u16 = SQL_PORT + 1;

pub async fn node_of_copy(cluster: Rc<Cluster>, machine: Machine, node: usize, set: Vec<String>) {
    let result = run_node(&cluster, &NodeMachine::on(machine), node, set, SQL_PORT_OF_COPIES).await;
    tracing::info!(?result, "a node of a copy stops");
}

async fn serve(cluster: &Cluster, slot: &NodeMachine, node: usize) {
    if let Err(error) = run_node(cluster, slot, node, cluster.storage_addresses(), SQL_PORT).await {
        let id = Cluster::node_id(node);
        cluster.report(Checker::Progress.violation(format!("node {id} stopped: {error}")));
    }
}

async fn run_node(
    cluster: &Cluster,
    slot: &NodeMachine,
    node: usize,
    storage: Vec<String>,
    sql_port: u16,
) -> Exit {
    let (id, peer) = (Cluster::node_id(node), slot.machine.address(PEER_PORT).to_string());
    let storage = storage.join(",");
    let mut config = baton_membership::Config::new(id, &storage, &peer, secret());
    config.sql = slot.machine.address(sql_port).to_string();
    config.timing = Timing { silence: cluster.scenario.silence };
    config.buckets = cluster.scenario.buckets;
    config.handover_locks = 16;
    config.watchers = 2;
    let node = async {
        match cluster.scenario.stack {
            Stack::Sql => whole_node(&cluster.scenario, slot, config).await,
            Stack::Blocks => cache_only(&cluster.scenario, slot, config).await,
        }
    };
    match cluster.scenario.has_successors {
        true => select(pin!(node), pin!(stand_by(slot))).await.factor_first().0,
        false => node.await,
    }
}

/// Two members stand by for the oldest, and every other for the one before it.
async fn stand_by(slot: &NodeMachine) -> Exit {
    loop {
        if let Some((life, cache)) = slot.current() {
            let lives = Vec::from_iter(life.view().lives());
            let place = lives.iter().position(|&it| it == life.id()).unwrap_or(0);
            let host = if place == 2 { 0 } else { (place + lives.len() - 1) % lives.len() };
            cache.stand_by_for(lives[host]);
        }
        baton_host::sleep(Duration::from_millis(20)).await;
    }
}

type Exit = Result<(), Box<dyn std::error::Error>>;

pub fn cache_config(scenario: &Scenario) -> baton_cache::Config {
    if scenario.weather == Weather::LongLogs {
        let mut shipped = baton_cache::Config::default();
        shipped.fit_logs_to(0);
        return shipped;
    }
    baton_cache::Config {
        working_set: if scenario.cache_overdraws {
            baton_cache::Config::default().working_set
        } else {
            0
        },
        uncached_locks: scenario.lock_limit,
        horizon: scenario.checkpoint_horizon,
        log_bytes: scenario.log_limit,
        // A log that doesn't fit is read many times over, and each time in at least 16 pieces.
        read_bytes: if scenario.log_limit == 1 << 20 { 64 << 10 } else { 1 << 10 },
        ..baton_cache::Config::tiny(scenario.block_size, scenario.cache_blocks)
    }
}

async fn whole_node(
    scenario: &Scenario,
    slot: &NodeMachine,
    config: baton_membership::Config,
) -> Exit {
    let mut config = baton_node::Config::new(config);
    config.first_password = Some(PASSWORD.to_owned());
    config.cache = cache_config(scenario);
    if scenario.tiny_transaction_limits {
        config.transactions = baton_transactions::Config::tiny();
    }
    if scenario.always_spills {
        config.spill.memory_bytes = 0;
    }
    config.transactions.max_snapshot_age = scenario.snapshot_lifetime;
    let running = Rc::new(baton_node::Node::start(config).await?);
    let weak = Rc::downgrade(&running);
    slot.current.replace(Some(Box::new(move || {
        let running = weak.upgrade().filter(|running| running.engine().is_serving())?;
        running.current().map(|parts| (parts.life, parts.cache))
    })));
    slot.leave.notified().await;
    Rc::into_inner(running).expect("nobody else keeps the node").leave().await;
    Ok(())
}

async fn cache_only(
    scenario: &Scenario,
    slot: &NodeMachine,
    config: baton_membership::Config,
) -> Exit {
    let membership = Membership::start(config).await?;
    let lives = pin!(async {
        loop {
            let life = membership.join().await;
            let cache = Cache::start(&life, cache_config(scenario));
            life.start();
            let parts = (life.clone(), cache);
            slot.current.replace(Some(Box::new(move || Some(parts.clone()))));
            life.ended().await;
        }
    });
    if let Either::Right(_) = select(lives, pin!(slot.leave.notified())).await
        && let Some((life, _)) = slot.current()
    {
        life.leave().await;
    }
    Ok(())
}
