//! The holders that have turned away a request which doesn't wait, such as `NOWAIT` or `SKIP LOCKED`.
//!
//! A node whose proxy has gone silent keeps asking the members which of its locks they want. Only while one
//! does is anything noted here, so a busy queue's workers share nothing but a flag that they read.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use parking_lot::Mutex;

use crate::Xid;
use crate::locks::deadlock::Party;
use crate::session::SessionId;

/// A life that has not asked for this long has stopped.
const INTEREST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Refusals {
    has_askers: AtomicBool,
    askers: Mutex<BTreeMap<LifeId, Asker>>,
}

struct Asker {
    asked_at: Instant,
    /// Its parties that have been in the way since.
    parties: BTreeMap<Holder, Party>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Holder {
    Transaction(Xid),
    TableUser(SessionId),
}

impl Refusals {
    pub fn note_holder(&self, xid: Xid) {
        self.note(Holder::Transaction(xid), Party::End(xid));
    }

    pub fn note_user(&self, user: super::tables::User) {
        self.note(Holder::TableUser(user.session), Party::TableUser(user));
    }

    fn note(&self, holder: Holder, party: Party) {
        if self.has_askers.load(Relaxed) {
            let mut askers = self.askers.lock();
            askers.retain(|_, it| it.asked_at.elapsed() < INTEREST);
            self.has_askers.store(!askers.is_empty(), Relaxed);
            if let Some(asker) = askers.get_mut(&party.life()) {
                asker.parties.insert(holder, party);
            }
        }
    }

    /// Those of `life` since it last asked.
    pub fn take(&self, life: LifeId) -> Vec<Party> {
        let mut askers = self.askers.lock();
        self.has_askers.store(true, Relaxed);
        let next = Asker { asked_at: baton_host::now(), parties: BTreeMap::new() };
        askers.insert(life, next).into_iter().flat_map(|it| it.parties.into_values()).collect()
    }
}
