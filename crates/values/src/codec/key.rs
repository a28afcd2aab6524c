//! Keys whose bytes sort as their values do. The tree's format version covers this encoding.
//!
//! A descending column is its ascending form with every bit inverted. That reverses the order
//! because no encoding is a prefix of another.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::value::{float_order, unpadded};
use crate::{Jsonb, Numeric, Value};

const NULL_FIRST: u8 = 0x00;
const NULL_LAST: u8 = 0xFE;
/// Starts a value that has no first byte of its own, and is the middle of the integers' range.
const PRESENT: u8 = 0x80;
/// Ends a list, and sorts before any item.
const END: u8 = 0x00;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortOrder {
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortOrder {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false };
    pub const DESCENDING: Self = Self { descending: true, nulls_first: true };

    #[inline]
    pub fn compare(self, a: &Value, b: &Value) -> Ordering {
        let reverse = if a.is_null() || b.is_null() { self.nulls_first } else { self.descending };
        if reverse { b.cmp(a) } else { a.cmp(b) }
    }
}

/// Appends one column of a key. Bytes compare as [`SortOrder::compare`] does, equal values give
/// equal bytes, and no encoding is a prefix of another. The first byte is 0x00 for a NULL that
/// sorts first, 0xFE for one that sorts last, and between them otherwise. It is never 0xFF, so
/// `prefix + [0xFF]` is above every key that extends `prefix` by whole columns.
pub fn encode_key(value: &Value, order: SortOrder, out: &mut Vec<u8>) {
    if value.is_null() && order.nulls_first {
        return out.push(NULL_FIRST);
    }
    inverted_if(order.descending && !value.is_null(), out, |out| write(value, out));
}

#[inline]
fn inverted_if(invert: bool, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    write(out);
    if invert {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

fn write(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => out.push(NULL_LAST),
        Value::Bool(truth) => write_integer((*truth).into(), out),
        Value::Int(number)
        | Value::Time(number)
        | Value::Timestamp(number)
        | Value::Enum(number) => {
            write_integer((*number).into(), out);
        }
        Value::Date(days) => write_integer((*days).into(), out),
        Value::Xid8(number) => write_integer((*number).into(), out),
        Value::Interval(interval) => write_integer(interval.span(), out),
        Value::Float(number) => write_integer(float_order(*number).into(), out),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Text(text) => write_bytes(text.as_bytes(), out),
        Value::Bpchar(text) => write_bytes(unpadded(text).as_bytes(), out),
        Value::Bytea(bytes) => write_bytes(bytes, out),
        Value::Uuid(uuid) => {
            out.push(PRESENT);
            out.extend(uuid);
        }
        Value::Jsonb(json) if json.sorts_first() => out.push(PRESENT),
        Value::Jsonb(json) => write_json(json, out),
        Value::Array(array) => {
            write_list(&array.items, out);
            write_integer(array.lower.into(), out);
        }
        Value::Record(record) if record.shape.iter().all(|(_, ty)| ty.sorts_as_stored()) => {
            write_list(&record.fields, out);
        }
        Value::Record(record) => {
            let fields = record.shape.iter().zip(&record.fields);
            write_list(&Vec::from_iter(fields.map(|((_, ty), field)| ty.in_order(field))), out);
        }
    }
}

/// A byte that gives the sign and the length, then the significant bytes.
#[inline]
fn write_integer(number: i128, out: &mut Vec<u8>) {
    let magnitude = if number < 0 { !number } else { number };
    let length = 16 - magnitude.leading_zeros() as u8 / 8;
    out.push(if number < 0 { PRESENT - 1 - length } else { PRESENT + length });
    let leading = number.unbounded_shl(8 * u32::from(16 - length));
    baton_fields::append_first(length.into(), leading.to_be_bytes(), out);
}

/// Ends with 0x00, so the bytes 0x00 and 0x01 are written as 0x01 0x01 and 0x01 0x02.
fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    out.push(PRESENT);
    // A search that never stops early looks at many bytes at once.
    if bytes.iter().fold(true, |all, byte| all & (*byte > 1)) {
        out.extend_from_slice(bytes);
        return out.push(END);
    }
    for run in bytes.split_inclusive(|byte| *byte <= 1) {
        out.extend_from_slice(run);
        if let Some(last) = out.pop_if(|last| *last <= 1) {
            out.extend([1, last + 1]);
        }
    }
    out.push(END);
}

/// The class of number, then its magnitude and its digits in pairs.
fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let sign = number.signum();
    let class = if number.is_nan() { 3 } else { sign * if number.is_finite() { 1 } else { 2 } };
    out.push(PRESENT.wrapping_add_signed(class as i8));
    if class.abs() == 1 {
        inverted_if(sign < 0, out, |out| {
            write_integer(number.magnitude().into(), out);
            number.with_digits(|digits| {
                let pairs = digits.trim_end_matches('0').as_bytes().chunks(2);
                out.extend(
                    pairs.map(|pair| 1 + (pair[0] & 15) * 10 + (pair.get(1).unwrap_or(&0) & 15)),
                );
            });
            out.push(END);
        });
    }
}

fn write_list(items: &[Value], out: &mut Vec<u8>) {
    out.push(PRESENT);
    items.iter().for_each(|item| write(item, out));
    out.push(END);
}

fn write_json(json: &Jsonb, out: &mut Vec<u8>) {
    out.push(PRESENT + json.rank());
    match json {
        Jsonb::Null => {}
        Jsonb::String(text) => write_bytes(text.as_bytes(), out),
        Jsonb::Number(number) => write_numeric(number, out),
        Jsonb::Bool(truth) => out.push(u8::from(*truth)),
        Jsonb::Array(items) => {
            write_integer(items.len() as i128, out);
            items.iter().for_each(|item| write_json(item, out));
        }
        Jsonb::Object(members) => {
            write_integer(members.len() as i128, out);
            for (key, value) in members {
                write_bytes(key.as_bytes(), out);
                write_json(value, out);
            }
        }
    }
}
