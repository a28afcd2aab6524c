//! Links that are short of packets: the pace that they get.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{Instant, now};
use baton_sim::sql::{Connection, Failure, Protocol, Query};
use baton_sim::{Scenario, Stack};
use baton_simhost::Delay;
use baton_simhost::random::below;
use futures::future::join_all;

use crate::stage::*;

pub const NODES: usize = 3;
const PACKETS_A_SECOND: u32 = 1500;
const ACCOUNTS: usize = 2000;

pub fn scenario(seed: u64) -> Scenario {
    Scenario { workers: 1, ..Scenario::story(Stack::Sql, NODES, seed) }
}

pub async fn log_in(stage: &Stage, node: usize) -> Result<Connection, Failure> {
    Connection::open(stage.sql_address(node), Protocol::Prepared, None).await
}

pub async fn run(connection: &mut Connection, sql: &str) -> Vec<Vec<String>> {
    connection.query(&Query::new(sql)).await.unwrap_or_else(|it| panic!("{sql} got {it:?}"))
}

/// Makes the table, and logs so many clients in.
pub async fn open_shop(stage: &Stage, clients: usize) -> Vec<Connection> {
    let mut owner = log_in(stage, 0).await.unwrap();
    run(&mut owner, "CREATE TABLE purses (id int PRIMARY KEY, coins int, filler text)").await;
    let rows = format!("SELECT n, 0, repeat('x', 100) FROM generate_series(0, {ACCOUNTS}) n");
    run(&mut owner, &format!("INSERT INTO purses {rows}")).await;
    join_all((0..clients).map(async |client| log_in(stage, client % NODES).await.unwrap())).await
}

pub fn cap_links(stage: &Stage) {
    stage.machines().iter().for_each(|node| node.cap_packets(Some(PACKETS_A_SECOND)));
}

pub async fn pay(connection: &mut Connection) -> Result<(), Failure> {
    let add = Query::new("UPDATE purses SET coins = coins + 1 WHERE id = $1");
    connection.query(&add.bind(below(ACCOUNTS))).await.map(drop)
}

/// Has each client pay back to back, and counts the payments.
pub async fn pay_until(clients: &mut [Connection], end: Instant) -> u32 {
    let paid = Cell::new(0);
    let pay_on = async |client: &mut Connection| {
        while now() < end {
            pay(client).await.expect("nothing is refused");
            paid.update(|paid| paid + 1);
        }
    };
    join_all(clients.iter_mut().map(pay_on)).await;
    paid.get()
}

pub fn seconds_on(count: u64) -> Instant {
    now() + Duration::from_secs(count)
}

fn paces(stage: &Stage) -> Vec<Duration> {
    let pace = |node| stage.current(node).expect("the node serves").0.storage().pace().get();
    (0..NODES).map(pace).collect()
}

async fn fill_the_links(stage: &Stage) -> Vec<Connection> {
    let mut clients = open_shop(stage, 150).await;
    cap_links(stage);
    pay_until(&mut clients, seconds_on(2)).await;
    let paid = pay_until(&mut clients, seconds_on(1)).await;
    assert!(paid > 1500, "{paid} payments in a second");
    clients
}

async fn full_links_carry_more_for_a_pace(stage: &Stage) {
    let _clients = fill_the_links(stage).await;
    let end = seconds_on(15);
    while paces(stage) != [Duration::ZERO; NODES] {
        assert!(now() < end, "the paces are still {:?}", paces(stage));
        millis(100).await;
    }
    stage.machines().iter().for_each(|node| node.cap_packets(None));
    for _ in 0..150 {
        millis(100).await;
        assert_eq!(paces(stage), [Duration::ZERO; NODES]);
    }
}

#[test]
fn a_pace_comes_and_goes_with_congestion() {
    tell_once(scenario(0), full_links_carry_more_for_a_pace);
    expose_in("pace-ignores-congestion", scenario, full_links_carry_more_for_a_pace);
}

#[baton_bugs::open_bug("pace-lingers-on-idle-links", "a pace is left")]
#[test]
fn idle_links_have_no_pace_though_they_are_capped() {
    tell_once(scenario(0), async |stage| {
        let _clients = fill_the_links(stage).await;
        millis(15_000).await;
        assert_eq!(paces(stage), [Duration::ZERO; NODES], "a pace is left");
    });
}

#[test]
fn one_slow_peer_sets_no_pace() {
    tell_once(scenario(0), async |stage| {
        let mut clients = open_shop(stage, 6).await;
        let machines = stage.machines();
        for &other in &machines[..2] {
            machines[2].link_to(other).set_delay(Delay::exactly_micros(20_000));
        }
        pay_until(&mut clients, seconds_on(3)).await;
        assert_eq!(paces(stage)[..2], [Duration::ZERO; 2]);
    });
}
