//! `to_date` and `to_timestamp`.

use std::collections::BTreeMap;

use super::time_fields::{Field, Item, ROMAN_MONTHS, items};
use crate::time::calendar::{self, Date, JULIAN_EPOCH, MONTHS, WEEKDAYS};
use crate::time::{HOUR, MINUTE, SECOND};
use crate::{Result, SqlError, TimeZone, is_space, split_while, sql_error};

pub struct Reading {
    pub days: i64,
    pub time: i64,
    pub zone: Option<TimeZone>,
}

fn invalid(field: &str) -> SqlError {
    sql_error!(INVALID_DATETIME_FORMAT, "invalid value for \"{field}\"")
}

fn out_of_range() -> SqlError {
    sql_error!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range")
}

fn is_separator(c: char) -> bool {
    is_space(c) || c.is_ascii_punctuation()
}

/// How many digits a numeric field has.
fn width(name: &str) -> Option<usize> {
    Some(match name {
        "D" | "ID" | "Q" | "W" => 1,
        "HH" | "HH12" | "HH24" | "MI" | "SS" | "MM" | "DD" | "WW" | "IW" | "TZH" | "TZM" => 2,
        "MS" | "DDD" | "IDDD" => 3,
        "US" => 6,
        "J" | "SSSS" | "SSSSS" | "YYYY" | "YYY" | "YY" | "Y" | "IYYY" | "IYY" | "IY" | "I" => {
            name.len()
        }
        _ => name.strip_prefix("FF")?.parse().ok()?,
    })
}

struct Reader<'a> {
    rest: &'a str,
    /// What has been read, under the name of one of the fields that can give it.
    values: BTreeMap<&'static str, i64>,
    /// The last separator that was skipped beyond those of the template.
    spare_minus: bool,
}

impl Reader<'_> {
    fn set(&mut self, name: &'static str, value: i64) -> Result<()> {
        match self.values.insert(name, value) {
            Some(old) if old != value && old != 0 => {
                Err(sql_error!(INVALID_DATETIME_FORMAT, "conflicting values for \"{name}\" field"))
            }
            _ => Ok(()),
        }
    }

    fn get(&self, name: &str) -> i64 {
        self.values.get(name).copied().unwrap_or(0)
    }

    fn skip(&mut self, wanted: impl Fn(char) -> bool) -> bool {
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    /// Skips white space, and counts it.
    fn skip_space(&mut self) -> i64 {
        let (space, rest) = split_while(self.rest, is_space);
        self.rest = rest;
        space.len() as i64
    }

    /// Reads the longest of `words` that comes next, cut to `length`, and gives its place.
    fn word(&mut self, field: &str, words: &[&str], length: usize) -> Result<i64> {
        let words = words.iter().map(|word| &word[..word.len().min(length)]).zip(0..);
        let found = words.filter(|(word, _)| {
            self.rest.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word))
        });
        let (word, place) =
            found.max_by_key(|found| found.0.len()).ok_or_else(|| invalid(field))?;
        self.rest = &self.rest[word.len()..];
        Ok(place)
    }

    /// Reads a number and counts its digits. With `exactly`, another number follows at once.
    fn number(&mut self, field: &str, exactly: Option<usize>) -> Result<(i64, usize)> {
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let available = sign + split_while(&self.rest[sign..], |c| c.is_ascii_digit()).0.len();
        if available == sign || exactly.is_some_and(|length| available < length) {
            return Err(invalid(field));
        }
        let (digits, rest) = self.rest.split_at(exactly.unwrap_or(available));
        self.rest = rest;
        Ok((digits.parse::<i32>().map_err(|_| out_of_range())?.into(), digits.len()))
    }

    fn numeric_field(&mut self, name: &'static str, exactly: Option<usize>) -> Result<()> {
        if name == "TZH" {
            let west =
                self.rest.starts_with('-') || (self.spare_minus && !self.rest.starts_with('+'));
            self.skip(|c| matches!(c, '+' | '-'));
            self.set("sign", if west { -1 } else { 1 })?;
        }
        let (value, digits) = self.number(name, exactly)?;
        match name {
            "YYYY" | "IYYY" => self.set(name, value),
            "YYY" | "YY" | "Y" | "IYY" | "IY" | "I" => {
                let nearest_2020 = match value {
                    _ if digits > 3 => 0,
                    ..70 | 100..520 => 2000,
                    70..100 => 1900,
                    _ => 1000,
                };
                self.set(if name.starts_with('I') { "IYYY" } else { "YYYY" }, value + nearest_2020)
            }
            "HH" | "HH12" => self.set("HH12", 1).and(self.set("HH24", value)),
            "SSSSS" => self.set("SSSS", value),
            "MS" => self.set(name, value * 10i64.pow(3usize.saturating_sub(digits) as u32)),
            _ if name == "US" || name.starts_with("FF") => {
                self.set("digits", width(name).unwrap_or(6) as i64)?;
                self.set("US", value * 10i64.pow(6usize.saturating_sub(digits) as u32))
            }
            _ => self.set(name, value),
        }
    }

    fn word_field(&mut self, name: &'static str) -> Result<()> {
        let (slot, words, length): (_, &[&str], _) = match name {
            "MONTH" | "Month" => ("MM", &MONTHS, 9),
            "MON" | "Mon" => ("MM", &MONTHS, 3),
            "RM" => ("MM", &ROMAN_MONTHS, 4),
            "DAY" | "Day" => ("D", &WEEKDAYS, 9),
            "DY" | "Dy" => ("D", &WEEKDAYS, 3),
            "AM" | "PM" => ("PM", &["AM", "PM"], 2),
            "A.M." | "P.M." => ("PM", &["A.M.", "P.M."], 4),
            "AD" | "BC" => ("BC", &["AD", "BC"], 2),
            "A.D." | "B.C." => ("BC", &["A.D.", "B.C."], 4),
            _ => return Err(SqlError::unsupported(format!("reading the field \"{name}\""))),
        };
        let place = self.word(name, words, length)?;
        self.set(slot, place + 1)
    }

    fn field(&mut self, field: Field, next: Option<&Item>) -> Result<()> {
        let Some(width) = width(field.name) else { return self.word_field(field.name) };
        let is_crowded = match next {
            Some(Item::Field(next)) => next.name != "TZH" && self::width(next.name).is_some(),
            Some(Item::Plain(c) | Item::Quoted(c)) => c.is_ascii_digit(),
            None => false,
        };
        let fixed = is_crowded && !field.trimmed && field.ordinal.is_none();
        self.numeric_field(field.name, fixed.then_some(width))?;
        if field.ordinal.is_some() {
            self.skip(|_| true);
            self.skip(|_| true);
        }
        Ok(())
    }

    fn read(&mut self, items: &[Item]) -> Result<()> {
        // How many more characters have been skipped than the template has asked for.
        let mut ahead = 0;
        for (index, item) in items.iter().enumerate() {
            if self.rest.is_empty() {
                break;
            }
            if index == 0 || matches!(item, Item::Field(_)) {
                ahead += self.skip_space();
            }
            match *item {
                Item::Field(field) => {
                    self.spare_minus &= ahead > 0;
                    self.field(field, items.get(index + 1))?;
                    ahead = self.skip_space();
                }
                Item::Plain(c) if is_separator(c) => {
                    self.spare_minus = self.rest.starts_with('-');
                    ahead += i64::from(self.skip(is_separator)) - 1;
                }
                _ if ahead > 0 => ahead -= 1,
                _ => drop(self.skip(|_| true)),
            }
        }
        Ok(())
    }

    fn days(&self) -> Result<i64> {
        let has = |names: &[&str]| names.iter().any(|name| self.values.contains_key(name));
        let is_iso = has(&["IYYY", "IW", "ID", "IDDD"]);
        if is_iso && has(&["YYYY", "MM", "DD", "DDD", "WW", "W"]) {
            return Err(sql_error!(
                INVALID_DATETIME_FORMAT,
                "invalid combination of date conventions"
            ));
        }
        let year = (self.get("YYYY") + self.get("IYYY")) * if self.get("BC") == 2 { -1 } else { 1 };
        let year = year + i64::from(year < 0);
        let or_first = |name: &str| if self.get(name) == 0 { 1 } else { self.get(name) };
        if self.get("J") != 0 {
            return Ok(self.get("J") - JULIAN_EPOCH);
        }
        let first_monday = |year| calendar::monday(calendar::new_year(year) + 3);
        // A week or a day of 0 counts as not given.
        let day_by = |week, day| if self.get(week) == 0 { day } else { 7 * self.get(week) - 6 };
        let mut date = Date { year, month: or_first("MM"), day: day_by("W", or_first("DD")) };
        if self.get("IW") != 0 {
            if self.get("ID") > 7 {
                return Err(SqlError::unsupported("reading a day of the week above 7"));
            }
            let day = if has(&["D"]) { (self.get("D") + 5) % 7 + 1 } else { or_first("ID") };
            date = Date::from_days(first_monday(year) + 7 * (self.get("IW") - 1) + day - 1);
        }
        let day_of_year = day_by("WW", self.get("DDD") + self.get("IDDD"));
        if day_of_year != 0 && (date.month == 1 || date.day == 1) {
            if date.year == 0 && self.get("BC") != 2 {
                let message = "cannot calculate day of year without year information";
                return Err(sql_error!(INVALID_DATETIME_FORMAT, "{message}"));
            }
            if is_iso {
                return Ok(first_monday(date.year) + day_of_year - 1);
            }
            let counted = Date::from_days(calendar::new_year(year) + day_of_year - 1);
            if counted.year != year {
                return Err(out_of_range());
            }
            date.month = if date.month == 1 { counted.month } else { date.month };
            date.day = if date.day == 1 { counted.day } else { date.day };
        }
        date.is_valid().then(|| date.days()).ok_or_else(out_of_range)
    }

    fn time(&self) -> Result<i64> {
        let mut hours = self.get("HH24");
        if self.get("HH12") != 0 || self.get("PM") != 0 {
            if !(1..=12).contains(&hours) {
                return Err(sql_error!(
                    INVALID_DATETIME_FORMAT,
                    "hour \"{hours}\" is invalid for the 12-hour clock"
                ));
            }
            hours = hours % 12 + if self.get("PM") == 2 { 12 } else { 0 };
        }
        let fraction = self.get("MS") * 1000 + self.get("US");
        let parts = [
            (hours, 24, HOUR),
            (self.get("MI"), 60, MINUTE),
            (self.get("SS"), 60, SECOND),
            (self.get("SSSS"), 86400, SECOND),
            (fraction, SECOND, 1),
        ];
        let lengths =
            parts.map(|(count, limit, unit)| (0..limit).contains(&count).then(|| count * unit));
        let time = lengths.into_iter().sum::<Option<i64>>().ok_or_else(out_of_range)?;
        Ok(crate::time::round_micros(
            time,
            self.values.get("digits").map_or(6, |digits| *digits as i32),
        ))
    }

    fn zone(&self) -> Result<Option<TimeZone>> {
        let (hours, minutes) = (self.get("TZH"), self.get("TZM"));
        if !(0..16).contains(&hours) || !(0..60).contains(&minutes) {
            return Err(sql_error!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range"
            ));
        }
        let sign = self.values.get("sign").or(self.values.get("TZM").and(Some(&1)));
        Ok(sign.map(|sign| TimeZone::fixed((sign * (hours * 60 + minutes) * 60) as i32)))
    }
}

pub fn parse(text: &str, template: &str) -> Result<Reading> {
    let mut reader = Reader { rest: text, values: BTreeMap::new(), spare_minus: false };
    reader.read(&items(template)?)?;
    Ok(Reading { time: reader.time()?, days: reader.days()?, zone: reader.zone()? })
}
