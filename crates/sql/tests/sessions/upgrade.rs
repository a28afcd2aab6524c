//! Clients are served while an upgrade checks the rows of an earlier release.

use std::time::Duration;

use crate::harness::{Cluster, Node};

const ROWS: usize = 20_000;
const WIDEN: &str = "ALTER TABLE form ADD signed date";
const CODE: &str = "ALTER TABLE form ADD code int GENERATED ALWAYS AS (n) STORED";
const UNSIGNED: &str = "SELECT count(*) FROM form WHERE (form IS NOT NULL) = false AND n = 7";

/// Gives `story` a node that has just begun to serve a table whose index is yet to be checked. The planted
/// bug leaves the database as an earlier release would, and with `is_wrong` all its keys are.
fn during_upgrade(kind: &str, is_wrong: bool, story: impl AsyncFnOnce(&Cluster, Node) + 'static) {
    let index = format!("CREATE {kind} INDEX unsigned ON form (n, (form IS NOT NULL))");
    let mut steps = [WIDEN, &index];
    steps.rotate_left(is_wrong.into());
    during_upgrade_of(&steps, story);
}

/// The same, where the earlier release ran `steps` on the table.
fn during_upgrade_of(steps: &[&str], story: impl AsyncFnOnce(&Cluster, Node) + 'static) {
    let steps = Vec::from_iter(steps.iter().chain(&["CHECKPOINT"]).map(ToString::to_string));
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::with_large_journal();
        let old = cluster.start_node(1).await;
        let mut session = old.connect().await;
        let rows = format!("SELECT n, repeat('x', 200) FROM generate_series(1, {ROWS}) n");
        session.run(&format!("CREATE TABLE form AS {rows}")).await;
        for step in &steps {
            session.run(step).await;
        }
        old.machine.kill();
        let node = cluster.start_node(1).await;
        let others = steps.iter().filter(|step| step.contains("INDEX ON later")).count();
        assert_eq!(node.engine.tables_to_upgrade(), 1 + others);
        story(&cluster, node).await;
    });
}

async fn uses_index(node: &Node) -> bool {
    node.connect().await.ask(&format!("EXPLAIN {UNSIGNED}")).await.contains("unsigned")
}

async fn assert_mended(node: &Node) {
    assert_eq!(node.check_indexes().await, [""; 0]);
    assert!(uses_index(node).await);
}

#[test]
fn readers_and_writers_go_on_while_a_plain_index_is_checked() {
    for is_wrong in [false, true] {
        during_upgrade("", is_wrong, async move |_, node| {
            let mut writer = node.connect().await;
            writer.run("BEGIN; INSERT INTO form VALUES (7)").await;
            assert!(!uses_index(&node).await);
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
            // Only a rebuild waits for the writer.
            baton_host::sleep(Duration::from_secs(5)).await;
            assert_eq!(uses_index(&node).await, !is_wrong);
            writer.run("DELETE FROM form WHERE n = 8; COMMIT").await;
            assert_mended(&node).await;
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
        });
    }
}

#[test]
fn a_unique_index_lets_no_duplicate_in_while_it_is_checked() {
    during_upgrade("UNIQUE", true, async |_, node| {
        let mut session = node.connect().await;
        assert_eq!(session.ask("BEGIN; SELECT n FROM form LIMIT 1").await, "BEGIN, 1, SELECT 1");
        assert!(!uses_index(&node).await);
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        session.run("ROLLBACK; INSERT INTO form VALUES (0)").await;
        assert_mended(&node).await;
    });
}

#[test]
fn a_writer_that_waits_can_time_out_and_the_check_outlasts_its_node() {
    during_upgrade("UNIQUE", true, async |cluster, node| {
        let mut session = node.connect().await;
        session.run("SET statement_timeout = 5").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  57014");
        node.machine.kill();
        let node = cluster.start_node(1).await;
        assert_eq!(node.engine.tables_to_upgrade(), 1);
        assert_eq!(node.connect().await.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        assert_mended(&node).await;
    });
}

/// The planted bug leaves the column's old rows without their values.
#[test]
fn a_unique_generated_column_lets_no_duplicate_in_while_it_is_computed_anew() {
    for indexes in [
        "CREATE UNIQUE INDEX ON form (code)",
        "CREATE UNIQUE INDEX ON form (abs(code))",
        "CREATE UNIQUE INDEX ON form (code); CREATE INDEX ON form (abs(n))",
    ] {
        during_upgrade_of(&[CODE, indexes], async |_, node| {
            let (mut writer, mut locker) = futures::join!(node.connect(), node.connect());
            let repeat = format!("INSERT INTO form VALUES ({ROWS})");
            let lock_first = async {
                locker.run(&format!("BEGIN; SELECT FROM form WHERE n = {ROWS} FOR UPDATE")).await;
                locker.ask(&repeat).await
            };
            let answers = futures::join!(writer.ask(&repeat), lock_first);
            assert_eq!(<[_; 2]>::from(answers), ["ERROR:  23505"; 2]);
            assert_eq!(node.check_indexes().await, [""; 0]);
        });
    }
}

/// Each row's entry is the one that it should get once it is signed.
#[test]
fn a_stale_entry_of_a_plain_index_refuses_no_write() {
    let index = "CREATE INDEX ON form (n, (form IS NOT NULL))";
    during_upgrade_of(&["ALTER TABLE form ADD PRIMARY KEY (n)", index, WIDEN], async |_, node| {
        let mut writer = node.connect().await;
        for write in [
            "BEGIN; DELETE FROM form WHERE n <= 1000",
            "UPDATE form SET signed = '2020-01-01' WHERE n = 1001",
            "INSERT INTO form VALUES (1, '', '2020-01-01')",
            "INSERT INTO form SELECT n, '', '2020-01-01' FROM generate_series(2, 1000) n",
            "COMMIT",
        ] {
            writer.run(write).await;
        }
        assert_eq!(node.check_indexes().await, [""; 0]);
        let signed = "SELECT count(*) FROM form WHERE form IS NOT NULL";
        assert_eq!(writer.ask(signed).await, "1001, SELECT 1");
    });
}

#[test]
fn a_unique_index_keeps_its_meaning_through_ddl_and_the_death_of_its_checker() {
    let changes = [
        "REINDEX TABLE form",
        "REINDEX INDEX CONCURRENTLY unsigned",
        "ALTER TABLE form ALTER n TYPE bigint",
        "CREATE INDEX CONCURRENTLY ON form (signed)",
    ];
    for (change, delay) in changes.into_iter().zip([0, 10, 50, 200]) {
        during_upgrade("UNIQUE", true, async move |cluster, first| {
            let others = futures::future::join_all([2, 3].map(|id| cluster.start_node(id))).await;
            let write = async |node: &Node| {
                let mut session = node.connect().await;
                for n in (1..=ROWS).step_by(500) {
                    let repeat = format!("INSERT INTO form VALUES ({n})");
                    assert_eq!(session.ask(&repeat).await, "ERROR:  23505", "{change}");
                    baton_host::sleep(Duration::from_millis(20)).await;
                }
            };
            let alter = async { others[0].connect().await.run(change).await };
            let crash = async {
                baton_host::sleep(Duration::from_millis(delay)).await;
                first.machine.kill();
            };
            futures::join!(write(&others[0]), write(&others[1]), alter, crash);
            assert_mended(&others[1]).await;
        });
    }
}

/// The check refuses the seventh row its value, so all the old rows stay without theirs.
#[test]
fn a_unique_generated_column_that_stays_stale_takes_no_new_key_until_its_owner_has_mended_it() {
    let refusal = "ALTER TABLE form ADD CONSTRAINT unlucky CHECK (code <> 7) NOT VALID";
    let steps = [CODE, "CREATE UNIQUE INDEX ON form (code)", refusal];
    during_upgrade_of(&steps, async |_, node| {
        node.await_upgrade().await;
        let mut session = node.connect().await;
        for write in [
            "INSERT INTO form VALUES (1)",
            "INSERT INTO form VALUES (1) ON CONFLICT (code) DO NOTHING",
            "INSERT INTO form SELECT generate_series(100, 2000)",
            "UPDATE form SET n = 1 WHERE n = 2",
            "REINDEX TABLE form",
            "CREATE UNIQUE INDEX ON form (abs(code))",
            "ALTER TABLE form ADD UNIQUE (code)",
        ] {
            assert_eq!(session.ask(write).await, "ERROR:  55000", "{write}");
        }
        session.run("UPDATE form SET repeat = '' WHERE n = 3").await;
        session.run("DELETE FROM form WHERE n = 7; UPDATE form SET code = DEFAULT").await;
        session.run("REINDEX TABLE form").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (1)").await, "ERROR:  23505");
        session.run("INSERT INTO form VALUES (0)").await;
        assert_eq!(node.check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_stale_column_that_is_no_key_refuses_no_write() {
    let key =
        "ALTER TABLE form ADD late int GENERATED ALWAYS AS (CASE WHEN n < 0 THEN n END) STORED";
    let refusal = "ALTER TABLE form ADD CHECK (code <> 7) NOT VALID";
    let steps = [CODE, key, "CREATE UNIQUE INDEX ON form (late)", refusal];
    during_upgrade_of(&steps, async |_, node| {
        let mut session = node.connect().await;
        session.run("INSERT INTO form VALUES (-1)").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (-1)").await, "ERROR:  23505");
    });
}

/// The check of the last row of `form` needs that of `kind`. It has yet to begin on `later`.
#[test]
fn a_writer_that_has_locked_what_the_check_needs_is_the_victim_of_that_deadlock() {
    let others = "CREATE TABLE kind AS SELECT 1 id; ALTER TABLE kind ADD PRIMARY KEY (id);
        ALTER TABLE form ADD kind int GENERATED ALWAYS AS (nullif(n / 20000, 0)) STORED;
        ALTER TABLE form ADD FOREIGN KEY (kind) REFERENCES kind;
        CREATE UNIQUE INDEX ON form (code); CREATE TABLE later AS SELECT 1 n";
    let later = CODE.replace("form", "later") + "; CREATE UNIQUE INDEX ON later (code)";
    for (table, delay) in [("form", 0), ("form", 5), ("later", 0), ("later", 5)] {
        during_upgrade_of(&[CODE, others, &later], async move |_, node| {
            let mut session = node.connect().await;
            session.run("SET statement_timeout = '30s'").await;
            session.run("BEGIN; SELECT FROM kind FOR UPDATE").await;
            baton_host::sleep(Duration::from_secs(delay)).await;
            let repeat = format!("INSERT INTO {table} VALUES (1)");
            assert_eq!(session.ask(&repeat).await, "ERROR:  40P01", "{table}");
            session.run("ROLLBACK").await;
            assert_eq!(session.ask(&repeat).await, "ERROR:  23505");
            assert_eq!(node.check_indexes().await, [""; 0]);
        });
    }
}

#[test]
fn generated_values_are_computed_anew_under_the_databases_settings() {
    let steps = [
        "ALTER DATABASE baton SET timezone = 'Asia/Tokyo'",
        "CREATE FUNCTION zone(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN current_setting('timezone'); END $$",
        "ALTER TABLE form ADD zone text GENERATED ALWAYS AS (zone(n)) STORED",
    ];
    during_upgrade_of(&steps, async |_, node| {
        node.await_upgrade().await;
        let zones = node.connect().await.ask("SELECT DISTINCT zone FROM form").await;
        assert_eq!(zones, "Asia/Tokyo, SELECT 1");
    });
}

#[test]
fn the_count_of_tables_falls_as_each_is_checked() {
    let steps = [1, 2, 3].map(|n| {
        format!("CREATE TABLE later{n} AS TABLE form; CREATE UNIQUE INDEX ON later{n} (abs(n))")
    });
    let own = "CREATE UNIQUE INDEX ON form (abs(n))";
    during_upgrade_of(&[own, &steps[0], &steps[1], &steps[2]], async |_, node| {
        let mut seen = std::collections::BTreeSet::new();
        while !seen.contains(&0) {
            seen.insert(node.engine.tables_to_upgrade());
            baton_host::sleep(Duration::from_micros(100)).await;
        }
        assert_eq!(Vec::from_iter(seen), [0, 1, 2, 3, 4]);
    });
}

/// The old rows store NULL. With the check, which refuses the seventh its value, they do so for good.
#[test]
fn no_statement_gets_an_earlier_releases_generated_value() {
    let policy = "CREATE ROLE clerk; GRANT SELECT ON form TO clerk; CREATE INDEX ON form (code);
        ALTER TABLE form ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON form USING (code < 4);
        CREATE VIEW codes AS SELECT code FROM form";
    for rule in ["SELECT", "ALTER TABLE form ADD CHECK (code <> 7) NOT VALID"] {
        during_upgrade_of(&[CODE, policy, rule], async move |_, node| {
            if rule != "SELECT" {
                node.await_upgrade().await;
            }
            let mut session = node.connect().await;
            for (query, answer) in [
                ("SELECT n, code FROM form WHERE code = 7", "7|7, SELECT 1"),
                ("SELECT max(code) FROM codes", "20000, SELECT 1"),
                ("SELECT (form).code FROM form WHERE n = 8", "8, SELECT 1"),
                (
                    "SELECT count(code) FROM (VALUES (0), (1)) v (n) LEFT JOIN form USING (n)",
                    "1, SELECT 1",
                ),
                ("SELECT code, count(*) FROM form WHERE n = 2 GROUP BY code", "2|1, SELECT 1"),
                ("UPDATE form SET repeat = code WHERE code = 9 RETURNING repeat", "9, UPDATE 1"),
                ("DELETE FROM form WHERE code = 10 RETURNING code", "10, DELETE 1"),
                ("SET ROLE clerk; SELECT count(*) FROM form", "SET, 3, SELECT 1"),
            ] {
                assert_eq!(session.ask(query).await, answer, "{query}");
            }
        });
    }
}

#[test]
fn a_subquery_reads_a_grouped_generated_column_before_its_check() {
    during_upgrade_of(&[CODE], async |_, node| {
        let query = "SELECT (SELECT code) FROM form WHERE n = 2 GROUP BY code";
        assert_eq!(node.connect().await.ask(query).await, "2, SELECT 1");
    });
}

#[test]
fn a_group_has_the_present_value_of_a_generated_column_before_its_check() {
    const GROUPS: &str = "FROM form f WHERE n < 3 GROUP BY code";
    for (query, answer) in [
        (
            "SELECT (SELECT (SELECT code + g) FROM generate_series(1, 1) g) @ ORDER BY 1",
            "2, 3, SELECT 2",
        ),
        ("SELECT code @ HAVING EXISTS (SELECT FROM form WHERE n = f.code - 1)", "2, SELECT 1"),
        ("SELECT (2, 2) = (SELECT code, code) @ ORDER BY (SELECT -code)", "t, f, SELECT 2"),
        ("SELECT (SELECT code), max((SELECT code)) @, 1 ORDER BY 1", "1|1, 2|2, SELECT 2"),
        ("SELECT (SELECT code + n) @", "ERROR:  42803"),
    ] {
        during_upgrade_of(&[CODE], async move |_, node| {
            let query = query.replace('@', GROUPS);
            assert_eq!(node.connect().await.ask(&query).await, answer, "{query}");
        });
    }
}

#[test]
fn a_grouped_generated_key_frees_the_other_columns_before_its_check() {
    let keyed =
        "CREATE TABLE later (n int, code int GENERATED ALWAYS AS (n * 7) STORED);
        INSERT INTO later VALUES (2); ALTER TABLE later ADD PRIMARY KEY (code); CREATE INDEX ON later (n)";
    during_upgrade_of(&[CODE, keyed], async |_, node| {
        let query = "SELECT code, n, (SELECT n + code), count(*) FROM later GROUP BY code";
        assert_eq!(node.connect().await.ask(query).await, "14|2|16|1, SELECT 1");
        assert_eq!(node.engine.tables_to_upgrade(), 2);
    });
}

#[test]
fn a_trigger_sees_the_present_generated_value_of_an_old_row() {
    let triggers = "CREATE TABLE seen (code int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF TG_LEVEL = 'ROW' THEN INSERT INTO seen VALUES (OLD.code);
            ELSE INSERT INTO seen SELECT code FROM gone; END IF;
            RETURN OLD; END $$;
        CREATE TRIGGER a BEFORE UPDATE OR DELETE ON form FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER b AFTER UPDATE OR DELETE ON form FOR EACH ROW WHEN (OLD.code > 0) EXECUTE FUNCTION note();
        CREATE TRIGGER c AFTER DELETE ON form REFERENCING OLD TABLE gone EXECUTE FUNCTION note()";
    during_upgrade_of(&[CODE, "CREATE INDEX ON form (n)", triggers], async |_, node| {
        let mut session = node.connect().await;
        let update = format!("UPDATE form SET n = n WHERE n = {ROWS}");
        session.run(&format!("{update}; DELETE FROM form WHERE n = {ROWS} - 1")).await;
        let seen = format!("SELECT {ROWS} - code FROM seen ORDER BY 1");
        assert_eq!(session.ask(&seen).await, "0, 0, 1, 1, 1, SELECT 5");
    });
}
