//! Functions on `bytea`: pieces, encodings and hashes; and random UUIDs.

use std::ops::Range;

use base64::Engine;
use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
use sha2::Digest;

use super::strings::{overlay_ranges, substring_range};
use crate::Type::{Bytea, Int4, Int8, Name, Text, Uuid};
use crate::codec::bytes::{parse_escaped, parse_hex, write_hex};
use crate::limits::check_size;
use crate::registry::{Call, Registry};
use crate::{Result, SqlError, Value, check_utf8, sql_error, written};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true),
);
/// How many bytes make one line of base64.
const BASE64_LINE: usize = 57;

pub fn new_bit(value: i64) -> Result<bool> {
    match value {
        0 | 1 => Ok(value == 1),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1")),
    }
}

pub fn part<T>(bytes: &[T], range: Range<i64>) -> &[T] {
    let clamp = |place: i64| place.clamp(0, bytes.len() as i64) as usize;
    &bytes[clamp(range.start)..clamp(range.end)]
}

fn joined(parts: &[&[u8]]) -> Result<Vec<u8>> {
    check_size(parts.iter().map(|part| part.len()).sum()).map(|()| parts.concat())
}

fn unknown_format(name: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{name}\"")
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    let mut text = String::new();
    match format.to_ascii_lowercase().as_str() {
        "hex" => text = written(|out| write_hex(bytes, out)),
        "base64" => {
            for line in bytes.chunks(BASE64_LINE) {
                BASE64.encode_string(line, &mut text);
                text.extend((line.len() == BASE64_LINE).then_some('\n'));
            }
        }
        "escape" => bytes.iter().for_each(|&byte| match byte {
            b'\\' => text.push_str("\\\\"),
            0 | 0x80.. => text.push_str(&format!("\\{byte:03o}")),
            _ => text.push(byte.into()),
        }),
        _ => return Err(unknown_format(format)),
    }
    check_size(text.len()).map(|()| text)
}

fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    match format.to_ascii_lowercase().as_str() {
        "hex" => parse_hex(text),
        "base64" => BASE64
            .decode(text.replace([' ', '\t', '\n', '\r'], ""))
            .map_err(|error| sql_error!(INVALID_PARAMETER_VALUE, "invalid base64: {error}")),
        "escape" => parse_escaped(text),
        _ => Err(unknown_format(format)),
    }
}

fn require_utf8(encoding: &str) -> Result<()> {
    match encoding.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format!("encoding \"{encoding}\""))),
    }
}

/// The byte and the shift that argument 1 names, counting in units of `width` bits.
fn locate(c: &Call<'_>, width: i64) -> Result<(usize, i64)> {
    let (index, count) = (c.int(1), c.bytes(0).len() as i64 * 8 / width);
    if !(0..count).contains(&index) {
        let last = count - 1;
        return Err(sql_error!(
            ARRAY_SUBSCRIPT_ERROR,
            "index {index} out of valid range, 0..{last}"
        ));
    }
    Ok(((index * width / 8) as usize, index * width % 8))
}

fn bits(r: &mut Registry) {
    for (get, set, index, width) in
        [("get_byte", "set_byte", Int4, 8), ("get_bit", "set_bit", Int8, 1)]
    {
        let mask = u8::MAX >> (8 - width);
        r.add(get, &[Bytea, index], Int4, move |c| {
            locate(c, width).map(|(at, shift)| i32::from(c.bytes(0)[at] >> shift & mask))
        });
        r.add(set, &[Bytea, index, Int4], Bytea, move |c| {
            let ((at, shift), mut bytes) = (locate(c, width)?, c.bytes(0).to_vec());
            if width == 1 {
                new_bit(c.int(2))?;
            }
            bytes[at] = bytes[at] & !(mask << shift) | (c.int(2) as u8) << shift;
            Ok(bytes)
        });
    }
}

fn hashes(r: &mut Registry) {
    let md5 = |bytes: &[u8]| Ok(written(|out| write_hex(&md5::Md5::digest(bytes), out)));
    r.add("md5", &[Text], Text, move |c| md5(c.str(0).as_bytes()));
    r.add("md5", &[Bytea], Text, move |c| md5(c.bytes(0)));
    r.add("sha224", &[Bytea], Bytea, |c| Ok(sha2::Sha224::digest(c.bytes(0)).to_vec()));
    r.add("sha256", &[Bytea], Bytea, |c| Ok(sha2::Sha256::digest(c.bytes(0)).to_vec()));
    r.add("sha384", &[Bytea], Bytea, |c| Ok(sha2::Sha384::digest(c.bytes(0)).to_vec()));
    r.add("sha512", &[Bytea], Bytea, |c| Ok(sha2::Sha512::digest(c.bytes(0)).to_vec()));
    r.add("gen_random_uuid", &[], Uuid, |c| Ok(crate::extensions::random_uuid(c.cx))).volatile();
}

pub fn register(r: &mut Registry) {
    bits(r);
    hashes(r);
    r.add("||", &[Bytea; 2], Bytea, |c| joined(&[c.bytes(0), c.bytes(1)]));
    for (name, per_byte) in [("length", 1), ("octet_length", 1), ("bit_length", 8)] {
        r.add(name, &[Bytea], Int4, move |c| Ok(per_byte * c.bytes(0).len() as i64));
    }
    for optional in [0, 1] {
        for name in ["substring", "substr"] {
            r.add(name, &[Bytea, Int4, Int4][..2 + optional], Bytea, |c| {
                let range = substring_range(c.int(1), c.optional(2).map(Value::as_int))?;
                Ok(Value::from(part(c.bytes(0), range)))
            });
        }
        r.add("overlay", &[Bytea, Bytea, Int4, Int4][..3 + optional], Bytea, |c| {
            let [before, after] = overlay_ranges(c, c.bytes(1).len() as i64)?;
            joined(&[part(c.bytes(0), before), c.bytes(1), part(c.bytes(0), after)])
        });
    }
    for (name, left, right) in super::strings::TRIMS {
        r.add(name, &[Bytea; 2], Bytea, move |c| {
            let mut set = [false; 256];
            c.bytes(1).iter().for_each(|byte| set[usize::from(*byte)] = true);
            let (bytes, is_trimmed) = (c.bytes(0), |byte: &&u8| set[usize::from(**byte)]);
            let bytes = &bytes[bytes.iter().take_while(|byte| left && is_trimmed(byte)).count()..];
            let cut = bytes.iter().rev().take_while(|byte| right && is_trimmed(byte)).count();
            Ok(bytes[..bytes.len() - cut].to_vec())
        });
    }
    r.add("bit_count", &[Bytea], Int8, |c| {
        Ok(c.bytes(0).iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>())
    });
    r.add("position", &[Bytea; 2], Int4, |c| {
        Ok(memchr::memmem::find(c.bytes(0), c.bytes(1)).map_or(0, |at| at as i64 + 1))
    });
    r.add("encode", &[Bytea, Text], Text, |c| encode(c.bytes(0), c.str(1)));
    r.add("decode", &[Text, Text], Bytea, |c| decode(c.str(0), c.str(1)));
    r.add("convert_to", &[Text, Name], Bytea, |c| {
        require_utf8(c.str(1)).map(|()| Value::from(c.str(0).as_bytes()))
    })
    .stable();
    r.add("convert_from", &[Bytea, Name], Text, |c| {
        require_utf8(c.str(1)).and(check_utf8(c.bytes(0)).map(Value::text))
    })
    .stable();
}
