//! Aggregates that count, add, pick or collect their inputs.

use super::arithmetic::{FLOATS, INTEGERS, add_floats};
use crate::Type::*;
use crate::function::same_kind;
use crate::limits::{check_items, check_size};
use crate::number::fit_integer;
use crate::registry::Registry;
use crate::{Accumulator, Context, Result, Type, Value};

struct Count(i64);

impl Accumulator for Count {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        self.0 += i64::from(!args.iter().any(Value::is_null));
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(self.0.into())
    }

    fn can_merge(&self) -> bool {
        true
    }

    fn merge(&mut self, later: &dyn Accumulator) -> Result<()> {
        let later: &Self = same_kind(later);
        self.0 += later.0;
        Ok(())
    }
}

/// Starts from the first input that is not NULL, and folds the others into it.
pub struct Fold<F> {
    state: Value,
    count: i64,
    step: F,
    /// Whether the steps give the same result however they are grouped.
    is_exact: bool,
    finish: fn(&Value, i64) -> Result<Value>,
}

impl<F: Fn(&mut Value, &Value) -> Result<()>> Fold<F> {
    #[inline]
    fn take(&mut self, value: &Value) -> Result<()> {
        match value {
            Value::Null => {}
            first if self.count == 0 => self.state = first.clone(),
            next => (self.step)(&mut self.state, next)?,
        }
        Ok(())
    }
}

impl<F: Fn(&mut Value, &Value) -> Result<()> + 'static> Accumulator for Fold<F> {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        self.take(&args[0])?;
        self.count += i64::from(!args[0].is_null());
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        if self.count == 0 { Ok(Value::Null) } else { (self.finish)(&self.state, self.count) }
    }

    fn can_merge(&self) -> bool {
        self.is_exact
    }

    fn merge(&mut self, later: &dyn Accumulator) -> Result<()> {
        let later: &Self = same_kind(later);
        self.take(&later.state)?;
        self.count += later.count;
        Ok(())
    }
}

fn fold<F: Fn(&mut Value, &Value) -> Result<()>>(step: F) -> Fold<F> {
    Fold {
        state: Value::Null,
        count: 0,
        step,
        is_exact: true,
        finish: |state, _| Ok(state.clone()),
    }
}

pub fn combine<T: Into<Value>>(
    step: impl Fn(&Value, &Value) -> Result<T>,
) -> Fold<impl Fn(&mut Value, &Value) -> Result<()>> {
    fold(move |state, next| step(state, next).map(|result| *state = result.into()))
}

struct IntegerSum {
    sum: i128,
    count: i64,
    finish: fn(i128, i64) -> Result<Value>,
}

impl Accumulator for IntegerSum {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        if let Value::Int(number) = args[0] {
            self.sum += i128::from(number);
            self.count += 1;
        }
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        if self.count == 0 { Ok(Value::Null) } else { (self.finish)(self.sum, self.count) }
    }

    fn can_merge(&self) -> bool {
        true
    }

    fn merge(&mut self, later: &dyn Accumulator) -> Result<()> {
        let later: &Self = same_kind(later);
        (self.sum, self.count) = (self.sum + later.sum, self.count + later.count);
        Ok(())
    }
}

/// `string_agg`, of text or of bytes.
struct Joined {
    bytes: Option<Vec<u8>>,
    ty: Type,
}

impl Accumulator for Joined {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        if args[0].is_null() {
            return Ok(());
        }
        let separator = self.bytes.as_ref().map(|_| &args[1]);
        let bytes = self.bytes.get_or_insert_default();
        for part in separator.into_iter().chain(&args[..1]) {
            match part {
                Value::Text(text) => bytes.extend(text.as_bytes()),
                Value::Bytea(data) => bytes.extend(&data[..]),
                _ => {}
            }
        }
        check_size(bytes.len())
    }

    fn finish(&self) -> Result<Value> {
        Ok(match self.bytes.as_deref() {
            Some(bytes) if self.ty == Text => str::from_utf8(bytes).expect("joined text").into(),
            other => other.into(),
        })
    }
}

#[derive(Default)]
struct Collected {
    items: Vec<Value>,
    size: usize,
}

impl Accumulator for Collected {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        self.size += args[0].memory_size() - size_of::<Value>();
        self.items.push(args[0].clone());
        check_items(self.items.len()).and(check_size(self.size))
    }

    fn finish(&self) -> Result<Value> {
        if self.items.is_empty() {
            Ok(Value::Null)
        } else {
            Value::array(self.items.clone()).checked()
        }
    }
}

fn sums(r: &mut Registry) {
    use crate::Numeric as Decimal;
    let integer_sum = |finish| IntegerSum { sum: 0, count: 0, finish };
    for ty in [Int2, Int4] {
        r.add_aggregate("sum", &[ty], Int8, move |_| {
            integer_sum(|sum, _| Ok(fit_integer(sum.try_into().ok(), Int8)?.into()))
        });
    }
    r.add_aggregate("sum", &[Int8], Numeric, move |_| {
        integer_sum(|sum, _| Ok(Decimal::new(sum, 0).into()))
    });
    for ty in INTEGERS {
        r.add_aggregate("avg", &[ty], Numeric, move |_| {
            integer_sum(|sum, count| Ok(Decimal::new(sum, 0).divide(&count.into())?.into()))
        });
    }
    for ty in FLOATS {
        r.add_aggregate("sum", &[ty], ty, move |_| Fold {
            is_exact: false,
            ..combine(move |a, b| add_floats(a.as_float(), b.as_float(), ty))
        });
    }
    let numeric_sum = || {
        fold(|sum, next| match sum {
            Value::Numeric(sum) => sum.increase(next.as_numeric()),
            other => unreachable!("a sum of numerics is {other:?}"),
        })
    };
    r.add_aggregate("sum", &[Numeric], Numeric, move |_| numeric_sum());
    r.add_aggregate("avg", &[Numeric], Numeric, move |_| Fold {
        finish: |sum, count| Ok(sum.as_numeric().divide(&count.into())?.into()),
        ..numeric_sum()
    });
    let interval_sum = || combine(|a, b| a.as_interval().add(b.as_interval()));
    r.add_aggregate("sum", &[Interval], Interval, move |_| interval_sum());
    r.add_aggregate("avg", &[Interval], Interval, move |_| Fold {
        finish: |sum, count| Ok(sum.as_interval().divide(count as f64)?.into()),
        ..interval_sum()
    });
}

fn extremes(r: &mut Registry) {
    for ty in [
        Int2,
        Int4,
        Int8,
        Float4,
        Float8,
        Numeric,
        Text,
        Bpchar,
        Date,
        Time,
        Timestamp,
        Timestamptz,
        Interval,
        Oid,
        Xid8,
        Type::PgLsn,
        Type::Inet,
        AnyArray,
        AnyEnum,
    ] {
        // Of equal values that print differently, PostgreSQL keeps the first `char(n)`, and
        // the last of the other types.
        for (name, wanted) in
            [("min", std::cmp::Ordering::Less), ("max", std::cmp::Ordering::Greater)]
        {
            r.add_aggregate(name, &[ty], ty, move |found| {
                let given = found.result;
                fold(move |best, next| {
                    if ty == Type::AnyArray {
                        crate::LikeRecords::require([best, next])?;
                    }
                    let ordering = given.compare(next, best);
                    if ordering == wanted || (ordering.is_eq() && ty != Bpchar) {
                        *best = next.clone();
                    }
                    Ok(())
                })
            });
        }
    }
}

pub fn register(r: &mut Registry) {
    sums(r);
    extremes(r);
    r.add_aggregate("count", &[], Int8, |_| Count(0));
    r.add_aggregate("count", &[Any], Int8, |_| Count(0));
    r.add_aggregate("regr_count", &[Float8; 2], Int8, |_| Count(0));
    for name in ["bool_and", "every"] {
        r.add_aggregate(name, &[Bool], Bool, |_| combine(|a, b| Ok(a.as_bool() & b.as_bool())));
    }
    r.add_aggregate("bool_or", &[Bool], Bool, |_| combine(|a, b| Ok(a.as_bool() | b.as_bool())));
    for ty in INTEGERS {
        r.add_aggregate("bit_and", &[ty], ty, |_| combine(|a, b| Ok(a.as_int() & b.as_int())));
        r.add_aggregate("bit_or", &[ty], ty, |_| combine(|a, b| Ok(a.as_int() | b.as_int())));
        r.add_aggregate("bit_xor", &[ty], ty, |_| combine(|a, b| Ok(a.as_int() ^ b.as_int())));
    }
    for ty in [Text, Bytea] {
        r.add_aggregate("string_agg", &[ty, ty], ty, move |_| Joined { bytes: None, ty });
    }
    r.add_aggregate("array_agg", &[AnyElement], AnyArray, |_| Collected::default());
}
