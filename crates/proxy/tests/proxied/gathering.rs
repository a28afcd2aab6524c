//! Sessions that share leaves come to one node, and a slow node loses its sessions.

use std::cell::Cell;

use futures::future::join_all;

use crate::moves::shares;
use crate::raw::Raw;
use crate::stage::{Stage, millis, tell, tell_against};

pub const CLIENTS: usize = 12;

/// Each has a row of its own, and all rows lie in one leaf.
pub async fn neighbours(stage: &Stage) -> Vec<Raw> {
    let table = "CREATE TABLE counter (id int PRIMARY KEY, n int)";
    let rows = format!("INSERT INTO counter SELECT generate_series(1, {CLIENTS}), 0");
    stage.direct().await.say(&format!("{table}; {rows}")).await;
    join_all((0..CLIENTS).map(|_| stage.client())).await
}

/// Has each client run its statement, with pauses of so many milliseconds, while `meanwhile` lasts. Returns how many ran.
pub async fn keep_busy(
    clients: &mut [Raw],
    (statement, pause): (impl Fn(usize) -> String, u64),
    meanwhile: impl Future<Output = ()>,
) -> usize {
    let (is_over, count) = (&Cell::new(false), &Cell::new(0));
    let work = async |(client, id): (&mut Raw, usize)| {
        while !is_over.get() {
            let replies = client.say(&statement(id)).await;
            assert!(replies.ends_with("C Z(I)"), "{replies}");
            count.update(|count| count + 1);
            millis(pause).await;
        }
    };
    let end = async {
        meanwhile.await;
        is_over.set(true);
    };
    futures::join!(join_all(clients.iter_mut().zip(1..).map(work)), end);
    count.get()
}

pub fn add(id: usize) -> String {
    format!("UPDATE counter SET n = n + 1 WHERE id = {id}")
}

#[test]
fn direct_clients_send_their_transactions_to_one_node_and_outlast_it() {
    crate::stage::tell_once(0, None, async |stage| {
        // No trial follows soon on a change of members.
        millis(10_000).await;
        let schema = "CREATE TABLE counter (id int PRIMARY KEY, n int, filler text);
            INSERT INTO counter SELECT generate_series(1, 6000), 0, repeat('x', 1000)";
        stage.direct().await.say(schema).await;
        let add_anywhere = |_| {
            let add_in =
                |quarter: usize| add(1500 * quarter + 1 + baton_simhost::random::below(1500));
            [0, 1, 2, 3].map(add_in).join("; ")
        };
        let mut clients = join_all((0..CLIENTS).map(|at| stage.direct_to(at % 3))).await;
        let mut added = keep_busy(&mut clients, (add_anywhere, 0), millis(2000)).await;
        let mut observer = stage.direct().await;
        let mut errands = async || {
            let mut counts = [0; 3];
            for (node, count) in (1..).zip(&mut counts) {
                let sql = format!(
                    "SELECT coalesce(sum(transactions), 0) FROM (SELECT DISTINCT at_least_ms, transactions
                    FROM baton_waits WHERE is_errand AND node_id = {node}) w"
                );
                *count = observer.value(&sql).await.parse::<usize>().unwrap();
            }
            counts
        };
        let before = errands().await;
        let more = keep_busy(&mut clients, (add_anywhere, 0), millis(200)).await;
        let run =
            Vec::from_iter(errands().await.into_iter().zip(before).map(|(now, then)| now - then));
        let host = run.iter().position(|&it| it > more / 2 && it == run.iter().sum::<usize>());
        let host = host.unwrap_or_else(|| panic!("of {more}, the nodes ran {run:?} for others"));

        let others = clients.into_iter().enumerate().filter(|(at, _)| at % 3 != host);
        let mut clients = Vec::from_iter(others.map(|(_, client)| client));
        let crash = async {
            millis(100).await;
            stage.nodes[host].machine.kill();
            millis(1000).await;
        };
        added += more + keep_busy(&mut clients, (add_anywhere, 0), crash).await;
        assert_eq!(clients[0].value("SELECT sum(n) FROM counter").await, (4 * added).to_string());
    });
}

#[test]
fn they_gather_though_they_share_no_row_go_straight_to_the_successor_and_part_when_idle() {
    tell_against(&["proxy-forgets-the-successor"], async |stage| {
        let mut clients = neighbours(stage).await;
        let mut added = keep_busy(&mut clients, (add, 2), millis(2000)).await;
        let gathered = shares(&mut clients).await;
        let host = gathered.iter().position(|&it| it == CLIENTS).expect("they have gathered");
        added += keep_busy(&mut clients, (add, 2), millis(1000)).await;
        assert_eq!(shares(&mut clients).await, gathered);
        assert_eq!(stage.metric("moves_total").await, 8);
        assert_eq!(stage.metric("trunks").await, 6, "the successor has its own already");

        let crash = async {
            millis(200).await;
            stage.nodes[host].machine.kill();
            millis(1500).await;
        };
        added += keep_busy(&mut clients, (add, 2), crash).await;
        assert!(shares(&mut clients).await.contains(&CLIENTS));
        assert_eq!(clients[0].value("SELECT sum(n) FROM counter").await, added.to_string());
        assert_eq!(stage.metric("moves_total").await, 8);

        millis(8000).await;
        assert!(shares(&mut clients).await.iter().all(|&it| it == 0 || it == CLIENTS / 2));
    });
}

#[test]
fn the_successor_inherits_their_leaf() {
    tell(async |stage| {
        let mut clients = neighbours(stage).await;
        let mut added = keep_busy(&mut clients, (add, 2), millis(4000)).await;
        let gathered = shares(&mut clients).await;
        let host = gathered.iter().position(|&it| it == CLIENTS).expect("they have gathered");
        let crash = async {
            millis(200).await;
            stage.nodes[host].machine.kill();
            millis(500).await;
        };
        added += keep_busy(&mut clients, (add, 2), crash).await;
        assert!(baton_simhost::times_reached("inheritance: a shadow is current") > 0);
        assert_eq!(clients[0].value("SELECT sum(n) FROM counter").await, added.to_string());
    });
}

#[test]
fn they_stay_spread_if_they_share_nothing() {
    tell(async |stage| {
        let mut clients = neighbours(stage).await;
        keep_busy(&mut clients, (|_| "TABLE counter".into(), 2), millis(1500)).await;
        assert_eq!(stage.metric("moves_total").await, 0);
    });
}

#[test]
fn they_stay_spread_if_the_operator_says_so() {
    tell(async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        keep_busy(&mut clients, (add, 2), millis(1500)).await;
        assert_eq!(shares(&mut clients).await, [4, 4, 4]);
    });
}

#[test]
fn a_node_that_is_far_from_storage_loses_its_sessions_until_that_is_mended() {
    tell(async |stage| {
        let mut clients = neighbours(stage).await;
        let link = stage.nodes[1].machine.link_to(stage.cluster.storage);
        link.set_delay(baton_simhost::Delay::exactly_micros(20_000));
        let read = (|_| "TABLE counter".into(), 40);
        keep_busy(&mut clients, read, millis(6000)).await;
        assert_eq!(shares(&mut clients).await, [6, 0, 6]);
        link.set_delay(baton_simhost::Delay::exactly_micros(100));
        keep_busy(&mut clients, read, millis(20_000)).await;
        assert_eq!(shares(&mut clients).await, [4, 4, 4]);
    });
}

#[test]
fn a_host_that_is_slowed_just_after_its_trial_or_later_loses_its_sessions() {
    for after in [2000, 5000] {
        tell(async move |stage| {
            let mut clients = neighbours(stage).await;
            keep_busy(&mut clients, (add, 2), millis(after)).await;
            let gathered = shares(&mut clients).await;
            let host = gathered.iter().position(|&it| it == CLIENTS).expect("they have gathered");
            let link = stage.nodes[host].machine.link_to(stage.cluster.storage);
            link.set_delay(baton_simhost::Delay::exactly_micros(20_000));
            keep_busy(&mut clients, (add, 2), millis(12_000)).await;
            assert_eq!(shares(&mut clients).await[host], 0);
        });
    }
}
