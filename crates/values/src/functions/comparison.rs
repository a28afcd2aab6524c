//! `=`, `<>`, `<`, `<=`, `>` and `>=`, all of which follow `Value::cmp`.

use crate::Type::*;
use crate::registry::Registry;
use crate::{Comparison, Type};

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
const ALONE: [Type; 18] = [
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
    AnyArray,
    AnyEnum,
    Record,
];

pub fn register(r: &mut Registry) {
    let mut add = |operators: &[(&'static str, Comparison)], left, right| {
        for &(name, test) in operators {
            r.add(name, &[left, right], Bool, move |c| Ok(test.holds(c.args[0].cmp(&c.args[1]))))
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
}
