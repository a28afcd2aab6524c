//! Ordinary ways to write a call leave it forwarded, and `baton_unforwarded` explains the others.

use baton_sql::Request;

use crate::errands::Stage;
use crate::harness::*;

const PAY: &str = "UPDATE account SET balance = balance - 0 WHERE id = 1";

impl Stage {
    /// Returns the answer, and whether the transaction was committed by the row's home.
    async fn try_to_forward(&mut self, requests: Vec<Request>) -> (String, bool) {
        let before = errands_committed();
        self.origin.send(requests);
        (self.origin.answer().await.replacen("UPDATE 1, ", "", 1), errands_committed() > before)
    }

    async fn after_a_payment(&mut self, sql: &str) -> (String, bool) {
        self.try_to_forward(vec![query(&format!("{PAY}; {sql}"))]).await
    }
}

#[test]
fn a_transactions_own_sequences_and_long_results_go_with_it() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        let many = vec!["SELECT WHERE false"; 40].join("; ");
        for (sql, ending) in [
            (
                "SELECT nextval('entry_id_seq') = currval('entry_id_seq'), lastval() > 0",
                "t|t, SELECT 1",
            ),
            ("SELECT txid_current() > 0", "t, SELECT 1"),
            ("SELECT repeat('x', 6000)", "xxx, SELECT 1"),
            (&many, "SELECT 0, SELECT 0"),
        ] {
            let (answer, is_forwarded) = stage.after_a_payment(sql).await;
            assert!(answer.ends_with(ending) && is_forwarded, "{sql}: {answer}");
        }
    });
}

#[test]
fn advisory_locks_stay_with_the_session() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        for lock in ["advisory_xact_lock", "try_advisory_xact_lock", "advisory_xact_lock_shared"] {
            let (answer, is_forwarded) =
                stage.after_a_payment(&format!("SELECT pg_{lock}(7)")).await;
            assert!(answer.ends_with("SELECT 1") && !is_forwarded, "{lock}: {answer}");
        }
        let both = "SELECT pg_try_advisory_lock(7), pg_advisory_unlock(7)";
        assert_eq!(stage.home.ask(both).await, "t|t, SELECT 1");

        let (mut holder, committed) = (stage.origin_node.connect().await, errands_committed());
        holder.run("BEGIN; SELECT pg_advisory_xact_lock(7)").await;
        stage.origin.start_waiting(&format!("SELECT pg_advisory_xact_lock(7); {PAY}")).await;
        holder.run("COMMIT").await;
        assert_eq!(stage.origin.answer().await, ", SELECT 1, UPDATE 1");
        assert_eq!(errands_committed(), committed);
    });
}

#[test]
fn what_the_session_had_before_or_keeps_afterwards_is_its_own() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        let set =
            "SELECT set_config('app.tenant', 'a', true); SELECT current_setting('app.tenant')";
        for is_forwarded in [false, true] {
            assert_eq!(
                stage.after_a_payment(set).await,
                ("a, SELECT 1, a, SELECT 1".into(), is_forwarded)
            );
            assert_eq!(
                stage.origin.ask("SELECT current_setting('app.tenant') = ''").await,
                "t, SELECT 1"
            );
        }
        let drawn = stage.origin.ask("SELECT nextval('entry_id_seq')").await;
        assert_eq!(stage.after_a_payment("SELECT lastval()").await, (drawn, false));
    });
}

/// A guest has the session's present values, and neither those of its log-in nor a way to add a name.
#[test]
fn settings_are_reset_and_named_as_on_its_own_node() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        let routines = "CREATE FUNCTION reset() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                RETURN set_config('app.tenant', NULL, true);
            EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$;
            CREATE FUNCTION named() RETURNS int LANGUAGE plpgsql
                SET app.new = 'x' AS 'BEGIN RETURN 1; END'";
        stage.home.run(routines).await;
        stage.origin.run("SET app.tenant = 'acme'").await;
        let mut answers = Vec::new();
        for sql in ["SELECT set_config('app.tenant', NULL, true) = ''", "SELECT reset() = ''"] {
            answers.push(stage.after_a_payment(sql).await.0);
        }
        stage.after_a_payment("SELECT named()").await;
        answers.push(stage.origin.ask("SELECT current_setting('app.new', true) = ''").await);
        assert!(stage.after_a_payment("SELECT named()").await.1, "only its first call stays");
        assert_eq!(answers, ["t, SELECT 1"; 3]);
    });
}

#[test]
fn so_do_new_texts_and_parameters_of_users_types() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        let new_text = pipeline(&[&format!("{PAY} RETURNING 7")]);
        assert_eq!(stage.try_to_forward(new_text).await, ("7, UPDATE 1".into(), true));

        stage
            .home
            .run("CREATE TYPE side AS ENUM ('debit'); CREATE TYPE leg AS (id int, side side)")
            .await;
        let sql = format!("{PAY} RETURNING $1::side, ($2::leg[])[1].id");
        stage.origin.exchange([parse("legs", &sql), Request::Sync]).await;
        let call = |side| {
            vec![
                bind("", "legs", &[side, &format!("{{\"(5,{side})\"}}")]),
                execute("", 0),
                Request::Sync,
            ]
        };
        // Its first run shows where its row is.
        stage.try_to_forward(call("debit")).await;
        assert_eq!(stage.try_to_forward(call("debit")).await, ("debit|5, UPDATE 1".into(), true));
        stage.home.run("ALTER TYPE side RENAME VALUE 'debit' TO 'out'").await;
        assert_eq!(stage.try_to_forward(call("debit")).await, ("ERROR:  22P02".into(), false));
        assert_eq!(stage.try_to_forward(call("out")).await.0, "out|5, UPDATE 1");
    });
}

#[test]
fn the_view_gives_each_reason_with_its_statement() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        let report = "SELECT query, reason, transactions FROM baton_unforwarded ORDER BY reason";
        assert_eq!(stage.home.ask(report).await, "SELECT 0");
        for _ in 0..3 {
            stage.origin.run(&format!("{PAY} RETURNING baton_node_id()")).await;
        }
        stage.origin.run("SELECT pg_advisory_lock(1)").await;
        stage.origin.run(PAY).await;
        stage.home.run(&format!("BEGIN; {PAY}")).await;
        stage.origin.run("BEGIN").await;
        stage.origin.start_waiting("DELETE FROM account").await;
        stage.home.run("COMMIT").await;
        assert_eq!(stage.origin.answer().await, "DELETE 1");

        let pay = "UPDATE account SET balance = balance - $1 WHERE id = $2";
        let expected = [
            format!("{pay} RETURNING baton_node_id()|it was handed back for baton_node_id()|1"),
            format!("{pay} RETURNING baton_node_id()|it was handed back within the last 10 s|2"),
            format!("{pay}|its session holds an advisory lock|1"),
            "DELETE FROM account|its transaction is not one pipeline or query string of queries alone|1".into(),
        ];
        assert_eq!(stage.home.ask(report).await, format!("{}, SELECT 4", expected.join(", ")));

        stage.home.run("CREATE ROLE clerk; SET ROLE clerk").await;
        let shown = "SELECT count(*) FROM baton_unforwarded WHERE query LIKE '%account%'";
        assert_eq!(stage.home.ask(shown).await, "0, SELECT 1");
        stage.home.run("RESET ROLE; SELECT pg_stat_statements_reset()").await;
        assert_eq!(stage.home.ask(report).await, "SELECT 0");
    });
}
