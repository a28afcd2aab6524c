//! Prints dates and times in ISO style, and intervals in the session's.

use super::calendar::{self, Date};
use super::{HOUR, Interval, MINUTE, SECOND, TimeZone, timestamp};

/// How a timestamp is laid out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    Sql,
    /// With a `T`, and always with the offset's minutes.
    Json,
}

/// The setting of that name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    Verbose,
    Iso8601,
}

fn write_padded(value: u64, width: usize, out: &mut Vec<u8>) {
    if width == 2 && value < 100 {
        return out.extend_from_slice(&[b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
    }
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
    write_fraction(rest, out);
}

/// Writes what `micros` has beyond whole seconds, if anything.
fn write_fraction(micros: i64, out: &mut Vec<u8>) {
    if micros % SECOND != 0 {
        out.push(b'.');
        write_padded((micros % SECOND).unsigned_abs(), 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// Writes an offset as `+hh`, with minutes and seconds where they are not zero.
pub(super) fn write_offset(offset: i32, with_minutes: bool, out: &mut Vec<u8>) {
    let size = u64::from(offset.unsigned_abs());
    out.push(if offset < 0 { b'-' } else { b'+' });
    write_padded(size / 3600, 2, out);
    for (part, is_shown) in [(size / 60, size % 3600 != 0 || with_minutes), (size, size % 60 != 0)]
    {
        if is_shown {
            out.push(b':');
            write_padded(part % 60, 2, out);
        }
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
            write_offset(offset, style == Style::Json, out);
        }
    });
}

pub fn write_interval(interval: Interval, style: IntervalStyle, out: &mut Vec<u8>) {
    match style {
        IntervalStyle::Postgres => write_plain_interval(interval, out),
        IntervalStyle::Verbose => write_verbose_interval(interval, out),
        IntervalStyle::Iso8601 => write_iso_interval(interval, out),
    }
}

/// Years, months, days, hours, minutes and seconds, each in millionths and with its own sign.
fn millionths(Interval { months, days, micros }: Interval) -> [i64; 6] {
    let [years, months, days] = [months / 12, months % 12, days].map(i64::from);
    let [a, b, c, d, e] =
        [years, months, days, micros / HOUR, micros % HOUR / MINUTE].map(|whole| whole * SECOND);
    [a, b, c, d, e, micros % MINUTE]
}

fn write_amount(millionths: i64, out: &mut Vec<u8>) {
    out.extend((millionths < 0).then_some(b'-'));
    write_padded((millionths / SECOND).unsigned_abs(), 1, out);
    write_fraction(millionths, out);
}

fn write_iso_interval(interval: Interval, out: &mut Vec<u8>) {
    let fields = millionths(interval);
    out.extend(if fields == [0; 6] { &b"PT0S"[..] } else { b"P" });
    for (amount, unit) in fields.into_iter().zip(*b"YMDHMS") {
        out.extend((unit == b'H' && interval.micros != 0).then_some(b'T'));
        if amount != 0 {
            write_amount(amount, out);
            out.push(unit);
        }
    }
}

/// A negative first field turns every sign, and puts `ago` at the end.
fn write_verbose_interval(interval: Interval, out: &mut Vec<u8>) {
    let fields = millionths(interval);
    let Some(sign) = fields.iter().map(|amount| amount.signum()).find(|sign| *sign != 0) else {
        return out.extend(b"@ 0");
    };
    out.push(b'@');
    let units = [" year", " mon", " day", " hour", " min", " sec"];
    for (amount, unit) in fields.into_iter().zip(units).filter(|(amount, _)| *amount != 0) {
        out.push(b' ');
        write_amount(amount * sign, out);
        out.extend(unit.as_bytes());
        let is_one = amount * sign == SECOND || unit == " sec" && amount.abs() == SECOND;
        out.extend((!is_one).then_some(b's'));
    }
    if sign < 0 {
        out.extend(b" ago");
    }
}

fn write_plain_interval(interval: Interval, out: &mut Vec<u8>) {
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
