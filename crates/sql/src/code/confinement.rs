//! `baton.run_code_as`, with which a superuser writes to others' tables and lends them nothing.
//!
//! While it names a role, each routine and each volatile built-in function that a statement calls runs as that
//! role, and as confined as an index's function while the index is built. `SET ROLE` would not do, since the code
//! could undo it. A replica's session then passes over the checks that call routines.

use baton_query::SessionFunction;
use baton_values::{Result, Value, Volatility, sql_error};
use futures::future::LocalBoxFuture;

use crate::environment::Environment;

const SETTING: &str = "baton.run_code_as";

type Call<'a> = LocalBoxFuture<'a, Result<Value>>;

impl Environment {
    /// The role's name, if the session asks for one. Code that already runs as another role has no say in it, but
    /// a superuser's index is no reason to lend that role's rights.
    pub(crate) fn confining_role(&self) -> Option<String> {
        let settings = &self.session.settings.borrow().current;
        let name = settings.custom(SETTING).filter(|it| !it.is_empty())?;
        let (access, directory) = (&self.access, self.access.directory());
        let is_outermost = !access.is_acting()
            || !self.frames.are_any_open() && directory.is_superuser(access.role());
        (is_outermost && directory.is_superuser(settings.session_role)).then(|| name.to_owned())
    }

    /// Confines a call, if the session asks for that, until the result is dropped.
    pub(super) fn confine(&self) -> Result<Option<Box<(impl Drop, impl Drop)>>> {
        let Some(name) = self.confining_role() else { return Ok(None) };
        let directory = self.access.directory();
        let Some(role) = directory.role_named(&name) else {
            return Err(sql_error!(
                UNDEFINED_OBJECT,
                "role \"{name}\" of {SETTING} does not exist"
            ));
        };
        Ok(Some(Box::new((self.access.maintain(role.oid), self.preserve_settings()))))
    }

    /// The same for a call of a built-in function that has yet to begin.
    pub(crate) fn confined<'a>(&'a self, function: &SessionFunction, call: Call<'a>) -> Call<'a> {
        if function.volatility != Volatility::Volatile
            || self.session.settings.borrow().current.custom(SETTING).is_none()
        {
            return call;
        }
        Box::pin(async move {
            let _confined = self.confine()?;
            call.await
        })
    }
}
