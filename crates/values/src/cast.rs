//! Conversions between types, and where SQL applies them unasked.

use crate::bits::Bits;
use crate::codec::text::{char_from_byte, char_to_byte};
use crate::error::out_of_range;
use crate::number::{fit_float, fit_integer, float_to_integer, parse_float};
use crate::time::{DAY, calendar, timestamp};
use crate::value::unpadded;
use crate::{
    Category, Context, Interval, Jsonb, Numeric, Result, RowType, SqlError, Type, Value,
    Volatility, parse_text, sql_error, to_text,
};

/// Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
}

/// A conversion between two types. Follow it with [`crate::apply_typmod`] where there is a modifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
}

/// Numbers convert implicitly up this list, and by assignment down it.
fn number_rank(ty: Type) -> Option<usize> {
    use Type::*;
    [Int2, Int4, Int8, Numeric, Float4, Float8].iter().position(|number| *number == ty)
}

fn is_oid(ty: Type) -> bool {
    ty == Type::Oid || ty.is_oid_alias()
}

/// The weakest context that allows a cast.
fn least_context(from: Type, to: Type) -> Option<CastContext> {
    use CastContext::*;
    use Type::*;
    if let (Some(from), Some(to)) = (number_rank(from), number_rank(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    if let (Some(from), Array(_)) = (from.element(), to) {
        return least_context(from, to.element()?);
    }
    Some(match (from, to) {
        _ if from == to => Implicit,
        (Unknown, _) | (_, Any) => Implicit,
        (Composite(_), Record) | (Record, Composite(_)) => Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if is_oid(to) => Implicit,
        (_, Oid) if is_oid(from) => Implicit,
        (RegProc, RegProcedure) | (RegProcedure, RegProc) => Implicit,
        (_, Int4 | Int8) if is_oid(from) => Assignment,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) => Implicit,
        (Text | Varchar, RegClass) | (Char | Name | NodeTree, Text) => Implicit,
        (Date | Timestamp, Timestamp | Timestamptz) | (Time, Interval) => Implicit,
        (Text | Varchar | Bpchar, Char) | (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Bool | Char, Int4) | (Int4, Bool | Char) | (Xid8, Xid) | (Jsonb, Bool) => Explicit,
        (Cidr, Inet) | (Bit, Varbit) | (Varbit, Bit) => Implicit,
        (Inet, Cidr) => Assignment,
        (Int4 | Int8, Bit) | (Bit, Int4 | Int8) => Explicit,
        (Jsonb, _) if number_rank(to).is_some() => Explicit,
        _ if to.category() == Category::String => Assignment,
        _ if from.category() == Category::String => Explicit,
        _ => return None,
    })
}

fn numeric_to_integer(number: &Numeric, to: Type) -> Result<i64> {
    if !number.is_finite() {
        return Err(SqlError::unsupported(format!("converting {number} to {to}")));
    }
    fit_integer(number.to_i128().and_then(|whole| whole.try_into().ok()), to)
}

fn from_jsonb(cx: &dyn Context, json: &Jsonb, to: Type) -> Result<Value> {
    match json {
        Jsonb::Bool(truth) if to == Type::Bool => Ok((*truth).into()),
        Jsonb::Number(number) if to != Type::Bool => {
            Cast { from: Type::Numeric, to }.apply(cx, number.clone().into())
        }
        _ => Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "cannot cast jsonb {} to type {to}",
            json.kind()
        )),
    }
}

impl Cast {
    /// `None` if `context` allows no such cast. `unknown` casts to everything, by parsing.
    pub fn find(from: Type, to: Type, context: CastContext) -> Option<Cast> {
        (least_context(from, to)? <= context).then_some(Cast { from, to })
    }

    fn of_elements(&self) -> Option<Cast> {
        Some(Cast { from: self.from.element()?, to: self.to.element()? })
    }

    /// Whether every value stays as it is (`int4` to `int8`, `varchar` to `text`).
    #[inline]
    pub fn is_identity(&self) -> bool {
        use Type::*;
        match (self.from, self.to) {
            (Int2, Int4) | (Int2 | Int4, Int8) | (Float4, Float8) | (_, Any) => true,
            (Composite(_), Record) | (Cidr, Inet) | (Bit, Varbit) | (Varbit, Bit) => true,
            (Unknown | Text | Varchar | Name | Char | NodeTree, Text | Varchar) => true,
            (Array(_), Array(_)) => self.of_elements().is_some_and(|cast| cast.is_identity()),
            (from, to) => from == to || (is_oid(from) && (is_oid(to) || to == Int8)),
        }
    }

    pub fn volatility(&self) -> Volatility {
        use Type::*;
        // The text forms of these depend on settings, the clock or the catalog.
        let varies = |ty: Type| {
            let is_time = matches!(ty, Date | Timestamp | Timestamptz | Interval);
            is_time || ty.is_oid_alias() || matches!(ty, Enum(_) | Array(_) | Record | Composite(_))
        };
        let is_text = |ty: Type| matches!(ty.category(), Category::String | Category::Unknown);
        let stable = match (self.from, self.to) {
            _ if self.is_identity() => false,
            (Array(_), Array(_)) => {
                return self.of_elements().map_or(Volatility::Stable, |cast| cast.volatility());
            }
            (Timestamptz, _) | (_, Timestamptz) => true,
            (from, to) => {
                (is_text(from) && (varies(to) || to == Time)) || (varies(from) && is_text(to))
            }
        };
        if stable { Volatility::Stable } else { Volatility::Immutable }
    }

    /// NULL stays NULL.
    pub fn apply(&self, cx: &dyn Context, value: Value) -> Result<Value> {
        use Type::*;
        let Cast { from, to } = *self;
        if value.is_null() || self.is_identity() {
            return Ok(value);
        }
        let local =
            |micros| if from == Timestamptz { cx.time_zone().to_local(micros) } else { micros };
        let converted = match (&value, to) {
            (&Value::Int(oid), Int4) if is_oid(from) => (oid as i32).into(),
            (&Value::Int(number), Int2 | Int4) => fit_integer(Some(number), to)?.into(),
            (&Value::Int(number), Numeric) => Value::Numeric(number.into()),
            (&Value::Int(number), Float4) => f64::from(number as f32).into(),
            (&Value::Int(number), Float8) => (number as f64).into(),
            (&Value::Int(number), Bool) => (number != 0).into(),
            (&Value::Int(number), Char) => {
                char_from_byte(i8::try_from(number).map_err(|_| out_of_range(to))? as u8)
            }
            (&Value::Int(number), _) if is_oid(to) && from == Int8 => {
                u32::try_from(number).map_err(|_| out_of_range("OID"))?.into()
            }
            (&Value::Int(number), _) if is_oid(to) => (number as u32).into(),
            (&Value::Int(number), Bit) => Bits::from_integer(number, 1)?.into(),
            (Value::Bytea(bits), Int4 | Int8) => Bits::of(bits).to_integer(to)?.into(),
            (Value::Bytea(inet), Cidr) => crate::inet::Inet::of(inet).network().into(),
            (Value::Bytea(_), Text | Varchar | Bpchar) if from == Inet => {
                parse_text(cx, to, &to_text(cx, Cidr, &value))?
            }
            (&Value::Xid8(number), Xid) => (number as u32).into(),
            (&Value::Float(number), Int2 | Int4 | Int8) => {
                fit_integer(float_to_integer(number), to)?.into()
            }
            (&Value::Float(number), Float4) => {
                fit_float(number, to, number.is_infinite(), number == 0.0)?.into()
            }
            (&Value::Float(number), Numeric) => {
                self::Numeric::from_float(number, if from == Float4 { 6 } else { 15 })?.into()
            }
            (Value::Numeric(number), Int2 | Int4 | Int8) => numeric_to_integer(number, to)?.into(),
            (Value::Numeric(number), Float4 | Float8) => {
                parse_float(to, &number.to_string())?.into()
            }
            (&Value::Bool(truth), Int4) => i32::from(truth).into(),
            (Value::Bool(truth), Text | Varchar | Bpchar) => {
                parse_text(cx, to, &truth.to_string())?
            }
            (Value::Text(text), Int4) if from == Char => i32::from(char_to_byte(text) as i8).into(),
            // Only a literal may give a relation by its number.
            (Value::Text(text), RegClass) if from != Unknown => cx.object_oid(to, text)?.into(),
            (Value::Bpchar(text), Text | Varchar | Name) => parse_text(cx, to, unpadded(text))?,
            (Value::Text(text) | Value::Bpchar(text), _) => parse_text(cx, to, text)?,
            (&Value::Date(date), Timestamp | Timestamptz) => {
                // PostgreSQL compares such a date with a timestamp without this cast.
                let midnight = timestamp::from_date(date)
                    .map_err(|_| SqlError::unsupported("a date after 294276 as a timestamp"))?;
                Value::Timestamp(if to == Timestamp {
                    midnight
                } else {
                    cx.time_zone().to_utc(midnight)?
                })
            }
            (&Value::Timestamp(micros), Timestamptz) => {
                Value::Timestamp(cx.time_zone().to_utc(micros)?)
            }
            (&Value::Timestamp(micros), Timestamp) => Value::Timestamp(local(micros)),
            (&Value::Timestamp(micros), Date) => Value::Date(timestamp::to_date(local(micros))),
            (&Value::Timestamp(micros), Time) if !timestamp::is_finite(micros) => Value::Null,
            (&Value::Timestamp(micros), Time) => Value::Time(calendar::split(local(micros)).1),
            (&Value::Time(micros), Interval) => self::Interval::from_micros(micros).into(),
            (Value::Interval(interval), Time) => Value::Time(interval.micros.rem_euclid(DAY)),
            (Value::Jsonb(json), Json) => json.to_text().into(),
            (Value::Jsonb(json), _) if to.category() != Category::String => {
                from_jsonb(cx, json, to)?
            }
            (Value::Record(record), Composite(relation)) => {
                RowType::of(cx, relation)?.convert(cx, record)?
            }
            (Value::Array(array), Array(_)) => {
                let cast = self.of_elements().expect("both are arrays");
                array.map(|item| cast.apply(cx, item))?
            }
            _ => parse_text(cx, to, &to_text(cx, from, &value))?,
        };
        converted.afforded()
    }
}

pub(crate) fn is_implicit(from: Type, to: Type) -> bool {
    least_context(from, to) == Some(CastContext::Implicit)
}

/// The type that all can take, or the first two that clash.
pub(crate) fn unify(types: impl Iterator<Item = Type>) -> Result<Type, (Type, Type)> {
    let mut known = types.filter(|ty| *ty != Type::Unknown);
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |best, ty| {
        if best.category() != ty.category() {
            return Err((best, ty));
        }
        let widens = !best.is_preferred() && is_implicit(best, ty) && !is_implicit(ty, best);
        Ok(if widens { ty } else { best })
    })
}

/// The type of the branches of `construct` (UNION, CASE, VALUES...); `text` if all are unknown.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let common = unify(types.iter().copied()).map_err(|(a, b)| {
        sql_error!(DATATYPE_MISMATCH, "{construct} types {a} and {b} cannot be matched")
    })?;
    match types.iter().find(|ty| !is_implicit(**ty, common)) {
        Some(ty) => {
            Err(sql_error!(CANNOT_COERCE, "{construct} could not convert type {ty} to {common}"))
        }
        None => Ok(common),
    }
}
