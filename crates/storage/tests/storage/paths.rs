//! A connection whose requests stop arriving, while the server's beats still do.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::{Delay, Machine};

use crate::load::passes;
use crate::rig::{Rig, page, pattern, pause};

#[test]
fn a_connection_that_is_stuck_behind_a_lost_packet_is_replaced() {
    let story = async || {
        let (rig, _storage, session) = Rig::with_session().await;
        pause(100).await;
        let link = Machine::current().link_to(rig.machine);
        link.hold_large_writes(1000);
        let append = session.append(Lsn(0), pattern(1, 5000).into());
        pause(100).await;
        // The path is sound again, and the connection has yet to retransmit.
        link.hold_large_writes(usize::MAX);
        assert_eq!(timeout(Duration::from_secs(4), append).await, Ok(Ok(())));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("clients-keep-a-connection-that-carries-nothing"), story()));
}

#[test]
fn a_connection_that_waits_for_a_slow_disk_is_kept() {
    baton_simhost::run(1, async {
        let (rig, _storage, session) = Rig::with_session().await;
        // The first has left the server's cache by the last.
        session.write_blocks((1..60).map(|id| page(id, 1)).collect()).await.unwrap();
        pause(1000).await;
        rig.machine.disk().set_delay(Some(Delay::micros(6_000_000, 6_000_000)));
        let began = baton_host::now();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 1)));
        assert_eq!(began.elapsed().as_secs(), 6);
        assert_eq!(baton_simhost::times_reached("storage-silent"), 0);
    });
}
