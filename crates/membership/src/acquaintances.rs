//! Which processes belong to this cluster.
//!
//! A copy of the database has the same secret, and its view lists the same addresses. So a heartbeat
//! counts only if it names this database, and this process's own storage has listed its sender.

use std::time::Duration;

use baton_host::{Instant, now, planted, rare};
use baton_model::{HashMap, Levels};
use baton_storage::{Roster, Storage};

/// A process that has been evicted is listed again only when it asks to join, so it is remembered
/// for this long after its last heartbeat.
const REMEMBERED: Duration = Duration::from_secs(600);

pub(crate) struct Acquaintances {
    storage: Storage,
    pub database: u64,
    /// When each was last heard, by its token.
    heard: HashMap<u64, Instant>,
}

impl Acquaintances {
    pub fn new(storage: Storage) -> Self {
        Self { database: storage.database(), storage, heard: HashMap::default() }
    }

    /// What this process supports.
    pub fn levels(&self) -> Levels {
        self.storage.levels()
    }

    pub fn recognize(&mut self, database: u64, token: u64) -> bool {
        // A process takes the next token when its life ends.
        let is_known = |token| self.heard.contains_key(&token) || self.is_listed(token);
        let is_ours =
            database == self.database && (is_known(token) || is_known(token.wrapping_sub(1)));
        if !is_ours && !planted!("nodes-count-a-copys-heartbeats") {
            rare!("membership-ignores-a-stranger");
            return false;
        }
        if self.heard.insert(token, now()).is_none() {
            self.heard.retain(|_, last| last.elapsed() < REMEMBERED);
        }
        true
    }

    fn is_listed(&self, token: u64) -> bool {
        let Roster { view, joiners } = self.storage.roster();
        view.members.iter().any(|member| member.token == token)
            || joiners.iter().any(|joiner| joiner.token == token)
    }
}
