//! Compares Baton's answers and speed with PostgreSQL's, and fuzzes its SQL.
//!
//! Each command works in schemas of its own, named `compare_...`, which it drops and makes anew.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod answers;
mod client;
mod fuzz;
mod generate;
mod timing;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs generated statements on both servers, and reports each result or SQLSTATE that differs.
    Answers(answers::Options),
    /// Sends damaged and oversized statements, and reports any that is not answered in good order.
    Fuzz(fuzz::Options),
    /// Times each kind of statement on both servers.
    Timing(timing::Options),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Answers(options) => answers::run(&options).await,
        Command::Fuzz(options) => fuzz::run(&options).await,
        Command::Timing(options) => timing::run(&options).await,
    }
}
