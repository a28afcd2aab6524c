//! Ticks that overlap, on mirrors whose counters are far apart. Random runs seldom have any.

use std::rc::Rc;
use std::time::Duration;

use baton_sim::{Cluster, Run, Scenario, Stack, random_run, simulate};
use baton_simhost::{Delay, Link};

/// A mirror that keeps answering last is put far ahead. Once it is quick again, one tick may use its
/// reading while the next, which is already on its way, uses the middle one of three.
async fn take_turns_at_being_slow(cluster: Rc<Cluster>) {
    for slow in cluster.mirrors().into_iter().cycle().take(150) {
        let links = cluster.machines().into_iter().map(|to| Link { from: slow, to });
        links.clone().for_each(|link| link.set_delay(Delay::micros(4000, 4000)));
        baton_host::sleep(Duration::from_millis(60)).await;
        links.for_each(Link::heal);
    }
}

fn run(seed: u64, bug: Option<&str>) -> Run<()> {
    let mut scenario = Scenario::story(Stack::Sql, 2, seed).with_bug(bug);
    scenario.host.network_delay = Delay::micros(10, 1500);
    (scenario.storage_servers, scenario.faults, scenario.commits) = (3, 1, 1000);
    (scenario.clients, scenario.registers, scenario.hot_registers) = (24, 16, 1);
    simulate(scenario, async |cluster| {
        let _turns = baton_host::spawn_task(take_turns_at_being_slow(cluster.clone()));
        random_run(cluster).await.map(drop)
    })
}

#[test]
fn a_tick_that_an_earlier_one_has_overtaken_is_taken_again() {
    let is_overtaken = |seed| {
        let run = run(seed, None);
        run.verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        run.marks.contains_key("tick-overtaken-by-an-earlier-one")
    };
    let seed = (0..12).find(|&seed| is_overtaken(seed)).expect("some tick is overtaken");
    let violation = run(seed, Some("mirrors-ticks-out-of-order")).verdict.unwrap_err();
    assert!(violation.to_string().contains("below an earlier batch's"), "{violation}");
}
