//! Bit strings: `bit` and `bit varying`.
//!
//! A value is a [`Value::Bytea`] that sorts as its bits do. Each byte stands for seven bits, or the
//! last for fewer, and is the place of those in the dictionary of all strings of up to seven bits.

use crate::limits::check_size;
use crate::meter::spend;
use crate::{CastContext, Result, Type, Value, sql_error};

const GROUP: usize = 7;

#[derive(Clone, Default)]
pub(crate) struct Bits(pub Vec<bool>);

impl Bits {
    pub fn of(packed: &[u8]) -> Self {
        let mut bits = Vec::with_capacity(GROUP * packed.len());
        for &byte in packed {
            spend(2);
            let (mut place, mut weight) = (byte, 1 << GROUP);
            while place > 0 && weight > 1 {
                bits.push(place >= weight);
                place -= if place >= weight { weight } else { 1 };
                weight /= 2;
            }
        }
        Self(bits)
    }

    /// Binary digits, perhaps after a `b`, or hexadecimal ones after an `x`.
    pub fn parse(text: &str) -> Result<Self> {
        let (digits, width, base) = match text.strip_prefix(['x', 'X']) {
            Some(digits) => (digits, 4, "hexadecimal"),
            None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
        };
        check_size(digits.len() * width)?;
        let mut bits = Vec::with_capacity(digits.len() * width);
        for c in digits.chars() {
            spend(1);
            let digit = c.to_digit(1 << width).ok_or_else(|| {
                sql_error!(INVALID_TEXT_REPRESENTATION, "\"{c}\" is not a valid {base} digit")
            })?;
            bits.extend((0..width).rev().map(|shift| digit >> shift & 1 == 1));
        }
        Ok(Self(bits))
    }

    pub fn write_text(&self, out: &mut Vec<u8>) {
        out.extend(self.0.iter().map(|&bit| b'0' + u8::from(bit)));
    }

    /// The wire format: the number of bits, and then eight to a byte.
    pub fn parse_binary(bytes: &[u8]) -> Option<Self> {
        let (count, bytes) = bytes.split_first_chunk()?;
        let count = u32::from_be_bytes(*count) as usize;
        let bit = |at: usize| bytes[at / 8] << (at % 8) >= 0x80;
        let fits = count.div_ceil(8) == bytes.len() && check_size(count).is_ok();
        fits.then(|| Self((0..count).map(bit).collect()))
    }

    pub fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.0.len() as u32).to_be_bytes());
        out.extend(self.0.chunks(8).map(|bits| (number(bits) << (8 - bits.len())) as u8));
    }

    /// The lowest bits of a number, whose sign fills any beyond its own.
    pub fn from_integer(number: i64, length: usize) -> Result<Self> {
        check_size(length)?;
        Ok(Self((0..length).rev().map(|shift| number >> shift.min(63) & 1 == 1).collect()))
    }

    pub fn to_integer(&self, ty: Type) -> Result<i64> {
        match (ty, self.0.len()) {
            (Type::Int4, ..=32) => Ok((number(&self.0) as i32).into()),
            (Type::Int8, ..=64) => Ok(number(&self.0) as i64),
            _ => Err(crate::error::out_of_range(ty)),
        }
    }

    /// Only an explicit cast may cut or pad it.
    pub fn fit(mut self, ty: Type, length: usize, context: CastContext) -> Result<Self> {
        let own = self.0.len();
        match (ty, context) {
            _ if own == length || ty == Type::Varbit && own < length => {}
            (_, CastContext::Explicit) => {
                check_size(length).map(|()| self.0.resize(length, false))?
            }
            (Type::Bit, _) => {
                let message = format!("bit string length {own} does not match type bit({length})");
                return Err(sql_error!(STRING_DATA_LENGTH_MISMATCH, "{message}"));
            }
            _ => {
                let message = format!("bit string too long for type bit varying({length})");
                return Err(sql_error!(STRING_DATA_RIGHT_TRUNCATION, "{message}"));
            }
        }
        Ok(self)
    }
}

fn number(bits: &[bool]) -> u64 {
    bits.iter().fold(0, |number, &bit| number << 1 | u64::from(bit))
}

impl From<Bits> for Value {
    fn from(Bits(bits): Bits) -> Self {
        let place = |group: &[bool]| {
            spend(2);
            group
                .iter()
                .enumerate()
                .map(|(at, &bit)| if bit { 1 << (GROUP - at) } else { 1 })
                .sum::<u8>()
        };
        Value::Bytea(bits.chunks(GROUP).map(place).collect())
    }
}
