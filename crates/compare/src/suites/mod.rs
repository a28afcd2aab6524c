//! Runs other projects' test suites, which are not part of this repository, beside PostgreSQL: first
//! with every session on one node, and then with the sessions dealt out to all nodes.

mod hermitage;
mod isolation;
mod logic;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use itertools::Itertools;
use tokio_postgres::Config;

use crate::client::{Servers, nodes};
use crate::schedule::{Schedule, Score, Stage, judge};

const SCHEMA: &str = "compare_suites";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// Files, or folders of them: Hermitage's `postgres.md`, PostgreSQL's isolation `.spec` files,
    /// and sqllogictest's `.test` files.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
}

fn files(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let entries: Vec<_> = path.read_dir()?.map_ok(|entry| entry.path()).try_collect()?;
    entries.iter().sorted().map(|entry| files(entry)).flatten_ok().collect()
}

/// Says how the schedules went, and how many failed.
async fn play(
    schedules: &[Schedule],
    baton: &[Config],
    postgres: &Config,
) -> anyhow::Result<(String, usize)> {
    let steps = schedules.iter().flat_map(|schedule| &schedule.steps);
    let sessions = steps.map(|step| step.session + 1).max().context("the file has no steps")?;
    let baton = Stage::new(baton, SCHEMA, sessions).await?;
    let postgres = Stage::new(&nodes(postgres), SCHEMA, sessions).await?;
    let mut score = Score::default();
    for schedule in schedules {
        score.add(judge(schedule, &baton, &postgres).await?);
    }
    baton.close().await?;
    postgres.close().await?;
    Ok((score.to_string(), score.different))
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (cluster, postgres) = (nodes(&options.servers.baton), &options.servers.postgres);
    let paths: Vec<_> = options.paths.iter().map(|path| files(path)).flatten_ok().try_collect()?;
    let (mut ran, mut failed) = (0, 0);
    for baton in [1, cluster.len()].into_iter().dedup().map(|count| &cluster[..count]) {
        for path in &paths {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let text = std::fs::read_to_string(path).with_context(|| name.to_string())?;
            let (summary, failures) = match name.rsplit('.').next() {
                Some("spec") => play(&isolation::read(&name, &text)?, baton, postgres).await?,
                Some("test") => logic::run(&text, baton, postgres).await?,
                _ if name == "postgres.md" => {
                    play(&hermitage::read(&text), baton, postgres).await?
                }
                _ => continue,
            };
            println!("{name} on {} of {} nodes: {summary}", baton.len(), cluster.len());
            (ran, failed) = (ran + 1, failed + failures);
        }
    }
    ensure!(ran > 0, "none of the files is of a known suite");
    ensure!(failed == 0, "{failed} cases failed");
    Ok(())
}
