//! Reads intervals: `1 year 2 days 03:04:05 ago`, SQL's `1-2 3 4:05`, and ISO 8601's `P1Y2DT3H`.

use baton_model::Level;

use super::interval::last_field;
use super::tokens::{Fault, parse_clock};
use super::{DAY, HOUR, Interval, MINUTE, RANGES, SECOND, Unit};
use crate::{Context, Result, Typmod, split_while, sql_error};

#[derive(Default)]
struct Total {
    years: i64,
    months: i64,
    days: i64,
    micros: i128,
    /// A bit for each unit that has been given, since none may be given twice.
    seen: u32,
}

/// Splits a decimal into its whole part and its fraction, both with its sign.
fn parse_amount(text: &str) -> Result<(i64, f64), Fault> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if unsigned.is_empty() || !whole.bytes().chain(fraction.bytes()).all(|c| c.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    let whole: i64 =
        format!("{}0{whole}", if sign < 0 { "-" } else { "" }).parse().map_err(|_| Fault::Range)?;
    let fraction: f64 = format!("0.{fraction}").parse().map_err(|_| Fault::Syntax)?;
    Ok((whole, sign as f64 * fraction))
}

/// The whole part and the fraction of the number that `text` starts with, and the text after it.
fn iso_number(text: &str) -> Result<(i64, f64, &str), Fault> {
    let could_belong = |c: char| matches!(c, '0'..='9' | '.' | '-' | '+' | 'e' | 'E');
    let longest = split_while(text, could_belong).0.len();
    let mut readings = (1..=longest).rev().map(|end| (text[..end].parse::<f64>(), &text[end..]));
    match readings.find(|(number, _)| number.is_ok()) {
        Some((Ok(number), rest)) if number.is_finite() && !text.starts_with('+') => {
            let fits = number.abs() <= 1e15;
            fits.then_some((number as i64, number.fract(), rest)).ok_or(Fault::Range)
        }
        _ => Err(Fault::Syntax),
    }
}

impl Total {
    fn claim(&mut self, units: &[Unit]) -> Result<(), Fault> {
        let bits = units.iter().fold(0, |bits, unit| bits | 1 << *unit as u32);
        let repeated = self.seen & bits != 0;
        self.seen |= bits;
        if repeated { Err(Fault::Syntax) } else { Ok(()) }
    }

    fn add_fraction(&mut self, fraction: f64, length: i64) {
        // Half a microsecond rounds towards zero.
        let micros = fraction * length as f64;
        let round_up = micros.fract().abs() > 0.5;
        self.micros += micros as i128 + i128::from(round_up) * micros.signum() as i128;
    }

    fn add_days(&mut self, days: f64) {
        self.days += days as i64;
        self.add_fraction(days.fract(), DAY);
    }

    fn add(&mut self, amount: &str, unit: Unit) -> Result<(), Fault> {
        let (whole, fraction) = parse_amount(amount)?;
        self.add_parts(whole, fraction, unit)
    }

    fn add_parts(&mut self, whole: i64, fraction: f64, unit: Unit) -> Result<(), Fault> {
        let small = i32::try_from(whole).map(i64::from).map_err(|_| Fault::Range);
        match (unit, unit.micros(), unit.months()) {
            (Unit::Day | Unit::Week, ..) => {
                let length = if unit == Unit::Week { 7 } else { 1 };
                self.days += small? * length;
                self.add_days(fraction * length as f64);
            }
            (Unit::Month, ..) => {
                self.months += small?;
                self.add_days(fraction * 30.0);
            }
            (Unit::Quarter, ..) | (_, None, None) => return Err(Fault::Syntax),
            (_, Some(length), _) => {
                self.micros += i128::from(whole) * i128::from(length);
                self.add_fraction(fraction, length);
            }
            (_, _, Some(length)) => {
                self.years += small? * (length / 12);
                self.months += (fraction * length as f64).round_ties_even() as i64;
            }
        }
        self.check_range()
    }

    /// Each field must fit after every step, even if a later step would bring it back.
    fn check_range(&self) -> Result<(), Fault> {
        let fits = [self.years, self.months, self.days].iter().all(|it| i32::try_from(*it).is_ok());
        (fits && i64::try_from(self.micros).is_ok()).then_some(()).ok_or(Fault::Range)
    }

    fn add_clock(&mut self, text: &str, minutes_first: bool) -> Result<(), Fault> {
        self.claim(&[
            Unit::Hour,
            Unit::Minute,
            Unit::Second,
            Unit::Millisecond,
            Unit::Microsecond,
        ])?;
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (hours, rest) = parse_clock(unsigned)?;
        let micros =
            if minutes_first && !unsigned.contains('.') && unsigned.matches(':').count() == 1 {
                i128::from(hours) * i128::from(MINUTE) + i128::from(rest / MINUTE * SECOND)
            } else {
                i128::from(hours) * i128::from(HOUR) + i128::from(rest)
            };
        self.micros += if text.starts_with('-') { -micros } else { micros };
        self.check_range()
    }

    fn add_years_and_months(&mut self, text: &str, dash: usize) -> Result<(), Fault> {
        self.claim(&[Unit::Month])?;
        let (months, rest) = split_while(&text[dash + 1..], is_digit);
        let months = format!("0{months}").parse::<u8>().ok().filter(|months| *months < 12);
        let months = months.ok_or(Fault::Range)?;
        if !rest.is_empty() || text.contains('.') {
            return Err(Fault::Syntax);
        }
        self.months += i64::from(months) * if text.starts_with('-') { -1 } else { 1 };
        self.add(&text[..dash], Unit::Year)
    }

    /// Reads from the right, because a unit follows its number.
    fn read_words(&mut self, text: &str, typmod: Typmod) -> Result<(), Fault> {
        let minutes_first = typmod >> 16 == RANGES[12].1;
        let (mut unit, mut ago) = (Some(last_field(typmod)), false);
        for word in words(text)?.iter().rev() {
            if word == "ago" {
                (ago, unit) = (true, None);
            } else if word.starts_with(|c: char| c.is_ascii_alphabetic()) {
                let named = Unit::parse(word).filter(|unit| *unit <= Unit::Millennium);
                unit = Some(named.ok_or(Fault::Syntax)?);
            } else if word.contains(':') {
                self.add_clock(word, minutes_first)?;
                unit = Some(Unit::Day);
            } else if let Some(dash) = word[1..].find('-') {
                self.add_years_and_months(word, dash + 1)?;
                unit = Some(Unit::Month);
            } else {
                let (has_fraction, own) =
                    (parse_amount(word)?.1 != 0.0, unit.ok_or(Fault::Syntax)?);
                if own == Unit::Second && has_fraction {
                    self.claim(&[Unit::Millisecond, Unit::Microsecond])?;
                }
                self.claim(&[own])?;
                self.add(word, own)?;
                unit = Some(if own == Unit::Hour { Unit::Day } else { own });
            }
        }
        if ago {
            (self.years, self.months) = (-self.years, -self.months);
            (self.days, self.micros) = (-self.days, -self.micros);
        }
        if self.seen == 0 { Err(Fault::Syntax) } else { Ok(()) }
    }

    /// Reads one side of the `T`: numbers with their letters, numbers between separators, or the
    /// `width` digits of `YYYYMMDD` or `hhmmss`.
    fn read_iso(
        &mut self,
        mut text: &str,
        (separator, width): (char, usize),
        units: &[(char, Unit)],
    ) -> Result<(), Fault> {
        let is_designated = text.ends_with(|c: char| c.is_ascii_alphabetic());
        for position in 0.. {
            if text.is_empty() && (is_designated || position == 0) {
                break;
            }
            let digits = split_while(text.trim_start_matches('-'), |c| c.is_ascii_digit()).0;
            let (whole, fraction, rest) = iso_number(text)?;
            let mut rest = rest.chars();
            match rest.next() {
                Some(letter) if is_designated => {
                    let unit = units.iter().find(|unit| unit.0 == letter).ok_or(Fault::Syntax)?;
                    self.add_parts(whole, fraction, unit.1)?;
                }
                None if position == 0 && digits.len() == width => {
                    self.add_parts(whole / 10_000, 0.0, units[0].1)?;
                    self.add_parts(whole / 100 % 100, 0.0, units[1].1)?;
                    self.add_parts(whole % 100, 0.0, units[2].1)?;
                    // PostgreSQL takes a fraction after `hhmmss` to be of a microsecond.
                    self.add_fraction(fraction, if units[2].1 == Unit::Day { DAY } else { 1 });
                    break;
                }
                None => return self.add_parts(whole, fraction, units[position].1),
                Some(next) if next == separator && position < 2 => {
                    self.add_parts(whole, fraction, units[position].1)?;
                }
                Some(_) => return Err(Fault::Syntax),
            }
            text = rest.as_str();
        }
        Ok(())
    }

    fn read(&mut self, text: &str, typmod: Typmod) -> Result<(), Fault> {
        use Unit::*;
        if text.len() > 256 {
            return Err(Fault::Syntax);
        }
        let Some(iso) = text.strip_prefix('P').filter(|iso| !iso.is_empty()) else {
            return self.read_words(text, typmod);
        };
        let (date, time) = iso.split_once('T').unwrap_or((iso, ""));
        self.read_iso(date, ('-', 8), &[('Y', Year), ('M', Month), ('D', Day), ('W', Week)])?;
        self.read_iso(time, (':', 6), &[('H', Hour), ('M', Minute), ('S', Second)])
    }
}

/// Splits the text where PostgreSQL does. A sign may stand apart from its number.
fn words(text: &str) -> Result<Vec<String>, Fault> {
    let (text, mut words) = (text.to_ascii_lowercase(), Vec::<String>::new());
    let mut rest = &text[..];
    while let Some(first) = rest.chars().next() {
        let (sign, (word, after)) = match first {
            '0'..='9' => ("", rest.split_at(length_of_number(rest))),
            '.' => (".", split_while(&rest[1..], is_digit)),
            '+' | '-' => {
                let unsigned = rest[1..].trim_ascii_start();
                if !unsigned.starts_with(is_digit) {
                    return Err(Fault::Syntax);
                }
                (&rest[..1], split_while(unsigned, |c| matches!(c, '0'..='9' | ':' | '.' | '-')))
            }
            'a'..='z' => {
                let (word, after) = split_while(rest, is_letter);
                let follows_a_number = words.last().is_some_and(|it| !it.starts_with(is_letter));
                if runs_on(word, after, follows_a_number) {
                    return Err(Fault::Syntax);
                }
                ("", (word, after))
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                rest = &rest[1..];
                continue;
            }
            _ => return Err(Fault::Syntax),
        };
        words.push(format!("{sign}{word}"));
        rest = after;
    }
    Ok(words)
}

fn is_digit(c: char) -> bool {
    c.is_ascii_digit()
}

fn is_letter(c: char) -> bool {
    c.is_ascii_alphabetic()
}

/// How much of `text` goes with its first digits. What looks like a date is one word, and no amount.
fn length_of_number(text: &str) -> usize {
    let rest = split_while(text, is_digit).1;
    let rest = match rest.chars().next() {
        Some(':') => split_while(rest, |c| is_digit(c) || c == ':' || c == '.').1,
        Some(mark @ ('-' | '/' | '.')) if rest[1..].starts_with(is_digit) => {
            split_while(rest, |c| is_digit(c) || c == mark).1
        }
        Some(mark @ ('-' | '/' | '.')) => {
            split_while(rest, |c| c.is_ascii_alphanumeric() || c == mark).1
        }
        _ => rest,
    };
    text.len() - rest.len()
}

/// Whether a word of letters runs into what comes `after` it. PostgreSQL also refuses a unit between two
/// numbers, but `1day2h` has a plain meaning, which routines and stored text may rely on.
fn runs_on(word: &str, after: &str, follows_a_number: bool) -> bool {
    // These are words of dates too, which may stand right before a number.
    const OF_DATES: [&str; 7] = ["d", "dec", "h", "m", "mon", "s", "y"];
    match after.chars().next() {
        Some('0'..='9' | '+') => !follows_a_number && !OF_DATES.contains(&word),
        Some('-') => !follows_a_number,
        next => matches!(next, Some('.' | '/')),
    }
}

impl Interval {
    /// Whether releases before 0.9 may have split this text into other words, as they did `1.5-2 hours`.
    pub fn was_split_otherwise(text: &str) -> bool {
        let is_plain = |number: &str| {
            let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
            let marks = unsigned.replace(is_digit, "");
            ["", ".", "-", ":", "::", ":.", "::."].contains(&&*marks)
                && unsigned.split(['.', '-', ':']).all(|digits| !digits.is_empty())
        };
        let mut numbers = text.split(|c: char| !is_digit(c) && !"+-.:".contains(c));
        !text.starts_with('P') && !numbers.all(|it| it.is_empty() || is_plain(it))
    }

    /// [`Interval::parse`], while stored values may still be those of an earlier release.
    pub(crate) fn read(cx: &dyn Context, text: &str, typmod: Typmod) -> Result<Interval> {
        let interval = Interval::parse(text, typmod)?;
        if cx.checked_level() < Level::THIRD && Interval::was_split_otherwise(text) {
            cx.note_revised(Level::THIRD);
        }
        Ok(interval)
    }

    /// The modifier says what a number without a unit means, as in `INTERVAL '3' DAY`.
    pub fn parse(text: &str, typmod: Typmod) -> Result<Interval> {
        let mut total = Total::default();
        match total.read(text, typmod).and_then(|()| total.check_range()) {
            Ok(()) => {}
            Err(Fault::Range) => {
                return Err(sql_error!(
                    INTERVAL_FIELD_OVERFLOW,
                    "interval field value out of range: \"{text}\""
                ));
            }
            Err(fault) => return Err(fault.error("interval", text)),
        }
        Ok(Interval::checked(12 * total.years + total.months, total.days, total.micros)?
            .fit(typmod))
    }
}
