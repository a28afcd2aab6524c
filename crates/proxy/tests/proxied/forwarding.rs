//! A query string, or a call that departs after it has written, commits at its row's home. Its own node then dies
//! before the proxy has the reply.

use baton_simhost::times_reached;
use futures::future::join_all;

use crate::raw::{Raw, extended, query};
use crate::stage::{Stage, millis, tell, tell_against};
use crate::standing::synced;

pub const ADD: &str = "UPDATE account SET balance = balance + 0 WHERE id = 1 RETURNING balance";

/// Returns a client whose node is not the home of account 1.
pub async fn client_away_from_home(stage: &Stage) -> Raw {
    stage.spread_sessions().await;
    let mut sessions = join_all((0..3).map(|node| stage.direct_to(node))).await;
    let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0);
        CREATE FUNCTION pay(invoice int) RETURNS int LANGUAGE sql AS $$
            INSERT INTO paid SELECT invoice WHERE invoice > 0;
            UPDATE account SET balance = balance + 1 WHERE id = (SELECT max(invoice) FROM paid) RETURNING balance $$";
    sessions[0].say(schema).await;
    for turn in 0..300 {
        sessions[turn % 3].say(ADD).await;
    }
    millis(750).await;
    for mut client in join_all((0..3).map(|_| stage.client())).await {
        let before = times_reached("errand: it commits");
        client.say(ADD).await;
        if times_reached("errand: it commits") > before {
            return client;
        }
    }
    panic!("no client's update was forwarded");
}

fn answers_from_receipts() -> u64 {
    times_reached("proxy: a reply is read from an errand's receipt")
}

#[test]
fn a_query_string_is_answered_from_its_receipt() {
    tell(async |stage| {
        let mut client = client_away_from_home(stage).await;
        let sql = format!("BEGIN; INSERT INTO paid VALUES (1); {ADD}; COMMIT");
        stage.lose_replies(&mut client, &query(&sql)).await;
        assert_eq!(client.replies().await, "C C T D(0) C C Z(I)");
        assert_eq!((client.value("SELECT 5").await, answers_from_receipts()), ("5".into(), 1));
        assert_eq!(stage.invoices().await, "1");
    });
}

/// The node is lost after the proxy has echoed the errand's ID.
async fn depart_and_die(stage: &Stage, request: fn(&str) -> Vec<u8>, expected: &str) {
    let mut client = client_away_from_home(stage).await;
    let node = stage.node_of(&mut client).await;
    let call = "SELECT pay(current_setting('app.invoice')::int)";
    client.say("SET app.invoice = 0").await;
    client.ask(&request(call)).await;
    client.ask(&request(call)).await;
    client.say("SET app.invoice = 1").await;
    baton_simhost::on_mark(move |mark| {
        if mark == "errand: it commits" && node.is_running() {
            node.kill();
        }
    });
    assert_eq!(client.ask(&request(call)).await, expected);
    assert_eq!(stage.invoices().await, "1");
    assert_eq!(answers_from_receipts(), 1);
    assert_eq!(times_reached("errand: it departs for a row that was not foreseen"), 1);
}

#[test]
fn so_is_a_call_that_has_departed() {
    tell_against(&["departure-keeps-its-spent-promise"], async |stage| {
        depart_and_die(stage, |sql| synced(&[extended(sql)]), "1 2 D(1) C Z(I)").await;
    });
    tell(async |stage| depart_and_die(stage, query, "T D(1) C Z(I)").await);
}
