//! A statement that has moved reads its literals anew just when one that has stayed does.

use crate::raw::Raw;
use crate::stage::{Stage, tell_at_the_level_before, tell_once};
use crate::standing::{call, parse, synced};

const SCHEMA: &str = "
    CREATE TABLE pay AS SELECT timestamptz '2019-12-31 20:00+00' AS at;
    CREATE SCHEMA london; CREATE TABLE london.pay AS TABLE pay;
    CREATE ROLE clerk; GRANT SELECT ON pay TO clerk";

/// The session moves at each `|`, and runs its statement at each `?`. At `elsewhere`, another database gets a
/// schema. A plan from Tokyo counts one row, and any other none.
const DIALOGUES: &[(&str, &str)] = &[
    ("|, ?, |, ?", "11"),
    ("|, SET search_path = london, ?, |, ?", "00"),
    ("SET search_path = london, |, ?", "0"),
    ("SET search_path = london, |, RESET search_path, ?", "1"),
    ("|, SET ROLE clerk, ?", "0"),
    ("elsewhere, |, ?", "1"),
    ("CREATE TEMP TABLE scratch (), |, ?", "0"),
    ("|, ALTER TABLE pay ADD one int, ?", "0"),
    ("ALTER TABLE pay ADD two int, |, ?", "0"),
    ("|, SET search_path = london, ?, RESET search_path, SET TIME ZONE 9, |, ?", "01"),
    ("SET TIME ZONE 'Asia/Tokyo', SET search_path = london, ?, SET TIME ZONE 0, |, ?", "11"),
];

async fn counts(
    stage: &Stage,
    mut client: Raw,
    dialogue: &str,
    moves: impl AsyncFn(&mut Raw),
) -> String {
    let count = parse("p", "SELECT count(*) FROM pay WHERE at >= '2020-01-01'");
    client.say("SET TIME ZONE 'Asia/Tokyo'").await;
    assert_eq!(client.ask(&synced(&[count, call("p")])).await, "1 2 T D(1) C Z(I)");
    client.say("SET TIME ZONE 'UTC'").await;
    let mut counts = String::new();
    for step in dialogue.split(", ") {
        match step {
            "|" => moves(&mut client).await,
            "elsewhere" => {
                let change = "DROP SCHEMA IF EXISTS tenant; CREATE SCHEMA tenant";
                let mut other = stage.client_of("baton", "other").await;
                assert!(!other.say(change).await.contains("E("));
            }
            "?" => {
                let replies = client.ask(&synced(&[call("p")])).await;
                counts += replies.trim_start_matches("2 T D(").trim_end_matches(") C Z(I)");
            }
            sql => assert!(!client.say(sql).await.contains("E("), "{sql}"),
        }
    }
    counts
}

async fn compare(stage: &Stage) {
    stage.direct().await.say(SCHEMA).await;
    stage.direct().await.say("CREATE DATABASE other").await;
    for &(dialogue, expected) in DIALOGUES {
        stage.restart_the_dead().await;
        assert_eq!(counts(stage, stage.direct().await, dialogue, async |_| {}).await, expected);
        stage.direct().await.say("ALTER TABLE pay DROP IF EXISTS one, DROP IF EXISTS two").await;
        let moves = async |client: &mut Raw| stage.lose_node(client).await;
        assert_eq!(
            counts(stage, stage.client().await, dialogue, moves).await,
            expected,
            "{dialogue}"
        );
    }
}

#[test]
fn a_moved_statement_keeps_its_reading_only_while_its_plan_would_hold() {
    tell_once(0, None, compare);
    tell_at_the_level_before(compare);
    let with_bug = || tell_once(0, Some("basis-has-all-databases"), compare);
    assert!(std::panic::catch_unwind(with_bug).is_err());
}

#[test]
fn a_portal_describes_the_table_that_its_rows_come_from() {
    tell_once(0, None, async |stage| {
        let mut client = stage.direct().await;
        client.say(SCHEMA).await;
        client.ask(&synced(&[parse("p", "SELECT at FROM pay"), call("p")])).await;
        let replace = "DROP TABLE pay; CREATE TABLE pay (before int, at timestamptz)";
        for (change, column) in [("SET search_path = london", 1u16), (replace, 2)] {
            client.say(change).await;
            let table: u32 = client.value("SELECT 'pay'::regclass::oid").await.parse().unwrap();
            client.send(&synced(&[call("p")])).await;
            let (_bound, (_, fields)) = (client.receive().await, client.receive().await.unwrap());
            let origin = [&table.to_be_bytes()[..], &column.to_be_bytes()].concat();
            assert_eq!(fields[5..11], origin, "{change}");
            assert!(client.replies().await.ends_with("C Z(I)"));
        }
    });
}
