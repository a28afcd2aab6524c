//! Stored rows: a version byte, then one field for each column.
//!
//! A field starts with a tag that gives its kind and, if short, its length. So a reader needs no
//! schema, and steps over the columns that it does not want. Arrays, records and JSON containers
//! hold fields in turn.

use std::sync::Arc;

use baton_fields::{
    ABSENT, Exact, INT, SMALL_NUMERIC, VERSION, read_integer, read_last_integer, take_field,
    write_field, write_integer, write_tag,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_DEPTH;
use crate::{Array, Interval, Jsonb, Numeric, Result, SqlError, Text, Type, Value, sql_error};

// These numbers are stored, and never change. `baton_fields` has 2, 4 and 21.
const NULL: u8 = 0;
const BOOL: u8 = 1;
const FLOAT: u8 = 3;
/// Any other numeric, in the wire format.
const NUMERIC: u8 = 5;
const TEXT: u8 = 6;
const BPCHAR: u8 = 7;
const BYTEA: u8 = 8;
const UUID: u8 = 9;
const DATE: u8 = 10;
const TIME: u8 = 11;
const TIMESTAMP: u8 = 12;
const INTERVAL: u8 = 13;
const ENUM: u8 = 14;
const XID8: u8 = 15;
const ARRAY: u8 = 16;
const RECORD: u8 = 17;
const JSONB: u8 = 18;
const JSON_ARRAY: u8 = 19;
const JSON_OBJECT: u8 = 20;

fn write_nested(kind: u8, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let mut payload = Vec::new();
    fill(&mut payload);
    write_field(kind, &payload, out);
}

fn exact_numeric(number: &Numeric) -> Option<Exact> {
    let (coefficient, scale) = number.as_small()?;
    Some(Exact { coefficient, scale: Some(scale.try_into().ok()?) })
}

impl Value {
    /// An integer or a short numeric, as a row stores it.
    pub fn as_exact(&self) -> Option<Exact> {
        match self {
            Value::Int(number) => Some((*number).into()),
            Value::Numeric(number) => exact_numeric(number),
            _ => None,
        }
    }
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    match exact_numeric(number) {
        Some(exact) => exact.write(out),
        _ => write_nested(NUMERIC, out, |out| number.write_binary(out)),
    }
}

fn write_json(json: &Jsonb, out: &mut Vec<u8>) {
    match json {
        Jsonb::Null => write_tag(NULL, 0, out),
        Jsonb::Bool(truth) => write_integer(BOOL, (*truth).into(), out),
        Jsonb::Number(number) => write_numeric(number, out),
        Jsonb::String(text) => write_field(TEXT, text.as_bytes(), out),
        Jsonb::Array(items) => {
            write_nested(JSON_ARRAY, out, |out| {
                items.iter().for_each(|item| write_json(item, out))
            });
        }
        Jsonb::Object(members) => write_nested(JSON_OBJECT, out, |out| {
            for (key, value) in members {
                write_field(TEXT, key.as_bytes(), out);
                write_json(value, out);
            }
        }),
    }
}

fn write_value(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => write_tag(NULL, 0, out),
        Value::Bool(truth) => write_integer(BOOL, (*truth).into(), out),
        Value::Int(number) => write_integer(INT, *number, out),
        Value::Float(number) => write_field(FLOAT, &number.to_le_bytes(), out),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Text(text) => write_field(TEXT, text.as_bytes(), out),
        Value::Bpchar(text) => write_field(BPCHAR, text.as_bytes(), out),
        Value::Bytea(bytes) => write_field(BYTEA, bytes, out),
        Value::Uuid(uuid) => write_field(UUID, uuid, out),
        Value::Date(days) => write_integer(DATE, (*days).into(), out),
        Value::Time(micros) => write_integer(TIME, *micros, out),
        Value::Timestamp(micros) => write_integer(TIMESTAMP, *micros, out),
        Value::Enum(position) => write_integer(ENUM, *position, out),
        Value::Xid8(number) => write_integer(XID8, *number as i64, out),
        Value::Interval(interval) => write_nested(INTERVAL, out, |out| {
            for part in [interval.months.into(), interval.days.into(), interval.micros] {
                write_integer(INT, part, out);
            }
        }),
        Value::Jsonb(json) => write_nested(JSONB, out, |out| write_json(json, out)),
        Value::Array(array) => write_nested(ARRAY, out, |out| {
            write_integer(INT, array.lower.into(), out);
            array.items.iter().for_each(|item| write_value(item, out));
        }),
        Value::Record(record) => write_nested(RECORD, out, |out| {
            for ((name, ty), field) in record.shape.iter().zip(&record.fields) {
                write_field(TEXT, name.as_bytes(), out);
                write_integer(INT, ty.oid().into(), out);
                write_value(field, out);
            }
        }),
    }
}

/// Appends a row, which describes itself. Give a dropped column as NULL.
pub fn encode_row<'a>(values: impl IntoIterator<Item = &'a Value>, out: &mut Vec<u8>) {
    out.push(VERSION);
    values.into_iter().for_each(|value| write_value(value, out));
}

/// The fields that remain to be read. Its methods give `None` for damaged bytes.
struct Fields<'a>(&'a [u8]);

#[inline(always)]
fn read_small_numeric(payload: &[u8]) -> Option<Numeric> {
    let (scale, coefficient) = payload.split_first()?;
    Some(Numeric::new(read_integer(coefficient)?.into(), (*scale).into()))
}

#[inline]
fn read_text(payload: &[u8]) -> Option<Text> {
    let text = std::str::from_utf8(payload).ok()?;
    if text.len() <= Text::INLINE_LIMIT {
        return Some(text.into());
    }
    // A conversion would copy it byte by byte.
    let mut long = Text::with_capacity(text.len());
    long.push_str(text);
    Some(long)
}

impl<'a> Fields<'a> {
    #[inline]
    fn of_row(bytes: &'a [u8]) -> Result<Fields<'a>> {
        match bytes {
            [VERSION, fields @ ..] => Ok(Fields(fields)),
            [version, ..] => Err(sql_error!(DATA_CORRUPTED, "unknown row format {version}")),
            [] => Err(damaged()),
        }
    }

    /// The next field's kind and payload.
    #[inline(always)]
    fn next(&mut self) -> Option<(u8, &'a [u8])> {
        take_field(&mut self.0)
    }

    fn integer<T: TryFrom<i64>>(&mut self) -> Option<T> {
        read_integer(self.next()?.1)?.try_into().ok()
    }

    fn text(&mut self) -> Option<Text> {
        read_text(self.next()?.1)
    }

    fn rest<T>(mut self, read: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        std::iter::from_fn(|| (!self.0.is_empty()).then(|| read(&mut self))).collect()
    }

    /// `room` is how much deeper values may nest.
    fn json(&mut self, room: usize) -> Option<Jsonb> {
        let (kind, payload) = self.next()?;
        let (inner, room) = (Fields(payload), room.checked_sub(1)?);
        Some(match kind {
            JSON_ARRAY => Jsonb::Array(inner.rest(|inner| inner.json(room))?),
            JSON_OBJECT => {
                Jsonb::Object(inner.rest(|inner| Some((inner.text()?, inner.json(room)?)))?)
            }
            _ => match read_value(kind, payload, 0)? {
                Value::Null => Jsonb::Null,
                Value::Bool(truth) => Jsonb::Bool(truth),
                Value::Numeric(number) => Jsonb::Number(number),
                Value::Text(text) => Jsonb::String(text),
                _ => return None,
            },
        })
    }

    fn value(&mut self, room: usize) -> Option<Value> {
        let (kind, payload) = self.next()?;
        read_value(kind, payload, room)
    }
}

#[inline]
fn read_value(kind: u8, payload: &[u8], room: usize) -> Option<Value> {
    Some(match kind {
        NULL => Value::Null,
        BOOL => Value::Bool(!payload.is_empty()),
        INT => Value::Int(read_integer(payload)?),
        SMALL_NUMERIC => read_small_numeric(payload)?.into(),
        TEXT => Value::Text(read_text(payload)?),
        BPCHAR => Value::Bpchar(read_text(payload)?),
        TIMESTAMP => Value::Timestamp(read_integer(payload)?),
        _ => read_rarer_value(kind, payload, room)?,
    })
}

fn read_rarer_value(kind: u8, payload: &[u8], room: usize) -> Option<Value> {
    let mut inner = Fields(payload);
    Some(match kind {
        FLOAT => Value::Float(f64::from_le_bytes(payload.try_into().ok()?)),
        NUMERIC => Numeric::parse_binary(payload)?.into(),
        BYTEA => payload.into(),
        UUID => Value::Uuid(payload.try_into().ok()?),
        DATE => Value::Date(read_integer(payload)?.try_into().ok()?),
        TIME => Value::Time(read_integer(payload)?),
        ENUM => Value::Enum(read_integer(payload)?),
        XID8 => Value::Xid8(read_integer(payload)? as u64),
        INTERVAL => {
            let (months, days, micros) = (inner.integer()?, inner.integer()?, inner.integer()?);
            Interval { months, days, micros }.into()
        }
        JSONB if room > 0 => inner.json(MAX_DEPTH + 1)?.into(),
        ARRAY if room > 0 => {
            let lower = inner.integer()?;
            Value::Array(Arc::new(Array {
                lower,
                items: inner.rest(|inner| inner.value(room - 1))?,
            }))
        }
        RECORD if room > 0 => {
            let fields = inner.rest(|inner| {
                let column = (inner.text()?, Type::from_oid(inner.integer()?)?);
                Some((column, inner.value(room - 1)?))
            })?;
            let (shape, fields): (Vec<_>, _) = fields.into_iter().unzip();
            Value::record(shape.into(), fields)
        }
        _ => return None,
    })
}

#[cold]
fn damaged() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a stored row is malformed")
}

/// Sets `out[i]` for each stored column `i < out.len()` for which `wanted(i)`, leaving the rest.
/// Returns how many of `out`'s columns the row has.
#[inline(always)]
pub fn decode_row(
    bytes: &[u8],
    wanted: impl Fn(usize) -> bool,
    out: &mut [Value],
) -> Result<usize> {
    decode_fields(bytes, wanted, |_| None, out)
}

/// The same for a table's row. `missing` gives the value of a column that the row is too old for.
#[inline(always)]
pub fn decode_table_row<'v>(
    bytes: &[u8],
    wanted: impl Fn(usize) -> bool,
    missing: impl Fn(usize) -> &'v Value,
    out: &mut [Value],
) -> Result<()> {
    let stored = decode_fields(bytes, wanted, |column| Some(missing(column)), out)?;
    for (column, slot) in out.iter_mut().enumerate().skip(stored) {
        slot.clone_from(missing(column));
    }
    Ok(())
}

#[inline(always)]
fn decode_fields<'v>(
    bytes: &[u8],
    wanted: impl Fn(usize) -> bool,
    missing: impl Fn(usize) -> Option<&'v Value>,
    out: &mut [Value],
) -> Result<usize> {
    let mut fields = Fields::of_row(bytes)?;
    for (column, slot) in out.iter_mut().enumerate() {
        if fields.0.is_empty() {
            return Ok(column);
        }
        let (kind, payload) = fields.next().ok_or_else(damaged)?;
        let integer = |length| {
            read_last_integer(&bytes[..bytes.len() - fields.0.len()], length).ok_or_else(damaged)
        };
        match slot {
            _ if !wanted(column) => {}
            // A scan meets the same kinds row after row, and this spares building a whole value.
            Value::Int(number) if kind == INT => {
                *number = integer(payload.len())?;
            }
            Value::Numeric(number)
                if kind == SMALL_NUMERIC
                    && let [scale, digits @ ..] = payload =>
            {
                *number = Numeric::new(integer(digits.len())?.into(), (*scale).into());
            }
            Value::Timestamp(micros) if kind == TIMESTAMP => {
                *micros = integer(payload.len())?;
            }
            Value::Text(text) if kind == TEXT => {
                if text.as_bytes() != payload {
                    *text = read_text(payload).ok_or_else(damaged)?;
                }
            }
            _ if kind == ABSENT => slot.clone_from(missing(column).ok_or_else(damaged)?),
            _ => *slot = read_value(kind, payload, MAX_DEPTH).ok_or_else(damaged)?,
        }
    }
    Ok(out.len())
}

/// Every column of a row.
pub fn decode_whole_row(bytes: &[u8]) -> Result<Vec<Value>> {
    Fields::of_row(bytes)?.rest(|fields| fields.value(MAX_DEPTH)).ok_or_else(damaged)
}

/// A value is serialized as a row of one column.
impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut row = Vec::new();
        encode_row([self], &mut row);
        row.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let row = decode_whole_row(&Vec::<u8>::deserialize(deserializer)?);
        row.and_then(|mut row| row.pop().ok_or_else(damaged)).map_err(serde::de::Error::custom)
    }
}
