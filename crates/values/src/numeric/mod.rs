//! Exact decimals: a coefficient and a scale, as `coefficient / 10^scale`.
//!
//! A coefficient that fits `i64` is always held inline, so sums of money never allocate.
//! Rounding is half away from zero, and each operation picks the scale that PostgreSQL does.

mod digits;
mod transcendental;
mod variance;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

pub(crate) use self::transcendental::{check_logarithm, check_power, negative_root};
pub(crate) use self::variance::SquareSums;
use crate::error::division_by_zero;
use crate::{Result, SqlError, sql_error};

const MAX_SCALE: i32 = 16383;
const MAX_INTEGER_DIGITS: i32 = 131_072;
/// Inexact results keep at least this many digits, and at most `MAX_INEXACT_SCALE` decimals.
const SIGNIFICANT_DIGITS: i32 = 16;
const MAX_INEXACT_SCALE: i32 = 1000;

#[derive(Clone, Debug)]
pub struct Numeric(Repr);

#[derive(Clone, Debug)]
enum Repr {
    NegativeInfinity,
    Small(i64, u16),
    Big(Arc<BigInt>, u16),
    Infinity,
    NaN,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

fn overflow() -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

/// Those of a multiplication, a division or a change of base with a number of so many bits.
fn steps_for(bits: u64) -> usize {
    let words = (bits / 64) as usize;
    8 + words + words * words / 16
}

fn spend_on(bits: u64) {
    crate::meter::spend(steps_for(bits));
}

fn ten_to(exponent: i32) -> BigInt {
    spend_on(3 * u64::from(exponent.unsigned_abs()));
    BigInt::from(10).pow(u32::try_from(exponent).expect("the exponent is not negative"))
}

fn divide<T: Signed + Clone + PartialOrd>(dividend: T, divisor: T, rounding: Rounding) -> T {
    let quotient = dividend.clone() / divisor.clone();
    let remainder = dividend - quotient.clone() * divisor.clone();
    let away = remainder.signum() * divisor.signum();
    let step = match rounding {
        Rounding::Nearest => remainder.abs() >= divisor.abs() - remainder.abs(),
        Rounding::TowardZero => false,
        Rounding::Down => away.is_negative(),
        Rounding::Up => away.is_positive(),
    };
    if step { quotient + away } else { quotient }
}

impl Numeric {
    pub const ZERO: Numeric = Numeric(Repr::Small(0, 0));
    pub const ONE: Numeric = Numeric(Repr::Small(1, 0));
    pub const NAN: Numeric = Numeric(Repr::NaN);
    pub const INFINITY: Numeric = Numeric(Repr::Infinity);
    pub const NEGATIVE_INFINITY: Numeric = Numeric(Repr::NegativeInfinity);

    /// `coefficient / 10^scale`.
    #[inline]
    pub fn new(coefficient: i128, scale: u16) -> Numeric {
        assert!(i32::from(scale) <= MAX_SCALE, "scale {scale} is too large");
        match i64::try_from(coefficient) {
            Ok(small) => Numeric(Repr::Small(small, scale)),
            Err(_) => Numeric(Repr::Big(Arc::new(coefficient.into()), scale)),
        }
    }

    /// Takes any scale, negative included, and checks the limits.
    fn from_big(coefficient: BigInt, scale: i32) -> Result<Numeric> {
        spend_on(coefficient.bits());
        if scale < 0 {
            return Numeric::from_big(coefficient * ten_to(-scale), 0);
        }
        if scale > MAX_SCALE {
            let rounded = divide(coefficient, ten_to(scale - MAX_SCALE), Rounding::Nearest);
            return Numeric::from_big(rounded, MAX_SCALE);
        }
        if let Some(small) = coefficient.to_i64() {
            return Ok(Numeric(Repr::Small(small, scale as u16)));
        }
        // A decimal digit takes more than three bits, so most numbers skip the exact test.
        let limit = MAX_INTEGER_DIGITS + scale;
        if coefficient.bits() > 3 * limit as u64 && coefficient.abs() >= ten_to(limit) {
            return Err(overflow());
        }
        Ok(Numeric(Repr::Big(Arc::new(coefficient), scale as u16)))
    }

    fn infinity(sign: i32) -> Numeric {
        match sign.signum() {
            1 => Numeric::INFINITY,
            -1 => Numeric::NEGATIVE_INFINITY,
            _ => Numeric::NAN,
        }
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Repr::Small(..) | Repr::Big(..))
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Repr::NaN)
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Repr::Small(0, _))
    }

    /// -1, 0 or 1; 0 for NaN.
    pub fn signum(&self) -> i32 {
        match &self.0 {
            Repr::Small(coefficient, _) => coefficient.signum() as i32,
            Repr::Big(coefficient, _) if coefficient.is_negative() => -1,
            Repr::NegativeInfinity => -1,
            Repr::Big(..) | Repr::Infinity => 1,
            Repr::NaN => 0,
        }
    }

    /// How many decimals are shown.
    pub fn scale(&self) -> i32 {
        match self.0 {
            Repr::Small(_, scale) | Repr::Big(_, scale) => scale.into(),
            _ => 0,
        }
    }

    pub(crate) fn heap_size(&self) -> usize {
        match &self.0 {
            Repr::Big(coefficient, _) => 48 + coefficient.bits() as usize / 8,
            _ => 0,
        }
    }

    /// What the meter counts for turning it into decimal digits.
    pub(crate) fn conversion_steps(&self) -> usize {
        match &self.0 {
            Repr::Big(coefficient, _) => steps_for(coefficient.bits()),
            _ => 0,
        }
    }

    /// The coefficient and scale, if they are inline.
    pub(crate) fn as_small(&self) -> Option<(i64, u16)> {
        match self.0 {
            Repr::Small(coefficient, scale) => Some((coefficient, scale)),
            _ => None,
        }
    }

    /// The coefficient at a scale no smaller than this number's, if that is cheap to find.
    #[inline]
    fn small_at(&self, scale: i32) -> Option<i128> {
        let (coefficient, own) = self.as_small()?;
        match scale - i32::from(own) {
            0 => Some(coefficient.into()),
            shift => 10i128.checked_pow(shift as u32)?.checked_mul(coefficient.into()),
        }
    }

    /// The coefficient of a finite number at any scale.
    fn big_at(&self, scale: i32, rounding: Rounding) -> BigInt {
        let coefficient = match &self.0 {
            Repr::Small(coefficient, _) => BigInt::from(*coefficient),
            Repr::Big(coefficient, _) => BigInt::clone(coefficient),
            _ => panic!("{self} has no coefficient"),
        };
        spend_on(coefficient.bits());
        match scale - self.scale() {
            0 => coefficient,
            shift @ 1.. => coefficient * ten_to(shift),
            shift => divide(coefficient, ten_to(-shift), rounding),
        }
    }

    fn exact_at(&self, scale: i32) -> BigInt {
        self.big_at(scale, Rounding::TowardZero)
    }

    fn coefficient(&self) -> BigInt {
        self.exact_at(self.scale())
    }

    /// Rounds or extends to `scale` decimals. A negative scale rounds before the point.
    pub(crate) fn rescale(&self, scale: i32, rounding: Rounding) -> Result<Numeric> {
        let scale = scale.clamp(-MAX_INTEGER_DIGITS - 1, MAX_SCALE);
        if !self.is_finite() || scale == self.scale() {
            return Ok(self.clone());
        }
        let quick = match self.as_small() {
            Some(_) if scale > self.scale() => self.small_at(scale),
            Some((coefficient, _)) if scale >= 0 => 10i128
                .checked_pow((self.scale() - scale) as u32)
                .map(|unit| divide(coefficient.into(), unit, rounding)),
            _ => None,
        };
        match quick {
            Some(coefficient) => Ok(Numeric::new(coefficient, scale as u16)),
            None => Numeric::from_big(self.big_at(scale, rounding), scale),
        }
    }

    pub fn round(&self, scale: i32) -> Result<Numeric> {
        self.rescale(scale, Rounding::Nearest)
    }

    /// Rounds to `numeric(precision, scale)`, and checks that the result fits.
    pub(crate) fn fit(&self, precision: i32, scale: i32) -> Result<Numeric> {
        let rounded = self.round(scale)?;
        let room = precision - scale;
        let fits = rounded.is_finite() && (rounded.is_zero() || rounded.magnitude() <= room);
        if fits || rounded.is_nan() {
            return Ok(rounded);
        }
        Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value \
             less than 10^{room}."
        )))
    }

    /// The nearest integer, if the number is finite and that fits.
    pub fn to_i128(&self) -> Option<i128> {
        match &self.round(0).ok()?.0 {
            Repr::Small(value, _) => Some((*value).into()),
            Repr::Big(value, _) => value.to_i128(),
            _ => None,
        }
    }

    pub(crate) fn is_integer(&self) -> bool {
        self.min_scale() == 0
    }

    pub fn negate(&self) -> Numeric {
        match &self.0 {
            Repr::Small(coefficient, scale) => Numeric::new(-i128::from(*coefficient), *scale),
            Repr::Big(..) => Numeric::from_big(-self.coefficient(), self.scale())
                .expect("the limits are symmetric"),
            _ => Numeric::infinity(-self.signum()),
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.signum() < 0 { self.negate() } else { self.clone() }
    }

    /// [`Self::add`] in place, which is much faster for a running total of money.
    #[inline]
    pub fn increase(&mut self, other: &Numeric) -> Result<()> {
        if let (Repr::Small(total, scale), Repr::Small(more, same)) = (&mut self.0, &other.0)
            && scale == same
            && let Some(sum) = total.checked_add(*more)
        {
            *total = sum;
        } else {
            *self = self.add(other)?;
        }
        Ok(())
    }

    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        let scale = self.scale().max(other.scale());
        if let (Some(a), Some(b)) = (self.small_at(scale), other.small_at(scale))
            && let Some(sum) = a.checked_add(b)
        {
            return Ok(Numeric::new(sum, scale as u16));
        }
        match (self.is_finite(), other.is_finite()) {
            (true, true) => Numeric::from_big(self.exact_at(scale) + other.exact_at(scale), scale),
            (true, false) => Ok(other.clone()),
            (false, true) => Ok(self.clone()),
            (false, false) if self == other => Ok(self.clone()),
            (false, false) => Ok(Numeric::NAN),
        }
    }

    pub fn subtract(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negate())
    }

    pub fn multiply(&self, other: &Numeric) -> Result<Numeric> {
        let scale = self.scale() + other.scale();
        match (self.as_small(), other.as_small()) {
            (Some((a, _)), Some((b, _))) if scale <= MAX_SCALE => {
                Ok(Numeric::new(i128::from(a) * i128::from(b), scale as u16))
            }
            _ if self.is_finite() && other.is_finite() => {
                Numeric::from_big(self.coefficient() * other.coefficient(), scale)
            }
            _ => Ok(Numeric::infinity(self.signum() * other.signum())),
        }
    }

    pub fn divide(&self, other: &Numeric) -> Result<Numeric> {
        self.divide_to(other, self.quotient_scale(other), Rounding::Nearest)
    }

    /// PostgreSQL estimates a quotient's size from the leading base-10000 digits, and clients
    /// see the scale that results.
    pub(crate) fn quotient_scale(&self, other: &Numeric) -> i32 {
        let ((weight, first), (other_weight, other_first)) = (self.leading(), other.leading());
        let weight = weight - other_weight - i32::from(first <= other_first);
        inexact_scale(4 * weight, self.scale().max(other.scale()))
    }

    pub(crate) fn divide_to(&self, by: &Numeric, scale: i32, round: Rounding) -> Result<Numeric> {
        if self.is_nan() || by.is_nan() {
            return Ok(Numeric::NAN);
        }
        if by.is_zero() {
            return Err(division_by_zero());
        }
        match (self.is_finite(), by.is_finite()) {
            (true, true) => {}
            (true, false) => return Ok(Numeric::ZERO),
            (false, true) => return Ok(Numeric::infinity(self.signum() * by.signum())),
            (false, false) => return Ok(Numeric::NAN),
        }
        let upper = (scale + by.scale()).max(self.scale());
        if let (Some(a), Some(b)) = (self.small_at(upper), by.small_at(upper - scale)) {
            return Ok(Numeric::new(divide(a, b, round), scale as u16));
        }
        Numeric::from_big(divide(self.exact_at(upper), by.exact_at(upper - scale), round), scale)
    }

    pub fn remainder(&self, by: &Numeric) -> Result<Numeric> {
        if self.is_finite() && !by.is_finite() && !by.is_nan() {
            return Ok(self.clone());
        }
        self.subtract(&self.divide_to(by, 0, Rounding::TowardZero)?.multiply(by)?)
    }

    fn rank(&self) -> u8 {
        match self.0 {
            Repr::NegativeInfinity => 0,
            Repr::Small(..) | Repr::Big(..) => 1,
            Repr::Infinity => 2,
            Repr::NaN => 3,
        }
    }
}

/// The scale of an inexact result of about `10^magnitude`, from inputs with `input_scale`.
fn inexact_scale(magnitude: i32, input_scale: i32) -> i32 {
    (SIGNIFICANT_DIGITS - magnitude).max(input_scale).min(MAX_INEXACT_SCALE)
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Numeric {
        Numeric(Repr::Small(value, 0))
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Numeric) -> Ordering {
        match (&self.0, &other.0) {
            (Repr::Small(a, scale), Repr::Small(b, same)) if scale == same || *b == 0 => a.cmp(b),
            _ => self.cmp_any(other),
        }
    }
}

impl Numeric {
    fn cmp_any(&self, other: &Numeric) -> Ordering {
        let scale = self.scale().max(other.scale());
        match (self.small_at(scale), other.small_at(scale)) {
            (Some(a), Some(b)) => a.cmp(&b),
            _ if self.is_finite() && other.is_finite() => {
                self.exact_at(scale).cmp(&other.exact_at(scale))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Numeric) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Numeric) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.rank(), self.signum(), self.magnitude()).hash(state);
        self.with_digits(|digits| digits.trim_end_matches('0').hash(state));
    }
}
