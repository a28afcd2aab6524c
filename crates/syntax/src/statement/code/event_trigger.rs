//! The statements about event triggers.

use baton_catalog::{DdlEvent, Enabled};
use baton_values::Result;

use crate::Name;
use crate::parser::Parser;

#[derive(Debug)]
pub enum EventTriggerCommand {
    Create { name: String, event: DdlEvent, tags: Vec<String>, function: Name },
    Alter(String, EventTriggerChange),
    Drop { names: Vec<String>, if_exists: bool },
}

#[derive(Debug)]
pub enum EventTriggerChange {
    Switch(Enabled),
    Rename(String),
    SetOwner(String),
    Comment(Option<String>),
}

impl EventTriggerCommand {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE EVENT TRIGGER",
            Self::Alter(_, EventTriggerChange::Comment(_)) => "COMMENT",
            Self::Alter(..) => "ALTER EVENT TRIGGER",
            Self::Drop { .. } => "DROP EVENT TRIGGER",
        }
    }
}

impl Parser<'_> {
    /// Takes nothing unless one of these statements comes next.
    pub(super) fn event_trigger_command(&mut self) -> Result<Option<EventTriggerCommand>> {
        Ok(Some(if self.take("CREATE EVENT TRIGGER") {
            self.create_event_trigger()?
        } else if let Some(name) = self.after("ALTER EVENT TRIGGER", Self::identifier)? {
            EventTriggerCommand::Alter(name, self.event_trigger_change()?)
        } else if let Some(name) = self.after("COMMENT ON EVENT TRIGGER", Self::identifier)? {
            EventTriggerCommand::Alter(name, EventTriggerChange::Comment(self.comment_text()?))
        } else if self.take("DROP EVENT TRIGGER") {
            let (if_exists, names) = (self.take("IF EXISTS"), self.list(Self::identifier)?);
            // Nothing can depend on one.
            self.cascade();
            EventTriggerCommand::Drop { names, if_exists }
        } else {
            return Ok(None);
        }))
    }

    fn create_event_trigger(&mut self) -> Result<EventTriggerCommand> {
        let (name, mut tags) = (self.identifier()?, Vec::new());
        self.expect("ON")?;
        let word = self.label()?;
        let Some(event) = DdlEvent::ALL.into_iter().find(|event| word == event.name()) else {
            return self.malformed(format!("unrecognized event name \"{word}\""));
        };
        if self.take("WHEN") {
            self.expect("TAG IN")?;
            tags = self.list_in_parens(|this| Ok(this.string()?.to_ascii_uppercase()))?;
        }
        let function = self.executed_function()?;
        self.in_parens(|_| Ok(EventTriggerCommand::Create { name, event, tags, function }))
    }

    fn event_trigger_change(&mut self) -> Result<EventTriggerChange> {
        if self.take("RENAME TO") {
            return self.identifier().map(EventTriggerChange::Rename);
        } else if self.take("OWNER TO") {
            return self.role().map(EventTriggerChange::SetOwner);
        }
        let switches = [
            ("ENABLE ALWAYS", Enabled::Always),
            ("ENABLE REPLICA", Enabled::OnReplica),
            ("ENABLE", Enabled::OnOrigin),
            ("DISABLE", Enabled::Never),
        ];
        self.expect_one_of(&switches).map(EventTriggerChange::Switch)
    }
}
