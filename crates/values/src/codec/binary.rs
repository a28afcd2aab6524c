//! PostgreSQL's binary wire format.

use super::text::{char_from_byte, char_to_byte};
use crate::array::multidimensional;
use crate::bits::Bits;
use crate::error::time_out_of_range;
use crate::inet::Inet;
use crate::limits::check_items;
use crate::time::{DAY, timestamp};
use crate::{
    Array, CastContext, Context, FIRST_USER_OID, Interval, Numeric, Result, RowField, RowType,
    SqlError, Type, Value, apply_typmod, check_utf8, parse_text, sql_error, write_text,
};

const JSONB_VERSION: u8 = 1;
/// Deeper than any value that [`Value::checked`] lets pass.
const MAX_NESTING: usize = 32;

fn malformed() -> SqlError {
    sql_error!(INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}

fn too_short() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "insufficient data left in message")
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk().ok_or_else(too_short)?;
    *bytes = rest;
    Ok(*first)
}

fn take_i32(bytes: &mut &[u8]) -> Result<i32> {
    take(bytes).map(i32::from_be_bytes)
}

fn take_i64(bytes: &mut &[u8]) -> Result<i64> {
    take(bytes).map(i64::from_be_bytes)
}

/// Reads a value after its length, which is -1 for NULL. `room` is how much deeper values may nest.
fn read_field(cx: &dyn Context, ty: Type, bytes: &mut &[u8], room: usize) -> Result<Value> {
    let room = room.checked_sub(1).ok_or_else(malformed)?;
    match take_i32(bytes).map_err(|_| malformed())? {
        -1 => Ok(Value::Null),
        length => {
            read_whole(cx, ty, bytes.split_off(..length as usize).ok_or_else(malformed)?, room)
        }
    }
}

/// Whether data may say that it has this type. As in PostgreSQL, the OID of a user's type is taken
/// on trust, since it may be a domain's, or another database's.
fn may_stand_for(oid: u32, ty: Type) -> bool {
    oid == ty.oid() || oid >= FIRST_USER_OID
}

fn read_record(cx: &dyn Context, row: &RowType, bytes: &mut &[u8], room: usize) -> Result<Value> {
    let (count, expected) = (take_i32(bytes)?, row.fields.len());
    if count as usize != expected {
        return Err(sql_error!(
            DATATYPE_MISMATCH,
            "wrong number of columns: {count}, expected {expected}"
        ));
    }
    let read = |(&(_, ty), field): (&(_, Type), &RowField)| {
        let oid = take_i32(bytes)? as u32;
        if !may_stand_for(oid, ty) {
            let message =
                format!("binary data has type {oid} instead of expected {} ({ty})", ty.oid());
            return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
        }
        apply_typmod(read_field(cx, ty, bytes, room)?, ty, field.typmod, CastContext::Assignment)
    };
    let fields = row.shape.iter().zip(&row.fields).map(read).collect::<Result<_>>()?;
    Value::record(row.shape.clone(), fields).checked()
}

fn read_array(cx: &dyn Context, ty: Type, bytes: &mut &[u8], room: usize) -> Result<Value> {
    let element = ty.element().expect("an array type");
    let (dimensions, _flags, oid) = (take_i32(bytes)?, take_i32(bytes)?, take_i32(bytes)? as u32);
    if !may_stand_for(oid, element) {
        return Err(sql_error!(
            DATATYPE_MISMATCH,
            "binary data has array element type {oid} instead of expected {} ({element})",
            element.oid()
        ));
    }
    let (count, lower) = match dimensions {
        0 => (0, 1),
        1 => (usize::try_from(take_i32(bytes)?).map_err(|_| malformed())?, take_i32(bytes)?),
        2.. => return Err(multidimensional()),
        _ => return Err(malformed()),
    };
    check_items(count)?;
    let read_item = |_| match read_field(cx, element, bytes, room)? {
        Value::Null if !matches!(ty, Type::Array(_)) => Err(malformed()),
        item => Ok(item),
    };
    Array::checked((0..count).map(read_item).collect::<Result<_>>()?, lower)
}

fn read(cx: &dyn Context, ty: Type, bytes: &mut &[u8], room: usize) -> Result<Value> {
    Ok(match ty {
        Type::Bool => (take::<1>(bytes)? != [0]).into(),
        Type::Char => char_from_byte(take::<1>(bytes)?[0]),
        Type::Int2 => i16::from_be_bytes(take(bytes)?).into(),
        Type::Int4 => take_i32(bytes)?.into(),
        Type::Int8 => take_i64(bytes)?.into(),
        Type::Oid | Type::Xid => (take_i32(bytes)? as u32).into(),
        _ if ty.is_oid_alias() => (take_i32(bytes)? as u32).into(),
        Type::Xid8 | Type::PgLsn => Value::Xid8(take_i64(bytes)? as u64),
        Type::Float4 => f64::from(f32::from_be_bytes(take(bytes)?)).into(),
        Type::Float8 => f64::from_be_bytes(take(bytes)?).into(),
        Type::Numeric => Numeric::parse_binary(std::mem::take(bytes)).ok_or_else(malformed)?.into(),
        Type::Bytea => std::mem::take(bytes).into(),
        Type::Bit | Type::Varbit => {
            Bits::parse_binary(std::mem::take(bytes)).ok_or_else(malformed)?.into()
        }
        Type::Inet | Type::Cidr => {
            Inet::parse_binary(ty, std::mem::take(bytes)).ok_or_else(malformed)?.into()
        }
        Type::Uuid => Value::Uuid(take(bytes)?),
        Type::Date => Value::Date(match take_i32(bytes)? {
            date if timestamp::is_finite_date(date) => timestamp::checked_date(date.into())?,
            infinite => infinite,
        }),
        Type::Time => match take_i64(bytes)? {
            micros @ 0..=DAY => Value::Time(micros),
            _ => return Err(time_out_of_range("time")),
        },
        Type::Timestamp | Type::Timestamptz => Value::Timestamp(match take_i64(bytes)? {
            micros if timestamp::is_finite(micros) => timestamp::checked(micros.into())?,
            infinite => infinite,
        }),
        Type::Interval => {
            let (micros, days, months) = (take_i64(bytes)?, take_i32(bytes)?, take_i32(bytes)?);
            Interval { months, days, micros }.into()
        }
        Type::Array(_) | Type::Int2Vector | Type::OidVector => read_array(cx, ty, bytes, room)?,
        Type::Composite(relation) => read_record(cx, &*RowType::of(cx, relation)?, bytes, room)?,
        Type::Jsonb if take::<1>(bytes)? != [JSONB_VERSION] => return Err(malformed()),
        _ => parse_text(cx, ty, check_utf8(std::mem::take(bytes))?)?,
    })
}

pub fn parse_binary(cx: &dyn Context, ty: Type, bytes: &[u8]) -> Result<Value> {
    read_whole(cx, ty, bytes, MAX_NESTING)
}

fn read_whole(cx: &dyn Context, ty: Type, mut bytes: &[u8], room: usize) -> Result<Value> {
    let value = read(cx, ty, &mut bytes, room)?;
    if bytes.is_empty() { Ok(value) } else { Err(malformed()) }
}

/// Writes a value after its length, which is -1 for NULL.
fn write_field(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        write_binary(cx, ty, value, out);
        let length = (out.len() - start - 4) as u32;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

/// Appends the binary form of a value that is not NULL.
pub fn write_binary(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => panic!("NULL has no binary form"),
        Value::Bool(truth) => out.push(u8::from(*truth)),
        Value::Int(number) => out.extend(&number.to_be_bytes()[8 - ty.length() as usize..]),
        Value::Xid8(number) => out.extend(number.to_be_bytes()),
        Value::Float(number) if ty == Type::Float4 => out.extend((*number as f32).to_be_bytes()),
        Value::Float(number) => out.extend(number.to_be_bytes()),
        Value::Numeric(number) => number.write_binary(out),
        Value::Text(text) if ty == Type::Char => out.push(char_to_byte(text)),
        Value::Text(_) | Value::Bpchar(_) | Value::Enum(_) => write_text(cx, ty, value, out),
        Value::Bytea(bytes) => match ty {
            Type::Bit | Type::Varbit => Bits::of(bytes).write_binary(out),
            Type::Inet | Type::Cidr => Inet::of(bytes).write_binary(ty, out),
            _ => out.extend(&bytes[..]),
        },
        Value::Uuid(uuid) => out.extend(uuid),
        Value::Date(days) => out.extend(days.to_be_bytes()),
        Value::Time(micros) | Value::Timestamp(micros) => out.extend(micros.to_be_bytes()),
        Value::Interval(interval) => {
            out.extend(interval.micros.to_be_bytes());
            out.extend([interval.days, interval.months].map(i32::to_be_bytes).as_flattened());
        }
        Value::Jsonb(json) => {
            out.push(JSONB_VERSION);
            json.write(None, out);
        }
        Value::Array(array) => {
            let element = ty.element().expect("an array type");
            let (count, has_null) = (array.items.len() as i32, array.items.contains(&Value::Null));
            let header = [count.min(1), has_null.into(), element.oid() as i32, count, array.lower];
            let words = if count == 0 { 3 } else { 5 };
            out.extend(header.map(i32::to_be_bytes)[..words].as_flattened());
            array.items.iter().for_each(|item| write_field(cx, element, item, out));
        }
        Value::Record(record) => {
            out.extend((record.fields.len() as u32).to_be_bytes());
            // Drivers expect the types that `pg_attribute` has.
            let row = ty.relation().and_then(|relation| cx.row_type(relation));
            for (at, ((_, ty), field)) in record.shape.iter().zip(&record.fields).enumerate() {
                let domain = row.as_ref().and_then(|row| row.fields.get(at)?.domain);
                out.extend(domain.unwrap_or(ty.oid()).to_be_bytes());
                let element = out.len() + 12;
                write_field(cx, *ty, field, out);
                if let (Some(Type::Array(domain)), Value::Array(_)) =
                    (domain.and_then(Type::from_oid), field)
                {
                    out[element..element + 4].copy_from_slice(&domain.to_be_bytes());
                }
            }
        }
    }
}
