//! The functions of floats whose last bit differs between C libraries.
//!
//! Here they are the same on every node, and nearly always as glibc has them, and so PostgreSQL. Most are correctly
//! rounded. The four that glibc derives from others are derived by the same identities, which round alike.
//!
//! Release 0.7 took them from the C library.

use std::f64::consts::{LN_2, LOG10_E};

use baton_model::Level;
use libm::expm1;
use pxfm::{f_exp, f_log};

use crate::Context;

type Unary = fn(f64) -> f64;

/// Whether a function or an operator of this name is among them.
pub fn is_transcendental(name: &str) -> bool {
    let names = "exp ln log log10 ^ pow power sin cos tan cot asin acos atan atan2 sinh cosh tanh";
    names.split(' ').any(|it| it == name)
}

/// A function as the C library has it, and as every node can compute it.
#[derive(Clone, Copy)]
pub(super) struct Versions<F = Unary>(pub F, pub F);

impl<F: Copy> Versions<F> {
    /// For one that is the same everywhere.
    pub fn exact(function: F) -> Self {
        Self(function, function)
    }

    /// `call` gives a version its arguments.
    pub fn compute(self, cx: &dyn Context, call: impl Fn(F) -> f64) -> f64 {
        let bits = |version| Some(call(version)).filter(|it| !it.is_nan()).map(f64::to_bits);
        let before = || Ok::<_, std::convert::Infallible>(bits(self.0));
        let Ok(result) = crate::revised(cx, Level::SECOND, bits(self.1), before);
        result.map_or(f64::NAN, f64::from_bits)
    }
}

/// From here on, `exp(-x)` is lost in the rounding of `exp(x)`.
const LARGE: f64 = 22.0;

/// It is finite a little beyond where `exp` is.
fn half_exp(x: f64) -> f64 {
    match f_exp(x) {
        f64::INFINITY => f_exp(x / 2.0) / 2.0 * f_exp(x / 2.0),
        whole => whole / 2.0,
    }
}

pub(super) fn sinh(x: f64) -> f64 {
    let magnitude = match (x.abs(), expm1(x.abs())) {
        (..3.725290298461914e-9, _) => x,
        (..1.0, gain) => (2.0 * gain - gain * gain / (gain + 1.0)) / 2.0,
        (..LARGE, gain) => (gain + gain / (gain + 1.0)) / 2.0,
        (size, _) => half_exp(size),
    };
    magnitude.copysign(x)
}

pub(super) fn cosh(x: f64) -> f64 {
    let size = x.abs();
    if size < LN_2 / 2.0 {
        let gain = expm1(size);
        1.0 + gain * gain / (2.0 * (1.0 + gain))
    } else if size < LARGE {
        let power = f_exp(size);
        power / 2.0 + 0.5 / power
    } else {
        half_exp(size)
    }
}

pub(super) fn tanh(x: f64) -> f64 {
    let magnitude = if x.abs() < 1.0 {
        let loss = expm1(-2.0 * x.abs());
        -loss / (loss + 2.0)
    } else {
        1.0 - 2.0 / (expm1(2.0 * x.abs()) + 2.0)
    };
    magnitude.copysign(x)
}

/// For a positive `x`.
pub(super) fn log10(x: f64) -> f64 {
    /// The logarithm of 2 as a sum, whose first part is so short that its multiples are exact.
    const OF_TWO: [f64; 2] = [0.30102999566361177, 3.694239077158931e-13];
    let (fraction, twos) = match libm::frexp(x) {
        (fraction, twos @ 1..) => (2.0 * fraction, f64::from(twos - 1)),
        (fraction, twos) => (fraction, f64::from(twos)),
    };
    twos * OF_TWO[1] + LOG10_E * f_log(fraction) + twos * OF_TWO[0]
}
