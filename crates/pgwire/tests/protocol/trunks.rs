//! Any client can make a trunk. It costs a node no more than other strangers do.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::{Blob, Claim, Frame, FromNode, FromProxy, Hello, ProxyKey, decode};
use baton_host::{now, sleep};
use baton_pgwire::{Config, Loans, Trunk};

use crate::proxies::hello;
use crate::raw::{Raw, message, query};
use crate::{PASSWORD, with_server};

fn encoded(frames: &[Frame<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frames.iter().for_each(|frame| baton_continuity::encode(frame, &mut bytes));
    bytes
}

async fn call(address: SocketAddr, named: &ProxyKey, held: &ProxyKey) -> Raw {
    let mut node = Raw::connect(address).await;
    node.send(&hello("", &Hello::Trunk(named.public()))).await;
    let body = node.receive().await.unwrap().1;
    let Some(FromNode::Challenge(challenge)) = decode(&body) else { panic!("{body:?}") };
    let (proof, mut bytes) = (held.prove(challenge, b""), Vec::new());
    let claim = Claim { ticket: Blob(&[]), proof: Blob(&proof) };
    baton_continuity::encode(&FromProxy::Claim(claim), &mut bytes);
    node.send(&bytes).await;
    node
}

pub async fn trunk(address: SocketAddr, key: &ProxyKey) -> Arc<Trunk> {
    let (socket, pacer) = (call(address, key, key).await.0, Box::new(|_| Duration::ZERO));
    let (trunk, intake) = Trunk::new(socket, Default::default(), Loans::default(), Some(pacer));
    let reader = trunk.clone();
    baton_host::spawn(async move { reader.run(intake, drop).await });
    trunk
}

async fn session(trunk: &Arc<Trunk>) -> Raw {
    let mut channel = Raw(trunk.open().unwrap());
    assert!(channel.log_in("baton", PASSWORD, None).await.ends_with("Z(I)"));
    channel
}

#[test]
fn a_trunk_needs_the_key_that_it_names_and_each_channel_its_own_password() {
    with_server(Config::default(), async |address| {
        let (key, other) = (ProxyKey::generate(), ProxyKey::generate());
        assert_eq!(call(address, &key, &other).await.replies().await, "E(28P01) closed");
        let trunk = trunk(address, &key).await;
        let mut first = session(&trunk).await;
        assert_eq!(Raw(trunk.open().unwrap()).log_in("baton", "guess", None).await, "E(28P01)");
        for nested in [Hello::Trunk(key.public()), Hello::Watch(key.public())] {
            let refusal = Raw(trunk.open().unwrap()).ask(&hello("", &nested)).await;
            assert_eq!(refusal, "E(08P01) closed");
        }
        assert_eq!(first.ask(&query("SELECT 1")).await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_trunk_is_closed_in_time_whenever_it_has_no_session() {
    with_server(Config::default(), async |address| {
        let (key, limit) = (ProxyKey::generate(), Config::default().login_timeout);
        let (unused, used) = (trunk(address, &key).await, trunk(address, &key).await);
        let session = session(&used).await;
        sleep(2 * limit).await;
        assert_eq!((unused.is_retired(), used.is_retired()), (true, false));
        drop(session);
        sleep(limit + Duration::from_secs(2)).await;
        assert!(used.is_retired());
    });
}

#[test]
fn silent_channels_and_strangers_are_bounded_and_keep_no_other_trunk_out() {
    with_server(Config { max_strangers: 4, ..Config::default() }, async |address| {
        let key = ProxyKey::generate();
        let (flooded, other) = (trunk(address, &key).await, trunk(address, &key).await);
        let _silent = Vec::from_iter((0..100).map(|_| flooded.open()));
        sleep(Duration::from_millis(100)).await;
        assert_eq!(flooded.channels(), 4);
        let (start, mut seated) = (now(), session(&other).await);
        assert!(start.elapsed() < Duration::from_secs(1));
        let _strangers = futures::future::join_all((0..20).map(|_| Raw::connect(address))).await;
        sleep(Duration::from_secs(20)).await;
        assert!(flooded.is_retired());
        assert_eq!(seated.ask(&query("SELECT 1")).await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_caller_that_breaks_the_rules_loses_its_trunk() {
    with_server(Config::default(), async |address| {
        let (key, open) = (ProxyKey::generate(), Frame::Open(5));
        let flood = Frame::Data(5, Blob(&[0; 16 << 10]));
        for bytes in [
            encoded(&[open, open]),
            encoded(&[Frame::Open(u64::MAX)]),
            encoded(&[Frame::Pong]),
            encoded(&[open, Frame::Credit { channel: 5, read: u32::MAX, loan: u32::MAX }]),
            encoded(&[open, Frame::Repay(5, 1)]),
            encoded(&[open, Frame::Finish(5), flood]),
            encoded(&[open, Frame::Data(5, Blob(&[0; 17 << 10]))]),
            message(b'!', &[99]),
            query("SELECT 1"),
        ] {
            let (mut node, start) = (call(address, &key, &key).await, now());
            assert!(node.ask(&bytes).await.ends_with("closed"));
            assert!(start.elapsed() < Duration::from_secs(1));
        }
        Raw::session(address).await;
    });
}

#[test]
fn a_caller_that_reads_no_answers_is_read_no_further() {
    with_server(Config::default(), async |address| {
        let key = ProxyKey::generate();
        let mut node = call(address, &key, &key).await;
        let pings = encoded(&[Frame::Ping(Duration::ZERO)]).repeat(500_000);
        assert!(baton_host::timeout(Duration::from_secs(20), node.send(&pings)).await.is_err());
    });
}
