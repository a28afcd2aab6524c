//! Roles, `GRANT` and `REVOKE`.

use baton_catalog::{ObjectClass, Privileges};
use baton_values::Result;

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
    BypassPolicies(bool),
    Password(Option<String>),
    InRoles(Vec<String>),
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
    pub target: GrantTarget,
    pub grantees: Vec<String>,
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

    pub(super) fn role_options(&mut self) -> Result<Vec<RoleOption>> {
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
                ("BYPASSRLS", RoleOption::BypassPolicies(true)),
                ("NOBYPASSRLS", RoleOption::BypassPolicies(false)),
                ("PASSWORD NULL", RoleOption::Password(None)),
            ]);
            let lacking = ["NOCREATEROLE", "NOREPLICATION"];
            baton_values::meter::spend(options.len());
            // A superuser has these anyway, and `pg_dumpall` lists them.
            let is_superuser = options.iter().any(|it| matches!(it, RoleOption::Superuser(true)));
            let implied = ["CREATEROLE", "REPLICATION"].into_iter().filter(|_| is_superuser);
            if let Some(flag) = flag {
                options.push(flag);
            } else if self.take("PASSWORD") || self.take("ENCRYPTED PASSWORD") {
                options.push(RoleOption::Password(Some(self.string()?)));
            } else if self.take("IN ROLE") || self.take("IN GROUP") {
                options.push(RoleOption::InRoles(self.list(Self::role)?));
            } else if !lacking.into_iter().chain(implied).any(|power| self.take(power)) {
                const OTHERS: &str = "ADD USER,ADMIN,CONNECTION LIMIT,CREATEROLE,\
                    DROP USER,REPLICATION,ROLE,SYSID,UNENCRYPTED PASSWORD,\
                    USER,VALID UNTIL";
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
            GrantTarget::Future { .. } => Ok(Ddl::Grant(grant)),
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
        self.refuse(&["GRANT OPTION FOR", "ADMIN OPTION FOR"])?;
        let all = self.take("ALL PRIVILEGES") || self.take("ALL");
        let words = if all { Vec::new() } else { self.list(Self::privilege)? };
        if self.at("(") {
            return self.unsupported("a privilege on a column");
        }
        let (privileges, target) = if !self.take("ON") {
            if all {
                return Err(self.unexpected());
            }
            (None, GrantTarget::Roles(words))
        } else {
            let target = target(self)?;
            let named = words.iter().map(|word| {
                let word = if word == "temp" { "temporary" } else { word };
                Privileges::from_name(&word.to_ascii_uppercase()).ok_or_else(|| {
                    baton_values::sql_error!(SYNTAX_ERROR, "unrecognized privilege type \"{word}\"")
                })
            });
            ((!all).then(|| named.collect()).transpose()?, target)
        };
        self.expect(if revoke { "FROM" } else { "TO" })?;
        let grantees = self.list(Self::grantee)?;
        // `pg_dumpall` names a membership's grantor. Only superusers grant roles, so none is kept.
        if matches!(target, GrantTarget::Roles(_)) {
            self.after("GRANTED BY", Self::role)?;
        }
        self.refuse(&["WITH GRANT OPTION", "WITH ADMIN OPTION", "GRANTED BY"])?;
        // Nobody can pass a privilege on, so there is nothing for CASCADE to follow.
        if revoke {
            self.cascade();
        }
        Ok(Grant { revoke, privileges, target, grantees })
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
