//! An addition keeps every rule of its table, and whatever is admitted can be folded.

use super::*;

const TIERS: &str = "CREATE TABLE saver (id int, tier int, balance int) PARTITION BY RANGE (tier);
    CREATE TABLE low PARTITION OF saver (PRIMARY KEY (id)) FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF saver (PRIMARY KEY (id)) FOR VALUES FROM (10) TO (20);
    ALTER TABLE saver ALTER balance SET (reservable = true);
    INSERT INTO saver VALUES (1, 5, 100)";
const PROMOTE: &str = "UPDATE low SET balance = balance + 1, tier = 15 WHERE id = 1";

#[test]
fn no_addition_takes_a_row_out_of_its_partition() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        stage.keeper.run(TIERS).await;
        assert_eq!(stage.keeper.ask(PROMOTE).await, "ERROR:  23514");
        stage.close_latch().await;
        let raise = "UPDATE low SET tier = tier + 10 WHERE id = 1";
        let (mut session, _) = stage.start(&[raise, LATCH]).await;
        stage.keeper.run("COMMIT").await;
        assert_eq!(session.answer().await, "ERROR:  23514");
    });
}

#[test]
fn the_check_names_a_row_outside_its_partition_and_an_update_moves_it() {
    with_bug(Some("addition-leaves-its-partition"), async {
        let mut stage = Stage::new().await;
        stage.keeper.run(TIERS).await;
        stage.keeper.run(PROMOTE).await;
        let problems = stage.nodes[0].check_indexes().await;
        assert!(
            matches!(&problems[..], [it] if it.contains("low") && it.contains("bound")),
            "{problems:?}"
        );
        stage.keeper.run("UPDATE saver SET tier = tier").await;
        assert_eq!(stage.keeper.ask("TABLE high").await, "1|15|101, SELECT 1");
        assert!(stage.nodes[0].check_indexes().await.is_empty());
    });
}

/// A crowd of up to 600 fills a cell with additions that each set four other columns. Every eighth commits last.
async fn commit_a_crowd_of_settings(stage: impl Future<Output = Stage>) -> usize {
    let mut stage = stage.await;
    let flags = String::from_iter((0..200).map(|flag| format!(", f{flag} int DEFAULT 0")));
    // A new database's timestamps take less room than any other's.
    let schema = format!(
        "CREATE TABLE flagged (id int PRIMARY KEY, balance bigint{flags});
        ALTER TABLE flagged ALTER balance SET (reservable = true); INSERT INTO flagged VALUES (1, 0);
        DO 'BEGIN FOR i IN 1..20000 LOOP PERFORM FROM latch; END LOOP; END'"
    );
    stage.keeper.run(&schema).await;
    let mut crowd = Vec::new();
    while crowd.len() < 600 {
        let mut payer = stage.nodes[0].connect().await;
        let flags =
            String::from_iter((0..4).map(|n| format!(", f{} = 0", (4 * crowd.len() + n) % 200)));
        payer.run("SET lock_timeout = '1s'; BEGIN").await;
        let add = format!("UPDATE flagged SET balance = balance + 1{flags} WHERE id = 1");
        match &*payer.ask(&add).await {
            "UPDATE 1" => crowd.push((crowd.len() % 8 == 0, payer)),
            refusal => {
                assert_eq!(refusal, "ERROR:  55P03");
                break;
            }
        }
    }
    crowd.sort_by_key(|&(is_late, _)| is_late);
    for (_, payer) in &mut crowd {
        payer.run("COMMIT").await;
    }
    let locked = stage.keeper.ask("SELECT balance FROM flagged WHERE id = 1 FOR UPDATE").await;
    assert_eq!(locked, format!("{}, SELECT 1", crowd.len()));
    crowd.len()
}

#[test]
fn a_cell_full_of_settings_is_folded_whatever_the_order_of_their_commits() {
    assert!(with_bug(None, commit_a_crowd_of_settings(Stage::without_sheets())) < 600);
    assert_eq!(with_bug(None, commit_a_crowd_of_settings(Stage::new())), 600);
}

#[test]
fn so_is_one_that_was_stored_with_no_room_for_their_winners() {
    let bug = Some("settings-admitted-without-room");
    assert!(with_bug(bug, commit_a_crowd_of_settings(Stage::without_sheets())) < 600);
}

#[test]
fn two_batches_of_calls_share_one_account() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        let schema = "ALTER TABLE account ALTER wide SET (reservable = true);
            CREATE FUNCTION credit() RETURNS void LANGUAGE sql
                AS 'UPDATE account SET wide = wide + 1 WHERE id = 1'";
        stage.keeper.run(schema).await;
        let batch = async |node: &Node| {
            let mut payer = node.connect().await;
            for sql in [&["BEGIN"][..], &["SELECT credit()"; 400], &["COMMIT"]].concat() {
                payer.run(sql).await;
            }
        };
        futures::future::join_all(stage.nodes.iter().map(batch)).await;
        assert_eq!(stage.keeper.ask("SELECT wide FROM account").await, "800, SELECT 1");
    });
}

#[test]
fn a_key_sharer_skips_a_row_that_its_own_condition_has_added_to() {
    with_session(async |session| {
        let schema = "CREATE TABLE pot (id int PRIMARY KEY, n int); INSERT INTO pot VALUES (1, 0);
            CREATE FUNCTION stir() RETURNS bool LANGUAGE plpgsql
                AS 'BEGIN UPDATE pot SET n = n + 1 WHERE id = 1; RETURN true; END'";
        session.run(schema).await;
        for declaration in ["", "ALTER TABLE pot ALTER n SET (reservable = true)"] {
            session.run(declaration).await;
            let shown = session.ask("SELECT * FROM pot WHERE stir() FOR KEY SHARE").await;
            assert_eq!(shown, "SELECT 0", "{declaration}");
        }
    });
}
