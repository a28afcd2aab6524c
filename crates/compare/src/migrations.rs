//! Has two ordinary roles run random DDL on each other's objects, and compares what succeeds and
//! what the tables, their constraints and their owners are afterwards.
//!
//! A statement with two faults may report either, so any error matches any other. One that Baton
//! refuses with `0A000` is kept from PostgreSQL.

use anyhow::ensure;
use fastrand::Rng;

use crate::client::{Connection, Trial};
use crate::differences::Differences;
use crate::generate::Statement;

const SCHEMA: &str = "compare_migrations";
const ROLES: [&str; 2] = ["compare_host", "compare_guest"];
const STATEMENTS_PER_SEED: usize = 60;

/// `$t` is a table, `$c` a column, `$y` a type, `$n` a number, `$r` a role, `$k` a condition and
/// `$a` one of [`ACTIONS`].
const STATEMENTS: &[&str] = &[
    "CREATE TABLE $t (a $y UNIQUE, b $y, c $y)",
    "CREATE TABLE $t (LIKE $t INCLUDING ALL, UNIQUE ($c))",
    "INSERT INTO $t ($c) VALUES ($n)",
    "INSERT INTO $t (a, b) VALUES ($n, $n)",
    "INSERT INTO $t (a, b, c) VALUES ($n, $n, $n)",
    "INSERT INTO $t (b, c) VALUES ($n, $n)",
    "ALTER TABLE $t $a",
    "ALTER TABLE $t $a",
    "ALTER TABLE $t $a, $a",
    "ALTER TABLE $t $a, $a",
    "ALTER TABLE $t $a, $a, $a",
    "ALTER TABLE $t RENAME $c TO $c",
    "ALTER TABLE $t RENAME TO $t",
    "ALTER TABLE $t OWNER TO $r",
    "CREATE INDEX i$n ON $t ($c)",
    "ALTER INDEX i$n RENAME TO i$n",
    "DROP INDEX i$n",
    "TRUNCATE $t CASCADE",
    "DROP TABLE $t CASCADE",
    "ALTER SCHEMA compare_migrations RENAME TO compare_captured",
    "ALTER SCHEMA compare_migrations OWNER TO compare_guest",
];

const ACTIONS: &[&str] = &[
    "ALTER $c TYPE $y",
    "ALTER $c TYPE $y",
    "ALTER $c TYPE $y USING $c + $n",
    "ADD $c $y",
    "ADD $c $y DEFAULT $n CHECK ($k)",
    "ADD $c $y NOT NULL DEFAULT $n + floor(random())::int",
    "ADD $c $y REFERENCES $t ($c)",
    "DROP $c CASCADE",
    "ALTER $c SET NOT NULL",
    "ALTER $c DROP NOT NULL",
    "ALTER $c SET DEFAULT $n",
    "ADD CONSTRAINT k$n CHECK ($k)",
    "ADD CONSTRAINT k$n UNIQUE ($c)",
    "DROP CONSTRAINT IF EXISTS k$n CASCADE",
];

const CONDITIONS: &[&str] = &["$c < $n + 3", "$c <= $c", "$c + $c > $n"];

/// What the superuser does now and then.
const GRANTS: &[&str] = &[
    "GRANT CREATE ON SCHEMA compare_migrations TO compare_guest",
    "REVOKE CREATE ON SCHEMA compare_migrations FROM compare_guest",
    "GRANT ALL ON ALL TABLES IN SCHEMA compare_migrations TO $r",
    "GRANT compare_guest TO compare_host",
    "REVOKE compare_guest FROM compare_host",
];

const STATE: &[&str] = &[
    "TABLE t1",
    "TABLE t2",
    "SELECT tablename, tableowner FROM pg_tables WHERE schemaname = current_schema",
    "SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns
     WHERE table_schema = current_schema",
    "SELECT conrelid::regclass, contype, ARRAY(SELECT unnest(conkey) ORDER BY 1) FROM pg_constraint
     WHERE connamespace = current_schema::regnamespace",
];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    #[arg(long, default_value_t = 200)]
    count: u64,
}

fn fill(random: &mut Rng, forms: &[&str]) -> String {
    crate::forms::fill(random, forms, |letter| match letter {
        "t" => &["t1", "t1", "t2"],
        "c" => &["a", "b", "c", "a", "b", "c", "d"],
        "y" => &["int", "bigint", "numeric"],
        "r" => &ROLES,
        "k" => CONDITIONS,
        "a" => ACTIONS,
        _ => &["1", "2", "3", "4", "5"],
    })
}

/// Returns how many of the roles' statements succeeded. It ends at the first difference.
async fn episode(
    seed: u64,
    [baton, postgres]: [&Connection; 2],
    differences: &mut Differences,
) -> anyhow::Result<usize> {
    let (random, [host, guest]) = (&mut Rng::with_seed(seed), ROLES);
    let setup = format!(
        "RESET ROLE; DROP SCHEMA IF EXISTS {SCHEMA}, compare_captured CASCADE;
         DROP ROLE IF EXISTS {host}, {guest}; CREATE ROLE {host}; CREATE ROLE {guest};
         CREATE SCHEMA {SCHEMA} AUTHORIZATION {host}; GRANT ALL ON SCHEMA {SCHEMA} TO {guest};
         CREATE TABLE t1 (a int UNIQUE, b numeric, c bigint); INSERT INTO t1 VALUES (1, 2, 3), (2, 2, 4);
         ALTER TABLE t1 OWNER TO {guest}"
    );
    let (mut history, mut succeeded) = (format!("seed {seed}:"), 0);
    for turn in 0..STATEMENTS_PER_SEED {
        let role = fill(random, &[guest, guest, host]);
        let grant = if random.u32(..8) == 0 { fill(random, GRANTS) } else { String::new() };
        for server in [baton, postgres] {
            server
                .must(&format!("{}; {grant}; SET ROLE {role}", if turn == 0 { &setup } else { "" }))
                .await?;
        }
        let change = Statement::plain(fill(random, STATEMENTS));
        let actual = baton.ask(&change).await?;
        let expected = match actual.state() {
            "0A000" => None,
            _ => Some(postgres.ask(&change).await?),
        };
        for server in [baton, postgres] {
            server.must("RESET ROLE").await?;
        }
        let Some(expected) = expected else { continue };
        if !grant.is_empty() {
            history += &format!("\n  {grant}");
        }
        if actual.is_success() || expected.is_success() {
            history += &format!("\n  {role}: {change}");
        }
        if actual.is_success() != expected.is_success() {
            differences.add(&history, &expected, &actual);
            break;
        }
        succeeded += usize::from(actual.is_success());
        for query in STATE.iter().filter(|_| actual.is_success()) {
            let query = Statement::plain((*query).to_owned());
            let (actual, expected) = (baton.ask(&query).await?, postgres.ask(&query).await?);
            if actual.sorted() != expected.sorted() {
                differences.add(
                    &format!("{history}\n  {query}"),
                    &expected.sorted(),
                    &actual.sorted(),
                );
                return Ok(succeeded);
            }
        }
    }
    Ok(succeeded)
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let baton = Connection::join(&options.trial.servers.baton, SCHEMA).await?;
    let postgres = Connection::join(&options.trial.servers.postgres, SCHEMA).await?;
    let (mut differences, mut succeeded) = (Differences::default(), 0);
    for seed in options.trial.seeds(options.count) {
        succeeded += episode(seed, [&baton, &postgres], &mut differences).await?;
    }
    for server in [baton, postgres] {
        server
            .must(&format!("DROP SCHEMA {SCHEMA} CASCADE; DROP ROLE {}", ROLES.join(", ")))
            .await?;
    }
    let differed = differences.print(5);
    println!(
        "{} migrations: {succeeded} statements succeeded, and {differed} differed",
        options.count
    );
    ensure!(differed == 0, "the migrations differ");
    ensure!(succeeded as u64 >= 5 * options.count, "too few statements succeeded");
    Ok(())
}
