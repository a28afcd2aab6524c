//! The aggregates that are called with WITHIN GROUP. Each takes its direct argument and then the
//! sorted one, and relies on getting its rows in order.

use crate::Type::{AnyElement, Float8, Interval};
use crate::limits::check_items;
use crate::registry::Registry;
use crate::{Accumulator, Context, Result, Type, Value, sql_error};

const FRACTIONS: Type = Type::Array(Float8.oid());

struct Sorted {
    direct: Value,
    items: Vec<Value>,
    /// Is given at least one item.
    pick: fn(&[Value], &Value) -> Result<Value>,
}

impl Accumulator for Sorted {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        self.direct = args[0].clone();
        self.items.extend(args.last().filter(|item| !item.is_null()).cloned());
        check_items(self.items.len())
    }

    fn finish(&self) -> Result<Value> {
        if self.items.is_empty() { Ok(Value::Null) } else { (self.pick)(&self.items, &self.direct) }
    }
}

/// Applies `pick` to a fraction, or to each in an array.
fn percentiles(fractions: &Value, pick: &dyn Fn(f64) -> Result<Value>) -> Result<Value> {
    match fractions {
        Value::Array(array) => array.map(|fraction| percentiles(&fraction, pick)),
        &Value::Float(fraction @ 0.0..=1.0) => pick(fraction),
        Value::Float(other) => Err(sql_error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "percentile value {other} is not between 0 and 1"
        )),
        _ => Ok(Value::Null),
    }
}

fn discrete(items: &[Value], fractions: &Value) -> Result<Value> {
    percentiles(fractions, &|fraction| {
        Ok(items[((fraction * items.len() as f64).ceil() as usize).saturating_sub(1)].clone())
    })
}

fn continuous(items: &[Value], fractions: &Value) -> Result<Value> {
    percentiles(fractions, &|fraction| {
        let place = fraction * (items.len() - 1) as f64;
        Ok(match (&items[place as usize], &items[place.ceil() as usize], place.fract()) {
            (exact, _, 0.0) => exact.clone(),
            (Value::Float(low), Value::Float(high), part) => (low + part * (high - low)).into(),
            (low, high, part) => {
                let gap = high.as_interval().add(low.as_interval().negate()?)?;
                gap.scale(|field| field * part)?.add(low.as_interval())?.into()
            }
        })
    })
}

/// Of equally frequent values, the first.
fn mode(items: &[Value], _: &Value) -> Result<Value> {
    let runs = items.chunk_by(|a, b| a == b).rev();
    Ok(runs.max_by_key(|run| run.len()).map(|run| run[0].clone()).into())
}

pub fn register(r: &mut Registry) {
    let mut add = |name, params: &[Type], result, pick| {
        r.add_aggregate(name, params, result, move |_| Sorted {
            direct: Value::Null,
            items: Vec::new(),
            pick,
        });
    };
    add("mode", &[AnyElement], AnyElement, mode);
    add("percentile_disc", &[Float8, AnyElement], AnyElement, discrete);
    add("percentile_disc", &[FRACTIONS, AnyElement], Type::AnyArray, discrete);
    for ty in [Float8, Interval] {
        add("percentile_cont", &[Float8, ty], ty, continuous);
        add("percentile_cont", &[FRACTIONS, ty], Type::Array(ty.oid()), continuous);
    }
}
