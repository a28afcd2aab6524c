//! The aggregates that are called with WITHIN GROUP. Each takes its direct argument and then the
//! sorted one, and relies on getting its rows in order, without NULLs. So it keeps only a few.

use std::collections::BTreeMap;

use crate::Type::{AnyElement, Float8, Interval};
use crate::registry::Registry;
use crate::{Accumulator, Context, Result, Type, Value, sql_error};

const FRACTIONS: Type = Type::Array(Float8.oid());

#[derive(Default)]
struct Percentiles {
    is_continuous: bool,
    /// A fraction, or an array of them.
    fractions: Value,
    expected: usize,
    seen: usize,
    /// The items that the result is made of, by their positions.
    picked: BTreeMap<usize, Value>,
}

impl Percentiles {
    /// The position of a percentile, which may lie between two items.
    fn place(&self, fraction: f64) -> f64 {
        match self.is_continuous {
            true => fraction * (self.expected - 1) as f64,
            false => ((fraction * self.expected as f64).ceil() - 1.0).max(0.0),
        }
    }

    fn at(&self, fractions: &Value) -> Result<Value> {
        let place = match fractions {
            Value::Array(array) => return array.map(|fraction| self.at(&fraction)),
            &Value::Float(fraction @ 0.0..=1.0) => self.place(fraction),
            Value::Float(other) => {
                let message = format!("percentile value {other} is not between 0 and 1");
                return Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "{message}"));
            }
            _ => return Ok(Value::Null),
        };
        let [low, high] = around(place).map(|at| &self.picked[&at]);
        Ok(match (low, high, place.fract()) {
            (exact, _, 0.0) => exact.clone(),
            (Value::Float(low), Value::Float(high), part) => (low + part * (high - low)).into(),
            (low, high, part) => {
                let gap = high.as_interval().add(low.as_interval().negate()?)?;
                gap.scale(|field| field * part)?.add(low.as_interval())?.into()
            }
        })
    }
}

fn around(place: f64) -> [usize; 2] {
    [place as usize, place.ceil() as usize]
}

impl Accumulator for Percentiles {
    fn expect_rows(&mut self, count: usize) {
        self.expected = count;
    }

    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        assert!(self.seen < self.expected, "the rows of a percentile are counted first");
        if self.seen == 0 {
            self.fractions = args[0].clone();
            let all = if let Value::Array(array) = &args[0] { &array.items } else { &args[..1] };
            for fraction in all.iter().filter(|fraction| !fraction.is_null()) {
                crate::meter::spend(8);
                let positions = around(self.place(fraction.as_float()));
                self.picked.extend(positions.map(|at| (at, Value::Null)));
            }
        }
        if let Some(picked) = self.picked.get_mut(&self.seen) {
            *picked = args[1].clone();
        }
        self.seen += 1;
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        if self.seen == 0 { Ok(Value::Null) } else { self.at(&self.fractions) }
    }
}

/// The first of the most frequent values, and the latest value, each with its count.
#[derive(Default)]
struct Mode {
    best: (Value, usize),
    latest: (Value, usize),
}

impl Accumulator for Mode {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        if args[0] != self.latest.0 {
            self.latest = (args[0].clone(), 0);
        }
        self.latest.1 += 1;
        if self.latest.1 > self.best.1 {
            self.best = self.latest.clone();
        }
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(self.best.0.clone())
    }
}

pub fn register(r: &mut Registry) {
    r.add_aggregate("mode", &[AnyElement], AnyElement, |_| Mode::default());
    let mut add = |name, params: &[Type], result| {
        let is_continuous = name == "percentile_cont";
        r.add_aggregate(name, params, result, move |_| Percentiles {
            is_continuous,
            ..Percentiles::default()
        });
    };
    add("percentile_disc", &[Float8, AnyElement], AnyElement);
    add("percentile_disc", &[FRACTIONS, AnyElement], Type::AnyArray);
    for ty in [Float8, Interval] {
        add("percentile_cont", &[Float8, ty], ty);
        add("percentile_cont", &[FRACTIONS, ty], Type::Array(ty.oid()));
    }
}
