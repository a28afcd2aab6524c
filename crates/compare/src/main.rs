//! Compares Baton's answers and speed with PostgreSQL's, and fuzzes its SQL.
//!
//! Each command but `regress` works in schemas of its own, named `compare_...`, which it drops and makes anew.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod answers;
mod calls;
mod cascades;
mod client;
mod code;
mod differences;
mod dumps;
mod episodes;
mod forms;
mod fuzz;
mod generate;
mod greed;
mod migrations;
mod positions;
mod races;
mod regress;
mod rights;
mod scale;
mod schedule;
mod subqueries;
mod suites;
mod tenants;
mod terminal;
mod timing;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs generated statements on both servers, and reports each result or SQLSTATE that differs.
    Answers(answers::Options),
    /// Calls each of PostgreSQL's functions, operators and casts with awkward arguments.
    Calls(calls::Options),
    /// Puts every kind of expression in every position, whether or not it is allowed there.
    Positions(positions::Options),
    /// Has two ordinary roles run random DDL, and compares what succeeds and what it leaves.
    Migrations(migrations::Options),
    /// Makes random functions and triggers, and compares what statements then do, and in which order.
    Code(episodes::Options),
    /// Sends cascades into a plain table and a partitioned one, and compares what triggers are shown.
    Cascades(episodes::Options),
    /// Has two ordinary roles use a partitioned ledger under random policies, while its partitions change.
    Tenants(episodes::Options),
    /// Has ordinary roles grant, revoke and use privileges on tables and columns, and memberships.
    Rights(episodes::Options),
    /// Dumps generated tables and views after many renames, and loads them into both servers.
    Dumps(dumps::Options),
    /// Interleaves generated transactions, and compares who waits and what each one gets.
    Races(races::Options),
    /// Nests subqueries that lock rows or draw from a sequence, and compares their runs and re-checks.
    Subqueries(subqueries::Options),
    /// Runs Hermitage, PostgreSQL's isolation specs and sqllogictest from a folder.
    Suites(suites::Options),
    /// Runs PostgreSQL's regression SQL from a folder, on two empty databases.
    Regress(regress::Options),
    /// Sends damaged and oversized statements, and reports any that is not answered in good order.
    Fuzz(fuzz::Options),
    /// Asks for far more memory than a node has, from many sessions at once.
    Greed(greed::Options),
    /// Makes every list and argument huge, while other sessions must go on.
    Scale(scale::Options),
    /// Times each kind of statement on both servers.
    Timing(timing::Options),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Answers(options) => answers::run(&options).await,
        Command::Calls(options) => calls::run(&options).await,
        Command::Positions(options) => positions::run(&options).await,
        Command::Migrations(options) => migrations::run(&options).await,
        Command::Code(options) => episodes::run(&code::GRAMMAR, &options).await,
        Command::Cascades(options) => episodes::run(&cascades::GRAMMAR, &options).await,
        Command::Tenants(options) => episodes::run(&tenants::GRAMMAR, &options).await,
        Command::Rights(options) => episodes::run(&rights::GRAMMAR, &options).await,
        Command::Dumps(options) => dumps::run(&options).await,
        Command::Races(options) => races::run(&options).await,
        Command::Subqueries(options) => subqueries::run(&options).await,
        Command::Suites(options) => suites::run(&options).await,
        Command::Regress(options) => regress::run(&options).await,
        Command::Fuzz(options) => fuzz::run(&options).await,
        Command::Greed(options) => greed::run(&options).await,
        Command::Scale(options) => scale::run(&options).await,
        Command::Timing(options) => timing::run(&options).await,
    }
}
