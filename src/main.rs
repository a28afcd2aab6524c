//! The `baton` program: one command for each kind of process, and the operator's commands.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod commands;
mod folder;
mod machine;
mod memory;
mod options;
mod probes;
mod progress;
mod seeding;
mod supervisor;
mod tls;
mod usage;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// A clustered SQL database in which a node crash costs a blink.
#[derive(Parser)]
#[command(name = "baton", version, after_help = options::ENVIRONMENT)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run storage and several nodes on this machine, and print a URL to connect to
    Up(commands::up::Options),
    /// Run the storage server
    Storage(commands::storage::Options),
    /// Run one block server, which holds a share of a large database
    Blocks(commands::blocks::Options),
    /// Run one database node
    Node(commands::node::Options),
    /// Give clients one address, at which their connections outlast the nodes
    Proxy(commands::proxy::Options),
    /// Show the members of the cluster
    Status(commands::status::Options),
    /// Verify checksums, trees, indexes and free space on a running cluster
    Check(options::Target),
    /// Take a consistent backup of a running cluster
    Backup(commands::backup::Options),
    /// Keep copying the logs, so that any second can be restored
    Archive(commands::archive::Options),
    /// Verify a backup, and make a new database from it
    Restore(commands::restore::Options),
    /// Move in from a live PostgreSQL: copy it, keep the copy up to date, and cut over
    Follow(commands::follow::Options),
    /// Evict nodes without the consent of half of them, so that fewer can carry on
    Evict(commands::evict::Options),
    /// Have two waiting mirrors go on without the third, and whatever only it holds
    Abandon(commands::abandon::Options),
    /// Move a block server's blocks to the others, so that it can be taken away
    Drain(commands::drain::Options),
    /// End a rolling upgrade: use the new formats, after which no older release can join
    Finalize(options::Target),
    /// Make BATON_PASSWORD the superuser's password, on a running cluster
    ResetPassword(options::Target),
    /// Print the key that opens the cluster page
    PageKey(options::SecretSource),
    /// Run the Ferrowing payments workload against any PostgreSQL-protocol server
    Bench(Box<baton_bench::Options>),
    /// Make a new database that holds the benchmark's rows, far faster than SQL can load them
    Generate(commands::generate::Options),
}

fn main() -> ExitCode {
    // SAFETY: no other thread has started.
    #[allow(unsafe_code)]
    let arguments = unsafe {
        baton_secrets::withdraw();
        let arguments = Arguments::try_parse();
        // These URLs may hold passwords.
        baton_secrets::hide_option("--url");
        if matches!(arguments, Ok(Arguments { command: Command::Follow(_) })) {
            baton_secrets::hide_option("--from");
            baton_secrets::hide_option("--to");
        }
        arguments
    };
    machine::abort_on_panic();
    let arguments = arguments.unwrap_or_else(|error| usage::exit(&error, &Arguments::command()));
    if !matches!(arguments.command, Command::Bench(_)) {
        machine::keep_files_private();
    }
    let result = match arguments.command {
        Command::Up(options) => commands::up::run(&options),
        Command::Storage(options) => commands::storage::run(options),
        Command::Blocks(options) => commands::blocks::run(options),
        Command::Node(options) => commands::node::run(options),
        Command::Proxy(options) => commands::proxy::run(options),
        Command::Status(options) => commands::status::run(&options),
        Command::Check(target) => commands::check::run(&target),
        Command::Backup(options) => commands::backup::run(&options),
        Command::Archive(options) => commands::archive::run(&options),
        Command::Restore(options) => commands::restore::run(&options),
        Command::Follow(options) => commands::follow::run(&options),
        Command::Evict(options) => commands::evict::run(&options),
        Command::Abandon(options) => commands::abandon::run(&options),
        Command::Drain(options) => commands::drain::run(&options),
        Command::Finalize(target) => commands::finalize::run(&target),
        Command::ResetPassword(target) => commands::reset_password::run(&target),
        Command::PageKey(source) => {
            source.secret().and_then(|secret| commands::say(baton_node::page_key(&secret)))
        }
        Command::Bench(options) => baton_bench::run(*options),
        Command::Generate(options) => commands::generate::run(&options),
    };
    machine::finish_log();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            commands::remark(format_args!("baton: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
