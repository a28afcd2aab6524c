//! Times each statement of `timing.txt` on both servers, from one connection, prepared.
//!
//! The servers take turns, run by run, so that other load on the machine falls on both alike.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio_postgres::Config;

use crate::client::{Connection, Servers, Untyped};

const SCHEMA: &str = "compare_timing";
/// Enough for a median, and few enough to stay below the limit on a table's columns.
const MOST_RUNS: usize = 700;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// The sizes to try, in accounts. There are twice as many entries.
    #[arg(long, value_delimiter = ',', default_value = "1000,500000")]
    rows: Vec<u32>,
    /// Time only the statements whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
}

async fn load(server: &Config, rows: u32) -> anyhow::Result<Connection> {
    let connection = Connection::open(server, SCHEMA).await?;
    let script = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, branch int, email text, balance numeric(14, 2), details jsonb);
         CREATE TABLE entries (id int PRIMARY KEY, account int, amount numeric(14, 2), at timestamptz);
         CREATE TABLE events (id bigserial PRIMARY KEY, account int, note text);
         CREATE TABLE jobs (id bigserial PRIMARY KEY, account int);
         INSERT INTO accounts SELECT n, n % 100, 'user' || n || '@example.com', n::bigint * 7919 % 100000 / 100.0,
             jsonb_build_object('tier', n % 3, 'open', true) FROM generate_series(1, {rows}) n;
         INSERT INTO entries SELECT n, n::bigint * 48271 % ({rows} - 3) + 1, n % 10000 / 100.0,
             timestamptz '2024-01-01' + n * interval '20 seconds' FROM generate_series(1, 2 * {rows}) n;
         CREATE UNIQUE INDEX ON accounts (email);
         CREATE INDEX ON entries (account, at);
         ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts;
         CREATE VIEW statements AS SELECT e.account, a.email, e.amount FROM entries e JOIN accounts a ON a.id = e.account;
         VACUUM ANALYZE accounts;
         VACUUM ANALYZE entries"
    );
    for command in script.split(';') {
        connection.0.batch_execute(command).await.context(command.to_owned())?;
    }
    Ok(connection)
}

/// One server's prepared statements for a line, and how long each run of them took.
struct Contender<'a> {
    connection: &'a Connection,
    statements: Vec<tokio_postgres::Statement>,
    times: Vec<Duration>,
}

impl Contender<'_> {
    async fn run(&mut self, values: &[String; 2]) -> anyhow::Result<()> {
        let start = Instant::now();
        for statement in &self.statements {
            let values = values[..statement.params().len()].iter().map(|value| Untyped(value));
            let rows = self.connection.0.query_raw(statement, values).await?;
            rows.try_for_each(async |_| Ok(())).await?;
        }
        self.times.push(start.elapsed());
        Ok(())
    }

    fn median_micros(&mut self) -> f64 {
        self.times.sort();
        self.times[self.times.len() / 2].as_secs_f64() * 1e6
    }
}

/// The median microseconds on each server.
async fn time(
    connections: &[Connection],
    sql: &str,
    rows: u32,
    fresh: &mut u32,
) -> anyhow::Result<Vec<f64>> {
    let mut contenders = Vec::new();
    for connection in connections {
        let statements = try_join_all(sql.split(';').map(|sql| connection.0.prepare(sql))).await?;
        contenders.push(Contender { connection, statements, times: Vec::new() });
    }
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    for run in 0..MOST_RUNS {
        if run >= 3 && start.elapsed() > Duration::from_secs(1) {
            break;
        }
        *fresh += 1;
        let values = [random.u32(1..=rows), *fresh].map(|value| value.to_string());
        for contender in &mut contenders {
            contender.run(&values).await?;
        }
    }
    Ok(contenders.iter_mut().map(Contender::median_micros).collect())
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let lines = include_str!("timing.txt")
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with('#'));
    let lines: Vec<Vec<_>> = lines.map(|line| line.splitn(3, " | ").collect()).collect();
    for &rows in &options.rows {
        let servers = [&options.servers.baton, &options.servers.postgres];
        let connections = try_join_all(servers.map(|server| load(server, rows))).await?;
        println!(
            "\n| {rows} accounts | Kind | Baton, µs | PostgreSQL, µs | Ratio |\n| --- | --- | --: | --: | --: |"
        );
        let mut fresh = 2 * rows;
        for line in lines.iter().filter(|line| line[1].contains(&options.only)) {
            let (kind, name, sql) = (line[0], line[1], line[2]);
            let micros = time(&connections, sql, rows, &mut fresh).await.context(name)?;
            println!(
                "| {name} | {kind} | {:.0} | {:.0} | {:.2} |",
                micros[0],
                micros[1],
                micros[0] / micros[1]
            );
        }
        try_join_all(connections.into_iter().map(|connection| connection.close(SCHEMA))).await?;
    }
    Ok(())
}
