//! What other statements, definitions and pipelines make of a row's pending additions.

use super::*;

/// Leaves 5 in `wide` as an addition that has committed, and can't be folded, since another of 100 is
/// open until the latch is. Returns the session of that one.
async fn leave_unfolded(stage: &mut Stage) -> Connection {
    let (mut other, second) =
        (stage.nodes[0].connect().await, "UPDATE latch SET n = n + 1 WHERE id = 2");
    other.run("INSERT INTO latch VALUES (2, 0)").await;
    other.run(&format!("BEGIN; {second}")).await;
    stage.close_latch().await;
    let (open, first_added) = stage.start(&[&update("wide = wide + 100"), LATCH]).await;
    let (mut ended, added) = stage.start(&[&update("wide = wide + 5"), second]).await;
    other.run("COMMIT").await;
    assert_eq!((&*ended.answer().await, first_added, added), ("UPDATE 1, UPDATE 1", 1, 1));
    open
}

#[test]
fn whatever_does_not_wait_for_additions_sees_those_that_have_committed() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        let _open = leave_unfolded(&mut stage).await;
        let mut sharers = Vec::new();
        // The later ones lock through a group, and then from a copy of the leaf.
        for node in [0, 0, 0, 0, 1] {
            let mut session = stage.nodes[node].connect().await;
            session.run("BEGIN").await;
            for rest in [
                "WHERE id = 1",
                "WHERE ranked = 0",
                "WHERE id = 1 FOR KEY SHARE",
                "WHERE id = 1 AND wide = 5 FOR KEY SHARE",
                "WHERE id = 1 FOR KEY SHARE NOWAIT",
                "FOR KEY SHARE SKIP LOCKED",
            ] {
                let answer = session.ask(&format!("SELECT wide FROM account {rest}")).await;
                assert_eq!(answer, "5, SELECT 1", "{rest}");
            }
            sharers.push(session);
        }
    });
}

#[test]
fn whatever_waits_for_additions_sees_them_all() {
    let upsert = "INSERT INTO account (id) VALUES (1) ON CONFLICT (id) DO UPDATE
        SET wide = account.wide WHERE account.wide = 105 RETURNING wide";
    for (sql, answer) in [
        ("SELECT wide FROM account WHERE id = 1 FOR SHARE", "105, SELECT 1"),
        ("SELECT wide FROM account FOR UPDATE", "105, SELECT 1"),
        ("UPDATE account SET id = 2 RETURNING wide", "105, UPDATE 1"),
        ("DELETE FROM account WHERE wide = 5", "DELETE 0"),
        (upsert, "105, INSERT 0 1"),
        ("CREATE INDEX ON account (wide)", "CREATE INDEX"),
        ("CREATE INDEX CONCURRENTLY ON account (wide)", "CREATE INDEX"),
        ("ALTER TABLE account ADD CHECK (wide < 105)", "ERROR:  23514"),
        ("ALTER TABLE account ALTER wide TYPE numeric", "ALTER TABLE"),
        ("ALTER TABLE account DROP small", "ALTER TABLE"),
    ] {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            let _open = leave_unfolded(&mut stage).await;
            let mut session = stage.nodes[0].connect().await;
            session.start_waiting(sql).await;
            stage.keeper.run("COMMIT").await;
            assert_eq!(session.answer().await, answer, "{sql}");
            let found = session.ask("SELECT wide FROM account WHERE wide = 105").await;
            assert_eq!(found, "105, SELECT 1", "{sql}");
            assert_eq!(stage.nodes[0].check_indexes().await, [""; 0], "{sql}");
        });
    }
}

#[test]
fn a_row_that_a_later_update_must_lock_is_locked_at_once() {
    catches("rule-25-addition-before-its-rows-lock", async |mut stage| {
        for later in ["free = free + 0.125", "free = free + 1e30", "free = free + NULL"] {
            let pipeline = [&update("wide = wide + 1"), LATCH, &update(later)];
            stage.close_latch().await;
            let sessions = [stage.start(&pipeline).await.0, stage.start(&pipeline).await.0];
            stage.keeper.run("COMMIT").await;
            for mut session in sessions {
                assert_eq!(session.answer().await, "UPDATE 1, UPDATE 1, UPDATE 1", "{later}");
            }
        }
        assert_eq!(stage.nodes[1].statistics().deadlocks, 0);
    });
}

#[test]
fn a_second_addition_passes_one_who_waits_for_the_first() {
    baton_simhost::run(1, async {
        let (mut stage, add) = (Stage::new().await, &update("wide = wide + 1"));
        for (node, doubled) in [(0, "4, UPDATE 1"), (1, "12, UPDATE 1")] {
            stage.close_latch().await;
            let (mut adder, _) = stage.start(&[add, LATCH, add]).await;
            let mut waiter = stage.nodes[node].connect().await;
            waiter.start_waiting("UPDATE account SET wide = 2 * wide RETURNING wide").await;
            sleep(Duration::from_secs(3)).await;
            stage.keeper.run("COMMIT").await;
            assert_eq!(adder.answer().await, "UPDATE 1, UPDATE 1, UPDATE 1");
            assert_eq!(waiter.answer().await, doubled);
        }
    });
}

#[test]
fn a_snapshot_from_before_an_addition_keeps_its_row_and_cannot_change_it() {
    for change in [
        "UPDATE account SET small = 0 WHERE id = 1",
        "SELECT FROM account FOR SHARE",
        "INSERT INTO account (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET small = 0",
    ] {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            let mut old = stage.nodes[0].connect().await;
            old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE account").await;
            let mut open = leave_unfolded(&mut stage).await;
            let mut between = stage.nodes[0].connect().await;
            between.run("BEGIN; DECLARE c CURSOR FOR SELECT wide FROM account").await;
            assert_eq!(old.ask("SELECT wide FROM account").await, "0, SELECT 1");
            old.send([query(change)]);
            sleep(Duration::from_millis(100)).await;
            stage.keeper.run("COMMIT").await;
            open.answer().await;
            assert_eq!(old.answer().await, "ERROR:  40001", "{change}");
            assert_eq!(between.ask("FETCH c").await, "5, FETCH 1");
        });
    }
}

#[test]
fn additions_that_nobody_has_folded_outlast_every_node() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        let _open = leave_unfolded(&mut stage).await;
        for node in stage.nodes.iter().rev() {
            node.end_life().await;
        }
        for rest in [5, 120] {
            sleep(Duration::from_secs(rest)).await;
            let mut session = stage.nodes[0].connect().await;
            assert_eq!(session.ask("SELECT wide FROM account").await, "5, SELECT 1");
            session.run("VACUUM account").await;
        }
        let mut session = stage.nodes[1].connect().await;
        session.run("ALTER TABLE account ALTER wide TYPE text").await;
        assert_eq!(session.ask("SELECT wide FROM account").await, "5, SELECT 1");
    });
}

#[test]
fn a_failed_pipeline_leaves_no_tail_for_the_next_transaction() {
    baton_simhost::run(1, async {
        let (stage, add) = (Stage::new().await, &update("wide = wide + 1"));
        let (mut session, _) = stage.start(&["INSERT INTO latch VALUES (1, 0)", add]).await;
        assert_eq!(session.answer().await, "ERROR:  23505");
        session.run("BEGIN").await;
        session.exchange([bind("", "1", &[]), execute("", 0), baton_sql::Request::Sync]).await;
        assert_eq!(stage.nodes[1].statistics().additions, 0);
    });
}

#[test]
fn a_domain_a_trigger_or_a_computed_index_takes_the_lock() {
    for definition in [
        "CREATE DOMAIN few AS bigint CHECK (VALUE < 9); ALTER TABLE account ALTER wide TYPE few",
        "CREATE INDEX ON account (small) WHERE wide > 0",
        "CREATE INDEX ON account ((wide + 1))",
        "CREATE INDEX ON account (small) INCLUDE (wide)",
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER t AFTER UPDATE ON account EXECUTE FUNCTION f()",
    ] {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            stage.keeper.run(definition).await;
            stage.close_latch().await;
            let (_, added) = stage.start(&[&update("wide = wide + 1"), LATCH]).await;
            assert_eq!(added, 0, "{definition}");
        });
    }
}

#[test]
fn a_row_that_both_update_first_keeps_two_pipelines_from_a_deadlock() {
    baton_simhost::run(1, async {
        let (mut stage, mutex) = (Stage::new().await, &update("wide = wide + 1"));
        stage.keeper.run("INSERT INTO account (id, balance) VALUES (2, 0), (3, 0)").await;
        stage.close_latch().await;
        let rounded = |id| format!("UPDATE account SET balance = balance + 0.125 WHERE id = {id}");
        let (first, _) = stage.start(&[mutex, &rounded(2), LATCH, &rounded(3)]).await;
        let (second, _) = stage.start(&[mutex, &rounded(3), LATCH, &rounded(2)]).await;
        // It gathers for a second before it begins.
        sleep(Duration::from_secs(2)).await;
        stage.keeper.run("COMMIT").await;
        for mut session in [first, second] {
            assert_eq!(session.answer().await, ["UPDATE 1"; 4].join(", "));
        }
    });
}

#[test]
fn do_nothing_fails_on_an_addition_that_is_newer_than_its_snapshot() {
    let insert =
        |row| format!("INSERT INTO account (id, ranked) VALUES {row} ON CONFLICT DO NOTHING");
    for row in ["(1, 7)", "(7, 0)"] {
        catches("rule-26-duplicate-misses-additions", async move |mut stage| {
            stage.keeper.run("CREATE UNIQUE INDEX ON account (ranked)").await;
            let mut old = stage.nodes[0].connect().await;
            old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE account").await;
            let _open = leave_unfolded(&mut stage).await;
            assert_eq!(old.ask(&insert(row)).await, "ERROR:  40001");
            // This snapshot has the addition that has committed, so the open one decides.
            old.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE account").await;
            old.start_waiting(&insert(row)).await;
            stage.keeper.run("COMMIT").await;
            assert_eq!(old.answer().await, "ERROR:  40001");
        });
    }
}

/// Two pipelines update a row that they share. Then each takes from one row, and gives to the other.
async fn give_and_take(mut stage: Stage, steps: [&str; 3]) {
    stage.close_latch().await;
    let (mut sessions, mutex) = (Vec::new(), &update("wide = wide + 1"));
    for (to, from) in [("2", "3"), ("3", "2")] {
        let [a, b, c] = steps.map(|sql| sql.replace(":to", to).replace(":from", from));
        sessions.push(stage.start(&[mutex, &a, &b, &c]).await.0);
    }
    sleep(Duration::from_secs(2)).await;
    stage.keeper.run("COMMIT").await;
    let answers = [sessions[0].answer().await, sessions[1].answer().await];
    assert!(answers.iter().any(|it| !it.contains("UPDATE 0")), "neither came second: {answers:?}");
    assert!(!answers.concat().contains("ERROR"), "{answers:?}");
}

#[test]
fn an_update_keeps_the_later_conditions_of_two_pipelines_apart() {
    catches("rule-25-absence-read-without-locks", async |mut stage| {
        stage.keeper.run("INSERT INTO latch VALUES (2, 0), (3, 0)").await;
        let take = "UPDATE latch SET n = n - 1 WHERE id = :from AND n >= 1";
        give_and_take(stage, [take, "UPDATE latch SET n = n + 1 WHERE id = :to", LATCH]).await;
    });
}

#[test]
fn an_update_keeps_two_pipelines_from_missing_each_others_new_rows() {
    catches("rule-25-absence-read-without-locks", async |stage| {
        let take = "UPDATE latch SET n = n - 1 WHERE id = :from";
        give_and_take(stage, [take, "INSERT INTO latch VALUES (:to, 1)", LATCH]).await;
    });
}
