//! A foreign key's checks and actions, beside transactions that move its children and parents.

use std::time::Duration;

use baton_host::sleep;

use super::near_and_far;
use crate::harness::{Cluster, Connection, pipeline, query};

const FAMILY: &str = "CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE);
                      CREATE TABLE child (id int PRIMARY KEY, parent int, state text);
                      INSERT INTO parent VALUES (1, 1), (2, 2), (3, 3);
                      INSERT INTO child VALUES (1, 1, 'open'), (2, 2, 'open')";

async fn refer(session: &mut Connection, how: &str) {
    let add = format!("ADD CONSTRAINT link FOREIGN KEY (parent) REFERENCES parent {how}");
    session.run(&format!("ALTER TABLE child {add}")).await;
}

#[test]
fn a_child_whose_key_moves_is_not_left_behind() {
    for (action, expected) in [
        ("NO ACTION", "ERROR:  23503"),
        ("RESTRICT", "ERROR:  23503"),
        ("CASCADE", "DELETE 1, 2|2, SELECT 1"),
        ("SET NULL", "DELETE 1, 0|NULL, 2|2, SELECT 2"),
    ] {
        near_and_far(FAMILY, async move |[mut a, mut b, _]| {
            refer(&mut a, &format!("ON DELETE {action}")).await;
            a.run("BEGIN; UPDATE child SET id = 0 WHERE id = 1").await;
            b.start_waiting("DELETE FROM parent WHERE id = 1; SELECT id, parent FROM child").await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, expected, "{action}");
        });
    }
}

#[test]
fn above_read_committed_a_child_that_moves_or_goes_during_a_wait_fails_the_delete() {
    for change in ["UPDATE child SET id = 0 WHERE id = 1", "DELETE FROM child WHERE id = 1"] {
        near_and_far(FAMILY, async move |[mut a, mut b, _]| {
            refer(&mut a, "").await;
            a.run(&format!("BEGIN; {change}")).await;
            b.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
            b.start_waiting("DELETE FROM parent WHERE id = 1").await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "ERROR:  40001");
        });
    }
}

#[test]
fn a_cascade_finds_a_child_whose_index_entry_moves_behind_it() {
    near_and_far(FAMILY, async |[mut a, mut b, mut c]| {
        refer(&mut a, "ON DELETE CASCADE").await;
        a.run("CREATE INDEX ON child (parent, state)").await;
        a.run("INSERT INTO child SELECT n, 1, 'open' FROM generate_series(3, 1500) n").await;
        a.run("BEGIN; SELECT FROM child WHERE id = 1 FOR UPDATE").await;
        b.start_waiting("DELETE FROM parent WHERE id = 1").await;
        c.run("UPDATE child SET state = 'done' WHERE id = 1500").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "DELETE 1");
        assert_eq!(b.ask("SELECT id FROM child").await, "2, SELECT 1");
    });
}

#[test]
fn a_later_action_does_not_meet_the_old_entry_of_a_row_that_an_earlier_one_followed() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        refer(&mut a, "ON DELETE CASCADE").await;
        a.run("ALTER TABLE child ADD other int REFERENCES parent ON DELETE CASCADE").await;
        a.run("CREATE INDEX ON child (other, state); UPDATE child SET other = 3 WHERE id = 2")
            .await;
        a.run("BEGIN; UPDATE child SET state = 'done' WHERE id = 2").await;
        b.start_waiting("DELETE FROM parent").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "DELETE 3");
        assert_eq!(b.ask("TABLE child").await, "SELECT 0");
    });
}

#[test]
fn a_cascade_by_key_fails_on_a_child_that_is_newer_than_the_snapshot() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        a.run("CREATE TABLE twin (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE)").await;
        a.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE twin").await;
        b.run("INSERT INTO twin VALUES (3)").await;
        assert_eq!(a.ask("DELETE FROM parent WHERE id = 3").await, "ERROR:  40001");
    });
}

#[test]
fn a_cascade_that_waits_keeps_the_big_values_that_it_has_yet_to_read() {
    near_and_far(FAMILY, async |[mut a, mut b, mut c]| {
        refer(&mut a, "ON DELETE CASCADE").await;
        let rewrite =
            |with| format!("UPDATE child SET state = repeat('{with}', 9000) WHERE id = 2");
        c.run(&rewrite('x')).await;
        a.run("BEGIN; SELECT FROM child WHERE id = 1 FOR UPDATE").await;
        b.start_waiting("DELETE FROM parent WHERE id = 1").await;
        for with in ['y', 'z'] {
            c.run(&rewrite(with)).await;
            sleep(Duration::from_secs(2)).await;
        }
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "DELETE 1");
    });
}

#[test]
fn validation_finds_an_orphan_that_keeps_moving() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        a.run("INSERT INTO child SELECT n, 1, repeat('x', 1000) FROM generate_series(3, 1500) n")
            .await;
        a.run("INSERT INTO child VALUES (9999, 99)").await;
        refer(&mut a, "NOT VALID").await;
        for micros in (0..40).map(|step| 50 * step) {
            b.run("BEGIN; UPDATE child SET id = 0 WHERE id = 9999").await;
            a.send([query("ALTER TABLE child VALIDATE CONSTRAINT link")]);
            sleep(Duration::from_micros(micros)).await;
            b.run("COMMIT").await;
            assert_eq!(a.answer().await, "ERROR:  23503", "after {micros} microseconds");
            b.run("UPDATE child SET id = 9999 WHERE id = 0").await;
        }
    });
}

#[test]
fn a_check_follows_a_parent_whose_other_key_moves() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        refer(&mut a, "(code) INITIALLY DEFERRED").await;
        a.run("BEGIN; UPDATE parent SET id = 7 WHERE code = 3").await;
        b.start_waiting("INSERT INTO child VALUES (3, 3)").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "INSERT 0 1");
    });
}

#[test]
fn what_a_check_showed_under_a_savepoint_counts_as_read_at_serializable() {
    for (parent, shown, change) in [
        (1, "ERROR:  23503", "DELETE FROM child WHERE parent = 1"),
        (3, "DELETE 1", "INSERT INTO child VALUES (3, 3)"),
    ] {
        near_and_far(FAMILY, async move |[mut a, mut b, _]| {
            refer(&mut a, "; CREATE TABLE flag ()").await;
            a.run("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s").await;
            assert_eq!(a.ask(&format!("DELETE FROM parent WHERE id = {parent}")).await, shown);
            a.run("ROLLBACK TO s; INSERT INTO flag DEFAULT VALUES").await;
            b.run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE flag; {change}; COMMIT"))
                .await;
            assert_eq!(a.ask("COMMIT").await, "ERROR:  40001");
        });
    }
}

#[test]
fn a_check_that_keeps_its_locks_fails_no_serializable_commit() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        refer(&mut a, "").await;
        a.run("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM parent WHERE id = 3").await;
        b.run("UPDATE child SET state = 'done'").await;
        a.run("COMMIT").await;
    });
}

#[test]
fn an_action_runs_with_the_rights_of_the_childs_owner() {
    for (default, expected) in [
        ("setval('invoice', 2)", "ERROR:  42501"),
        ("length(set_config('role', 'app', false)) - 1", "ERROR:  42501"),
        ("length(current_user) - 1", "DELETE 1, 2|baton, SELECT 1"),
    ] {
        near_and_far(FAMILY, async move |[mut a, ..]| {
            a.run(&format!(
                "CREATE ROLE app; CREATE SEQUENCE invoice; ALTER TABLE child OWNER TO app;
                 ALTER TABLE child ALTER parent SET DEFAULT {default}"
            ))
            .await;
            refer(&mut a, "ON DELETE SET DEFAULT").await;
            let read = "SELECT parent, current_user FROM child WHERE id = 1";
            assert_eq!(a.ask(&format!("DELETE FROM parent WHERE id = 1; {read}")).await, expected);
            assert_eq!(a.ask("SELECT current_user").await, "baton, SELECT 1");
        });
    }
}

const REPLACE: &str = "BEGIN; DELETE FROM parent WHERE id = 3; INSERT INTO parent VALUES (3, 3)";

#[test]
fn a_child_that_waited_for_its_parent_does_not_take_a_new_one() {
    for how in ["", "(code)", "INITIALLY DEFERRED", "(code) INITIALLY DEFERRED"] {
        near_and_far(FAMILY, async move |[mut a, mut b, _]| {
            refer(&mut a, how).await;
            a.run(REPLACE).await;
            b.start_waiting("INSERT INTO child VALUES (3, 3)").await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "ERROR:  23503", "{how}");
            b.run("INSERT INTO child VALUES (3, 3)").await;
        });
    }
}

#[test]
fn a_child_that_waited_keeps_a_parent_that_is_newer_than_its_statement() {
    for how in ["", "(code)"] {
        near_and_far(FAMILY, async move |[mut a, mut b, mut c]| {
            refer(&mut a, how).await;
            a.run("BEGIN; SELECT FROM parent WHERE id = 1 FOR UPDATE").await;
            b.start_waiting("INSERT INTO child SELECT id + 2, id * id FROM child").await;
            c.run("INSERT INTO parent VALUES (4, 4)").await;
            c.run("BEGIN; SELECT FROM parent WHERE id = 4 FOR UPDATE").await;
            a.run("COMMIT").await;
            sleep(Duration::from_millis(200)).await;
            c.run("COMMIT").await;
            assert_eq!(b.answer().await, "INSERT 0 2", "{how}");
        });
    }
}

#[test]
fn a_statement_may_bring_a_parent_in_place_of_the_one_that_it_waited_for() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        a.run("ALTER TABLE parent ADD up int REFERENCES parent").await;
        a.run("BEGIN; DELETE FROM parent WHERE id = 3").await;
        b.start_waiting("INSERT INTO parent VALUES (4, 4, 3), (3, 3, NULL)").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "INSERT 0 2");
    });
}

#[test]
fn an_insert_that_waited_for_a_parent_in_its_own_table_does_not_take_a_new_one() {
    for how in ["", "(code)"] {
        near_and_far(FAMILY, async move |[mut a, mut b, _]| {
            a.run(&format!("ALTER TABLE parent ADD up int REFERENCES parent {how}")).await;
            a.run(REPLACE).await;
            b.start_waiting("INSERT INTO parent VALUES (4, 4, 3)").await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "ERROR:  23503", "it took the new parent");
            // A parent that stays is waited for, and then locked.
            a.run("BEGIN; SELECT FROM parent WHERE id = 3 FOR UPDATE").await;
            b.start_waiting("BEGIN; INSERT INTO parent VALUES (4, 4, 3)").await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "BEGIN, INSERT 0 1");
            a.start_waiting("DELETE FROM parent WHERE id = 3").await;
            b.run("COMMIT").await;
            assert_eq!(a.answer().await, "ERROR:  23503");
        });
    }
}

#[test]
fn a_pipeline_that_waited_briefly_for_a_pipeline_does_not_take_a_new_parent() {
    const ADOPT: &str = "INSERT INTO child VALUES (3, 3)";
    const REPLACE: [&str; 3] = [
        "DELETE FROM parent WHERE id = 3",
        "SELECT pg_sleep(0.03)",
        "INSERT INTO parent VALUES (3, 3)",
    ];
    // On another node, it would wait for the parent's leaf, and so outlast the replacement.
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut a, mut b) = (node.connect().await, node.connect().await);
        a.run(FAMILY).await;
        refer(&mut a, "").await;
        a.exchange(pipeline(&REPLACE)).await;
        b.exchange(pipeline(&[ADOPT, "DELETE FROM child WHERE id = 3"])).await;
        a.send(pipeline(&REPLACE));
        sleep(Duration::from_millis(10)).await;
        b.send(pipeline(&[ADOPT]));
        assert_eq!(b.answer().await, "ERROR:  23503");
    });
}

#[test]
fn a_statement_that_outlasts_its_parents_replacement_takes_the_new_one() {
    for how in ["", "(code)"] {
        for (load, expected) in [
            ("UPDATE child SET parent = 3", "UPDATE 2"),
            (
                "INSERT INTO child SELECT n, 3 FROM generate_series(3, 4) n
                 WHERE n = 3 OR pg_sleep(1)::text = ''",
                "INSERT 0 2",
            ),
        ] {
            near_and_far(FAMILY, async move |[mut a, mut b, _]| {
                refer(&mut a, how).await;
                a.run(&format!("{REPLACE}; UPDATE child SET state = 'held' WHERE id = 2")).await;
                b.start_waiting(load).await;
                a.run("COMMIT").await;
                assert_eq!(b.answer().await, expected, "{how}");
            });
        }
    }
}

#[test]
fn a_change_that_no_foreign_key_depends_on_leaves_the_children_unlocked() {
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        refer(&mut a, "").await;
        a.run("ALTER TABLE parent ADD note int; CREATE INDEX by_note ON parent (note)").await;
        a.run("CREATE INDEX again ON parent (note); CREATE INDEX last ON parent (note)").await;
        a.run("SET lock_timeout = '1s'").await;
        b.run("BEGIN; LOCK child").await;
        for change in [
            "ALTER TABLE parent ALTER note TYPE text",
            "ALTER TABLE parent ALTER code TYPE bigint",
            "DROP INDEX by_note",
            "ALTER TABLE parent DROP CONSTRAINT parent_code_key",
            "DROP INDEX CONCURRENTLY again",
            "ALTER TABLE parent DROP note",
        ] {
            a.run(change).await;
        }
        // The key is locked before the rewrite, which would divide by zero.
        let retype = "ALTER TABLE parent ALTER id TYPE bigint USING id / (id - 1)";
        assert_eq!(a.ask(retype).await, "ERROR:  55P03");
    });
}

/// Past 10,000 queued checks, a statement waits for a locked parent at once.
#[test]
fn a_long_queue_of_checks_leaves_no_orphan() {
    const LOAD: &str =
        "INSERT INTO child SELECT n, CASE n WHEN 10100 THEN 3 END, NULL, least(n + 1, 10100)
                        FROM generate_series(3, 10100) n";
    near_and_far(FAMILY, async |[mut a, mut b, _]| {
        refer(&mut a, "").await;
        a.run("ALTER TABLE child ADD next int REFERENCES child").await;
        a.run("BEGIN; DELETE FROM parent WHERE id = 3").await;
        b.start_waiting(LOAD).await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "ERROR:  23503");
        a.run("INSERT INTO parent VALUES (3, 3)").await;
        assert_eq!(b.ask(&LOAD.replace("n + 1, 10100", "n + 1, 10101")).await, "ERROR:  23503");
        assert_eq!(b.ask(LOAD).await, "INSERT 0 10098");
    });
}
