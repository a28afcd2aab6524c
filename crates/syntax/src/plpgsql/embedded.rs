//! The SQL inside a body, and the variables that take its results.
//!
//! As in PostgreSQL, a piece of SQL ends at the first of some words that stands outside all
//! parentheses, whatever SQL's own grammar would make of that word.

use baton_values::{Result, SqlState, Text};

use super::{CursorArgument, Destination, Reader, Source, Sql, Variable};
use crate::lexer::Kind;

/// No variable can have one of these names without quotes.
const RESERVED: &str = "all begin by case declare else end execute for foreach from if in into loop \
    not null or strict then to using when while";

impl Reader<'_> {
    pub(super) fn at_name(&self) -> bool {
        let token = self.parser.peek(0);
        token.kind == Kind::Parameter
            || self.parser.is_label(0) && !RESERVED.split(' ').any(|word| word == token.bare())
    }

    /// The name of a variable or a label. That of a routine's first argument may be `$1`.
    pub(super) fn name(&mut self) -> Result<Text> {
        match self.parser.peek(0).kind {
            Kind::Parameter => Ok(format!("${}", self.parser.text()).into()),
            _ if self.at_name() => Ok(self.parser.text()),
            _ => Err(self.parser.unexpected()),
        }
    }

    pub(super) fn variable(&mut self) -> Result<Variable> {
        let mut parts = vec![self.name()?];
        while self.parser.take(".") {
            parts.push(self.parser.label()?);
        }
        Ok(parts)
    }

    /// Items with `separator` between them.
    pub(super) fn separated<T>(
        &mut self,
        separator: &str,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.parser.take(separator) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub(super) fn variables(&mut self) -> Result<Vec<Variable>> {
        self.separated(",", Self::variable)
    }

    /// What follows `INTO`.
    pub(super) fn destination(&mut self) -> Result<Destination> {
        Ok(Destination { is_strict: self.parser.take("STRICT"), variables: self.variables()? })
    }

    /// How far ahead the first of `ends` is, or else the end of the step.
    pub(super) fn distance_to(&self, ends: &[&str]) -> usize {
        let (mut ahead, mut depth) = (0, 0_usize);
        while !self.parser.is_end(ahead) {
            match self.parser.peek(ahead).bare() {
                word if depth == 0 && ends.contains(&word) => break,
                "(" | "[" => depth += 1,
                ")" | "]" => depth = depth.saturating_sub(1),
                _ => {}
            }
            ahead += 1;
        }
        ahead
    }

    /// Takes the text before the first of `ends`, and puts `prefix` before it.
    fn sql(&mut self, prefix: &str, ends: &[&str]) -> Result<Sql> {
        let (count, start) = (self.distance_to(ends), self.parser.peek(0).span.bytes().start);
        if count == 0 {
            return Err(self.parser.unexpected());
        }
        let ((), text) = self.parser.with_text(|parser| {
            (0..count).for_each(|_| parser.skip());
            Ok(())
        })?;
        self.checked(prefix, start, &text)
    }

    /// Checks the syntax of `text`, which began at byte `start` of the body.
    fn checked(&self, prefix: &str, start: usize, text: &str) -> Result<Sql> {
        let sql = format!("{prefix}{text}");
        match crate::parse(&sql) {
            Err(mut error) if error.state != SqlState::FEATURE_NOT_SUPPORTED => {
                let before = self.parser.source()[..start].chars().count();
                error.position =
                    error.position.map(|at| before + at.saturating_sub(prefix.len()).max(1));
                Err(error)
            }
            _ => Ok(Sql(sql)),
        }
    }

    pub(super) fn expression(&mut self, ends: &[&str]) -> Result<Sql> {
        self.sql("SELECT ", ends)
    }

    /// An expression, and the one `end` that follows it.
    pub(super) fn expression_before(&mut self, end: &str) -> Result<Sql> {
        let sql = self.expression(&[end])?;
        self.parser.expect(end).map(|()| sql)
    }

    /// The expression after `phrase`, if that comes next.
    pub(super) fn expression_after(&mut self, phrase: &str, ends: &[&str]) -> Result<Option<Sql>> {
        self.parser.take(phrase).then(|| self.expression(ends)).transpose()
    }

    pub(super) fn query(&mut self, ends: &[&str]) -> Result<Sql> {
        self.sql("", ends)
    }

    /// A query or an `EXECUTE`, before `end`.
    pub(super) fn source(&mut self, end: &str) -> Result<Source> {
        if !self.parser.take("EXECUTE") {
            return self.query(&[end]).map(Source::Static);
        }
        let command = self.expression(&["using", end])?;
        Ok(Source::Dynamic { command, using: self.using(end)? })
    }

    pub(super) fn using(&mut self, end: &str) -> Result<Vec<Sql>> {
        match self.parser.take("USING") {
            true => self.separated(",", |this| this.expression(&[",", end])),
            false => Ok(Vec::new()),
        }
    }

    /// Empty if no list comes next.
    pub(super) fn cursor_arguments(&mut self) -> Result<Vec<CursorArgument>> {
        if !self.parser.take("(") {
            return Ok(Vec::new());
        }
        let arguments = self.separated(",", |this| {
            let name = this.parser.is_ahead(1, ":=").then(|| this.name()).transpose()?;
            this.parser.take(":=");
            Ok((name, this.expression(&[",", ")"])?))
        })?;
        self.parser.expect(")").map(|()| arguments)
    }

    /// Any statement of SQL. An `INTO` may stand anywhere in it, and is blanked out, so that the
    /// positions of errors stay right.
    pub(super) fn statement(&mut self) -> Result<(Sql, Option<Destination>)> {
        let (first, mut into) = (self.parser.place(), None);
        let is_import = self.parser.at("IMPORT");
        let defines_routine = ["FUNCTION", "PROCEDURE"].iter().any(|kind| {
            self.parser.at("CREATE")
                && [1, 3].iter().any(|&ahead| self.parser.is_ahead(ahead, kind))
        });
        // A rule's actions and a routine's `BEGIN ATOMIC` have semicolons of their own.
        let mut depth = 0_usize;
        while self.parser.peek(0).kind != Kind::End && (depth > 0 || !self.parser.at(";")) {
            match self.parser.peek(0).bare() {
                "insert" | "merge" if self.parser.is_ahead(1, "INTO") => self.parser.skip(),
                "into" if into.is_some() => {
                    return self.parser.malformed("INTO specified more than once");
                }
                "into" if !is_import => {
                    let start = self.parser.place();
                    self.parser.skip();
                    into = Some((self.destination()?, self.parser.span_since(start).bytes()));
                    continue;
                }
                "(" => depth += 1,
                "begin" | "case" if defines_routine => depth += 1,
                ")" => depth = depth.saturating_sub(1),
                "end" if defines_routine => depth = depth.saturating_sub(1),
                _ => {}
            }
            self.parser.skip();
        }
        let whole = self.parser.span_since(first).bytes();
        let mut text = self.parser.source()[whole.clone()].to_owned();
        if let Some((_, clause)) = &into {
            let clause = clause.start - whole.start..clause.end - whole.start;
            let blanks = " ".repeat(text[clause.clone()].chars().count());
            text.replace_range(clause, &blanks);
        }
        Ok((self.checked("", whole.start, &text)?, into.map(|(destination, _)| destination)))
    }
}
