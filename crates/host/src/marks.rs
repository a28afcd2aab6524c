//! Marks that only the simulator sees. Without the `simulation` feature they compile to nothing.

use crate::platform::with;

/// Marks a branch that is hard to reach. The simulator lists the marks that no run reached.
#[macro_export]
macro_rules! rare {
    ($name:literal) => {
        $crate::reach($name)
    };
}

/// True when the simulator has switched on the bug of this name, to show that a checker catches
/// it. Constant false in the shipped program.
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::is_planted($name)
    };
}

/// Tells the simulator's checkers that something happened, as a name and some numbers. The shipped
/// program does not evaluate them.
#[macro_export]
macro_rules! observe {
    ($name:literal $(, $number:expr)* $(,)?) => {
        if $crate::SIMULATION {
            $crate::observe($name, &[$($number),*]);
        }
    };
}

pub const SIMULATION: bool = cfg!(feature = "simulation");

/// How many releases after this one the process plays. At -1 it has only the level of the release before,
/// and so holds a new cluster there. Constant zero in the shipped program.
#[inline(always)]
pub fn releases_ahead() -> i32 {
    if SIMULATION { with(|platform| platform.releases_ahead()) } else { 0 }
}

pub fn observe(name: &'static str, numbers: &[u64]) {
    with(|platform| platform.observe(name, numbers));
}

#[inline(always)]
pub fn reach(name: &'static str) {
    if SIMULATION {
        with(|platform| platform.reach(name));
    }
}

#[inline(always)]
pub fn is_planted(name: &'static str) -> bool {
    SIMULATION && with(|platform| platform.is_planted(name))
}
