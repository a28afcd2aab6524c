//! A short way for the formulas that count and test in a routine's loops.
//!
//! It keeps integers in registers, where the general way moves whole values from call to call, which
//! is most of its time (`journal/interpreter.md`). It only ever gives an answer that is plain. For a
//! NULL, an overflow or a division by zero it gives up, and the general way says what follows.

use baton_values::{Comparison, Type, Value};

use crate::plan::{Constant, Expr, Kind, Op};

/// An integer, or a truth as zero or one.
pub(super) enum Integer {
    Constant(i64),
    Variable(usize),
    Field(usize, usize),
    /// With the greatest value of its type.
    Arithmetic(fn(i64, i64) -> Option<i64>, i64, Box<[Integer; 2]>),
    Compare(Comparison, Box<[Integer; 2]>),
}

impl Integer {
    /// `None` if the expression has anything else.
    pub fn of(expr: &Expr) -> Option<Self> {
        let operand = |it: &Expr| Self::of(it).filter(|_| it.ty.is_integer());
        let pair = |left, right| Some(Box::new([operand(left)?, operand(right)?]));
        Some(match (&expr.kind, expr.args()) {
            (&Kind::Apply(Op::Compare(comparison), _), [left, right]) => {
                Self::Compare(comparison, pair(left, right)?)
            }
            _ if !expr.ty.is_integer() => return None,
            (&Kind::Const(Constant(Value::Int(number))), _) => Self::Constant(number),
            (&Kind::Param(slot), _) => Self::Variable(slot),
            (&Kind::Apply(Op::Field(at), _), &[Expr { kind: Kind::Param(slot), .. }]) => {
                Self::Field(slot, at)
            }
            (Kind::Apply(Op::Call(function), _), [left, right]) => {
                let operation = match function.name {
                    "+" => i64::checked_add,
                    "-" => i64::checked_sub,
                    "*" => i64::checked_mul,
                    "/" => i64::checked_div,
                    "%" => i64::checked_rem,
                    _ => return None,
                };
                // A cast that widens leaves no trace but the expression's type.
                let greatest = match function.result {
                    Type::Int4 => i32::MAX.into(),
                    Type::Int8 => i64::MAX,
                    _ => return None,
                };
                Self::Arithmetic(operation, greatest, pair(left, right)?)
            }
            _ => return None,
        })
    }

    #[inline]
    pub fn compute(&self, variables: &[Value]) -> Option<i64> {
        let value = match *self {
            Self::Constant(number) => return Some(number),
            Self::Variable(slot) => &variables[slot],
            Self::Field(slot, at) if let Value::Record(row) = &variables[slot] => {
                row.fields.get(at)?
            }
            _ => return self.combine(variables),
        };
        if let Value::Int(number) = *value { Some(number) } else { None }
    }

    fn combine(&self, variables: &[Value]) -> Option<i64> {
        let (Self::Arithmetic(.., operands) | Self::Compare(_, operands)) = self else {
            return None;
        };
        let (left, right) = (operands[0].compute(variables)?, operands[1].compute(variables)?);
        match *self {
            Self::Arithmetic(operation, greatest, _) => {
                operation(left, right).filter(|result| (-greatest..=greatest).contains(result))
            }
            Self::Compare(comparison, _) => Some(comparison.holds(left.cmp(&right)).into()),
            _ => None,
        }
    }
}
