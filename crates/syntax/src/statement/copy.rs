//! `COPY`, in today's syntax and in the older one that psql's `\copy` still sends.

use baton_values::Result;

use super::Query;
use crate::Name;
use crate::ast::Expr;
use crate::parser::Parser;

#[derive(Debug)]
pub struct Copy {
    pub source: CopySource,
    pub from_client: bool,
    pub options: Vec<CopyOption>,
    pub condition: Option<Expr>,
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

impl Parser<'_> {
    pub(super) fn copy(&mut self) -> Result<Copy> {
        self.expect("COPY")?;
        let mut options = Vec::new();
        if self.take("BINARY") {
            options.push(option("format", Some("binary".into()), Vec::new()));
        }
        let source = match self.at("(") {
            true => CopySource::Query(Box::new(self.in_parens(Self::copied_query)?)),
            false => CopySource::Table { name: self.name()?, columns: self.optional_columns()? },
        };
        let from_client = matches!(source, CopySource::Table { .. }) && self.take("FROM");
        if !from_client {
            self.expect("TO")?;
        }
        if self.at("PROGRAM") || self.at_string() {
            return self
                .unsupported("COPY with a file or a program on the server (use psql's \\copy)");
        }
        if !self.take("STDIN") {
            self.expect("STDOUT")?;
        }
        if self.take("DELIMITERS") || self.take("USING DELIMITERS") {
            options.push(option("delimiter", Some(self.string()?), Vec::new()));
        }
        self.take("WITH");
        if self.at("(") {
            options.extend(self.list_in_parens(Self::copy_option)?);
        } else {
            while !self.at_end() && !self.at("WHERE") {
                options.push(self.old_copy_option()?);
            }
        }
        let condition = if from_client { self.after("WHERE", Self::expression)? } else { None };
        Ok(Copy { source, from_client, options, condition })
    }

    fn copied_query(&mut self) -> Result<Query> {
        let mut query = self.plannable(Self::query_or_change)?;
        match super::take_into(&mut query.tree) {
            Some(_) => self.unsupported("COPY (SELECT ... INTO)"),
            None => Ok(query),
        }
    }

    fn copy_option(&mut self) -> Result<CopyOption> {
        let (name, columns) = (self.word()?, self.optional_list(Self::value)?);
        let has_value = columns.is_empty() && !self.take("*");
        Ok(option(&name, if has_value { self.optional_value()? } else { None }, columns))
    }

    fn old_copy_option(&mut self) -> Result<CopyOption> {
        let forced = self.choose(&[
            ("FORCE QUOTE", "force_quote"),
            ("FORCE NOT NULL", "force_not_null"),
            ("FORCE NULL", "force_null"),
        ]);
        if let Some(name) = forced {
            let all = self.take("*");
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
