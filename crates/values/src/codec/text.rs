//! The text format, in which literals are written and most results are sent.

use std::io::Write;

use super::{bytes, composite};
use crate::bits::Bits;
use crate::error::invalid_input;
use crate::inet::Inet;
use crate::meter::{spend, spend_bytes};
use crate::time::output::{self, Style};
use crate::{
    CastContext, Context, Interval, Jsonb, NO_TYPMOD, Numeric, Oid, Result, SqlError, Text, Type,
    Typmod, Value, apply_typmod, format_type, json, number, parse_type, sql_error, time,
    trim_space, written,
};

/// The longest `name`, in bytes.
const NAME_LENGTH: usize = 63;
/// What a search of the catalog counts as.
const LOOK_UP_STEPS: usize = 64;

/// Checks that bytes from a client are UTF-8 without a NUL (`22021`).
pub fn check_utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match std::str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    Err(sql_error!(
        CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}"
    ))
}

fn parse_bool(text: &str) -> Option<bool> {
    let word = trim_space(text).to_ascii_lowercase();
    let shortens = |full: &str, least: usize| word.len() >= least && full.starts_with(&word);
    let any = |a, b, c, d| shortens(a, 1) || shortens(b, 1) || shortens(c, 2) || shortens(d, 1);
    match () {
        () if any("true", "yes", "on", "1") => Some(true),
        () if any("false", "no", "off", "0") => Some(false),
        () => None,
    }
}

/// A `"char"` is held as its text form.
pub(crate) fn char_from_byte(byte: u8) -> Value {
    match byte {
        0 => Value::text(""),
        0x80.. => Value::text(format!("\\{byte:03o}")),
        _ => Value::text(char::from(byte)),
    }
}

pub(crate) fn char_to_byte(text: &str) -> u8 {
    let octal = text.strip_prefix('\\').filter(|digits| digits.len() == 3);
    let escaped = octal.and_then(|digits| u8::from_str_radix(digits, 8).ok());
    escaped.or(text.bytes().next()).unwrap_or(0)
}

fn parse_alias(cx: &dyn Context, ty: Type, text: &str) -> Result<i64> {
    if text == "-" {
        return Ok(0);
    }
    if !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit()) {
        return number::parse_oid(Type::Oid, text);
    }
    if ty == Type::RegType
        && let Some((built_in, _)) = parse_type(text)?
    {
        return Ok(built_in.oid().into());
    }
    spend(LOOK_UP_STEPS);
    cx.object_oid(ty, text).map(i64::from)
}

fn alias_name(cx: &dyn Context, ty: Type, oid: Oid) -> Option<String> {
    spend(LOOK_UP_STEPS);
    match Type::from_oid(oid).filter(|_| ty == Type::RegType) {
        _ if oid == 0 => Some("-".into()),
        Some(named) if oid < crate::FIRST_USER_OID => Some(format_type(cx, named, NO_TYPMOD)),
        Some(_) => crate::typmod::users_type_name(cx, oid),
        _ => cx.object_name(ty, oid),
    }
}

fn parse_enum(cx: &dyn Context, oid: Oid, label: &str) -> Result<Value> {
    let found = cx.enum_type(oid);
    let found =
        found.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist"))?;
    let position = found.position(label).ok_or_else(|| {
        let name = &found.name;
        sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input value for enum {name}: \"{label}\"")
    })?;
    crate::context::enum_value(cx, oid, position)
}

pub fn parse_text(cx: &dyn Context, ty: Type, text: &str) -> Result<Value> {
    use Type::*;
    spend_bytes(text.len());
    let invalid = || invalid_input(ty, text);
    Ok(match ty {
        Int2 | Int4 | Int8 => number::parse_integer(ty, text)?.into(),
        Text | Varchar | Unknown | NodeTree | AclItem | RefCursor => text.into(),
        Bpchar => Value::Bpchar(text.into()),
        Name => text[..text.floor_char_boundary(NAME_LENGTH)].into(),
        Char => char_from_byte(char_to_byte(text)),
        Bool => parse_bool(text).ok_or_else(invalid)?.into(),
        Float4 | Float8 => number::parse_float(ty, text)?.into(),
        Numeric => self::Numeric::parse(text)?.into(),
        Oid => number::parse_oid(ty, text)?.into(),
        Xid => (number::parse_transaction_id(ty, text)? as u32).into(),
        PgLsn => crate::functions::positions::parse(text).ok_or_else(invalid)?,
        Xid8 => Value::Xid8(number::parse_transaction_id(ty, text)?),
        RegClass | RegType | RegProc | RegProcedure | RegNamespace | RegRole => {
            parse_alias(cx, ty, text)?.into()
        }
        Bytea => match text.strip_prefix("\\x") {
            Some(digits) => bytes::parse_hex(digits)?.into(),
            None => bytes::parse_escaped(text)?.into(),
        },
        Uuid => Value::Uuid(bytes::parse_uuid(text).ok_or_else(invalid)?),
        Date | Time | Timestamp | Timestamptz => time::parse::parse(cx, ty, text)?,
        Interval => self::Interval::read(cx, text, NO_TYPMOD)?.into(),
        Bit | Varbit => Bits::parse(text)?.into(),
        Inet | Cidr => self::Inet::parse(ty, text)?.into(),
        Json => json::parse::check(text).map(|()| text.into())?,
        Jsonb => self::Jsonb::parse(text)?.into(),
        Enum(oid) => parse_enum(cx, oid, text)?,
        Array(_) | Int2Vector | OidVector => {
            composite::parse_array(ty, text, |ty, item| parse_text(cx, ty, item))?
        }
        Void => Value::VOID,
        Record => return Err(SqlError::unsupported("input of anonymous composite types")),
        Composite(relation) => composite::parse_record(cx, relation, text)?,
        Trigger | EventTrigger | Any | AnyArray | AnyElement | AnyNonArray | AnyEnum
        | AnyCompatible | AnyCompatibleArray => {
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "cannot accept a value of type {ty}"));
        }
    })
}

/// [`parse_text`] and then [`apply_typmod`], except that the modifier also steers how an interval
/// is read: `INTERVAL '3' DAY` is three days.
pub fn parse_literal(
    cx: &dyn Context,
    ty: Type,
    typmod: Typmod,
    text: &str,
    context: CastContext,
) -> Result<Value> {
    match ty {
        Type::Interval => Ok(Interval::read(cx, text, typmod)?.into()),
        Type::Array(_) => {
            spend_bytes(text.len());
            composite::parse_array(ty, text, |ty, item| {
                parse_literal(cx, ty, typmod, item, context)
            })
        }
        _ => apply_typmod(parse_text(cx, ty, text)?, ty, typmod, context),
    }
}

fn enum_label(cx: &dyn Context, ty: Type, position: i64) -> Text {
    let label = cx.enum_type(ty.oid()).and_then(|found| found.label(position).cloned());
    label.unwrap_or_else(|| {
        cx.note_missing_label(ty.oid());
        format!("(label {position} of dropped type {})", ty.oid()).into()
    })
}

/// Appends the text form of a value that is not NULL.
pub fn write_text(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    spend_bytes(value.flat_size());
    match value {
        Value::Null => panic!("NULL has no text form"),
        Value::Int(oid) if ty.is_oid_alias() => {
            out.extend(alias_name(cx, ty, *oid as Oid).unwrap_or_else(|| oid.to_string()).bytes());
        }
        Value::Int(number) => out.extend(itoa::Buffer::new().format(*number).as_bytes()),
        Value::Xid8(position) if ty == Type::PgLsn => {
            out.extend(crate::functions::positions::spell(*position).bytes());
        }
        Value::Xid8(number) => out.extend(itoa::Buffer::new().format(*number).as_bytes()),
        Value::Text(text) | Value::Bpchar(text) => out.extend(text.as_bytes()),
        Value::Bool(truth) => out.push(if *truth { b't' } else { b'f' }),
        Value::Float(number) => number::write_float(ty, *number, out),
        Value::Numeric(number) => write!(out, "{number}").expect("a vector takes any write"),
        Value::Bytea(data) => match ty {
            Type::Bit | Type::Varbit => Bits::of(data).write_text(out),
            Type::Inet | Type::Cidr => out.extend(Inet::of(data).to_text(ty).bytes()),
            _ => {
                out.extend(b"\\x");
                bytes::write_hex(data, out);
            }
        },
        Value::Uuid(uuid) => bytes::write_uuid(uuid, out),
        Value::Date(date) => output::write_date(*date, out),
        Value::Time(micros) => output::write_time(*micros, out),
        Value::Timestamp(micros) => {
            let zone = (ty == Type::Timestamptz).then(|| cx.time_zone());
            output::write_timestamp(*micros, zone.as_ref(), Style::Sql, out);
        }
        Value::Interval(interval) => output::write_interval(*interval, cx.interval_style(), out),
        Value::Jsonb(json) => json.write(None, out),
        Value::Enum(position) => out.extend(enum_label(cx, ty, *position).as_bytes()),
        Value::Array(array) => composite::write_array(cx, ty, array, out),
        Value::Record(record) => composite::write_record(cx, record, out),
    }
}

/// The text form of a value that is not NULL.
pub fn to_text(cx: &dyn Context, ty: Type, value: &Value) -> String {
    written(|out| write_text(cx, ty, value, out))
}
