//! Additions to rows whose cells lack their fields: rows in overflow, and rows older than their columns.

use super::*;

const READ: &str = "SELECT a, b, c, tag, md5(pad) FROM wide WHERE id = 1";

async fn create(stage: &mut Stage, len: usize) {
    let schema = format!(
        "CREATE TABLE wide (id int PRIMARY KEY, a bigint, pad text, b bigint);
        INSERT INTO wide SELECT 1, 0, left(string_agg(md5(g::text), ''), {len}), 0
            FROM generate_series(1, 999) g;
        ALTER TABLE wide ADD between_them text DEFAULT 'kept', ADD c bigint DEFAULT 0, ADD tag text DEFAULT '';
        ALTER TABLE wide ALTER a SET (reservable), ALTER b SET (reservable), ALTER c SET (reservable)"
    );
    stage.keeper.run(&schema).await;
}

async fn connect(stage: &Stage, node: usize) -> Connection {
    let mut session = stage.nodes[node % 2].connect().await;
    session.run("SET lock_timeout = '2s'").await;
    session
}

#[test]
fn such_rows_take_additions_side_by_side_and_every_reader_sees_the_right_row() {
    for (seed, len) in (1..).zip([10, 1970, 2100, 9000, 30_000]) {
        baton_simhost::run(seed, async move {
            let below = |bound: usize| baton_host::random_u64() as usize % bound;
            let mut stage = Stage::new().await;
            create(&mut stage, len).await;
            // The model takes the same updates under its lock.
            stage.keeper.run("CREATE TABLE model AS TABLE wide").await;
            let mut sessions =
                [connect(&stage, 0).await, connect(&stage, 1).await, connect(&stage, 0).await];
            let (mut old, on_model) =
                (connect(&stage, 1).await, |sql: &str| sql.replace("wide", "model"));
            for _ in 0..30 {
                let mut done = [const { Vec::new() }; 3];
                for at in [0, 1, 2, below(3), below(3), below(3)] {
                    let (column, amount) = (["a", "b", "c"][below(3)], below(1 << below(40)));
                    let tag = if at == 0 {
                        format!(", tag = '{}'", "t".repeat(below(40)))
                    } else {
                        String::new()
                    };
                    let add = format!(
                        "UPDATE wide SET {column} = {column} + {amount}{tag} WHERE id = 1;"
                    );
                    sessions[at].run(&format!("BEGIN; SAVEPOINT s; {add}")).await;
                    done[at].push(add);
                }
                let (first, mut seen) = (below(3), String::new());
                for turn in 0..3 {
                    let at = (first + turn) % 3;
                    if turn == 2 && below(3) == 0 {
                        let edit =
                            "UPDATE wide SET pad = overlay(pad PLACING a::text FROM 7 FOR 9);";
                        sessions[at].run(edit).await;
                        *done[at].last_mut().unwrap() += edit;
                    }
                    if below(3) == 0 {
                        sessions[at].run("ROLLBACK TO s").await;
                        done[at].pop();
                    }
                    stage.keeper.run(&on_model(&done[at].concat())).await;
                    let expected = stage.keeper.ask(&on_model(READ)).await;
                    assert_eq!(sessions[at].ask(READ).await, expected);
                    sessions[at].run("COMMIT").await;
                    assert_eq!(stage.keeper.ask(&format!("{READ} FOR KEY SHARE")).await, expected);
                    if turn == 0 {
                        old.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}")).await;
                        seen = expected;
                    }
                }
                assert_eq!(old.ask(READ).await, seen);
                old.run("COMMIT").await;
                sleep(Duration::from_millis(below(300) as u64)).await;
            }
            assert_eq!(stage.keeper.ask("TABLE wide").await, stage.keeper.ask("TABLE model").await);
        });
    }
}

#[test]
fn a_column_that_is_rolled_back_leaves_nothing_in_the_row() {
    catches("row-takes-an-uncommitted-default", async |mut stage| {
        let undone = "BEGIN; ALTER TABLE account ADD bonus int DEFAULT 5;
            ALTER TABLE account ALTER bonus SET (reservable);
            UPDATE account SET bonus = bonus + 1 WHERE id = 1; ROLLBACK";
        stage.keeper.run(undone).await;
        stage.keeper.run("ALTER TABLE account ADD bonus int DEFAULT 9").await;
        assert_eq!(stage.keeper.ask("SELECT later, bonus FROM account").await, "7|9, SELECT 1");
    });
}

#[test]
fn an_old_row_takes_additions_past_long_defaults_and_after_other_ddl() {
    for (memo, terms, ddl) in [
        (3000, 1400, ""),
        (0, 9000, ""),
        (0, 0, "CREATE TEMP TABLE batch ()"),
        (0, 0, "COMMENT ON TABLE old IS 'old'"),
    ] {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            let schema = format!(
                "CREATE TABLE old (id int PRIMARY KEY, memo text);
                INSERT INTO old VALUES (1, repeat('x', {memo}));
                ALTER TABLE old ADD terms text DEFAULT repeat('t', {terms}),
                    ADD tag text DEFAULT repeat('g', 20), ADD held bigint DEFAULT 0;
                ALTER TABLE old ALTER held SET (reservable)"
            );
            stage.keeper.run(&schema).await;
            let (mut first, mut second) = (connect(&stage, 0).await, connect(&stage, 1).await);
            first.run(&format!("BEGIN; {ddl}; UPDATE old SET held = held + 1 WHERE id = 1")).await;
            let read = "SELECT length(terms), length(tag), held FROM old";
            assert_eq!(second.ask(read).await, format!("{terms}|20|0, SELECT 1"));
            second.run("UPDATE old SET held = held + 1, tag = 'new' WHERE id = 1").await;
            first.run("COMMIT; ANALYZE old").await;
            for change in ["", "CREATE INDEX ON old (md5(terms))", "VACUUM FULL old"] {
                second.run(change).await;
                assert_eq!(second.ask(read).await, format!("{terms}|3|2, SELECT 1"));
            }
        });
    }
}

#[test]
fn a_drop_of_a_column_that_is_rolled_back_leaves_its_default() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        create(&mut stage, 10).await;
        let undone = "BEGIN; ALTER TABLE wide DROP between_them;
            UPDATE wide SET c = c + 1 WHERE id = 1; ROLLBACK";
        stage.keeper.run(undone).await;
        assert_eq!(stage.keeper.ask("SELECT between_them, c FROM wide").await, "kept|0, SELECT 1");
    });
}
