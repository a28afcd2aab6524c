//! SQL text to statements.
//!
//! Queries and DML go to sqlparser whole. Everything else is read here, word by word, into types
//! that hold only what Baton carries out. So a clause can't be accepted and then forgotten: one
//! that no reader takes is a syntax error, or `0A000` if PostgreSQL has it.

mod control;
mod copy;
mod reader;
mod role;
mod schema;
mod table;

use baton_query::parse;
use baton_values::{Result, SqlError};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

pub use control::{Command, Control, Declare, Fetch, Movement, SettingScope};
pub use copy::{Copy, CopyOption, CopySource};
use reader::Reader;
pub use reader::{Name, read_name, read_name_list};
pub use role::{Grant, GrantTarget, RoleOption};
pub use schema::{Alteration, CommentTarget, CreateIndex, CreateView, Ddl, Kind, SequenceOption};
pub use table::{
    ColumnChange, ColumnDefinition, Constraint, ConstraintKind, CreateTable, Generation, Like,
    Reference, TableChange,
};

#[derive(Debug)]
pub enum Statement {
    /// What the query crate plans: SELECT, INSERT, UPDATE, DELETE and EXPLAIN.
    Query(Box<Query>),
    Control(Control),
    Command(Box<Command>),
    Copy(Box<Copy>),
    Ddl(Box<Ddl>),
}

#[derive(Debug)]
pub struct Query {
    pub tree: ast::Statement,
    /// It may turn a relation's name into its OID or back while it runs.
    pub mentions_regclass: bool,
}

impl Query {
    /// Takes out the table of `SELECT ... INTO`, which is another spelling of `CREATE TABLE ... AS`.
    fn take_into(&mut self) -> Result<Option<Name>> {
        let ast::Statement::Query(query) = &mut self.tree else { return Ok(None) };
        let ast::SetExpr::Select(select) = &mut *query.body else { return Ok(None) };
        let Some(into) = select.into.take_if(|into| !into.temporary) else { return Ok(None) };
        let name = into.targets.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        read_name(&name).map(Some)
    }
}

/// Reads every statement of a text, leaving out empty ones.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    let mut tokens = parse::tokenize(sql)?;
    let (mut statements, mut end) = (Vec::new(), None);
    let text = std::rc::Rc::new(reader::Text { sql: sql.to_owned(), offsets: Default::default() });
    while !tokens.is_empty() {
        let start = tokens.iter().rposition(|token| token.token == Token::SemiColon);
        let last = match start {
            Some(at) => tokens.split_off(at + 1),
            None => std::mem::take(&mut tokens),
        };
        let ends_at = std::mem::replace(&mut end, tokens.pop().map(|semicolon| semicolon.span));
        if !last.is_empty() {
            statements.push(Reader::new(last, text.clone(), ends_at).and_then(statement));
        }
    }
    statements.into_iter().rev().collect()
}

fn statement(mut reader: Reader) -> Result<Statement> {
    let statement = reader.statement()?;
    reader.end()?;
    Ok(statement)
}

impl Reader {
    fn statement(&mut self) -> Result<Statement> {
        const QUERIES: [&str; 7] =
            ["SELECT", "UPDATE", "INSERT", "DELETE", "WITH", "VALUES", "EXPLAIN"];
        if QUERIES.iter().any(|word| self.at(word)) || self.at_token(&Token::LParen) {
            let mut query = self.plannable()?;
            return Ok(match query.take_into()? {
                Some(name) => Statement::Ddl(Box::new(Ddl::CreateTable(CreateTable {
                    name,
                    if_not_exists: false,
                    columns: Vec::new(),
                    likes: Vec::new(),
                    constraints: Vec::new(),
                    from_query: Some((Vec::new(), query, true)),
                }))),
                None => Statement::Query(Box::new(query)),
            });
        }
        if let Some(control) = self.control()? {
            return Ok(Statement::Control(control));
        }
        if let Some(command) = self.command()? {
            return Ok(Statement::Command(Box::new(command)));
        }
        if self.take("COPY") {
            return Ok(Statement::Copy(Box::new(self.copy()?)));
        }
        if let Some(ddl) = self.ddl()? {
            return Ok(Statement::Ddl(Box::new(ddl)));
        }
        self.refuse(&[
            "CALL",
            "CLUSTER",
            "DO",
            "IMPORT FOREIGN SCHEMA",
            "LISTEN",
            "LOAD",
            "MERGE",
            "NOTIFY",
            "REASSIGN OWNED",
            "REFRESH MATERIALIZED VIEW",
            "SECURITY LABEL",
        ])?;
        Err(self.unexpected())
    }
}

fn unsupported<T>(feature: impl std::fmt::Display) -> Result<T> {
    Err(SqlError::unsupported(feature))
}
