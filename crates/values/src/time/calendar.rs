//! Days since 2000-01-01, and the year, month and day that they fall on. Year 0 is 1 BC.

use super::{DAY, HOUR, MINUTE};

pub const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats after 400 years, weekdays included.
pub const DAYS_PER_CYCLE: i64 = 146_097;
/// The Julian day number of 2000-01-01.
pub const JULIAN_EPOCH: i64 = 2_451_545;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

fn is_leap(year: i64) -> bool {
    year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)
}

pub fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(is_leap(year)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// The day number of the first of January.
pub fn new_year(year: i64) -> i64 {
    let years = year - 2000;
    let leap_days = |period: i64| (years + period - 1).div_euclid(period);
    365 * years + leap_days(4) - leap_days(100) + leap_days(400)
}

/// Sunday is 0.
pub fn weekday(days: i64) -> i64 {
    (days + 6).rem_euclid(7)
}

/// The Monday on or before a day.
pub fn monday(days: i64) -> i64 {
    days - weekday(days - 1)
}

/// The ISO year and week. A week belongs to the year of its Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = monday(days) + 3;
    let year = Date::from_days(thursday).year;
    (year, (thursday - new_year(year)) / 7 + 1)
}

/// The year as it is written, counting backwards for BC.
pub fn year_of_era(year: i64) -> i64 {
    if year > 0 { year } else { 1 - year }
}

/// Hours, minutes and the microseconds of the minute, each with the sign of `micros`.
pub fn clock(micros: i64) -> (i64, i64, i64) {
    (micros / HOUR, micros % HOUR / MINUTE, micros % MINUTE)
}

/// The day and the time of day of a finite timestamp.
pub fn split(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(DAY), timestamp.rem_euclid(DAY))
}

impl Date {
    pub fn from_days(days: i64) -> Date {
        // The estimate from the mean year is off by one at most.
        let mut year = 2001 + (days * 400).div_euclid(DAYS_PER_CYCLE);
        while new_year(year) > days {
            year -= 1;
        }
        let (mut month, mut day) = (1, days - new_year(year) + 1);
        while day > days_in_month(year, month) {
            day -= days_in_month(year, month);
            month += 1;
        }
        Date { year, month, day }
    }

    pub fn days(self) -> i64 {
        let months: i64 = (1..self.month).map(|month| days_in_month(self.year, month)).sum();
        new_year(self.year) + months + self.day - 1
    }

    pub fn is_valid(self) -> bool {
        i32::try_from(self.year).is_ok()
            && (1..=12).contains(&self.month)
            && (1..=days_in_month(self.year, self.month)).contains(&self.day)
    }

    /// Keeps the day of the month, or takes the last day of a shorter month.
    pub fn add_months(self, months: i64) -> Date {
        let index = self.year * 12 + self.month - 1 + months;
        let (year, month) = (index.div_euclid(12), index.rem_euclid(12) + 1);
        Date { year, month, day: self.day.min(days_in_month(year, month)) }
    }
}
