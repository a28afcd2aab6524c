//! The statements about publications.

use baton_catalog::Actions;
use baton_values::{Result, sql_error};

use crate::Name;
use crate::parser::Parser;
use crate::statement::option::boolean_option;

#[derive(Debug)]
pub enum PublicationCommand {
    /// With no list, it has all tables.
    Create {
        name: String,
        tables: Option<Vec<Name>>,
        actions: Option<Actions>,
    },
    Alter(String, PublicationChange),
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

#[derive(Debug)]
pub enum PublicationChange {
    AddTables(Vec<Name>),
    SetTables(Vec<Name>),
    DropTables(Vec<Name>),
    SetActions(Option<Actions>),
    Rename(String),
    SetOwner(String),
    Comment(Option<String>),
}

impl PublicationCommand {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE PUBLICATION",
            Self::Alter(_, PublicationChange::Comment(_)) => "COMMENT",
            Self::Alter(..) => "ALTER PUBLICATION",
            Self::Drop { .. } => "DROP PUBLICATION",
        }
    }
}

fn actions(list: &str) -> Result<Actions> {
    const MAX_BYTES: usize = 1024;
    if list.len() > MAX_BYTES {
        let message = format!("publication option \"publish\" may have at most {MAX_BYTES} bytes");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    let words = list.split(',').map(str::trim).filter(|_| !list.trim().is_empty());
    let action = |word: &str| {
        Actions::from_name(&word.to_ascii_uppercase()).ok_or_else(|| {
            sql_error!(
                SYNTAX_ERROR,
                "unrecognized value for publication option \"publish\": \"{word}\""
            )
        })
    };
    words.map(action).collect()
}

impl Parser<'_> {
    /// Takes nothing unless one of these statements comes next.
    pub(super) fn publication_command(&mut self) -> Result<Option<PublicationCommand>> {
        Ok(Some(if let Some(name) = self.after("CREATE PUBLICATION", Self::identifier)? {
            let tables = match self.take("FOR ALL TABLES") {
                true => None,
                false => Some(self.after("FOR", Self::published_tables)?.unwrap_or_default()),
            };
            let actions = self.after("WITH", Self::publication_options)?.flatten();
            PublicationCommand::Create { name, tables, actions }
        } else if let Some(name) = self.after("ALTER PUBLICATION", Self::identifier)? {
            PublicationCommand::Alter(name, self.publication_change()?)
        } else if let Some(name) = self.after("COMMENT ON PUBLICATION", Self::identifier)? {
            PublicationCommand::Alter(name, PublicationChange::Comment(self.comment_text()?))
        } else if self.take("DROP PUBLICATION") {
            let (if_exists, names) = (self.take("IF EXISTS"), self.list(Self::identifier)?);
            // Nothing can depend on one.
            self.cascade();
            PublicationCommand::Drop { names, if_exists }
        } else {
            return Ok(None);
        }))
    }

    fn publication_change(&mut self) -> Result<PublicationChange> {
        if self.take("RENAME TO") {
            self.identifier().map(PublicationChange::Rename)
        } else if self.take("OWNER TO") {
            self.role().map(PublicationChange::SetOwner)
        } else if self.take("ADD") {
            self.published_tables().map(PublicationChange::AddTables)
        } else if self.take("DROP") {
            self.published_tables().map(PublicationChange::DropTables)
        } else {
            self.expect("SET")?;
            match self.at("(") {
                true => self.publication_options().map(PublicationChange::SetActions),
                false => self.published_tables().map(PublicationChange::SetTables),
            }
        }
    }

    fn published_tables(&mut self) -> Result<Vec<Name>> {
        let mut is_first = true;
        self.list(|this| {
            if this.at("TABLES IN SCHEMA") {
                return this.unsupported("publishing the tables in a schema");
            } else if !this.take("TABLE") && is_first {
                return Err(this.unexpected());
            }
            is_first = false;
            match this.table_name()? {
                _ if this.at("(") => this.unsupported("a publication's list of columns"),
                _ if this.at("WHERE") => this.unsupported("a publication's filter of rows"),
                name => Ok(name),
            }
        })
    }

    /// Returns the value of `publish`.
    fn publication_options(&mut self) -> Result<Option<Actions>> {
        let one = |this: &mut Self| Ok((this.label()?, this.after("=", Self::value)?));
        let mut published = None;
        for (name, value) in self.list_in_parens(one)? {
            match (&*name, value) {
                ("publish", _) if published.is_some() => {
                    return self.malformed("conflicting or redundant options");
                }
                ("publish", Some(list)) => published = Some(actions(&list)?),
                ("publish", None) => return self.malformed("publish requires a parameter"),
                ("publish_via_partition_root", value) => {
                    if value.map_or(Ok(true), |it| boolean_option(&name, &it))? {
                        return self.unsupported("publish_via_partition_root");
                    }
                }
                _ => {
                    return self
                        .malformed(format!("unrecognized publication parameter: \"{name}\""));
                }
            }
        }
        Ok(published)
    }
}
