//! Integers and floats: their ranges and their text forms.

use std::io::Write;
use std::num::IntErrorKind;

use crate::error::{invalid_input, out_of_range};
use crate::{Numeric, Result, SqlError, Type, Value, sql_error, trim_space};

/// Types an unquoted number as `int4`, `int8` or `numeric`. A minus sign may lead.
pub fn parse_number_literal(text: &str) -> Result<(Type, Value)> {
    Ok(match text.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => (Type::Int4, Value::Int(value)),
        Ok(value) => (Type::Int8, Value::Int(value)),
        Err(_) => (Type::Numeric, Numeric::parse(text)?.into()),
    })
}

/// Checks that a result fits its integer type. `None` has overflowed already.
#[inline]
pub(crate) fn fit_integer(value: Option<i64>, ty: Type) -> Result<i64> {
    let fits = |value: &i64| match ty {
        Type::Int2 => i16::try_from(*value).is_ok(),
        Type::Int4 => i32::try_from(*value).is_ok(),
        _ => true,
    };
    value.filter(fits).ok_or_else(|| out_of_range(ty))
}

/// The nearest integer, with ties to even.
pub(crate) fn float_to_integer(value: f64) -> Option<i64> {
    let rounded = value.round_ties_even();
    (rounded >= i64::MIN as f64 && rounded < -(i64::MIN as f64)).then_some(rounded as i64)
}

fn text_out_of_range(ty: Type, text: &str) -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type {ty}")
}

pub(crate) fn parse_integer(ty: Type, text: &str) -> Result<i64> {
    let trimmed = trim_space(text);
    let value = match trimmed.parse::<i64>() {
        Ok(value) => Some(value),
        Err(error) => match error.kind() {
            IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => None,
            _ => return Err(invalid_input(ty, text)),
        },
    };
    fit_integer(value, ty).map_err(|_| text_out_of_range(ty, text))
}

/// Reads a number as C does: hexadecimal after `0x`, octal after `0`, and wrapping if negative.
pub(crate) fn parse_transaction_id(ty: Type, text: &str) -> Result<u64> {
    let signed = trim_space(text);
    let digits = signed.strip_prefix(['+', '-']).unwrap_or(signed);
    let (digits, radix) = match digits.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&digits[2..], 16),
        [b'0', ..] => (digits, 8),
        _ => (digits, 10),
    };
    let value = u64::from_str_radix(digits, radix).ok().filter(|_| !digits.starts_with('+'));
    let value = value.ok_or_else(|| invalid_input(ty, text))?;
    Ok(if signed.starts_with('-') { value.wrapping_neg() } else { value })
}

/// Reads an unsigned 32-bit number, which may be written as its signed twin.
pub(crate) fn parse_oid(ty: Type, text: &str) -> Result<i64> {
    match parse_integer(ty, text)? {
        value @ -0x8000_0000..=0xFFFF_FFFF => Ok((value as u32).into()),
        _ => Err(text_out_of_range(ty, text)),
    }
}

pub(crate) fn parse_float(ty: Type, text: &str) -> Result<f64> {
    let trimmed = trim_space(text);
    let parsed = match ty {
        Type::Float4 => trimmed.parse::<f32>().map(f64::from),
        _ => trimmed.parse::<f64>(),
    };
    let value = parsed.map_err(|_| invalid_input(ty, text))?;
    let mantissa = trimmed.split(['e', 'E']).next().unwrap_or_default();
    if (value.is_infinite() || value == 0.0) && mantissa.contains(|c| matches!(c, '1'..='9')) {
        return Err(text_out_of_range(ty, text));
    }
    Ok(value)
}

/// Rounds a result to its float type. It is an error for it to be infinite or zero unless the
/// operands explain that.
#[inline]
pub(crate) fn fit_float(value: f64, ty: Type, infinite_ok: bool, zero_ok: bool) -> Result<f64> {
    let value = if ty == Type::Float4 { f64::from(value as f32) } else { value };
    let fault = match value {
        _ if value.is_infinite() && !infinite_ok => "overflow",
        _ if value == 0.0 && !zero_ok => "underflow",
        _ => return Ok(value),
    };
    Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: {fault}"))
}

/// The shortest decimal that reads back as `value`, which is finite and not negative.
///
/// PostgreSQL never prints a number that lies exactly halfway to the next float, where Ryu may.
fn shortest(ty: Type, value: f64) -> Numeric {
    let parse = |text: &str| Numeric::parse(text).expect("a float's text is also a numeric's");
    let (found, bits) = match ty {
        Type::Float4 => (parse(ryu::Buffer::new().format(value as f32)), f32::MANTISSA_DIGITS),
        _ => (parse(ryu::Buffer::new().format(value)), f64::MANTISSA_DIGITS),
    };
    let exact = value as u128;
    if exact >> bits == 0 || exact >> 126 != 0 {
        return found;
    }
    let half_gap = 1 << (exact.ilog2() - bits);
    let is_inside = |printed: &Numeric| {
        printed.to_i128().is_some_and(|printed| (printed as u128).abs_diff(exact) < half_gap)
    };
    let longer = (0..).map(|decimals| parse(&format!("{value:.decimals$e}")));
    std::iter::once(found).chain(longer).find(is_inside).expect("enough digits are exact")
}

pub(crate) fn write_float(ty: Type, value: f64, out: &mut Vec<u8>) {
    if value.is_nan() {
        return out.extend(b"NaN");
    }
    if value.is_sign_negative() {
        out.push(b'-');
    }
    if value.is_infinite() {
        return out.extend(b"Infinity");
    }
    let decimal = shortest(ty, value.abs());
    let exponent = decimal.magnitude() - 1;
    let plain_below = if ty == Type::Float4 { 6 } else { 15 };
    let written = if (-4..plain_below).contains(&exponent) {
        write!(out, "{}", decimal.trimmed())
    } else {
        decimal.with_digits(|digits| {
            let (first, rest) = digits.trim_end_matches('0').split_at(1);
            write!(out, "{first}{}{rest}e{exponent:+03}", if rest.is_empty() { "" } else { "." })
        })
    };
    written.expect("a vector takes any write");
}
