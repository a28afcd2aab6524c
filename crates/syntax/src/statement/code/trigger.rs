//! `CREATE TRIGGER`.

use std::mem::discriminant;

use baton_catalog::{Deferral, Timing};
use baton_values::Result;

use crate::Name;
use crate::lexer::Kind;
use crate::parser::Parser;

#[derive(Debug)]
pub struct CreateTrigger {
    pub name: String,
    pub replace: bool,
    pub timing: Timing,
    pub events: Vec<Event>,
    pub table: Name,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub is_for_each_row: bool,
    /// What follows `REFERENCING`: each table's name, and whether it has the new rows.
    pub transition_tables: Vec<(String, bool)>,
    /// The text of the condition after `WHEN`.
    pub condition: Option<String>,
    pub function: Name,
    /// The function reads these as text, however they were written.
    pub arguments: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Insert,
    /// With no columns, of any.
    Update(Vec<String>),
    Delete,
    Truncate,
}

impl Parser<'_> {
    pub(super) fn create_trigger(&mut self, replace: bool) -> Result<CreateTrigger> {
        let is_constraint = self.take("CONSTRAINT");
        self.expect("TRIGGER")?;
        let name = self.identifier()?;
        let timings = [
            ("AFTER", Timing::After),
            ("BEFORE", Timing::Before),
            ("INSTEAD OF", Timing::InsteadOf),
        ];
        let timing = self.expect_one_of(if is_constraint { &timings[..1] } else { &timings })?;
        let events = self.trigger_events()?;
        self.expect("ON")?;
        let (table, mut deferral) = (self.name()?, None);
        let mut transition_tables = Vec::new();
        if !is_constraint && self.take("REFERENCING") {
            while transition_tables.is_empty() || self.at("OLD") || self.at("NEW") {
                transition_tables.push(self.transition_table()?);
            }
        }
        let is_for_each_row = if is_constraint {
            if self.at("FROM") {
                return self.unsupported("FROM in a constraint trigger");
            }
            let (declared, not_valid) = self.attributes()?;
            if not_valid {
                return self.unsupported("NOT VALID for a trigger");
            }
            deferral = Some(declared);
            self.expect("FOR EACH ROW").map(|()| true)?
        } else if self.take("FOR") {
            self.take("EACH");
            self.expect_one_of(&[("ROW", true), ("STATEMENT", false)])?
        } else {
            false
        };
        let condition = self.after("WHEN", |this| this.in_parens(Self::expression_text))?;
        let (function, arguments) =
            (self.executed_function()?, self.items(Self::trigger_argument)?);
        Ok(CreateTrigger {
            name,
            replace,
            timing,
            events,
            table,
            deferral,
            is_for_each_row,
            transition_tables,
            condition,
            function,
            arguments,
        })
    }

    pub(super) fn executed_function(&mut self) -> Result<Name> {
        self.expect("EXECUTE")?;
        self.expect_one_of(&[("FUNCTION", ()), ("PROCEDURE", ())])?;
        self.routine_name()
    }

    fn transition_table(&mut self) -> Result<(String, bool)> {
        let is_new = self.expect_one_of(&[("OLD", false), ("NEW", true)])?;
        if self.at("ROW") {
            return self.unsupported("naming a row after REFERENCING");
        }
        self.expect("TABLE")?;
        self.take("AS");
        Ok((self.identifier()?, is_new))
    }

    fn trigger_events(&mut self) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        loop {
            let event = match self.take("UPDATE") {
                true => Event::Update(self.list_after("OF", Self::identifier)?),
                false => self.expect_one_of(&[
                    ("INSERT", Event::Insert),
                    ("DELETE", Event::Delete),
                    ("TRUNCATE", Event::Truncate),
                ])?,
            };
            if events.iter().any(|other| discriminant(other) == discriminant(&event)) {
                return self.malformed("duplicate trigger events specified");
            }
            events.push(event);
            if !self.take("OR") {
                return Ok(events);
            }
        }
    }

    fn trigger_argument(&mut self) -> Result<String> {
        match self.peek(0).kind {
            Kind::String => self.string(),
            // PostgreSQL keeps an integer's value, and any other number's spelling.
            Kind::Number => match self.unsigned() {
                Ok(integer) => Ok(integer.to_string()),
                Err(_) => self.number(),
            },
            _ => self.word(),
        }
    }
}
