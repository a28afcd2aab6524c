//! What the audit log has of sessions that are proxied, forwarded and moved.

use baton_simhost::times_reached;

use crate::forwarding::{ADD, client_away_from_home};
use crate::hot_rows::{payment, sender_of_errands};
use crate::raw::{Raw, extended, query, sync};
use crate::stage::{Stage, millis, tell};
use crate::standing::{call, parse, synced};

/// Takes the entries so far, and keeps those that have each of these parts.
fn take(stage: &Stage, parts: &[&str]) -> Vec<String> {
    let mut entries = std::mem::take(&mut *stage.audit.lock());
    assert!(!entries.concat().contains("sesame"), "{entries:#?}");
    entries.retain(|entry| parts.iter().all(|part| entry.contains(part)));
    entries
}

/// How an entry names the session's client, and its proxy.
async fn whose(stage: &Stage, client: &mut Raw) -> String {
    let address =
        client.value("SELECT host(inet_client_addr()) || ':' || inet_client_port()").await;
    let proxy = stage.proxy.machine.address(0).ip();
    assert!(!address.starts_with(&format!("{proxy}:")));
    format!("database: Some(\"baton\"), client: Some({address}), via: Some({proxy}:")
}

async fn clerk(stage: &Stage, audited: &str) -> Raw {
    let setup = format!(
        "CREATE USER clerk PASSWORD 'sesame'; GRANT SELECT (invoice), INSERT ON paid TO clerk;
        ALTER ROLE clerk SET log_statement = '{audited}'"
    );
    assert_eq!(stage.direct().await.say(&setup).await, "C C C Z(I)");
    assert_eq!(take(stage, &["CREATE USER clerk PASSWORD $1"]).len(), 1);
    let mut client = stage.call().await;
    assert!(client.log_in("clerk", "sesame", None).await.ends_with("Z(I)"));
    client
}

#[test]
fn log_ins_and_denials_name_the_client_behind_the_proxy() {
    tell(async |stage| {
        let mut client = clerk(stage, "none").await;
        let who = whose(stage, &mut client).await;
        assert_eq!(take(stage, &["\"login\"", "user: Some(\"clerk\")", &who, "password"]).len(), 1);
        assert_eq!(stage.call().await.log_in("clerk", "sesame?", None).await, "E(28P01)");
        assert_eq!(take(stage, &["\"refused\"", "\"clerk\"", "28P01", "via: Some"]).len(), 1);
        let peek = "SELECT 1 FROM paid WHERE memo = 'sesame'";
        let raise = "DO $$ BEGIN RAISE insufficient_privilege USING message = 'sesame'; END $$";
        for (request, shown) in [
            (query(peek), "WHERE memo = $2"),
            ([extended(peek), sync()].concat(), "WHERE memo = $2"),
            (query("SET log_statement = none"), "SET log_statement"),
            (query(raise), "DO $1"),
        ] {
            assert!(client.ask(&request).await.contains("E(42501)"), "{shown}");
            assert_eq!(take(stage, &["\"denied\"", &who, shown]).len(), 1, "{shown}");
        }
        client.say("INSERT INTO paid VALUES (1, 'sesame'); SELECT invoice FROM paid").await;
        assert_eq!(take(stage, &[]), [""; 0]);
    });
}

#[test]
fn writes_are_entered_however_they_are_sent_and_on_every_later_node() {
    tell(async |stage| {
        let pay =
            "CREATE FUNCTION pay() RETURNS void LANGUAGE sql AS 'INSERT INTO paid VALUES (1)'";
        stage.direct().await.say(pay).await;
        let mut client = clerk(stage, "mod").await;
        let who = whose(stage, &mut client).await;
        client.say("PREPARE it AS INSERT INTO paid VALUES (2, 'sesame'); RESET ALL").await;
        for _ in 0..2 {
            for (sql, entries) in [
                ("SELECT invoice FROM paid", 0),
                ("INSERT INTO paid VALUES (1, 'sesame')", 1),
                ("WITH w AS (INSERT INTO paid VALUES (1)) SELECT 1", 1),
                ("SELECT pay()", 1),
                ("EXECUTE it", 1),
                ("EXPLAIN ANALYZE INSERT INTO paid VALUES (1)", 1),
                ("DO 'BEGIN PERFORM pay(); END'", 1),
            ] {
                for request in [query(sql), [extended(sql), sync()].concat()] {
                    assert!(!client.ask(&request).await.contains("E("), "{sql}");
                    assert_eq!(take(stage, &["\"statement\"", &who]).len(), entries, "{sql}");
                }
            }
            if stage.nodes.iter().all(|node| node.machine.is_running()) {
                stage.lose_requests(&mut client, &query("SELECT 1")).await;
                client.replies().await;
                assert_eq!(take(stage, &["\"resumed\"", &who]).len(), 1);
            }
        }
    });
}

#[test]
fn forwarded_work_is_entered_by_the_node_that_knows_its_client() {
    tell(async |stage| {
        stage.direct().await.say("ALTER ROLE baton SET log_statement = 'all'").await;
        let (mut client, _) = sender_of_errands(stage).await;
        let who = whose(stage, &mut client).await;
        let forwarded = [&who, "UPDATE account", "public.account", "forwarded: Some(true)"];
        assert!(!take(stage, &forwarded).is_empty());
        client.say("SET log_statement = none").await;
        client.ask(&payment()).await;
        assert_eq!(take(stage, &["INSERT INTO entry"]).len(), 1);
    });
}

const SWIPE: &str = "UPDATE card SET n = n + 1";

/// Its `card` and its `peek()`, which writes only for Bob, depend on its search path. It has run them as Ann.
async fn forwarding_tenant(stage: &Stage, audited: &str) -> Raw {
    let mut client = client_away_from_home(stage).await;
    let schemas = format!(
        "CREATE SCHEMA ann; CREATE TABLE ann.card AS SELECT 0 AS n; CREATE VIEW ann.peek AS SELECT 1 AS n;
         CREATE SCHEMA bob; CREATE TABLE bob.card AS SELECT 0 AS n;
         CREATE FUNCTION swipe() RETURNS int LANGUAGE plpgsql AS 'BEGIN {SWIPE}; RETURN 1; END';
         CREATE VIEW bob.peek AS SELECT swipe() AS n"
    );
    assert!(!client.say(&schemas).await.contains("E("));
    client.say(&format!("SET search_path = ann, public; SET log_statement = '{audited}'")).await;
    let texts = [parse("swipe", SWIPE), parse("peek", PEEK), extended(SWIPE), extended(PEEK)];
    assert!(!client.ask(&synced(&texts)).await.contains("E("));
    client
}

/// Its column comes from no table, so a client can't tell one tenant's plan from the other's.
const PEEK: &str = "SELECT n + 0 FROM peek";

async fn forward(client: &mut Raw, request: Vec<u8>) {
    let before = times_reached("errand: it commits");
    let replies = client.ask(&synced(&[extended(ADD), request])).await;
    assert!(!replies.contains("E("), "{replies}");
    assert!(times_reached("errand: it commits") > before, "it was not forwarded");
}

#[test]
fn forwarded_work_is_entered_by_a_plan_that_holds_for_its_session() {
    tell(async |stage| {
        let mut client = forwarding_tenant(stage, "mod").await;
        client.say("SET search_path = bob, public").await;
        for (request, shown, table) in [
            (extended(SWIPE), "UPDATE card", "bob.card"),
            (call("swipe"), "UPDATE card", "bob.card"),
            (extended(PEEK), "FROM peek", "bob.peek"),
            (call("peek"), "FROM peek", "bob.peek"),
        ] {
            take(stage, &[]);
            forward(&mut client, request).await;
            let entries = take(stage, &["\"statement\"", shown]);
            assert!(matches!(&entries[..], [it] if it.contains(table)), "{shown}: {entries:#?}");
        }
    });
}

#[test]
fn a_home_runs_only_what_has_been_entered() {
    for is_string in [false, true] {
        tell(async move |stage| {
            let request = match is_string {
                true => query(&format!("{ADD}; {SWIPE}")),
                false => synced(&[extended(ADD), extended(SWIPE)]),
            };
            let (mut client, mut other) =
                (forwarding_tenant(stage, "mod").await, stage.direct().await);
            other.say(&format!("BEGIN; {ADD}")).await;
            take(stage, &[]);
            client.send(&request).await;
            millis(100).await;
            assert_eq!(take(stage, &["UPDATE card", "ann.card", "forwarded: Some"]).len(), 1);
            other.say("ALTER TABLE ann.card RENAME TO old; ALTER TABLE bob.card SET SCHEMA public; COMMIT").await;
            assert!(!client.replies().await.contains("E("));
            assert_eq!(other.value("TABLE card").await, "1");
            assert_eq!(take(stage, &["UPDATE card", "public.card"]).len(), 1);
        });
    }
}

#[test]
fn code_hides_no_table_that_it_reads_or_writes() {
    tell(async |stage| {
        let mut client = clerk(stage, "all").await;
        let who = whose(stage, &mut client).await;
        for (body, event) in [
            ("PERFORM invoice FROM paid;", "nested read"),
            ("IF EXISTS (SELECT FROM paid) THEN END IF;", "nested read"),
            ("EXECUTE 'SELECT invoice FROM paid';", "nested read"),
            ("OPEN c FOR SELECT invoice FROM paid; CLOSE c;", "nested read"),
            ("INSERT INTO paid VALUES (1, 'sesame');", "nested write"),
        ] {
            let block = format!("DO $$ DECLARE c refcursor; BEGIN {body} END $$");
            assert_eq!(client.say(&block).await, "C Z(I)", "{body}");
            assert_eq!(take(stage, &[event, &who, "public.paid"]).len(), 1, "{body}");
        }
    });
}

#[test]
fn code_hides_no_other_statement() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let who = whose(stage, &mut client).await;
        let routine =
            "CREATE FUNCTION wipe() RETURNS void LANGUAGE sql AS 'SELECT 1; TRUNCATE paid'";
        assert_eq!(client.say(routine).await, "C Z(I)");
        for (level, body, shown, count) in [
            ("none", "GRANT SELECT ON paid TO PUBLIC", "GRANT SELECT ON paid TO PUBLIC", 1),
            ("none", "CREATE ROLE r PASSWORD 'sesame'", "CREATE ROLE r PASSWORD $1", 1),
            ("none", "EXECUTE 'SELECT 1; DROP ROLE ' || 'r'", "DROP ROLE r", 1),
            ("none", "PERFORM wipe()", "TRUNCATE paid", 1),
            ("mod", "NOTIFY all_paid, 'sesame'", "NOTIFY all_paid", 0),
            ("all", "NOTIFY all_paid, 'sesame'", "NOTIFY all_paid, $1", 1),
        ] {
            let block = format!("SET log_statement = '{level}'; DO $$ BEGIN {body}; END $$");
            assert_eq!(client.say(&block).await, "C C Z(I)", "{body}");
            assert_eq!(take(stage, &["nested statement", &who, shown]).len(), count, "{body}");
        }
    });
}
