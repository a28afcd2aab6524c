//! The framing of a stored row: a version byte, and then fields that each start with a tag.
//!
//! `baton_values` gives the fields their meaning. The layer below it needs only this much, to add to a
//! number in a row whose table it knows nothing of.

pub const VERSION: u8 = 1;

/// A tag is `kind * LENGTHS + length`. The greatest length means that a varint follows.
const LENGTHS: u8 = 12;
const LONG: u8 = LENGTHS - 1;

pub const INT: u8 = 2;
/// A one-byte scale, then the coefficient.
pub const SMALL_NUMERIC: u8 = 4;
/// From level 2 on: the row is older than this column, as if it ended before it. It has no payload.
pub const ABSENT: u8 = 21;
pub const ABSENT_FIELD: &[u8] = &[ABSENT * LENGTHS];

#[inline]
pub fn write_tag(kind: u8, mut length: usize, out: &mut Vec<u8>) {
    if length < usize::from(LONG) {
        return out.push(kind * LENGTHS + length as u8);
    }
    out.push(kind * LENGTHS + LONG);
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}

#[inline]
pub fn write_field(kind: u8, payload: &[u8], out: &mut Vec<u8>) {
    write_tag(kind, payload.len(), out);
    if payload.len() >= 1 << 20 {
        // Room for the columns after it, so that they don't make the buffer move.
        out.reserve(payload.len() + payload.len() / 16);
    }
    out.extend_from_slice(payload);
}

/// How many little-endian bytes hold a number and its sign. Zero needs none.
#[inline]
fn integer_length(number: i64) -> usize {
    let bits = 65 - (number ^ (number >> 63)).leading_zeros() as usize;
    if number == 0 { 0 } else { bits.div_ceil(8) }
}

#[inline]
pub fn write_integer(kind: u8, number: i64, out: &mut Vec<u8>) {
    let length = integer_length(number);
    write_tag(kind, length, out);
    append_first(length, number.to_le_bytes(), out);
}

/// To copy all the bytes and drop the rest is far quicker than a copy of unknown length.
#[inline]
pub fn append_first<const N: usize>(count: usize, bytes: [u8; N], out: &mut Vec<u8>) {
    out.extend_from_slice(&bytes);
    out.truncate(out.len() - N + count);
}

/// [`read_integer`] for the last `length` of `bytes`. Whatever comes before those spares it a loop.
#[inline(always)]
pub fn read_last_integer(bytes: &[u8], length: usize) -> Option<i64> {
    match (bytes.last_chunk(), length) {
        (Some(word), 1..=8) => Some(i64::from_le_bytes(*word) >> (64 - 8 * length)),
        _ => read_integer(&bytes[bytes.len() - length..]),
    }
}

#[inline]
pub fn read_integer(payload: &[u8]) -> Option<i64> {
    let sign = payload.last().map_or(0, |last| i64::from(*last as i8) >> 7);
    let number = payload.iter().rev().fold(sign, |number, byte| number << 8 | i64::from(*byte));
    (payload.len() <= 8).then_some(number)
}

/// Takes the first field off `rest`, and returns its kind and its payload.
#[inline(always)]
pub fn take_field<'a>(rest: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let tag = *rest.split_off_first()?;
    let mut length = usize::from(tag % LENGTHS);
    if length == usize::from(LONG) {
        let last = rest.iter().take(5).position(|byte| *byte < 0x80)?;
        let varint = rest.split_off(..=last)?;
        length = varint.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7F));
    }
    Some((tag / LENGTHS, rest.split_off(..length)?))
}

/// Where a column's field lies in a row, if the row is that wide.
pub fn find_field(row: &[u8], column: usize) -> Option<std::ops::Range<usize>> {
    let mut rest = row.strip_prefix(&[VERSION])?;
    for _ in 0..column {
        take_field(&mut rest)?;
    }
    let start = row.len() - rest.len();
    take_field(&mut rest).map(|_| start..row.len() - rest.len())
}

/// The number `coefficient / 10^scale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exact {
    pub coefficient: i64,
    /// `None` if it is stored as an integer.
    pub scale: Option<u8>,
}

impl From<i64> for Exact {
    fn from(coefficient: i64) -> Self {
        Self { coefficient, scale: None }
    }
}

impl Exact {
    /// Takes the first field off `rest`. `None` if it is of any other kind.
    #[inline]
    pub fn take(rest: &mut &[u8]) -> Option<Self> {
        let (scale, digits) = match take_field(rest)? {
            (INT, digits) => (None, digits),
            (SMALL_NUMERIC, [scale, digits @ ..]) => (Some(*scale), digits),
            _ => return None,
        };
        Some(Self { coefficient: read_integer(digits)?, scale })
    }

    /// The number in a column of a row, and where its field lies.
    pub fn find(row: &[u8], column: usize) -> Option<(Self, std::ops::Range<usize>)> {
        let place = find_field(row, column)?;
        Some((Self::take(&mut &row[place.clone()])?, place))
    }

    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        let Some(scale) = self.scale else { return write_integer(INT, self.coefficient, out) };
        let length = integer_length(self.coefficient);
        write_tag(SMALL_NUMERIC, 1 + length, out);
        out.push(scale);
        append_first(length, self.coefficient.to_le_bytes(), out);
    }
}
