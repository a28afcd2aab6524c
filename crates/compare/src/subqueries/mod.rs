//! Compares how often nested subqueries run, and what a re-check makes of them.
//!
//! A statement shows its subquery's runs by which rows share a draw from a sequence, or by which
//! rows it changes, since a second run of a locking subquery passes over those already changed.
//! Another kind of statement waits for a row that a second session changes.

mod nest;

use std::cell::{Cell, RefCell};

use fastrand::Rng;
use futures::future::try_join_all;

use crate::client::{Trial, nodes};
use crate::schedule::{Pace, Schedule, Score, Stage, Step, Verdict, judge};
use nest::{Core, Nest, Scope};

/// Statements that share one set of tables.
const BATCH: u64 = 100;

const SETUP: &str = "
    CREATE SEQUENCE draw;
    CREATE TABLE account (id text PRIMARY KEY, job int, team int, val int, d bigint);
    CREATE TABLE job (id text PRIMARY KEY, job int UNIQUE, team int, val int, d bigint);
    CREATE TABLE team (id text PRIMARY KEY, job int, team int, val int, d bigint);
    INSERT INTO account SELECT n, n, n % 3, 100 FROM generate_series(1, 3) n;
    INSERT INTO job SELECT n, n, n % 3, 12 * n FROM generate_series(1, 8) n;
    INSERT INTO team SELECT n, n, n % 3, 30 * n FROM generate_series(1, 3) n";

/// These keep PostgreSQL from the plans that use a volatile subquery's rows twice, or run it twice,
/// only because that seems cheaper.
const PLANNER_OPTIONS: &str =
    "-c enable_memoize=off -c enable_hashagg=off -c enable_nestloop=off -c work_mem=1GB -c jit=off";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    /// How many statements run at once.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
}

/// Labels each row with the first one that has the same draw.
fn drawing(nest: &mut Nest, depth: usize) -> String {
    let query = nest.query(depth + 1, &Scope::default());
    format!(
        "WITH q AS MATERIALIZED ({query}) SELECT id, job, team, val, min(id) OVER (PARTITION BY d) FROM q"
    )
}

fn claiming(nest: &mut Nest, depth: usize) -> String {
    let (verb, others) =
        nest.pick(&[("DELETE FROM job", "USING"), ("UPDATE job SET val = 0", "FROM")]);
    let rows = if nest.one_in(3) {
        let query = nest.query(depth + 1, &Scope { must_run_once: true, ..Scope::default() });
        format!("{others} ({query}) s WHERE s.job = job.job")
    } else {
        let runs_once = nest.random.bool();
        format!("WHERE {}", nest.membership(depth, runs_once, "job", "s"))
    };
    format!("{verb} {rows} RETURNING job.id")
}

fn waiting(nest: &mut Nest, depth: usize) -> String {
    let debit = "UPDATE account a SET val = a.val - 70";
    match nest.random.u32(..6) {
        0 => {
            let runs_once = nest.random.bool();
            format!(
                "{debit} WHERE {} RETURNING a.id, a.val",
                nest.membership(depth, runs_once, "a", "s")
            )
        }
        1 => {
            let query = nest.query(depth, &Scope::default());
            format!(
                "{debit} FROM ({query}) s WHERE s.team = a.team AND s.val < a.val RETURNING a.id, a.val"
            )
        }
        _ => {
            // A sorted subquery locks its own rows, which an inner join may or may not get to read.
            let (accounts, join) = nest.pick(&[
                ("account", "JOIN"),
                ("account", "LEFT JOIN"),
                ("(TABLE account)", "JOIN"),
                ("(TABLE account ORDER BY id)", "LEFT JOIN"),
            ]);
            let query =
                nest.query(depth, &Scope { must_name: false, ..Scope::for_each_row_of("a") });
            let on = nest.pick(&["true", "true", "s.team = a.team", "s.val < a.val"]);
            let guard = nest.pick(&[
                "true",
                "true",
                "coalesce(s.val, a.val) >= 0",
                "s.id IS NULL OR a.val > 50",
            ]);
            format!(
                "SELECT a.id, a.val, s.id, s.val FROM {accounts} a {join} LATERAL ({query}) s ON {on} \
                 WHERE {guard} FOR UPDATE OF a"
            )
        }
    }
}

/// They leave the tables as they found them.
fn steps(seed: u64) -> Vec<Step> {
    let mut random = Rng::with_seed(seed);
    let (kind, depth) = (random.u32(..3), random.usize(..4));
    let core = [Core::Locks, Core::Draws, Core::Reads][random.usize(..3)];
    let change = random.choice(["val = 40", "val = 160", "team = 1", "team = 0, val = 20"]);
    let (statement, change) = match kind {
        0 => (drawing(&mut Nest::new(random, true, Core::Draws), depth), None),
        1 => (claiming(&mut Nest::new(random, true, Core::Locks), depth), None),
        _ => (waiting(&mut Nest::new(random, false, core), depth), change),
    };
    let run = match statement.contains("$1") {
        true => format!("DEALLOCATE ALL; PREPARE it (int) AS {statement}; EXECUTE it (1)"),
        false => statement,
    };
    let mut steps = vec![(0, format!("BEGIN; {run}")), (0, "ROLLBACK".into())];
    if let Some(change) = change {
        steps.insert(0, (1, format!("BEGIN; UPDATE account SET {change} WHERE id = '2'")));
        steps.insert(2, (1, "COMMIT".into()));
        steps.push((1, "UPDATE account SET team = 2, val = 100 WHERE id = '2'".into()));
    }
    steps.into_iter().map(|(session, sql)| Step { session, sql, pace: Pace::InTurn }).collect()
}

fn schedule(seeds: std::ops::Range<u64>) -> Schedule {
    let (name, setup) = (format!("seed {}", seeds.start), vec![SETUP.into()]);
    Schedule { name, setup, postgres_setup: None, steps: seeds.flat_map(steps).collect() }
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (score, next) = (RefCell::new(Score::default()), Cell::new(options.trial.seed));
    let (end, mut server) =
        (options.trial.seeds(options.count).end, options.trial.servers.postgres.clone());
    server.options(PLANNER_OPTIONS);
    let job = async |job: usize| {
        let schema = format!("compare_subqueries_{job}");
        let baton = Stage::new(&nodes(&options.trial.servers.baton), &schema, 2).await?;
        let postgres = Stage::new(std::slice::from_ref(&server), &schema, 2).await?;
        while next.get() < end {
            let seeds = next.replace(end.min(next.get() + BATCH))..next.get();
            let verdict = judge(&schedule(seeds.clone()), &baton, &postgres).await?;
            if matches!(verdict, Verdict::Same) {
                seeds.for_each(|_| score.borrow_mut().add(Verdict::Same));
                continue;
            }
            // Each is played again alone, so that a report holds just the one that differs.
            let mut is_found = false;
            for seed in seeds {
                let alone = judge(&schedule(seed..seed + 1), &baton, &postgres).await?;
                is_found |= !matches!(alone, Verdict::Same);
                score.borrow_mut().add(alone);
            }
            if !is_found {
                score.borrow_mut().add(verdict);
            }
        }
        baton.close().await?;
        postgres.close().await
    };
    try_join_all((0..options.jobs).map(job)).await?;
    score.into_inner().conclude(options.count, "statements")
}
