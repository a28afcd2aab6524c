//! Functions that make text of values of any type, and those that read it back by a template.

use crate::Type::{
    Any, AnyElement, Date, Float4, Float8, Int4, Int8, Text, Timestamp, Timestamptz,
};
use crate::limits::check_size;
use crate::registry::{Call, Registry};
use crate::template::{number, time_input, time_output};
use crate::time::timestamp;
use crate::{
    Numeric, Result, SqlError, Type, Value, quote_ident, quote_literal, sql_error, to_text,
};

/// An argument's text form, unless it is NULL.
fn printed(c: &Call<'_>, index: usize) -> Option<String> {
    c.optional(index).map(|value| to_text(c.cx, c.types[index], value))
}

pub fn join(parts: impl Iterator<Item = String>, separator: &str) -> Result<String> {
    let mut text = String::new();
    for (index, part) in parts.enumerate() {
        text.extend([if index > 0 { separator } else { "" }, &part]);
        check_size(text.len())?;
    }
    Ok(text)
}

fn concat(c: &Call<'_>, first: usize, separator: &str) -> Result<String> {
    join((first..c.args.len()).filter_map(|index| printed(c, index)), separator)
}

fn bad_format(message: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "{message}")
}

/// The rest of `format`'s first argument, and which argument comes next.
struct Formatter<'a> {
    call: &'a Call<'a>,
    rest: &'a str,
    next: usize,
}

impl Formatter<'_> {
    fn eat(&mut self, wanted: char) -> bool {
        self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self) -> Result<Option<i32>> {
        let (digits, rest) = crate::split_while(self.rest, |c| c.is_ascii_digit());
        self.rest = rest;
        let number = (!digits.is_empty()).then(|| digits.parse()).transpose();
        number.map_err(|_| crate::error::out_of_range("number is"))
    }

    /// Reads `n$`, if that comes next.
    fn position(&mut self) -> Result<Option<usize>> {
        let start = self.rest;
        match self.number()? {
            Some(0) if self.eat('$') => Err(bad_format("arguments are numbered from 1")),
            Some(position) if self.eat('$') => Ok(Some(position as usize)),
            _ => {
                self.rest = start;
                Ok(None)
            }
        }
    }

    fn argument(&mut self, position: Option<usize>) -> Result<usize> {
        let index = position.unwrap_or(self.next);
        self.next = index + 1;
        let exists = index < self.call.args.len();
        exists.then_some(index).ok_or_else(|| bad_format("too few arguments for format()"))
    }

    /// Expands what follows a `%`: `[n$][-][width|*[n$]]` and one of `s`, `I` and `L`.
    fn expand(&mut self) -> Result<String> {
        if self.eat('%') {
            return Ok("%".into());
        }
        let position = self.position()?;
        let mut on_left = false;
        while self.eat('-') {
            on_left = true;
        }
        let width = if self.eat('*') {
            let position = self.position()?;
            let width = printed(self.call, self.argument(position)?);
            width.map_or(Ok(0), |width| crate::number::parse_integer(Int4, &width))?
        } else {
            self.number()?.unwrap_or(0).into()
        };
        let kind = ['s', 'I', 'L'].into_iter().find(|kind| self.eat(*kind));
        let kind = kind.ok_or_else(|| bad_format("unrecognized format() type specifier"))?;
        let text = match (kind, printed(self.call, self.argument(position)?)) {
            ('s', text) => text.unwrap_or_default(),
            ('L', text) => text.map_or("NULL".into(), |text| quote_literal(&text)),
            (_, Some(text)) => quote_ident(&text),
            (_, None) => {
                return Err(sql_error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null values cannot be formatted as an SQL identifier"
                ));
            }
        };
        let missing = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        let padding = check_size(missing).map(|()| " ".repeat(missing))?;
        Ok(if on_left || width < 0 { text + &padding } else { padding + &text })
    }
}

fn format(c: &Call<'_>) -> Result<Option<String>> {
    let Some(template) = c.optional(0) else { return Ok(None) };
    let mut formatter = Formatter { call: c, rest: template.as_str(), next: 1 };
    let mut text = String::new();
    while let Some((plain, rest)) = formatter.rest.split_once('%') {
        formatter.rest = rest;
        text.extend([plain, &formatter.expand()?]);
        check_size(text.len())?;
    }
    Ok(Some(text + formatter.rest))
}

fn size_pretty(bytes: &Numeric) -> Result<String> {
    let mut size = bytes.clone();
    for unit in ["bytes", "kB", "MB", "GB", "TB"] {
        let shown = if unit == "bytes" { size.clone() } else { size.round(0)? };
        if shown.abs() < 10240.into() {
            return Ok(format!("{shown} {unit}"));
        }
        size = size.multiply(&Numeric::new(9_765_625, 10))?;
    }
    Ok(format!("{} PB", size.round(0)?))
}

fn templates(r: &mut Registry) {
    for ty in [Timestamp, Timestamptz, Type::Interval] {
        r.add("to_char", &[ty, Text], Text, |c| {
            time_output::format(c.cx, c.types[0], &c.args[0], c.str(1))
        })
        .stable();
    }
    for ty in [Int4, Int8, Float4, Float8, Type::Numeric] {
        r.add("to_char", &[ty, Text], Text, |c| number::format(c.types[0], &c.args[0], c.str(1)))
            .stable();
    }
    r.add("to_number", &[Text; 2], Type::Numeric, |c| number::parse(c.cx, c.str(0), c.str(1)))
        .stable();
    r.add("to_date", &[Text; 2], Date, |c| {
        timestamp::checked_date(time_input::parse(c.str(0), c.str(1))?.days).map(Value::Date)
    })
    .stable();
    r.add("to_timestamp", &[Text; 2], Timestamptz, |c| {
        let read = time_input::parse(c.str(0), c.str(1))?;
        let zone = read.zone.unwrap_or_else(|| c.cx.time_zone());
        zone.to_utc(timestamp::join(read.days, read.time)?).map(Value::Timestamp)
    })
    .stable();
}

pub fn register(r: &mut Registry) {
    templates(r);
    r.add("concat", &[Any], Text, |c| concat(c, 0, "")).variadic().takes_nulls().stable();
    r.add("concat_ws", &[Text, Any], Text, |c| {
        c.optional(0).map(|separator| concat(c, 1, separator.as_str())).transpose()
    })
    .variadic()
    .takes_nulls()
    .stable();
    r.add("format", &[Text], Text, format).stable();
    r.add("format", &[Text, Any], Text, format).variadic().takes_nulls().stable();
    r.add("quote_ident", &[Text], Text, |c| {
        let quoted = quote_ident(c.str(0));
        check_size(quoted.len()).map(|()| quoted)
    });
    let quote = |c: &Call<'_>| match c.cast(0, Text)? {
        Value::Text(text) => check_size(text.len()).map(|()| quote_literal(&text)),
        _ => Ok("NULL".to_owned()),
    };
    for ty in [Text, AnyElement] {
        r.add("quote_literal", &[ty], Text, quote).prints();
        r.add("quote_nullable", &[ty], Text, quote).prints().takes_nulls();
    }
    for ty in [Int8, Type::Numeric] {
        r.add("pg_size_pretty", &[ty], Text, |c| {
            size_pretty(c.cast(0, Type::Numeric)?.as_numeric())
        });
    }
}
