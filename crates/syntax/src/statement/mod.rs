//! Whole statements. Each kind is told by its first words, and has a reader of its own.

pub mod code;
mod control;
mod copy;
mod database;
mod explain;
mod option;
mod partition;
mod role;
mod schema;
mod sequence;
mod table;

use baton_values::Result;

pub use code::DeclaredType;
pub use control::{Command, Control, Declare, Fetch, Movement, SettingScope};
pub use copy::{Copy, CopyOption, CopySource};
pub use database::{DatabaseAction, DatabaseOptions};
pub use explain::Explain;
pub use option::ViewOptions;
pub use partition::{BoundSpec, Detaching, PartitionChange};
pub use role::{Disposal, Grant, GrantTarget, RoleOption};
pub use schema::{Alteration, CommentTarget, CreateIndex, CreateView, Ddl, DefaultSetting, Kind};
pub use sequence::SequenceOption;
pub use table::{
    ColumnChange, ColumnDefinition, Constraint, ConstraintKind, CreateTable, Generation, Like,
    OnCommit, Reference, TableChange, Triggers,
};

use crate::parser::Parser;
use crate::{Name, ast, lexer};

#[derive(Debug)]
pub enum Statement {
    Query(Box<Query>),
    Control(Control),
    Command(Box<Command>),
    Copy(Box<Copy>),
    Ddl(Box<Ddl>),
}

/// What the query crate plans: SELECT, INSERT, UPDATE or DELETE, with or without EXPLAIN.
#[derive(Debug)]
pub struct Query {
    pub tree: ast::Query,
    pub explain: Option<Explain>,
    /// It may turn a relation's name into its OID or back while it runs.
    pub mentions_regclass: bool,
    /// What its names stand for, if it is from a definition that has recorded that.
    pub stored: Option<Box<baton_catalog::StoredSql>>,
}

/// For a query that Baton writes itself.
impl From<ast::Query> for Query {
    fn from(tree: ast::Query) -> Self {
        Self { tree, stored: None, explain: None, mentions_regclass: false }
    }
}

/// Takes out the table of `SELECT ... INTO`, which is another spelling of `CREATE TABLE ... AS`.
fn take_into(query: &mut ast::Query) -> Option<Name> {
    match &mut query.body {
        ast::Body::Select(select) => select.into.take(),
        ast::Body::Combined(first, _) => take_into(first),
        _ => None,
    }
}

impl Parser<'_> {
    /// `keep` is given each with its tokens.
    pub(crate) fn statements<T>(
        &mut self,
        keep: impl Fn(Statement, &[lexer::Token]) -> T,
    ) -> Result<Vec<T>> {
        let mut statements = Vec::new();
        while self.peek(0).kind != lexer::Kind::End {
            if !self.take(";") {
                let (start, statement) = (self.place(), self.statement()?);
                statements.push(keep(statement, self.since(start)));
                self.expect_end()?;
            }
        }
        Ok(statements)
    }

    /// Reads a text that is no client's, and so gives its errors no position.
    pub(crate) fn whole<T>(&mut self, read: fn(&mut Self) -> Result<T>) -> Result<T> {
        let read = read(self).and_then(|found| match self.peek(0).kind {
            lexer::Kind::End => Ok(found),
            _ => Err(self.unexpected()),
        });
        read.map_err(|mut error| {
            error.position = None;
            error
        })
    }

    fn expect_end(&self) -> Result<()> {
        if self.at_end() { Ok(()) } else { Err(self.unexpected()) }
    }

    fn statement(&mut self) -> Result<Statement> {
        match self.peek(0).bare() {
            "select" | "insert" | "update" | "delete" | "merge" | "with" | "values" | "table"
            | "(" => return self.query_statement(),
            "explain" => return self.explain(),
            "call" => {
                self.skip();
                let query = self
                    .plannable(|this| Ok(ast::Body::Call(this.nested(Self::named_call)?).into()))?;
                return Ok(Statement::Query(Box::new(query)));
            }
            "copy" => return Ok(Statement::Copy(Box::new(self.copy()?))),
            _ => {}
        }
        if let Some(control) = self.control()? {
            return Ok(Statement::Control(control));
        }
        if let Some(command) = self.command()? {
            return Ok(Statement::Command(Box::new(command)));
        }

        if let Some(code) = self.code()? {
            self.expect_end()?;

            return Ok(Statement::Ddl(Box::new(Ddl::Code(code))));
        }
        if let Some(ddl) = self.ddl()? {
            return Ok(Statement::Ddl(Box::new(ddl)));
        }
        self.refuse(&[
            "CLUSTER",
            "IMPORT FOREIGN SCHEMA",
            "LOAD",
            "REFRESH MATERIALIZED VIEW",
            "SECURITY LABEL",
        ])?;
        Err(self.unexpected())
    }

    fn query_statement(&mut self) -> Result<Statement> {
        let mut query = self.plannable(Self::query_or_change)?;
        let Some(name) = take_into(&mut query.tree) else {
            return Ok(Statement::Query(Box::new(query)));
        };
        Ok(Statement::Ddl(Box::new(Ddl::CreateTable(CreateTable {
            name,
            if_not_exists: false,
            columns: Vec::new(),
            likes: Vec::new(),
            on_commit: None,
            partition_by: None,
            partition_of: None,
            constraints: Vec::new(),
            from_query: Some((Vec::new(), query, true)),
        }))))
    }

    fn plannable(&mut self, read: fn(&mut Self) -> Result<ast::Query>) -> Result<Query> {
        let (start, tree) = (self.place(), read(self)?);
        let mentions_regclass = self.since(start).iter().any(|token| token.text == "regclass");
        Ok(Query { tree, stored: None, explain: None, mentions_regclass })
    }

    /// The text of an expression that a definition is to keep.
    fn expression_text(&mut self) -> Result<String> {
        Ok(self.with_text(Self::expression)?.1)
    }

    fn columns(&mut self) -> Result<Vec<String>> {
        self.list_in_parens(Self::identifier)
    }

    /// Empty if no list comes next.
    fn optional_columns(&mut self) -> Result<Vec<String>> {
        self.optional_list(Self::identifier)
    }
}
