//! A cursor over one statement's tokens, with the pieces that many statements share.

use std::fmt;

use std::rc::Rc;

use baton_query::parse;
use baton_values::{Result, SqlError, sql_error};
use sqlparser::ast::{self, DataType, Expr};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{Query, unsupported};
use crate::DATABASE;

/// Words that PostgreSQL takes as a name only in quotes.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast check \
    collate column constraint create current_catalog current_date current_role current_time \
    current_timestamp current_user default deferrable desc distinct do else end except false fetch \
    for foreign from grant group having in initially intersect into lateral leading limit localtime \
    localtimestamp not null offset on only or order placing primary references returning select \
    session_user some symmetric table then to trailing true union unique user using variadic when \
    where window with";

/// The name of an object in a schema.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub schema: Option<String>,
    pub name: String,
}

impl Name {
    pub fn qualifier(&self) -> Option<&str> {
        self.schema.as_deref()
    }

    pub fn from_parts(mut parts: Vec<String>) -> Result<Self> {
        let whole = parts.join(".");
        let name = parts.pop().expect("a name has a part");
        let schema = parts.pop();
        match &parts[..] {
            [] => Ok(Self { schema, name }),
            [database] if database == DATABASE => Ok(Self { schema, name }),
            [_] => unsupported(format_args!("the cross-database reference \"{whole}\"")),
            _ => Err(sql_error!(SYNTAX_ERROR, "improper qualified name: {whole}")),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.schema {
            Some(schema) => write!(f, "{schema}.{}", self.name),
            None => f.write_str(&self.name),
        }
    }
}

/// Reads a name from a string, as `regclass` and `nextval` do.
pub fn read_name(text: &str) -> Result<Name> {
    let parts = read_name_list(text, '.').filter(|parts| !parts.is_empty());
    Name::from_parts(parts.ok_or_else(|| sql_error!(INVALID_NAME, "invalid name syntax"))?)
}

/// Splits a string into identifiers, which are folded to lower case unless they are in quotes.
pub fn read_name_list(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        let mut name = String::new();
        if !rest.starts_with('"') {
            let end = rest.find(|c: char| c == separator || c.is_whitespace());
            let (word, after) = rest.split_at(end.unwrap_or(rest.len()));
            (name, rest) =
                (Some(word).filter(|word| !word.is_empty())?.to_ascii_lowercase(), after);
        }
        let mut pieces = Vec::new();
        while let Some(quoted) = rest.strip_prefix('"') {
            let (piece, after) = quoted.split_once('"')?;
            pieces.push(piece);
            rest = after;
        }
        names.push(name + &pieces.join("\""));
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest =
                Some(rest.strip_prefix(separator)?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}

/// The text that some statements are read from.
pub(super) struct Text {
    pub sql: String,
    pub offsets: std::cell::OnceCell<parse::Offsets>,
}

/// A `phrase` is one or more keywords, separated by spaces.
pub(super) struct Reader {
    parser: Parser<'static>,
    text: Rc<Text>,
    /// The semicolon after the statement, if there is one.
    end: Option<sqlparser::tokenizer::Span>,
    mentions_regclass: bool,
}

impl Reader {
    pub fn new(
        tokens: Vec<TokenWithSpan>,
        text: Rc<Text>,
        end: Option<sqlparser::tokenizer::Span>,
    ) -> Result<Self> {
        let mentions_regclass = tokens.iter().any(|token| {
            matches!(&token.token, Token::Word(word) if word.value.eq_ignore_ascii_case("regclass"))
        });
        Ok(Self { parser: parse::parser(tokens)?, text, end, mentions_regclass })
    }

    pub fn peek(&self, ahead: usize) -> &Token {
        &self.parser.peek_nth_token_ref(ahead).token
    }

    pub fn skip(&mut self) {
        self.parser.advance_token();
    }

    pub fn at(&self, phrase: &str) -> bool {
        phrase.split(' ').enumerate().all(|(ahead, wanted)| {
            matches!(self.peek(ahead), Token::Word(word)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted))
        })
    }

    pub fn take(&mut self, phrase: &str) -> bool {
        let found = self.at(phrase);
        if found {
            phrase.split(' ').for_each(|_| self.skip());
        }
        found
    }

    /// Takes the first of the phrases that comes next, and gives what it stands for.
    pub fn choose<T: Clone>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(phrase, _)| self.take(phrase)).map(|(_, meaning)| meaning.clone())
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        phrase
            .split(' ')
            .try_for_each(|word| self.take(word).then_some(()).ok_or_else(|| self.unexpected()))
    }

    /// Fails with `0A000` if one of the phrases comes next.
    pub fn refuse(&self, phrases: &[&str]) -> Result<()> {
        phrases.iter().find(|phrase| self.at(phrase)).map_or(Ok(()), unsupported)
    }

    pub fn at_token(&self, token: &Token) -> bool {
        self.peek(0) == token
    }

    pub fn at_end(&self) -> bool {
        self.at_token(&Token::EOF)
    }

    pub fn take_token(&mut self, token: &Token) -> bool {
        self.parser.consume_token(token)
    }

    pub fn expect_token(&mut self, token: &Token) -> Result<()> {
        self.take_token(token).then_some(()).ok_or_else(|| self.unexpected())
    }

    pub fn end(&mut self) -> Result<()> {
        self.expect_token(&Token::EOF)
    }

    pub fn unexpected(&self) -> SqlError {
        match self.peek(0) {
            Token::EOF => sql_error!(SYNTAX_ERROR, "syntax error at end of input"),
            token => sql_error!(SYNTAX_ERROR, "syntax error at or near \"{token}\""),
        }
    }

    /// Any word, reserved or not.
    pub fn word(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek(0) else { return Err(self.unexpected()) };
        let name = parse::name(&word.to_ident(sqlparser::tokenizer::Span::empty()));
        self.skip();
        Ok(name)
    }

    pub fn at_identifier(&self) -> bool {
        matches!(self.peek(0), Token::Word(_)) && !RESERVED.split(' ').any(|word| self.at(word))
    }

    pub fn identifier(&mut self) -> Result<String> {
        if self.at_identifier() { self.word() } else { Err(self.unexpected()) }
    }

    pub fn dotted(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.identifier()?];
        while self.take_token(&Token::Period) {
            parts.push(self.word()?);
        }
        Ok(parts)
    }

    pub fn name(&mut self) -> Result<Name> {
        Name::from_parts(self.dotted()?)
    }

    /// `ONLY` and `*` mean nothing without inheritance.
    pub fn table_name(&mut self) -> Result<Name> {
        self.take("ONLY");
        let name = self.name()?;
        self.take_token(&Token::Mul);
        Ok(name)
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take_token(&Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn in_parens<T>(&mut self, inside: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect_token(&Token::LParen)?;
        let inside = inside(self)?;
        self.expect_token(&Token::RParen)?;
        Ok(inside)
    }

    /// A list in parentheses, which may be empty.
    pub fn items<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.in_parens(
            |this| if this.at_token(&Token::RParen) { Ok(vec![]) } else { this.list(item) },
        )
    }

    pub fn columns(&mut self) -> Result<Vec<String>> {
        self.in_parens(|this| this.list(Self::identifier))
    }

    /// Empty if no list comes next.
    pub fn optional_columns(&mut self) -> Result<Vec<String>> {
        if self.at_token(&Token::LParen) { self.columns() } else { Ok(Vec::new()) }
    }

    /// Reads what `phrase` introduces, if it comes next.
    pub fn after<T>(
        &mut self,
        phrase: &str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        self.take(phrase).then(|| read(self)).transpose()
    }

    pub fn optional_string(&mut self) -> Option<String> {
        let text = match self.peek(0) {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
            Token::DollarQuotedString(text) => text.value.clone(),
            _ => return None,
        };
        self.skip();
        Some(text)
    }

    pub fn string(&mut self) -> Result<String> {
        self.optional_string().ok_or_else(|| self.unexpected())
    }

    pub fn at_number(&self) -> bool {
        matches!(self.peek(0), Token::Number(..) | Token::Minus | Token::Plus)
    }

    pub fn number(&mut self) -> Result<String> {
        let sign = if self.take_token(&Token::Minus) { "-" } else { "" };
        self.take_token(&Token::Plus);
        let Token::Number(digits, _) = self.peek(0) else { return Err(self.unexpected()) };
        let number = format!("{sign}{digits}");
        self.skip();
        Ok(number)
    }

    pub fn integer(&mut self) -> Result<i64> {
        let text = self.number()?;
        Ok(baton_values::parse_text(&baton_values::NoSession, baton_values::Type::Int8, &text)?
            .as_int())
    }

    /// The value of a setting or an option: a word, a string or a number.
    pub fn value(&mut self) -> Result<String> {
        match self.optional_string() {
            Some(text) => Ok(text),
            None if self.at_number() => self.number(),
            None => self.word(),
        }
    }

    /// `CASCADE` or `RESTRICT`.
    pub fn cascade(&mut self) -> bool {
        self.choose(&[("CASCADE", true), ("RESTRICT", false)]).unwrap_or(false)
    }

    /// `(name [= value], ...)`: tuning that changes no result and has no counterpart here.
    pub fn storage_parameters(&mut self) -> Result<()> {
        let one = |this: &mut Self| {
            let name = this.dotted()?.join(".");
            if this.take_token(&Token::Eq) {
                this.value()?;
            }
            let tunes =
                ["fillfactor", "deduplicate_items", "parallel_workers", "autovacuum_", "toast"];
            match tunes.iter().any(|known| name.starts_with(known)) {
                true => Ok(()),
                false => unsupported(format_args!("the parameter \"{name}\"")),
            }
        };
        self.in_parens(|this| this.list(one)).map(drop)
    }

    /// `COLLATE`, of which only the names of the one collation are taken.
    pub fn collation(&mut self) -> Result<bool> {
        let Some(mut name) = self.after("COLLATE", Self::word)? else { return Ok(false) };
        if self.take_token(&Token::Period) {
            name = self.word()?;
        }
        match &*name {
            "C" | "POSIX" | "default" | "ucs_basic" => Ok(true),
            _ => unsupported(format_args!("the collation \"{name}\"")),
        }
    }

    /// What `read` takes, with its text.
    pub fn with_text<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, String)> {
        let text = self.text.clone();
        let offsets = text.offsets.get_or_init(|| parse::Offsets::new(&text.sql));
        let here = |this: &Self| match (this.parser.peek_token_ref(), this.end) {
            (next, Some(end)) if next.token == Token::EOF => offsets.at(end.start),
            (next, _) => offsets.at(next.span.start),
        };
        let start = here(self);
        let found = read(self)?;
        Ok((found, parse::trim(&self.text.sql[start..here(self)])?.to_owned()))
    }

    /// The text of an expression that a definition is to keep.
    pub fn expression_text(&mut self) -> Result<String> {
        Ok(self.with_text(Self::expression)?.1)
    }

    pub fn restricted_expression_text(&mut self) -> Result<String> {
        Ok(self.with_text(Self::restricted_expression)?.1)
    }

    pub fn expression(&mut self) -> Result<Expr> {
        self.parser.parse_expr().map_err(parse::syntax_error)
    }

    /// An expression that a column's constraints may follow, such as `NOT NULL`.
    fn restricted_expression(&mut self) -> Result<Expr> {
        let mut expression = self.parser.parse_subexpr(u8::MAX).map_err(parse::syntax_error)?;
        while !matches!(self.peek(0), Token::Word(_)) || self.at("AT TIME ZONE") {
            let precedence = self.parser.get_next_precedence().map_err(parse::syntax_error)?;
            if precedence == 0 {
                break;
            }
            expression =
                self.parser.parse_infix(expression, precedence).map_err(parse::syntax_error)?;
        }
        Ok(expression)
    }

    pub fn data_type(&mut self) -> Result<DataType> {
        self.parser.parse_data_type().map_err(parse::syntax_error)
    }

    pub fn plannable(&mut self) -> Result<Query> {
        let tree = self.parser.parse_statement().map_err(parse::syntax_error)?;
        Ok(Query { tree, mentions_regclass: self.mentions_regclass })
    }

    /// A query that returns rows, inside another statement.
    pub fn query(&mut self) -> Result<Query> {
        let tree = ast::Statement::Query(self.parser.parse_query().map_err(parse::syntax_error)?);
        Ok(Query { tree, mentions_regclass: self.mentions_regclass })
    }
}
