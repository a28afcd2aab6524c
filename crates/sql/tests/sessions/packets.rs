//! Replies are the same however the requests are cut into packets.

use std::time::Duration;

use baton_sql::Request;

use crate::harness::*;

/// The replies to the requests and a `Sync`, which must not depend on whether those arrive together.
async fn either_way(session: &mut Connection, requests: &[Request]) -> Vec<String> {
    let whole = session.exchange(requests.iter().cloned().chain([Request::Sync])).await;
    for request in requests {
        session.send([request.clone()]);
        baton_host::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(session.exchange([Request::Sync]).await, whole);
    whole
}

#[test]
fn an_outdated_statement_fails_at_its_bind_or_its_description() {
    for (sql, migration, error) in [
        ("SELECT * FROM t WHERE body = $1", "ALTER TABLE t ADD more int", "ERROR:  0A000"),
        ("SELECT * FROM t WHERE body = $1", "DROP TABLE t", "ERROR:  42P01"),
        (
            "INSERT INTO t VALUES ($1) RETURNING 1",
            "ALTER TABLE t ALTER body TYPE int USING 1",
            "ERROR:  42804",
        ),
    ] {
        with_session(async move |session| {
            session.run("CREATE TABLE t (body text)").await;
            session.exchange([parse("s", sql), parse("one", "SELECT 1"), Request::Sync]).await;
            session.run(migration).await;
            let call = [bind("", "s", &["1"]), Request::DescribePortal(bytes("")), execute("", 0)];
            assert_eq!(either_way(session, &call).await, [error, "<ready>"]);
            let second = [&[bind("", "one", &[]), execute("", 0)][..], &call].concat();
            let replies = ["<BindComplete>", "1", "SELECT 1", error, "<ready>"];
            assert_eq!(either_way(session, &second).await, replies);
            let described = either_way(session, &[Request::DescribeStatement(bytes("s"))]).await;
            assert_eq!(described, ["<parameters [25]>", error, "<ready>"]);
        });
    }
}

#[test]
fn a_failed_commit_takes_the_place_of_a_calls_row() {
    with_session(async |session| {
        let schema = "CREATE TABLE account (id int PRIMARY KEY);
            CREATE TABLE entry (account int REFERENCES account INITIALLY DEFERRED);
            CREATE FUNCTION pay(who int) RETURNS text LANGUAGE sql
                AS $$ INSERT INTO entry VALUES (who) RETURNING 'paid' $$";
        session.run(schema).await;
        let call = [parse("", "SELECT pay($1)"), bind("", "", &["9"]), execute("", 0)];
        let replies = ["<ParseComplete>", "<BindComplete>", "ERROR:  23503", "<ready>"];
        assert_eq!(either_way(session, &call).await, replies);
    });
}

#[test]
fn a_long_reply_within_a_tail_brings_no_error() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut holder, mut payer) = (nodes[0].connect().await, nodes[1].connect().await);
        let schema = "CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL);
            INSERT INTO account VALUES (1, 100); CREATE TABLE document (id int)";
        holder.run(schema).await;
        let store = format!("INSERT INTO document VALUES {} RETURNING id", ["(1)"; 600].join(","));
        let add = |id| format!("UPDATE account SET balance = balance + 5 WHERE id = {id}");
        let requests = pipeline(&[&add(1), &store, &add(2)]);
        let under_locks = payer.exchange(requests.clone()).await;
        holder.run("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE").await;
        payer.send(requests);
        baton_host::sleep(Duration::from_millis(300)).await;
        holder.run("COMMIT").await;
        assert_eq!(payer.until_ready().await, under_locks);
        let totals = "SELECT balance, (SELECT count(*) FROM document) FROM account";
        assert_eq!(holder.ask(totals).await, "110|1200, SELECT 1");
    });
}
