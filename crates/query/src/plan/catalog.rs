//! The conditions by which rows of a virtual table can be looked up.

use baton_catalog::Relation;
use baton_values::{Comparison, Type, Value};

use super::{Expr, Kind, Op, Slot};

/// A column that must equal something which is known before the table is read.
pub struct Lookup {
    pub column: usize,
    /// Whether the column is one of the table's keys.
    pub is_key: bool,
    /// A constant, a parameter, or a slot of another table.
    pub value: Expr,
}

impl Lookup {
    /// The best one for a table whose columns are in `slots`.
    pub fn find(relation: &Relation, slots: &[Slot], conditions: &[Expr]) -> Option<Self> {
        let keys = if let Relation::Virtual(table) = relation { &table.keys[..] } else { &[] };
        let column = |expr: &Expr| slots.iter().position(|own| Some(*own) == expr.as_slot());
        let lookup = |own: &Expr, value: Expr| {
            let is_known = matches!(value.kind, Kind::Const(_) | Kind::Param(_) | Kind::Slot(_));
            let own = column(own).filter(|_| is_known && column(&value).is_none())?;
            Some(Self { column: own, is_key: keys.contains(&own), value })
        };
        let found =
            conditions.iter().filter_map(|condition| match (&condition.kind, condition.args()) {
                (Kind::Apply(Op::Compare(Comparison::Eq), _), [left, right]) => {
                    lookup(left, right.clone()).or_else(|| lookup(right, left.clone()))
                }
                (Kind::Apply(Op::Call(function), _), [text, pattern]) if function.name == "~" => {
                    lookup(text, Expr::constant(only_match(pattern.as_constant()?)?, Type::Text))
                }
                _ => None,
            });
        // A value that changes with the outer row saves a pass over the table for each of them.
        found.min_by_key(|lookup| (!lookup.is_key, lookup.value.as_slot().is_none()))
    }
}

/// The one text that a regular expression matches, if it has the form in which psql sends a name.
fn only_match(pattern: &Value) -> Option<&str> {
    let Value::Text(pattern) = pattern else { return None };
    let word = pattern.strip_prefix("^(")?.strip_suffix(")$")?;
    word.chars().all(|c| c.is_alphanumeric() || c == '_').then_some(word)
}
