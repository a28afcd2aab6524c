//! The cluster's time through a cold start (rule 27).

use std::time::{Duration, UNIX_EPOCH};

use baton_sim::checks::Checker;
use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack};

use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

async fn ask(stage: &Stage, node: usize, text: &str) -> String {
    let mut session = sql::connect(stage, Some(node)).await;
    session.patience = Duration::from_secs(5);
    session.query(&Query::new(text), &[]).await.unwrap().concat().concat()
}

async fn set_storage_ahead(stage: &Stage, lead: Duration) {
    stage.mirrors().into_iter().for_each(|mirror| mirror.skew_wall_clock(lead));
    millis(600).await;
}

async fn commit_and_restart_behind(stage: &Stage, setback: Duration) {
    set_storage_ahead(stage, setback).await;
    ask(stage, 1, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
    stage.mirrors().into_iter().for_each(|mirror| mirror.skew_wall_clock(Duration::ZERO));
    cold_start(stage).await;
}

#[test]
fn the_time_does_not_go_back_when_storage_restarts_with_a_slower_clock() {
    let story = async |stage: &Stage| {
        commit_and_restart_behind(stage, 10 * MINUTE).await;
        for node in 0..3 {
            let gap = "SELECT now() - at BETWEEN '1 microsecond' AND '1 minute' FROM entry";
            let gap = ask(stage, node, gap).await;
            if gap != "t" {
                stage.report(Checker::Rule(27).violation(gap));
            }
        }
    };
    tell(Stack::Sql, 3, story);
    expose("rule-27-cold-start-forgets-the-time", Stack::Sql, 3, story);
}

#[test]
fn a_cold_start_gets_rid_of_a_wild_time_for_good() {
    tell(Stack::Sql, 2, async |stage| {
        commit_and_restart_behind(stage, 90 * MINUTE).await;
        for lead in [Duration::ZERO, 60 * MINUTE] {
            set_storage_ahead(stage, lead).await;
            cold_start(stage).await;
            let time = ask(stage, 0, "SELECT extract(epoch FROM now())::bigint").await;
            let right = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap() + lead;
            assert!(right.as_secs().abs_diff(time.parse().unwrap()) <= 1, "{time}");
        }
    });
}

#[test]
fn a_mirrors_slow_clock_counts_for_nothing_while_another_mirror_is_down() {
    let mirrored = |seed| Scenario { storage_servers: 3, ..Scenario::story(Stack::Sql, 2, seed) };
    for lag in [MINUTE, 24 * 60 * MINUTE] {
        let story = async move |stage: &Stage| {
            stage.mirrors_whole().await;
            // All clocks are right but the first mirror's, and the second node's.
            let mirrors = stage.mirrors();
            for machine in [mirrors[1], mirrors[2], stage.machine(0)] {
                machine.skew_wall_clock(lag);
            }
            millis(600).await;
            ask(stage, 1, "CREATE TABLE entry AS SELECT clock_timestamp() AS at").await;
            stage.servers().into_iter().for_each(|server| server.cut_power());
            // Two mirrors would wait for the third, so that fails only before the nodes start.
            stage.start_storage();
            stage.mirrors_whole().await;
            mirrors[1].kill();
            (0..2).for_each(|node| stage.start_node(node));
            stage.whole().await;
            millis(4000).await;
            for node in 0..2 {
                let time =
                    ask(stage, node, "SELECT (extract(epoch FROM now()) * 1000)::bigint").await;
                let right = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap() + lag;
                if right.as_millis().abs_diff(time.parse().unwrap()) > 200 {
                    stage.report(Checker::Rule(27).violation(format!("it is {time} at {right:?}")));
                }
            }
        };
        (0..3).for_each(|seed| tell_once(mirrored(seed), story));
        expose_in("rule-27-slow-mirror-of-two-sets-the-time", mirrored, story);
    }
}
