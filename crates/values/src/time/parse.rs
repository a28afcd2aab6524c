//! Reads dates, times and timestamps as PostgreSQL does with `DateStyle = ISO, MDY`.
//!
//! Tokens are read from the left. Each fills the first field that suits it, and no field may be
//! filled twice.

use super::calendar::{self, Date, MONTHS, WEEKDAYS};
use super::timestamp::{self, UNIX_EPOCH};
use super::tokens::{self, Fault, Kind, parse_clock, parse_offset, split_fraction};
use super::{DAY, HOUR, MINUTE, SECOND, TimeZone};
use crate::{Context, Result, Type, Value, split_while, sql_error};

/// Longer input is refused unread.
const MAX_LENGTH: usize = 256;

/// Words that say what the next number is.
const LABELS: [&str; 10] = ["y", "m", "d", "h", "mm", "s", "j", "jd", "julian", "t"];

fn number(digits: &str) -> Result<i64, Fault> {
    Some(tokens::number(digits)?).filter(|it| i32::try_from(*it).is_ok()).ok_or(Fault::Range)
}

/// Finds a full or shortened English name, and counts from 1.
fn find_name(names: &[&str], word: &str) -> Option<i64> {
    let is_short = word.len() == 3 || matches!(word, "sept" | "tues" | "weds" | "thur" | "thurs");
    let found = |name: &&str| {
        name.eq_ignore_ascii_case(word) || (is_short && name[..3].eq_ignore_ascii_case(&word[..3]))
    };
    names.iter().position(found).map(|index| index as i64 + 1)
}

fn is_keyword(word: &str) -> bool {
    LABELS.contains(&word)
        || find_name(&MONTHS, word).or(find_name(&WEEKDAYS, word)).is_some()
        || matches!(
            word,
            "am" | "pm" | "ad" | "bc" | "at" | "on" | "today" | "tomorrow" | "yesterday"
        )
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), Fault> {
    if slot.replace(value).is_some() { Err(Fault::Syntax) } else { Ok(()) }
}

#[derive(Clone, Copy)]
enum Year {
    /// Written with one or two digits, so it is from 1970 to 2069 unless it is BC.
    Short(i64),
    Long(i64),
    /// Not written but computed, with 0 for 1 BC.
    Exact(i64),
}

impl Year {
    fn read(digits: &str) -> Result<Year, Fault> {
        number(digits).map(if digits.len() <= 2 { Year::Short } else { Year::Long })
    }
}

/// What a literal has said so far.
#[derive(Default)]
struct Fields<'a> {
    /// The literal is a `time`, so digits without separators are not a date.
    is_time: bool,
    year: Option<Year>,
    month: Option<i64>,
    day: Option<i64>,
    /// `day` counts from the start of the year.
    is_day_of_year: bool,
    is_month_named: bool,
    weekday: Option<i64>,
    hours: Option<i64>,
    minutes: Option<i64>,
    /// The microseconds beyond the minute.
    micros: Option<i64>,
    zone: Option<TimeZone>,
    /// The word `dst`, which puts clocks an hour ahead of the zone's.
    daylight: Option<()>,
    afternoon: Option<bool>,
    before_christ: Option<bool>,
    /// An infinity, or the epoch.
    special: Option<i64>,
    /// One of [`LABELS`], which waits for its number.
    label: Option<&'a str>,
}

impl<'a> Fields<'a> {
    fn has_date(&self) -> bool {
        self.year.is_some() && self.month.is_some() && self.day.is_some()
    }

    fn has_time(&self) -> bool {
        self.hours.is_some() && self.minutes.is_some() && self.micros.is_some()
    }

    fn set_days(&mut self, days: i64) -> Result<(), Fault> {
        let Date { year, month, day } = Date::from_days(days);
        set(&mut self.year, Year::Exact(year)).and(set(&mut self.month, month))?;
        set(&mut self.day, day)
    }

    /// `rest` is the microseconds beyond the hour.
    fn set_time(&mut self, hours: i64, rest: i64) -> Result<(), Fault> {
        set(&mut self.hours, hours).and(set(&mut self.minutes, rest / MINUTE))?;
        set(&mut self.micros, rest % MINUTE)
    }

    fn set_offset(&mut self, text: &str) -> Result<(), Fault> {
        let offset = parse_offset(text)?;
        set(&mut self.zone, if offset == 0 { TimeZone::UTC } else { TimeZone::fixed(offset) })
    }

    fn read(&mut self, cx: &dyn Context, text: &'a str) -> Result<(), Fault> {
        let tokens = tokens::split(text, is_keyword)?;
        // A time may follow a date, if a clock or the name of a zone shows that it does.
        let is_dated =
            matches!(tokens[..], [_, (Kind::Clock, _), ..] | [_, .., (Kind::Compound, _)]);
        for (at, &(kind, token)) in tokens.iter().enumerate() {
            let takes_date = match self.is_time {
                true => at == 0 && is_dated,
                false => self.month.is_none() || self.day.is_none(),
            };
            let is_blank = self.year.is_none() && self.month.is_none() && self.day.is_none();
            if kind == Kind::Word && token == "t" {
                let next = tokens.get(at + 1).map(|token| token.0);
                let is_before_time =
                    matches!(next, Some(Kind::Number | Kind::Clock | Kind::Compound));
                if !is_before_time || !self.is_time && !self.has_date() {
                    return Err(Fault::Syntax);
                }
            }
            let label = self.label.take_if(|_| !matches!(kind, Kind::Word | Kind::Offset));
            match (kind, label) {
                (Kind::Word, _) => self.read_word(cx, token)?,
                (Kind::Offset, _) => self.set_offset(token)?,
                (Kind::Clock, None | Some("t")) => {
                    let (hours, rest) = parse_clock(token)?;
                    self.set_time(hours, rest)?;
                }
                (Kind::Clock, _) => return Err(Fault::Syntax),
                (Kind::Compound, None) if takes_date => self.read_date(token)?,
                (Kind::Compound, None) if !token.starts_with(|c: char| c.is_ascii_digit()) => {
                    let unknown = || {
                        sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{token}\" not recognized")
                    };
                    let zone = TimeZone::named(token).ok_or_else(|| Fault::Other(unknown()))?;
                    set(&mut self.zone, zone)?;
                }
                (Kind::Compound, None | Some("t" | "j" | "jd" | "julian")) => {
                    let (digits, offset) = token.split_at(token.find('-').ok_or(Fault::Syntax)?);
                    self.set_offset(offset)?;
                    self.read_labelled(label.unwrap_or("t"), digits)?;
                }
                (Kind::Compound, _) => return Err(Fault::Syntax),
                (Kind::Number, Some(label)) => self.read_labelled(label, token)?,
                (Kind::Number, None) if token.contains('.') && is_blank && takes_date => {
                    self.read_date(token)?;
                }
                (Kind::Number, None) if self.is_time || self.has_date() || token.contains('.') => {
                    self.read_compact_time(token)?;
                }
                (Kind::Number, None) if token.len() >= 6 && (is_blank || self.hours.is_none()) => {
                    let (year, rest) = token.split_at(token.len() - 4);
                    set(&mut self.year, Year::read(year)?)?;
                    set(&mut self.month, number(&rest[..2])?)?;
                    set(&mut self.day, number(&rest[2..])?)?;
                }
                (Kind::Number, None) => self.read_date_number(token, self.is_month_named)?,
            }
        }
        Ok(())
    }

    /// A whole date with separators. A month's name counts first, wherever it stands.
    fn read_date(&mut self, mut text: &str) -> Result<(), Fault> {
        let (mut numbers, mut is_month_named) = (Vec::new(), false);
        while !text.is_empty() {
            text = text.trim_start_matches(|c: char| !c.is_ascii_alphanumeric());
            let (part, rest) = match split_while(text, |c| c.is_ascii_digit()) {
                ("", _) => split_while(text, |c| c.is_ascii_alphabetic()),
                digits => digits,
            };
            if part.starts_with(|c: char| c.is_ascii_digit()) {
                numbers.push(part);
            } else {
                set(&mut self.month, find_name(&MONTHS, part).ok_or(Fault::Syntax)?)?;
                is_month_named = true;
            }
            text = rest.get(1..).unwrap_or_default();
        }
        numbers.into_iter().try_for_each(|digits| self.read_date_number(digits, is_month_named))?;
        // Only a zone may come before such a date.
        let others = [self.hours, self.weekday].iter().any(Option::is_some)
            || self.afternoon.or(self.before_christ).is_some();
        if self.has_date() && !others { Ok(()) } else { Err(Fault::Syntax) }
    }

    /// One number of a date, whose meaning follows from its length and from what is missing.
    fn read_date_number(&mut self, digits: &str, is_month_named: bool) -> Result<(), Fault> {
        let (value, is_long) = (number(digits)?, digits.len() >= 3);
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.day, self.is_day_of_year) = (Some(1), Some(value), true);
            }
            (None, None, None) if is_long => self.year = Some(Year::Long(value)),
            (None, Some(_), None) if is_long && is_month_named => {
                self.year = Some(Year::Long(value))
            }
            (None, None, _) | (_, None, None) => self.month = Some(value),
            (_, Some(_), None) => self.day = Some(value),
            (None, Some(_), Some(_)) => self.year = Some(Year::read(digits)?),
            (Some(_), _, Some(_)) => return Err(Fault::Syntax),
        }
        Ok(())
    }

    /// `hhmm` or `hhmmss`, perhaps with a fraction of a second.
    fn read_compact_time(&mut self, digits: &str) -> Result<(), Fault> {
        let (whole, fraction) = split_fraction(digits)?;
        if !matches!(whole.len(), 4 | 6) {
            return Err(Fault::Syntax);
        }
        let (hours, rest) =
            parse_clock(&format!("{}:{}:{}", &whole[..2], &whole[2..4], &whole[4..]))?;
        self.set_time(hours, rest + fraction)
    }

    fn read_labelled(&mut self, label: &str, digits: &str) -> Result<(), Fault> {
        let (whole, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
        let value = number(whole)?;
        match label {
            "t" => self.read_compact_time(digits),
            "s" => set(&mut self.micros, value * SECOND + split_fraction(digits)?.1),
            "j" | "jd" | "julian" => {
                if !fraction.is_empty() {
                    let part: f64 = format!("0{fraction}").parse().map_err(|_| Fault::Syntax)?;
                    let time = (part * DAY as f64) as i64;
                    self.set_time(time / HOUR, time % HOUR)?;
                }
                self.set_days(value - calendar::JULIAN_EPOCH)
            }
            _ if !fraction.is_empty() => Err(Fault::Syntax),
            "y" => set(&mut self.year, Year::Long(value)),
            "m" if self.month.is_none() || self.hours.is_none() => set(&mut self.month, value),
            "d" => set(&mut self.day, value),
            "h" => set(&mut self.hours, value),
            _ => set(&mut self.minutes, value),
        }
    }

    fn read_word(&mut self, cx: &dyn Context, word: &'a str) -> Result<(), Fault> {
        if let Some(zone) = TimeZone::abbreviation(word) {
            return set(&mut self.zone, zone);
        }
        let now = || calendar::split(cx.time_zone().to_local(cx.transaction_time()));
        match word {
            "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.before_christ, word == "bc"),
            "dst" if self.zone.is_some() => set(&mut self.daylight, ()),
            "allballs" => self.set_time(0, 0).and(set(&mut self.zone, TimeZone::UTC)),
            "now" => {
                let (days, time) = now();
                let offset = cx.time_zone().offset_at(cx.transaction_time());
                self.set_days(days).and(self.set_time(time / HOUR, time % HOUR))?;
                set(&mut self.zone, TimeZone::fixed(offset))
            }
            _ if LABELS.contains(&word) => {
                self.label = Some(word);
                Ok(())
            }
            _ if self.is_time => set(&mut self.zone, TimeZone::named(word).ok_or(Fault::Syntax)?),
            "today" => self.set_days(now().0),
            "tomorrow" => self.set_days(now().0 + 1),
            "yesterday" => self.set_days(now().0 - 1),
            "infinity" => set(&mut self.special, i64::MAX),
            "-infinity" => set(&mut self.special, i64::MIN),
            "epoch" => set(&mut self.special, UNIX_EPOCH),
            _ if let Some(weekday) = find_name(&WEEKDAYS, word) => set(&mut self.weekday, weekday),
            _ if let Some(month) = find_name(&MONTHS, word) => {
                // A number that was taken for the month turns out to be the day.
                if !std::mem::replace(&mut self.is_month_named, true) && self.day.is_none() {
                    self.day = self.month.take_if(|day| (1..=31).contains(day));
                }
                set(&mut self.month, month)
            }
            _ => set(&mut self.zone, TimeZone::named(word).ok_or(Fault::Syntax)?),
        }
    }

    /// `None` if a part of the date is missing.
    fn days(&self) -> Result<Option<i64>, Fault> {
        let year = self.year.map(|year| match (year, self.before_christ == Some(true)) {
            (Year::Exact(year), _) => Ok(year),
            (Year::Short(year), false) => Ok(1970 + (year + 30) % 100),
            (Year::Short(0) | Year::Long(0), _) => Err(Fault::Range),
            (Year::Short(year) | Year::Long(year), is_bc) => {
                Ok(if is_bc { 1 - year } else { year })
            }
        });
        // The parts that are given must be possible, even if others are missing.
        let (month, day) = (self.month.unwrap_or(1), self.day.unwrap_or(1));
        let date = Date { year: year.transpose()?.unwrap_or(2000), month, day };
        let is_valid = match self.has_date() {
            true => self.is_day_of_year || date.is_valid(),
            false => (1..=12).contains(&month) && (1..=31).contains(&day),
        };
        is_valid.then(|| self.has_date().then(|| date.days())).ok_or(Fault::Range)
    }

    fn time(&self) -> Result<i64, Fault> {
        let hours = match (self.hours.unwrap_or(0), self.afternoon) {
            (13.., Some(_)) => return Err(Fault::Range),
            (hours, Some(afternoon)) => hours % 12 + 12 * i64::from(afternoon),
            (hours, None) => hours.min(25),
        };
        let time = hours * HOUR + self.minutes.unwrap_or(0) * MINUTE + self.micros.unwrap_or(0);
        if time <= DAY { Ok(time) } else { Err(Fault::Range) }
    }
}

fn read(cx: &dyn Context, ty: Type, text: &str) -> Result<Value, Fault> {
    if text.len() > MAX_LENGTH {
        return Err(Fault::Syntax);
    }
    let text = text.to_ascii_lowercase();
    let mut fields = Fields { is_time: ty == Type::Time, ..Fields::default() };
    fields.read(cx, &text)?;
    let (time, days) = (fields.time()?, fields.days()?);
    if fields.daylight.is_some() && fields.zone.as_ref().is_some_and(TimeZone::needs_date) {
        return Err(Fault::Syntax);
    }
    if ty == Type::Time {
        let lacks_date = days.is_none() && fields.zone.as_ref().is_some_and(TimeZone::needs_date);
        return (fields.has_time() && !lacks_date)
            .then_some(Value::Time(time))
            .ok_or(Fault::Syntax);
    }
    if let Some(moment) = fields.special {
        days.is_none().then_some(()).ok_or(Fault::Syntax)?;
        let date = Value::Date(timestamp::to_date(moment));
        return Ok(if ty == Type::Date { date } else { Value::Timestamp(moment) });
    }
    let days = days.ok_or(Fault::Syntax)?;
    let value = match ty {
        Type::Date => timestamp::checked_date(days).map(Value::Date),
        Type::Timestamp => timestamp::join(days, time).map(Value::Timestamp),
        _ => {
            let zone = fields.zone.unwrap_or_else(|| cx.time_zone());
            let time = time - fields.daylight.map_or(0, |()| HOUR);
            // A local time may be out of range where the moment that it names is not.
            let local = i128::from(days) * i128::from(DAY) + i128::from(time);
            let local = i64::try_from(local).ok().filter(|it| timestamp::is_finite(*it));
            zone.to_utc(local.ok_or(Fault::Range)?).map(Value::Timestamp)
        }
    };
    value.map_err(Fault::Other)
}

/// Reads a `date`, `time`, `timestamp` or `timestamptz`.
pub fn parse(cx: &dyn Context, ty: Type, text: &str) -> Result<Value> {
    let name = if ty == Type::Timestamptz { "timestamp with time zone" } else { ty.name() };
    read(cx, ty, text).map_err(|fault| fault.error(name, text))
}
