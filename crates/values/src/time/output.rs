//! Prints dates and times in ISO style, and intervals in PostgreSQL's own.

use super::calendar::{self, Date};
use super::zone::format_offset;
use super::{Interval, SECOND, TimeZone, timestamp};

/// How a timestamp is laid out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    Sql,
    /// With a `T`, and always with the offset's minutes.
    Json,
}

fn write_padded(value: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value);
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend(digits.as_bytes());
}

fn write_infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend(&b"-infinity"[usize::from(!negative)..]);
}

/// Writes the date, then whatever `middle` adds, then the era.
fn write_dated(days: i64, out: &mut Vec<u8>, middle: impl FnOnce(&mut Vec<u8>)) {
    let date = Date::from_days(days);
    write_padded(calendar::year_of_era(date.year) as u64, 4, out);
    for part in [date.month, date.day] {
        out.push(b'-');
        write_padded(part as u64, 2, out);
    }
    middle(out);
    if date.year <= 0 {
        out.extend(b" BC");
    }
}

pub fn write_date(date: i32, out: &mut Vec<u8>) {
    match timestamp::is_finite_date(date) {
        true => write_dated(date.into(), out, |_| {}),
        false => write_infinity(date < 0, out),
    }
}

/// Writes the size of `micros`, without its sign.
pub fn write_time(micros: i64, out: &mut Vec<u8>) {
    let (hours, minutes, rest) = calendar::clock(micros);
    write_padded(hours.unsigned_abs(), 2, out);
    for part in [minutes, rest / SECOND] {
        out.push(b':');
        write_padded(part.unsigned_abs(), 2, out);
    }
    if rest % SECOND != 0 {
        out.push(b'.');
        write_padded((rest % SECOND).unsigned_abs(), 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// A `timestamptz` comes with the zone to show it in.
pub fn write_timestamp(micros: i64, zone: Option<&TimeZone>, style: Style, out: &mut Vec<u8>) {
    if !timestamp::is_finite(micros) {
        return write_infinity(micros < 0, out);
    }
    let offset = zone.map(|zone| zone.offset_at(micros));
    let (days, time) = calendar::split(micros + i64::from(offset.unwrap_or(0)) * SECOND);
    write_dated(days, out, |out| {
        out.push(if style == Style::Json { b'T' } else { b' ' });
        write_time(time, out);
        if let Some(offset) = offset {
            out.extend(format_offset(offset, style == Style::Json).as_bytes());
        }
    });
}

pub fn write_interval(interval: Interval, out: &mut Vec<u8>) {
    let start = out.len();
    let mut after_negative = false;
    let mut begin_field = |negative: bool, out: &mut Vec<u8>| {
        if out.len() > start {
            out.push(b' ');
        }
        if negative || after_negative {
            out.push(if negative { b'-' } else { b'+' });
        }
        after_negative = negative;
    };
    let fields =
        [(interval.months / 12, " year"), (interval.months % 12, " mon"), (interval.days, " day")];
    for (count, unit) in fields.into_iter().filter(|field| field.0 != 0) {
        begin_field(count < 0, out);
        write_padded(count.unsigned_abs().into(), 1, out);
        out.extend(unit.as_bytes());
        if count != 1 {
            out.push(b's');
        }
    }
    if interval.micros != 0 || out.len() == start {
        begin_field(interval.micros < 0, out);
        write_time(interval.micros, out);
    }
}
