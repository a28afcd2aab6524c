//! The syntax tree of expressions, queries and changes to rows.
//!
//! Names in it are folded and cut to length, and strings have lost their quotes and escapes. It has
//! no place for a clause that Baton never carries out: the parser refuses those by name.

mod expr;
mod query;

pub use expr::*;
pub use query::*;

/// Where a part of the tree was written. It plays no part in comparing trees.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub(crate) start: u32,
    pub(crate) end: u32,
}

impl Span {
    pub fn bytes(self) -> std::ops::Range<usize> {
        self.start as usize..self.end as usize
    }

    /// From the start of this one to the end of `last`.
    pub fn through(self, last: Span) -> Span {
        Span { start: self.start, end: last.end }
    }
}

impl PartialEq for Span {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
