//! `COPY`, in today's syntax and in the older one that psql's `\copy` still sends.

use baton_values::Result;
use sqlparser::tokenizer::Token;

use super::{Name, Query, Reader, unsupported};

#[derive(Debug)]
pub struct Copy {
    pub source: CopySource,
    pub from_client: bool,
    pub options: Vec<CopyOption>,
    pub condition: Option<sqlparser::ast::Expr>,
}

#[derive(Debug)]
pub enum CopySource {
    /// No columns means all.
    Table {
        name: Name,
        columns: Vec<String>,
    },
    Query(Box<Query>),
}

/// An option as today's syntax names it.
#[derive(Debug)]
pub struct CopyOption {
    pub name: String,
    pub value: Option<String>,
    /// With `*`, there is neither a value nor a column.
    pub columns: Vec<String>,
}

impl Reader {
    pub(super) fn copy(&mut self) -> Result<Copy> {
        let mut options = Vec::new();
        if self.take("BINARY") {
            options.push(option("format", Some("binary".into()), Vec::new()));
        }
        let source = match self.at_token(&Token::LParen) {
            true => CopySource::Query(Box::new(self.in_parens(Self::plannable)?)),
            false => CopySource::Table { name: self.name()?, columns: self.optional_columns()? },
        };
        let from_client = matches!(source, CopySource::Table { .. }) && self.take("FROM");
        if !from_client {
            self.expect("TO")?;
        }
        if self.at("PROGRAM") || self.optional_string().is_some() {
            return unsupported("COPY with a file or a program on the server (use psql's \\copy)");
        }
        if !self.take("STDIN") {
            self.expect("STDOUT")?;
        }
        self.take("WITH");
        if self.at_token(&Token::LParen) {
            options.extend(self.in_parens(|this| this.list(Self::copy_option))?);
        }
        while !self.at_end() && !self.at("WHERE") {
            options.push(self.old_copy_option()?);
        }
        let condition = if from_client { self.after("WHERE", Self::expression)? } else { None };
        Ok(Copy { source, from_client, options, condition })
    }

    fn copy_option(&mut self) -> Result<CopyOption> {
        let name = self.word()?;
        let columns = self.optional_columns()?;
        self.take_token(&Token::Mul);
        let has_value = !matches!(self.peek(0), Token::Comma | Token::RParen);
        Ok(option(&name, has_value.then(|| self.value()).transpose()?, columns))
    }

    fn old_copy_option(&mut self) -> Result<CopyOption> {
        let forced = self.choose(&[
            ("FORCE QUOTE", "force_quote"),
            ("FORCE NOT NULL", "force_not_null"),
            ("FORCE NULL", "force_null"),
        ]);
        if let Some(name) = forced {
            let all = self.take_token(&Token::Mul);
            return Ok(option(name, None, if all { vec![] } else { self.list(Self::identifier)? }));
        }
        if let Some(format) = ["binary", "csv"].into_iter().find(|format| self.take(format)) {
            return Ok(option("format", Some(format.into()), Vec::new()));
        }
        if let Some(flag) = ["header", "freeze"].into_iter().find(|flag| self.take(flag)) {
            return Ok(option(flag, None, Vec::new()));
        }
        let names = ["delimiter", "null", "quote", "escape", "encoding"];
        let name =
            names.into_iter().find(|name| self.take(name)).ok_or_else(|| self.unexpected())?;
        self.take("AS");
        Ok(option(name, Some(self.string()?), Vec::new()))
    }
}

fn option(name: &str, value: Option<String>, columns: Vec<String>) -> CopyOption {
    CopyOption { name: name.to_owned(), value, columns }
}
