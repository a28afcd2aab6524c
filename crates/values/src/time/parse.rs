//! Reads dates, times and timestamps as PostgreSQL does with `DateStyle = ISO, MDY`.

use super::calendar::{self, Date, MONTHS, WEEKDAYS};
use super::timestamp::{self, UNIX_EPOCH};
use super::zone::parse_offset;
use super::{DAY, HOUR, MINUTE, SECOND, TimeZone};
use crate::{Context, Result, SqlError, Type, Value, sql_error, trim_space};

/// Longer input is refused unread.
const MAX_LENGTH: usize = 128;

#[derive(Debug)]
pub enum Fault {
    Syntax,
    Range,
    Offset,
    Other(SqlError),
}

impl Fault {
    pub fn error(self, ty: impl std::fmt::Display, text: &str) -> SqlError {
        match self {
            Fault::Syntax => {
                sql_error!(
                    INVALID_DATETIME_FORMAT,
                    "invalid input syntax for type {ty}: \"{text}\""
                )
            }
            Fault::Range => {
                sql_error!(
                    DATETIME_FIELD_OVERFLOW,
                    "date/time field value out of range: \"{text}\""
                )
            }
            Fault::Offset => sql_error!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range: \"{text}\""
            ),
            Fault::Other(error) => error,
        }
    }
}

fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse().map_err(|_| Fault::Range)
}

/// Splits off what follows a decimal point, as microseconds.
fn split_fraction(text: &str) -> Result<(&str, i64), Fault> {
    let Some(point) = text.find('.') else { return Ok((text, 0)) };
    let fraction: f64 = format!("0{}", &text[point..]).parse().map_err(|_| Fault::Syntax)?;
    Ok((&text[..point], (fraction * 1e6).round_ties_even() as i64))
}

/// Reads `h:m`, `h:m:s[.f]` or `m:s.f`, as hours and the microseconds beyond them.
pub fn parse_clock(text: &str) -> Result<(i64, i64), Fault> {
    let (whole, fraction) = split_fraction(text)?;
    let mut parts = whole.split(':').map(|part| if part.is_empty() { Ok(0) } else { number(part) });
    let (hours, minutes, seconds) = match [parts.next(), parts.next(), parts.next(), parts.next()] {
        [Some(minutes), Some(seconds), None, _] if whole != text => (0, minutes?, seconds?),
        [Some(hours), Some(minutes), seconds, None] => {
            (hours?, minutes?, seconds.unwrap_or(Ok(0))?)
        }
        _ => return Err(Fault::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Fault::Range);
    }
    Ok((hours, minutes * MINUTE + seconds * SECOND + fraction))
}

/// Finds a full or shortened English name.
fn find_name(names: &[&str], word: &str) -> Option<i64> {
    let is_short = word.len() == 3 || matches!(word, "sept" | "tues" | "weds" | "thur" | "thurs");
    let found = |name: &&str| {
        name.eq_ignore_ascii_case(word) || (is_short && name[..3].eq_ignore_ascii_case(&word[..3]))
    };
    names.iter().position(found).map(|index| index as i64)
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), Fault> {
    if slot.replace(value).is_some() { Err(Fault::Syntax) } else { Ok(()) }
}

/// What a literal has said so far.
#[derive(Default)]
struct Fields<'a> {
    /// The numbers of the date, as written.
    numbers: Vec<&'a str>,
    named_month: Option<i64>,
    days: Option<i64>,
    time: Option<(i64, i64)>,
    zone: Option<TimeZone>,
    afternoon: Option<bool>,
    before_christ: Option<bool>,
    /// Digits without separators are a time, not a date.
    wants_time: bool,
}

impl<'a> Fields<'a> {
    fn has_date(&self) -> bool {
        self.days.is_some() || self.numbers.len() + usize::from(self.named_month.is_some()) >= 3
    }

    fn read(&mut self, cx: &dyn Context, mut rest: &'a str) -> Result<(), Fault> {
        while let Some(first) = rest.chars().next() {
            let span = |keep: &dyn Fn(char) -> bool| {
                let after_first = &rest[first.len_utf8()..];
                rest.split_at(rest.len() - after_first.trim_start_matches(keep).len())
            };
            let (token, after) = match first {
                '0'..='9' => span(&|c| c.is_ascii_digit()),
                'a'..='z' => span(&|c| c.is_ascii_alphabetic()),
                '+' | '-' => span(&|c| matches!(c, '0'..='9' | ':')),
                _ if first.is_ascii() => span(&|_| false),
                _ => return Err(Fault::Syntax),
            };
            let is_word = first.is_ascii_alphabetic();
            let is_month = is_word && find_name(&MONTHS, token).is_some();
            rest = match (first, after.chars().next()) {
                ('+' | '-', _) => self.read_offset(token).map(|()| after)?,
                ('0'..='9', Some(':')) => {
                    let (clock, after) = span(&|c| matches!(c, '0'..='9' | ':' | '.'));
                    set(&mut self.time, parse_clock(clock)?).map(|()| after)?
                }
                ('0'..='9', Some('.')) if token.len() == 6 => {
                    let (digits, after) = span(&|c| matches!(c, '0'..='9' | '.'));
                    self.read_compact_time(digits).map(|()| after)?
                }
                (_, Some(separator @ ('-' | '/' | '.')))
                    if (first.is_ascii_digit() || is_month) && !self.has_date() =>
                {
                    let named = is_month || after[1..].starts_with(|c: char| c.is_alphabetic());
                    let (date, after) = span(&|c| {
                        c == separator || c.is_ascii_digit() || (named && c.is_ascii_alphabetic())
                    });
                    self.read_date(date, separator).map(|()| after)?
                }
                ('0'..='9', _) => self.read_number(token).map(|()| after)?,
                (_, Some('/' | '_' | '+' | '-' | '0'..='9'))
                    if is_word && !is_month && token != "t" =>
                {
                    let (name, after) = span(&|c| c.is_ascii_alphanumeric() || "/_+-:".contains(c));
                    self.read_name(name).map(|()| after)?
                }
                _ if is_word => self.read_word(cx, token).map(|()| after)?,
                _ => after,
            };
        }
        Ok(())
    }

    /// Reads a word with digits or punctuation in it: a Julian day, or a time zone.
    fn read_name(&mut self, name: &str) -> Result<(), Fault> {
        if let Some(Ok(day)) = name.strip_prefix('j').map(number) {
            return set(&mut self.days, day - calendar::JULIAN_EPOCH);
        }
        let fault = |error| if name.contains('/') { Fault::Other(error) } else { Fault::Syntax };
        set(&mut self.zone, TimeZone::find(name).map_err(fault)?)
    }

    fn read_offset(&mut self, token: &str) -> Result<(), Fault> {
        let offset = match token.len() {
            1 => return Err(Fault::Syntax),
            length @ 4.. if !token.contains(':') => {
                parse_offset(&format!("{}:{}", &token[..length - 2], &token[length - 2..]))
            }
            _ => parse_offset(token),
        };
        match offset.filter(|offset| offset.abs() < 16 * 3600).ok_or(Fault::Offset)? {
            0 => set(&mut self.zone, TimeZone::UTC),
            offset => set(&mut self.zone, TimeZone::fixed(offset)),
        }
    }

    fn read_date(&mut self, date: &'a str, separator: char) -> Result<(), Fault> {
        for part in date.split(separator).filter(|part| !part.is_empty()) {
            match find_name(&MONTHS, part) {
                Some(month) => set(&mut self.named_month, month + 1)?,
                None => self.numbers.push(part),
            }
        }
        Ok(())
    }

    fn read_compact_time(&mut self, digits: &str) -> Result<(), Fault> {
        let (whole, fraction) = split_fraction(digits)?;
        if !matches!(whole.len(), 4 | 6) {
            return Err(Fault::Syntax);
        }
        let (hours, rest) =
            parse_clock(&format!("{}:{}:{}", &whole[..2], &whole[2..4], &whole[4..]))?;
        set(&mut self.time, (hours, rest + fraction))
    }

    fn read_number(&mut self, digits: &'a str) -> Result<(), Fault> {
        if self.has_date() || self.wants_time {
            return self.read_compact_time(digits);
        }
        match digits.len() {
            length @ 6.. if self.numbers.is_empty() && self.named_month.is_none() => {
                let year = expand_year(&digits[..length - 4])?;
                let rest = number(&digits[length - 4..])?;
                let date = Date { year, month: rest / 100, day: rest % 100 };
                self.days = Some(date.is_valid().then(|| date.days()).ok_or(Fault::Range)?);
            }
            _ => self.numbers.push(digits),
        }
        Ok(())
    }

    fn read_word(&mut self, cx: &dyn Context, word: &str) -> Result<(), Fault> {
        let today = || calendar::split(cx.time_zone().to_local(cx.transaction_time())).0;
        match word {
            "t" | "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.before_christ, word == "bc"),
            "today" => set(&mut self.days, today()),
            "tomorrow" => set(&mut self.days, today() + 1),
            "yesterday" => set(&mut self.days, today() - 1),
            "allballs" => set(&mut self.time, (0, 0)),
            _ if find_name(&WEEKDAYS, word).is_some() => Ok(()),
            _ => match find_name(&MONTHS, word) {
                Some(month) => set(&mut self.named_month, month + 1),
                None => set(&mut self.zone, TimeZone::find(word).map_err(|_| Fault::Syntax)?),
            },
        }
    }

    fn days(&self) -> Result<i64, Fault> {
        let (year, month, day) = match (self.days, self.named_month, &self.numbers[..]) {
            (Some(days), None, []) => return Ok(days),
            (None, None, &[year, day]) if year.len() == 4 && day.len() == 3 => {
                let (first, day) = (calendar::new_year(number(year)?), number(day)?);
                return (1..=366).contains(&day).then_some(first + day - 1).ok_or(Fault::Syntax);
            }
            (None, None, &[month]) if month.len() <= 2 && !(1..=12).contains(&number(month)?) => {
                return Err(Fault::Range);
            }
            (None, None, &[year, month, day]) if year.len() > 2 => (year, number(month)?, day),
            (None, None, &[month, day, year]) => (year, number(month)?, day),
            (None, Some(month), &[year, day]) if year.len() > 2 => (year, month, day),
            (None, Some(month), &[day, year]) => (year, month, day),
            _ => return Err(Fault::Syntax),
        };
        let is_bc = self.before_christ == Some(true);
        let year = if is_bc { number(year)? } else { expand_year(year)? };
        let date = Date { year: if is_bc { 1 - year } else { year }, month, day: number(day)? };
        (year > 0 && date.is_valid()).then(|| date.days()).ok_or(Fault::Range)
    }

    fn time(&self) -> Result<i64, Fault> {
        let (hours, rest) = self.time.unwrap_or_default();
        let hours = match self.afternoon {
            Some(_) if hours > 12 => return Err(Fault::Range),
            Some(afternoon) => hours % 12 + 12 * i64::from(afternoon),
            None => hours.min(25),
        };
        Some(hours * HOUR + rest).filter(|time| *time <= DAY).ok_or(Fault::Range)
    }
}

/// A year of one or two digits is from 1970 to 2069.
fn expand_year(digits: &str) -> Result<i64, Fault> {
    let year = number(digits)?;
    Ok(if digits.len() > 2 { year } else { 1970 + (year + 30) % 100 })
}

fn read(cx: &dyn Context, ty: Type, text: &str) -> Result<Value, Fault> {
    if text.len() > MAX_LENGTH {
        return Err(Fault::Syntax);
    }
    let text = trim_space(text).to_ascii_lowercase();
    let special = match text.as_str() {
        "now" if ty == Type::Timestamptz => Some(cx.transaction_time()),
        "now" => Some(cx.time_zone().to_local(cx.transaction_time())),
        _ if ty == Type::Time => None,
        "infinity" => Some(i64::MAX),
        "-infinity" => Some(i64::MIN),
        "epoch" => Some(UNIX_EPOCH),
        _ => None,
    };
    if let Some(moment) = special {
        return Ok(match ty {
            Type::Date => Value::Date(timestamp::to_date(moment)),
            Type::Time => Value::Time(calendar::split(moment).1),
            _ => Value::Timestamp(moment),
        });
    }
    let mut fields = Fields { wants_time: ty == Type::Time, ..Fields::default() };
    fields.read(cx, &text)?;
    let time = fields.time()?;
    if ty == Type::Time {
        if !fields.numbers.is_empty() {
            fields.days()?;
        }
        return fields.time.map(|_| Value::Time(time)).ok_or(Fault::Syntax);
    }
    let days = fields.days()?;
    let value = match ty {
        Type::Date => timestamp::checked_date(days).map(Value::Date),
        Type::Timestamp => timestamp::join(days, time).map(Value::Timestamp),
        _ => {
            let zone = fields.zone.unwrap_or_else(|| cx.time_zone());
            timestamp::join(days, time).and_then(|local| zone.to_utc(local)).map(Value::Timestamp)
        }
    };
    value.map_err(Fault::Other)
}

/// Reads a `date`, `time`, `timestamp` or `timestamptz`.
pub fn parse(cx: &dyn Context, ty: Type, text: &str) -> Result<Value> {
    let name = if ty == Type::Timestamptz { "timestamp with time zone" } else { ty.name() };
    read(cx, ty, text).map_err(|fault| fault.error(name, text))
}
