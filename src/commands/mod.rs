//! One module for each command.

pub mod abandon;
pub mod archive;
pub mod backup;
pub mod blocks;
pub mod check;
pub mod drain;
pub mod evict;
pub mod finalize;
pub mod follow;
pub mod generate;
pub mod node;
pub mod proxy;
pub mod reset_password;
pub mod restore;
pub mod status;
pub mod storage;
pub mod up;

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result, bail};
use baton_host::TcpListener;
use baton_node::OperatorError;
use baton_storage::Storage;

use crate::machine::unless;

/// Prints a line. Unlike `println!`, it does not mind if the reader has gone.
pub fn say(line: impl std::fmt::Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Prints a line on standard error. Unlike `eprintln!`, it does not mind if the terminal has gone.
pub fn remark(line: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{line}");
}

pub async fn listen(flag: &str, address: &str) -> Result<TcpListener> {
    let advice = || format!("cannot listen on {address}; choose another {flag} address");
    baton_host::listen_any(address).await.with_context(advice)
}

/// Tries each member's peer port in turn, until one finishes.
async fn ask_any_node<T>(
    storage: &Storage,
    task: &str,
    ask: impl AsyncFn(&str) -> Result<T, OperatorError>,
) -> Result<T> {
    let mut failures = vec![format!("no node could {task}")];
    for member in &storage.view().await.members {
        let eviction = async {
            let mut roster = storage.roster();
            while roster.view.has(member.life) {
                roster = storage.watch(&roster).await;
            }
        };
        match unless(eviction, ask(&member.peer)).await {
            Some(Ok(answer)) => return Ok(answer),
            Some(Err(error)) => failures.push(format!("node {}: {error}", member.node)),
            None => failures.push(format!("node {} was evicted", member.node)),
        }
    }
    bail!(failures.join("; "))
}
