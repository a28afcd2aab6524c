//! A session keeps its process ID for life, and one that a listing has left out never goes on.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::PASSWORD;
use crate::raw::{Raw, opening, query, startup};
use crate::stage::{
    Stage, millis, tell, tell_against, tell_at_the_second_level, tell_in_release, within,
};

const PID: &str = "SELECT pg_backend_pid()";

impl Raw {
    /// The `application_name` of each row that has this ID.
    async fn names_of(&mut self, pid: &str) -> String {
        let names = "coalesce(string_agg(application_name, ','), 'none')";
        self.value(&format!("SELECT {names} FROM pg_stat_activity WHERE pid = {pid}")).await
    }
}

impl Stage {
    async fn worker(&self) -> (Raw, String) {
        let mut client = self.client().await;
        client.say("SET application_name = worker").await;
        let pid = client.value(PID).await;
        millis(50).await;
        (client, pid)
    }

    async fn roll(&self) {
        self.roll_to(-1).await;
    }

    pub async fn roll_to(&self, releases_ahead: i32) {
        self.proxy.machine.set_releases_ahead(releases_ahead);
        baton_simhost::Machine::current().set_releases_ahead(releases_ahead);
        self.cluster.storage.kill();
        self.cluster.storage.set_releases_ahead(releases_ahead);
        baton_testbed::Cluster::on(self.cluster.storage, 8192, Default::default(), |it| it);
        millis(3000).await;
        for node in &self.nodes {
            node.stop().await;
            node.machine.set_releases_ahead(releases_ahead);
            self.restart_the_dead().await;
        }
    }

    pub async fn finalize(&self) {
        let (address, secret) = (self.cluster.storage_address(), baton_testbed::secret());
        let storage = baton_storage::Storage::connect(&address, &secret).await.unwrap();
        baton_membership::finalize(&storage).await.unwrap();
        millis(1000).await;
    }
}

#[test]
fn it_is_the_same_after_each_kind_of_move_and_is_listed_once_throughout() {
    tell_against(&["moved-session-gets-a-new-pid"], async |stage| {
        let (mut client, pid) = stage.worker().await;
        for fault in ["drain", "kill", "reset", "freeze"] {
            let node = client.node().await;
            let (mut operator, machine) =
                (stage.direct_to((node + 1) % 3).await, stage.nodes[node].machine);
            let lose = async {
                match fault {
                    "drain" => stage.nodes[node].stop().await,
                    "kill" => machine.kill(),
                    "freeze" => machine.pause(),
                    _ => stage.proxy.machine.link_to(machine).reset_connections(),
                }
            };
            let watch = async {
                let began = baton_host::now();
                while began.elapsed().as_secs() < 3 {
                    assert_eq!(operator.names_of(&pid).await, "worker", "{fault}");
                }
            };
            futures::join!(watch, lose);
            assert_eq!(client.value(PID).await, pid, "{fault}");
            client.say("BEGIN; SELECT pg_advisory_xact_lock(7)").await;
            let holder = "SELECT pid FROM pg_locks WHERE locktype = 'advisory'";
            assert_eq!(operator.value(holder).await, pid);
            client.say("COMMIT").await;
            if fault == "freeze" {
                machine.resume();
            }
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn it_is_listed_when_every_node_has_restarted() {
    tell_against(&["roll-is-not-read"], async |stage| {
        let (mut client, pid) = stage.worker().await;
        stage.proxy.machine.pause();
        stage.lose_all_nodes().await;
        assert_eq!(stage.direct().await.names_of(&pid).await, "worker");
        stage.proxy.machine.resume();
        assert_eq!(client.value(PID).await, pid);
    });
}

#[test]
fn one_that_logged_in_on_a_full_disk_gets_its_entry_once_there_is_room() {
    tell_against(&["full-disk-leaves-a-session-off-the-roll"], async |stage| {
        const LOAD: &str = "INSERT INTO big SELECT repeat('x', 1000) FROM generate_series(1, 200)";
        stage.cluster.storage.kill();
        let long_journal = |tiny| baton_storage::ServerConfig { segment_size: 4 << 20, ..tiny };
        baton_testbed::Cluster::on(stage.cluster.storage, 8192, Default::default(), long_journal);
        millis(3000).await;
        let (mut operator, disk) = (stage.direct_to(0).await, stage.cluster.storage.disk());
        operator.say("CREATE TABLE big (pad text)").await;
        disk.set_room(Some(64 << 20));
        operator.say("CHECKPOINT").await;
        while operator.say(LOAD).await != "E(53100) Z(I)" {}
        let mut workers = Vec::new();
        for _ in 0..3 {
            workers.push(stage.worker().await);
        }
        disk.set_room(None);
        millis(20_000).await;
        stage.proxy.machine.pause();
        stage.lose_all_nodes().await;
        for (_, pid) in &workers {
            assert_eq!(stage.direct().await.names_of(pid).await, "worker");
        }
        stage.proxy.machine.resume();
        for (client, pid) in &mut workers {
            assert_eq!(client.value(PID).await, *pid);
        }
    });
}

#[test]
fn one_that_is_overdue_goes_on_only_if_no_listing_has_left_it_out() {
    tell_against(&["overdue-session-may-come-back"], async |stage| {
        for (seconds, is_looked_for) in [(50, true), (70, false), (70, true)] {
            let (mut client, pid) = stage.worker().await;
            let node = stage.node_of(&mut client).await;
            stage.proxy.machine.pause();
            node.kill();
            millis(seconds * 1000).await;
            let lapses = is_looked_for && seconds > 60;
            if is_looked_for {
                let listed = stage.direct().await.names_of(&pid).await;
                assert_eq!(listed, if lapses { "none" } else { "worker" });
            }
            stage.proxy.machine.resume();
            let goes_on = format!("T D({pid}) C Z(I)");
            assert_eq!(client.say(PID).await, if lapses { "E(57P01) closed" } else { &goes_on });
            stage.restart_the_dead().await;
        }
    });
}

#[baton_bugs::open_bug("monitor-ends-an-absent-session", "the idle session was ended")]
#[test]
fn an_idle_session_outlasts_a_long_outage_beside_a_monitor() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        stage.proxy.machine.pause();
        node.kill();
        millis(70_000).await;
        stage.direct().await.value("SELECT count(*) FROM pg_stat_activity").await;
        stage.proxy.machine.resume();
        assert_ne!(client.say("SELECT 1").await, "E(57P01) closed", "the idle session was ended");
    });
}

#[test]
fn it_is_waited_for_if_its_proxy_is_cut_off_until_its_connection_ends() {
    tell(async |stage| {
        let (mut client, pid) = stage.worker().await;
        let mut operator = stage.direct().await;
        client.say("BEGIN; LOCK paid").await;
        stage.nodes.iter().for_each(|it| stage.proxy.machine.link_to(it.machine).cut_both_ways());
        assert_eq!(operator.value("SELECT count(*) FROM paid").await, "0");
        millis(50_000).await;
        let is_absent = format!("SELECT node_id IS NULL FROM pg_stat_activity WHERE pid = {pid}");
        assert_eq!(operator.value(&is_absent).await, "t");
        baton_simhost::heal_network();
        assert_eq!(client.say("COMMIT").await, "E(40001) Z(I)");
        assert_eq!(client.value(PID).await, pid);
    });
}

#[test]
fn one_that_has_timed_out_behind_a_cut_stays_ended_without_its_node() {
    tell(async |stage| {
        let (mut client, pid) = stage.worker().await;
        let node = stage.node_of(&mut client).await;
        client.say("SET idle_session_timeout = '10s'").await;
        stage.proxy.machine.pause();
        stage.proxy.machine.link_to(node).cut_both_ways();
        millis(13_000).await;
        assert_eq!(stage.direct().await.names_of(&pid).await, "none");
        node.cut_power();
        millis(1000).await;
        stage.proxy.machine.resume();
        assert_eq!(client.say(PID).await, "E(57P01) closed");
    });
}

#[test]
fn it_can_be_ended_long_after_it_has_lost_its_node() {
    tell(async |stage| {
        let (mut client, pid) = stage.worker().await;
        let node = stage.node_of(&mut client).await;
        stage.proxy.machine.pause();
        node.kill();
        millis(20_000).await;
        let mut operator = stage.direct().await;
        assert_eq!(operator.value(&format!("SELECT pg_terminate_backend({pid})")).await, "t");
        assert_eq!(operator.names_of(&pid).await, "none");
        stage.proxy.machine.resume();
        assert_eq!(client.say(PID).await, "E(57P01) closed");
    });
}

#[test]
fn signals_and_its_first_key_reach_it_on_any_node() {
    tell(async |stage| {
        let mut client = stage.call().await;
        client.send(&startup("baton")).await;
        client.authenticate(PASSWORD, None).await.unwrap();
        let key = loop {
            if let (b'K', key) = client.receive().await.unwrap() {
                break key;
            }
        };
        client.replies().await;
        let pid = i32::from_be_bytes(*key.first_chunk().unwrap());
        for how in ["key", "function", "function, while it moves"] {
            stage.lose_node(&mut client).await;
            let node = stage.node_of(&mut client).await;
            stage.restart_the_dead().await;
            client.send(&query("SELECT pg_sleep(100)")).await;
            millis(100).await;
            if how == "key" {
                let other = stage.nodes.iter().find(|it| it.machine != node).unwrap();
                let mut caller = Raw::connect(other.machine.address(5432)).await;
                caller.send(&opening(80_877_102, &key)).await;
                caller.replies().await;
            } else {
                let moves = how != "function";
                if moves {
                    stage.proxy.machine.pause();
                    node.kill();
                    millis(1000).await;
                }
                let (mut operator, cancel) =
                    (stage.direct().await, format!("SELECT pg_cancel_backend({pid})"));
                let thaw = async {
                    millis(500).await;
                    moves.then(|| stage.proxy.machine.resume());
                };
                assert_eq!(futures::join!(operator.value(&cancel), thaw).0, "t");
            }
            assert!(within(5000, client.replies()).await.ends_with("E(57014) Z(I)"), "{how}");
        }
    });
}

#[test]
fn no_life_issues_an_id_again() {
    tell(async |stage| {
        let (mut pids, mut clients) = (BTreeSet::new(), Vec::new());
        for round in 0..6 {
            for _ in 0..6 {
                let (client, pid) = stage.worker().await;
                assert!(pids.insert(pid));
                clients.push(client);
            }
            stage.nodes[round % 3].machine.kill();
            stage.restart_the_dead().await;
        }
        let mut now = BTreeSet::new();
        for client in &mut clients {
            now.insert(client.value(PID).await);
        }
        assert_eq!(now, pids);
    });
}

#[test]
fn a_session_from_before_finalize_keeps_its_id_and_is_listed_from_then_on() {
    tell_at_the_second_level(async |stage| {
        let (mut client, _) = stage.worker().await;
        stage.roll().await;
        let pid = client.value(PID).await;
        stage.finalize().await;
        stage.proxy.machine.pause();
        stage.lose_all_nodes().await;
        assert_eq!(stage.direct().await.names_of(&pid).await, "worker");
        stage.proxy.machine.resume();
        assert_eq!(client.value(PID).await, pid);
    });
}

#[test]
fn one_that_is_on_no_node_during_finalize_does_not_come_back_unlisted() {
    miss_finalize(true, None);
    let bug = Some("session-without-an-entry-always-comes-back");
    assert!(std::panic::catch_unwind(|| miss_finalize(true, bug)).is_err());
}

#[test]
fn it_is_not_left_out_until_storage_has_confirmed_the_first_listings_note() {
    list_on_stalled_storage(None);
    let bug = Some("listing-does-not-wait-for-its-note");
    assert!(std::panic::catch_unwind(|| list_on_stalled_storage(bug)).is_err());
}

fn list_on_stalled_storage(bug: Option<&str>) {
    tell_in_release(-2, 0, bug, async move |stage| {
        let (mut client, _) = stage.worker().await;
        stage.roll().await;
        let pid = client.value(PID).await;
        stage.proxy.machine.pause();
        stage.lose_all_nodes().await;
        stage.finalize().await;
        let mut operator = stage.direct().await;
        operator.say("SELECT 1 FROM paid").await;
        let mut writer = stage.direct().await;
        writer.say("CREATE TABLE stalls (n int); INSERT INTO stalls VALUES (0)").await;
        millis(100).await;
        let (disk, stall) = (stage.cluster.storage.disk(), Duration::from_secs(4));
        disk.set_delay(Some(baton_simhost::Delay::exactly_micros(stall.as_micros() as u64)));
        let began = baton_host::now();
        // A simulated sync is done before its thread stalls, so only the appends behind it are held up.
        let take_the_first_sync = writer.say("INSERT INTO stalls VALUES (1)");
        let list = async {
            // Late enough for its note to follow that append, and early enough to get its snapshot.
            baton_host::sleep(Duration::from_micros(150)).await;
            assert_eq!(operator.names_of(&pid).await, "none");
            assert!(began.elapsed() >= stall, "it was left out before storage said so");
        };
        let mend = async {
            millis(3000).await;
            disk.set_delay(None);
        };
        futures::join!(take_the_first_sync, list, mend);
        stage.lose_all_nodes().await;
        stage.proxy.machine.resume();
        assert_eq!(client.say(PID).await, "E(57P01) closed");
    });
}

#[test]
fn it_does_come_back_if_nobody_has_listed_the_sessions() {
    miss_finalize(false, None);
}

fn miss_finalize(is_left_out: bool, bug: Option<&str>) {
    tell_in_release(-2, 0, bug, async move |stage| {
        let (mut client, _) = stage.worker().await;
        stage.roll().await;
        let pid = client.value(PID).await;
        stage.proxy.machine.pause();
        stage.lose_all_nodes().await;
        stage.finalize().await;
        if is_left_out {
            assert_eq!(stage.direct().await.names_of(&pid).await, "none");
        }
        stage.proxy.machine.resume();
        match is_left_out {
            true => assert_eq!(client.say(PID).await, "E(57P01) closed"),
            false => assert_eq!(client.value(PID).await, pid),
        }
    });
}
