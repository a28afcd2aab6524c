//! Intervals: months, days and microseconds, kept apart because their lengths vary.

use super::{DAY, SECOND, Unit, round_micros};
use crate::error::{division_by_zero, time_out_of_range};
use crate::number::float_to_integer;
use crate::{Result, Typmod};

#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

/// The upper half of the modifier of an interval that names no fields.
pub const FULL_RANGE: i32 = 0x7FFF;
/// The fields that an interval type may name, their bits in its modifier, and the last of them.
pub const RANGES: [(&str, i32, Unit); 13] = [
    ("year", 0x0004, Unit::Year),
    ("month", 0x0002, Unit::Month),
    ("day", 0x0008, Unit::Day),
    ("hour", 0x0400, Unit::Hour),
    ("minute", 0x0800, Unit::Minute),
    ("second", 0x1000, Unit::Second),
    ("year to month", 0x0006, Unit::Month),
    ("day to hour", 0x0408, Unit::Hour),
    ("day to minute", 0x0C08, Unit::Minute),
    ("day to second", 0x1C08, Unit::Second),
    ("hour to minute", 0x0C00, Unit::Minute),
    ("hour to second", 0x1C00, Unit::Second),
    ("minute to second", 0x1800, Unit::Second),
];

/// The smallest field that a modifier keeps.
pub(super) fn last_field(typmod: Typmod) -> Unit {
    RANGES.iter().find(|range| range.1 == typmod >> 16).map_or(Unit::Second, |range| range.2)
}

impl Interval {
    pub const fn from_micros(micros: i64) -> Interval {
        Interval { months: 0, days: 0, micros }
    }

    pub(crate) fn checked(months: i64, days: i64, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(time_out_of_range("interval")),
        }
    }

    fn wide(self) -> (i64, i64, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// The length by which intervals compare: a month is 30 days, and a day 24 hours.
    pub fn span(self) -> i128 {
        let (months, days, micros) = self.wide();
        i128::from(months * 30 + days) * i128::from(DAY) + micros
    }

    pub(crate) fn add(self, other: Interval) -> Result<Interval> {
        let (a, b) = (self.wide(), other.wide());
        Interval::checked(a.0 + b.0, a.1 + b.1, a.2 + b.2)
    }

    pub(crate) fn negate(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        Interval::checked(-months, -days, -micros)
    }

    pub(crate) fn divide(self, divisor: f64) -> Result<Interval> {
        if divisor == 0.0 {
            return Err(division_by_zero());
        }
        self.scale(|field| field / divisor)
    }

    /// Scales each field. Fractions of a month become days, and fractions of a day become time.
    pub(crate) fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Interval> {
        const DAY_SECONDS: f64 = (DAY / SECOND) as f64;
        let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilled_days = to_millionths(months.fract() * 30.0);
        let seconds =
            to_millionths((days.fract() + spilled_days - spilled_days.trunc()) * DAY_SECONDS);
        let whole_days = days.trunc() + (seconds / DAY_SECONDS).trunc() + spilled_days.trunc();
        let micros = scale(self.micros as f64) + seconds % DAY_SECONDS * 1e6;
        match [months.trunc(), whole_days, micros].map(float_to_integer) {
            [Some(months), Some(days), Some(micros)] => {
                Interval::checked(months, days, micros.into())
            }
            _ => Err(time_out_of_range("interval")),
        }
    }

    pub(crate) fn justify_hours(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        let total = i128::from(days) * i128::from(DAY) + micros;
        Interval::checked(months, (total / i128::from(DAY)) as i64, total % i128::from(DAY))
    }

    pub(crate) fn justify_days(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        let total = months * 30 + days;
        Interval::checked(total / 30, total % 30, micros)
    }

    pub(crate) fn justify(self) -> Result<Interval> {
        let days = (self.span() / i128::from(DAY)) as i64;
        Interval::checked(days / 30, days % 30, self.span() % i128::from(DAY))
    }

    /// Drops whatever is smaller than `unit`. `None` if intervals have no such field.
    pub(crate) fn truncate(self, unit: Unit) -> Option<Interval> {
        Some(match (unit.micros(), unit.months()) {
            (Some(DAY), _) => Interval { micros: 0, ..self },
            (Some(length), _) => Interval { micros: self.micros / length * length, ..self },
            (_, months) => {
                let length = months? as i32;
                Interval { months: self.months / length * length, days: 0, micros: 0 }
            }
        })
    }

    pub(crate) fn fit(self, typmod: Typmod) -> Interval {
        match last_field(typmod) {
            Unit::Second => Interval { micros: round_micros(self.micros, typmod & 0xFFFF), ..self },
            unit => self.truncate(unit).expect("a range ends in a field"),
        }
    }
}
