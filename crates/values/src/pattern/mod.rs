//! Pattern matching: LIKE, SIMILAR TO and regular expressions.

mod alphabet;
mod dissect;
pub mod like;
pub mod regex;
mod search;
mod translate;
