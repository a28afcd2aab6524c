//! The functions of floats whose last bit differs between C libraries.
//!
//! Here they are correctly rounded, and so the same on every node. Release 0.7 took them from the C library,
//! and so does a cluster that may still have its nodes: see [`Context::uses_c_library`].

use crate::Context;

type Unary = fn(f64) -> f64;

/// Whether a function or an operator of this name is among them.
pub fn is_transcendental(name: &str) -> bool {
    let names = "exp ln log log10 ^ pow power sin cos tan cot asin acos atan atan2 sinh cosh tanh";
    names.split(' ').any(|it| it == name)
}

/// A function as the C library has it, and correctly rounded.
#[derive(Clone, Copy)]
pub(super) struct Versions<F = Unary>(pub F, pub F);

impl<F: Copy> Versions<F> {
    /// For one that is the same everywhere.
    pub fn exact(function: F) -> Self {
        Self(function, function)
    }

    pub fn of(self, cx: &dyn Context) -> F {
        if cx.uses_c_library() { self.0 } else { self.1 }
    }
}
