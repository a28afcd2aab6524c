//! `extract` and `date_trunc`.

use super::calendar::{self, Date, JULIAN_EPOCH};
use super::timestamp::{self, UNIX_EPOCH};
use super::{DAY, HOUR, Interval, MINUTE, SECOND, TimeZone, Unit};
use crate::{Context, Numeric, Result, SqlError, Type, Value, sql_error};

fn parse_unit(name: &str, ty: Type) -> Result<Unit> {
    Unit::parse(name).ok_or_else(|| unknown_unit(name, ty))
}

fn unknown_unit(name: &str, ty: Type) -> SqlError {
    let name = name.to_ascii_lowercase();
    sql_error!(INVALID_PARAMETER_VALUE, "unit \"{name}\" not recognized for type {ty}")
}

fn unsupported_unit(name: &str, ty: Type) -> SqlError {
    let name = name.to_ascii_lowercase();
    sql_error!(FEATURE_NOT_SUPPORTED, "unit \"{name}\" not supported for type {ty}")
}

fn clock_field(unit: Unit, micros: i64) -> Option<Numeric> {
    let of_minute = i128::from(micros % MINUTE);
    Some(match unit {
        Unit::Microsecond => Numeric::new(of_minute, 0),
        Unit::Millisecond => Numeric::new(of_minute, 3),
        Unit::Second => Numeric::new(of_minute, 6),
        Unit::Minute => (micros % HOUR / MINUTE).into(),
        Unit::Hour => (micros / HOUR).into(),
        _ => return None,
    })
}

/// The century or millennium of a year. Like years, they have no zero.
pub fn ordinal_period(year: i64, length: i64) -> i64 {
    let period = (year - 1).div_euclid(length);
    if period >= 0 { period + 1 } else { period }
}

fn date_field(unit: Unit, days: i64) -> Option<Numeric> {
    let date = Date::from_days(days);
    let value = match unit {
        Unit::Day => date.day,
        Unit::Week => calendar::iso_week(days).1,
        Unit::Month => date.month,
        Unit::Quarter => (date.month + 2) / 3,
        Unit::Year => ordinal_period(date.year, 1),
        Unit::Decade => date.year.div_euclid(10),
        Unit::Century => ordinal_period(date.year, 100),
        Unit::Millennium => ordinal_period(date.year, 1000),
        Unit::DayOfWeek => calendar::weekday(days),
        Unit::IsoDayOfWeek => calendar::weekday(days - 1) + 1,
        Unit::DayOfYear => days - calendar::new_year(date.year) + 1,
        Unit::IsoYear => ordinal_period(calendar::iso_week(days).0, 1),
        Unit::Julian => days + JULIAN_EPOCH,
        Unit::Epoch => days * (DAY / SECOND) - UNIX_EPOCH / SECOND,
        _ => return None,
    };
    Some(value.into())
}

fn interval_field(unit: Unit, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    let value = match unit {
        Unit::Epoch => {
            // Here a year is 365.25 days, which is 5.25 more than twelve months of 30.
            let extra = i128::from(months / 12) * i128::from(21 * DAY / 4);
            return Some(Numeric::new(interval.span() + extra, 6));
        }
        Unit::Day => interval.days.into(),
        Unit::Month => months % 12,
        Unit::Quarter => months % 12 / 3 + 1,
        _ => match unit.months() {
            Some(length) => months / length,
            None => return clock_field(unit, interval.micros),
        },
    };
    Some(value.into())
}

fn timestamp_field(unit: Unit, moment: i64, zone: Option<TimeZone>) -> Result<Option<Numeric>> {
    let offset = zone.map(|zone| i64::from(zone.offset_at(moment)));
    let (days, time) = calendar::split(moment + offset.unwrap_or(0) * SECOND);
    Ok(match unit {
        Unit::Epoch => Some(Numeric::new(i128::from(moment) - i128::from(UNIX_EPOCH), 6)),
        Unit::Julian => {
            let fraction = Numeric::from(time).divide(&DAY.into())?;
            Some(fraction.add(&(days + JULIAN_EPOCH).into())?)
        }
        Unit::Zone => offset.map(Numeric::from),
        Unit::ZoneHour => offset.map(|offset| (offset / 3600).into()),
        Unit::ZoneMinute => offset.map(|offset| (offset / 60 % 60).into()),
        _ => clock_field(unit, time).or_else(|| date_field(unit, days)),
    })
}

/// NULL for a field of an infinite value that does not grow without end.
pub fn extract(cx: &dyn Context, name: &str, ty: Type, value: &Value) -> Result<Option<Numeric>> {
    use Unit::*;
    let unit = parse_unit(name, ty)?;
    let grows = matches!(unit, Year | Decade | Century | Millennium | Epoch | IsoYear | Julian);
    let field = match *value {
        Value::Date(_) if date_field(unit, 0).is_none() => None,
        Value::Date(i32::MAX) | Value::Timestamp(i64::MAX) => {
            return Ok(grows.then_some(Numeric::INFINITY));
        }
        Value::Date(i32::MIN) | Value::Timestamp(i64::MIN) => {
            return Ok(grows.then_some(Numeric::NEGATIVE_INFINITY));
        }
        Value::Date(days) => date_field(unit, days.into()),
        Value::Time(micros) if unit == Epoch => Some(Numeric::new(micros.into(), 6)),
        Value::Time(micros) => clock_field(unit, micros),
        Value::Interval(interval) => interval_field(unit, interval),
        _ => {
            let zone = (ty == Type::Timestamptz).then(|| cx.time_zone());
            timestamp_field(unit, value.as_micros(), zone)?
        }
    };
    field.map(Some).ok_or_else(|| unsupported_unit(name, ty))
}

fn truncation_unit(name: &str, ty: Type) -> Result<Unit> {
    match parse_unit(name, ty)? {
        unit if unit <= Unit::Millennium => Ok(unit),
        Unit::Zone | Unit::ZoneHour | Unit::ZoneMinute => Err(unsupported_unit(name, ty)),
        _ => Err(unknown_unit(name, ty)),
    }
}

pub fn truncate_interval(name: &str, interval: Interval) -> Result<Interval> {
    let unit = truncation_unit(name, Type::Interval)?;
    interval.truncate(unit).ok_or_else(|| unsupported_unit(name, Type::Interval))
}

pub fn truncate_timestamp(name: &str, ty: Type, moment: i64, zone: &TimeZone) -> Result<i64> {
    if !timestamp::is_finite(moment) {
        return Ok(moment);
    }
    let unit = truncation_unit(name, ty)?;
    let (days, time) = calendar::split(zone.to_local(moment));
    let first_day = match (unit, unit.micros(), unit.months()) {
        (Unit::Day, ..) => days,
        (_, Some(length), _) => return timestamp::checked((moment - time % length).into()),
        (_, _, Some(length)) => {
            let date = Date { day: 1, ..Date::from_days(days) };
            let first_year = i64::from(unit >= Unit::Century);
            let months = (date.year - first_year) * 12 + date.month - 1;
            date.add_months(-months.rem_euclid(length)).days()
        }
        _ => calendar::monday(days),
    };
    zone.to_utc(timestamp::join(first_day, 0)?)
}
