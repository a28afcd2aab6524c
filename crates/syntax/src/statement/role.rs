//! Roles, `GRANT` and `REVOKE`.

use baton_catalog::{ObjectClass, Privileges};
use baton_values::{Result, sql_error};

use super::Ddl;
use super::code::{RoutineKind, Signature};
use crate::Name;
use crate::parser::Parser;

#[derive(Clone)]
pub enum RoleOption {
    Superuser(bool),
    Login(bool),
    Inherit(bool),
    CreateDatabases(bool),
    CreateRoles(bool),
    Replication(bool),
    BypassPolicies(bool),
    Password(Option<String>),
    ValidUntil(String),
    ConnectionLimit(i64),
    InRoles(Vec<String>),
    /// `ROLE` or `ADMIN`.
    Members {
        names: Vec<String>,
        are_admins: bool,
    },
}

impl std::fmt::Debug for RoleOption {
    /// Shows nothing, because one of them is a password.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("RoleOption")
    }
}

#[derive(Debug)]
pub struct Grant {
    pub revoke: bool,
    /// `None` is `ALL`.
    pub privileges: Option<Privileges>,
    /// Those that are only on some columns. `None` is `ALL` here too.
    pub on_columns: Vec<(Option<Privileges>, Vec<String>)>,
    pub target: GrantTarget,
    pub grantees: Vec<String>,
    /// It grants the grant option or the admin option too, or revokes only that.
    pub has_option: bool,
    pub grantor: Option<String>,
    pub cascade: bool,
}

/// `REASSIGN OWNED` or `DROP OWNED`.
#[derive(Debug)]
pub enum Disposal {
    Reassign { to: String },
    Drop { cascade: bool },
}

#[derive(Debug)]
pub enum GrantTarget {
    Relations(Vec<Name>),
    AllIn {
        schemas: Vec<String>,
        sequences: bool,
    },
    Routines(Vec<Signature>),
    RoutinesIn {
        schemas: Vec<String>,
        kind: RoutineKind,
    },
    Schemas(Vec<String>),
    Roles(Vec<String>),
    /// What these roles will create, in these schemas or else in any.
    Future {
        creators: Vec<String>,
        schemas: Vec<String>,
        class: ObjectClass,
    },
    Databases(Vec<String>),
}

fn privilege_named(word: &str) -> Result<Privileges> {
    let name = if word == "temp" { "temporary" } else { word };
    Privileges::from_name(&name.to_ascii_uppercase())
        .ok_or_else(|| sql_error!(SYNTAX_ERROR, "unrecognized privilege type \"{word}\""))
}

impl Parser<'_> {
    /// A role's name, or `current_user` and its like, which stay as those words.
    pub(super) fn role(&mut self) -> Result<String> {
        match self.peek(0).bare() {
            "current_user" | "current_role" | "session_user" => self.word(),
            _ => self.unreserved(),
        }
    }

    fn grantee(&mut self) -> Result<String> {
        self.take("GROUP");
        self.role()
    }

    pub(super) fn role_options(&mut self, is_new: bool) -> Result<Vec<RoleOption>> {
        self.take("WITH");
        let mut options = Vec::new();
        while !self.at_end() {
            let flag = self.choose(&[
                ("SUPERUSER", RoleOption::Superuser(true)),
                ("NOSUPERUSER", RoleOption::Superuser(false)),
                ("LOGIN", RoleOption::Login(true)),
                ("NOLOGIN", RoleOption::Login(false)),
                ("INHERIT", RoleOption::Inherit(true)),
                ("NOINHERIT", RoleOption::Inherit(false)),
                ("CREATEDB", RoleOption::CreateDatabases(true)),
                ("NOCREATEDB", RoleOption::CreateDatabases(false)),
                ("CREATEROLE", RoleOption::CreateRoles(true)),
                ("NOCREATEROLE", RoleOption::CreateRoles(false)),
                ("REPLICATION", RoleOption::Replication(true)),
                ("NOREPLICATION", RoleOption::Replication(false)),
                ("BYPASSRLS", RoleOption::BypassPolicies(true)),
                ("NOBYPASSRLS", RoleOption::BypassPolicies(false)),
                ("PASSWORD NULL", RoleOption::Password(None)),
            ]);
            let lists = [("ROLE", false), ("USER", false), ("ADMIN", true)];
            if let Some(flag) = flag {
                options.push(flag);
            } else if self.take("PASSWORD") || self.take("ENCRYPTED PASSWORD") {
                options.push(RoleOption::Password(Some(self.string()?)));
            } else if self.take("VALID UNTIL") {
                options.push(RoleOption::ValidUntil(self.string()?));
            } else if self.take("CONNECTION LIMIT") {
                options.push(RoleOption::ConnectionLimit(self.integer()?));
            } else if is_new && (self.take("IN ROLE") || self.take("IN GROUP")) {
                options.push(RoleOption::InRoles(self.list(Self::role)?));
            } else if is_new && let Some(are_admins) = self.choose(&lists) {
                options.push(RoleOption::Members { names: self.list(Self::role)?, are_admins });
            } else {
                const OTHERS: &str = "ADD USER,DROP USER,SYSID,UNENCRYPTED PASSWORD,USER";
                if let Some(clause) = OTHERS.split(',').find(|clause| self.at(clause)) {
                    return self.unsupported(format_args!("{clause} for a role"));
                }
                return Err(self.unexpected());
            }
        }
        Ok(options)
    }

    pub(super) fn default_privileges(&mut self) -> Result<Ddl> {
        let (mut creators, mut schemas) = (vec!["current_user".to_owned()], Vec::new());
        let revoke = loop {
            if self.take("FOR ROLE") || self.take("FOR USER") {
                creators = self.list(Self::role)?;
            } else if self.take("IN SCHEMA") {
                schemas = self.list(Self::identifier)?;
            } else {
                let verb = self.choose(&[("GRANT", false), ("REVOKE", true)]);
                break verb.ok_or_else(|| self.unexpected())?;
            }
        };
        let grant = self.grant_on(revoke, |this| {
            let classes = [
                ("TABLES", ObjectClass::Tables),
                ("SEQUENCES", ObjectClass::Sequences),
                ("FUNCTIONS", ObjectClass::Routines),
                ("ROUTINES", ObjectClass::Routines),
            ];
            match this.choose(&classes) {
                Some(class) => Ok(GrantTarget::Future { creators, schemas, class }),
                None => match this.peek(0).bare() {
                    kind @ ("types" | "schemas") => {
                        this.unsupported(format_args!("a default privilege on {kind}"))
                    }
                    _ => Err(this.unexpected()),
                },
            }
        })?;
        match grant.target {
            GrantTarget::Future { .. } if grant.grantor.is_none() => Ok(Ddl::Grant(grant)),
            _ => Err(self.unexpected()),
        }
    }

    pub(super) fn grant(&mut self, revoke: bool) -> Result<Ddl> {
        self.grant_on(revoke, Self::grant_target).map(Ddl::Grant)
    }

    fn grant_on(
        &mut self,
        revoke: bool,
        target: impl FnOnce(&mut Self) -> Result<GrantTarget>,
    ) -> Result<Grant> {
        let of_privileges = revoke && self.take("GRANT OPTION FOR");
        let of_roles = revoke && !of_privileges && self.take("ADMIN OPTION FOR");
        let listed = match self.take("ALL PRIVILEGES") || self.take("ALL") {
            true => vec![(None, self.optional_columns()?)],
            false => self.list(|this| Ok((Some(this.privilege()?), this.optional_columns()?)))?,
        };
        let (mut privileges, mut on_columns) = (Some(Privileges::empty()), Vec::new());
        let target = if !of_roles && self.take("ON") {
            let target = target(self)?;
            for (word, columns) in listed {
                let named = word.as_deref().map(privilege_named).transpose()?;
                match columns.is_empty() {
                    true => privileges = privileges.zip(named).map(|(some, more)| some | more),
                    false => on_columns.push((named, columns)),
                }
            }
            target
        } else {
            let role = |(word, columns): (Option<String>, Vec<String>)| {
                word.filter(|_| columns.is_empty() && !of_privileges)
            };
            let roles = listed.into_iter().map(role).collect::<Option<_>>();
            GrantTarget::Roles(roles.ok_or_else(|| self.unexpected())?)
        };
        self.expect(if revoke { "FROM" } else { "TO" })?;
        let grantees = self.list(Self::grantee)?;
        let option = match target {
            GrantTarget::Roles(_) => "WITH ADMIN OPTION",
            _ => "WITH GRANT OPTION",
        };
        let has_option = of_privileges || of_roles || !revoke && self.take(option);
        let grantor = self.after("GRANTED BY", Self::role)?;
        let cascade = revoke && self.cascade();
        Ok(Grant { revoke, privileges, on_columns, target, grantees, has_option, grantor, cascade })
    }

    pub(super) fn reassign_owned(&mut self) -> Result<Ddl> {
        let roles = self.list(Self::role)?;
        self.expect("TO")?;
        Ok(Ddl::Owned(roles, Disposal::Reassign { to: self.role()? }))
    }

    pub(super) fn drop_owned(&mut self) -> Result<Ddl> {
        Ok(Ddl::Owned(self.list(Self::role)?, Disposal::Drop { cascade: self.cascade() }))
    }

    /// Or the name of a role that is granted.
    fn privilege(&mut self) -> Result<String> {
        self.refuse(&["ALTER SYSTEM"])?;
        match self.peek(0).bare() {
            "select" | "references" | "create" => self.word(),
            _ => self.identifier(),
        }
    }

    fn grant_target(&mut self) -> Result<GrantTarget> {
        let all = [("ALL TABLES IN SCHEMA", false), ("ALL SEQUENCES IN SCHEMA", true)];
        if let Some(sequences) = self.choose(&all) {
            return Ok(GrantTarget::AllIn { schemas: self.list(Self::identifier)?, sequences });
        }
        if self.take_before_name("DATABASE") {
            return Ok(GrantTarget::Databases(self.list(Self::identifier)?));
        }
        if self.take_before_name("SCHEMA") {
            return Ok(GrantTarget::Schemas(self.list(Self::identifier)?));
        }
        let all = [
            ("ALL FUNCTIONS IN SCHEMA", RoutineKind::Function),
            ("ALL PROCEDURES IN SCHEMA", RoutineKind::Procedure),
            ("ALL ROUTINES IN SCHEMA", RoutineKind::Either),
        ];
        if let Some(kind) = self.choose(&all) {
            return Ok(GrantTarget::RoutinesIn { schemas: self.list(Self::identifier)?, kind });
        }
        let is_table = matches!(self.peek(1).bare(), "to" | "from" | "," | ".");
        if !is_table && let Some(kind) = self.choose(&RoutineKind::WORDS) {
            return self.list(|this| this.signature(kind)).map(GrantTarget::Routines);
        }
        const OTHERS: &str = "DOMAIN,FOREIGN DATA WRAPPER,FOREIGN SERVER,LANGUAGE,\
            LARGE OBJECT,PARAMETER,TABLESPACE,TYPE";
        if let Some(kind) = OTHERS.split(',').find(|kind| self.at(kind) && !is_table) {
            return self.unsupported(format_args!("this privilege ON {kind}"));
        }
        if !self.take("TABLE") {
            self.take_before_name("SEQUENCE");
        }
        Ok(GrantTarget::Relations(self.list(Self::name)?))
    }
}
