//! The pieces that dates and times are written in: numbers, clocks, offsets and words.

use super::{MINUTE, SECOND};
use crate::{SqlError, is_space, split_while, sql_error};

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

pub fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse().map_err(|_| Fault::Range)
}

/// Splits off what follows a decimal point, as microseconds.
pub fn split_fraction(text: &str) -> Result<(&str, i64), Fault> {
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

/// Reads `+h`, `+hhmm` or `+h:m[:s]`, or the same with a minus, as seconds east of Greenwich.
pub fn parse_offset(text: &str) -> Result<i32, Fault> {
    let unsigned = text.strip_prefix(['+', '-']).ok_or(Fault::Syntax)?.trim_start_matches(is_space);
    let (mut parts, mut rest) = ([0; 3], unsigned);
    for (at, part) in parts.iter_mut().enumerate() {
        let Some(next) = (if at == 0 { Some(rest) } else { rest.strip_prefix(':') }) else { break };
        let digits;
        (digits, rest) = split_while(next, |c| c.is_ascii_digit());
        *part = format!("0{digits}").parse::<i32>().map_err(|_| Fault::Offset)?;
    }
    if rest.is_empty() && unsigned.len() > 2 && !unsigned.contains(':') {
        parts = [parts[0] / 100, parts[0] % 100, 0];
    }
    let [hours @ ..16, minutes @ ..60, seconds @ ..60] = parts else { return Err(Fault::Offset) };
    let offset = hours * 3600 + minutes * 60 + seconds;
    rest.is_empty()
        .then_some(if text.starts_with('-') { -offset } else { offset })
        .ok_or(Fault::Syntax)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Digits, with at most one point.
    Number,
    /// Numbers or words with punctuation between them: a date, or the name of a zone.
    Compound,
    Clock,
    Offset,
    /// Letters, perhaps after a sign.
    Word,
}

/// Splits text in lower case. `is_keyword` knows the words that may run into a number, as `t` does.
pub fn split(
    mut text: &str,
    is_keyword: impl Fn(&str) -> bool,
) -> Result<Vec<(Kind, &str)>, Fault> {
    let is_digit = |c: char| c.is_ascii_digit();
    let is_letter = |c: char| c.is_ascii_alphabetic();
    let mut tokens = Vec::new();
    while let Some(first) = text.chars().next() {
        let (kind, rest) = match first {
            '0'..='9' => after_number(text.trim_start_matches(is_digit)),
            '.' => (Kind::Number, text[1..].trim_start_matches(is_digit)),
            'a'..='z' => {
                let (word, rest) = split_while(text, is_letter);
                let goes_on = rest.starts_with(['-', '/', '.'])
                    || rest.starts_with(|c| c == '+' || is_digit(c)) && !is_keyword(word);
                let is_part = |c: char| c.is_ascii_alphanumeric() || "+-/_.:".contains(c);
                if goes_on {
                    (Kind::Compound, rest.trim_start_matches(is_part))
                } else {
                    (Kind::Word, rest)
                }
            }
            '+' | '-' => match text[1..].trim_start_matches(is_space) {
                rest if rest.starts_with(is_digit) => {
                    (Kind::Offset, rest.trim_start_matches(|c| is_digit(c) || ":.-".contains(c)))
                }
                rest if rest.starts_with(is_letter) => {
                    (Kind::Word, rest.trim_start_matches(is_letter))
                }
                _ => return Err(Fault::Syntax),
            },
            _ if first.is_ascii_punctuation() || is_space(first) => {
                text = &text[1..];
                continue;
            }
            _ => return Err(Fault::Syntax),
        };
        tokens.push((kind, &text[..text.len() - rest.len()]));
        text = rest;
    }
    Ok(tokens)
}

/// What a token that starts with digits is, by the text after them, and the text after the token.
fn after_number(rest: &str) -> (Kind, &str) {
    let is_digit = |c: char| c.is_ascii_digit();
    let separator = match rest.chars().next() {
        Some(':') => {
            return (Kind::Clock, rest.trim_start_matches(|c| is_digit(c) || ":.".contains(c)));
        }
        Some(separator @ ('-' | '/' | '.')) => separator,
        _ => return (Kind::Number, rest),
    };
    match split_while(&rest[1..], is_digit) {
        ("", _) => {
            let is_part = |c: char| c == separator || c.is_ascii_alphanumeric();
            (Kind::Compound, rest.trim_start_matches(is_part))
        }
        (_, rest) if rest.starts_with(separator) => {
            (Kind::Compound, rest.trim_start_matches(|c| c == separator || is_digit(c)))
        }
        (_, rest) => (if separator == '.' { Kind::Number } else { Kind::Compound }, rest),
    }
}
