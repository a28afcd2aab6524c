//! Rewrites the SQL in definitions of catalog format 1, so that it keeps its meaning.
//!
//! Version 0.1 read SQL by looser rules. It took most reserved words as names, let comparisons be
//! chained, and ranked a few operators differently. The grammar follows those rules when asked to,
//! and notes the quotes and parentheses that say the same under PostgreSQL's. Any other text comes
//! back as it was.

use std::ops::Range;

use baton_values::Result;

use crate::parser::Parser;

/// Some bytes of the text, and what takes their place.
pub(crate) type Repair = (Range<usize>, String);

pub fn expression(sql: &str) -> Result<String> {
    repaired(sql, Parser::expression)
}

pub fn query(sql: &str) -> Result<String> {
    repaired(sql, Parser::query)
}

fn repaired<'s, T>(sql: &'s str, read: fn(&mut Parser<'s>) -> Result<T>) -> Result<String> {
    let mut parser = Parser::new(sql)?;
    parser.repairs = Some(Vec::new());
    parser.whole(read)?;
    let mut repairs = parser.repairs.unwrap_or_default();
    repairs.sort_by_key(|(bytes, _)| (bytes.start, bytes.end));
    let (mut text, mut copied) = (String::new(), 0);
    for (bytes, replacement) in repairs {
        text.extend([&sql[copied..bytes.start], &replacement]);
        copied = bytes.end;
    }
    Ok(text + &sql[copied..])
}

/// Those that return a flag do nothing, and return false, unless the text is of format 1.
impl Parser<'_> {
    pub(crate) fn is_format_1(&self) -> bool {
        self.repairs.is_some()
    }

    fn surround(&mut self, bytes: Range<usize>, before: &str, after: &str) -> bool {
        let ends = [(bytes.start, before), (bytes.end, after)];
        let insertions = ends.map(|(at, text)| (at..at, text.to_owned()));
        self.repairs.as_mut().map(|repairs| repairs.extend(insertions)).is_some()
    }

    /// Puts parentheses around what has been read since the cursor was at `place`.
    pub(crate) fn enclose(&mut self, place: usize) {
        self.surround(self.span_since(place).bytes(), "(", ")");
    }

    /// Replaces this many of the next tokens, which are still to be taken.
    pub(crate) fn repair(&mut self, tokens: usize, text: &str) -> bool {
        let bytes = self.peek(0).span.through(self.peek(tokens - 1).span).bytes();
        self.repairs.as_mut().map(|repairs| repairs.push((bytes, text.to_owned()))).is_some()
    }

    /// Makes a name of the reserved word or the string that comes next.
    pub(crate) fn repair_name(&mut self) -> bool {
        self.is_format_1()
            && (self.is_label(0) || self.at_string())
            && self.repair(1, &format!("\"{}\"", self.peek(0).text.as_str().replace('"', "\"\"")))
    }

    /// `SUBSTR` took `FROM` and `FOR`, as `SUBSTRING` does.
    pub(crate) fn repair_substr(&mut self) -> bool {
        let Some(end) = self.after_parens(1).filter(|_| self.is_format_1()) else { return false };
        let inside = std::iter::successors(Some(2), |at| self.after_parens(*at).or(Some(at + 1)));
        let mut inside = inside.take_while(|at| *at < end);
        inside.any(|at| matches!(self.peek(at).bare(), "from" | "for"))
            && self.repair(1, "SUBSTRING")
    }

    /// A query in parentheses could have a `WITH` of its own after another one.
    pub(crate) fn repair_second_with(&mut self) -> bool {
        let Some(end) = self.after_parens(0).filter(|_| self.at("( WITH")) else { return false };
        let bytes = self.peek(0).span.through(self.peek(end - 1).span).bytes();
        self.surround(bytes, "SELECT * FROM ", " AS query")
    }
}
