//! The text forms of byte strings: hex, the escape format, and UUIDs.

use crate::error::invalid_input;
use crate::meter::spend;
use crate::{Result, sql_error};

pub fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    // A little more, so that what follows a huge value doesn't make the buffer move.
    out.reserve(2 * bytes.len() + bytes.len() / 16);
    out.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}

/// Quickly reads whole blocks that hold nothing but digits, and says how many bytes those were.
fn parse_plain_hex(text: &[u8], out: &mut Vec<u8>) -> usize {
    let nibble = |digit: u8| (digit & 15) + 9 * (digit >> 6);
    let blocks = text.as_chunks::<256>().0.iter();
    let is_plain =
        |block: &&[u8; 256]| block.iter().fold(true, |all, it| all & it.is_ascii_hexdigit());
    let read = blocks.take_while(is_plain).map(|block| {
        spend(16);
        out.extend(block.as_chunks().0.iter().map(|&[high, low]| nibble(high) << 4 | nibble(low)));
        block.len()
    });
    read.sum()
}

/// White space may separate the pairs of digits.
pub fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |c: char| {
        c.to_digit(16).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"{c}\"")
        })
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let plain = parse_plain_hex(text.as_bytes(), &mut bytes);
    let mut chars = text[plain..].chars().inspect(|_| spend(1));
    while let Some(high) = chars.find(|c| !matches!(c, ' ' | '\t' | '\n' | '\r')) {
        let high = digit(high)?;
        let low = chars.next().ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits")
        })?;
        bytes.push((high << 4 | digit(low)?) as u8);
    }
    Ok(bytes)
}

pub fn parse_escaped(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | (c & 7), 4)
            }
            [b'\\', ..] => return Err(invalid_input("bytea", text)),
            [byte, ..] => (byte, 1),
        };
        spend(1);
        bytes.push(byte);
        rest = &rest[length..];
    }
}

pub fn write_uuid(uuid: &[u8; 16], out: &mut Vec<u8>) {
    for group in [0..4, 4..6, 6..8, 8..10, 10..16] {
        out.extend((group.start > 0).then_some(b'-'));
        write_hex(&uuid[group], out);
    }
}

/// Braces may surround it, and a hyphen may follow any group of four digits but the last.
pub fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let mut uuid = 0u128;
    for group in 0..8 {
        if group > 0 {
            rest = rest.strip_prefix('-').unwrap_or(rest);
        }
        let (digits, after) = rest.split_at_checked(4)?;
        for digit in digits.chars() {
            uuid = uuid << 4 | u128::from(digit.to_digit(16)?);
        }
        rest = after;
    }
    rest.is_empty().then_some(uuid.to_be_bytes())
}
