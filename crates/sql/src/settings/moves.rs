//! A session's settings on their way to the node that resumes it.
//!
//! They come back from a client, who may have made them up. So each is set as that client's own `SET`
//! would be, under the rights that its role has now.

use std::rc::Rc;

use baton_catalog::{Directory, Role};
use baton_syntax::SettingScope::Session;
use baton_values::{Oid, Result, sql_error};
use serde::{Deserialize, Serialize};

use super::{MAX_SETTINGS, Portable, Settings, name_of};

#[derive(Serialize, Deserialize)]
struct Lasting<'a> {
    #[serde(borrow)]
    initial: Portable<'a>,
    #[serde(borrow)]
    lasting: Portable<'a>,
}

impl Settings {
    /// Whether [`Self::encode_lasting`] is sure to give the same for both.
    pub fn lasts_as(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.lasting, &other.lasting)
    }

    /// What will stand once the transaction has committed.
    pub fn encode_lasting(&self, out: &mut Vec<u8>) {
        let (initial, lasting) = (self.initial.portable(), self.lasting.portable());
        baton_wire::encode(&Lasting { initial, lasting }, out);
    }

    /// For a session of `user`, from what [`Self::encode_lasting`] gave.
    pub fn restore(encoded: &[u8], user: &Role, directory: &Directory) -> Result<Self> {
        let fits =
            |it: &Lasting| it.initial.texts.len().max(it.lasting.texts.len()) <= MAX_SETTINGS;
        let Lasting { initial, lasting } = (baton_wire::decode(encoded).ok().filter(fits))
            .ok_or_else(|| {
                sql_error!(PROTOCOL_VIOLATION, "the session's settings are malformed")
            })?;
        let mut settings = Self::new(user, directory, &[], &[], &mut Vec::new())?;
        settings.adopt(initial, user.oid, directory)?;
        settings.initial = settings.lasting.clone();
        settings.adopt(lasting, user.oid, directory)?;
        settings.end_transaction();
        Ok(settings)
    }

    fn adopt(&mut self, values: Portable<'_>, user: Oid, directory: &Directory) -> Result<()> {
        let role = values.role.map_or(Ok("none"), |role| name_of(directory, role))?;
        let session_role = name_of(directory, values.session_role)?;
        self.set("session_authorization", Some(session_role), Session, directory)?;
        self.set("role", Some(role), Session, directory)?;
        for (name, mut value) in values.texts {
            if !directory.is_superuser(user)
                && Self::require_right(self.current.viewpoint.role, name, directory).is_err()
            {
                // Only an operator's default can have given it this setting.
                let defaults = directory.settings_of(user);
                let default = defaults.filter(|it| it.0.eq_ignore_ascii_case(name)).last();
                let Some((_, default)) = default else { continue };
                value = default;
            }
            if name != "is_superuser" && self.current.get(name) != Some(value) {
                self.set(name, Some(value), Session, directory)?;
            }
        }
        Ok(())
    }
}
