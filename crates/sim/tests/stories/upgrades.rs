//! A rolling upgrade under load, with a bound on every wait. `tests/cli/rolling` has it on real processes.

use std::cell::Cell;
use std::time::Duration;

use baton_host::now;
use baton_model::Levels;
use baton_sim::history::Ending;
use baton_sim::sql::{self, Program, Query, Session, Statement};
use baton_sim::{Scenario, Spreading, Stack};
use baton_simhost::Machine;
use futures::future::{join, join_all};

use crate::stage::*;

const NODES: usize = 3;
const LONGEST_WAIT: Duration = Duration::from_millis(500);

async fn try_to_pay(session: &mut Session, key: u64) -> bool {
    session.patience = LONGEST_WAIT;
    let id = session.begin_attempt();
    let statements = vec![Statement::write(id, key, ""), Statement::sign_ledger(id, "")];
    let program = Program { asks_next_xid: false, ..Program::autocommit(statements) };
    matches!(session.run(id, program).await, Ending::Acknowledged(_))
}

/// Pays through one of two proxies, and returns each wait. A payment is sent again only if its own proxy
/// has been told to stop, as a driver does when it finds its connection closed in good order.
async fn pay(stage: &Stage, payer: usize, is_over: &Cell<bool>) -> Vec<Duration> {
    let (key, mut proxy, mut waits) = (payer as u64 % 3, payer % 2, Vec::new());
    let (mut session, mut connected) = (sql::connect(stage, Some(NODES + proxy)).await, now());
    while !is_over.get() {
        let began = now();
        if !try_to_pay(&mut session, key).await {
            assert!(!stage.has_proxy_served_since(proxy, connected), "a payment has failed");
            proxy = 1 - proxy;
            (session, connected) = (sql::connect(stage, Some(NODES + proxy)).await, now());
            assert!(try_to_pay(&mut session, key).await, "it has failed on the other proxy too");
        }
        assert!(began.elapsed() < LONGEST_WAIT, "a payment took {:?}", began.elapsed());
        waits.push(began.elapsed());
        millis(20).await;
    }
    waits
}

async fn settle(stage: &Stage) {
    stage.heal();
    millis(100).await;
    stage.whole().await;
    stage.mirrors_whole().await;
}

async fn roll(stage: &Stage, machines: &[Machine], is_next: bool) {
    for &machine in machines {
        let among = |kind: Vec<Machine>| kind.iter().position(|it| *it == machine);
        let node = among(stage.machines()).map(|node| stage.ask_to_leave(node));
        let proxy = among(stage.proxy_machines()).map(|proxy| stage.ask_proxy_to_stop(proxy));
        while node.or(proxy).is_some() && machine.is_running() {
            millis(5).await;
        }
        stage.replace_program(machine, is_next);
        settle(stage).await;
    }
}

async fn kill(stage: &Stage, machines: &[Machine]) {
    for machine in machines {
        machine.kill();
        millis(50).await;
        settle(stage).await;
    }
}

async fn upgrade(stage: &Stage) {
    let kinds = [stage.mirrors(), stage.block_servers(), stage.machines(), stage.proxy_machines()];
    let numbered =
        |at: usize| Vec::from_iter(kinds.iter().filter_map(|kind| kind.get(at).copied()));
    let [first, second, third] = [0, 1, 2].map(numbered);
    let (half, level) = ([&first[..], &second].concat(), Levels::SUPPORTED.newest);
    roll(stage, &half, true).await;
    // A proxy that is killed leaves its payments in doubt, so that is left to `tests/cli/rolling`.
    kill(stage, &[&first[..3], &third].concat()).await;
    roll(stage, &half, false).await;
    roll(stage, &kinds.concat(), true).await;
    assert_eq!(stage.view().await.level, level);
    stage.finalize().await;
    assert_eq!(stage.view().await.level, level.next());
    millis(200).await;
    kill(stage, &second[..3]).await;
}

#[test]
fn no_payment_fails_or_waits_half_a_second_from_one_level_to_the_next() {
    for seed in 0..3 {
        let scenario = Scenario {
            upgrades: true,
            proxies: 2,
            storage_servers: 3,
            spreading: Some(Spreading {
                servers: 3,
                copies: 3,
                has_zones: false,
                extent_blocks: 4,
            }),
            checkpoint_horizon: Duration::from_secs(2),
            ..Scenario::story(Stack::Sql, NODES, seed)
        };
        tell_once(scenario, async |stage| {
            let is_over = Cell::new(false);
            let payers = join_all((0..6).map(|payer| pay(stage, payer, &is_over)));
            let operator = async {
                upgrade(stage).await;
                is_over.set(true);
            };
            let waits = join(payers, operator).await.0.concat();
            println!("the longest wait: {:?}", waits.iter().max());
            let count =
                Query::new(format!("SELECT 1 FROM ledger HAVING count(*) = {}", waits.len()));
            let agrees = sql::connect(stage, Some(0)).await.query(&count, &[]).await.unwrap();
            assert_eq!(agrees.len(), 1, "a payment is doubled");
        });
    }
}
