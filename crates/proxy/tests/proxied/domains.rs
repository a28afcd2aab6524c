//! A prepared statement keeps its parameters' domains, and the rest of its meaning, wherever it runs.

use baton_simhost::times_reached;
use futures::future::join_all;

use crate::forwarding::{ADD, client_away_from_home};
use crate::raw::{Raw, extended, message};
use crate::stage::{Stage, tell, tell_at_the_level_before};
use crate::standing::{call, parse, synced};

const BOOK: &str = "INSERT INTO entry VALUES ($1)";

/// Bind and Execute of `p`.
fn call_with(value: &str) -> Vec<u8> {
    let length = (value.len() as u32).to_be_bytes();
    let bind = [&b"\0p\0\0\0\0\x01"[..], &length, value.as_bytes(), &[0; 2]].concat();
    [message(b'B', &bind), message(b'E', &[0; 5])].concat()
}

async fn prepare_in(schema: &str, sql: &str, mut client: Raw) -> Raw {
    client.say(&format!("SET search_path = {schema}")).await;
    assert_eq!(client.ask(&synced(&[parse("p", sql)])).await, "1 Z(I)");
    client
}

async fn move_among_another_tenants_sessions(stage: &Stage) {
    let mut admin = stage.client().await;
    for (schema, digits) in [("yen", 0), ("dinar", 3)] {
        let tenant = format!(
            "CREATE SCHEMA {schema}; CREATE DOMAIN {schema}.cash numeric(12, {digits});
             CREATE TABLE {schema}.entry (amount {schema}.cash)"
        );
        admin.say(&tenant).await;
    }
    let mut client = prepare_in("dinar", BOOK, stage.client().await).await;
    let other = async |node| prepare_in("yen", BOOK, stage.direct_to(node).await).await;
    // Sessions share plans within a worker, so each gets some.
    let _others = join_all((0..24).map(|at| other(at % 3))).await;
    stage.lose_node(&mut client).await;
    assert_eq!(client.ask(&synced(&[call_with("1.499")])).await, "2 C Z(I)");
    assert_eq!(client.value("TABLE entry").await, "1.499");
}

#[test]
fn a_moved_statement_takes_no_domain_from_another_session() {
    tell(move_among_another_tenants_sessions);
    tell_at_the_level_before(move_among_another_tenants_sessions);
}

#[test]
fn a_moved_statement_describes_its_own_sessions_table() {
    tell(async |stage| {
        const READ: &str = "SELECT amount FROM entry WHERE amount = $1";
        for schema in ["yen", "dinar"] {
            let tenant =
                format!("CREATE SCHEMA {schema}; CREATE TABLE {schema}.entry (amount int)");
            stage.direct().await.say(&tenant).await;
        }
        let mut client = prepare_in("dinar", READ, stage.client().await).await;
        let own = client.value("SELECT 'entry'::regclass::oid").await.parse::<u32>().unwrap();
        let other = async |node| prepare_in("yen", READ, stage.direct_to(node).await).await;
        let _others = join_all((0..24).map(|at| other(at % 3))).await;
        stage.lose_node(&mut client).await;
        let (mut call, execute) = (call_with("1"), message(b'E', &[0; 5]));
        call.truncate(call.len() - execute.len());
        client.send(&synced(&[call, message(b'D', b"P\0"), execute])).await;
        let (_bound, (kind, fields)) = (client.receive().await, client.receive().await.unwrap());
        assert_eq!(
            (kind, &fields[2..13]),
            (b'T', &[&b"amount\0"[..], &own.to_be_bytes()].concat()[..])
        );
    });
}

#[test]
fn a_moved_statement_reads_its_literals_as_its_last_plan_did() {
    for change in ["ALTER TABLE pay ADD note text", "SET search_path = london, public"] {
        tell(async move |stage| {
            let mut client = stage.client().await;
            client.say("CREATE TABLE pay AS SELECT timestamptz '2019-12-31 20:00+00' AS at").await;
            client.say("SET TIME ZONE 'Asia/Tokyo'").await;
            let count = "SELECT count(*) FROM pay WHERE at >= '2020-01-01'";
            assert_eq!(
                client.ask(&synced(&[parse("p", count), call("p")])).await,
                "1 2 T D(1) C Z(I)"
            );
            client.say(&format!("SET TIME ZONE 'UTC'; {change}")).await;
            assert_eq!(client.ask(&synced(&[call("p")])).await, "2 T D(0) C Z(I)");
            stage.lose_node(&mut client).await;
            assert_eq!(client.ask(&synced(&[call("p")])).await, "2 T D(0) C Z(I)", "{change}");
        });
    }
}

#[test]
fn a_move_after_a_migration_neither_gives_a_parameter_a_domain_nor_takes_it() {
    for (before, after, exact) in [("numeric", "cents", "0.0049"), ("cents", "numeric", "0.00")] {
        tell(async move |stage| {
            let mut client = stage.client().await;
            let schema = format!(
                "CREATE DOMAIN cents numeric(12, 2); CREATE TABLE bill (amount {before});
                 CREATE TABLE entry (amount numeric)"
            );
            client.say(&schema).await;
            let sql = format!("WITH billed AS (INSERT INTO bill VALUES ($1)) {BOOK}");
            let mut client = prepare_in("public", &sql, client).await;
            client.say(&format!("ALTER TABLE bill ALTER amount TYPE {after}")).await;
            for _ in 0..2 {
                stage.lose_node(&mut client).await;
                assert_eq!(client.ask(&synced(&[call_with("0.0049")])).await, "2 C Z(I)");
                assert_eq!(client.value("DELETE FROM entry RETURNING amount").await, exact);
            }
        });
    }
}

#[test]
fn a_forwarded_statement_obeys_the_domain_that_its_parameter_has_kept() {
    tell(async |stage| {
        let mut admin = stage.direct().await;
        let schema =
            "CREATE DOMAIN credit int CHECK (VALUE > 0); CREATE TABLE entry (amount credit)";
        admin.say(schema).await;
        let mut client = prepare_in("public", BOOK, client_away_from_home(stage).await).await;
        let book = |amount| synced(&[extended(ADD), call_with(amount)]);
        let before = times_reached("errand: it commits");
        assert_eq!(client.ask(&book("1")).await, "1 2 D(0) C 2 C Z(I)");
        assert!(times_reached("errand: it commits") > before, "it was not forwarded");
        admin.say("ALTER TABLE entry ALTER amount TYPE int").await;
        for _ in 0..3 {
            let replies = client.ask(&book("-1")).await;
            assert!(replies.ends_with("E(23514) Z(I)"), "{replies}");
        }
    });
}
