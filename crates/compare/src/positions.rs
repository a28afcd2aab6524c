//! Puts every kind of expression in every position, whether or not SQL allows it there.
//!
//! Baton must answer each statement without an internal error. It must refuse what PostgreSQL
//! refuses, apart from [`HARMLESS`] faults, and otherwise give the same rows or `0A000`. A statement
//! with several faults may report any of them.

use anyhow::ensure;
use fastrand::Rng;
use itertools::{Itertools, iproduct};

use crate::client::{Answer, Trial};
use crate::differences::Differences;
use crate::terminal::Terminal;

/// Five lists, each under a heading. In a position, `@` stands for the expression.
const LISTS: &str = include_str!("positions.txt");
/// Parts of the messages with which PostgreSQL refuses SQL whose meaning is clear, and Baton doesn't.
const HARMLESS: [&str; 5] = [
    "must not return a set",
    "has pseudo-type",
    "data type unknown has no default operator class",
    "query-specified row type do not match",
    "subquery uses ungrouped column",
];
const SCHEMA: &str = "compare_positions";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trial: Trial,
    /// How many statements to add, in which positions are nested at random.
    #[arg(long, default_value_t = 20_000)]
    nested: usize,
    /// How many differences of each kind to print.
    #[arg(long, default_value_t = 10)]
    show: usize,
}

async fn trial(server: &mut Terminal, sql: &str) -> anyhow::Result<Answer> {
    let answer = server.ask(&format!("BEGIN; {sql}"), "3\t3\tx\t{}\t1\n").await?;
    server.must("ROLLBACK").await.map(|()| answer.sorted())
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let lists = LISTS.split("\n\n").map(|list| list.lines().skip(1).collect_vec());
    let [tables, expressions, adapters, inner, outer] = lists.collect_array().expect("five lists");
    let adapted = iproduct!(&adapters, &expressions).map(|(adapter, it)| adapter.replace('@', it));
    let adapted = adapted.collect_vec();
    let selected = inner.iter().map(|position| format!("SELECT {position} FROM t"));
    let positions = outer.iter().map(|position| (*position).to_owned()).chain(selected);
    let all = iproduct!(positions, &adapted).map(|(position, it)| position.replace('@', it));
    let mut random = Rng::with_seed(options.trial.seed);
    let nested = (0..options.nested).map(|_| {
        let lists = [&outer, &adapters, &inner, &adapters, &expressions];
        let parts = lists.into_iter().map(|list| list[random.usize(..list.len())]);
        parts.fold("@".to_owned(), |text, part| text.replace('@', part))
    });

    let open = async |server| {
        let mut server = Terminal::connect(server, &format!("-c search_path={SCHEMA}")).await?;
        server
            .must(&format!("DROP SCHEMA IF EXISTS {SCHEMA} CASCADE; CREATE SCHEMA {SCHEMA}"))
            .await?;
        server.must(&tables.join("; ")).await.map(|()| server)
    };
    let mut baton = open(&options.trial.servers.baton).await?;
    let mut postgres = open(&options.trial.servers.postgres).await?;
    let (mut differences, mut sent, mut accepted) = (Differences::default(), 0, 0);
    // A star in a column's default crashes PostgreSQL 15.18.
    for sql in all.chain(nested).filter(|sql| !(sql.contains(" DEFAULT ") && sql.contains("t.*"))) {
        let (actual, expected) =
            tokio::try_join!(trial(&mut baton, &sql), trial(&mut postgres, &sql))?;
        let is_fair = match (actual.state(), expected.state()) {
            (state, _) if state.starts_with("XX") => false,
            // A table's OID is each server's own, and to Baton both of these are constants.
            _ if sql.contains("tableoid") || sql.contains("pg_typeof") => true,
            ("success", "success") => actual == expected,
            // PostgreSQL computes the keys of a window that nothing uses.
            ("success", "22012" | "21000") => sql.contains("WINDOW w"),
            ("success", _) => HARMLESS.iter().any(|part| expected.to_string().contains(part)),
            // A table's rows are not a type that a column can have.
            (state, "success") => state == "0A000" || state == "42P16",
            _ => true,
        };
        if !is_fair {
            differences.add(&sql, &expected, &actual);
        }
        (sent, accepted) = (sent + 1, accepted + usize::from(actual.state() == "success"));
    }
    for server in [&mut baton, &mut postgres] {
        server.must(&format!("DROP SCHEMA {SCHEMA} CASCADE")).await?;
    }
    let differing = differences.print(options.show);
    println!("{sent} statements, of which {accepted} succeeded, and {differing} differed");
    ensure!(differing == 0, "the servers disagree");
    Ok(())
}
