//! Exchanges that arrive together are answered in one packet.
//!
//! A simulated worker is never busy, and so never waits to gather its replies. These tests have a real one. The
//! client shares it, and so reads each packet before the worker has a lull.

#[allow(dead_code, reason = "these tests need only a part of it")]
#[path = "protocol/raw.rs"]
mod raw;
#[path = "protocol/server.rs"]
mod server;

use raw::{Raw, extended, query, sync};
use server::PASSWORD;
use tokio::io::AsyncReadExt;

const PAYMENTS: usize = 200;

#[test]
fn a_write_and_the_next_id_share_a_packet() {
    let dir = tempfile::tempdir().unwrap();
    let packets = baton_host::run(1, async move {
        let address = server::start(dir.path(), Default::default()).await;
        let mut client = Raw::session(address).await;
        client.ask(&query("CREATE TABLE paid (amount int)")).await;
        let (pay, ask) = ("INSERT INTO paid VALUES (1)", "SELECT baton_next_xact_id()");
        let requests = [extended(pay), sync(), extended(ask), sync()].concat();
        let mut packets = Vec::new();
        for _ in 0..PAYMENTS {
            client.send(&requests).await;
            let (mut replies, mut count) = (Vec::with_capacity(1024), 0);
            while replies.windows(6).filter(|it| it == b"Z\0\0\0\x05I").count() < 2 {
                assert!(client.0.read_buf(&mut replies).await.unwrap() > 0);
                count += 1;
            }
            packets.push(count);
        }
        packets
    });
    // A session that waits for a new range of IDs, or that loses its core, rightly sends what it has.
    let shared = packets.iter().filter(|&&count| count == 1).count();
    assert!(shared > PAYMENTS * 3 / 4, "{packets:?}");
}
