//! Makes views of an episode's queries, changes the names under them, and has `pg_dump` dump the
//! schema. Loaded into Baton and into PostgreSQL, every relation must give the rows that it gave.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use tokio_postgres::config::Host;

use crate::client::{Answer, Connection, Trial};
use crate::generate::{Statement, episode, schema_of};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    #[arg(long, default_value_t = 20)]
    count: u64,
    #[arg(long, default_value = "pg_dump")]
    pg_dump: PathBuf,
}

/// Views whose text means something else if it is loaded as it was written.
const AWKWARD: &[&str] = &[
    "SELECT 'note', 'ok'::mood, id FROM pair ORDER BY text LIMIT 1",
    "SELECT to_jsonb(q) FROM (SELECT 'note', id FROM pair) q",
    "SELECT id FROM $s.pair WHERE NOT EXISTS (SELECT FROM (SELECT 1 AS id) pair WHERE pair.id = $s.pair.id)",
    "SELECT a, c FROM (pair CROSS JOIN (SELECT 1) one) j (a, b, c)",
    "SELECT id, '2030-01-01' IN (day, moment) FROM pair",
    "SELECT '{pair,view_9}'::regclass[]::text",
];

const PAIR: &str = "CREATE TABLE pair (id int, unread int, text text, day date, moment timestamptz);
    INSERT INTO pair VALUES (1, 0, 'b', NULL, '2030-01-01'), (2, 0, 'a', NULL, '2030-01-01 00:00+00')";

/// Gives the statements that rename every table and column, and add a column to each table.
const UPHEAVAL: &str = "WITH mine AS (SELECT relname, attname, attnum FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relkind = 'r' AND relnamespace = current_schema::regnamespace AND attnum > 0 AND NOT attisdropped)
    SELECT sql FROM (
        SELECT 1, format('ALTER TABLE %I RENAME %I TO \"Was %s\"', relname, attname, attnum) FROM mine
        UNION SELECT 2, format('ALTER TABLE %I ADD id bytea', relname) FROM mine
        UNION SELECT 3, format('ALTER TABLE %I RENAME TO \"Was %s\"', relname, relname) FROM mine
        UNION SELECT 4, 'ALTER TYPE mood RENAME TO feeling'
    ) steps (turn, sql) ORDER BY turn, sql";

const RELATIONS: &str = "SELECT oid::regclass FROM pg_class
    WHERE relkind IN ('r', 'v') AND relnamespace = current_schema::regnamespace ORDER BY relname";

/// Returns how many views it made. A query that can't be one, or no longer runs, is passed over.
async fn build(baton: &Connection, seed: u64) -> anyhow::Result<usize> {
    let mut queries = Vec::new();
    for statement in episode(seed) {
        if let Answer::Success(answer) = baton.ask(&statement).await?
            && !statement.changes_state
            && statement.parameters.is_none()
            && let Some(row) = answer.rows.first()
        {
            queries.push((statement.sql, row.len()));
        }
    }
    let mut made = 0;
    for (sql, width) in queries {
        let names: Vec<_> = (0..width).map(|at| format!("c{at}")).collect();
        let create = format!("CREATE VIEW view_{made} ({}) AS {sql}", names.join(", "));
        let answer = baton.ask(&Statement::plain(format!("{create}; TABLE view_{made}"))).await?;
        made += usize::from(answer.is_success());
    }
    baton.must(PAIR).await?;
    for (number, sql) in AWKWARD.iter().enumerate() {
        let sql = sql.replace("$s", &schema_of(seed));
        baton.must(&format!("CREATE VIEW awkward_{number} AS {sql}")).await?;
    }
    baton.must("ALTER TABLE pair DROP unread").await?;
    for change in baton.must(UPHEAVAL).await?.concat() {
        let answer = baton.ask(&Statement::plain(change.clone())).await?;
        ensure!(matches!(answer.state(), "success" | "0A000"), "{answer} from: {change}");
    }
    Ok(made + AWKWARD.len())
}

/// The dump as plain SQL, without the lines that only psql understands.
fn dump(options: &Options, schema: &str) -> anyhow::Result<String> {
    let server = &options.trial.servers.baton;
    let ([Host::Tcp(host), ..], [port, ..]) = (server.get_hosts(), server.get_ports()) else {
        anyhow::bail!("the URL must name a host and a port");
    };
    let password = String::from_utf8_lossy(server.get_password().unwrap_or_default());
    let output = Command::new(&options.pg_dump)
        .args(["--no-owner", "--no-privileges", "--rows-per-insert=100", "--schema", schema])
        .args(["--host", host, "--port", &port.to_string()])
        .envs(
            [
                ("PGUSER", server.get_user()),
                ("PGDATABASE", server.get_dbname()),
                ("PGPASSWORD", Some(&*password)),
            ]
            .map(|(name, value)| (name, value.unwrap_or_default())),
        )
        .output()
        .context("running pg_dump")?;
    ensure!(output.status.success(), "pg_dump: {}", String::from_utf8_lossy(&output.stderr));
    let is_for_psql =
        |line: &&str| line.starts_with("\\restrict ") || line.starts_with("\\unrestrict ");
    Ok(String::from_utf8(output.stdout)?
        .split_inclusive('\n')
        .filter(|it| !is_for_psql(it))
        .collect())
}

async fn run_episode(options: &Options, seed: u64, differed: &mut usize) -> anyhow::Result<usize> {
    let schema = schema_of(seed);
    let baton = Connection::open(&options.trial.servers.baton, &schema).await?;
    let views = build(&baton, seed).await?;
    let zone = baton.must("SHOW TIME ZONE").await?.concat().concat();
    let mut expected = Vec::new();
    for relation in baton.must(RELATIONS).await?.concat() {
        let query = Statement::plain(format!("SELECT * FROM {relation}"));
        let names = format!(
            "SELECT attnum, attname FROM pg_attribute WHERE attrelid = '{relation}'::regclass AND attnum > 0"
        );
        let names = relation.starts_with("awkward").then(|| Statement::plain(names));
        for query in [query].into_iter().chain(names) {
            expected.push((baton.ask(&query).await?, query));
        }
    }
    let dump = dump(options, &schema)?;
    baton.close(&schema).await?;
    for (name, server) in
        [("Baton", &options.trial.servers.baton), ("PostgreSQL", &options.trial.servers.postgres)]
    {
        let loaded = Connection::join(server, &schema).await?;
        loaded.must(&format!("DROP SCHEMA IF EXISTS {schema} CASCADE")).await?;
        let load = loaded.0.batch_execute(&dump).await;
        load.with_context(|| format!("loading the dump of seed {seed} into {name}"))?;
        loaded.must(&format!("SET search_path = {schema}; SET TIME ZONE '{zone}'")).await?;
        for (before, query) in &expected {
            let after = loaded.ask(query).await?;
            if after != *before {
                let (was, is) = (before.contrast(&after), after.contrast(before));
                println!("seed {seed}: {query}\n  before: {was}\n  loaded into {name}: {is}\n");
                *differed += 1;
            }
        }
        loaded.close(&schema).await?;
    }
    Ok(views)
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (mut differed, mut views) = (0, 0);
    for seed in options.trial.seeds(options.count) {
        views += run_episode(options, seed, &mut differed).await?;
    }
    println!("{} dumps with {views} views: {differed} answers differed", options.count);
    ensure!(differed == 0, "a dump changed an answer");
    ensure!(views as u64 >= 50 * options.count, "too few queries became views");
    Ok(())
}
