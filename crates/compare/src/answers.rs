//! Runs generated episodes on both servers, and compares every answer.

use std::cell::{Cell, RefCell};

use anyhow::ensure;
use futures::future::{join, try_join, try_join_all};

use crate::client::{Answer, Connection, Trial};
use crate::differences::Differences;
use crate::generate::{episode, schema_of};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    /// Start no more episodes after this many statements. Each has its own seed and schema, and a few hundred.
    #[arg(long, default_value_t = 100_000)]
    statements: u64,
    /// How many episodes run at once.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
    /// Show this many differences of each kind, the shortest first.
    #[arg(long, default_value_t = 5)]
    show: usize,
    /// Leave each episode's schema behind.
    #[arg(long)]
    keep: bool,
}

#[derive(Default)]
struct Tally {
    statements: u64,
    with_rows: u64,
    errors: u64,
    differences: Differences,
}

async fn run_episode(options: &Options, seed: u64, tally: &RefCell<Tally>) -> anyhow::Result<()> {
    let schema = schema_of(seed);
    let open = |server| Connection::open(server, &schema);
    let (baton, postgres) =
        try_join(open(&options.trial.servers.baton), open(&options.trial.servers.postgres)).await?;
    for statement in episode(seed) {
        let (actual, expected) = join(baton.ask(&statement), postgres.ask(&statement)).await;
        let (actual, expected) =
            (actual.map_err(|error| error.context(format!("seed {seed}")))?, expected?);
        let mut tally = tally.borrow_mut();
        tally.statements += 1;
        match &expected {
            Answer::Success(success) => tally.with_rows += u64::from(success.count > 0),
            Answer::Error { .. } => tally.errors += 1,
        }
        if actual != expected {
            tally.differences.add(&format!("seed {seed}: {statement}"), &expected, &actual);
            if statement.changes_state {
                break;
            }
        }
    }
    if !options.keep {
        try_join(baton.close(&schema), postgres.close(&schema)).await?;
    }
    Ok(())
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (tally, next_seed) = (RefCell::new(Tally::default()), Cell::new(options.trial.seed));
    let job = async |_| {
        while tally.borrow().statements < options.statements {
            run_episode(options, next_seed.replace(next_seed.get() + 1), &tally).await?;
        }
        anyhow::Ok(())
    };
    let finished = try_join_all((0..options.jobs).map(job)).await;
    let Tally { statements, with_rows, errors, differences } = tally.into_inner();
    let differed = differences.print(options.show);
    let share = |count: u64| 100.0 * count as f64 / statements as f64;
    println!(
        "seeds {} to {}: {statements} statements, {:.1}% returned or changed rows, {:.1}% failed \
         in PostgreSQL, {differed} differed",
        options.trial.seed,
        next_seed.get() - 1,
        share(with_rows),
        share(errors),
    );
    finished?;
    ensure!(differed == 0, "the answers differ");
    ensure!(share(with_rows) >= 80.0, "too few statements returned or changed rows");
    Ok(())
}
