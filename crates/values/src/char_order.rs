//! The order of `"char"`s, which is that of their bytes.
//!
//! A `"char"` is held and stored as its text, where a byte above 127 is an escape such as `\200`. So
//! `Value::cmp` and the keys of indexes tell which are equal, but not which is the greater.

use std::cmp::Ordering;

use crate::codec::text::char_to_byte;
use crate::registry::Registry;
use crate::{Array, Type, Value};

/// The function that gives a value whose order is the one that SQL gives its argument. It takes the
/// types that don't [sort as they are stored](Type::sorts_as_stored).
pub const ORDER_KEY: &str = "order key";

const CHARS: Type = Type::Array(Type::Char.oid());

fn compare(a: &Value, b: &Value) -> Ordering {
    match (a, b) {
        (Value::Text(a), Value::Text(b)) => (char_to_byte(a), a).cmp(&(char_to_byte(b), b)),
        (Value::Array(one), Value::Array(other)) => {
            let unequal = one.items.iter().zip(&other.items).find(|(a, b)| a != b);
            unequal.map_or_else(|| a.cmp(b), |(a, b)| compare(a, b))
        }
        _ => a.cmp(b),
    }
}

impl Type {
    /// Whether `Value::cmp` and an index give SQL's order.
    #[inline]
    pub fn sorts_as_stored(self) -> bool {
        self != Type::Char && self != CHARS
    }

    /// A value that sorts as it is stored, in the place that SQL gives this one.
    pub(crate) fn in_order(self, value: &Value) -> Value {
        match value {
            _ if self.sorts_as_stored() => value.clone(),
            Value::Text(text) => vec![char_to_byte(text)].into(),
            Value::Array(array) => {
                let items = array.items.iter().map(|item| self.in_order(item)).collect();
                Value::Array(Array { items, lower: array.lower }.into())
            }
            _ => Value::Null,
        }
    }

    /// SQL's order of two values of this type.
    #[inline]
    pub fn compare(self, a: &Value, b: &Value) -> Ordering {
        if self.sorts_as_stored() { a.cmp(b) } else { compare(a, b) }
    }
}

pub(crate) fn register(r: &mut Registry) {
    for (from, to) in [(Type::Char, Type::Bytea), (CHARS, Type::Array(Type::Bytea.oid()))] {
        r.add(ORDER_KEY, &[from], to, |c| Ok(Type::Char.in_order(&c.args[0])));
    }
}
