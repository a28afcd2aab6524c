//! A rolling upgrade under load, with a bound on every wait. `tests/cli/rolling` has it on real processes.

use std::cell::Cell;
use std::time::Duration;

use baton_host::now;
use baton_model::Levels;
use baton_sim::history::Ending;
use baton_sim::sql::{self, Program, Statement};
use baton_sim::{Scenario, Spreading, Stack};
use baton_simhost::Machine;
use futures::future::{join, join_all};

use crate::stage::*;

const NODES: usize = 3;
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Pays through the proxy, on one connection and with no retry. Returns the longest wait.
async fn pay(stage: &Stage, key: u64, is_over: &Cell<bool>) -> Duration {
    let (mut session, mut longest) = (sql::connect(stage, Some(NODES)).await, Duration::ZERO);
    session.patience = LONGEST_WAIT;
    while !is_over.get() {
        let (id, began) = (session.begin_attempt(), now());
        let statements = vec![Statement::write(id, key, ""), Statement::sign_ledger(id, "")];
        let program = Program { asks_next_xid: false, ..Program::autocommit(statements) };
        let (ending, wait) = (session.run(id, program).await, began.elapsed());
        assert!(matches!(ending, Ending::Acknowledged(_)), "{id}: {ending:?} after {wait:?}");
        longest = longest.max(wait);
        millis(20).await;
    }
    longest
}

async fn settle(stage: &Stage) {
    stage.heal();
    millis(100).await;
    stage.whole().await;
    stage.mirrors_whole().await;
}

async fn roll(stage: &Stage, machines: &[Machine], is_next: bool) {
    for &machine in machines {
        if let Some(node) = stage.machines().iter().position(|it| *it == machine) {
            stage.ask_to_leave(node);
            while machine.is_running() {
                millis(5).await;
            }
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
    let kinds = [stage.mirrors(), stage.block_servers(), stage.machines()];
    let [first, second, third] = [0, 1, 2].map(|at| kinds.each_ref().map(|kind| kind[at]));
    let (half, level) = ([first, second].concat(), Levels::SUPPORTED.newest);
    roll(stage, &half, true).await;
    kill(stage, &[first, third].concat()).await;
    roll(stage, &half, false).await;
    roll(stage, &kinds.concat(), true).await;
    assert_eq!(stage.view().await.level, level);
    stage.finalize().await;
    assert_eq!(stage.view().await.level, level.next());
    millis(200).await;
    kill(stage, &second).await;
}

#[test]
fn no_payment_fails_or_waits_half_a_second_from_one_level_to_the_next() {
    for seed in 0..3 {
        let scenario = Scenario {
            upgrades: true,
            proxies: 1,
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
            let payers = join_all((0..6).map(|payer| pay(stage, payer % 3, &is_over)));
            let operator = async {
                upgrade(stage).await;
                is_over.set(true);
            };
            println!("the longest waits: {:?}", join(payers, operator).await.0);
        });
    }
}
