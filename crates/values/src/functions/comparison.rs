//! `=`, `<>`, `<`, `<=`, `>` and `>=`, all of which follow [`Type::compare`].

use std::cmp::Ordering;

use crate::Type::*;
use crate::registry::Registry;
use crate::{Comparison, Result, SqlError, Type, Value, sql_error};

const OPERATORS: [(&str, Comparison); 6] = [
    ("=", Comparison::Eq),
    ("<>", Comparison::Ne),
    ("<", Comparison::Lt),
    ("<=", Comparison::Le),
    (">", Comparison::Gt),
    (">=", Comparison::Ge),
];

/// The types of a family share a kind of value, so they compare without a cast.
const FAMILIES: [&[Type]; 3] = [&[Int2, Int4, Int8], &[Float4, Float8], &[Text, Name]];
const ALONE: [Type; 22] = [
    Bit,
    Varbit,
    Inet,
    Bool,
    Numeric,
    Bpchar,
    Char,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Jsonb,
    Oid,
    OidVector,
    Xid8,
    Type::PgLsn,
    AnyArray,
    AnyEnum,
    Record,
];

pub fn register(r: &mut Registry) {
    let mut add = |operators: &[(&'static str, Comparison)], left, right| {
        for &(name, test) in operators {
            r.add(name, &[left, right], Bool, move |c| {
                Ok(test.holds(compare(c.types[0], &c.args[0], &c.args[1])?))
            })
            .comparison = Some(test);
        }
    };
    for family in FAMILIES.into_iter().chain(ALONE.chunks(1)) {
        for &left in family {
            family.iter().for_each(|&right| add(&OPERATORS, left, right));
        }
    }
    add(&OPERATORS[..2], Xid, Xid);
    add(&OPERATORS[..2], Xid, Int4);
    crate::char_order::register(r);
}

impl Type {
    /// Fails unless `Value::cmp` is right for this field of one record and `other` of another.
    pub fn require_like_field(self, other: Type) -> Result<()> {
        let plain = |ty| if matches!(ty, Varchar | Unknown) { Text } else { ty };
        let (one, another) = (plain(self), plain(other));
        let has_both = |family: &&[Type]| family.contains(&one) && family.contains(&another);
        if one == another || FAMILIES.iter().any(has_both) {
            return Ok(());
        }
        Err(sql_error!(
            DATATYPE_MISMATCH,
            "cannot compare dissimilar column types {self} and {other} in records"
        ))
    }
}

impl SqlError {
    pub fn records_of_unlike_widths() -> Self {
        sql_error!(
            DATATYPE_MISMATCH,
            "cannot compare record types with different numbers of columns"
        )
    }
}

/// [`Type::compare`], unless that gets as far as fields of records that have no order between them.
fn compare(ty: Type, left: &Value, right: &Value) -> Result<Ordering> {
    match (left, right) {
        (Value::Record(left), Value::Record(right)) => {
            for (at, ((_, one), (_, other))) in left.shape.iter().zip(&*right.shape).enumerate() {
                one.require_like_field(*other)?;
                let ordering = compare(*one, &left.fields[at], &right.fields[at])?;
                if ordering.is_ne() {
                    return Ok(ordering);
                }
            }
            if left.fields.len() != right.fields.len() {
                return Err(SqlError::records_of_unlike_widths());
            }
            Ok(Ordering::Equal)
        }
        (Value::Array(one), Value::Array(other)) => {
            for (one, other) in one.items.iter().zip(&other.items) {
                if compare(Type::Any, one, other)?.is_ne() {
                    break;
                }
            }
            Ok(ty.compare(left, right))
        }
        _ => Ok(ty.compare(left, right)),
    }
}
