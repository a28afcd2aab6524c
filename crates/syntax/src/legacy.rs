//! Rewrites the SQL in definitions of catalog format 1, so that it keeps its meaning.
//!
//! Version 0.1 read SQL by looser rules. It took most reserved words as names, let comparisons be
//! chained, and ranked a few operators differently. One pass respells what a few tokens can tell.
//! In a second, the grammar follows the old rules, and notes the quotes and parentheses that say
//! the same under PostgreSQL's. Any other text comes back as it was.

use std::ops::Range;

use baton_values::{KeywordClass, Result};

use crate::lexer::Kind;
use crate::parser::Parser;

/// Some bytes of the text, and what takes their place.
pub(crate) type Repair = (Range<usize>, String);

pub fn expression(sql: &str) -> Result<String> {
    repaired(&repaired(sql, respell)?, |parser| parser.expression().map(drop))
}

pub fn query(sql: &str) -> Result<String> {
    repaired(&repaired(sql, respell)?, |parser| parser.query().map(drop))
}

fn repaired<'s>(sql: &'s str, read: fn(&mut Parser<'s>) -> Result<()>) -> Result<String> {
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

fn respell(parser: &mut Parser<'_>) -> Result<()> {
    // For each open parenthesis, whether it holds the items of a row.
    let (mut in_row, mut follows_function) = (Vec::new(), false);
    while parser.peek(0).kind != Kind::End {
        match parser.peek(0).bare() {
            "(" => in_row.push(!follows_function && !parser.at_query_in_parens()),
            ")" => _ = in_row.pop(),
            _ => {}
        }
        follows_function = parser.is_function_name(0);
        for _ in 0..respell_next(parser, in_row.last() == Some(&true)) {
            parser.skip();
        }
    }
    Ok(())
}

/// Returns how many tokens it has dealt with.
fn respell_next(parser: &mut Parser<'_>, in_row: bool) -> usize {
    const SPECIAL: [&str; 5] = ["coalesce", "nullif", "greatest", "least", "row"];
    const TYPES: [&str; 5] = ["interval", "numeric", "time", "timestamp", "varchar"];
    let last = (0..).step_by(2).find(|at| !parser.is_ahead(at + 1, ".")).unwrap_or(0);
    let (kind, name) = (parser.peek(0).kind, parser.peek(last).text.to_string());
    let is_called = parser.is_ahead(last + 1, "(");
    if !parser.is_label(0) {
        // The star of `(record).*` was kept as a field's name.
        if parser.at(") .") && parser.peek(2).text == "*" {
            parser.repair(3, ").*");
        }
        return 1;
    }
    if is_called && SPECIAL.contains(&&*name) && (last > 0 || kind == Kind::QuotedName) {
        parser.repair(last + 1, &name);
    } else if last > 0 && in_row && parser.is_ahead(last, "*") {
        // In a row, `table.*` was one field.
        parser.surround(
            parser.peek(0).span.through(parser.peek(last).span).bytes(),
            "COALESCE(",
            ")",
        );
    } else if last > 0 && kind == Kind::Word(KeywordClass::Reserved)
        || is_called
            && TYPES.contains(&parser.peek(0).bare())
            && parser.peek(2).kind != Kind::Number
    {
        parser.repair_name();
    } else if parser.at_keyword_function() && parser.is_ahead(1, "( )") {
        parser.repair(3, &name);
    } else if parser.at("SUBSTR")
        && let Some(end) = parser.after_parens(1)
    {
        let inside = std::iter::successors(Some(2), |at| parser.after_parens(*at).or(Some(at + 1)));
        if inside
            .take_while(|at| *at < end)
            .any(|at| matches!(parser.peek(at).bare(), "from" | "for"))
        {
            parser.repair(1, "SUBSTRING");
        }
    }
    last + 1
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
    fn repair(&mut self, tokens: usize, text: &str) -> bool {
        let bytes = self.peek(0).span.through(self.peek(tokens - 1).span).bytes();
        self.repairs.as_mut().map(|repairs| repairs.push((bytes, text.to_owned()))).is_some()
    }

    /// Makes a name of the reserved word or the string that comes next.
    pub(crate) fn repair_name(&mut self) -> bool {
        self.is_format_1()
            && (self.is_label(0) || self.at_string())
            && self.repair(1, &format!("\"{}\"", self.peek(0).text.as_str().replace('"', "\"\"")))
    }

    /// `OPERATOR(...)` and `~~` took all of `b || c` as their right operand. So did `~`, after a
    /// word that the old parser knew, such as `status`. Any word is taken for one of those, since
    /// the other reading, `(a ~ b) || c`, is of no use.
    pub(crate) fn at_operator_that_was_looser(&self) -> bool {
        self.is_format_1()
            && match self.peek(0).bare().trim_start_matches('!') {
                "operator" | "~~" | "~~*" => true,
                "~" | "~*" => self.since(0).last().is_some_and(|before| {
                    before.kind != Kind::QuotedName && !matches!(before.bare(), ")" | "]")
                }),
                _ => false,
            }
    }

    /// Takes away the parenthesis at `place` and the one that comes next, which stood around an
    /// item of `FROM` and its alias.
    pub(crate) fn repair_parentheses(&mut self, place: usize) -> bool {
        let open = self.since(place)[0].span.bytes();
        self.repairs.iter_mut().for_each(|repairs| repairs.push((open.clone(), String::new())));
        self.repair(1, "")
    }

    /// A query in parentheses could have a `WITH` of its own after another one.
    pub(crate) fn repair_second_with(&mut self) -> bool {
        let Some(end) = self.after_parens(0).filter(|_| self.at("( WITH")) else { return false };
        let bytes = self.peek(0).span.through(self.peek(end - 1).span).bytes();
        self.surround(bytes, "SELECT * FROM ", " AS query")
    }
}
