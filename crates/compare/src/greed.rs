//! Sends each statement of `greed.txt` from one session and then from many at once, and then fills
//! the node with prepared statements. Each must be answered, with an error or not, while a
//! bystander's small transactions all succeed.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use tokio_postgres::Config;

use crate::client::{Connection, nodes};

const SCHEMA: &str = "compare_greed";
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Options {
    /// The URL of a Baton node, in a cluster that holds nothing of value.
    #[arg(long)]
    baton: Config,
    #[arg(long, default_value_t = 24)]
    sessions: usize,
    /// The statement timeout, in milliseconds.
    #[arg(long, default_value_t = 3000)]
    timeout: u32,
    /// Send only the statements that contain this.
    #[arg(long, default_value = "")]
    only: String,
}

fn expand(line: &str) -> String {
    let list = line.split_once('{').and_then(|(before, rest)| {
        let (count, rest) = rest.split_once(' ')?;
        Some((before, count.parse::<usize>().ok()?, rest.split_once('}')?))
    });
    let Some((before, count, (item, after))) = list else { return line.into() };
    let items = (1..=count).map(|number| item.replace('#', &number.to_string())).join(",");
    [before, &items, after].concat()
}

/// Gives the first error's SQLSTATE. Rows are thrown away as they come.
pub async fn send(
    node: &Config,
    schema: &str,
    timeout: u32,
    statements: &[String],
) -> anyhow::Result<String> {
    let connection = Connection::join(node, schema).await?;
    connection.must(&format!("SET statement_timeout = {timeout}")).await?;
    for sql in statements {
        let answer = async {
            match sql.starts_with("COPY") {
                true => connection.0.copy_out(sql).await?.try_for_each(async |_| Ok(())).await,
                false => {
                    connection.0.simple_query_raw(sql).await?.try_for_each(async |_| Ok(())).await
                }
            }
        };
        let Err(error) = tokio::time::timeout(PATIENCE, answer).await.context("no answer")? else {
            continue;
        };
        match error.code().map(|code| code.code()) {
            Some(state) if !state.starts_with("XX") => return Ok(state.into()),
            _ => bail!(error),
        }
    }
    Ok("success".into())
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let node = &nodes(&options.baton)[0];
    let bystander = Connection::open(node, SCHEMA).await?;
    let tables = "CREATE TABLE counter AS SELECT 0 AS n;
        CREATE TABLE wide AS SELECT 0 AS kind, repeat('a', 8000000) AS body FROM generate_series(1, 60);
        CREATE INDEX ON wide (kind)";
    bystander.must(tables).await?;
    let lines = include_str!("greed.txt").lines();
    let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    let hoard = (0..20_000).map(|number| expand(&format!("PREPARE p{number} AS SELECT {{100 1}}")));
    let cases = lines.map(|line| (line, vec![expand(line)])).chain([("PREPARE", hoard.collect())]);
    let (is_done, worst) = (Cell::new(false), Cell::new(Duration::ZERO));
    let greedy = async {
        for (line, statements) in cases.filter(|case| case.0.contains(&options.only)) {
            let (start, mut states) = (Instant::now(), Vec::new());
            for sessions in [1, options.sessions] {
                let all = (0..sessions).map(|_| send(node, SCHEMA, options.timeout, &statements));
                states.extend(try_join_all(all).await.context(line)?);
            }
            let (states, took) = (states.iter().sorted().dedup().join(" "), start.elapsed());
            println!("{states} in {took:.1?}, bystander {:.1?}: {line:.60}", worst.take());
        }
        is_done.set(true);
        anyhow::Ok(())
    };
    let modest = async {
        while !is_done.get() {
            let start = Instant::now();
            bystander.must("UPDATE counter SET n = n + 1").await?;
            worst.set(worst.get().max(start.elapsed()));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    };
    try_join(greedy, modest).await?;
    bystander.close(SCHEMA).await
}
