//! The exact sums behind a variance. Squares have twice the digits that a numeric may have.

use num_bigint::BigInt;
use num_traits::Zero;

use super::{Numeric, Rounding, divide, ten_to};
use crate::Result;

#[derive(Clone, Default)]
pub(crate) struct SquareSums {
    count: i64,
    has_special: bool,
    /// The scale of `sum`, and half that of `squares`.
    scale: i32,
    sum: BigInt,
    squares: BigInt,
}

impl SquareSums {
    pub fn add(&mut self, number: &Numeric) {
        self.count += 1;
        if !number.is_finite() {
            self.has_special = true;
            return;
        }
        self.widen(number.scale());
        match number.as_small() {
            Some((small, scale)) if i32::from(scale) == self.scale => {
                self.sum += small;
                self.squares += i128::from(small).pow(2);
            }
            _ => {
                let big = number.exact_at(self.scale);
                self.squares += &big * &big;
                self.sum += big;
            }
        }
    }

    fn widen(&mut self, scale: i32) {
        if scale > self.scale {
            let factor = ten_to(scale - self.scale);
            self.squares *= &factor * &factor;
            self.sum *= factor;
            self.scale = scale;
        }
    }

    pub fn merge(&mut self, other: &SquareSums) {
        let mut other = other.clone();
        other.widen(self.scale);
        self.widen(other.scale);
        self.count += other.count;
        self.has_special |= other.has_special;
        self.sum += other.sum;
        self.squares += other.squares;
    }

    /// The variance and the scale of its root, unless there are too few numbers.
    pub fn variance(&self, of_sample: bool) -> Result<Option<(Numeric, i32)>> {
        let freedom = self.count - i64::from(of_sample);
        if freedom <= 0 {
            return Ok(None);
        }
        let above = &self.squares * self.count - &self.sum * &self.sum;
        if self.has_special || above.is_zero() {
            return Ok(Some((if self.has_special { Numeric::NAN } else { Numeric::ZERO }, 0)));
        }
        let below = i128::from(self.count) * i128::from(freedom);
        // Only the leading digits and the scale of the dividend decide the quotient's scale.
        let rough = Numeric::from_big(above.clone(), 2 * self.scale)?;
        let scale = rough.quotient_scale(&Numeric::new(below, 0));
        let quotient =
            divide(above * ten_to(scale), ten_to(2 * self.scale) * below, Rounding::Nearest);
        Ok(Some((Numeric::from_big(quotient, scale)?, scale)))
    }
}
