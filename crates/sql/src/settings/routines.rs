//! The `SET` clauses of a routine, which hold while it runs.
//!
//! As in PostgreSQL, a `SET LOCAL` of one of those settings in its body ends with the call too. A
//! plain `SET` outlasts it, and so does any change of another setting.

use std::rc::Rc;

use baton_catalog::Directory;
use baton_syntax::SettingScope;
use baton_syntax::plpgsql::Conflicts;
use baton_values::{Result, sql_error};

use super::{Settings, Values};

pub(crate) struct Outside {
    before: Settings,
    /// What the clauses made of the current values.
    entered: Rc<Values>,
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

    pub fn checks_asserts(&self) -> bool {
        self.texts.get("plpgsql.check_asserts").is_none_or(|text| &**text == "on")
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
        let entered = inside.current.clone();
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
        if Rc::ptr_eq(&self.current, &entered) && Rc::ptr_eq(&self.lasting, &before.lasting) {
            self.current = before.current;
            return;
        }
        for (name, _) in clauses {
            let Ok((name, _)) = self.get(name) else { continue };
            let [then, now] =
                [&before.lasting, &self.lasting].map(|it| it.get(&name).unwrap_or(""));
            let value = if then == now { before.current.get(&name).unwrap_or("") } else { now };
            // The role that it names may have been dropped, and then nothing of the call may stay.
            if Rc::make_mut(&mut self.current).put(&name, value, directory).is_err() {
                self.current = before.current;
                return;
            }
        }
    }
}
