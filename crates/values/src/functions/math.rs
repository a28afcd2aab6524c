//! Rounding, roots, logarithms, trigonometry and random numbers.

use std::f64::consts::PI;

use super::transcendental::{self, Versions};
use crate::Type::{Float8, Int4, Int8};
use crate::error::out_of_range;
use crate::number::{fit_float, fit_integer};
use crate::numeric::{Rounding, check_logarithm, check_power, negative_root};
use crate::registry::{Call, Registry};
use crate::{Numeric, Result, SqlError, Type, Value, sql_error};

const N: Type = Type::Numeric;
const POWER: Versions<fn(f64, f64) -> f64> = Versions(f64::powf, pxfm::f_pow);
const ANGLE: Versions<fn(f64, f64) -> f64> = Versions(f64::atan2, pxfm::f_atan2);

fn float_sign(value: f64) -> i32 {
    value.partial_cmp(&0.0).map_or(0, |ordering| ordering as i32)
}

fn float_power(c: &Call<'_>) -> Result<f64> {
    let (base, exponent) = (c.float(0), c.float(1));
    if !base.is_nan() && !exponent.is_nan() {
        check_power(float_sign(base), exponent < 0.0, exponent.floor() == exponent)?;
    }
    let extreme = base.is_infinite() || exponent.is_infinite() || base == 0.0;
    fit_float(POWER.compute(c.cx, |it| it(base, exponent)), Float8, extreme, extreme)
}

fn floats(r: &mut Registry) {
    let exact = <Versions>::exact;
    let total: [(_, Versions); 11] = [
        ("round", exact(f64::round_ties_even)),
        ("trunc", exact(f64::trunc)),
        ("floor", exact(f64::floor)),
        ("ceil", exact(f64::ceil)),
        ("ceiling", exact(f64::ceil)),
        ("sign", exact(|x| float_sign(x).into())),
        ("atan", Versions(f64::atan, pxfm::f_atan)),
        ("sinh", Versions(f64::sinh, transcendental::sinh)),
        ("cosh", Versions(f64::cosh, transcendental::cosh)),
        ("tanh", Versions(f64::tanh, transcendental::tanh)),
        ("cot", Versions(|x| 1.0 / x.tan(), |x| 1.0 / pxfm::f_tan(x))),
    ];
    let partial: [(_, Versions); 5] = [
        ("sin", Versions(f64::sin, pxfm::f_sin)),
        ("cos", Versions(f64::cos, pxfm::f_cos)),
        ("tan", Versions(f64::tan, pxfm::f_tan)),
        ("asin", Versions(f64::asin, pxfm::f_asin)),
        ("acos", Versions(f64::acos, pxfm::f_acos)),
    ];
    for (name, apply) in total.into_iter().chain(partial) {
        r.add(name, &[Float8], Float8, move |c| match apply.compute(c.cx, |it| it(c.float(0))) {
            result if result.is_nan() && !c.float(0).is_nan() => Err(out_of_range("input is")),
            result => Ok(result),
        });
    }
    let scaling: [(_, Versions); 3] = [
        ("exp", Versions(f64::exp, pxfm::f_exp)),
        ("degrees", exact(|x| x / (PI / 180.0))),
        ("radians", exact(|x| x * (PI / 180.0))),
    ];
    for (name, apply) in scaling {
        r.add(name, &[Float8], Float8, move |c| {
            let extreme = c.float(0).is_infinite() || c.float(0) == 0.0;
            fit_float(apply.compute(c.cx, |it| it(c.float(0))), Float8, extreme, extreme)
        });
    }
    let logarithms: [(_, Versions); 3] = [
        ("ln", Versions(f64::ln, pxfm::f_log)),
        ("log", Versions(f64::log10, transcendental::log10)),
        ("log10", Versions(f64::log10, transcendental::log10)),
    ];
    for (name, apply) in logarithms {
        r.add(name, &[Float8], Float8, move |c| match c.float(0) {
            x if x.is_nan() => Ok(x),
            x => check_logarithm(float_sign(x)).map(|()| apply.compute(c.cx, |it| it(x))),
        });
    }
    for name in ["sqrt", "|/"] {
        r.add(name, &[Float8], Float8, |c| {
            if c.float(0) < 0.0 { Err(negative_root()) } else { Ok(c.float(0).sqrt()) }
        });
    }
    r.add("atan2", &[Float8; 2], Float8, |c| {
        Ok(ANGLE.compute(c.cx, |it| it(c.float(0), c.float(1))))
    });
    r.add("pi", &[], Float8, |_| Ok(PI));
    r.add("random", &[], Float8, |c| Ok((c.cx.random_u64() >> 12) as f64 / (1u64 << 52) as f64))
        .volatile();
}

fn gcd(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    if !a.is_finite() || !b.is_finite() {
        return Ok(Numeric::NAN);
    }
    let scale = a.scale().max(b.scale());
    let (mut a, mut b) = (a.abs(), b.abs());
    while !b.is_zero() {
        (a, b) = (b.clone(), a.remainder(&b)?);
    }
    a.round(scale)
}

fn lcm(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    let divisor = gcd(a, b)?;
    let multiple = match divisor.is_zero() {
        true => divisor,
        false => a.divide_to(&divisor, 0, Rounding::TowardZero)?.multiply(b)?,
    };
    multiple.abs().round(a.scale().max(b.scale()))
}

fn factorial(of: i64) -> Result<Numeric> {
    if !(0..=32177).contains(&of) {
        return Err(out_of_range("the argument of factorial is"));
    }
    product(1, of.max(1))
}

/// Multiplies the integers of a range by halves, so that few of the products are long.
fn product(first: i64, last: i64) -> Result<Numeric> {
    if first == last {
        return Ok(first.into());
    }
    let middle = first.midpoint(last);
    product(first, middle)?.multiply(&product(middle + 1, last)?)
}

fn bad_bucket() -> SqlError {
    sql_error!(
        INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
        "width_bucket needs a positive count, two different finite bounds, and no NaN"
    )
}

fn width_bucket(c: &Call<'_>) -> Result<i64> {
    let [operand, from, to, _] = c.args else { unreachable!("four arguments") };
    let [exact, exact_from, exact_to] = [0, 1, 2].map(|index| c.cast(index, N));
    let (exact, exact_from, exact_to) = (exact?, exact_from?, exact_to?);
    let (x, low, high) = (exact.as_numeric(), exact_from.as_numeric(), exact_to.as_numeric());
    let count = c.int(3);
    if count <= 0 || from == to || x.is_nan() || !low.is_finite() || !high.is_finite() {
        return Err(bad_bucket());
    }
    let direction = to.cmp(from);
    let before = match operand {
        _ if from.cmp(operand) == direction => Some(-1),
        _ if to.cmp(operand) != direction => Some(count),
        Value::Float(x) => {
            let place = count as f64 * (x - c.float(1)) / (c.float(2) - c.float(1));
            if place.is_nan() || place >= f64::from(i32::MAX) {
                return Err(SqlError::unsupported("buckets of so wide a range"));
            }
            Some(place as i64)
        }
        _ => {
            let scaled = x.subtract(low)?.multiply(&count.into())?;
            // PostgreSQL 15 rounds the quotient as `/` does before it takes the whole part.
            let whole =
                scaled.divide(&high.subtract(low)?)?.divide_to(&Numeric::ONE, 0, Rounding::Down)?;
            whole.to_i128().map(|whole| whole as i64)
        }
    };
    fit_integer(before.and_then(|before| before.checked_add(1)), Int4)
}

fn numerics(r: &mut Registry) {
    for (name, rounding) in [
        ("round", Rounding::Nearest),
        ("trunc", Rounding::TowardZero),
        ("floor", Rounding::Down),
        ("ceil", Rounding::Up),
        ("ceiling", Rounding::Up),
    ] {
        r.add(name, &[N], N, move |c| c.numeric(0).rescale(0, rounding));
        if matches!(rounding, Rounding::Nearest | Rounding::TowardZero) {
            r.add(name, &[N, Int4], N, move |c| c.numeric(0).rescale(c.int(1) as i32, rounding));
        }
    }
    let finite = |c: &Call<'_>, scale: fn(&Numeric) -> i32| {
        c.numeric(0).is_finite().then(|| scale(c.numeric(0)))
    };
    r.add("scale", &[N], Int4, move |c| Ok(finite(c, Numeric::scale)));
    r.add("min_scale", &[N], Int4, move |c| Ok(finite(c, Numeric::min_scale)));
    r.add("trim_scale", &[N], N, |c| Ok(c.numeric(0).trimmed()));
    r.add("sign", &[N], N, |c| {
        Ok(if c.numeric(0).is_nan() {
            Numeric::NAN
        } else {
            i64::from(c.numeric(0).signum()).into()
        })
    });
    r.add("div", &[N, N], N, |c| c.numeric(0).divide_to(c.numeric(1), 0, Rounding::TowardZero));
    r.add("sqrt", &[N], N, |c| c.numeric(0).sqrt());
    r.add("exp", &[N], N, |c| c.numeric(0).exp());
    r.add("ln", &[N], N, |c| c.numeric(0).ln());
    r.add("log", &[N, N], N, |c| c.numeric(1).log(c.numeric(0)));
    for name in ["log", "log10"] {
        r.add(name, &[N], N, |c| c.numeric(0).log(&10.into()));
    }
    r.add("factorial", &[Int8], N, |c| factorial(c.int(0)));
}

pub fn register(r: &mut Registry) {
    floats(r);
    numerics(r);
    for name in ["^", "power", "pow"] {
        r.add(name, &[Float8; 2], Float8, float_power);
        r.add(name, &[N, N], N, |c| c.numeric(0).power(c.numeric(1)));
    }
    for (name, apply) in [("gcd", gcd as fn(&Numeric, &Numeric) -> _), ("lcm", lcm)] {
        for ty in [Int4, Int8, N] {
            r.add(name, &[ty, ty], ty, move |c| {
                let result = apply(c.cast(0, N)?.as_numeric(), c.cast(1, N)?.as_numeric())?;
                crate::Cast { from: N, to: ty }.apply(c.cx, result.into())
            });
        }
    }
    r.add("width_bucket", &[Type::AnyCompatible, Type::AnyCompatibleArray], Int4, |c| {
        let bounds = &c.array(1).items;
        if bounds.contains(&Value::Null) {
            return Err(sql_error!(
                NULL_VALUE_NOT_ALLOWED,
                "thresholds array must not contain NULLs"
            ));
        }
        crate::LikeRecords::require(c.args)?;
        Ok(bounds.partition_point(|bound| c.types[0].compare(bound, &c.args[0]).is_le()) as i64)
    });
    for ty in [Float8, N] {
        r.add("width_bucket", &[ty, ty, ty, Int4], Int4, width_bucket);
    }
}
