//! The statements that define and run users' code: routines, triggers, policies, domains,
//! composite types and extensions.

mod event_trigger;
mod extension;
mod policy;
mod publication;
mod routine;
mod trigger;
mod types;

use baton_values::Result;

pub use baton_catalog::Timing;
pub use baton_values::Volatility;
pub use event_trigger::{EventTriggerChange, EventTriggerCommand};
pub use extension::{ExtensionChange, ExtensionCommand};
pub use policy::{PolicyAction, PolicyClauses, PolicyStatement};
pub use publication::{PublicationChange, PublicationCommand};
pub use routine::{
    Argument, ArgumentMode, Body, CreateRoutine, Returns, RoutineKind, RoutineOption, Signature,
};
pub use trigger::{CreateTrigger, Event};
pub use types::{CreateDomain, DeclaredType, DomainChange, DomainCheck, Field, FieldChange};

use super::Alteration;
use crate::Name;
use crate::parser::Parser;

#[derive(Debug)]
pub enum Code {
    CreateRoutine(CreateRoutine),
    AlterRoutine(Signature, Vec<RoutineOption>),
    CreateTrigger(CreateTrigger),
    CreateDomain(CreateDomain),
    AlterDomain(Name, DomainChange),
    CreateComposite {
        name: Name,
        fields: Vec<Field>,
    },
    /// A new name, schema or owner.
    Alter(Object, Alteration),
    DropRoutines {
        signatures: Vec<Signature>,
        if_exists: bool,
        cascade: bool,
    },
    DropTrigger {
        name: String,
        table: Name,
        if_exists: bool,
    },
    DropDomains {
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    Extension(ExtensionCommand),
    Policy(PolicyStatement),
    EventTrigger(EventTriggerCommand),
    Publication(PublicationCommand),
    Comment(Object, Option<String>),
}

#[derive(Debug)]
pub enum Object {
    Routine(Signature),
    Trigger { name: String, table: Name },
    Domain(Name),
}

impl Object {
    fn word(&self) -> &'static str {
        match self {
            Object::Routine(signature) => signature.kind.word(),
            Object::Trigger { .. } => "TRIGGER",
            Object::Domain(_) => "DOMAIN",
        }
    }
}

impl Code {
    pub fn tag(&self) -> String {
        let (verb, noun) = match self {
            Code::CreateRoutine(create) => ("CREATE", create.kind.word()),
            Code::AlterRoutine(signature, _) => ("ALTER", signature.kind.word()),
            Code::CreateTrigger(_) => ("CREATE", "TRIGGER"),
            Code::CreateDomain(_) => ("CREATE", "DOMAIN"),
            Code::AlterDomain(..) => ("ALTER", "DOMAIN"),
            Code::CreateComposite { .. } => ("CREATE", "TYPE"),
            Code::Alter(object, _) => ("ALTER", object.word()),
            Code::DropRoutines { signatures, .. } => ("DROP", signatures[0].kind.word()),
            Code::DropTrigger { .. } => ("DROP", "TRIGGER"),
            Code::DropDomains { .. } => ("DROP", "DOMAIN"),
            Code::Extension(command) => return command.tag().to_owned(),
            Code::EventTrigger(command) => return command.tag().to_owned(),
            Code::Publication(command) => return command.tag().to_owned(),
            Code::Policy(statement) => return statement.action.tag().to_owned(),
            Code::Comment(..) => return "COMMENT".to_owned(),
        };
        format!("{verb} {noun}")
    }
}

impl Parser<'_> {
    /// Takes nothing unless one of these statements comes next.
    pub(crate) fn code(&mut self) -> Result<Option<Code>> {
        if let Some(command) = self.extension_command()? {
            return Ok(Some(Code::Extension(command)));
        }
        if let Some(command) = self.event_trigger_command()? {
            return Ok(Some(Code::EventTrigger(command)));
        }
        if let Some(command) = self.publication_command()? {
            return Ok(Some(Code::Publication(command)));
        }
        if let Some(statement) = self.policy_statement()? {
            return Ok(Some(Code::Policy(statement)));
        }
        let names_object = |this: &Self, ahead| {
            let word = this.peek(ahead).bare();
            matches!(word, "function" | "procedure" | "routine" | "trigger" | "domain")
        };
        let noun = if self.at("CREATE OR REPLACE") { 3 } else { 1 };
        let read: fn(&mut Self) -> Result<Code> = match self.peek(0).bare() {
            "create" if names_object(self, noun) || self.is_ahead(noun, "CONSTRAINT TRIGGER") => {
                Self::create_code
            }
            "create" if self.at_composite() => Self::create_composite,

            "alter" if names_object(self, 1) => Self::alter_code,
            "drop" if names_object(self, 1) => Self::drop_code,
            "comment" if self.is_ahead(1, "ON") && names_object(self, 2) => Self::comment_on_code,

            _ => return Ok(None),
        };
        self.skip();
        self.nested(read).map(Some)
    }

    fn create_code(&mut self) -> Result<Code> {
        let replace = self.take("OR REPLACE");
        if !replace && self.take("DOMAIN") {
            self.create_domain().map(Code::CreateDomain)
        } else if let Some(kind) = self.choose(&RoutineKind::WORDS[..2]) {
            self.create_routine(kind, replace).map(Code::CreateRoutine)
        } else {
            self.create_trigger(replace).map(Code::CreateTrigger)
        }
    }

    /// The object that follows its kind's `word`.
    fn object(&mut self, word: &str) -> Result<Object> {
        match RoutineKind::WORDS.iter().find(|(known, _)| known.eq_ignore_ascii_case(word)) {
            Some(&(_, kind)) => self.signature(kind).map(Object::Routine),
            None if word == "domain" => self.name().map(Object::Domain),
            None => {
                let name = self.identifier()?;
                self.expect("ON")?;
                Ok(Object::Trigger { name, table: self.name()? })
            }
        }
    }

    fn alter_code(&mut self) -> Result<Code> {
        let word = self.word()?;
        let object = self.object(&word)?;
        let has_schema = !matches!(object, Object::Trigger { .. });
        let alteration = if self.take("RENAME TO") {
            Alteration::Rename(self.identifier()?)
        } else if has_schema && self.take_before_name("SET SCHEMA") {
            Alteration::SetSchema(self.identifier()?)
        } else if has_schema && self.take("OWNER TO") {
            Alteration::SetOwner(self.role()?)
        } else {
            self.refuse(&["DEPENDS ON EXTENSION", "NO DEPENDS ON EXTENSION"])?;
            return match object {
                Object::Routine(signature) => self.alter_routine(signature),
                Object::Domain(name) => Ok(Code::AlterDomain(name, self.domain_change()?)),
                Object::Trigger { .. } => Err(self.unexpected()),
            };
        };
        Ok(Code::Alter(object, alteration))
    }

    fn drop_code(&mut self) -> Result<Code> {
        let (word, if_exists) = (self.word()?, self.take("IF EXISTS"));
        Ok(match self.object(&word)? {
            Object::Trigger { name, table } => {
                // Nothing can depend on a trigger.
                self.cascade();
                Code::DropTrigger { name, table, if_exists }
            }
            Object::Routine(first) => {
                let mut signatures = self.list_after(",", |this| this.signature(first.kind))?;
                signatures.insert(0, first);
                Code::DropRoutines { signatures, if_exists, cascade: self.cascade() }
            }
            Object::Domain(first) => {
                let names = [vec![first], self.list_after(",", Self::name)?].concat();
                Code::DropDomains { names, if_exists, cascade: self.cascade() }
            }
        })
    }

    fn comment_on_code(&mut self) -> Result<Code> {
        self.expect("ON")?;
        let word = self.word()?;
        Ok(Code::Comment(self.object(&word)?, self.comment_text()?))
    }

    /// What follows `DO`.
    pub(super) fn anonymous_block(&mut self) -> Result<crate::Command> {
        let mut language = self.after("LANGUAGE", Self::language)?;
        let body = self.string()?;
        if language.is_none() {
            language = self.after("LANGUAGE", Self::language)?;
        }
        Ok(crate::Command::Do { language, body })
    }
}
