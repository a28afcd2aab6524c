//! The savepoints of one transaction, and what a rollback to one restores.

use std::cell::Cell;
use std::rc::Rc;

use baton_transactions::Error;
use baton_values::{Result, sql_error};

use crate::environment::{Environment, NotificationMark};
use crate::settings::{Modes, Settings};

const MAX_SAVEPOINTS: usize = 100_000;

/// The oldest comes first.
#[derive(Default)]
pub(super) struct Savepoints(Vec<(String, Savepoint)>);

/// A client's, or that of a routine's block with handlers. Dropping it releases it.
pub(crate) struct Savepoint {
    mark: Rc<baton_transactions::Savepoint>,
    deferred: baton_query::DeferredMark,
    new_labels: usize,
    notifications: NotificationMark,
    /// It is counted in [`Environment::savepoints`].
    count: Rc<Cell<usize>>,
    settings: Settings,
    /// That of the portals and cursors which were opened right after it.
    pub(super) epoch: u64,
}

impl Savepoints {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, env: &Environment, name: &str, epoch: u64) -> Result<()> {
        if self.len() >= MAX_SAVEPOINTS {
            let message = format!("a transaction may have at most {MAX_SAVEPOINTS} savepoints");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        // Each may come to keep a copy of the settings.
        baton_values::check_room(self.len().min(128) << 13)?;
        baton_values::check_kept(self.len() << 13, "savepoints")?;
        self.0.push((name.to_owned(), Savepoint::new(env, epoch)));
        Ok(())
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        self.0.iter().rposition(|(known, _)| known == name)
    }

    /// The transaction's modes when the savepoint was made.
    pub fn modes(&self, at: usize) -> Option<Modes> {
        Some(self.0.get(at)?.1.settings.modes)
    }

    pub fn get(&self, at: usize) -> &Savepoint {
        &self.0[at].1
    }

    /// Forgets this savepoint and the later ones, newest first.
    pub fn release(&mut self, at: usize) {
        self.0.drain(at..).rev().for_each(drop);
    }
}

impl Drop for Savepoint {
    fn drop(&mut self) {
        self.count.update(|count| count - 1);
    }
}

impl Savepoint {
    pub(super) fn new(env: &Environment, epoch: u64) -> Self {
        env.savepoints.update(|count| count + 1);
        Self {
            notifications: env.notifications.mark(),
            count: env.savepoints.clone(),
            mark: Rc::new(env.transaction().savepoint()),
            deferred: env.deferred.mark(),
            new_labels: env.new_labels.borrow().len(),
            settings: env.session.settings.borrow().clone(),
            epoch,
        }
    }

    /// `READ ONLY` lasts only as long as the savepoint under which it was set.
    pub(crate) fn end_read_only(&self, env: &Environment) {
        env.session.settings.borrow_mut().modes.read_only = self.settings.modes.read_only;
    }

    /// Restores what is in memory, and returns the work of undoing the writes. That must be run to
    /// its end, unless the whole transaction is rolled back.
    pub(super) fn roll_back(
        &self,
        env: &Rc<Environment>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let Savepoint { mark, deferred, new_labels, settings, .. } = self;
        env.session.settings.borrow_mut().roll_back_to(settings.clone());
        env.deferred.roll_back_to(deferred);
        env.notifications.roll_back_to(self.notifications);
        env.new_labels.borrow_mut().truncate(*new_labels);
        env.last_read.take();
        let (env, transaction, mark) = (env.clone(), env.transaction(), mark.clone());
        async move {
            let undone = transaction.rollback_to(&mark).await;
            env.access.rolled_back();
            undone
        }
    }
}
