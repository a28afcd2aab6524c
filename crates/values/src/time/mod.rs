//! Dates, times, timestamps and intervals, on the proleptic Gregorian calendar.

pub(crate) mod calendar;
pub(crate) mod fields;
mod interval;
mod interval_input;
pub(crate) mod output;
pub(crate) mod parse;
pub(crate) mod timestamp;
pub(crate) mod tokens;
mod unit;
mod zone;

pub use interval::Interval;
pub(crate) use interval::{FULL_RANGE, RANGES};
pub use output::IntervalStyle;
pub use timestamp::timestamp_from_unix_micros;
pub(crate) use unit::Unit;
pub use zone::TimeZone;
pub(crate) use zone::format_offset;

/// Lengths of time, in microseconds.
pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// Rounds microseconds to `precision` decimals of a second, half away from zero.
pub(crate) fn round_micros(micros: i64, precision: i32) -> i64 {
    let unit = 10i64.pow(6 - precision.clamp(0, 6) as u32);
    micros.saturating_add(micros.signum() * (unit / 2)) / unit * unit
}
