//! Generates two sessions that fight over a few rows, and compares their waits and answers.
//!
//! Each statement locks one row of a table at most, since the order in which it would lock several
//! is the planner's choice. With two sessions no wait has a rival, so PostgreSQL's outcome is certain.
//!
//! One difference that `docs/sql.md` states is kept out: a parent's key is not freed and taken again
//! while children are written. Another, [`KEYS_STAY_TAKEN`], is taught to PostgreSQL.

use std::cell::{Cell, RefCell};

use fastrand::Rng;
use futures::future::try_join_all;

use crate::client::{Trial, nodes};
use crate::schedule::{Pace, Schedule, Score, Stage, Step, judge};

/// `#` stands for a random key.
const STATEMENTS: &[&str] = &[
    "SELECT * FROM account",
    "SELECT * FROM entry",
    "SELECT * FROM account WHERE code = #",
    "SELECT * FROM account WHERE id = # FOR UPDATE",
    "SELECT * FROM account WHERE id = # FOR NO KEY UPDATE",
    "SELECT * FROM account WHERE id = # FOR SHARE",
    "SELECT * FROM account WHERE id = # FOR KEY SHARE",
    "SELECT * FROM account WHERE code = # FOR UPDATE NOWAIT",
    "SELECT * FROM account ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "UPDATE account SET balance = balance + # WHERE id = # RETURNING *",
    "UPDATE account SET balance = balance + # WHERE id = # RETURNING *",
    "UPDATE account SET balance = balance - 2 WHERE id = # AND balance > 1 RETURNING *",
    "UPDATE account SET balance = balance * 2 WHERE code = # RETURNING *",
    "UPDATE account SET balance = balance + 1 WHERE id + 0 = # RETURNING *",
    "UPDATE account SET balance = (SELECT sum(balance) FROM account) WHERE id = # RETURNING *",
    "UPDATE account SET id = # WHERE id = # RETURNING *",
    "UPDATE account SET id = id + 4 WHERE id = # RETURNING *",
    "UPDATE account SET code = # WHERE id = # RETURNING *",
    "DELETE FROM account WHERE id = # RETURNING *",
    "DELETE FROM account WHERE code = # RETURNING *",
    "INSERT INTO account VALUES (#, NULL, 7)",
    "INSERT INTO account VALUES (# + 4, #, 8)",
    "INSERT INTO account VALUES (#, NULL, 9) ON CONFLICT DO NOTHING RETURNING *",
    "INSERT INTO account VALUES (#, NULL, 1) ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1 RETURNING *",
    "INSERT INTO account VALUES (9, #, 1) ON CONFLICT (code) DO UPDATE SET balance = account.balance + 1 RETURNING *",
    "DELETE FROM account WHERE id = 3; INSERT INTO account VALUES (3, 3, 50)",
    "INSERT INTO entry VALUES (# + 1, #)",
    "UPDATE entry SET account = # WHERE id = # RETURNING *",
    "DELETE FROM entry WHERE id = # RETURNING *",
];

/// Left out at serializable, where each session must be one transaction that ends at its first error.
const CONTROLS: &[&str] = &[
    "SAVEPOINT point",
    "ROLLBACK TO point",
    "ROLLBACK TO point",
    "LOCK account IN MODE",
    "LOCK account IN MODE",
    "LOCK entry IN SHARE ROW EXCLUSIVE MODE",
    "SELECT pg_advisory_xact_lock(SEED)",
    "SELECT pg_try_advisory_xact_lock_shared(SEED)",
];

/// At repeatable read, a write that would leave two rows with one key in its snapshot gets `40001`.
/// Triggers fire in the order of their names, and these go before those of the foreign key.
const KEYS_STAY_TAKEN: &str = r#"
    CREATE FUNCTION keep_keys() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE key text; rows int;
    BEGIN
        FOREACH key IN ARRAY TG_ARGV LOOP
            EXECUTE format('SELECT count(*) FROM %s WHERE %s = $1.%2$s', TG_TABLE_NAME, key)
                INTO rows USING NEW;
            IF rows > 1 THEN RAISE serialization_failure; END IF;
        END LOOP;
        RETURN NULL;
    END $$;
    CREATE TRIGGER "A" AFTER INSERT OR UPDATE ON account FOR EACH ROW EXECUTE FUNCTION keep_keys(id, code);
    CREATE TRIGGER "A" AFTER INSERT OR UPDATE ON entry FOR EACH ROW EXECUTE FUNCTION keep_keys(id)"#;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    #[arg(long, default_value_t = 2000)]
    count: u64,
    /// How many races run at once. Every second job has both of its sessions on one node.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
}

fn race(seed: u64) -> Schedule {
    let mut random = Rng::with_seed(seed);
    let mut pick = |choices: &[&'static str]| choices[random.usize(..choices.len())];
    let level = pick(&["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]);
    let key = pick(&["PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"]);
    let action = pick(&[
        "",
        "ON DELETE CASCADE ON UPDATE CASCADE",
        "ON DELETE SET NULL",
        "INITIALLY DEFERRED",
    ]);
    // PostgreSQL 15 refuses a NOWAIT that would have to pass a waiter, and later versions don't.
    let mode = pick(&["SHARE MODE", "EXCLUSIVE MODE NOWAIT"]);
    let avoided =
        pick(&["INSERT INTO account", "INTO entry|UPDATE entry", "DELETE FROM account|SET id"]);
    let setup = format!(
        "CREATE TABLE account (id int {key}, code int UNIQUE, balance int);
         CREATE TABLE entry (id int PRIMARY KEY, account int REFERENCES account (id) {action});
         INSERT INTO account VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
         INSERT INTO entry VALUES (1, 1)"
    );
    let (is_serializable, begin) =
        (level == "SERIALIZABLE", format!("BEGIN ISOLATION LEVEL {level}"));
    let mut steps = Vec::new();
    let mut add = |session, sql: String| steps.push(Step { session, sql, pace: Pace::IfFree });
    for session in 0..2 {
        add(session, format!("SET deadlock_timeout = '1h'; {begin}"));
        if !is_serializable {
            add(session, "SAVEPOINT point".into());
        }
    }
    for _ in 0..random.usize(3..12) {
        let session = random.usize(..2);
        let form = match random.u32(..if is_serializable { 16 } else { 20 }) {
            0..16 => STATEMENTS[random.usize(..STATEMENTS.len())].into(),
            16..19 => CONTROLS[random.usize(..CONTROLS.len())]
                .replace("SEED", &seed.to_string())
                .replace("IN MODE", &format!("IN {mode}")),
            _ => format!("COMMIT; {begin}; SAVEPOINT point"),
        };
        let has = |parts: &str| parts.split('|').any(|part| form.contains(part));
        // What the first two give depends on the other's locks, so no serial order explains it.
        if is_serializable && has("NOWAIT|SKIP") || has(avoided) {
            continue;
        }
        let keyed = form.chars().map(|c| if c == '#' { random.char('1'..='4') } else { c });
        let sql = keyed.collect();
        add(session, sql);
    }
    let first = random.usize(..2);
    for (turn, session) in [first, 1 - first, first].into_iter().enumerate() {
        // An index must still agree with its table once the other session has committed.
        if turn == 1 {
            add(session, "SELECT * FROM account WHERE code > 0 UNION ALL TABLE account".into());
        }
        add(
            session,
            if is_serializable || random.u32(..5) > 0 { "COMMIT" } else { "ROLLBACK" }.into(),
        );
    }
    let name = format!("seed {seed}: id {key}, {action}");
    let postgres_setup = (level == "REPEATABLE READ").then_some(KEYS_STAY_TAKEN);
    Schedule { name, setup: vec![setup], postgres_setup, steps }
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (score, next) = (RefCell::new(Score::default()), Cell::new(options.trial.seed));
    let cluster = nodes(&options.trial.servers.baton);
    let job = async |job: usize| {
        let schema = format!("compare_races_{job}");
        let baton = Stage::new(&cluster[..cluster.len().min(1 + job % 2)], &schema, 2).await?;
        let postgres = Stage::new(&nodes(&options.trial.servers.postgres), &schema, 2).await?;
        while next.get() < options.trial.seeds(options.count).end {
            let verdict = judge(&race(next.replace(next.get() + 1)), &baton, &postgres).await?;
            score.borrow_mut().add(verdict);
        }
        baton.close().await?;
        postgres.close().await
    };
    try_join_all((0..options.jobs).map(job)).await?;
    score.into_inner().conclude(options.count, "races")
}
