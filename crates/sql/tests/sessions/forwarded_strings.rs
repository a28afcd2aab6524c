//! A query string that is a whole transaction goes to its hot row, and is answered as it would have been at home.

use crate::errands::Stage;
use crate::harness::*;

const PAY: &str = "UPDATE account SET balance = balance - 0 WHERE id = 1";

/// Requires the same replies on both nodes, and returns them with the number of errands that were sent.
async fn compare(stage: &mut Stage, sql: &str) -> (String, u64) {
    let before = stage.origin_node.errands();
    let replies = stage.origin.exchange([query(sql)]).await;
    stage.origin.ask("ROLLBACK").await;
    assert_eq!(replies, stage.home.exchange([query(sql)]).await, "{sql}");
    stage.home.ask("ROLLBACK").await;
    (replies.join(", "), stage.origin_node.errands() - before)
}

#[test]
fn its_columns_rows_notices_and_errors_are_those_of_the_home_itself() {
    with_bug(None, async {
        let stage = &mut Stage::new().await;
        let refuse = "CREATE FUNCTION refuse() RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN RAISE NOTICE 'sorry'; RAISE 'no funds'; END $$";
        stage.home.run(refuse).await;
        for (sql, ending) in [
            (format!("{PAY} RETURNING *"), "<columns id:23 balance:23>, 1|100, UPDATE 1, <ready>"),
            (format!("BEGIN; {PAY}; SELECT 'a' AS b; END"), "a, SELECT 1, COMMIT, <ready>"),
            (format!("{PAY}; SELECT refuse(); SELECT 1"), "NOTICE:  00000, ERROR:  P0001, <ready>"),
            (format!("BEGIN; {PAY}; SELECT refuse(); COMMIT"), "ERROR:  P0001, <ready failed>"),
            (PAY.replace("- 0", "- 1000"), "ERROR:  23514, <ready>"),
            (format!("{PAY}; SELECT statement_timestamp() = now()"), "t, SELECT 1, <ready>"),
        ] {
            let (replies, errands) = compare(stage, &sql).await;
            assert!(replies.ends_with(ending) && errands == 1, "{sql}: {replies}, {errands}");
        }
    });
}

#[test]
fn a_literal_is_read_with_the_settings_of_its_own_turn() {
    with_bug(None, async {
        let stage = &mut Stage::new().await;
        for session in [&mut stage.origin, &mut stage.home] {
            session.run("SET TIME ZONE 'Asia/Tokyo'").await;
        }
        let read = "SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')::int";
        let committed = errands_committed();
        let (replies, _) = compare(stage, &format!("{PAY}; {read}")).await;
        assert!(replies.ends_with(" 0, SELECT 1, <ready>"), "{replies}");
        assert_eq!(errands_committed(), committed + 1);

        let sql = format!("{PAY}; SELECT set_config('TimeZone', 'UTC', true); {read}");
        let (replies, _) = compare(stage, &sql).await;
        assert!(replies.ends_with(" 32400, SELECT 1, <ready>"), "{replies}");
    });
}

#[test]
fn a_part_of_a_transaction_stays_and_a_later_statements_error_comes_in_its_turn() {
    with_bug(None, async {
        let stage = &mut Stage::new().await;
        for (sql, expected) in [
            (format!("BEGIN; {PAY}"), "BEGIN, UPDATE 1, <ready in block>"),
            (format!("{PAY}; SELECT FROM nowhere"), "UPDATE 1, ERROR:  42P01, <ready>"),
        ] {
            assert_eq!(compare(stage, &sql).await, (expected.into(), 0));
        }
    });
}

#[test]
fn a_later_statements_table_is_waited_for_in_its_turn() {
    with_bug(None, async {
        let mut stage = Stage::new().await;
        stage.home.run("BEGIN; LOCK entry").await;
        stage.origin.start_waiting(&format!("{PAY}; SELECT count(*) FROM entry")).await;
        let probe = "SELECT FROM account WHERE id = 1 FOR UPDATE NOWAIT";
        assert_eq!(stage.home.ask(probe).await, "ERROR:  55P03");
        assert_eq!(stage.origin.answer().await, "UPDATE 1, 0, SELECT 1");
    });
}
