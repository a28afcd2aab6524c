//! A call that finds its hot row by a query is rolled back and sent to that row's home, unless something forbids it.

use baton_simhost::times_reached;
use baton_sql::Request;

use crate::errands::Stage;
use crate::harness::*;

fn departures() -> u64 {
    times_reached("errand: it departs for a row that was not foreseen")
}

/// Makes `settle(name)`, which does `first` and then takes 1 from the account with that name, if there is one.
/// It has been called for nobody, so that the hot row comes as a surprise.
async fn define(first: &str) -> Stage {
    let mut stage = Stage::new().await;
    let schema = format!(
        "CREATE TABLE alias (name text, id int); INSERT INTO alias VALUES ('shop', 1); CREATE SEQUENCE other;
        CREATE FUNCTION settle(who text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE rest int; BEGIN
            IF who = 'shop' THEN {first}; END IF;
            BEGIN
                UPDATE account SET balance = balance - 1 WHERE id = (SELECT id FROM alias WHERE name = who)
                RETURNING balance INTO rest;
            EXCEPTION WHEN OTHERS THEN RETURN -1;
            END;
            RETURN rest;
        END $$"
    );
    stage.home.run(&schema).await;
    stage.origin.exchange([parse("settle", "SELECT settle($1)"), Request::Sync]).await;
    for _ in 0..8 {
        settle(&mut stage.origin, "nobody").await;
        stage.origin.run("SELECT settle('nobody')").await;
    }
    stage
}

async fn settle(session: &mut Connection, who: &str) -> String {
    session.send([bind("", "settle", &[who]), execute("", 0), Request::Sync]);
    session.answer().await
}

fn depart_in_both_protocols(bug: Option<&str>) {
    with_bug(bug, async {
        let mut stage = define("INSERT INTO entry DEFAULT VALUES; RAISE NOTICE 'paying'").await;
        let committed = errands_committed();
        assert_eq!(settle(&mut stage.origin, "shop").await, "NOTICE:  00000, 99, SELECT 1");
        let replies = stage
            .origin
            .exchange([query("BEGIN; SELECT settle('nobody'); SELECT settle('shop'); END")])
            .await;
        let columns = "<columns settle:23>";
        assert_eq!(
            replies.join(", "),
            format!(
                "BEGIN, {columns}, NULL, SELECT 1, {columns}, NOTICE:  00000, 98, SELECT 1, COMMIT, <ready>"
            )
        );
        assert_eq!((departures(), errands_committed() - committed), (2, 2));
        let entries = "SELECT count(*), max(id) = lastval() FROM entry";
        assert_eq!(stage.origin.ask(entries).await, "2|t, SELECT 1");
    });
}

#[test]
fn its_client_hears_only_of_the_second_run() {
    depart_in_both_protocols(None);
}

#[test]
#[should_panic(expected = "-1, SELECT 1")]
fn a_handler_that_catches_the_departure_is_noticed() {
    depart_in_both_protocols(Some("handler-catches-a-departure"));
}

#[test]
fn the_second_run_finds_no_setting_that_the_first_has_named() {
    for set in ["PERFORM set_config('app.x', 'y', true)", "PERFORM with_a_clause()"] {
        with_bug(None, async move {
            let enter = "INSERT INTO entry SELECT WHERE current_setting('app.x', true) IS NULL";
            let mut stage = define(&format!("{enter}; {set}")).await;
            let routine = "CREATE FUNCTION with_a_clause() RETURNS void LANGUAGE plpgsql
                SET app.x = 'y' AS 'BEGIN END'";
            stage.home.run(routine).await;
            assert_eq!(settle(&mut stage.origin, "shop").await, "99, SELECT 1");
            let left = "SELECT count(*), current_setting('app.x') = '' FROM entry";
            assert_eq!((stage.origin.ask(left).await, departures()), ("1|t, SELECT 1".into(), 1));
        });
    }
}

#[test]
fn the_route_is_remembered_and_forgotten() {
    with_bug(None, async {
        let mut stage = define("NULL").await;
        let committed = errands_committed();
        for rest in (80..100).rev() {
            assert_eq!(settle(&mut stage.origin, "shop").await, format!("{rest}, SELECT 1"));
        }
        assert_eq!((departures(), errands_committed() - committed), (4, 20));

        let sent = stage.origin_node.errands();
        for _ in 0..20 {
            settle(&mut stage.origin, "nobody").await;
        }
        assert_eq!(stage.origin_node.errands() - sent, 5);
    });
}

#[test]
fn it_stays_after_what_no_rollback_undoes() {
    for (first, check, expected) in [
        ("PERFORM setval('other', nextval('other') + 10)", "SELECT nextval('other')", "12"),
        (
            "PERFORM pg_advisory_lock(7)",
            "SELECT pg_advisory_unlock(7), pg_try_advisory_lock(8)",
            "t|t",
        ),
        ("PREPARE made AS SELECT 5", "EXECUTE made", "5"),
    ] {
        with_bug(None, async move {
            let mut stage = define(first).await;
            assert_eq!(settle(&mut stage.origin, "shop").await, "99, SELECT 1");
            assert_eq!(stage.origin.ask(check).await, format!("{expected}, SELECT 1"));
            assert_eq!(departures(), 0, "{first}");
        });
    }
}

#[test]
fn it_stays_after_a_reply_has_been_sent() {
    with_bug(None, async {
        let mut stage = define("NULL").await;
        let sql = "SELECT generate_series(1, 1000); SELECT settle('shop')";
        let replies = stage.origin.exchange([query(sql)]).await;
        assert_eq!((replies.len(), &replies[1003][..], departures()), (1006, "99", 0));
    });
}

#[test]
fn it_stays_after_a_wait_for_a_row() {
    with_bug(None, async {
        let mut stage = define("PERFORM FROM alias FOR UPDATE").await;
        stage.home.run("BEGIN; SELECT FROM alias FOR UPDATE").await;
        stage.origin.start_waiting("SELECT settle('shop')").await;
        stage.home.run("COMMIT").await;
        assert_eq!((stage.origin.answer().await, departures()), ("99, SELECT 1".into(), 0));
    });
}

fn pay_under_a_shown_id(bug: Option<&str>) {
    for (first, expected) in [("NULL", 1), ("INSERT INTO entry DEFAULT VALUES", 0)] {
        with_bug(bug, async move {
            let mut stage = define(first).await;
            let id =
                stage.origin.ask("SELECT baton_next_xact_id()").await.replace(", SELECT 1", "");
            assert_eq!(settle(&mut stage.origin, "shop").await, "99, SELECT 1");
            let outcome = stage.home.ask(&format!("SELECT baton_outcome('{id}')")).await;
            assert_eq!((&outcome[..], departures()), ("committed, SELECT 1", expected));
        });
    }
}

#[test]
fn an_id_that_the_client_was_shown_names_the_run_that_commits() {
    pay_under_a_shown_id(None);
}

#[test]
#[should_panic(expected = "aborted")]
fn a_departure_that_spends_that_id_is_noticed() {
    pay_under_a_shown_id(Some("departure-spends-a-shown-id"));
}

#[test]
fn rows_that_only_queries_find_get_a_home() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
        let schema = "CREATE TABLE account (id int PRIMARY KEY, name text UNIQUE, balance int);
            INSERT INTO account VALUES (1, 'shop', 0)";
        sessions[0].run(schema).await;
        let pay = || vec![query("UPDATE account SET balance = balance + 1 WHERE name = 'shop'")];
        make_hot(&mut sessions, pay).await;
        let committed = errands_committed();
        for turn in 0..20 {
            sessions[turn % 2].exchange(pay()).await;
        }
        assert_eq!(errands_committed() - committed, 10);
        assert_eq!(sessions[0].ask("SELECT balance FROM account").await, "220, SELECT 1");
    });
}
