//! A numeric's digits: its text form, the base-10000 wire form, and floats.

use std::fmt;

use num_bigint::BigInt;

use super::{MAX_INTEGER_DIGITS, MAX_SCALE, Numeric, Repr, Rounding, overflow};
use crate::error::invalid_input;
use crate::{Result, trim_space};

const WIRE_NEGATIVE: u16 = 0x4000;
const WIRE_NAN: u16 = 0xC000;
const WIRE_INFINITY: u16 = 0xD000;
const WIRE_NEGATIVE_INFINITY: u16 = 0xF000;

impl Numeric {
    /// Lends the coefficient's digits, without a sign. Zero and non-finite numbers have none.
    pub(crate) fn with_digits<T>(&self, read: impl FnOnce(&str) -> T) -> T {
        match &self.0 {
            Repr::Small(coefficient, _) if *coefficient != 0 => {
                read(itoa::Buffer::new().format(coefficient.unsigned_abs()))
            }
            Repr::Big(coefficient, _) => {
                super::spend_on(coefficient.bits());
                read(&coefficient.magnitude().to_string())
            }
            _ => read(""),
        }
    }

    /// The least `n` for which the absolute value is below `10^n`; 0 for zero.
    pub(crate) fn magnitude(&self) -> i32 {
        let count = match self.0 {
            Repr::Small(small, _) => {
                small.unsigned_abs().checked_ilog10().map_or(0, |log| log as usize + 1)
            }
            _ => self.with_digits(str::len),
        };
        match count {
            0 => 0,
            count => count as i32 - self.scale(),
        }
    }

    /// The fewest decimals that show the value exactly.
    pub(crate) fn min_scale(&self) -> i32 {
        self.with_digits(|digits| match digits.len() - digits.trim_end_matches('0').len() {
            _ if digits.is_empty() => 0,
            zeros => (self.scale() - zeros as i32).max(0),
        })
    }

    /// Without the zeros that end its decimals.
    pub(crate) fn trimmed(&self) -> Numeric {
        self.round(self.min_scale()).expect("the value is unchanged")
    }

    /// The weight of the first base-10000 digit, and the digits without trailing zeros.
    fn groups(&self) -> (i32, Vec<u16>) {
        self.with_digits(|digits| {
            if digits.is_empty() {
                return (0, Vec::new());
            }
            let first = digits.len() as i32 - self.scale() - 1;
            let weight = first.div_euclid(4);
            let mut groups = Vec::new();
            for (digit, power) in digits.trim_end_matches('0').bytes().zip((i32::MIN..=first).rev())
            {
                let group = (weight - power.div_euclid(4)) as usize;
                groups.resize(group + 1, 0);
                groups[group] += u16::from(digit - b'0') * 10u16.pow(power.rem_euclid(4) as u32);
            }
            (weight, groups)
        })
    }

    /// The first base-10000 digit's weight, and that digit.
    pub(super) fn leading(&self) -> (i32, u16) {
        let (weight, groups) = self.groups();
        (weight, groups.first().copied().unwrap_or(0))
    }

    pub fn parse(text: &str) -> Result<Numeric> {
        let invalid = || invalid_input("numeric", text);
        let trimmed = trim_space(text);
        let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
        let sign = if trimmed.starts_with('-') { -1 } else { 1 };
        if trimmed.eq_ignore_ascii_case("nan") {
            return Ok(Numeric::NAN);
        }
        if ["infinity", "inf"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
            return Ok(Numeric::infinity(sign));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        if digits().next().is_none() || !digits().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent = exponent.parse::<i32>().map_err(|error| match error.kind() {
            std::num::IntErrorKind::PosOverflow | std::num::IntErrorKind::NegOverflow => overflow(),
            _ => invalid(),
        })?;
        let scale = fraction.len() as i64 - i64::from(exponent);
        let count = digits().skip_while(|digit| *digit == b'0').count() as i64;
        if scale > MAX_SCALE.into() || (count > 0 && count - scale > MAX_INTEGER_DIGITS.into()) {
            return Err(overflow());
        }
        if count == 0 || (count <= 38 && scale >= 0) {
            let value = digits().fold(0, |value, digit| value * 10 + i128::from(digit - b'0'));
            return Ok(Numeric::new(value * i128::from(sign), scale.max(0) as u16));
        }
        let digits: Vec<u8> = digits().skip_while(|digit| *digit == b'0').collect();
        let coefficient = BigInt::parse_bytes(&digits, 10).ok_or_else(invalid)?;
        Numeric::from_big(coefficient * sign, scale as i32)
    }

    /// Keeps `digits` significant digits, as a cast from a float does.
    pub(crate) fn from_float(value: f64, digits: usize) -> Result<Numeric> {
        Ok(Numeric::parse(&format!("{value:.*e}", digits - 1))?.trimmed())
    }

    /// The nearest float, which is infinite if the number is too large.
    pub fn to_f64(&self) -> f64 {
        match self.0 {
            // Both operands are exact, so the quotient is correctly rounded.
            Repr::Small(value, scale @ 0..=18) if value.unsigned_abs() < 1 << 53 => {
                value as f64 / 10i64.pow(scale.into()) as f64
            }
            _ => self.to_string().parse().expect("a numeric's text is also a float's"),
        }
    }

    pub(crate) fn write_binary(&self, out: &mut Vec<u8>) {
        let (weight, groups) = self.groups();
        let sign = match self.0 {
            Repr::NaN => WIRE_NAN,
            Repr::Infinity => WIRE_INFINITY,
            Repr::NegativeInfinity => WIRE_NEGATIVE_INFINITY,
            _ if self.signum() < 0 => WIRE_NEGATIVE,
            _ => 0,
        };
        // PostgreSQL reads a scale of 32 out of an infinity's flags, and `numeric_send` shows that.
        let is_infinite = matches!(sign, WIRE_INFINITY | WIRE_NEGATIVE_INFINITY);
        let scale = if is_infinite { 32 } else { self.scale() as u16 };
        let header = [groups.len() as u16, weight as u16, sign, scale];
        out.extend(header.iter().chain(&groups).flat_map(|word| word.to_be_bytes()));
    }

    pub(crate) fn parse_binary(bytes: &[u8]) -> Option<Numeric> {
        let (words, []) = bytes.as_chunks::<2>() else { return None };
        let words: Vec<u16> = words.iter().map(|word| u16::from_be_bytes(*word)).collect();
        let (&[count, weight, sign, scale], groups) = words.split_first_chunk()?;
        if groups.len() != count.into()
            || i32::from(scale) > MAX_SCALE
            || groups.iter().any(|group| *group >= 10000)
        {
            return None;
        }
        let sign = match sign {
            0 => 1,
            WIRE_NEGATIVE => -1,
            WIRE_NAN => return Some(Numeric::NAN),
            WIRE_INFINITY => return Some(Numeric::INFINITY),
            WIRE_NEGATIVE_INFINITY => return Some(Numeric::NEGATIVE_INFINITY),
            _ => return None,
        };
        let coefficient = groups.chunks(4).fold(BigInt::ZERO, |value, groups| {
            let word = groups.iter().fold(0, |word, &group| word * 10000 + u64::from(group));
            value * 10000u64.pow(groups.len() as u32) + word
        });
        let own_scale = 4 * (i32::from(count) - 1 - i32::from(weight as i16));
        let number = Numeric::from_big(coefficient * sign, own_scale).ok()?;
        number.rescale(scale.into(), Rounding::TowardZero).ok()
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.signum() < 0 {
            f.write_str("-")?;
        }
        if !self.is_finite() {
            return f.write_str(if self.is_nan() { "NaN" } else { "Infinity" });
        }
        let scale = self.scale() as usize;
        crate::meter::spend(scale);
        self.with_digits(|digits| {
            let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
            f.write_str(if whole.is_empty() { "0" } else { whole })?;
            if scale > 0 { write!(f, ".{fraction:0>scale$}") } else { Ok(()) }
        })
    }
}
