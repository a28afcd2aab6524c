//! Types as SQL spells them, and their modifiers: lengths, precisions and scales.

use crate::meter::spend_bytes;
use crate::time::{FULL_RANGE, RANGES, round_micros, timestamp};
use crate::{CastContext, Context, Result, SqlError, Text, Type, Value, quote_ident, sql_error};

/// A type modifier in PostgreSQL's encoding (`atttypmod`), or [`NO_TYPMOD`].
pub type Typmod = i32;
pub const NO_TYPMOD: Typmod = -1;

/// What the modifiers of strings and numerics are offset by.
const HEADER: i32 = 4;
const MAX_LENGTH: i32 = 10 << 20;
pub(crate) const MAX_BITS: i32 = 8 * MAX_LENGTH;
/// The lower half of the modifier of an interval that gives no precision.
const FULL_PRECISION: i32 = 0xFFFF;

/// PostgreSQL's types that Baton lacks.
const MISSING: &str = "box,cid,circle,cstring,daterange,\
    anyrange,anymultirange,anycompatiblenonarray,anycompatiblerange,anycompatiblemultirange,\
    datemultirange,int4range,int4multirange,int8range,int8multirange,jsonpath,line,lseg,\
    macaddr,macaddr8,money,numrange,nummultirange,path,pg_snapshot,point,polygon,\
    regcollation,regconfig,regdictionary,regoper,regoperator,tid,timetz,\
    time with time zone,tsquery,tsrange,tsmultirange,tstzrange,tstzmultirange,tsvector,\
    txid_snapshot,xml";

fn by_catalog_name(name: &str) -> Option<Type> {
    match name.strip_prefix('_') {
        Some(element) => by_catalog_name(element)?.array(),
        None => Type::BUILT_IN.iter().copied().find(|ty| ty.name() == name),
    }
}

fn invalid_modifier(message: String) -> SqlError {
    SqlError::new(crate::SqlState::INVALID_PARAMETER_VALUE, message)
}

fn encode(ty: Type, modifiers: &[i32]) -> Result<Typmod> {
    use Type::*;
    let within = |what: &str, value: i32, least: i32, most: i32| match value {
        _ if (least..=most).contains(&value) => Ok(value),
        _ => {
            Err(invalid_modifier(format!("{ty} {what} {value} must be between {least} and {most}")))
        }
    };
    match (ty, modifiers) {
        (_, []) => Ok(NO_TYPMOD),
        (Bpchar | Varchar, &[length]) => Ok(within("length", length, 1, MAX_LENGTH)? + HEADER),
        (Bit | Varbit, &[length]) => within("length", length, 1, MAX_BITS),
        (Numeric, &[precision]) => encode(ty, &[precision, 0]),
        (Numeric, &[precision, scale]) => {
            let precision = within("precision", precision, 1, 1000)?;
            Ok((precision << 16 | within("scale", scale, -1000, 1000)? & 0x7FF) + HEADER)
        }
        (Time | Timestamp | Timestamptz | Interval, &[precision]) => {
            within("precision", precision.min(6), 0, 6)
        }
        (
            Bpchar | Varchar | Bit | Varbit | Numeric | Time | Timestamp | Timestamptz | Interval,
            _,
        ) => Err(invalid_modifier("invalid type modifier".into())),
        _ => {
            Err(sql_error!(SYNTAX_ERROR, "type modifier is not allowed for type \"{}\"", ty.name()))
        }
    }
}

/// The least and the greatest value of an integer or numeric column, or neither if every coefficient of
/// 64 bits fits. `None` for any other type, and for a numeric that is rounded to tens.
pub fn exact_range(ty: Type, typmod: Typmod) -> Option<Vec<Value>> {
    let integers = |least: i64| vec![Value::Int(least), Value::Int(-(least + 1))];
    match (ty, precision_and_scale(typmod)) {
        (Type::Int2, _) => Some(integers(i16::MIN.into())),
        (Type::Int4, _) => Some(integers(i32::MIN.into())),
        (Type::Int8 | Type::Numeric, _) if typmod == NO_TYPMOD => Some(Vec::new()),
        (Type::Numeric, (precision, scale @ 0..)) => {
            let most = 10_i64.checked_pow(precision as u32).map(|power| i128::from(power) - 1);
            let ends = most.into_iter().flat_map(|most| [-most, most]);
            Some(ends.map(|end| crate::Numeric::new(end, scale as u16).into()).collect())
        }
        _ => None,
    }
}

fn precision_and_scale(typmod: Typmod) -> (i32, i32) {
    let bits = typmod - HEADER;
    (bits >> 16, bits << 21 >> 21)
}

/// Whether applying the second modifier leaves each value that has the first one as it is.
pub fn always_fits((from, had): (Type, Typmod), (to, typmod): (Type, Typmod)) -> bool {
    use Type::*;
    match (from, to) {
        _ if typmod == NO_TYPMOD || (from, had) == (to, typmod) => true,
        (Varchar, Varchar) | (Varbit, Varbit) => (0..=typmod).contains(&had),
        (Numeric, Numeric) if had != NO_TYPMOD => {
            let (old, new) = (precision_and_scale(had), precision_and_scale(typmod));
            old.0 <= new.0 && old.1 == new.1
        }
        (Time, Time) | (Timestamp | Timestamptz, Timestamp | Timestamptz) => {
            typmod == 6 || (0..=typmod).contains(&had)
        }
        _ => false,
    }
}

fn parse_interval_type(fields: &str, modifiers: &[i32]) -> Result<Option<(Type, Typmod)>> {
    let named = RANGES.iter().find(|range| fields.strip_prefix(' ') == Some(range.0));
    let typmod = match (named, encode(Type::Interval, modifiers)?) {
        (None, _) if !fields.is_empty() => return Ok(None),
        (None, NO_TYPMOD) => NO_TYPMOD,
        (_, precision) => {
            named.map_or(FULL_RANGE, |range| range.1) << 16 | precision & FULL_PRECISION
        }
    };
    Ok(Some((Type::Interval, typmod)))
}

fn parse_scalar_type(words: &str, modifiers: &[i32]) -> Result<Option<(Type, Typmod)>> {
    let unqualified = ["pg_catalog.", "\"pg_catalog\"."].iter().find_map(|s| words.strip_prefix(s));
    let quoted = unqualified.unwrap_or(words).strip_prefix('"').and_then(|s| s.strip_suffix('"'));
    let name = quoted.or(unqualified).unwrap_or(words);
    if let Some(fields) = name.strip_prefix("interval") {
        return parse_interval_type(fields, modifiers);
    }
    let by_keyword = match (name, modifiers) {
        _ if name != words => None,
        ("int", _) => Some(Type::Int4),
        ("decimal" | "dec", _) => Some(Type::Numeric),
        ("float", [1..=24]) => return Ok(Some((Type::Float4, NO_TYPMOD))),
        ("float", [] | [25..=53]) => return Ok(Some((Type::Float8, NO_TYPMOD))),
        ("float", _) => return Err(invalid_modifier("invalid precision for type float".into())),
        ("char" | "character" | "nchar", []) => return Ok(Some((Type::Bpchar, 1 + HEADER))),
        ("bit", []) => return Ok(Some((Type::Bit, 1))),
        ("char" | "nchar", _) => Some(Type::Bpchar),
        ("char varying" | "nchar varying", _) => Some(Type::Varchar),
        _ => Type::BUILT_IN.iter().copied().find(|ty| ty.sql_name() == name),
    };
    match by_keyword.or_else(|| by_catalog_name(name)) {
        Some(ty) if ty.name().starts_with("any") => {
            Err(SqlError::unsupported(format!("a value of type {ty}")))
        }
        Some(ty) => Ok(Some((ty, encode(ty.element().unwrap_or(ty), modifiers)?))),
        None if MISSING.split(',').any(|missing| missing == name) => {
            Err(SqlError::unsupported(format!("type {name}")))
        }
        None => Ok(None),
    }
}

/// Reads a built-in type's name as SQL writes it: `int`, `pg_catalog.int4`, `varchar(10)`,
/// `numeric(10, 2)[]`, `TIMESTAMP(3) WITH TIME ZONE`, `"char"`. `None` if it names no built-in
/// type (try the enums), and `0A000` if it names one of PostgreSQL's that Baton lacks.
pub fn parse_type(name: &str) -> Result<Option<(Type, Typmod)>> {
    let name = if name.contains('"') { name.to_owned() } else { name.to_ascii_lowercase() };
    let scalar = name.split('[').next().unwrap_or_default().trim_end();
    let scalar = scalar.strip_suffix(" array").unwrap_or(scalar);
    let (before, rest) = scalar.split_once('(').unwrap_or((scalar, ")"));
    let Some((inside, after)) = rest.split_once(')') else { return Ok(None) };
    let modifiers = inside.split_terminator(',').map(|modifier| modifier.trim().parse());
    let Ok(modifiers) = modifiers.collect::<Result<Vec<i32>, _>>() else { return Ok(None) };
    let words: Vec<_> = before.split_whitespace().chain(after.split_whitespace()).collect();
    let parsed = parse_scalar_type(&words.join(" "), &modifiers)?;
    if scalar == name.trim_end() {
        return Ok(parsed);
    }
    Ok(parsed.and_then(|(ty, typmod)| Some((ty.array()?, typmod))))
}

/// The name of an enum, a domain, a row type or the array of one, if it exists.
pub(crate) fn users_type_name(cx: &dyn Context, oid: crate::Oid) -> Option<String> {
    match Type::from_oid(oid)? {
        Type::Array(element) => Some(users_type_name(cx, element)? + "[]"),
        ty => cx.object_name(Type::RegType, oid).or_else(|| match ty {
            Type::Composite(relation) => Some(quote_ident(&cx.row_type(relation)?.name)),
            _ => Some(quote_ident(&cx.enum_type(oid)?.name)),
        }),
    }
}

/// SQL's `format_type`, such as `character varying(10)`.
pub fn format_type(cx: &dyn Context, ty: Type, typmod: Typmod) -> String {
    match ty {
        Type::Array(_) => {
            format!("{}[]", format_type(cx, ty.element().unwrap_or(Type::Unknown), typmod))
        }
        Type::Enum(_) | Type::Composite(_) => {
            users_type_name(cx, ty.oid()).unwrap_or_else(|| "???".into())
        }
        _ if typmod < 0 => ty.to_string(),
        Type::Bpchar | Type::Varchar if typmod > HEADER => format!("{ty}({})", typmod - HEADER),
        Type::Bit | Type::Varbit => format!("{ty}({typmod})"),
        Type::Numeric if typmod >= HEADER => {
            let (precision, scale) = precision_and_scale(typmod);
            format!("numeric({precision},{scale})")
        }
        Type::Time | Type::Timestamp | Type::Timestamptz => {
            ty.to_string().replacen(' ', &format!("({typmod}) "), 1)
        }
        Type::Interval => {
            let range = RANGES.iter().find(|range| range.1 == typmod >> 16);
            let name = range.map_or("interval".into(), |range| format!("interval {}", range.0));
            match typmod & FULL_PRECISION {
                FULL_PRECISION => name,
                precision => format!("{name}({precision})"),
            }
        }
        _ => ty.to_string(),
    }
}

/// A name that sets no limit on a value's length. A bare `character` or `bit` would mean a length of one.
pub fn unlimited_type_name(cx: &dyn Context, ty: Type) -> String {
    match (ty, ty.element()) {
        (Type::Array(_), Some(element)) => unlimited_type_name(cx, element) + "[]",
        (Type::Bpchar, _) => "bpchar".into(),
        (Type::Bit, _) => "\"bit\"".into(),
        _ => format_type(cx, ty, NO_TYPMOD),
    }
}

fn fit_string(mut text: Text, ty: Type, length: usize, context: CastContext) -> Result<Text> {
    if ty == Type::Varchar && text.len() <= length {
        return Ok(text);
    }
    spend_bytes(text.len());
    let count = text.chars().count();
    if count > length {
        let cut = text.char_indices().nth(length).map_or(0, |found| found.0);
        if context != CastContext::Explicit && text[cut..].bytes().any(|byte| byte != b' ') {
            return Err(sql_error!(
                STRING_DATA_RIGHT_TRUNCATION,
                "value too long for type {ty}({length})"
            ));
        }
        text.truncate(cut);
    } else if ty == Type::Bpchar && count < length {
        crate::limits::check_size(length)?;
        spend_bytes(length);
        const SPACES: &str = "                                                                ";
        let mut padded = Text::with_capacity(text.len() + length - count);
        padded.push_str(&text);
        for filled in (count..length).step_by(SPACES.len()) {
            padded.push_str(&SPACES[..SPACES.len().min(length - filled)]);
        }
        text = padded;
    }
    Ok(text)
}

/// Fits a value to a modifier: pads or checks a length, rounds a number or a time.
/// Only an explicit cast may cut a string short.
pub fn apply_typmod(value: Value, ty: Type, typmod: Typmod, context: CastContext) -> Result<Value> {
    if typmod < 0 {
        return Ok(value);
    }
    let fit = |text| fit_string(text, ty, (typmod - HEADER).max(0) as usize, context);
    Ok(match value {
        Value::Text(text) if ty == Type::Varchar => Value::Text(fit(text)?),
        Value::Bpchar(text) => Value::Bpchar(fit(text)?),
        Value::Bytea(bits) if ty.category() == crate::Category::BitString => {
            crate::bits::Bits::of(&bits).fit(ty, typmod as usize, context)?.into()
        }
        Value::Numeric(number) => {
            let (precision, scale) = precision_and_scale(typmod);
            number.fit(precision, scale)?.into()
        }
        Value::Time(micros) => Value::Time(round_micros(micros, typmod)),
        Value::Timestamp(micros) if timestamp::is_finite(micros) => {
            Value::Timestamp(round_micros(micros, typmod))
        }
        Value::Interval(interval) => interval.fit(typmod).into(),
        Value::Array(array) => {
            let element = ty.element().expect("an array type");
            array.map(|item| apply_typmod(item, element, typmod, context))?
        }
        other => other,
    })
}
