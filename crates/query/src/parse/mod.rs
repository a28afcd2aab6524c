//! SQL text to sqlparser's tree, within stated limits.
//!
//! Text is checked against the limits before it costs much memory or stack. Then the few
//! PostgreSQL forms that sqlparser rejects are respelled as tokens that it accepts.

mod limits;
mod offsets;
mod respell;

use baton_values::{Result, SqlError, SqlState};
use sqlparser::ast::{Expr, Ident, ObjectName, ObjectNamePart, Query, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

pub use offsets::Offsets;
pub(crate) use respell::{ALL_FIELDS, EXPRESSION_QUOTE, WEAKER_LOCK};

/// PostgreSQL cuts identifiers to this many bytes.
const MAX_NAME_BYTES: usize = 63;

/// Splits text into tokens, without white space or comments.
pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    limits::check_text(sql)?;
    let mut tokens = Vec::with_capacity(sql.len().min(1024) / 2);
    Tokenizer::new(&PostgreSqlDialect {}, sql)
        .tokenize_with_location_into_buf(&mut tokens)
        .map_err(|error| syntax_error(error.into()))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    limits::check_tokens(&tokens)?;
    Ok(tokens)
}

/// A parser over one statement's tokens from [`tokenize`].
pub fn parser(tokens: Vec<TokenWithSpan>) -> Result<Parser<'static>> {
    Ok(Parser::new(&PostgreSqlDialect {})
        .with_recursion_limit(limits::MAX_NESTING)
        .with_tokens_with_locations(respell::respell(tokens)?))
}

/// Parses the tokens of exactly one statement.
pub fn statement(tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    whole(tokens, Parser::parse_statement)
}

/// Parses one expression, such as a stored default.
pub fn expression(sql: &str) -> Result<Expr> {
    whole(tokenize(sql)?, Parser::parse_expr)
}

/// Parses one query, such as a view's definition.
pub fn query(sql: &str) -> Result<Box<Query>> {
    whole(tokenize(sql)?, Parser::parse_query)
}

/// Text without the white space and comments around it.
pub fn trim(sql: &str) -> Result<&str> {
    let (tokens, offsets) = (tokenize(sql)?, Offsets::new(sql));
    let ends = tokens.first().zip(tokens.last());
    Ok(ends.map_or("", |(first, last)| &sql[offsets.of(first.span.union(&last.span))]))
}

/// An expression's text without the parentheses around all of it, and its tree.
pub(crate) fn bare_expression(mut sql: &str) -> Result<(&str, Expr)> {
    loop {
        match expression(sql)? {
            Expr::Nested(_) => sql = trim(&sql[1..sql.len() - 1])?,
            tree => return Ok((sql, tree)),
        }
    }
}

/// Where the first token of some text is.
pub(crate) fn first_token(sql: &str) -> Result<std::ops::Range<usize>> {
    Ok(tokenize(sql)?.first().map_or(0..0, |first| Offsets::new(sql).of(first.span)))
}

fn whole<T>(
    tokens: Vec<TokenWithSpan>,
    parse: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
) -> Result<T> {
    let mut parser = parser(tokens)?;
    let parsed = parse(&mut parser).map_err(syntax_error)?;
    while parser.consume_token(&Token::SemiColon) {}
    match &parser.peek_token_ref().token {
        Token::EOF => Ok(parsed),
        extra => Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            format!("syntax error at or near \"{extra}\""),
        )),
    }
}

/// Gives one of sqlparser's errors its SQLSTATE.
pub fn syntax_error(error: ParserError) -> SqlError {
    match error {
        ParserError::TokenizerError(cause) | ParserError::ParserError(cause) => {
            SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error: {cause}"))
        }
        ParserError::RecursionLimitExceeded => too_deep(),
    }
}

pub(crate) fn too_deep() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is nested too deeply")
}

/// The name that an identifier stands for: folded to lower case unless quoted, and cut to length.
pub fn name(ident: &Ident) -> String {
    let text = &ident.value[..ident.value.floor_char_boundary(MAX_NAME_BYTES)];
    if ident.quote_style.is_some() { text.to_owned() } else { text.to_ascii_lowercase() }
}

/// The dotted parts of a name.
pub fn name_parts(object: &ObjectName) -> Result<Vec<String>> {
    let part = |part: &ObjectNamePart| match part {
        ObjectNamePart::Identifier(ident) => Ok(name(ident)),
        ObjectNamePart::Function(_) => Err(SqlError::unsupported("a computed name")),
    };
    object.0.iter().map(part).collect()
}
