//! Runs generated episodes on both servers, and compares every answer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use anyhow::ensure;
use futures::future::{join, try_join, try_join_all};

use crate::client::{Answer, Connection, Servers};
use crate::generate::episode;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// The first episode's seed. Each episode has its own schema and a few hundred statements.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Start no more episodes after this many statements.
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
    /// Reports, under the SQLSTATEs that the servers gave.
    differences: BTreeMap<String, Vec<String>>,
}

async fn run_episode(options: &Options, seed: u64, tally: &RefCell<Tally>) -> anyhow::Result<()> {
    let schema = format!("compare_{seed}");
    let open = |url| Connection::open(url, &schema);
    let (baton, postgres) =
        try_join(open(&options.servers.baton), open(&options.servers.postgres)).await?;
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
            let kind = format!("{} in PostgreSQL, {} in Baton", expected.state(), actual.state());
            tally.differences.entry(kind).or_default().push(format!(
                "seed {seed}: {statement}\n  PostgreSQL: {}\n  Baton:      {}\n",
                expected.contrast(&actual),
                actual.contrast(&expected)
            ));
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
    let (tally, next_seed) = (RefCell::new(Tally::default()), Cell::new(options.seed));
    let job = async |_| {
        while tally.borrow().statements < options.statements {
            run_episode(options, next_seed.replace(next_seed.get() + 1), &tally).await?;
        }
        anyhow::Ok(())
    };
    let finished = try_join_all((0..options.jobs).map(job)).await;
    let Tally { statements, with_rows, errors, mut differences } = tally.into_inner();
    for (kind, reports) in &mut differences {
        println!("== {} with {kind}\n", reports.len());
        reports.sort_by_key(String::len);
        reports.iter().take(options.show).for_each(|report| println!("{report}"));
    }
    let share = |count: u64| 100.0 * count as f64 / statements as f64;
    println!(
        "seeds {} to {}: {statements} statements, {:.1}% returned or changed rows, {:.1}% failed \
         in PostgreSQL, {} differed",
        options.seed,
        next_seed.get() - 1,
        share(with_rows),
        share(errors),
        differences.values().map(Vec::len).sum::<usize>()
    );
    finished?;
    ensure!(differences.is_empty(), "the answers differ");
    Ok(())
}
