//! A cursor over a text's tokens, with the pieces of grammar that everything else shares.
//!
//! A *phrase* is one or more keywords, operators or symbols, separated by spaces: `"GROUP BY"`,
//! `"WITH ("`. The parser looks ahead as far as it must, and never goes back.

use std::fmt::Display;

use baton_values::{KeywordClass, Result, SqlError, Text};

use crate::Name;
use crate::ast::Span;
use crate::legacy::Repair;
use crate::lexer::{self, Kind, Token};
use crate::limits::{MAX_DEPTH, too_deep};

pub(crate) struct Parser<'s> {
    sql: &'s str,
    tokens: Vec<Token>,
    /// The place of the next token. It never passes the last, which is [`Kind::End`].
    at: usize,
    /// Present only while text of catalog format 1 is read. See [`crate::legacy`].
    pub repairs: Option<Vec<Repair>>,
    /// The level in the tree of what is being read, and the lowest level that it has reached.
    depth: usize,
    deepest: usize,
    pub queries: usize,
    /// See [`crate::placed_expression`].
    pub places_operands: bool,
    /// No parenthesis that opens before this place, and is still to be read, holds just a query.
    pub no_query_before: usize,
    /// See [`Name::from_parts`].
    pub database: Option<&'s str>,
}

impl<'s> Parser<'s> {
    pub fn new(sql: &'s str) -> Result<Self> {
        let tokens = lexer::tokenize(sql)?;
        Ok(Self {
            sql,
            tokens,
            at: 0,
            repairs: None,
            places_operands: false,
            depth: 0,
            deepest: 0,
            queries: 0,
            no_query_before: 0,
            database: None,
        })
    }

    #[inline]
    pub fn peek(&self, ahead: usize) -> &Token {
        &self.tokens[(self.at + ahead).min(self.tokens.len() - 1)]
    }

    pub fn source(&self) -> &'s str {
        self.sql
    }

    /// How far ahead the token is that follows the dotted name which begins `ahead`.
    pub fn after_dotted(&self, mut ahead: usize) -> usize {
        while self.is_ahead(ahead + 1, ".") {
            ahead += 2;
        }
        ahead + 1
    }

    pub fn place(&self) -> usize {
        self.at
    }

    /// The tokens that have been read since the cursor was at `place`.
    pub fn since(&self, place: usize) -> &[Token] {
        &self.tokens[place..self.at]
    }

    /// Where those tokens are, of which there must be one at least.
    pub fn span_since(&self, place: usize) -> Span {
        self.tokens[place].span.through(self.tokens[self.at - 1].span)
    }

    /// What `read` takes, with its span.
    pub fn with_span<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Span)> {
        let start = self.place();
        Ok((read(self)?, self.span_since(start)))
    }

    /// What `read` takes, with its text.
    pub fn with_text<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, String)> {
        let (start, found) = (self.at, read(self)?);
        Ok((found, self.sql[self.span_since(start).bytes()].to_owned()))
    }

    /// How far ahead the token is that follows the parentheses which open `ahead`.
    pub fn after_parens(&self, ahead: usize) -> Option<usize> {
        (self.peek(ahead).after as usize).checked_sub(self.at).filter(|after| *after > ahead)
    }

    #[inline]
    pub fn skip(&mut self) {
        self.at = (self.at + 1).min(self.tokens.len() - 1);
    }

    /// Takes the next token, whatever it is.
    pub fn text(&mut self) -> Text {
        let text = self.peek(0).text.clone();
        self.skip();
        text
    }

    /// How many tokens the phrase has, if it comes `ahead`.
    #[inline]
    fn matching(&self, ahead: usize, phrase: &str) -> Option<usize> {
        let (mut rest, mut count) = (phrase.as_bytes(), 0);
        loop {
            let text = self.peek(ahead + count).bare().as_bytes();
            if *text.first()? != rest[0].to_ascii_lowercase() {
                return None;
            }
            let (first, after) = rest.split_at_checked(text.len())?;
            count += 1;
            match after {
                _ if !first.eq_ignore_ascii_case(text) => return None,
                [] => return Some(count),
                [b' ', after @ ..] => rest = after,
                _ => return None,
            }
        }
    }

    #[inline]
    pub fn is_ahead(&self, ahead: usize, phrase: &str) -> bool {
        self.matching(ahead, phrase).is_some()
    }

    #[inline]
    pub fn at(&self, phrase: &str) -> bool {
        self.is_ahead(0, phrase)
    }

    #[inline]
    pub fn take(&mut self, phrase: &str) -> bool {
        self.matching(0, phrase).inspect(|count| self.at += count).is_some()
    }

    /// Takes a phrase whose last word could also be a name, if a name follows it.
    pub fn take_before_name(&mut self, phrase: &str) -> bool {
        self.matching(0, phrase).is_some_and(|count| self.is_ident(count)) && self.take(phrase)
    }

    /// Takes the first of the phrases that comes next, and gives what it stands for.
    pub fn choose<T: Clone>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(phrase, _)| self.take(phrase)).map(|(_, meaning)| meaning.clone())
    }

    pub fn expect_one_of<T: Clone>(&mut self, choices: &[(&str, T)]) -> Result<T> {
        self.choose(choices).ok_or_else(|| self.unexpected())
    }

    #[inline]
    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.take(phrase) {
            return Ok(());
        }
        phrase.split(' ').all(|word| self.take(word));
        Err(self.unexpected())
    }

    /// Fails with `0A000` if one of the phrases comes next.
    pub fn refuse(&self, phrases: &[&str]) -> Result<()> {
        let found = phrases.iter().find(|phrase| self.at(phrase));
        found.map_or(Ok(()), |phrase| self.unsupported(phrase.trim_end_matches(" (")))
    }

    /// Whether the statement ends `ahead`.
    pub fn is_end(&self, ahead: usize) -> bool {
        self.peek(ahead).kind == Kind::End || self.is_ahead(ahead, ";")
    }

    pub fn at_end(&self) -> bool {
        self.is_end(0)
    }

    #[cold]
    pub fn unexpected(&self) -> SqlError {
        let bytes = self.peek(0).span.bytes();
        lexer::error_near(self.sql, bytes.start, bytes.end, "syntax error")
    }

    /// Gives an error the position of the next token.
    #[cold]
    pub fn here(&self, error: SqlError) -> SqlError {
        lexer::placed(error, self.sql, self.peek(0).span.bytes().start)
    }

    pub fn unsupported<T>(&self, feature: impl Display) -> Result<T> {
        Err(self.here(SqlError::unsupported(feature)))
    }

    /// A `42601` that says more than which token was not expected.
    pub fn malformed<T>(&self, message: impl Display) -> Result<T> {
        Err(self.here(baton_values::sql_error!(SYNTAX_ERROR, "{message}")))
    }

    /// Reads a part of the tree that is one level further down. Every recursion passes through here.
    #[inline]
    pub fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let beside = std::mem::replace(&mut self.deepest, self.depth);
        self.depth += 1;
        self.push_down()?;
        let part = stacker::maybe_grow(128 << 10, 2 << 20, || read(self));
        self.depth -= 1;
        self.deepest = self.deepest.max(beside);
        part
    }

    /// Notes that what has been read of the current part is about to get a parent.
    pub fn push_down(&mut self) -> Result<()> {
        self.deepest += 1;
        if self.deepest > MAX_DEPTH { Err(too_deep()) } else { Ok(()) }
    }

    /// Whether the name of a column or a table can stand `ahead`.
    pub fn is_ident(&self, ahead: usize) -> bool {
        use KeywordClass::{ColumnName, Unreserved};
        matches!(self.peek(ahead).kind, Kind::QuotedName | Kind::Word(Unreserved | ColumnName))
    }

    /// Whether the name of a function or a type can stand `ahead`, without a schema.
    pub fn is_function_name(&self, ahead: usize) -> bool {
        use KeywordClass::{FunctionName, Unreserved};
        matches!(self.peek(ahead).kind, Kind::QuotedName | Kind::Word(Unreserved | FunctionName))
    }

    /// Whether a word or a quoted name stands `ahead`.
    pub fn is_label(&self, ahead: usize) -> bool {
        matches!(self.peek(ahead).kind, Kind::QuotedName | Kind::Word(_))
    }

    /// The name of a column or a table.
    pub fn ident(&mut self) -> Result<Text> {
        if self.is_ident(0) || self.repair_name() {
            Ok(self.text())
        } else {
            Err(self.unexpected())
        }
    }

    /// A name where even a reserved word can be one, as after `AS` or a dot.
    pub fn label(&mut self) -> Result<Text> {
        if self.is_label(0) || self.repair_name() {
            Ok(self.text())
        } else {
            Err(self.unexpected())
        }
    }

    /// Any name or word, apart from the fully reserved ones.
    pub fn unreserved(&mut self) -> Result<String> {
        match self.is_ident(0) || self.is_function_name(0) {
            true => self.word(),
            false => Err(self.unexpected()),
        }
    }

    pub fn identifier(&mut self) -> Result<String> {
        self.ident().map(|name| name.as_str().to_owned())
    }

    pub fn word(&mut self) -> Result<String> {
        self.label().map(|name| name.as_str().to_owned())
    }

    pub fn dotted(&mut self) -> Result<Vec<Text>> {
        let mut parts = vec![self.ident()?];
        while self.take(".") {
            parts.push(self.label()?);
        }
        Ok(parts)
    }

    pub fn name(&mut self) -> Result<Name> {
        let parts = self.dotted()?;
        self.name_of(&parts)
    }

    pub fn name_of(&self, parts: &[impl AsRef<str>]) -> Result<Name> {
        Name::from_parts(self.database, parts)
    }

    pub fn table_name(&mut self) -> Result<Name> {
        if self.take("ONLY") {
            let name = if self.at("(") { self.in_parens(Self::name) } else { self.name() }?;
            return Ok(Name { only: true, ..name });
        }
        let name = self.name()?;
        self.take("*");
        Ok(name)
    }

    pub fn at_string(&self) -> bool {
        self.peek(0).kind == Kind::String
    }

    pub fn string(&mut self) -> Result<String> {
        if self.at_string() { Ok(self.text().as_str().to_owned()) } else { Err(self.unexpected()) }
    }

    /// An integer without a sign, which fits in 32 bits.
    pub fn unsigned(&mut self) -> Result<i32> {
        let number = self.peek(0).text.parse().ok().filter(|_| self.peek(0).kind == Kind::Number);
        number.inspect(|_| self.skip()).ok_or_else(|| self.unexpected())
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        loop {
            items.push(item(self)?);
            if !self.take(",") {
                return Ok(items);
            }
        }
    }

    pub fn in_parens<T>(&mut self, inside: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let inside = inside(self)?;
        self.expect(")")?;
        Ok(inside)
    }

    pub fn list_in_parens<T>(
        &mut self,
        item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.in_parens(|this| this.list(item))
    }

    /// A list in parentheses, which may be empty.
    pub fn items<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.take("( )") { Ok(Vec::new()) } else { self.list_in_parens(item) }
    }

    /// A list in parentheses, which is empty if none comes next.
    pub fn optional_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.at("(") { self.list_in_parens(item) } else { Ok(Vec::new()) }
    }

    /// Reads what `phrase` introduces, if it comes next.
    #[inline]
    pub fn after<T>(
        &mut self,
        phrase: &str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        self.take(phrase).then(|| read(self)).transpose()
    }

    /// The list that `phrase` introduces, which is empty if the phrase doesn't come next.
    #[inline]
    pub fn list_after<T>(
        &mut self,
        phrase: &str,
        item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        if self.take(phrase) { self.list(item) } else { Ok(Vec::new()) }
    }
}
