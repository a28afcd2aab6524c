//! The statements about extensions, and `CREATE LANGUAGE`, which is an older way to install one.

use baton_values::{Extension, Result};

use crate::parser::Parser;

#[derive(Debug)]
pub enum ExtensionCommand {
    Create { name: String, if_not_exists: bool, schema: Option<String>, version: Option<String> },
    Alter(String, ExtensionChange),
    Drop { names: Vec<String>, if_exists: bool, cascade: bool },
}

#[derive(Debug)]
pub enum ExtensionChange {
    /// To this version, or else the newest.
    Update(Option<String>),
    SetSchema(String),
    Comment(Option<String>),
}

impl ExtensionCommand {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE EXTENSION",
            Self::Alter(_, ExtensionChange::Comment(_)) => "COMMENT",
            Self::Alter(..) => "ALTER EXTENSION",
            Self::Drop { .. } => "DROP EXTENSION",
        }
    }
}

impl Parser<'_> {
    /// Takes nothing unless one of these statements comes next.
    pub(super) fn extension_command(&mut self) -> Result<Option<ExtensionCommand>> {
        let noun = self.peek(if self.at("CREATE OR REPLACE") { 3 } else { 1 }).bare();
        let names_language = matches!(noun, "trusted" | "procedural" | "language");
        Ok(Some(if names_language && self.take("CREATE") {
            self.create_language()?
        } else if self.take("CREATE EXTENSION") {
            self.create_extension()?
        } else if let Some(name) = self.after("ALTER EXTENSION", Self::identifier)? {
            ExtensionCommand::Alter(name, self.extension_change()?)
        } else if let Some(name) = self.after("COMMENT ON EXTENSION", Self::identifier)? {
            ExtensionCommand::Alter(name, ExtensionChange::Comment(self.comment_text()?))
        } else if self.take("DROP EXTENSION") {
            let (if_exists, names) = (self.take("IF EXISTS"), self.list(Self::identifier)?);
            ExtensionCommand::Drop { names, if_exists, cascade: self.cascade() }
        } else {
            return Ok(None);
        }))
    }

    fn create_extension(&mut self) -> Result<ExtensionCommand> {
        let (if_not_exists, name) = (self.take("IF NOT EXISTS"), self.identifier()?);
        self.take("WITH");
        let (mut schema, mut version, mut cascade) = (None, None, false);
        loop {
            let is_repeated = if self.take("SCHEMA") {
                schema.replace(self.identifier()?).is_some()
            } else if self.take("VERSION") {
                version.replace(self.language()?).is_some()
            } else if self.take("CASCADE") {
                // No extension needs another.
                std::mem::replace(&mut cascade, true)
            } else {
                return Ok(ExtensionCommand::Create { name, if_not_exists, schema, version });
            };
            if is_repeated {
                return self.malformed(super::routine::REDUNDANT);
            }
        }
    }

    fn extension_change(&mut self) -> Result<ExtensionChange> {
        if self.take("UPDATE") {
            self.after("TO", Self::language).map(ExtensionChange::Update)
        } else if self.take("SET SCHEMA") {
            self.identifier().map(ExtensionChange::SetSchema)
        } else {
            self.unsupported_action("EXTENSION")
        }
    }

    fn create_language(&mut self) -> Result<ExtensionCommand> {
        let if_not_exists = self.take("OR REPLACE");
        self.take("TRUSTED");
        self.take("PROCEDURAL");
        self.expect("LANGUAGE")?;
        let name = self.language()?;
        if name != Extension::PLPGSQL {
            return self.unsupported(format_args!("CREATE LANGUAGE \"{name}\""));
        }
        self.refuse(&["HANDLER"])?;
        Ok(ExtensionCommand::Create { name, if_not_exists, schema: None, version: None })
    }
}
