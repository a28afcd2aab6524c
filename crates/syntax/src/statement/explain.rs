//! `EXPLAIN` and its options.

use baton_values::{Result, SqlError, sql_error};

use super::option::UtilityOption;
use super::{Query, Statement, take_into};
use crate::parser::Parser;

#[derive(Clone, Copy, Debug)]
pub struct Explain {
    pub analyze: bool,
    pub costs: bool,
    pub timing: bool,
    pub summary: bool,
    pub verbose: bool,
    pub json: bool,
}

impl Explain {
    fn set(&mut self, option: &UtilityOption) -> Result<()> {
        match (option.name.as_str(), option.value.as_deref()) {
            ("analyze", _) => self.analyze = option.flag()?,
            ("timing", _) => self.timing = option.flag()?,
            ("summary", _) => self.summary = option.flag()?,
            ("verbose", _) => self.verbose = option.flag()?,
            ("costs", _) => self.costs = option.flag()?,
            ("buffers" | "settings" | "wal", _) => _ = option.flag()?,
            ("format", Some(format @ ("text" | "json"))) => self.json = format == "json",
            ("format", Some(format @ ("xml" | "yaml"))) => {
                return Err(SqlError::unsupported(format_args!("EXPLAIN in format {format}")));
            }
            ("format", Some(other)) => {
                let message = format_args!("unrecognized EXPLAIN format \"{other}\"");
                return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
            }
            _ => return Err(option.unrecognized("EXPLAIN")),
        }
        Ok(())
    }
}

impl Parser<'_> {
    pub(super) fn explain(&mut self) -> Result<Statement> {
        self.expect("EXPLAIN")?;
        let mut explain = Explain {
            analyze: false,
            costs: true,
            timing: true,
            summary: true,
            verbose: false,
            json: false,
        };
        if self.at("(") && !self.at_query_in_parens() {
            self.utility_options()?.iter().try_for_each(|option| explain.set(option))?;
        } else {
            explain.analyze = self.take("ANALYZE") || self.take("ANALYSE");
            explain.verbose = self.take("VERBOSE");
        }
        if self.take("EXECUTE") {
            return Ok(Statement::Command(Box::new(self.execute(Some(explain))?)));
        }
        if let verb @ ("create" | "declare" | "refresh") = self.peek(0).bare() {
            return self.unsupported(format_args!("EXPLAIN {}", verb.to_uppercase()));
        }
        let mut query = self.plannable(Self::query_or_change)?;
        match take_into(&mut query.tree) {
            Some(_) => self.unsupported("EXPLAIN SELECT ... INTO"),
            None => Ok(Statement::Query(Box::new(Query { explain: Some(explain), ..query }))),
        }
    }
}
