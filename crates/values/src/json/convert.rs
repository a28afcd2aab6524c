//! Turns SQL values into JSON, as `to_json` and `to_jsonb` do.

use super::{Jsonb, write_string};
use crate::time::output::{Style, write_timestamp};
use crate::{Context, Numeric, Result, Text, Type, Value, sql_error, to_text, written};

/// A scalar's text, and whether JSON needs it quoted.
fn scalar(cx: &dyn Context, ty: Type, value: &Value) -> (String, bool) {
    match value {
        Value::Null => ("null".into(), false),
        Value::Bool(value) => (value.to_string(), false),
        Value::Timestamp(micros) => {
            let zone = (ty == Type::Timestamptz).then(|| cx.time_zone());
            (written(|out| write_timestamp(*micros, zone.as_ref(), Style::Json, out)), true)
        }
        _ => {
            let bare = match value {
                Value::Float(number) => number.is_finite(),
                Value::Numeric(number) => number.is_finite(),
                _ => ty.is_integer() || matches!(ty, Type::Json | Type::Jsonb),
            };
            (to_text(cx, ty, value), !bare)
        }
    }
}

pub fn write_json(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    write_separated(cx, ty, value, ",", out);
}

/// `comma` goes between the parts of the outermost array or record.
pub fn write_separated(cx: &dyn Context, ty: Type, value: &Value, comma: &str, out: &mut Vec<u8>) {
    match value {
        Value::Array(array) => {
            let element = ty.element().expect("an array type");
            out.push(b'[');
            for (index, item) in array.items.iter().enumerate() {
                out.extend(if index > 0 { comma } else { "" }.bytes());
                write_json(cx, element, item, out);
            }
            out.push(b']');
        }
        Value::Record(record) => {
            out.push(b'{');
            for (index, ((name, ty), field)) in record.shape.iter().zip(&record.fields).enumerate()
            {
                out.extend(if index > 0 { comma } else { "" }.bytes());
                write_string(name, out);
                out.push(b':');
                write_json(cx, *ty, field, out);
            }
            out.push(b'}');
        }
        _ => match scalar(cx, ty, value) {
            (text, true) => write_string(&text, out),
            (text, false) => out.extend(text.as_bytes()),
        },
    }
}

pub fn to_jsonb(cx: &dyn Context, ty: Type, value: &Value) -> Result<Jsonb> {
    Ok(match value {
        Value::Jsonb(json) => Jsonb::clone(json),
        Value::Int(number) if ty.is_integer() => Jsonb::Number(Numeric::from(*number)),
        Value::Text(text) if matches!(ty, Type::Text | Type::Varchar) => {
            Jsonb::String(text.clone())
        }
        _ => Jsonb::parse(&written(|out| write_json(cx, ty, value, out)))?,
    })
}

/// The key of an object's member.
pub fn to_key(cx: &dyn Context, ty: Type, value: &Value) -> Result<Text> {
    if matches!(value, Value::Null | Value::Array(_) | Value::Record(_))
        || matches!(ty, Type::Json | Type::Jsonb)
    {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "key value must be scalar, not null, array, composite, or json"
        ));
    }
    Ok(scalar(cx, ty, value).0.into())
}
