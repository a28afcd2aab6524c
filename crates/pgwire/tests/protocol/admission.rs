//! Limits on connections.

use std::time::Duration;

use baton_pgwire::Config;

use crate::raw::{Raw, query, startup};
use crate::{PASSWORD, with_server};

#[test]
fn a_full_node_sends_clients_to_the_next_host() {
    with_server(Config { max_connections: 1, ..Config::default() }, async |address| {
        let first = Raw::session(address).await;
        let refused = Raw::connect(address).await.log_in("baton", PASSWORD, None).await;
        assert_eq!(refused, "E(57P03)");
        drop(first);
        baton_host::sleep(Duration::from_millis(100)).await;
        Raw::session(address).await;
    });
}

#[test]
fn a_silent_stranger_is_closed_in_time() {
    with_server(Config::default(), async |address| {
        let start = baton_host::now();
        assert_eq!(Raw::connect(address).await.replies().await, "closed");
        assert_eq!(start.elapsed().as_secs(), Config::default().login_timeout.as_secs());
    });
}

#[test]
fn silent_strangers_neither_keep_others_out_nor_disturb_a_session() {
    with_server(Config { max_strangers: 4, ..Config::default() }, async |address| {
        let mut seated = Raw::session(address).await;
        let mut strangers = Vec::new();
        for _ in 0..4 {
            strangers.push(Raw::connect(address).await);
        }
        let start = baton_host::now();
        Raw::session(address).await;
        assert_eq!(strangers[0].replies().await, "closed");
        assert!(start.elapsed() < Duration::from_secs(4));
        assert_eq!(seated.ask(&query("SELECT 1")).await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_stampede_is_served_in_full() {
    with_server(Config { max_strangers: 8, ..Config::default() }, async |address| {
        let visit = async |_| Raw::session(address).await.ask(&query("SELECT 1")).await;
        let replies = futures::future::join_all((0..60).map(visit)).await;
        assert_eq!(replies, ["T D(1) C Z(I)"; 60]);
    });
}

#[test]
fn clients_are_left_only_a_part_of_the_files() {
    let fitted = |files| {
        let mut config = Config::default();
        config.fit_to_files(files);
        (config.max_connections, config.max_strangers)
    };
    assert_eq!([1024, 4096, 65_536].map(fitted), [(448, 64), (3136, 448), (20_000, 4096)]);
}

/// Clients that send a startup packet, and then nothing.
async fn dawdlers(address: std::net::SocketAddr, count: usize) -> Vec<Raw> {
    let dawdle = async |_| {
        let mut client = Raw::connect(address).await;
        client.send(&startup("baton")).await;
        client
    };
    futures::future::join_all((0..count).map(dawdle)).await
}

/// How many of them have been asked for their password 100 ms later.
async fn asked(clients: &mut [Raw]) -> usize {
    let is_asked = async |it: &mut Raw| {
        baton_host::timeout(Duration::from_millis(100), it.receive()).await.is_ok()
    };
    futures::future::join_all(clients.iter_mut().map(is_asked))
        .await
        .into_iter()
        .filter(|&it| it)
        .count()
}

#[test]
fn log_ins_are_bounded_only_while_clients_give_up_and_dawdlers_keep_nobody_out() {
    with_server(Config::default(), async |address| {
        let mut deserters = dawdlers(address, 100).await;
        assert_eq!(asked(&mut deserters).await, 100);
        baton_host::sleep(Duration::from_secs(1)).await;
        drop(deserters);
        baton_host::sleep(Duration::from_millis(10)).await;

        let mut crowd = dawdlers(address, 1000).await;
        assert_eq!(asked(&mut crowd).await, 32);
        let start = baton_host::now();
        Raw::session(address).await;
        assert!(start.elapsed() < Duration::from_millis(300));

        baton_host::sleep(Duration::from_secs(4)).await;
        assert_eq!(asked(&mut crowd).await, 1000 - 32);
    });
}

#[test]
fn clients_that_leave_to_ask_for_a_password_are_no_storm() {
    with_server(Config::default(), async |address| {
        assert_eq!(asked(&mut dawdlers(address, 100).await).await, 100);
        baton_host::sleep(Duration::from_millis(10)).await;
        assert_eq!(asked(&mut dawdlers(address, 100).await).await, 100);
    });
}
