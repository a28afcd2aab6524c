//! Roots, logarithms and powers of numerics.
//!
//! Each works in fixed point with guard digits, then rounds to the scale that PostgreSQL picks
//! from an estimate of the result's size.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::Zero;

use super::{
    MAX_INEXACT_SCALE, MAX_INTEGER_DIGITS, Numeric, Rounding, divide, inexact_scale, overflow,
    ten_to,
};
use crate::{Result, SqlError, sql_error};

const GUARD_DIGITS: i32 = 25;
/// The largest argument of `exp`.
const MAX_EXPONENT: f64 = 6000.0;

pub(crate) fn check_logarithm(sign: i32) -> Result<()> {
    let what = match sign {
        0 => "zero",
        ..0 => "a negative number",
        _ => return Ok(()),
    };
    Err(sql_error!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of {what}"))
}

pub(crate) fn negative_root() -> SqlError {
    sql_error!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number")
}

pub(crate) fn check_power(base_sign: i32, negative_exponent: bool, whole: bool) -> Result<()> {
    let message = match base_sign {
        0 if negative_exponent => "zero raised to a negative power is undefined",
        ..0 if !whole => "a negative number raised to a non-integer power yields a complex result",
        _ => return Ok(()),
    };
    Err(sql_error!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "{message}"))
}

/// `ln(x)` for `x` from about 0.1 to 10, with both scaled by `one`.
fn fixed_ln(mut x: BigInt, one: &BigInt) -> BigInt {
    // Square roots bring x near 1, where 2 atanh((x - 1) / (x + 1)) converges quickly.
    const ROOTS: u32 = 8;
    for _ in 0..ROOTS {
        x = (x * one).sqrt();
    }
    let mut power = (&x - one) * one / (&x + one);
    let square = &power * &power / one;
    let (mut sum, mut odd) = (BigInt::ZERO, 1);
    while !power.is_zero() {
        sum += &power / odd;
        power = power * &square / one;
        odd += 2;
    }
    sum << (ROOTS + 1)
}

/// `exp(x)`, with both scaled by `one`.
fn fixed_exp(x: BigInt, one: &BigInt) -> BigInt {
    let halvings = (&x / one).bits() + 8;
    let small = x >> halvings;
    let (mut sum, mut term, mut count) = (BigInt::ZERO, one.clone(), 0);
    while !term.is_zero() {
        sum += &term;
        count += 1;
        term = term * &small / one / count;
    }
    (0..halvings).fold(sum, |value, _| &value * &value / one)
}

fn rounded(value: BigInt, from_scale: i32, to_scale: i32) -> Result<Numeric> {
    Numeric::from_big(divide(value, ten_to(from_scale - to_scale), Rounding::Nearest), to_scale)
}

impl Numeric {
    pub fn sqrt(&self) -> Result<Numeric> {
        self.sqrt_to(inexact_scale(2 * self.leading().0 + 1, self.scale()))
    }

    pub(crate) fn sqrt_to(&self, scale: i32) -> Result<Numeric> {
        if self.signum() < 0 {
            return Err(negative_root());
        }
        if !self.is_finite() {
            return Ok(self.clone());
        }
        rounded(self.exact_at(2 * scale + 2).sqrt(), scale + 1, scale)
    }

    pub fn exp(&self) -> Result<Numeric> {
        if !self.is_finite() {
            return Ok(if self.signum() < 0 { Numeric::ZERO } else { self.clone() });
        }
        let estimate = self.to_f64();
        if estimate >= MAX_EXPONENT {
            return Err(overflow());
        }
        let magnitude = (estimate * LOG10_E).max(-2000.0) as i32;
        let scale = inexact_scale(magnitude, self.scale());
        if estimate <= -MAX_EXPONENT {
            return Numeric::ZERO.round(scale);
        }
        let working = scale + magnitude.max(0) + GUARD_DIGITS;
        rounded(fixed_exp(self.exact_at(working), &ten_to(working)), working, scale)
    }

    /// The logarithm of a positive finite number, scaled by `10^scale`.
    fn ln_at(&self, scale: i32) -> BigInt {
        let one = ten_to(scale);
        let tens = self.magnitude() - 1;
        fixed_ln(self.exact_at(scale - tens), &one) + fixed_ln(&one * 10, &one) * tens
    }

    fn ln_estimate(&self) -> f64 {
        let leading = self.with_digits(|digits| format!("0.{}", &digits[..digits.len().min(17)]));
        pxfm::f_log(leading.parse().expect("digits")) + f64::from(self.magnitude()) * LN_10
    }

    /// About the power of ten of the logarithm's first digit.
    fn ln_magnitude(&self) -> Result<i32> {
        let distance = self.subtract(&Numeric::ONE)?.abs();
        Ok(match distance {
            _ if distance.is_zero() => 0,
            _ if distance <= Numeric::new(1, 1) => distance.magnitude() - 1,
            _ => pxfm::f_log10(self.ln_estimate().abs()) as i32,
        })
    }

    pub fn ln(&self) -> Result<Numeric> {
        if self.is_nan() || *self == Numeric::INFINITY {
            return Ok(self.clone());
        }
        check_logarithm(self.signum())?;
        let scale = inexact_scale(self.ln_magnitude()?, self.scale());
        rounded(self.ln_at(scale + GUARD_DIGITS), scale + GUARD_DIGITS, scale)
    }

    pub fn log(&self, base: &Numeric) -> Result<Numeric> {
        if self.is_nan() || base.is_nan() {
            return Ok(Numeric::NAN);
        }
        check_logarithm(base.signum())?;
        check_logarithm(self.signum())?;
        match (self.is_finite(), base.is_finite()) {
            (true, true) => {}
            (true, false) => return Ok(Numeric::ZERO),
            (false, true) => return Ok(Numeric::INFINITY),
            (false, false) => return Ok(Numeric::NAN),
        }
        let (own, base_own) = (self.ln_magnitude()?, base.ln_magnitude()?);
        let scale = inexact_scale(own - base_own, self.scale().max(base.scale()));
        let working = scale + GUARD_DIGITS + 2 * (-base_own).clamp(0, MAX_INEXACT_SCALE);
        let ln = |number: &Numeric| Numeric::from_big(number.ln_at(working), working);
        ln(self)?.divide_to(&ln(base)?, scale, Rounding::Nearest)
    }

    /// The power of ten from which PostgreSQL picks a power's scale. It rounds to eight digits on the
    /// way, which decides the matter when the result is itself a power of ten.
    fn power_magnitude(&self, exponent: &Numeric) -> Result<i32> {
        let base = self.abs();
        let scale = (8 - base.ln_magnitude()?).clamp(0, MAX_INEXACT_SCALE);
        let ln = rounded(base.ln_at(scale + GUARD_DIGITS), scale + GUARD_DIGITS, scale)?;
        Ok((ln.multiply(exponent)?.round(scale)?.to_f64() * LOG10_E).clamp(-1e6, 1e6) as i32)
    }

    pub fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        if self.is_nan() || exponent.is_nan() {
            let one = exponent.is_zero() || *self == Numeric::ONE;
            return Ok(if one { Numeric::ONE } else { Numeric::NAN });
        }
        check_power(self.signum(), exponent.signum() < 0, exponent.is_integer())?;
        if !self.is_finite() || !exponent.is_finite() {
            return Numeric::from_float(self.to_f64().powf(exponent.to_f64()), 1);
        }
        let whole = exponent.to_i128().filter(|_| exponent.is_integer());
        let whole = whole.and_then(|whole| i32::try_from(whole).ok());
        if self.is_zero() {
            let scale = inexact_scale(0, if whole.is_some() { self.scale() } else { 0 });
            return Numeric::from(i64::from(exponent.is_zero())).round(scale);
        }
        let is_unit = self.abs() == Numeric::ONE;
        let estimate = if is_unit { 0.0 } else { self.ln_estimate() * exponent.to_f64() };
        let magnitude = (estimate * LOG10_E).clamp(-1e6, 1e6) as i32;
        let scale = match whole {
            Some(_) => inexact_scale(0, self.scale()),
            None => {
                inexact_scale(self.power_magnitude(exponent)?, self.scale().max(exponent.scale()))
            }
        };
        if magnitude < -scale - 2 {
            return Numeric::ZERO.round(scale);
        }
        if let Some(whole) = whole
            && self.with_digits(str::len) as i64 * i64::from(whole).abs() <= EXACT_POWER_DIGITS
            && i64::from(self.scale()) * i64::from(whole).abs() <= EXACT_POWER_DIGITS
        {
            let power = self.coefficient().pow(whole.unsigned_abs());
            let unit = ten_to(self.scale() * whole.abs());
            let (above, below) = if whole < 0 { (unit, power) } else { (power, unit) };
            let quotient = divide(above * ten_to(scale), below, Rounding::Nearest);
            return Numeric::from_big(quotient, scale);
        }
        if estimate >= MAX_EXPONENT || exponent.magnitude() > 2 * MAX_INEXACT_SCALE {
            return Err(overflow());
        }
        let working = scale + magnitude.max(0) + exponent.magnitude().max(0) + GUARD_DIGITS;
        let one = ten_to(working);
        let product = self.abs().ln_at(working) * exponent.exact_at(working) / &one;
        let result = rounded(fixed_exp(product, &one), working, scale)?;
        let odd = self.signum() < 0 && !exponent.remainder(&Numeric::from(2))?.is_zero();
        Ok(if odd { result.negate() } else { result })
    }
}

/// Whole powers with up to this many digits are multiplied out.
const EXACT_POWER_DIGITS: i64 = 2 * MAX_INTEGER_DIGITS as i64;
