//! Pattern matching: LIKE, SIMILAR TO and regular expressions.

mod dissect;
pub mod like;
pub mod regex;
mod search;
mod translate;
