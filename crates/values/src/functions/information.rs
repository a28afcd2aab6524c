//! What `information_schema` says of a type, and the functions by which tools ask for that.

use crate::Type::{Int4, Oid, Record, Text};
use crate::registry::{Call, Registry};
use crate::{Context, Result, Type, Typmod, Value, format_type, sql_error};

/// The columns of `information_schema.columns` that follow from a type and its modifier.
#[derive(Default)]
pub struct Dimensions {
    pub characters: Option<i32>,
    pub octets: Option<i32>,
    pub precision: Option<i32>,
    pub radix: Option<i32>,
    pub scale: Option<i32>,
    pub second_digits: Option<i32>,
    pub interval_type: Option<String>,
}

impl Dimensions {
    pub fn of(context: &dyn Context, ty: Type, typmod: Typmod) -> Self {
        let (spelled, none) = (format_type(context, ty, typmod), Self::default());
        let inside = spelled.split(['(', ')']).nth(1).unwrap_or_default();
        let mut modifiers = inside.split(',').filter_map(|number| number.parse().ok());
        let (first, second) = (modifiers.next(), modifiers.next());
        let binary = |bits| Self { precision: Some(bits), radix: Some(2), ..Self::default() };
        match ty {
            Type::Int2 | Type::Int4 | Type::Int8 => {
                Self { scale: Some(0), ..binary(8 * i32::from(ty.length())) }
            }
            Type::Float4 => binary(24),
            Type::Float8 => binary(53),
            Type::Numeric => Self { precision: first, radix: Some(10), scale: second, ..none },
            Type::Text | Type::Varchar | Type::Bpchar => Self {
                characters: first,
                octets: Some(first.map_or(1 << 30, |it| it.saturating_mul(4))),
                ..none
            },
            Type::Bit | Type::Varbit => Self { characters: first, ..none },
            Type::Date => Self { second_digits: Some(0), ..none },
            Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => Self {
                interval_type: spelled.strip_prefix("interval ").map(str::to_uppercase),
                second_digits: Some(first.unwrap_or(6)),
                ..none
            },
            _ => none,
        }
    }
}

fn dimensions(c: &Call<'_>) -> Dimensions {
    let ty = Type::from_oid(c.int(0) as crate::Oid).filter(|it| Type::BUILT_IN.contains(it));
    ty.map(|ty| Dimensions::of(c.cx, ty, c.int(1) as Typmod)).unwrap_or_default()
}

/// A field of a row of `pg_attribute`, or the other one of its row of `pg_type` if that is a domain's.
fn below_domain(c: &Call<'_>, of_column: &str, of_domain: &str) -> Result<Value> {
    let field = |row: usize, name: &str, is_fit: fn(&Value) -> bool| {
        let found = match &c.args[row] {
            Value::Record(it) => {
                it.shape.iter().position(|it| it.0 == name).map(|at| &it.fields[at])
            }
            _ => None,
        };
        found.filter(|it| it.is_null() || is_fit(it)).cloned().ok_or_else(|| {
            sql_error!(UNDEFINED_FUNCTION, "the arguments must be rows of pg_attribute and pg_type")
        })
    };
    let is_number = |it: &Value| matches!(it, Value::Int(_));
    let (own, base) = (field(0, of_column, is_number)?, field(1, of_domain, is_number)?);
    Ok(if matches!(field(1, "typbasetype", is_number)?, Value::Int(1..)) { base } else { own })
}

pub fn register(r: &mut Registry) {
    type Figure = fn(Dimensions) -> Option<i32>;
    let figures: [(_, Figure); 6] = [
        ("_pg_char_max_length", |it| it.characters),
        ("_pg_char_octet_length", |it| it.octets),
        ("_pg_numeric_precision", |it| it.precision),
        ("_pg_numeric_precision_radix", |it| it.radix),
        ("_pg_numeric_scale", |it| it.scale),
        ("_pg_datetime_precision", |it| it.second_digits),
    ];
    for (name, figure) in figures {
        r.add(name, &[Oid, Int4], Int4, move |c| Ok(figure(dimensions(c))));
    }
    r.add("_pg_interval_type", &[Oid, Int4], Text, |c| Ok(dimensions(c).interval_type));
    r.add("_pg_truetypid", &[Record, Record], Oid, |c| below_domain(c, "atttypid", "typbasetype"));
    r.add("_pg_truetypmod", &[Record, Record], Int4, |c| below_domain(c, "atttypmod", "typtypmod"));
}
