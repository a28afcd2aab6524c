//! The `SET` clauses of a routine, which hold while it runs.
//!
//! As in PostgreSQL, a `SET LOCAL` of one of those settings in its body ends with the call too. A
//! plain `SET` outlasts it, and so does any change of another setting.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::Directory;
use baton_syntax::SettingScope;
use baton_syntax::plpgsql::Conflicts;
use baton_values::{Result, sql_error};

use super::{Settings, Values};

pub(crate) struct Outside {
    before: Settings,
    /// What the clauses made of those.
    entered: Settings,
}

/// Whether the setting chooses a role.
pub(crate) fn is_role(name: &str) -> bool {
    ["role", "session_authorization"].iter().any(|role| role.eq_ignore_ascii_case(name))
}

/// For code that runs with the rights of its owner. Whoever called it chooses the session's role.
pub(crate) fn refuse_change_of_role(name: &str) -> Result<()> {
    if is_role(name) {
        let message = format!("cannot set parameter \"{name}\" within security-definer function");
        return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
    }
    Ok(())
}

impl Values {
    pub fn conflicts(&self) -> Conflicts {
        match self.texts.get("plpgsql.variable_conflict").map(|text| &**text) {
            Some("use_variable") => Conflicts::UseVariable,
            Some("use_column") => Conflicts::UseColumn,
            _ => Conflicts::Error,
        }
    }

    /// A setting that has no default, and that every release takes.
    pub fn custom(&self, name: &str) -> Option<&str> {
        self.texts.get(name).map(|text| &**text)
    }

    pub fn checks_asserts(&self) -> bool {
        self.texts.get("plpgsql.check_asserts").is_none_or(|text| &**text == "on")
    }

    /// Each `SET` makes a new text, even if it spells the same. A rollback brings the old one back.
    fn was_set_since(&self, earlier: &Self, name: &str) -> bool {
        let text = |values: &Self| values.texts.get(name).map(|text| Rc::as_ptr(text).addr());
        text(self) != text(earlier)
    }

    /// Gives a setting the value that it has in `earlier`. That is not always what its text says: a role's
    /// name may have passed to another, and a guest has no names of roles and only a share of the timeouts.
    fn restore(&mut self, name: &str, earlier: &Self, directory: &Directory) {
        let text = earlier.get(name).unwrap_or_default();
        match name {
            "session_authorization" => self.session_role = earlier.session_role,
            "role" => {
                Arc::make_mut(&mut self.viewpoint).role = earlier.viewpoint.role;
                self.restore("is_superuser", earlier, directory);
            }
            "statement_timeout" => self.statement_timeout = earlier.statement_timeout,
            "transaction_timeout" => self.transaction_timeout = earlier.transaction_timeout,
            _ => self.interpret(name, text, directory).expect("it has been in force"),
        }
        self.encoded.take();
        self.texts.insert(name.into(), text.into());
    }
}

impl Settings {
    pub fn enter_routine(
        &mut self,
        clauses: &[(String, String)],
        directory: &Directory,
    ) -> Result<Outside> {
        let mut inside = self.clone();
        for (name, value) in clauses {
            inside.set(name, Some(value), SettingScope::Transaction, directory)?;
        }
        let entered = inside.clone();
        Ok(Outside { before: std::mem::replace(self, inside), entered })
    }

    pub fn leave_routine(
        &mut self,
        clauses: &[(String, String)],
        outside: Outside,
        directory: &Directory,
    ) {
        let Outside { before, entered } = outside;
        if clauses.iter().any(|(name, _)| name.starts_with("transaction_")) {
            self.modes = before.modes;
        }
        if Rc::ptr_eq(&self.current, &entered.current) && self.lasts_as(&before) {
            self.current = before.current;
            return;
        }
        let mut names =
            Vec::from_iter(clauses.iter().flat_map(|it| self.get(&it.0)).map(|it| it.0));
        if names.iter().any(|name| name == "session_authorization") {
            names.push("role".into());
        }
        for name in names {
            if !self.lasting.was_set_since(&entered.lasting, &name) {
                Rc::make_mut(&mut self.current).restore(&name, &before.current, directory);
            }
        }
    }
}
