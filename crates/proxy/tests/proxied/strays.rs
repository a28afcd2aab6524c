//! A node may take a session while its proxy, which hears nothing of that, resumes it on another.

use baton_simhost::Link;
use futures::FutureExt;
use futures::future::join_all;

use crate::PASSWORD;
use crate::raw::{Raw, message, query};
use crate::stage::{Process, Stage, millis, tell, tell_against};
use crate::standing::{call, parse, synced};

const BUGS: &[&str] = &["candidate-takes-the-seat"];
const BATCH: &str = "CREATE TEMP TABLE batch AS SELECT 7";

impl Stage {
    /// Those of some sessions of `app` that are on the first node, once each has run `sql`.
    async fn on_first_node(&self, sql: &str) -> Vec<Raw> {
        self.spread_sessions().await;
        let role = format!("CREATE USER app PASSWORD '{PASSWORD}'; GRANT ALL ON paid TO app");
        self.direct().await.say(&role).await;
        let (mut first, mut others) = (Vec::new(), Vec::new());
        for _ in 0..12 {
            let mut client = self.call().await;
            client.log_in("app", PASSWORD, None).await;
            if client.node().await == 0 { &mut first } else { &mut others }.push(client);
        }
        assert_eq!(first.len(), 4);
        drop(others);
        millis(20).await;
        // Without these, the proxy would spread the rest.
        let others = join_all((0..8).map(|_| self.client())).await;
        baton_host::spawn(async move { std::future::pending::<()>().map(|()| drop(others)).await });
        all_say(&mut first, sql).await;
        first
    }

    fn second_node_to_proxy(&self) -> Link {
        self.nodes[1].machine.link_to(self.proxy.machine)
    }

    /// The first node goes. The second takes some of its sessions, and then hears no more of the proxy.
    async fn make_strays(&self, end: impl FnOnce(&Process)) {
        self.second_node_to_proxy().hold();
        end(&self.nodes[0]);
        millis(50).await;
        self.second_node_to_proxy().reverse().hold();
    }
}

async fn all_say(clients: &mut [Raw], sql: &str) -> Vec<String> {
    join_all(clients.iter_mut().map(|client| client.say(sql))).await
}

#[test]
fn a_stray_runs_no_timer() {
    let idle = "SET idle_session_timeout = '3s'";
    let in_block = "SET idle_in_transaction_session_timeout = '3s'";
    for (limit, begin) in [(idle, ""), (in_block, "BEGIN")] {
        tell_against(BUGS, async move |stage| {
            let mut clients = stage.on_first_node(&format!("{BATCH}; {limit}")).await;
            all_say(&mut clients, begin).await;
            // Either way they are resumed at once, and with no request.
            stage
                .make_strays(
                    |it| if begin.is_empty() { drop(it.stop()) } else { it.machine.kill() },
                )
                .await;
            all_say(&mut clients, "ROLLBACK").await;
            for second in 0..16 {
                match second {
                    8 => baton_simhost::heal_network(),
                    12 => drop(stage.nodes[2].stop()),
                    _ => millis(1000).await,
                }
                assert_eq!(all_say(&mut clients, "TABLE batch").await, ["T D(7) C Z(I)"; 4]);
            }
        });
    }
}

#[test]
fn a_stray_runs_no_request() {
    tell_against(BUGS, async |stage| {
        let mut drawer = stage.direct_to(2).await;
        drawer.say("CREATE SEQUENCE s; GRANT ALL ON s TO PUBLIC").await;
        let mut clients = stage.on_first_node("").await;
        for client in &mut clients {
            client.ask(&synced(&[parse("draw", "SELECT nextval('s')")])).await;
        }
        let draw = synced(&[message(b'D', b"Sdraw\0"), call("draw")]);
        let (_, replies) = futures::join!(stage.make_strays(|it| it.machine.kill()), async {
            millis(10).await;
            join_all(clients.iter_mut().map(|it| it.ask(&draw))).await
        });
        assert!(replies.iter().all(|it| it.ends_with("C Z(I)")), "{replies:?}");
        let calls = "SELECT sum(calls) FROM pg_stat_statements WHERE query LIKE 'SELECT nextval%'";
        assert_eq!(drawer.value(calls).await, "4");
    });
}

#[test]
fn a_stray_hides_no_transaction() {
    tell_against(BUGS, async |stage| {
        let mut clients = stage.on_first_node("BEGIN").await;
        stage.make_strays(|it| it.machine.kill()).await;
        assert_eq!(all_say(&mut clients, "INSERT INTO paid VALUES (1)").await, ["C Z(T)"; 4]);
        let mut reader = stage.direct_to(2).await;
        let open = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND node_id = 3 \
            AND pid IN (SELECT pid FROM pg_locks WHERE relation = 'paid'::regclass)";
        assert_eq!(reader.value(open).await, "4");
    });
}

#[test]
fn a_late_claim_that_is_refused_ends_nothing() {
    let changes = ["ALTER USER app PASSWORD 'new'", "REVOKE clerk FROM app"];
    for change in changes {
        tell(async move |stage| {
            let (mut clients, mut operator) =
                (stage.on_first_node(BATCH).await, stage.direct_to(2).await);
            operator.say("CREATE ROLE clerk; GRANT clerk TO app").await;
            all_say(&mut clients, "SET ROLE clerk").await;
            stage.second_node_to_proxy().reverse().hold();
            stage.nodes[0].stop().await;
            assert_eq!(all_say(&mut clients, "RESET ROLE").await, ["C Z(I)"; 4]);
            operator.say(change).await;
            baton_simhost::heal_network();
            millis(6000).await;
            drop(operator);
            stage.nodes[2].stop().await;
            assert_eq!(
                all_say(&mut clients, "TABLE batch").await,
                ["T D(7) C Z(I)"; 4],
                "{change}"
            );
        });
    }
}

#[test]
fn a_session_that_is_refused_is_no_longer_listed() {
    for change in ["ALTER USER app PASSWORD 'new'", "REVOKE clerk FROM app"] {
        tell(async move |stage| {
            let (mut clients, mut operator) =
                (stage.on_first_node("").await, stage.direct_to(2).await);
            operator.say("CREATE ROLE clerk; GRANT clerk TO app").await;
            all_say(&mut clients, "SET ROLE clerk").await;
            operator.say(change).await;
            stage.nodes[0].machine.kill();
            for client in &mut clients {
                assert_eq!(client.replies().await, "E(57P01) closed");
            }
            let listed = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'";
            assert_eq!(operator.value(listed).await, "0", "{change}");
        });
    }
}

#[test]
fn a_cancel_that_overtakes_the_first_echo_stops_its_statement() {
    tell(async |stage| {
        let (mut client, key) = stage.client_with_key().await;
        let links = stage.nodes.each_ref().map(|it| stage.proxy.machine.link_to(it.machine));
        let is_note = |bytes: &[u8]| bytes.len() > 150;
        links.iter().for_each(|it| it.reverse().hold_writes_that(is_note));
        links.iter().for_each(|it| it.reset_connections());
        client.send(&query("SELECT pg_sleep(100)")).await;
        millis(500).await;
        let mut caller = stage.call_node(0).await;
        caller.ask(&crate::raw::opening(80_877_102, &key)).await;
        baton_simhost::heal_network();
        assert!(crate::stage::within(5000, client.replies()).await.ends_with("E(57014) Z(I)"));
    });
}

#[test]
fn a_new_password_ends_no_session_that_leaves_while_storage_is_slow() {
    tell_against(&["renewal-gives-up"], async |stage| {
        let mut clients = stage.on_first_node("").await;
        let mut operator = stage.direct_to(2).await;
        operator.say("ALTER USER app PASSWORD 'new'").await;
        stage.cluster.storage.pause();
        // Nobody can read the roles until this has committed.
        operator.send(&query("CREATE ROLE other")).await;
        millis(20).await;
        let exit = stage.nodes[0].stop();
        millis(900).await;
        stage.cluster.storage.resume();
        exit.await;
        assert_eq!(all_say(&mut clients, "SELECT 1").await, ["T D(1) C Z(I)"; 4]);
    });
}

#[test]
fn nor_one_that_is_recalled_from_a_node_that_is_slow_to_answer() {
    tell(async |stage| {
        stage.nodes[2].stop().await;
        let role = format!("CREATE USER app PASSWORD '{PASSWORD}'");
        stage.direct().await.say(&role).await;
        let mut clients = join_all((0..12).map(|_| stage.call())).await;
        join_all(clients.iter_mut().map(|it| it.log_in("app", PASSWORD, None))).await;
        stage.direct().await.say("ALTER USER app PASSWORD 'new'").await;
        for node in &stage.nodes[..2] {
            let delay = baton_simhost::Delay::exactly_micros(300_000);
            stage.proxy.machine.link_to(node.machine).set_delay(delay);
        }
        stage.start_node(2);
        millis(8000).await;
        assert!(stage.metric("moves_total").await > 0);
        assert_eq!(all_say(&mut clients, "SELECT 1").await, ["T D(1) C Z(I)"; 12]);
    });
}

impl Stage {
    pub async fn client_with_key(&self) -> (Raw, Vec<u8>) {
        let mut client = self.call().await;
        client.send(&crate::raw::startup("baton")).await;
        client.authenticate(PASSWORD, None).await.unwrap();
        loop {
            if let (b'K', key) = client.receive().await.unwrap() {
                client.replies().await;
                return (client, key);
            }
        }
    }
}
