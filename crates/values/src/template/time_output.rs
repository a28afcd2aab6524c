//! `to_char` for timestamps and intervals.

use super::ordinal_suffix;
use super::time_fields::{Field, Item, ROMAN_MONTHS, items};
use crate::time::calendar::{self, Date, JULIAN_EPOCH, MONTHS, WEEKDAYS};
use crate::time::fields::ordinal_period;
use crate::time::{SECOND, format_offset, timestamp};
use crate::{Context, Result, Text, Type, Value, sql_error};

/// The parts of a timestamp, or of an interval, which has no day on the calendar.
struct Parts {
    date: Date,
    days: Option<i64>,
    time: i64,
    offset: i32,
    zone: Text,
}

impl Parts {
    fn days(&self) -> Result<i64> {
        self.days.ok_or_else(|| {
            sql_error!(
                INVALID_DATETIME_FORMAT,
                "invalid format specification for an interval value"
            )
        })
    }

    /// A numeric field and its usual count of digits.
    fn number(&self, name: &str) -> Result<Option<(i64, usize)>> {
        let Date { year, month, day } = self.date;
        let (hours, minutes, micros) = calendar::clock(self.time);
        let last_digits = |year: i64| {
            let year = if self.days.is_some() { calendar::year_of_era(year) } else { year };
            (if name.len() < 4 { year % 10i64.pow(name.len() as u32) } else { year }, name.len())
        };
        let day_of_year = self
            .days
            .map_or((year * 12 + month) * 30 + day, |days| days - calendar::new_year(year) + 1);
        // PostgreSQL counts these for an interval as if it were a date.
        if self.days.is_none() && matches!(name, "IYYY" | "IYY" | "IY" | "I" | "IW" | "IDDD" | "J")
        {
            return Err(crate::SqlError::unsupported(format!("\"{name}\" of an interval")));
        }
        let iso_day = || self.days().map(|days| calendar::weekday(days - 1) + 1);
        let fraction = |digits: usize| (micros % SECOND / 10i64.pow(6 - digits as u32), digits);
        Ok(Some(match name {
            "HH" | "HH12" => (if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
            "HH24" => (hours, 2),
            "MI" => (minutes, 2),
            "SS" => (micros / SECOND, 2),
            "MS" => fraction(3),
            "US" => fraction(6),
            "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
                fraction(usize::from(name.as_bytes()[2] - b'0'))
            }
            "SSSS" | "SSSSS" => (self.time / SECOND, 0),
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(year),
            "IYYY" | "IYY" | "IY" | "I" => last_digits(calendar::iso_week(self.days()?).0),
            "CC" if self.days.is_some() => (ordinal_period(year, 100), 2),
            "CC" => (year / 100, 2),
            "Q" if month != 0 => ((month - 1) / 3 + 1, 0),
            "MM" => (month, 2),
            "WW" => ((day_of_year - 1) / 7 + 1, 2),
            "W" => ((day - 1) / 7 + 1, 0),
            "IW" => (calendar::iso_week(self.days()?).1, 2),
            "DDD" => (day_of_year, 3),
            "IDDD" => (7 * (calendar::iso_week(self.days()?).1 - 1) + iso_day()?, 3),
            "DD" => (day, 2),
            "D" => (calendar::weekday(self.days()?) + 1, 0),
            "ID" => (iso_day()?, 0),
            "J" => (self.days()? + JULIAN_EPOCH, 0),
            _ => return Ok(None),
        }))
    }

    /// A field that is not a plain number, and the width that it is padded to.
    fn word(&self, field: Field) -> Result<(String, usize)> {
        let Date { year, month, .. } = self.date;
        let either = |first: bool, words: [&str; 2]| {
            let word = words[usize::from(!first)];
            if field.name.contains('.') { word.to_owned() } else { word.replace('.', "") }
        };
        let name = |name: &str| match field.name {
            "MON" | "Mon" | "DY" | "Dy" => (name[..3].to_owned(), 0),
            _ => (name.to_owned(), 9),
        };
        let offset = self.days().map(|_| format_offset(self.offset / 60 * 60, field.name != "OF"));
        Ok(match field.name {
            "AM" | "PM" | "A.M." | "P.M." => {
                (either(calendar::clock(self.time).0 % 24 < 12, ["A.M.", "P.M."]), 0)
            }
            "AD" | "BC" | "A.D." | "B.C." => {
                (self.days().map(|_| either(year > 0, ["A.D.", "B.C."]))?, 0)
            }
            "MONTH" | "Month" | "MON" | "Mon" => {
                self.days().map(|_| name(MONTHS[month as usize - 1]))?
            }
            "DAY" | "Day" | "DY" | "Dy" => name(WEEKDAYS[calendar::weekday(self.days()?) as usize]),
            "RM" if year != 0 || month != 0 => {
                let index = if month < 0 || (month == 0 && year < 0) { month } else { month - 1 };
                (ROMAN_MONTHS[index.rem_euclid(12) as usize].to_owned(), 4)
            }
            "Y,YYY" => {
                let year = self.number("YYYY")?.map_or(0, |year| year.0);
                (format!("{},{:03}", year / 1000, year % 1000), 0)
            }
            "TZ" => (self.days().map(|_| self.zone.to_string())?, 0),
            "OF" if field.trimmed => (offset?.replace("+0", "+").replace("-0", "-"), 0),
            "OF" => (offset?, 0),
            "TZH" => (offset?[..3].to_owned(), 0),
            "TZM" => (offset?[4..].to_owned(), 0),
            _ => (String::new(), 0),
        })
    }

    fn show(&self, field: Field) -> Result<String> {
        if let Some((number, digits)) = self.number(field.name)? {
            let is_fraction = matches!(field.name, "MS" | "US") || field.name.starts_with("FF");
            let sign = usize::from(number < 0 && !is_fraction && !field.name.contains(['D', 'W']));
            let width = if field.trimmed && !is_fraction { 0 } else { digits + sign };
            let text = format!("{number:0width$}");
            let suffix = field.ordinal.map(|lower| ordinal_suffix(&text, lower));
            return Ok(text + &suffix.unwrap_or_default());
        }
        let (mut word, width) = self.word(field)?;
        if field.lower {
            word.make_ascii_lowercase();
        } else if !field.name.contains(char::is_lowercase) {
            word.make_ascii_uppercase();
        }
        Ok(if field.trimmed { word } else { format!("{word:width$}") })
    }
}

pub fn format(cx: &dyn Context, ty: Type, value: &Value, template: &str) -> Result<Option<String>> {
    let parts = match *value {
        _ if template.is_empty() => return Ok(None),
        Value::Interval(interval) => {
            let months = i64::from(interval.months);
            let date = Date { year: months / 12, month: months % 12, day: interval.days.into() };
            Parts { date, days: None, time: interval.micros, offset: 0, zone: Text::new() }
        }
        Value::Timestamp(moment) if timestamp::is_finite(moment) => {
            let zone = (ty == Type::Timestamptz).then(|| cx.time_zone());
            let (offset, zone) = zone
                .map(|zone| (zone.offset_at(moment), zone.abbreviation_at(moment)))
                .unwrap_or_default();
            let (days, time) = calendar::split(moment + i64::from(offset) * SECOND);
            Parts { date: Date::from_days(days), days: Some(days), time, offset, zone }
        }
        _ => return Ok(None),
    };
    let mut text = String::new();
    for item in items(template)? {
        match item {
            Item::Field(field) => text.push_str(&parts.show(field)?),
            Item::Plain(c) | Item::Quoted(c) => text.push(c),
        }
    }
    Ok(Some(text))
}
