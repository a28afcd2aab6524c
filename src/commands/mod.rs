//! One module for each command.

pub mod abandon;
pub mod backup;
pub mod check;
pub mod evict;
pub mod node;
pub mod restore;
pub mod status;
pub mod storage;
pub mod up;

use std::io::{ErrorKind, Write};

/// Prints a line. Unlike `println!`, it does not mind if the reader has gone.
pub fn say(line: impl std::fmt::Display) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
