//! Statements that store the same row at once take its unique keys in one order.

use crate::harness::*;

#[test]
fn an_upsert_and_an_insert_of_one_row_do_not_deadlock() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let mut first = cluster.start_node(1).await.connect().await;
        let mut second = cluster.start_node(2).await.connect().await;
        first.run("CREATE TABLE payment (id int PRIMARY KEY, reference int UNIQUE)").await;
        let by_reference = "ON CONFLICT (reference) DO NOTHING";
        for (id, clause) in
            (0..60).zip(["", "ON CONFLICT (id) DO NOTHING", by_reference].iter().cycle())
        {
            first.send([query(&format!("INSERT INTO payment VALUES ({id}, {id}) {by_reference}"))]);
            second.send([query(&format!("INSERT INTO payment VALUES ({id}, {id}) {clause}"))]);
            match [&*first.answer().await, &*second.answer().await] {
                ["INSERT 0 0", "INSERT 0 1"] | ["INSERT 0 1", "INSERT 0 0"] => {}
                ["INSERT 0 1", "ERROR:  23505"] if clause.is_empty() => {}
                answers => panic!("{clause}: {answers:?}"),
            }
        }
        assert_eq!(first.ask("SELECT count(*) FROM payment").await, "60, SELECT 1");
    });
}

#[test]
fn an_upsert_that_loses_a_race_keeps_no_key() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut holder, mut loser, mut rival) =
            (node.connect().await, node.connect().await, node.connect().await);
        holder
            .run("CREATE TABLE payment (id int PRIMARY KEY, token int UNIQUE, invoice int UNIQUE)")
            .await;
        holder.run("BEGIN; INSERT INTO payment VALUES (2, 2, 1)").await;
        loser
            .start_waiting(
                "BEGIN; INSERT INTO payment VALUES (5, 5, 5), (1, 1, 1) ON CONFLICT DO NOTHING",
            )
            .await;
        rival.run("INSERT INTO payment VALUES (3, 1, 3)").await;
        holder.run("ROLLBACK").await;
        assert_eq!(loser.answer().await, "BEGIN, INSERT 0 1");
        rival.run("SET lock_timeout = 100; INSERT INTO payment VALUES (1, 4, 4)").await;
        loser.run("COMMIT").await;
        assert_eq!(rival.ask("SELECT token FROM payment ORDER BY id").await, "4, 1, 5, SELECT 3");
        assert!(node.check_indexes().await.is_empty());
    });
}

#[test]
fn the_value_of_a_parameter_decides_which_partial_index_is_the_arbiter() {
    with_session(async |session| {
        let setup = "CREATE TABLE hold (card int, state text, amount int);
            CREATE UNIQUE INDEX ON hold (card) WHERE state = 'open';
            CREATE UNIQUE INDEX ON hold (card) WHERE state = 'late'";
        session.run(setup).await;
        let upsert = "INSERT INTO hold VALUES (7, $1, 5) ON CONFLICT (card) WHERE state = $2
            DO UPDATE SET amount = hold.amount + 5";
        session.exchange([parse("put", upsert), baton_sql::Request::Sync]).await;
        for (values, answer) in [
            (["open", "open"], "INSERT 0 1"),
            (["open", "open"], "INSERT 0 1"),
            (["late", "late"], "INSERT 0 1"),
            (["open", "late"], "ERROR:  23505"),
            (["paid", "paid"], "ERROR:  42P10"),
        ] {
            session.send([bind("", "put", &values), execute("", 0), baton_sql::Request::Sync]);
            assert_eq!(session.answer().await, answer, "{values:?}");
        }
        assert_eq!(session.ask("SELECT amount FROM hold ORDER BY 1").await, "5, 10, SELECT 2");
    });
}
