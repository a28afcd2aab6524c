//! Means of floats, variances, and the aggregates over pairs of numbers.

use super::arithmetic::{FLOATS, INTEGERS, add_floats};
use crate::function::same_kind;
use crate::number::fit_float;
use crate::numeric::SquareSums;
use crate::registry::Registry;
use crate::{Accumulator, Context, Numeric, Result, Type, Value};

#[derive(Clone, Copy)]
struct Spread {
    of_sample: bool,
    root: bool,
}

const SPREADS: [(&str, Spread); 6] = [
    ("var_pop", Spread { of_sample: false, root: false }),
    ("var_samp", Spread { of_sample: true, root: false }),
    ("variance", Spread { of_sample: true, root: false }),
    ("stddev_pop", Spread { of_sample: false, root: true }),
    ("stddev_samp", Spread { of_sample: true, root: true }),
    ("stddev", Spread { of_sample: true, root: true }),
];

struct ExactSpread {
    spread: Spread,
    sums: SquareSums,
}

impl Accumulator for ExactSpread {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        match &args[0] {
            Value::Int(number) => self.sums.add(&Numeric::from(*number)),
            Value::Numeric(number) => self.sums.add(number),
            _ => {}
        }
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        let Some((variance, scale)) = self.sums.variance(self.spread.of_sample)? else {
            return Ok(Value::Null);
        };
        Ok(if self.spread.root { variance.sqrt_to(scale)? } else { variance }.into())
    }

    fn can_merge(&self) -> bool {
        true
    }

    fn merge(&mut self, later: &dyn Accumulator) -> Result<()> {
        let later: &Self = same_kind(later);
        self.sums.merge(&later.sums);
        Ok(())
    }
}

/// Sums, and sums of products of deviations, kept by Youngs and Cramer's method. With one
/// argument, `x` and `y` are the same.
#[derive(Clone, Copy, Default)]
struct Moments {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

struct FloatStatistic<F>(Moments, F);

impl<F: Fn(Moments) -> Option<f64> + 'static> Accumulator for FloatStatistic<F> {
    fn update(&mut self, _: &dyn Context, args: &[Value]) -> Result<()> {
        let (&Value::Float(y), Some(&Value::Float(x))) = (&args[0], args.last()) else {
            return Ok(());
        };
        let (before, m) = (self.0.count, &mut self.0);
        m.count += 1.0;
        (m.x, m.y) = (add_floats(m.x, x, Type::Float8)?, add_floats(m.y, y, Type::Float8)?);
        let (dx, dy) = (x * m.count - m.x, y * m.count - m.y);
        let weight = 1.0 / (m.count * before);
        let step = |a: f64, b: f64| match args.len() {
            _ if before == 0.0 => a * b * 0.0,
            1 => a * b / (m.count * before),
            _ => a * b * weight,
        };
        (m.xx, m.yy, m.xy) = (m.xx + step(dx, dx), m.yy + step(dy, dy), m.xy + step(dx, dy));
        fit_float(m.xx.max(m.yy), Type::Float8, false, true).map(drop)
    }

    fn finish(&self) -> Result<Value> {
        Ok((self.1)(self.0).filter(|_| self.0.count > 0.0).into())
    }
}

fn add_statistic(
    r: &mut Registry,
    name: &'static str,
    params: &[Type],
    result: impl Fn(Moments) -> Option<f64> + Copy + Send + Sync + 'static,
) {
    r.add_aggregate(name, params, Type::Float8, move |_| {
        FloatStatistic(Moments::default(), result)
    });
}

fn pairs(r: &mut Registry) {
    const PAIR: &[Type] = &[Type::Float8; 2];

    let mut add = |name, result: fn(Moments) -> Option<f64>| add_statistic(r, name, PAIR, result);
    add("regr_sxx", |m| Some(m.xx));
    add("regr_syy", |m| Some(m.yy));
    add("regr_sxy", |m| Some(m.xy));
    add("regr_avgx", |m| Some(m.x / m.count));
    add("regr_avgy", |m| Some(m.y / m.count));
    add("covar_pop", |m| Some(m.xy / m.count));
    add("covar_samp", |m| (m.count > 1.0).then(|| m.xy / (m.count - 1.0)));
    add("corr", |m| (m.xx != 0.0 && m.yy != 0.0).then(|| m.xy / (m.xx * m.yy).sqrt()));
    add("regr_slope", |m| (m.xx != 0.0).then(|| m.xy / m.xx));
    add("regr_intercept", |m| (m.xx != 0.0).then(|| (m.y - m.x * m.xy / m.xx) / m.count));
    add("regr_r2", |m| {
        (m.xx != 0.0).then(|| if m.yy == 0.0 { 1.0 } else { m.xy * m.xy / (m.xx * m.yy) })
    });
}

pub fn register(r: &mut Registry) {
    for (name, spread) in SPREADS {
        for ty in INTEGERS.into_iter().chain([Type::Numeric]) {
            r.add_aggregate(name, &[ty], Type::Numeric, move |_| ExactSpread {
                spread,
                sums: SquareSums::default(),
            });
        }
        for ty in FLOATS {
            add_statistic(r, name, &[ty], move |m| {
                let freedom = m.count - f64::from(u8::from(spread.of_sample));
                let variance = m.xx / freedom;
                (freedom > 0.0).then(|| if spread.root { variance.sqrt() } else { variance })
            });
        }
    }
    for ty in FLOATS {
        add_statistic(r, "avg", &[ty], |m| Some(m.x / m.count));
    }
    pairs(r);
}
