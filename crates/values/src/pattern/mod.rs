//! Pattern matching: LIKE, SIMILAR TO and regular expressions.

pub mod like;
pub mod regex;
mod translate;
