//! Whose rights count for the code that is running, and why.

use baton_values::Oid;

use crate::{Access, Table};

/// A plan or a compiled body holds for just one. A reason lasts through all that its code calls,
/// whichever role that runs as.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Actor {
    /// The role that has taken the place of the session's.
    role: Option<Oid>,
    is_maintaining: bool,
    is_keys_action: bool,
}

impl Access {
    pub fn actor(&self) -> Actor {
        self.actor.get()
    }

    pub fn role(&self) -> Oid {
        self.actor().role.unwrap_or(self.viewpoint.borrow().role)
    }

    pub fn is_maintaining(&self) -> bool {
        self.actor().is_maintaining
    }

    pub fn is_acting(&self) -> bool {
        self.actor().role.is_some()
    }

    fn act(&self, actor: Actor) -> impl Drop {
        scopeguard::guard(self.actor.replace(actor), |outer| self.actor.set(outer))
    }

    /// Runs a `SECURITY DEFINER` routine.
    pub async fn acting_as<T>(&self, owner: Oid, work: impl Future<Output = T>) -> T {
        let _restore = self.act(Actor { role: Some(owner), ..self.actor() });
        work.await
    }

    /// Runs a foreign key's action, with the checks, defaults and `BEFORE` triggers of its table.
    pub async fn acting_for_key<T>(&self, owner: Oid, work: impl Future<Output = T>) -> T {
        let _restore = self.act(Actor { role: Some(owner), is_keys_action: true, ..self.actor() });
        work.await
    }

    /// Runs a table's functions for whoever rebuilds or checks it. They get only their owner's rights,
    /// and may leave nothing behind in the session, which could later run it with its own.
    pub async fn maintaining<T>(&self, owner: Oid, work: impl Future<Output = T>) -> T {
        let _restore = self.maintain(owner);
        work.await
    }

    /// The same, until the result is dropped.
    pub fn maintain(&self, owner: Oid) -> impl Drop {
        self.act(Actor { role: Some(owner), is_maintaining: true, ..self.actor() })
    }

    /// Whether the table's policies bind the role now. A foreign key holds for all rows, so `FORCE`
    /// doesn't bind an owner during its action.
    pub fn restricts(&self, role: Oid, table: &Table) -> bool {
        let directory = &self.directory.borrow().1;
        directory.restricts(role, table)
            && !(self.actor().is_keys_action && directory.acts_as(role, table.owner))
    }

    /// Whether an error or a statistic may show values from this table. The running code can keep them,
    /// and can pass them on to the session, so both must have the right.
    pub fn may_read(&self, table: &Table) -> bool {
        let (directory, roles) = (self.directory(), [self.viewpoint.borrow().role, self.role()]);
        !self.is_anothers_temporary(table)
            && roles.into_iter().all(|role| directory.shows_every_row(role, table))
    }
}
