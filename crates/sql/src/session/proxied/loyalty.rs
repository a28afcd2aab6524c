//! Notices that a session keeps to one tenant, as a shop's terminal does, and so belongs in that tenant's territory.
//!
//! There its whole transactions need no errand, and those that it sends statement by statement find their leaves
//! (journal/territories.md). Only some transactions are watched, so the sessions of a pool pay next to nothing.

use baton_model::LifeId;
use baton_transactions::{Database, Tenancy};

/// A session is loyal once so many watched transactions in a row have had the tenant of the one before.
const STREAK: u8 = 5;
/// How many go unwatched after one that has shown nothing, and after one of a loyal session.
const UNWATCHED: (u8, u8) = (23, 3);

#[derive(Default)]
pub(super) struct Loyalty {
    /// What the open transaction has named so far, if it is watched.
    pub watched: Option<Box<Tenancy>>,
    unwatched: u8,
    tenant: Vec<u8>,
    streak: u8,
    /// The owner of its territory, while it is loyal and has one.
    pub owner: Option<LifeId>,
}

impl Loyalty {
    /// The planner has heard of the transaction already, unless it `was_stepwise`.
    pub fn end_transaction(&mut self, database: &Database, was_stepwise: bool) {
        let Some(tenancy) = self.watched.take() else {
            self.unwatched = self.unwatched.saturating_sub(1);
            self.watched = (self.unwatched == 0).then(Box::default);
            return;
        };
        let is_same = tenancy.tenant().is_some_and(|it| it == self.tenant);
        if is_same {
            self.streak = self.streak.saturating_add(1);
        } else if tenancy.writes() {
            // One stray transaction doesn't uproot it.
            self.streak = if self.streak > STREAK { STREAK } else { 0 };
            if let Some(tenant) = tenancy.tenant().filter(|_| self.streak == 0) {
                tenant.clone_into(&mut self.tenant);
            }
        }
        let is_loyal = self.streak >= STREAK;
        if is_loyal && was_stepwise {
            database.add_to_survey(&tenancy);
        }
        self.owner = is_loyal.then(|| database.owner_of_tenant(&self.tenant)).flatten();
        self.unwatched = match self.streak {
            0 => UNWATCHED.0,
            _ if is_loyal || !is_same => UNWATCHED.1,
            _ => 0,
        };
        self.watched = (self.unwatched == 0).then(Box::default);
    }
}
