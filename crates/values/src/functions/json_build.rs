//! Makes `json` and `jsonb` from SQL values. Both are written as text first, which `jsonb` reads.

use crate::Type::{Any, AnyArray, AnyElement, Json, Record};
use crate::json::convert::{to_jsonb, to_key, write_json, write_separated};
use crate::json::write_string;
use crate::limits::check_size;
use crate::registry::{Call, Registry};
use crate::{Accumulator, Context, NoSession, Result, Type, Value, parse_text, sql_error};

/// The white space of a `json` result, which PostgreSQL varies from function to function.
#[derive(Clone, Copy)]
struct Layout {
    open: &'static str,
    close: &'static str,
    is_object: bool,
    /// Rows and arrays start on a new line.
    breaks: bool,
}

const ARRAY: Layout = Layout { open: "[", close: "]", is_object: false, breaks: false };
const OBJECT: Layout = Layout { open: "{", close: "}", is_object: true, breaks: false };

/// An array or object that is being written.
struct Builder {
    layout: Layout,
    result: Type,
    text: Vec<u8>,
}

impl Builder {
    fn new(layout: Layout, result: Type) -> Builder {
        Builder { layout, result, text: Vec::new() }
    }

    /// Adds an item, or a key and its value.
    fn push(&mut self, cx: &dyn Context, types: &[Type], mut args: &[Value]) -> Result<()> {
        if !self.text.is_empty() {
            let breaks =
                self.layout.breaks && matches!(args[0], Value::Array(_) | Value::Record(_));
            self.text.extend(if breaks { ", \n " } else { ", " }.bytes());
        }
        if self.layout.is_object {
            write_string(&to_key(cx, types[0], &args[0])?, &mut self.text);
            self.text.extend(b" : ");
            args = &args[1..];
        }
        write_json(cx, types[types.len() - 1], &args[0], &mut self.text);
        check_size(self.text.len())
    }

    fn finish(&self) -> Result<Value> {
        let inside = str::from_utf8(&self.text).expect("JSON is UTF-8");
        parse_text(&NoSession, self.result, &[self.layout.open, inside, self.layout.close].concat())
    }
}

fn build(c: &Call<'_>, layout: Layout) -> Result<Value> {
    let (mut builder, width) = (Builder::new(layout, c.result), 1 + usize::from(layout.is_object));
    if !c.args.len().is_multiple_of(width) {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "argument list must have even number of elements"
        ));
    }
    for (types, args) in c.types.chunks(width).zip(c.args.chunks(width)) {
        builder.push(c.cx, types, args)?;
    }
    builder.finish()
}

/// `json_object`, from a list of keys and values in turn, or from a list of each.
fn from_lists(c: &Call<'_>) -> Result<Value> {
    let first = &c.array(0).items;
    let (keys, values): (Vec<_>, Vec<_>) = match c.optional(1) {
        Some(values) => (first.iter().collect(), values.as_array().items.iter().collect()),
        None => (first.iter().step_by(2).collect(), first.iter().skip(1).step_by(2).collect()),
    };
    if keys.len() != values.len() {
        return Err(sql_error!(ARRAY_SUBSCRIPT_ERROR, "there must be as many keys as values"));
    }
    let mut builder = Builder::new(OBJECT, c.result);
    for (key, value) in keys.into_iter().zip(values) {
        if key.is_null() {
            return Err(sql_error!(
                NULL_VALUE_NOT_ALLOWED,
                "null value not allowed for object key"
            ));
        }
        builder.push(c.cx, &[Type::Text; 2], &[key.clone(), value.clone()])?;
    }
    builder.finish()
}

struct Collector(Builder, Vec<Type>);

impl Accumulator for Collector {
    fn update(&mut self, cx: &dyn Context, args: &[Value]) -> Result<()> {
        self.0.push(cx, &self.1, args)
    }

    fn finish(&self) -> Result<Value> {
        if self.0.text.is_empty() { Ok(Value::Null) } else { self.0.finish() }
    }
}

fn to_json(c: &Call<'_>) -> Result<Value> {
    let comma = if c.optional(1).is_some_and(Value::is_true) { ",\n " } else { "," };
    let text = crate::written(|out| write_separated(c.cx, c.types[0], &c.args[0], comma, out));
    check_size(text.len())?;
    parse_text(c.cx, Json, &text)
}

pub fn register(r: &mut Registry) {
    for (name, ty) in
        [("to_json", AnyElement), ("array_to_json", AnyArray), ("row_to_json", Record)]
    {
        r.add(name, &[ty], Json, to_json).stable();
        if ty != AnyElement {
            r.add(name, &[ty, Type::Bool], Json, to_json).stable();
        }
    }
    r.add("to_jsonb", &[AnyElement], Type::Jsonb, |c| to_jsonb(c.cx, c.types[0], &c.args[0]))
        .stable();
    for ty in [Json, Type::Jsonb] {
        let name = |suffix: &str| super::json_name(ty, suffix);
        for (name, layout) in [(name("build_array"), ARRAY), (name("build_object"), OBJECT)] {
            r.add(name, &[], ty, move |c| build(c, layout)).stable();
            r.add(name, &[Any], ty, move |c| build(c, layout)).variadic().takes_nulls().stable();
        }
        for count in [1, 2] {
            r.add(name("object"), &[Type::TEXT_ARRAY; 2][..count], ty, from_lists);
        }
        for (name, params, layout) in [
            (name("agg"), &[AnyElement][..], Layout { breaks: true, ..ARRAY }),
            (name("object_agg"), &[Any; 2], Layout { open: "{ ", close: " }", ..OBJECT }),
        ] {
            r.add_aggregate(name, params, ty, move |found| {
                Collector(Builder::new(layout, ty), found.arg_types.clone())
            });
        }
    }
}
