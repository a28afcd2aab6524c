//! Where a token is in its text.

use std::ops::Range;

use sqlparser::ast::Ident;
use sqlparser::tokenizer::{Location, Span};

/// Turns lines and columns into byte offsets.
pub struct Offsets {
    /// The number of each line's first character.
    lines: Vec<usize>,
    /// The offset of each character and of the end, unless each is one byte.
    characters: Option<Vec<usize>>,
    length: usize,
}

impl Offsets {
    pub fn new(text: &str) -> Self {
        let breaks = (1..).zip(text.chars()).filter(|(_, c)| *c == '\n').map(|(next, _)| next);
        let starts = || text.char_indices().map(|(at, _)| at).chain([text.len()]).collect();
        let characters = (!text.is_ascii()).then(starts);
        Self { lines: [0].into_iter().chain(breaks).collect(), characters, length: text.len() }
    }

    /// A token that has no location is at the end.
    pub fn at(&self, Location { line, column }: Location) -> usize {
        let Some(line) = (line as usize).checked_sub(1) else { return self.length };
        let number = self.lines[line] + column as usize - 1;
        self.characters.as_ref().map_or(number, |characters| characters[number])
    }

    pub fn of(&self, span: Span) -> Range<usize> {
        self.at(span.start)..self.at(span.end)
    }

    /// From the first of some names to the last.
    pub fn of_names<'x>(&self, names: impl IntoIterator<Item = &'x Ident>) -> Range<usize> {
        self.of(Span::union_iter(names.into_iter().map(|name| name.span)))
    }
}
