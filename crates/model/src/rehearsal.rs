//! A made-up next level, by which tests rehearse an upgrade before the next release exists.
//!
//! At that level, messages between members and appends to logs have another header: its first byte is new,
//! and its number is big-endian. Only a process that plays a later release can read those. In the shipped
//! program both functions here do nothing.

use baton_host::{SIMULATION, observe};

use crate::{Level, Levels};

const MADE_UP: u8 = 0x80;

/// Rewrites a header, which is one byte and a little-endian number, as `level` has it.
#[inline(always)]
pub fn write_header(header: &mut [u8], level: impl FnOnce() -> Level) {
    let made_up = Levels::SUPPORTED.newest.next();
    if SIMULATION && level() >= made_up {
        observe!("written-at", made_up.0.into());
        convert(header);
    }
}

/// The header as this release has it, if the process can read it.
#[inline(always)]
pub fn read_header<const N: usize>(mut header: [u8; N]) -> [u8; N] {
    if SIMULATION && header[0] & MADE_UP != 0 && baton_host::releases_ahead() > 0 {
        convert(&mut header);
    }
    header
}

fn convert(header: &mut [u8]) {
    header[0] ^= MADE_UP;
    header[1..].reverse();
}
