//! A node ends a proxy's sessions only if its machine is gone, and somebody wants one of their locks.

use baton_simhost::Machine;

use crate::raw::{Raw, query};
use crate::stage::{Stage, millis, tell, within};

impl Stage {
    /// A client with a lock, its node, and a direct session that is waiting for that lock.
    async fn holder_and_waiter(&self) -> (Raw, Machine, Raw) {
        let (mut holder, mut waiter) = (self.client().await, self.direct().await);
        let node = self.node_of(&mut holder).await;
        holder.say("BEGIN; LOCK paid; INSERT INTO paid VALUES (1)").await;
        waiter.send(&query("SELECT count(*) FROM paid")).await;
        (holder, node, waiter)
    }

    /// Only a watch carries anything while the sessions are idle.
    async fn reset_watch(&self, node: Machine) {
        let link = node.link_to(self.proxy.machine);
        link.hold();
        millis(105).await;
        link.reset_held_connections();
        link.heal();
    }
}

async fn commits(mut holder: Raw, mut waiter: Raw) {
    assert_eq!(holder.say("COMMIT").await, "C Z(I)");
    assert_eq!(waiter.replies().await, "T D(1) C Z(I)");
}

#[test]
fn a_frozen_proxy_whose_watch_is_reset_keeps_its_locks() {
    tell(async |stage| {
        let (holder, node, waiter) = stage.holder_and_waiter().await;
        stage.proxy.machine.pause();
        stage.reset_watch(node).await;
        millis(40_000).await;
        stage.proxy.machine.resume();
        commits(holder, waiter).await;
    });
}

#[test]
fn a_frozen_proxy_whose_watch_alone_is_cut_keeps_its_locks() {
    tell(async |stage| {
        let (holder, node, waiter) = stage.holder_and_waiter().await;
        stage.proxy.machine.pause();
        node.link_to(stage.proxy.machine).hold_large_writes(1);
        millis(10_000).await;
        baton_simhost::heal_network();
        stage.proxy.machine.resume();
        commits(holder, waiter).await;
    });
}

#[test]
fn a_proxy_that_loses_power_while_it_has_no_watch_keeps_nobody_waiting_for_long() {
    for unwatched in [5, 10_000] {
        tell(async move |stage| {
            let (_holder, node, mut waiter) = stage.holder_and_waiter().await;
            stage.proxy.machine.pause();
            stage.reset_watch(node).await;
            millis(unwatched).await;
            stage.proxy.machine.cut_power();
            assert_eq!(within(4000, waiter.replies()).await, "T D(0) C Z(I)");
        });
    }
}

#[test]
fn those_who_do_not_wait_soon_get_the_locks_of_a_proxy_that_has_lost_power() {
    const ROW: &str = "SELECT true FROM paid FOR UPDATE";
    let table = |mode| format!("BEGIN; LOCK paid IN {mode} MODE NOWAIT; SELECT true");
    tell(async move |stage| {
        stage.direct().await.say("INSERT INTO paid VALUES (1)").await;
        let pairs = [
            ("UPDATE paid SET invoice = 2", 1, format!("{ROW} NOWAIT")),
            (ROW, 1, format!("{ROW} SKIP LOCKED")),
            ("SELECT 1 FROM paid FOR SHARE", 30, format!("{ROW} NOWAIT")),
            ("SELECT 1 FROM paid FOR KEY SHARE", 30, format!("{ROW} SKIP LOCKED")),
            ("LOCK paid", 1, table("ACCESS SHARE")),
            ("LOCK paid", 1, table("EXCLUSIVE")),
            ("TABLE paid", 3, table("ACCESS EXCLUSIVE")),
            ("SELECT pg_advisory_lock(1)", 1, "SELECT pg_try_advisory_lock(1)".into()),
            ("SELECT pg_advisory_xact_lock(2)", 1, "SELECT pg_try_advisory_xact_lock(2)".into()),
            ("SELECT pg_advisory_lock_shared(3)", 30, "SELECT pg_try_advisory_lock(3)".into()),
        ];
        for (at, (lock, count, attempt)) in pairs.into_iter().enumerate() {
            let (mut rival, mut holders) = (stage.direct_to(at % 3).await, Vec::new());
            for _ in 0..count {
                let mut holder = stage.client().await;
                assert!(holder.say(&format!("BEGIN; {lock}")).await.ends_with("Z(T)"));
                holders.push(holder);
            }
            let mut succeeds_within_four_seconds = async || {
                for _ in 0..16 {
                    millis(250).await;
                    let replies = rival.say(&attempt).await;
                    rival.say("ROLLBACK").await;
                    if replies.contains("D(t)") {
                        return true;
                    }
                }
                false
            };
            stage.proxy.machine.pause();
            assert!(!succeeds_within_four_seconds().await, "{attempt} ended a frozen proxy's lock");
            stage.proxy.machine.cut_power();
            assert!(succeeds_within_four_seconds().await, "{attempt} still meets {lock}");
            stage.start_proxy();
            millis(3000).await;
        }
    });
}

#[test]
fn work_that_needs_none_of_its_locks_leaves_a_cut_off_proxy_its_sessions() {
    tell(async |stage| {
        let (mut holder, mut other) = (stage.client().await, stage.direct().await);
        other.say("INSERT INTO paid SELECT generate_series(1, 5000)").await;
        other.say("SELECT count(*) FROM paid a JOIN paid b USING (invoice)").await;
        holder.say("BEGIN; ALTER TABLE paid ADD note text").await;
        stage.nodes.iter().for_each(|it| stage.proxy.machine.link_to(it.machine).cut_both_ways());
        for n in 0..15 {
            millis(1000).await;
            let work = format!("CREATE TABLE job{n} (id int); TABLE job{n} FOR UPDATE SKIP LOCKED");
            assert_eq!(other.say(&work).await, "C T C Z(I)");
        }
        baton_simhost::heal_network();
        millis(5000).await;
        assert_eq!(holder.say("COMMIT").await, "C Z(I)");
    });
}
