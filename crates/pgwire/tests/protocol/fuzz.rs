//! Damaged conversations, before and after log-in. Each must end, and the node must still serve.

use std::time::Duration;

use baton_pgwire::Config;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tokio::io::AsyncWriteExt;

use crate::raw::{Raw, SSL_REQUEST, message, opening, query, startup};
use crate::with_server;

/// Changes a few bytes, or cuts the rest off.
fn damaged(bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![Just(0), Just(1), Just(255), any::<u8>()];
    let edit = (any::<Index>(), prop::option::weighted(0.8, byte));
    let edits = prop_oneof![2 => Just(Vec::new()), 1 => prop::collection::vec(edit, 1..3)];
    edits.prop_map(move |edits| {
        let mut bytes = bytes.clone();
        for (at, byte) in edits {
            let at = at.index(bytes.len() + 1);
            match (bytes.get_mut(at), byte) {
                (Some(old), Some(byte)) => *old = byte,
                _ => bytes.truncate(at),
            }
        }
        bytes
    })
}

/// A message with a sound frame, so that the damage reaches the session.
fn framed(samples: &'static [(u8, &'static [u8])]) -> impl Strategy<Value = Vec<u8>> {
    select(samples).prop_flat_map(|(kind, body)| {
        damaged(body.into()).prop_map(move |body| message(kind, &body))
    })
}

const SASL: &[(u8, &[u8])] = &[
    (b'p', b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc"),
    (b'p', b"c=biws,r=abc,p=AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="),
];

const REQUESTS: &[(u8, &[u8])] = &[
    (b'Q', b"BEGIN; SELECT * FROM t\0"),
    (b'Q', b"ROLLBACK\0"),
    (b'Q', b"COPY t FROM STDIN\0"),
    (b'Q', b"COPY t FROM STDIN (FORMAT binary)\0"),
    (b'P', b"s\0INSERT INTO t VALUES ($1, $2) RETURNING *\0\0\x02\0\0\0\x17\0\0\x06\xa4"),
    (b'P', b"\0SELECT generate_series(1, 3)\0\0\0"),
    (b'P', b"\0COPY t FROM STDIN\0\0\0"),
    (b'B', b"p\0s\0\0\x02\0\x01\0\0\0\x02\0\0\0\x04\0\0\0\x07\0\0\0\x031.5\0\x01\0\x01"),
    (b'B', b"\0\0\0\0\0\0\0\0"),
    (b'D', b"Ss\0"),
    (b'D', b"P\0"),
    (b'E', b"p\0\0\0\0\0"),
    (b'E', b"\0\0\0\0\x01"),
    (b'C', b"Ss\0"),
    (b'C', b"Pp\0"),
    (b'd', b"1\t2.5\n"),
    (b'd', b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\x04\0\0\0\x01\xff\xff\xff\xff"),
    (b'c', b""),
    (b'f', b"no\0"),
    (b'H', b""),
    (b'S', b""),
    (b'S', b""),
];

async fn converse(mut client: Raw, bytes: &[u8]) {
    // The node may close first.
    let _ = client.0.write_all(bytes).await;
    baton_host::sleep(Duration::from_secs(1)).await;
    let _ = client.0.shutdown().await;
    let mut nowhere = tokio::io::sink();
    let to_the_end = tokio::io::copy(&mut client.0, &mut nowhere);
    assert!(baton_host::timeout(Duration::from_secs(10), to_the_end).await.is_ok());
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_conversation_harms_the_node(
        first in select(vec![startup("baton"), [opening(SSL_REQUEST, b""), startup("x")].concat()])
            .prop_flat_map(damaged),
        sasl in prop::collection::vec(framed(SASL), 0..3),
        requests in prop::collection::vec(framed(REQUESTS), 1..60)
            .prop_flat_map(|requests| damaged(requests.concat())),
    ) {
        with_server(Config::default(), async move |address| {
            let mut bystander = Raw::session(address).await;
            bystander.ask(&query("CREATE TABLE t (k int PRIMARY KEY, v numeric)")).await;
            converse(Raw::connect(address).await, &[first, sasl.concat()].concat()).await;
            converse(Raw::session(address).await, &requests).await;
            assert_eq!(bystander.ask(&query("DROP TABLE t")).await, "C Z(I)");
        });
    }
}
