//! Policies where sessions meet: after a wait, across nodes, in errands and in the views of waits.

use crate::across_nodes::{PLANTED, with_two};
use crate::harness::*;

const ACCOUNTS: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, tenant text, balance int);
    INSERT INTO accounts VALUES (1, 'a', 1), (2, 'b', 1);
    CREATE ROLE clerk; GRANT ALL ON accounts TO clerk;
    ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON accounts USING (tenant = current_setting('app.tenant'))";
const AS_A: &str = "SET ROLE clerk; SET app.tenant = a";

#[test]
fn a_row_that_is_hidden_during_a_wait_is_passed_over() {
    with_two(1, async |_, owner, clerk| {
        owner.run(ACCOUNTS).await;
        owner.run("CREATE TABLE mine AS SELECT 'a' AS name; GRANT ALL ON mine TO clerk").await;
        clerk.run(AS_A).await;
        for policy in [
            "tenant = 'a'",
            "tenant = current_setting('app.tenant')",
            "tenant IN (TABLE mine)",
            "EXISTS (SELECT FROM mine WHERE name = tenant)",
        ] {
            owner.run(&format!("ALTER POLICY own ON accounts USING ({policy})")).await;
            for (sql, answer) in [
                ("UPDATE accounts SET tenant = 'a' WHERE id = 1", "UPDATE 0"),
                ("UPDATE accounts SET balance = 1 / balance", "UPDATE 0"),
                ("DELETE FROM accounts WHERE id = 1 AND 1 / balance = 1", "DELETE 0"),
                ("DELETE FROM accounts USING mine WHERE length(name) / balance = 1", "DELETE 0"),
                ("SELECT * FROM accounts WHERE id = 1 FOR UPDATE", "SELECT 0"),
                ("SELECT * FROM accounts WHERE 1 / balance = 1 FOR SHARE", "SELECT 0"),
                (
                    "INSERT INTO accounts AS a VALUES (1, 'a', 1) ON CONFLICT (id) \
                     DO UPDATE SET tenant = 'a' WHERE 1 / a.balance = 1",
                    "ERROR:  42501",
                ),
            ] {
                owner.run("UPDATE accounts SET tenant = 'a', balance = 1 WHERE id = 1").await;
                owner
                    .run("BEGIN; UPDATE accounts SET tenant = 'b', balance = 0 WHERE id = 1")
                    .await;
                clerk.start_waiting(sql).await;
                owner.run("COMMIT").await;
                assert_eq!(clerk.answer().await, answer, "{sql} under {policy}");
            }
        }
    });
}

#[test]
#[should_panic = "22012"]
fn a_recheck_without_policies_is_noticed() {
    PLANTED.set(Some("policies-forgotten-after-a-wait"));
    a_row_that_is_hidden_during_a_wait_is_passed_over();
}

#[test]
fn a_key_finds_its_row_before_the_policies_and_other_conditions_follow_them() {
    with_two(5, async |_, owner, clerk| {
        owner.run(ACCOUNTS).await;
        clerk.run(AS_A).await;
        let probe = "SELECT FROM accounts WHERE id = length(current_user) - 3 AND tenant::int = 0";
        assert_eq!(clerk.ask(probe).await, "SELECT 0");
        let plan = clerk.ask(&format!("EXPLAIN {probe}")).await;
        assert!(plan.contains("Index Cond: (id = "), "{plan}");
    });
}

#[test]
#[should_panic = "22P02"]
fn a_condition_that_meets_a_hidden_row_is_noticed() {
    PLANTED.set(Some("condition-runs-before-policies"));
    a_key_finds_its_row_before_the_policies_and_other_conditions_follow_them();
}

#[test]
fn a_prepared_statement_obeys_what_another_node_has_changed() {
    with_two(2, async |_, owner, clerk| {
        owner.run(ACCOUNTS).await;
        clerk.run(AS_A).await;
        clerk.run("PREPARE ids AS SELECT array_agg(id ORDER BY id) FROM accounts").await;
        for (change, ids) in [
            ("CREATE ROLE staff", "{1}"),
            ("ALTER POLICY own ON accounts USING (id = 2)", "{2}"),
            ("ALTER POLICY own ON accounts TO staff", "NULL"),
            ("GRANT staff TO clerk", "{2}"),
            ("ALTER ROLE clerk BYPASSRLS", "{1,2}"),
            ("ALTER ROLE clerk NOBYPASSRLS", "{2}"),
            ("ALTER TABLE accounts OWNER TO staff", "{1,2}"),
            ("ALTER TABLE accounts FORCE ROW LEVEL SECURITY", "{2}"),
            ("DROP POLICY own ON accounts", "NULL"),
        ] {
            owner.run(change).await;
            assert_eq!(clerk.ask("EXECUTE ids").await, format!("{ids}, SELECT 1"), "{change}");
        }
    });
}

#[test]
fn errands_and_additions_keep_to_their_own_tenants_rows() {
    for (is_reservable, check) in [(false, "balance > 0"), (true, "balance > 0"), (true, "true")] {
        with_two(3, async move |nodes, owner, _| {
            owner.run(ACCOUNTS).await;
            owner
                .run(&format!(
                    "ALTER TABLE accounts ALTER balance SET (reservable = {is_reservable});
                     CREATE ROLE fixed; GRANT ALL ON accounts TO fixed;
                     ALTER POLICY own ON accounts TO clerk WITH CHECK ({check});
                     CREATE POLICY b ON accounts TO fixed USING (tenant = 'b') WITH CHECK ({check})"
            ))
                .await;
            let mut sessions = Vec::new();
            for who in [AS_A, "SET ROLE clerk; SET app.tenant = b", "SET ROLE fixed"] {
                for node in nodes {
                    let mut session = node.connect().await;
                    session.run(who).await;
                    sessions.push(session);
                }
            }
            let pay = || {
                pipeline(&[
                    "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
                    "UPDATE accounts SET balance = balance + 1 WHERE id = 2",
                ])
            };
            make_hot(&mut sessions, pay).await;
            owner.run("UPDATE accounts SET balance = 0").await;
            let before = errands_committed();
            for at in (0..9).cycle().take(90) {
                sessions[at].send(pay());
                let tags = if at < 3 { "UPDATE 1, UPDATE 0" } else { "UPDATE 0, UPDATE 1" };
                assert_eq!(sessions[at].answer().await, tags);
            }
            assert!(errands_committed() > before, "nothing was shipped");
            let balances = owner.ask("SELECT balance FROM accounts ORDER BY id").await;
            assert_eq!(balances, "30, 60, SELECT 2");
        });
    }
}

#[test]
fn an_addition_to_a_reservable_column_is_checked() {
    with_session(async |session| {
        session.run(ACCOUNTS).await;
        session.run("ALTER TABLE accounts ALTER balance SET (reservable)").await;
        session.run("ALTER POLICY own ON accounts USING (true) WITH CHECK (balance < 3)").await;
        session.run(AS_A).await;
        let add = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
        assert_eq!(session.ask(add).await, "UPDATE 1");
        assert_eq!(session.ask(add).await, "ERROR:  42501");
        assert_eq!(session.ask("COPY accounts FROM STDIN").await, "ERROR:  0A000");
    });
}

#[test]
fn no_kind_of_write_gives_a_row_to_another_tenant() {
    with_two(1, async |_, owner, clerk| {
        owner.run(ACCOUNTS).await;
        clerk.run(AS_A).await;
        for sql in [
            "INSERT INTO accounts VALUES (3, 'b', 1)",
            "UPDATE accounts SET tenant = 'b'",
            "UPDATE accounts SET tenant = 'b' WHERE id = 1",
            "INSERT INTO accounts VALUES (1, 'a', 1) ON CONFLICT (id) DO UPDATE SET tenant = 'b'",
        ] {
            assert_eq!(clerk.ask(sql).await, "ERROR:  42501", "{sql}");
        }
    });
}

#[test]
#[should_panic = "INSERT 0 1"]
fn a_new_row_that_escapes_its_policies_is_noticed() {
    PLANTED.set(Some("new-row-escapes-its-policies"));
    no_kind_of_write_gives_a_row_to_another_tenant();
}

#[test]
fn the_key_of_a_wait_is_kept_from_a_role_that_policies_bind() {
    with_two(4, async |nodes, holder, waiter| {
        holder.run(ACCOUNTS).await;
        holder.run("BEGIN; DELETE FROM accounts WHERE id = 2").await;
        waiter.start_waiting("DELETE FROM accounts WHERE id = 2").await;
        let (mut watcher, keys) = (nodes[2].connect().await, "SELECT key FROM baton_lock_waits");
        watcher.run("ALTER ROLE clerk BYPASSRLS; SET ROLE clerk").await;
        assert_eq!(watcher.ask(keys).await, "2, SELECT 1");
        watcher.run("RESET ROLE; ALTER ROLE clerk NOBYPASSRLS; SET ROLE clerk").await;
        assert_eq!(watcher.ask(keys).await, "NULL, SELECT 1");
    });
}

#[test]
fn no_plan_lets_an_error_tell_of_a_hidden_row() {
    with_two(1, async |_, owner, clerk| {
        owner.run(ACCOUNTS).await;
        owner
            .run(
                "ALTER TABLE accounts ADD iban text UNIQUE, ADD branch int;
                CREATE INDEX ON accounts (branch);
                INSERT INTO accounts SELECT n, 'b', 0, n, n % 10 FROM generate_series(3, 3000) n;
                CREATE TABLE mine AS SELECT 'a' AS name; GRANT ALL ON mine TO clerk",
            )
            .await;
        owner.run("ANALYZE").await;
        clerk.run(AS_A).await;
        for policy in [
            "tenant = current_setting('app.tenant')",
            "tenant IN (TABLE mine)",
            "EXISTS (SELECT FROM mine WHERE name = tenant)",
        ] {
            owner.run(&format!("ALTER POLICY own ON accounts USING ({policy})")).await;
            for failing in ["= 1 / $1", "> 1 / $1", "= ANY (ARRAY[1 / $1])", "= (SELECT 1 / $1)"] {
                let prepare = format!(
                    "DEALLOCATE ALL; PREPARE guess (int) AS SELECT id FROM accounts
                    WHERE (id = 77 AND balance > 5 OR iban = '') AND branch {failing}"
                );
                clerk.run(&prepare).await;
                owner.run("UPDATE accounts SET balance = 0 WHERE id = 77").await;
                let if_poor = clerk.ask("EXECUTE guess(0)").await;
                owner.run("UPDATE accounts SET balance = 9 WHERE id = 77").await;
                assert_eq!(clerk.ask("EXECUTE guess(0)").await, if_poor, "{failing}, {policy}");
            }
        }
    });
}

#[test]
fn a_policy_that_groups_by_a_primary_key_depends_on_it() {
    with_session(async |session| {
        session.run(ACCOUNTS).await;
        let grouped = "USING (tenant IN (SELECT tenant FROM members GROUP BY id))";
        let define = format!(
            "CREATE TABLE members (id int PRIMARY KEY, tenant text);
            CREATE POLICY grouped ON accounts {grouped}; CREATE POLICY grouped ON members {grouped};
            CREATE POLICY plain ON accounts USING (tenant IN (SELECT tenant FROM members))"
        );
        session.run(&define).await;
        let drop = "ALTER TABLE members DROP CONSTRAINT members_pkey";
        assert_eq!(session.ask(drop).await, "ERROR:  2BP01");
        session.run(&format!("{drop} CASCADE")).await;
        let left = session.ask("SELECT polname FROM pg_policy ORDER BY 1").await;
        assert_eq!(left, "own, plain, SELECT 2");
    });
}

#[test]
fn a_false_guard_spares_the_value_that_an_index_would_look_for() {
    with_session(async |session| {
        session.run(ACCOUNTS).await;
        session
            .run(
                "CREATE TABLE links (is_account bool, target text);
                INSERT INTO links VALUES (false, 'abc'), (true, '1'); GRANT ALL ON links TO clerk;
                PREPARE find (bool, text) AS SELECT id FROM accounts WHERE $1 AND id = $2::int",
            )
            .await;
        session.run(AS_A).await;
        let linked = "SELECT id FROM accounts WHERE is_account AND id = target::int";
        for (query, answer) in [
            ("EXECUTE find(false, 'abc')", "SELECT 0"),
            ("EXECUTE find(true, '1')", "1, SELECT 1"),
            ("EXECUTE find(true, '2')", "SELECT 0"),
            ("EXECUTE find(true, 'abc')", "ERROR:  22P02"),
            (&format!("SELECT ({linked}) FROM links ORDER BY 1"), "1, NULL, SELECT 2"),
            (&format!("SELECT target FROM links WHERE EXISTS ({linked})"), "1, SELECT 1"),
        ] {
            assert_eq!(session.ask(query).await, answer, "{query}");
        }
    });
}

#[test]
fn no_change_of_a_column_breaks_a_policy_that_uses_whole_rows() {
    const FIELD: &str = "EXISTS (SELECT FROM (SELECT a AS r FROM a) s WHERE (r).y = m)";
    for (policy, change, answer) in [
        (FIELD, "a DROP y", "ERROR:  2BP01"),
        (FIELD, "a DROP y CASCADE", "ALTER TABLE"),
        (FIELD, "a RENAME y TO w", "ERROR:  0A000"),
        (FIELD, "a ALTER y TYPE text", "ERROR:  0A000"),
        (FIELD, "a ADD z int, DROP x", "ALTER TABLE"),
        ("t = ROW(1, 2)::t", "t ADD z int", "ERROR:  0A000"),
        ("t = ROW(1, 2)::t", "t DROP m CASCADE", "ALTER TABLE"),
    ] {
        with_session(async move |session| {
            let schema =
                "CREATE TABLE a (x int, y int); CREATE TABLE t (n int, m int); CREATE ROLE u;
                GRANT ALL ON a, t TO u; ALTER TABLE t ENABLE ROW LEVEL SECURITY";
            session.run(&format!("{schema}; CREATE POLICY p ON t USING ({policy})")).await;
            let got = session.ask(&format!("ALTER TABLE {change}")).await;
            assert!(got.ends_with(answer), "{change}: {got}");
            session.run("SET ROLE u; TABLE t").await;
        });
    }
}
