//! What a pipeline holds, and what it waits for, ahead of the statement that it has got to.

use super::*;

const NOTE: &str = "INSERT INTO note VALUES (1, 1)";

#[test]
fn a_waiting_tail_holds_no_lock_on_a_later_statements_table() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        stage.close_latch().await;
        let (mut session, added) = stage.start(&[&update("wide = wide + 1"), LATCH, NOTE]).await;
        stage.keeper.run("LOCK TABLE note NOWAIT; COMMIT").await;
        assert_eq!((&*session.answer().await, added), ("UPDATE 1, UPDATE 1, INSERT 0 1", 1));
    });
}

#[test]
fn nor_does_a_waiting_errand_that_its_home_had_to_plan() {
    baton_simhost::run(1, async {
        let mut stage = crate::errands::Stage::new().await;
        let enter = "INSERT INTO entry DEFAULT VALUES";
        stage.origin.exchange([parse("", enter), baton_sql::Request::Sync]).await;
        stage.home.run("BEGIN; SELECT FROM account FOR UPDATE").await;
        let before = errands_committed();
        stage
            .origin
            .send([vec![bind("", "pay", &["0"]), execute("", 0)], pipeline(&[enter])].concat());
        sleep(Duration::from_millis(200)).await;
        stage.home.run("LOCK TABLE entry NOWAIT; COMMIT").await;
        assert_eq!(stage.origin.answer().await, "1|100, UPDATE 1, INSERT 0 1");
        assert_eq!(errands_committed(), before + 1);
    });
}

#[test]
fn a_trigger_that_comes_during_a_tails_wait_runs_under_the_earlier_rows_locks() {
    baton_simhost::run(1, async {
        let (mut stage, add) = (Stage::new().await, &update("wide = wide + 1"));
        stage.close_latch().await;
        let (mut session, added) = stage.start(&[add, LATCH, NOTE]).await;
        let trigger = "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
            CREATE TRIGGER linger AFTER INSERT ON note EXECUTE FUNCTION linger(); COMMIT";
        stage.keeper.run(trigger).await;
        sleep(Duration::from_millis(200)).await;
        let (_later, passed) = stage.start(&[add, LATCH]).await;
        assert_eq!((added, passed), (1, 0));
        assert_eq!(session.answer().await, "UPDATE 1, UPDATE 1, INSERT 0 1");
    });
}

#[test]
fn nowait_does_not_wait_for_the_sake_of_a_later_update() {
    baton_simhost::run(1, async {
        let stage = Stage::new().await;
        let (_holder, _) = stage.start(&[LATCH, "SELECT pg_sleep(3)"]).await;
        let lock = "SELECT FROM latch WHERE id = 1 FOR UPDATE NOWAIT";
        let (mut session, _) = stage.start(&[lock, LATCH]).await;
        let answer = timeout(Duration::from_millis(1), session.answer()).await;
        assert_eq!(answer.ok().as_deref(), Some("ERROR:  55P03"));
    });
}

const RESERVE: &str = "ALTER TABLE account ALTER wide SET (reservable = true)";

#[test]
fn an_addition_behind_a_stale_sign_and_an_unfolded_commit_comes_to_an_end() {
    for node in 0..2 {
        baton_simhost::run(1, async move {
            let (mut stage, add) = (Stage::new().await, &update("wide = wide + 1"));
            stage.keeper.run(RESERVE).await;
            let mut sessions =
                [stage.nodes[node].connect().await, stage.nodes[1 - node].connect().await];
            make_hot(&mut sessions, || vec![query(add)]).await;
            let [payer, locker] = &mut sessions;
            // An open addition keeps the payer's first one from being folded.
            stage.keeper.run(&format!("BEGIN; {add}")).await;
            payer.run(&format!("BEGIN; {}", update("wide = wide + 1, small = small + 1"))).await;
            let lock = "SET lock_timeout = 20; SELECT FROM account WHERE id = 1 FOR UPDATE";
            assert_eq!(locker.ask(lock).await, "SET, ERROR:  55P03");
            payer.run("COMMIT").await;
            let setting = update("wide = wide + 1, small = 0");
            let answer = timeout(Duration::from_secs(1), payer.ask(&setting)).await;
            assert_eq!(answer.ok().as_deref(), Some("UPDATE 1"));
        });
    }
}

#[test]
fn an_adder_that_goes_on_to_lock_its_row_does_not_queue_behind_its_own_waiters() {
    catches("adder-joins-its-line-unseen", async |mut stage| {
        stage.keeper.run(RESERVE).await;
        let lock = "SELECT FROM account WHERE id = 1 FOR UPDATE";
        let connect = async |node: usize| stage.nodes[node].connect().await;
        let (mut elder, mut slow) = (connect(0).await, Vec::new());
        let (mut follower, mut adder) = (connect(0).await, connect(1).await);
        // An earlier wait puts the elder first in any line.
        stage.close_latch().await;
        elder.start_waiting(&format!("BEGIN; {LATCH}")).await;
        sleep(Duration::from_secs(10)).await;
        stage.keeper.run(&format!("COMMIT; BEGIN; {lock}")).await;
        elder.answer().await;

        // A slow line goes by age alone.
        for _ in 0..16 {
            let holder = slow.push_mut(stage.nodes[0].connect().await);
            holder.start_waiting(&format!("{lock}; SELECT pg_sleep(0.2)")).await;
        }
        adder.start_waiting(&format!("BEGIN; {}", update("wide = wide + 1"))).await;
        follower.start_waiting(lock).await;
        stage.keeper.run("COMMIT").await;
        assert_eq!(adder.answer().await, "BEGIN, UPDATE 1");
        elder.send([query(&format!("{lock}; COMMIT"))]);
        sleep(Duration::from_millis(10)).await;
        let change = format!("{}; COMMIT", update("rough = 1"));
        let answer = timeout(Duration::from_millis(200), adder.ask(&change)).await;
        assert_eq!(answer.ok().as_deref(), Some("UPDATE 1, COMMIT"));
    });
}

#[test]
fn a_credit_does_not_wait_for_a_debit_that_its_own_transaction_has_covered() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        stage.keeper.run("ALTER TABLE account ALTER balance SET (reservable = true)").await;
        let (credit, debit) =
            (update("balance = balance + 200"), update("balance = balance - 300"));
        stage.keeper.run(&format!("BEGIN; {credit}; SAVEPOINT s; {debit}")).await;
        let small_credit = format!("SET lock_timeout = 100; {}", update("balance = balance + 1"));
        stage.nodes[1].connect().await.run(&small_credit).await;
    });
}

async fn check_keys_beside_a_crowd(stays_full: bool) {
    let cluster = Cluster::new();
    let nodes = futures::future::join_all((1..=9).map(|id| cluster.start_node(id))).await;
    let (mut batch, mut crowd, add) =
        (nodes[0].connect().await, Vec::new(), update("wide = wide + 1"));
    batch
        .run(&format!("{SCHEMA}; {RESERVE}; CREATE TABLE entry (id int REFERENCES account)"))
        .await;
    batch.run(&format!("BEGIN; {add}")).await;
    for node in nodes.iter().cycle().take(600) {
        crowd.push_mut(node.connect().await).send([query(&format!("BEGIN; {add}"))]);
    }
    sleep(Duration::from_secs(2)).await;
    let more = format!("SAVEPOINT s; {add};").repeat(50);
    if stays_full {
        batch.start_waiting(&more).await
    } else {
        _ = batch.run(&more).await
    }
    for node in &nodes {
        let enter = "SET lock_timeout = '1s'; BEGIN; INSERT INTO entry VALUES (1)";
        crowd.push_mut(node.connect().await).run(enter).await;
    }
}

#[test]
fn a_cell_full_of_additions_has_room_for_every_nodes_key_checks() {
    with_bug(None, async {
        baton_simhost::Machine::current().set_releases_ahead(-1);
        check_keys_beside_a_crowd(true).await
    });
    with_bug(Some("additions-never-leave-their-cell"), check_keys_beside_a_crowd(true));
    with_bug(None, check_keys_beside_a_crowd(false));
}
