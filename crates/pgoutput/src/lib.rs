//! PostgreSQL's logical replication, as bytes. Everything here both encodes and decodes, and does no I/O.
//!
//! After `START_REPLICATION`, each `CopyData` holds one [`Frame`]. The publisher's data frames each hold one
//! [`Message`] of the `pgoutput` plugin. This is version 1 of that plugin's protocol, with values in text.
//! Later versions send the same until they are asked for streamed or prepared transactions.

mod command;
mod frame;
mod message;
mod reader;
mod tuple;

use std::fmt;
use std::str::FromStr;

pub use command::{BadCommand, Command, Options};
pub use frame::Frame;
pub use message::{Column, Identity, Message, Old, Relation};
pub use tuple::{Datum, Tuple};

pub type Oid = u32;

/// A position in the publisher's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

/// Microseconds since the year 2000 began, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("a replication message ends too soon")]
    Short,
    #[error("a replication message goes on after its end")]
    Long,
    #[error("a replication message has a name that is not UTF-8")]
    Name,
    #[error("a replication message has an unknown kind of {0}: {1:?}")]
    Unknown(&'static str, char),
    #[error("a position in the log is not of the form 16/B374D848")]
    Lsn,
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let half = |it| u32::from_str_radix(it, 16).map(u64::from).map_err(|_| Malformed::Lsn);
        let (high, low) = text.split_once('/').ok_or(Malformed::Lsn)?;
        Ok(Self(half(high)? << 32 | half(low)?))
    }
}

impl Time {
    const UNIX_MICROS_AT_ZERO: i64 = 946_684_800_000_000;

    pub fn from_unix_micros(micros: i64) -> Self {
        Self(micros.saturating_sub(Self::UNIX_MICROS_AT_ZERO))
    }

    pub fn unix_micros(self) -> i64 {
        self.0.saturating_add(Self::UNIX_MICROS_AT_ZERO)
    }
}
