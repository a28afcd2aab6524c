//! SQL text to statements, by PostgreSQL 15's lexical rules, keyword classes and grammar.
//!
//! `lexer` makes tokens, and `parser` is a cursor over them. `grammar` reads expressions and queries
//! into the tree in [`ast`], and `statement` reads everything else. All of these types hold only
//! what Baton carries out, so a clause can't be accepted and then forgotten. One that PostgreSQL
//! has and Baton lacks fails with `0A000` and its name as soon as it is recognized, and what
//! PostgreSQL can't parse fails with `42601`. Both errors say where in the text they arose.
//! [`code`] and [`plpgsql`] read users' routines and triggers.

pub mod ast;
mod grammar;
pub mod legacy;
mod lexer;
mod limits;
mod name;
mod outline;
mod parser;
pub mod plpgsql;
mod shown;
mod statement;

use baton_values::Result;

pub use limits::too_deep;
pub use name::{Name, read_name, read_name_list};
pub use outline::{Outline, abridged};
use parser::Parser;
pub use shown::in_usual_form;
pub use statement::*;

/// Reads every statement of a text for a session of this database, leaving out empty ones.
pub fn parse_in(database: &str, sql: &str) -> Result<Vec<Statement>> {
    parser_in(database, sql)?.statements(|statement, _| statement)
}

fn parser_in<'s>(database: &'s str, sql: &'s str) -> Result<Parser<'s>> {
    let mut parser = Parser::new(sql)?;
    parser.database = Some(database);
    Ok(parser)
}

/// The same for a text that is not to be run, whose names may begin with any database's.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    Parser::new(sql)?.statements(|statement, _| statement)
}

/// Like [`parse_in`].
pub fn parse_with_outlines(database: &str, sql: &str) -> Result<(Vec<Statement>, Vec<Outline>)> {
    let outlined = |statement, tokens: &[_]| (statement, Outline::new(sql, tokens));
    Ok(parser_in(database, sql)?.statements(outlined)?.into_iter().unzip())
}

/// Reads one statement that defines or runs users' code.
pub fn code(sql: &str) -> Result<code::Code> {
    Parser::new(sql)?.whole(|this| this.code()?.ok_or_else(|| this.unexpected()))
}

/// Reads one expression, such as a stored default.
pub fn expression(sql: &str) -> Result<ast::Expr> {
    Parser::new(sql)?.whole(Parser::expression)
}

/// Like [`expression`], with each operand but the literals in an [`ast::Expr::Placed`].
pub fn placed_expression(sql: &str) -> Result<ast::Expr> {
    let mut parser = Parser::new(sql)?;
    parser.places_operands = true;
    parser.whole(Parser::expression)
}

/// Reads one query, such as a view's, or one `INSERT`, `UPDATE` or `DELETE`.
pub fn query(sql: &str) -> Result<ast::Query> {
    Parser::new(sql)?.whole(Parser::query_or_change)
}

/// Whether `sql` may call a function, or use an operator, whose name passes `test`. It need not parse.
pub fn may_call(sql: &str, test: impl Fn(&str) -> bool) -> bool {
    let is_call = |pair: &[lexer::Token]| match pair[0].kind {
        lexer::Kind::Operator => true,
        lexer::Kind::Word(_) | lexer::Kind::QuotedName => pair[1].bare() == "(",
        _ => false,
    };
    lexer::tokenize(sql)
        .map_or(true, |tokens| tokens.windows(2).any(|pair| is_call(pair) && test(&pair[0].text)))
}

/// An expression's text without the parentheses and comments around all of it.
pub fn without_parentheses(sql: &str) -> Result<&str> {
    let mut parser = Parser::new(sql)?;
    let (mut expr, mut pairs) = (&parser.whole(Parser::expression)?, 0);
    while let ast::Expr::Nested(inner) = expr {
        (expr, pairs) = (inner, pairs + 1);
    }
    let tokens = parser.since(0);
    Ok(&sql[tokens[pairs].span.through(tokens[tokens.len() - 1 - pairs].span).bytes()])
}
