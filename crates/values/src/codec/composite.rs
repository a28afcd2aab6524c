//! The text forms of arrays and records.

use std::iter::Peekable;
use std::str::Chars;

use crate::array::multidimensional;
use crate::limits::check_items;
use crate::meter::spend;
use crate::{
    Array, CastContext, Context, Oid, Record, Result, RowType, SqlError, Type, Value, is_space,
    parse_literal, sql_error, to_text, trim_space,
};

/// Reads one item, up to the comma or brace after it. The inner `None` is NULL.
fn read_item(chars: &mut Peekable<Chars<'_>>) -> Option<Option<String>> {
    let skip_space =
        |chars: &mut Peekable<Chars<'_>>| while chars.next_if(|c| is_space(*c)).is_some() {};
    skip_space(chars);
    let mut item = String::new();
    if chars.next_if_eq(&'"').is_some() {
        loop {
            match chars.next()? {
                '"' => break,
                '\\' => item.push(chars.next()?),
                c => item.push(c),
            }
        }
        skip_space(chars);
        return Some(Some(item));
    }
    // Trailing space is dropped, but not what a backslash protects.
    let mut protected = 0;
    while let Some(c) = chars.next_if(|c| !matches!(c, ',' | '}')) {
        match c {
            '"' | '{' => return None,
            '\\' => {
                item.push(chars.next()?);
                protected = item.len();
            }
            c => item.push(c),
        }
    }
    item.truncate(item.trim_end_matches(is_space).len().max(protected));
    let is_null = protected == 0 && item.eq_ignore_ascii_case("null");
    (!item.is_empty()).then_some((!is_null).then_some(item))
}

/// Reads the `[lower:upper]=` that may come first.
fn read_bounds(text: &str) -> Option<(i32, i32, &str)> {
    let (bounds, rest) = text.strip_prefix('[')?.split_once(']')?;
    let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
    Some((
        lower.parse().ok()?,
        upper.parse().ok()?,
        trim_space(trim_space(rest).strip_prefix('=')?),
    ))
}

pub fn parse_array(
    ty: Type,
    text: &str,
    read: impl Fn(Type, &str) -> Result<Value>,
) -> Result<Value> {
    let element = ty.element().expect("an array type");
    if !matches!(ty, Type::Array(_)) {
        check_items(text.split_ascii_whitespace().count())?;
        let items = text.split_ascii_whitespace().map(|item| read(element, item));
        return items.collect::<Result<_>>().map(Value::vector);
    }
    let malformed = || -> SqlError {
        sql_error!(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"{text}\"")
    };
    if trim_space(text)
        .strip_prefix('[')
        .and_then(|it| it.split_once(']'))
        .is_some_and(|it| it.1.starts_with('['))
    {
        return Err(multidimensional());
    }
    let bounds = read_bounds(trim_space(text));
    let body = bounds.map_or(trim_space(text), |bounds| bounds.2);
    let body = trim_space(body.strip_prefix('{').ok_or_else(malformed)?);
    if body.starts_with('{') {
        return Err(multidimensional());
    }
    let mut chars = body.chars().peekable();
    let mut texts = Vec::new();
    let mut separator = chars.next_if_eq(&'}').or(Some(','));
    while separator == Some(',') {
        texts.push(read_item(&mut chars).ok_or_else(malformed)?);
        spend(8);
        check_items(texts.len())?;
        separator = chars.next();
    }
    let (lower, upper, _) = bounds.unwrap_or((1, texts.len() as i32, ""));
    let counted = i64::from(upper) - i64::from(lower) + 1 == texts.len() as i64;
    if separator != Some('}') || chars.next().is_some() || !counted {
        return Err(malformed());
    }
    let parse = |item: Option<String>| item.map_or(Ok(Value::Null), |item| read(element, &item));
    Array::collect(texts.into_iter().map(parse), lower)
}

/// Reads one field, up to the comma or parenthesis after it. The inner `None` is NULL.
fn read_field(chars: &mut Peekable<Chars<'_>>) -> Option<Option<String>> {
    let (mut field, mut is_quoted) = (None::<String>, false);
    while is_quoted || !matches!(chars.peek()?, ',' | ')') {
        let field = field.get_or_insert_default();
        match chars.next()? {
            '\\' => field.push(chars.next()?),
            '"' if is_quoted && chars.next_if_eq(&'"').is_some() => field.push('"'),
            '"' => is_quoted = !is_quoted,
            c => field.push(c),
        }
    }
    Some(field)
}

pub fn parse_record(cx: &dyn Context, relation: Oid, text: &str) -> Result<Value> {
    let malformed = |detail: &str| {
        sql_error!(INVALID_TEXT_REPRESENTATION, "malformed record literal: \"{text}\"")
            .with_detail(detail)
    };
    let (row, mut fields) = (RowType::of(cx, relation)?, Vec::new());
    let body = trim_space(text).strip_prefix('(');
    let mut chars = body.ok_or_else(|| malformed("Missing left parenthesis."))?.chars().peekable();
    for ((_, ty), field) in row.shape.iter().zip(&row.fields) {
        if !fields.is_empty() && chars.next_if_eq(&',').is_none() {
            return Err(malformed("Too few columns."));
        }
        fields.push(
            match read_field(&mut chars).ok_or_else(|| malformed("Unexpected end of input."))? {
                Some(text) => parse_literal(cx, *ty, field.typmod, &text, CastContext::Assignment)?,
                None => Value::Null,
            },
        );
    }
    match (chars.next(), chars.next()) {
        (Some(')'), None) => Value::record(row.shape.clone(), fields).checked(),
        (Some(')'), Some(_)) => Err(malformed("Junk after right parenthesis.")),
        _ => Err(malformed("Too many columns.")),
    }
}

/// Writes `text` in double quotes, putting `escape(byte)` before each quote and backslash.
fn write_quoted(text: &str, escape: fn(u8) -> u8, out: &mut Vec<u8>) {
    spend(text.len());
    out.push(b'"');
    for byte in text.bytes() {
        out.extend(matches!(byte, b'"' | b'\\').then(|| escape(byte)));
        out.push(byte);
    }
    out.push(b'"');
}

fn needs_quotes(text: &str, brackets: &str) -> bool {
    text.is_empty() || text.contains(|c| is_space(c) || "\"\\,".contains(c) || brackets.contains(c))
}

pub fn write_array(cx: &dyn Context, ty: Type, array: &Array, out: &mut Vec<u8>) {
    let element = ty.element().expect("an array type");
    if !matches!(ty, Type::Array(_)) {
        // Releases up to 0.7 could store a vector with holes, and its row must stay readable.
        let show =
            |item: &Value| if item.is_null() { "NULL".into() } else { to_text(cx, element, item) };
        let items: Vec<_> = array.items.iter().map(show).collect();
        return out.extend(items.join(" ").bytes());
    }
    if array.lower != 1 && !array.items.is_empty() {
        out.extend(format!("[{}:{}]=", array.lower, array.upper()).bytes());
    }
    out.push(b'{');
    for (index, item) in array.items.iter().enumerate() {
        crate::meter::expect_growth(out);
        out.extend((index > 0).then_some(b','));
        match (!item.is_null()).then(|| to_text(cx, element, item)) {
            None => out.extend(b"NULL"),
            Some(text) if needs_quotes(&text, "{}") || text.eq_ignore_ascii_case("null") => {
                write_quoted(&text, |_| b'\\', out);
            }
            Some(text) => out.extend(text.bytes()),
        }
    }
    out.push(b'}');
}

pub fn write_record(cx: &dyn Context, record: &Record, out: &mut Vec<u8>) {
    out.push(b'(');
    for (index, ((_, ty), field)) in record.shape.iter().zip(&record.fields).enumerate() {
        out.extend((index > 0).then_some(b','));
        match (!field.is_null()).then(|| to_text(cx, *ty, field)) {
            None => {}
            Some(text) if needs_quotes(&text, "()") => write_quoted(&text, |byte| byte, out),
            Some(text) => out.extend(text.bytes()),
        }
    }
    out.push(b')');
}
