//! The ranges of dates and timestamps, and arithmetic on them. Infinities pass through.

use super::calendar::{self, Date, JULIAN_EPOCH};
use super::{DAY, Interval, SECOND, TimeZone};
use crate::error::time_out_of_range;
use crate::{Result, SqlError};

/// 4714-11-24 BC.
const FIRST_DAY: i64 = -JULIAN_EPOCH;
/// 5874898-01-01.
const END_OF_DATES: i64 = 2_145_031_949;
/// 294277-01-01.
const END_OF_TIMESTAMPS: i64 = 106_751_983;
/// 1970-01-01.
pub const UNIX_EPOCH: i64 = -946_684_800 * SECOND;

/// The number in a [`crate::Value::Timestamp`], from microseconds since 1970.
pub const fn timestamp_from_unix_micros(micros: i64) -> i64 {
    micros + UNIX_EPOCH
}

pub fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub fn is_finite_date(date: i32) -> bool {
    date != i32::MIN && date != i32::MAX
}

pub fn checked_date(days: i64) -> Result<i32> {
    let valid = (FIRST_DAY..END_OF_DATES).contains(&days);
    valid.then_some(days as i32).ok_or_else(|| time_out_of_range("date"))
}

pub fn checked(micros: i128) -> Result<i64> {
    let valid =
        (i128::from(FIRST_DAY * DAY)..i128::from(END_OF_TIMESTAMPS * DAY)).contains(&micros);
    valid.then_some(micros as i64).ok_or_else(|| time_out_of_range("timestamp"))
}

pub fn join(days: i64, micros: i64) -> Result<i64> {
    checked(i128::from(days) * i128::from(DAY) + i128::from(micros))
}

pub fn from_date(date: i32) -> Result<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => join(date.into(), 0),
    }
}

pub fn to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Adds months, then days, on the clocks of `zone`, and then the rest as elapsed time.
pub fn add(mut timestamp: i64, interval: Interval, zone: &TimeZone) -> Result<i64> {
    if !is_finite(timestamp) {
        return Ok(timestamp);
    }
    if interval.months != 0 {
        let (days, time) = calendar::split(zone.to_local(timestamp));
        let date = Date::from_days(days).add_months(interval.months.into());
        timestamp = zone.to_utc(join(date.days(), time)?)?;
    }
    if interval.days != 0 {
        timestamp = zone.to_utc(join(interval.days.into(), zone.to_local(timestamp))?)?;
    }
    checked(i128::from(timestamp) + i128::from(interval.micros))
}

pub fn difference(later: i64, earlier: i64) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(crate::sql_error!(
            DATETIME_FIELD_OVERFLOW,
            "cannot subtract infinite timestamps"
        ));
    }
    let micros = later
        .checked_sub(earlier)
        .ok_or_else(|| SqlError::unsupported("a difference of over 292,000 years"))?;
    Interval::from_micros(micros).justify_hours()
}

/// The difference of two local times in years, months and days, as people count an age.
pub fn age(later: i64, earlier: i64) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(SqlError::unsupported("the age of an infinite timestamp"));
    }
    if later < earlier {
        return age(earlier, later)?.negate();
    }
    let ((to, to_time), (from, from_time)) = (calendar::split(later), calendar::split(earlier));
    let (to, from) = (Date::from_days(to), Date::from_days(from));
    let mut months = (to.year - from.year) * 12 + to.month - from.month;
    let mut days = to.day - from.day - i64::from(to_time < from_time);
    while days < 0 {
        days += calendar::days_in_month(from.year, from.month);
        months -= 1;
    }
    Interval::checked(months, days, (to_time - from_time).rem_euclid(DAY).into())
}
