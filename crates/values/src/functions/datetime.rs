//! Operators and functions on dates, times and intervals.

use crate::Type::{Bool, Date, Float8, Int4, Text, Time, Timestamp, Timestamptz};
use crate::error::time_out_of_range;
use crate::number::float_to_integer;
use crate::registry::{Call, Registry};
use crate::time::timestamp::{self, UNIX_EPOCH};
use crate::time::tokens::{Fault, parse_offset};
use crate::time::{DAY, HOUR, MINUTE, SECOND, calendar, fields};
use crate::{Interval, Result, SqlError, TimeZone, Type, Value, sql_error};

const SPAN: Type = Type::Interval;

/// The zone on whose clocks an argument is read.
pub fn zone_of(c: &Call<'_>, index: usize) -> TimeZone {
    if c.types[index] == Timestamptz { c.cx.time_zone() } else { TimeZone::UTC }
}

fn local_now(c: &Call<'_>) -> i64 {
    c.cx.time_zone().to_local(c.cx.transaction_time())
}

fn add_days(date: i32, days: i64) -> Result<Value> {
    let finite = timestamp::is_finite_date(date);
    Ok(Value::Date(if finite { timestamp::checked_date(i64::from(date) + days)? } else { date }))
}

/// Moves a date, time or timestamp, which is argument `index`.
fn advance(c: &Call<'_>, index: usize, by: Interval) -> Result<Value> {
    let start = match c.args[index] {
        Value::Time(time) => return Ok(Value::Time((time + by.micros % DAY).rem_euclid(DAY))),
        Value::Date(date) => timestamp::from_date(date)?,
        _ => c.micros(index),
    };
    timestamp::add(start, by, &zone_of(c, index)).map(Value::Timestamp)
}

fn operators(r: &mut Registry) {
    for (point, other) in [(0, 1), (1, 0)] {
        let pair = |a: Type, b: Type| if point == 0 { [a, b] } else { [b, a] };
        r.add("+", &pair(Date, Int4), Date, move |c| add_days(c.date(point), c.int(other)));
        r.add("+", &pair(Date, Time), Timestamp, move |c| {
            advance(c, point, Interval::from_micros(c.micros(other)))
        });
        for ty in [Date, Time, Timestamp, Timestamptz] {
            let result = if ty == Date { Timestamp } else { ty };
            r.add("+", &pair(ty, SPAN), result, move |c| advance(c, point, c.interval(other)))
                .stable_if(ty == Timestamptz);
            if point == 0 {
                r.add("-", &[ty, SPAN], result, |c| advance(c, 0, c.interval(1).negate()?))
                    .stable_if(ty == Timestamptz);
            }
        }
        r.add("*", &pair(SPAN, Float8), SPAN, move |c| {
            c.interval(point).scale(|field| field * c.float(other))
        });
    }
    r.add("-", &[Date, Int4], Date, |c| add_days(c.date(0), -c.int(1)));
    r.add("-", &[Date, Date], Int4, |c| {
        if !timestamp::is_finite_date(c.date(0)) || !timestamp::is_finite_date(c.date(1)) {
            return Err(sql_error!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"));
        }
        Ok(c.date(0) - c.date(1))
    });
    r.add("-", &[Time, Time], SPAN, |c| Ok(Interval::from_micros(c.micros(0) - c.micros(1))));
    for ty in [Timestamp, Timestamptz] {
        r.add("-", &[ty, ty], SPAN, |c| timestamp::difference(c.micros(0), c.micros(1)));
    }
    r.add("+", &[SPAN, SPAN], SPAN, |c| c.interval(0).add(c.interval(1)));
    r.add("-", &[SPAN, SPAN], SPAN, |c| c.interval(0).add(c.interval(1).negate()?));
    r.add("-", &[SPAN], SPAN, |c| c.interval(0).negate());
    r.add("/", &[SPAN, Float8], SPAN, |c| c.interval(0).divide(c.float(1)));
}

fn clocks(r: &mut Registry) {
    for name in ["now", "transaction_timestamp", "current_timestamp"] {
        r.add(name, &[], Timestamptz, |c| Ok(Value::Timestamp(c.cx.transaction_time()))).stable();
    }
    r.add("statement_timestamp", &[], Timestamptz, |c| Ok(Value::Timestamp(c.cx.statement_time())))
        .stable();
    r.add("clock_timestamp", &[], Timestamptz, |c| Ok(Value::Timestamp(c.cx.clock_time())))
        .volatile();
    r.add("localtimestamp", &[], Timestamp, |c| Ok(Value::Timestamp(local_now(c)))).stable();
    r.add("localtime", &[], Time, |c| Ok(Value::Time(calendar::split(local_now(c)).1))).stable();
    r.add("current_date", &[], Date, |c| Ok(Value::Date(timestamp::to_date(local_now(c)))))
        .stable();
}

fn at_time_zone(c: &Call<'_>) -> Result<Value> {
    let zone = match &c.args[0] {
        _ if !timestamp::is_finite(c.micros(1)) => TimeZone::UTC,
        Value::Interval(offset)
            if offset.months != 0
                || offset.days != 0
                || offset.micros.unsigned_abs() > 7 * DAY as u64 =>
        {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "an interval time zone must not include months or days"
            ));
        }
        Value::Interval(offset) => TimeZone::fixed((offset.micros / SECOND) as i32),
        name => TimeZone::find(name.as_str())?,
    };
    let moment = c.micros(1);
    Ok(Value::Timestamp(if c.result == Timestamp {
        zone.to_local(moment)
    } else {
        zone.to_utc(moment)?
    }))
}

fn date_bin(c: &Call<'_>) -> Result<Value> {
    let (stride, moment, origin) = (c.interval(0), c.micros(1), c.micros(2));
    if !timestamp::is_finite(moment) {
        return Ok(Value::Timestamp(moment));
    }
    if stride.months != 0 {
        return Err(SqlError::unsupported("binning timestamps into months or years"));
    }
    if !(1..=i64::MAX.into()).contains(&stride.span()) || !timestamp::is_finite(origin) {
        return Err(time_out_of_range("stride or origin"));
    }
    let distance = moment.checked_sub(origin).ok_or_else(|| time_out_of_range("interval"))?;
    let excess = i128::from(distance).rem_euclid(stride.span());
    timestamp::checked(i128::from(moment) - excess).map(Value::Timestamp)
}

/// `(a, b) OVERLAPS (c, d)`. A period's end may be given as its length.
fn overlaps(c: &Call<'_>) -> Result<Option<bool>> {
    let period = |first: usize| -> Result<_> {
        let end = match (c.optional(first), c.optional(first + 1)) {
            (Some(_), Some(Value::Interval(length))) => {
                Some(advance(c, first, *length)?.as_micros())
            }
            (None, Some(Value::Interval(_))) => None,
            (_, end) => end.map(Value::as_micros),
        };
        Ok(match (c.optional(first).map(Value::as_micros), end) {
            (Some(a), Some(b)) => Some((a.min(b), Some(a.max(b)))),
            (a, b) => a.or(b).map(|start| (start, None)),
        })
    };
    let (Some(a), Some(b)) = (period(0)?, period(2)?) else { return Ok(None) };
    let (earlier, later) = if a.0 <= b.0 { (a, b) } else { (b, a) };
    Ok(match (earlier.1, later.1) {
        (Some(end), _) if earlier.0 < later.0 && later.0 < end => Some(true),
        (Some(_), Some(_)) => Some(earlier.0 == later.0),
        _ => None,
    })
}

fn parts(r: &mut Registry) {
    for ty in [Date, Time, Timestamp, Timestamptz, SPAN] {
        r.add("extract", &[Text, ty], Type::Numeric, |c| {
            fields::extract(c.cx, c.str(0), c.types[1], &c.args[1])
        })
        .stable_if(ty == Timestamptz);
        let read_as = if ty == Date { Timestamp } else { ty };
        r.add("date_part", &[Text, ty], Float8, move |c| {
            let field = fields::extract(c.cx, c.str(0), read_as, &c.cast(1, read_as)?)?;
            Ok(field.map(|field| field.to_f64()))
        })
        .stable_if(ty == Timestamptz);
    }
    for (ty, other) in [(Timestamp, Timestamptz), (Timestamptz, Timestamp)] {
        let zoned = ty == Timestamptz;
        r.add("date_trunc", &[Text, ty], ty, |c| {
            fields::truncate_timestamp(c.str(0), c.result, c.micros(1), &zone_of(c, 1))
                .map(Value::Timestamp)
        })
        .stable_if(zoned);
        r.add("date_bin", &[SPAN, ty, ty], ty, date_bin);
        r.add("timezone", &[Text, ty], other, at_time_zone);
        r.add("timezone", &[SPAN, ty], other, at_time_zone);
        r.add("isfinite", &[ty], Bool, |c| Ok(timestamp::is_finite(c.micros(0))));
        let local = |c: &Call<'_>, index| zone_of(c, index).to_local(c.micros(index));
        r.add("age", &[ty, ty], SPAN, move |c| timestamp::age(local(c, 0), local(c, 1)));
        r.add("age", &[ty], SPAN, move |c| {
            timestamp::age(calendar::split(local_now(c)).0 * DAY, local(c, 0))
        })
        .stable();
    }
    r.add("date_trunc", &[Text, Timestamptz, Text], Timestamptz, |c| {
        let is_finite = timestamp::is_finite(c.micros(1));
        let zone = if is_finite { TimeZone::find(c.str(2))? } else { TimeZone::UTC };
        fields::truncate_timestamp(c.str(0), c.result, c.micros(1), &zone).map(Value::Timestamp)
    })
    .stable();
    r.add("date_trunc", &[Text, SPAN], SPAN, |c| {
        fields::truncate_interval(c.str(0), c.interval(1))
    });
    r.add(crate::LOCAL_TIME_BOUND, &[Timestamptz, Bool], Timestamp, |c| {
        let (earliest, latest) = c.cx.time_zone().local_bounds(c.micros(0));
        Ok(Value::Timestamp(if c.args[1].is_true() { latest } else { earliest }))
    })
    .stable();
    r.add("isfinite", &[Date], Bool, |c| Ok(timestamp::is_finite_date(c.date(0))));
    r.add("isfinite", &[SPAN], Bool, |_| Ok(true));
    r.add("justify_hours", &[SPAN], SPAN, |c| c.interval(0).justify_hours());
    r.add("justify_days", &[SPAN], SPAN, |c| c.interval(0).justify_days());
    r.add("justify_interval", &[SPAN], SPAN, |c| c.interval(0).justify());
    for ty in [Time, Timestamp, Timestamptz] {
        for (first, second) in [(ty, ty), (ty, SPAN), (SPAN, ty), (SPAN, SPAN)] {
            r.add("overlaps", &[ty, first, ty, second], Bool, overlaps)
                .takes_nulls()
                .stable_if(ty == Timestamptz && [first, second].contains(&SPAN));
        }
    }
}

/// The day that the first three arguments name. A negative year is BC.
fn make_days(c: &Call<'_>) -> Result<i64> {
    let year = c.int(0);
    let date = calendar::Date { year: year + i64::from(year < 0), month: c.int(1), day: c.int(2) };
    let valid = year != 0 && date.is_valid();
    valid.then(|| date.days()).ok_or_else(|| time_out_of_range("date field value"))
}

fn make_time(c: &Call<'_>, first: usize) -> Result<i64> {
    let (hours, minutes) = (c.int(first), c.int(first + 1));
    let micros = float_to_integer(c.float(first + 2) * 1e6).unwrap_or(-1);
    let valid =
        (0..=24).contains(&hours) && (0..60).contains(&minutes) && (0..=MINUTE).contains(&micros);
    let time = valid.then(|| hours * HOUR + minutes * MINUTE + micros);
    time.filter(|time| *time <= DAY).ok_or_else(|| time_out_of_range("time field value"))
}

/// Here alone a bare offset is ISO's, which counts eastwards, and so it needs its sign.
fn offset_or_zone(name: &str) -> Result<TimeZone> {
    let invalid = || sql_error!(INVALID_PARAMETER_VALUE, "invalid numeric time zone \"{name}\"");
    match parse_offset(name) {
        Ok(east) => Ok(TimeZone::fixed(east)),
        Err(Fault::Syntax) if !name.starts_with(|c: char| c.is_ascii_digit()) => {
            TimeZone::find(name)
        }
        Err(_) => Err(invalid()),
    }
}

fn make_timestamp(c: &Call<'_>) -> Result<Value> {
    let local = timestamp::join(make_days(c)?, make_time(c, 3)?)?;
    let zone = match c.optional(6) {
        Some(name) => offset_or_zone(name.as_str())?,
        None if c.result == Timestamptz => c.cx.time_zone(),
        None => TimeZone::UTC,
    };
    zone.to_utc(local).map(Value::Timestamp)
}

fn make_interval(c: &Call<'_>) -> Result<Interval> {
    let [years, months, weeks, days, hours, minutes] =
        std::array::from_fn(|index| c.optional(index).map_or(0, Value::as_int));
    let seconds = c.optional(6).map_or(0.0, Value::as_float);
    if !seconds.is_finite() {
        return Err(time_out_of_range("interval"));
    }
    // PostgreSQL 15 lets the fields wrap around.
    let overflow = || SqlError::unsupported("an interval whose fields overflow");
    let micros = float_to_integer(seconds * 1e6).ok_or_else(overflow)?;
    let time = i128::from(hours * 60 + minutes) * i128::from(MINUTE) + i128::from(micros);
    Interval::checked(years * 12 + months, weeks * 7 + days, time).map_err(|_| overflow())
}

fn from_epoch(seconds: f64) -> Result<i64> {
    if seconds.is_infinite() {
        return Ok(if seconds < 0.0 { i64::MIN } else { i64::MAX });
    }
    let micros = float_to_integer((seconds + (UNIX_EPOCH / SECOND) as f64) * 1e6);
    timestamp::checked(micros.map_or(i128::MAX, i128::from))
}

fn constructors(r: &mut Registry) {
    const STAMP: [Type; 7] = [Int4, Int4, Int4, Int4, Int4, Float8, Text];
    r.add("make_date", &STAMP[..3], Date, |c| {
        Ok(Value::Date(timestamp::checked_date(make_days(c)?)?))
    });
    r.add("make_time", &STAMP[3..6], Time, |c| make_time(c, 0).map(Value::Time));
    r.add("make_timestamp", &STAMP[..6], Timestamp, make_timestamp);
    r.add("make_timestamptz", &STAMP[..6], Timestamptz, make_timestamp).stable();
    r.add("make_timestamptz", &STAMP, Timestamptz, make_timestamp).stable();
    for count in 0..=7 {
        let params = [Int4, Int4, Int4, Int4, Int4, Int4, Float8];
        r.add("make_interval", &params[..count], SPAN, make_interval);
    }
    r.add("to_timestamp", &[Float8], Timestamptz, |c| from_epoch(c.float(0)).map(Value::Timestamp));
}

pub fn register(r: &mut Registry) {
    operators(r);
    clocks(r);
    parts(r);
    constructors(r);
}
