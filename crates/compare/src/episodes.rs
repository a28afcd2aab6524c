//! Draws a schema and statements from a grammar, runs them on both servers, and compares the answer
//! and the whole state after each, and at the end the notifications that the session has heard.

use anyhow::ensure;
use fastrand::Rng;

use crate::client::{Answer, Servers};
use crate::differences::Differences;
use crate::forms::Gaps;
use crate::terminal::{Terminal, Transaction};

const SETTINGS: &str = "-c search_path=compare_code";
const BY_INDEX: &str = "-c enable_seqscan=off -c enable_bitmapscan=off";
const CLEAR: &str =
    "ROLLBACK; RESET ROLE; DEALLOCATE ALL; DROP SCHEMA IF EXISTS compare_code CASCADE";
const STATEMENTS_PER_SEED: usize = 40;

pub struct Grammar {
    pub schema: &'static str,
    /// One to six of these follow the schema. `#` is the number of each.
    pub extra: &'static str,
    pub statements: &'static [&'static str],
    /// For `COPY ... FROM STDIN`.
    pub file: &'static str,
    /// Queries for the state. The first takes the lines that functions and triggers have logged.
    pub state: &'static [&'static str],
    /// How many of those a seed must give on average.
    pub least_logged: u64,
    pub gaps: Gaps,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seeds to run. Each has its own schema.
    #[arg(long, default_value_t = 200)]
    count: u64,
}

struct Comparison {
    baton: Terminal,
    postgres: Terminal,
    differences: Differences,
    /// The lines that functions and triggers have logged.
    logged: u64,
}

impl Comparison {
    /// The answer, unless the servers disagree.
    async fn ask(
        &mut self,
        history: &str,
        sql: &str,
        file: &str,
    ) -> anyhow::Result<Option<Answer>> {
        let (expected, actual) =
            tokio::try_join!(self.postgres.ask(sql, file), self.baton.ask(sql, file))?;
        if expected != actual {
            self.differences.add(&format!("{history}\n{sql};"), &expected, &actual);
        }
        Ok((expected == actual).then_some(actual))
    }

    /// It ends at the first difference.
    async fn episode(&mut self, grammar: &Grammar, seed: u64) -> anyhow::Result<()> {
        let random = &mut Rng::with_seed(seed);
        let mut fill = |forms: &[&str]| crate::forms::fill(random, forms, grammar.gaps);
        let mut history = format!(
            "-- seed {seed}\n{CLEAR}; CREATE SCHEMA compare_code; LISTEN compare_code;\n{};",
            fill(&[grammar.schema])
        );
        for number in 0..1 + seed % 6 {
            history += &format!("\n{};", fill(&[grammar.extra]).replace('#', &number.to_string()));
        }
        tokio::try_join!(self.postgres.must(&history), self.baton.must(&history))?;
        for _ in 0..STATEMENTS_PER_SEED {
            let sql = match self.postgres.transaction {
                Transaction::Failed => fill(&["ROLLBACK", "ROLLBACK TO s"]),
                _ => fill(grammar.statements),
            };
            if self.ask(&history, &sql, &fill(&[grammar.file])).await?.is_none() {
                return Ok(());
            }
            history += &format!("\n{sql};");
            let is_failed = self.postgres.transaction == Transaction::Failed;
            for &query in grammar.state.iter().filter(|_| !is_failed) {
                match self.ask(&history, query, "").await? {
                    None => return Ok(()),
                    Some(Answer::Success(log)) if query == grammar.state[0] => {
                        self.logged += log.count
                    }
                    Some(_) => {}
                }
            }
        }
        let (expected, actual) = tokio::try_join!(
            self.postgres.all_heard("compare_code"),
            self.baton.all_heard("compare_code")
        )?;
        if expected != actual {
            self.differences.add(&format!("{history}\n-- the notifications"), &expected, &actual);
        }
        Ok(())
    }
}

pub async fn run(grammar: &Grammar, options: &Options) -> anyhow::Result<()> {
    let mut comparison = Comparison {
        baton: Terminal::connect(&options.servers.baton, SETTINGS).await?,
        postgres: Terminal::connect(&options.servers.postgres, &format!("{SETTINGS} {BY_INDEX}"))
            .await?,
        differences: Differences::default(),
        logged: 0,
    };
    for seed in options.seed..options.seed + options.count {
        comparison.episode(grammar, seed).await?;
        // One that differed has ended early.
        tokio::try_join!(
            comparison.postgres.all_heard("compare_code"),
            comparison.baton.all_heard("compare_code")
        )?;
    }
    let Comparison { baton, postgres, differences, logged } = comparison;
    for mut server in [baton, postgres] {
        server.must(CLEAR).await?;
    }
    let differed = differences.print(2);
    println!(
        "{} seeds: {logged} calls were logged alike, and {differed} seeds differed",
        options.count
    );
    ensure!(differed == 0, "the servers disagree");
    ensure!(logged >= grammar.least_logged * options.count, "too few functions and triggers ran");
    Ok(())
}
