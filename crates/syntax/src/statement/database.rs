//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON DATABASE`.

use baton_values::Result;

use super::Ddl;
use super::option::UtilityOption;
use crate::parser::Parser;

#[derive(Debug)]
pub enum DatabaseAction {
    Create(DatabaseOptions),
    Alter(DatabaseOptions),
    Rename(String),
    Comment(Option<String>),
    /// With `force`, it ends the database's sessions.
    Drop {
        if_exists: bool,
        force: bool,
    },
}

/// Each `None` leaves the default, or what there is.
#[derive(Debug, Default)]
pub struct DatabaseOptions {
    pub owner: Option<String>,
    pub is_template: Option<bool>,
    pub allows_connections: Option<bool>,
    pub connection_limit: Option<i32>,
    pub tablespace: Option<String>,
    /// This and the rest are only for a new database.
    pub template: Option<String>,
    pub encoding: Option<String>,
    pub collate: Option<String>,
    pub ctype: Option<String>,
}

impl DatabaseAction {
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create(_) => "CREATE DATABASE",
            Self::Alter(_) | Self::Rename(_) => "ALTER DATABASE",
            Self::Comment(_) => "COMMENT",
            Self::Drop { .. } => "DROP DATABASE",
        }
    }
}

impl Parser<'_> {
    pub(super) fn create_database(&mut self) -> Result<Ddl> {
        Ok(Ddl::Database(self.identifier()?, DatabaseAction::Create(self.database_options(true)?)))
    }

    pub(super) fn alter_database(&mut self) -> Result<Ddl> {
        let name = self.identifier()?;
        let action = if let Some(to) = self.after("RENAME TO", Self::identifier)? {
            DatabaseAction::Rename(to)
        } else if let owner @ Some(_) = self.after("OWNER TO", Self::role)? {
            DatabaseAction::Alter(DatabaseOptions { owner, ..Default::default() })
        } else if self.take_before_name("SET TABLESPACE") {
            let tablespace = Some(self.identifier()?);
            DatabaseAction::Alter(DatabaseOptions { tablespace, ..Default::default() })
        } else if self.at("SET") || self.at("RESET") {
            return self.default_setting("ALTER DATABASE", None, Some(name));
        } else if self.take("REFRESH COLLATION VERSION") {
            // The order of bytes has no versions.
            DatabaseAction::Alter(DatabaseOptions::default())
        } else {
            DatabaseAction::Alter(self.database_options(false)?)
        };
        Ok(Ddl::Database(name, action))
    }

    pub(super) fn drop_database(&mut self) -> Result<Ddl> {
        let (if_exists, name) = (self.take("IF EXISTS"), self.identifier()?);
        let force = self.take("WITH") || self.at("(");
        if force {
            self.list_in_parens(|this| this.expect("FORCE"))?;
        }
        Ok(Ddl::Database(name, DatabaseAction::Drop { if_exists, force }))
    }

    pub(super) fn comment_on_database(&mut self) -> Result<Ddl> {
        Ok(Ddl::Database(self.identifier()?, DatabaseAction::Comment(self.comment_text()?)))
    }

    fn database_options(&mut self, is_new: bool) -> Result<DatabaseOptions> {
        self.take("WITH");
        let (mut options, mut locale, mut seen) = (DatabaseOptions::default(), None, Vec::new());
        while !self.at_end() {
            let name = if self.take("CONNECTION LIMIT") {
                "connection_limit".to_owned()
            } else {
                self.word()?
            };
            if seen.contains(&name) {
                return self.malformed("conflicting or redundant options");
            }
            self.take("=");
            let value = (!self.take("DEFAULT")).then(|| self.value()).transpose()?;
            let option = UtilityOption { name, value: value.clone() };
            let flag = || option.value.as_ref().map(|_| option.flag()).transpose();
            let is_among = |known: &[&str]| {
                value.as_ref().is_none_or(|it| known.contains(&&*it.to_lowercase()))
            };
            match (option.name.as_str(), is_new) {
                ("is_template", _) => options.is_template = flag()?,
                ("allow_connections", _) => options.allows_connections = flag()?,
                ("connection_limit", _) => match value.map(|it| it.parse()).transpose() {
                    Ok(limit) => options.connection_limit = limit,
                    Err(_) => return self.malformed("connection_limit requires an integer value"),
                },
                ("tablespace", _) => options.tablespace = value,
                ("owner", true) => options.owner = value,
                ("template", true) => options.template = value,
                ("encoding", true) => options.encoding = value,
                ("locale", true) => locale = value,
                ("lc_collate", true) => options.collate = value,
                ("lc_ctype", true) => options.ctype = value,
                // It says only how PostgreSQL copies files.
                ("strategy", true) if is_among(&["wal_log", "file_copy"]) => {}
                ("locale_provider", true) if is_among(&["libc"]) => {}
                (
                    name @ ("strategy" | "locale_provider" | "icu_locale" | "icu_rules"
                    | "builtin_locale" | "collation_version" | "oid"),
                    true,
                ) => {
                    return self
                        .unsupported(format_args!("this {} of a database", name.to_uppercase()));
                }
                (name, _) => {
                    return self.malformed(format_args!("option \"{name}\" not recognized"));
                }
            }
            seen.push(option.name);
        }
        options.collate = options.collate.or(locale.clone());
        options.ctype = options.ctype.or(locale);
        Ok(options)
    }
}
