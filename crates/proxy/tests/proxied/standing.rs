//! What the next node makes of each place in which a session can stand when it loses its node.

use crate::raw::{Raw, extended, message, query, sync};
use crate::stage::{Stage, millis, tell, tell_against, within};

const PAY: &str = "INSERT INTO paid VALUES (1)";

pub fn parse(name: &str, sql: &str) -> Vec<u8> {
    message(b'P', format!("{name}\0{sql}\0\0\0").as_bytes())
}

/// Bind, Describe and Execute.
pub fn call(name: &str) -> Vec<u8> {
    let bind = message(b'B', &[b"\0", name.as_bytes(), &[0; 7]].concat());
    [bind, message(b'D', b"P\0"), message(b'E', &[0; 5])].concat()
}

pub fn synced(requests: &[Vec<u8>]) -> Vec<u8> {
    [requests.concat(), sync()].concat()
}

impl Stage {
    pub async fn restart_the_dead(&self) {
        (0..3)
            .filter(|&it| !self.nodes[it].machine.is_running())
            .for_each(|it| self.start_node(it));
        millis(3000).await;
    }

    /// The client loses its node while it is owed nothing.
    pub async fn lose_node(&self, client: &mut Raw) {
        self.restart_the_dead().await;
        self.node_of(client).await.kill();
    }

    /// The same, where asking for the client's node would change what it stands to lose.
    pub async fn lose_all_nodes(&self) {
        millis(50).await;
        self.nodes.iter().for_each(|node| node.machine.kill());
        self.restart_the_dead().await;
    }
}

#[test]
fn a_block_that_has_only_begun_begins_again_with_its_modes() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.ask(&synced(&[extended("BEGIN ISOLATION LEVEL SERIALIZABLE")])).await;
        stage.lose_all_nodes().await;
        assert_eq!(client.say(PAY).await, "C Z(T)");
        stage.lose_replies(&mut client, &query("COMMIT AND CHAIN")).await;
        assert_eq!(client.replies().await, "C Z(T)");
        assert_eq!(client.value("SHOW transaction_isolation").await, "serializable");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_lost_block_fails_its_next_statement_and_can_only_be_rolled_back() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for dialogue in [
            &[
                ("SELECT 1", "E(40001) Z(E)"),
                ("SELECT 1", "E(25P02) Z(E)"),
                ("END", "E(40001) Z(I)"),
            ][..],
            &[("ROLLBACK TO s", "C Z(T)"), ("COMMIT", "E(40001) Z(I)")],
            &[("", "I Z(T)"), ("COMMIT", "E(40001) Z(I)")],
            &[("ROLLBACK", "C Z(I)"), ("SELECT 1/0", "E(22012) Z(I)")],
        ] {
            client.say(&format!("BEGIN; {PAY}; SAVEPOINT s")).await;
            stage.lose_node(&mut client).await;
            for (sql, expected) in dialogue {
                assert_eq!(client.say(sql).await.trim_start_matches("T "), *expected, "{sql}");
            }
        }
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_lost_block_takes_its_settings_along_and_leaves_its_statements_and_draws() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE SEQUENCE s; SET application_name = 'before'").await;
        client.say("BEGIN; SET application_name = 'lost'; SELECT nextval('s')").await;
        client.ask(&synced(&[parse("one", "SELECT 1")])).await;
        stage.lose_node(&mut client).await;
        assert!(client.say("ROLLBACK").await.starts_with("C S "));
        assert_eq!(client.value("SHOW application_name").await, "before");
        assert_eq!(client.value("SELECT currval('s')").await, "1");
        assert_eq!(client.ask(&synced(&[call("one")])).await, "2 T D(1) C Z(I)");
    });
}

#[test]
fn a_commit_whose_note_was_lost_keeps_its_changes_of_state() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE SEQUENCE s START 7; CREATE ROLE clerk SUPERUSER").await;
        let work = "SET app.tenant = 5; PREPARE two AS SELECT 2; \
                    INSERT INTO paid VALUES (nextval('s')); SET ROLE clerk";
        stage.lose_replies(&mut client, &query(work)).await;
        assert_eq!(client.replies().await.replace(" S", ""), "C C C C Z(I)");
        for _ in 0..2 {
            let state = "SELECT concat(current_setting('app.tenant'), lastval(), current_user)";
            assert_eq!(client.value(state).await, "57clerk");
            assert_eq!(client.value("EXECUTE two").await, "2");
            stage.lose_node(&mut client).await;
        }
        client.say("DISCARD ALL").await;
        stage.lose_node(&mut client).await;
        assert_eq!(client.value("SELECT current_user").await, "baton");
        assert_eq!(client.say("EXECUTE two").await, "E(26000) Z(I)");
    });
}

#[test]
fn a_statement_that_has_moved_is_the_same_statement() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let names = ["all", "twice", "closed", "executed"];
        client.ask(&synced(&names.map(|name| parse(name, "SELECT * FROM paid")))).await;
        client.ask(&synced(&[parse("", "SELECT 5")])).await;
        stage.lose_all_nodes().await;
        assert_eq!(client.ask(&synced(&[call("")])).await, "2 T D(5) C Z(I)");
        assert_eq!(client.ask(&synced(&[parse("twice", "")])).await, "E(42P05) Z(I)");
        assert_eq!(client.say("DEALLOCATE closed").await, "C Z(I)");
        let execute = synced(&[parse("", "EXECUTE executed"), call("")]);
        assert_eq!(client.ask(&execute).await, "1 2 T C Z(I)");
        client.say("ALTER TABLE paid ADD more int").await;
        client.ask(&synced(&[parse("", "ALTER ROLE baton PASSWORD 'not for a proxy'")])).await;
        stage.lose_all_nodes().await;
        assert_eq!(client.ask(&synced(&[call("")])).await, "E(40001) Z(I)");
        assert_eq!(client.ask(&synced(&[call("all")])).await, "E(0A000) Z(I)");
        assert_eq!(client.ask(&synced(&[call("closed")])).await, "E(26000) Z(I)");
    });
}

#[test]
fn an_exchange_goes_on_unless_its_client_has_seen_a_statement_run() {
    tell(async |stage| {
        let (mut client, flush) = (stage.client().await, message(b'H', b""));
        client.send(&[parse("pay", PAY), flush.clone()].concat()).await;
        stage.lose_all_nodes().await;
        assert_eq!(client.ask(&synced(&[call("pay")])).await, "1 2 n C Z(I)");
        for next in [synced(&[call("pay")]), sync(), query(PAY)] {
            client.send(&[call("pay"), flush.clone()].concat()).await;
            stage.lose_all_nodes().await;
            assert_eq!(client.ask(&next).await, "2 n C E(40001) Z(I)");
        }
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_result_that_was_cut_short_ends_with_an_error() {
    tell(async |stage| {
        let slow = "SELECT repeat('x', 40000), pg_sleep(n * 100) FROM generate_series(0, 1) n";
        let mut client = stage.client().await;
        for request in [query(slow), synced(&[extended(slow), extended(PAY)])] {
            client.send(&request).await;
            let (replies, ()) = futures::join!(client.replies(), stage.lose_all_nodes());
            assert!(replies.ends_with(") E(40001) Z(I)") && replies.matches("D(").count() == 1);
        }
        assert_eq!(client.value("SELECT count(*) FROM paid").await, "0");
    });
}

#[test]
fn no_commit_runs_ahead_of_the_note_of_the_last() {
    tell_against(
        &["proxy-commit-before-its-echo", "proxy-rerun-without-settling"],
        async |stage| {
            let mut client = stage.client().await;
            let pay = |n| extended(&format!("INSERT INTO paid VALUES ({n})"));
            let blocks = [1, 2].map(|n| [extended("BEGIN"), pay(n), extended("COMMIT")].concat());
            stage.lose_replies(&mut client, &[synced(&blocks), synced(&[pay(3)])].concat()).await;
            assert_eq!(client.replies().await, "1 2 C ".repeat(6) + "Z(I)");
            assert_eq!(client.replies().await, "1 2 C Z(I)");
            let after_an_abort =
                "BEGIN; INSERT INTO paid VALUES (0); ROLLBACK; INSERT INTO paid VALUES (4)";
            stage.restart_the_dead().await;
            stage
                .lose_replies(&mut client, &[query("SELECT 9"), query(after_an_abort)].concat())
                .await;
            assert_eq!(client.replies().await, "T D(9) C Z(I)");
            assert_eq!(client.replies().await, "C C C C Z(I)");
            assert_eq!(stage.invoices().await, "1,2,3,4");
        },
    );
}

#[test]
fn a_client_is_reset_between_the_commits_of_one_query() {
    tell(async |stage| {
        for commits in [1, 2] {
            let (mut client, block) = (stage.client().await, format!("BEGIN; {PAY}; COMMIT;"));
            client.send(&query(&(block.repeat(commits) + "SELECT pg_sleep(100)"))).await;
            stage.lose_all_nodes().await;
            assert!(client.is_reset().await);
        }
        assert_eq!(stage.invoices().await, "1,1,1");
    });
}

#[test]
fn a_client_that_has_seen_its_id_never_runs_under_another() {
    tell_against(&["proxy-rerun-under-another-id"], async |stage| {
        let mut client = stage.client().await;
        for (is_lost_early, replies, outcome) in
            [(true, "E(40001) Z(I)", "aborted"), (false, "C Z(I)", "committed")]
        {
            let id = client.value("SELECT baton_next_xact_id()").await;
            match is_lost_early {
                true => stage.lose_requests(&mut client, &query(PAY)).await,
                false => stage.lose_replies(&mut client, &query(PAY)).await,
            }
            assert_eq!(client.replies().await, replies);
            assert_eq!(client.value(&format!("SELECT baton_outcome('{id}')")).await, outcome);
            stage.restart_the_dead().await;
        }
        assert_eq!(client.say(PAY).await, "C Z(I)");
        assert_eq!(stage.invoices().await, "1,1");
    });
}

#[test]
fn a_session_that_cannot_follow_gets_its_committed_reply_and_then_ends() {
    tell(async |stage| {
        for tie in [
            "SELECT pg_advisory_lock(1)",
            "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
            "SELECT 1 FROM set_config('app.big', repeat('x', 5000000), false)",
        ] {
            let mut client = stage.client().await;
            client.say(tie).await;
            stage.lose_replies(&mut client, &synced(&["BEGIN", PAY, "END"].map(extended))).await;
            assert_eq!(client.replies().await, "1 2 C ".repeat(3) + "Z(I)", "{tie}");
            assert_eq!(client.say(PAY).await, "E(57P01) closed");
            stage.restart_the_dead().await;

            let mut client = stage.client().await;
            client.say(tie).await;
            stage.lose_requests(&mut client, &query(PAY)).await;
            assert_eq!(client.replies().await, "E(57P01) closed");
            stage.restart_the_dead().await;
        }
        assert_eq!(stage.invoices().await, "1,1,1");
    });
}

#[test]
fn timeouts_count_the_time_on_the_lost_node() {
    tell(async |stage| {
        for (setting, sql, ending) in [
            ("statement_timeout", "SELECT pg_sleep(100)", "E(57014) Z(I)"),
            ("transaction_timeout", "SELECT pg_sleep(100)", "E(25P04) closed"),
            ("idle_session_timeout", "", "E(57P05) closed"),
        ] {
            let mut client = stage.client().await;
            let node = stage.node_of(&mut client).await;
            client.say(&format!("SET {setting} = '10s'")).await;
            if !sql.is_empty() {
                client.send(&query(sql)).await;
            }
            millis(6000).await;
            node.kill();
            assert!(within(4200, client.replies()).await.ends_with(ending), "{setting}");
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn a_sequence_is_not_set_twice() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE SEQUENCE s").await;
        stage.lose_replies(&mut client, &query("SELECT setval('s', 100)")).await;
        assert_eq!(client.replies().await, "T E(40001) Z(I)");
        assert_eq!(client.value("SELECT setval('s', 200)").await, "200");
        let both = ["SELECT 1", "SELECT setval('s', 300)"].map(query).concat();
        stage.lose_replies(&mut client, &both).await;
        assert_eq!(client.replies().await, "T D(1) C Z(I)");
        assert_eq!(client.replies().await, "T E(40001) Z(I)");
    });
}

#[test]
fn a_session_stays_ended_if_its_node_is_lost_before_it_has_said_so() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let pid = client.value("SELECT pg_backend_pid()").await;
        client.say(PAY).await;
        stage.direct().await.value(&format!("SELECT pg_terminate_backend({pid})")).await;
        stage.lose_all_nodes().await;
        assert_eq!(client.say(PAY).await, "E(57P01) closed");
    });
}

#[test]
fn the_clients_own_address_shows_on_every_node() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let shown = "SELECT concat(client_addr, ' ', backend_start) FROM pg_stat_activity \
                     WHERE pid = pg_backend_pid()";
        let first = client.value(shown).await;
        let own = baton_simhost::Machine::current().address(0).ip();
        assert!(first.starts_with(&format!("{own} ")), "{first}");
        stage.lose_node(&mut client).await;
        assert_eq!(client.value(shown).await, first);
        assert_eq!(
            client.value("SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid'").await,
            "0"
        );
    });
}

#[test]
fn statements_that_commit_in_steps_work_and_a_purged_reply_is_never_an_abort() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for sql in [PAY, "CREATE INDEX CONCURRENTLY ON paid (invoice)", "VACUUM FULL", PAY] {
            assert_eq!(client.say(sql).await, "C Z(I)", "{sql}");
        }
        let node = stage.node_of(&mut client).await;
        let link = node.link_to(stage.proxy.machine);
        link.hold();
        client.send(&query(PAY)).await;
        millis(100).await;
        stage.proxy.machine.pause();
        link.reset_connections();
        link.heal();
        assert_eq!(stage.direct().await.say("VACUUM FULL").await, "C Z(I)");
        stage.proxy.machine.resume();
        assert!(client.is_reset().await);
        assert_eq!(stage.invoices().await, "1,1,1");
    });
}

#[test]
fn every_kind_of_setting_and_parameter_means_the_same_after_a_move() {
    tell(async |stage| {
        let defaults =
            "ALTER DATABASE baton SET lock_timeout = '3s'; CREATE TYPE mood AS ENUM ('ok')";
        stage.direct().await.say(defaults).await;
        let mut client = stage.client().await;
        let settings = r#"SET TIME ZONE -7.5; SET search_path = "a,b", '$user', public;
            SET IntervalStyle = iso_8601; SET lock_timeout = 1500; SET extra_float_digits = 3;
            SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE;
            PREPARE moods(mood[]) AS SELECT $1; ALTER DATABASE baton RESET ALL"#;
        assert!(!client.say(settings).await.contains('E'));
        let all = "SELECT string_agg(name || '=' || setting, ' ') FROM pg_settings";
        let before = client.value(all).await;
        stage.lose_node(&mut client).await;
        assert_eq!(client.value(all).await, before);
        assert_eq!(client.value("EXECUTE moods('{ok}')").await, "{ok}");
        client.say("RESET ALL").await;
        assert_eq!(client.value("SHOW lock_timeout").await, "3s");
    });
}

#[test]
fn a_long_reply_is_kept_as_a_short_one_is() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for length in [30_000, 10, 3000, 20] {
            let pay = format!("{PAY} RETURNING repeat('x', {length})");
            stage.lose_replies(&mut client, &query(&pay)).await;
            assert_eq!(client.replies().await, format!("T D({}) C Z(I)", "x".repeat(length)));
            stage.restart_the_dead().await;
        }
        assert_eq!(stage.invoices().await, "1,1,1,1");
    });
}

#[test]
fn sessions_that_always_hold_an_id_move_to_a_new_node_and_off_a_leaving_one() {
    tell(async |stage| {
        stage.nodes[2].machine.kill();
        let mut clients = futures::future::join_all((0..6).map(|_| stage.client())).await;
        let mut pay_for = async |rounds| {
            for _ in 0..rounds {
                for client in &mut clients {
                    let payment = [query(PAY), query("SELECT baton_next_xact_id()")].concat();
                    assert_eq!(client.ask(&payment).await, "C Z(I)");
                    assert!(client.replies().await.ends_with("C Z(I)"));
                }
                millis(50).await;
            }
        };
        pay_for(2).await;
        stage.start_node(2);
        pay_for(100).await;
        let newcomers = "SELECT count(*) FROM pg_stat_activity WHERE node_id = 3";
        assert_eq!(stage.direct().await.value(newcomers).await, "2");
        futures::join!(stage.nodes[2].stop(), pay_for(100));
    });
}

#[test]
fn a_block_of_code_runs_again_only_if_it_has_committed_nothing() {
    tell_against(&["procedure-commits-unannounced"], async |stage| {
        for (ending, invoices) in [("ROLLBACK", "2"), ("COMMIT", "1,2")] {
            let mut client = stage.client().await;
            let node = stage.node_of(&mut client).await;
            let steps = format!("{PAY}; ROLLBACK; {PAY}; {ending}; PERFORM pg_sleep(1)");
            let block = format!("DO $$ BEGIN {steps}; INSERT INTO paid VALUES (2); END $$");
            client.send(&query(&block)).await;
            millis(500).await;
            node.kill();
            stage.restart_the_dead().await;
            assert_eq!(stage.invoices().await, invoices);
            assert!(ending == "ROLLBACK" || client.is_reset().await);
        }
    });
}

#[test]
fn a_second_run_after_a_wait_on_a_lost_node_is_wholly_a_later_request() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let at = client.node().await;
        let mut holder = stage.direct_to((at + 1) % 3).await;
        for sql in [
            "CREATE TABLE bill (id int PRIMARY KEY, owed int); INSERT INTO bill VALUES (7, 10)",
            "BEGIN; DELETE FROM bill; INSERT INTO bill VALUES (7, 20)",
        ] {
            assert!(!holder.ask(&query(sql)).await.contains('E'));
        }
        let pay = "INSERT INTO paid SELECT owed FROM bill; UPDATE bill SET owed = 0 WHERE id = 7";
        client.send(&query(&format!("{pay}; SELECT pg_sleep(1)"))).await;
        millis(200).await;
        holder.ask(&query("COMMIT")).await;
        millis(200).await;
        stage.nodes[at].machine.kill();
        assert_eq!(client.replies().await.split(' ').filter(|it| *it == "C").count(), 3);
        // The first run had read 10 and changed nothing. Neither shows.
        assert_eq!(stage.invoices().await, "20");
        assert_eq!(holder.value("SELECT owed FROM bill").await, "0");
    });
}
