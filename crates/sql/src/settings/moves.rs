//! A session's settings on their way to the node that resumes it.
//!
//! They come back from a client, who may have made them up. So each is set as that client's own `SET`
//! would be, under the rights that its role has now. One that only a superuser may choose is also taken if it
//! is the role's default, or if a node has vouched for it. Any other fails the move.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Directory, Role};
use baton_syntax::SettingScope::Session;
use baton_values::{Oid, Result, sql_error};
use serde::{Deserialize, Serialize};

use super::{Known, MAX_SETTINGS, Portable, Settings, Values, is_privileged, name_of};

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

    /// Those of the initial and the lasting values that only a superuser may choose, with their names.
    pub fn privileged(&self) -> impl Iterator<Item = (&str, &str)> {
        self.initial.privileged().chain(self.lasting.privileged())
    }

    /// Whether [`Self::restore`] would fail unless some of those were vouched for.
    pub fn needs_voucher(&self, directory: &Directory) -> bool {
        [&self.initial, &self.lasting].into_iter().any(|values| {
            let roles = (self.initial.session_role, values.viewpoint.role);
            values.privileged().any(|setting| !is_open_to(roles, setting, directory))
        })
    }

    /// For a session of `user`, from what [`Self::encode_lasting`] gave. `vouched` is what
    /// [`Self::privileged`] gave, if that is proved.
    pub fn restore(
        encoded: &[u8],
        vouched: &[(&str, &str)],
        user: &Role,
        directory: &Directory,
    ) -> Result<Self> {
        let fits =
            |it: &Lasting| it.initial.texts.len().max(it.lasting.texts.len()) <= MAX_SETTINGS;
        let Lasting { mut initial, lasting } = (baton_wire::decode(encoded).ok().filter(fits))
            .ok_or_else(|| {
                sql_error!(PROTOCOL_VIOLATION, "the session's settings are malformed")
            })?;
        let mut settings = Self::new(user, directory, &[], &[], &mut Vec::new())?;
        let may_set = |role| directory.is_member(user.oid, role) && directory.role(role).is_some();
        let lost_role = initial.role.take_if(|role| !may_set(*role));
        settings.adopt(initial, vouched, user.oid, directory)?;
        settings.initial = settings.lasting.clone();
        if let Some(role) = lost_role {
            // Only `RESET ROLE` reads it, and that tests the right then.
            let initial = Rc::make_mut(&mut settings.initial);
            Arc::make_mut(&mut initial.viewpoint).role = role;
            initial.texts.insert("role".into(), name_of(directory, role).unwrap_or("").into());
        }
        settings.adopt(lasting, vouched, user.oid, directory)?;
        settings.end_transaction();
        Ok(settings)
    }

    fn adopt(
        &mut self,
        values: Portable<'_>,
        vouched: &[(&str, &str)],
        user: Oid,
        directory: &Directory,
    ) -> Result<()> {
        let role = values.role.map_or(Ok("none"), |role| name_of(directory, role))?;
        let session_role = name_of(directory, values.session_role)?;
        self.set("session_authorization", Some(session_role), Session, directory)?;
        self.set("role", Some(role), Session, directory)?;
        for setting @ (name, value) in values.texts {
            if name == "is_superuser" || self.current.get(name) == Some(value) {
                continue;
            }
            let role = self.current.viewpoint.role;
            if is_privileged(name)
                && !vouched.contains(&setting)
                && !is_open_to((user, role), setting, directory)
            {
                Self::require_right(role, name, directory)?;
            }
            self.set(name, Some(value), Session, directory)?;
        }
        Ok(())
    }
}

impl Values {
    fn privileged(&self) -> impl Iterator<Item = (&str, &str)> {
        let texts = self.texts.iter().map(|(name, value)| (&**name, &**value));
        texts.filter(|(name, _)| is_privileged(name))
    }
}

/// Whether a session that has logged in as `user`, and acts as `role`, could give itself this privileged value now.
fn is_open_to(
    (user, role): (Oid, Oid),
    (name, value): (&str, &str),
    directory: &Directory,
) -> bool {
    let is_default = |known: &Known| {
        let set = directory.settings_of(user).filter(|it| it.0.eq_ignore_ascii_case(name)).last();
        known.normalize(set.map_or(known.default, |it| &it.1)).is_ok_and(|it| it == value)
    };
    directory.is_superuser(user)
        || directory.is_superuser(role)
        || Known::find(name).is_some_and(is_default)
}
