//! `pg_stat_statements` and the views of tables' use, which add up the whole cluster.

use baton_sql::Request;

use crate::across_nodes::with_two;
use crate::harness::*;
use crate::observing::{ACCOUNTS, guest};

#[test]
fn statements_that_differ_in_constants_count_together_on_all_nodes() {
    with_two(1, async |_, a, b| {
        a.run(ACCOUNTS).await;
        a.run("CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()").await;
        a.run("SELECT pg_sleep(1); SELECT v FROM accounts /* Ann */ WHERE id IN (1, 2) AND bank = 'north'").await;
        b.run("select  PG_SLEEP(3); SELECT v FROM accounts WHERE id IN (7, 8, 9) AND bank = $$north$$").await;
        assert_eq!(b.ask("SELECT pg_sleep('x')").await, "ERROR:  22P02");
        let times = "SELECT calls, round(total_exec_time / 1000), round(min_exec_time / 1000), \
            round(max_exec_time / 1000), round(mean_exec_time / 1000), round(stddev_exec_time / 1000) \
            FROM pg_stat_statements WHERE query = 'SELECT pg_sleep($1)'";
        assert_eq!(b.ask(times).await, "2|4|1|3|2|1, SELECT 1");
        let reads =
            "SELECT query, calls, rows FROM pg_stat_statements WHERE query LIKE '%accounts%'";
        let read = "SELECT v FROM accounts WHERE id IN ($1 /*, ... */) AND bank = $2|2|5, SELECT 1";
        assert_eq!(b.ask(reads).await, read);

        b.run("SELECT pg_stat_statements_reset(0, 0, queryid) FROM pg_stat_statements WHERE query LIKE '%sleep%'").await;
        assert_eq!((&*a.ask(times).await, &*a.ask(reads).await), ("SELECT 0", read));
    });
}

#[test]
fn a_role_sees_the_text_of_only_its_own_statements_and_nobody_sees_a_password() {
    with_two(1, async |nodes, a, _| {
        a.run(ACCOUNTS).await;
        a.run("CREATE USER clerk PASSWORD 'sesame'").await;
        let users = "SELECT query FROM pg_stat_statements WHERE query LIKE '%clerk%'";
        assert_eq!(a.ask(users).await, "CREATE USER clerk PASSWORD $1, SELECT 1");
        let mut guest = guest(&nodes[1]).await;
        guest.run("SELECT 1").await;
        let seen = "SELECT DISTINCT queryid IS NULL, query FROM pg_stat_statements ORDER BY 1";
        assert_eq!(guest.ask(seen).await, "f|SELECT $1, t|<insufficient privilege>, SELECT 2");
        assert_eq!(guest.ask("SELECT pg_stat_statements_reset()").await, "ERROR:  42501");
    });
}

#[test]
fn a_portal_that_is_read_in_parts_is_one_call() {
    with_session(async |session| {
        let fetch = || Request::Execute { portal: bytes(""), max_rows: 2 };
        let sql = "SELECT generate_series(1, 5)";
        session
            .exchange([parse("", sql), bind("", "", &[]), fetch(), fetch(), fetch(), Request::Sync])
            .await;
        let counted = "SELECT calls, rows FROM pg_stat_statements WHERE query LIKE '%series%'";
        assert_eq!(session.ask(counted).await, "1|5, SELECT 1");
    });
}

#[test]
fn endless_new_kinds_of_statement_push_out_only_the_cheapest() {
    with_session(async |session| {
        session.run("SELECT pg_sleep(1)").await;
        for n in 0..5000 {
            session.run(&format!("SELECT 1 AS column_{n}")).await;
        }
        let kept = "SELECT count(*) <= 2000, bool_or(query LIKE '%sleep%') FROM pg_stat_statements";
        assert_eq!(session.ask(kept).await, "t|t, SELECT 1");
    });
}

#[test]
fn the_reads_and_writes_of_each_table_and_index_add_up_over_all_nodes() {
    with_two(1, async |_, a, b| {
        a.run(ACCOUNTS).await;
        a.run("CREATE INDEX unused ON accounts (v)").await;
        for session in [&mut *a, &mut *b] {
            session.run("UPDATE accounts SET v = v + 1 WHERE bank = 'north' AND id = 7").await;
            session.run("SELECT sum(id + v), max(bank) FROM accounts").await;
        }
        b.run("DELETE FROM accounts WHERE bank = 'north' AND id <= 10").await;
        let table = "SELECT schemaname, relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, \
            n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables";
        assert_eq!(a.ask(table).await, "public|accounts|2|6000|3|12|3000|2|10, SELECT 1");
        let indexes = "SELECT indexrelname, idx_scan FROM pg_stat_user_indexes ORDER BY 1";
        assert_eq!(a.ask(indexes).await, "accounts_pkey|3, unused|0, SELECT 2");
        a.run("SELECT pg_stat_reset()").await;
        assert_eq!(b.ask(table).await, "public|accounts|0|0|0|0|0|0|0, SELECT 1");
    });
}
