//! The triggers of a database, which DDL fires.

use baton_values::Oid;

use super::Enabled;

#[derive(Clone, Debug, PartialEq)]
pub struct EventTrigger {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub event: DdlEvent,
    /// The tags of the commands that fire it. With none, any does.
    pub tags: Vec<String>,
    pub function: Oid,
    pub enabled: Enabled,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DdlEvent {
    Start,
    Rewrite,
    Drop,
    End,
}

impl DdlEvent {
    pub const ALL: [Self; 4] = [Self::Start, Self::Rewrite, Self::Drop, Self::End];

    pub fn name(self) -> &'static str {
        match self {
            Self::Start => "ddl_command_start",
            Self::Rewrite => "table_rewrite",
            Self::Drop => "sql_drop",
            Self::End => "ddl_command_end",
        }
    }
}

impl EventTrigger {
    pub fn fires_on(&self, event: DdlEvent, tag: &str, is_replica: bool) -> bool {
        self.event == event
            && self.enabled.fires(is_replica)
            && (self.tags.is_empty() || self.tags.iter().any(|it| it == tag))
    }
}
