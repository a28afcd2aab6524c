//! Arithmetic on integers, floats and numerics. Overflow is an error.

use crate::Type::{Float4, Float8, Int2, Int4, Int8};
use crate::error::division_by_zero;
use crate::number::{fit_float, fit_integer};
use crate::registry::{Call, Registry};
use crate::{Numeric, Result, Type};

pub const INTEGERS: [Type; 3] = [Int2, Int4, Int8];
pub const FLOATS: [Type; 2] = [Float4, Float8];

fn divisor(c: &Call<'_>) -> Result<i64> {
    Some(c.int(1)).filter(|divisor| *divisor != 0).ok_or_else(division_by_zero)
}

/// Shifts as the machine does, within the width of the type; `int2` shifts as `int4`.
fn shift(c: &Call<'_>, narrow: fn(i32, u32) -> i32, wide: fn(i64, u32) -> i64) -> Result<i64> {
    let (value, by) = (c.int(0), c.int(1) as u32);
    Ok(match c.result {
        Int2 => (narrow(value as i32, by) as i16).into(),
        Int4 => narrow(value as i32, by).into(),
        _ => wide(value, by),
    })
}

fn integers(r: &mut Registry) {
    for (left_rank, left) in INTEGERS.into_iter().enumerate() {
        for (right_rank, right) in INTEGERS.into_iter().enumerate() {
            let (both, ty) = (&[left, right], INTEGERS[left_rank.max(right_rank)]);
            r.add("+", both, ty, |c| fit_integer(c.int(0).checked_add(c.int(1)), c.result));
            r.add("-", both, ty, |c| fit_integer(c.int(0).checked_sub(c.int(1)), c.result));
            r.add("*", both, ty, |c| fit_integer(c.int(0).checked_mul(c.int(1)), c.result));
            r.add("/", both, ty, |c| fit_integer(c.int(0).checked_div(divisor(c)?), c.result));
        }
    }
    for ty in INTEGERS {
        for name in ["%", "mod"] {
            r.add(name, &[ty, ty], ty, |c| Ok(c.int(0).wrapping_rem(divisor(c)?)));
        }
        for name in ["@", "abs"] {
            r.add(name, &[ty], ty, |c| fit_integer(c.int(0).checked_abs(), c.result));
        }
        r.add("-", &[ty], ty, |c| fit_integer(c.int(0).checked_neg(), c.result));
        r.add("~", &[ty], ty, |c| Ok(!c.int(0)));
        r.add("&", &[ty, ty], ty, |c| Ok(c.int(0) & c.int(1)));
        r.add("|", &[ty, ty], ty, |c| Ok(c.int(0) | c.int(1)));
        r.add("#", &[ty, ty], ty, |c| Ok(c.int(0) ^ c.int(1)));
        r.add("<<", &[ty, Int4], ty, |c| shift(c, i32::wrapping_shl, i64::wrapping_shl));
        r.add(">>", &[ty, Int4], ty, |c| shift(c, i32::wrapping_shr, i64::wrapping_shr));
    }
}

pub fn add_floats(a: f64, b: f64, ty: Type) -> Result<f64> {
    fit_float(a + b, ty, a.is_infinite() || b.is_infinite(), true)
}

fn floats(r: &mut Registry) {
    for left in FLOATS {
        for right in FLOATS {
            let (both, ty) = (&[left, right], if left == right { left } else { Float8 });
            r.add("+", both, ty, |c| add_floats(c.float(0), c.float(1), c.result));
            r.add("-", both, ty, |c| add_floats(c.float(0), -c.float(1), c.result));
            r.add("*", both, ty, |c| {
                let (a, b) = (c.float(0), c.float(1));
                fit_float(a * b, c.result, a.is_infinite() || b.is_infinite(), a == 0.0 || b == 0.0)
            });
            r.add("/", both, ty, |c| match (c.float(0), c.float(1)) {
                (a, 0.0) if !a.is_nan() => Err(division_by_zero()),
                (a, b) => fit_float(a / b, c.result, a.is_infinite(), a == 0.0 || b.is_infinite()),
            });
        }
        for name in ["@", "abs"] {
            r.add(name, &[left], left, |c| Ok(c.float(0).abs()));
        }
        r.add("-", &[left], left, |c| Ok(-c.float(0)));
    }
}

fn numerics(r: &mut Registry) {
    const N: Type = Type::Numeric;
    type Operation = fn(&Numeric, &Numeric) -> Result<Numeric>;
    let operations: [(_, Operation); 6] = [
        ("+", Numeric::add),
        ("-", Numeric::subtract),
        ("*", Numeric::multiply),
        ("/", Numeric::divide),
        ("%", Numeric::remainder),
        ("mod", Numeric::remainder),
    ];
    for (name, operation) in operations {
        r.add(name, &[N, N], N, move |c| operation(c.numeric(0), c.numeric(1)));
    }
    for name in ["@", "abs"] {
        r.add(name, &[N], N, |c| Ok(c.numeric(0).abs()));
    }
    r.add("-", &[N], N, |c| Ok(c.numeric(0).negate()));
}

pub fn register(r: &mut Registry) {
    integers(r);
    floats(r);
    numerics(r);
    for ty in [Int2, Int4, Int8, Float4, Float8, Type::Numeric] {
        r.add("+", &[ty], ty, |c| Ok(c.args[0].clone()));
    }
}
