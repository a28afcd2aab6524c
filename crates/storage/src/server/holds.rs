//! The *holds* of running backups, which keep logs from being dropped until they are copied.
//!
//! A hold only delays the dropping. Nodes trim and retire as ever, and recovery reads no more. It
//! lapses when its backup falls silent, when it keeps too much, or when it is in a full disk's way.
//! The backup then finds a gap and fails, and the database loses nothing.
//!
//! A mirror also has a hold of its own, on the logs that its blocks may still be behind on. That
//! lapses for lack of room too, but only once the mirror is no longer in sync.

use std::collections::BTreeMap;

use baton_host::{Instant, now};
use baton_model::{Level, Levels, LifeId, Lsn, View};

use crate::Error;
use crate::agreement::Decree;
use crate::hold::{Positions, Wanted};
use crate::protocol::LEASE;

const MAX_HOLDS: usize = 8;
/// Names the mirror's own hold. It needs no renewal, since it matters most when the others are gone.
const OWN: u64 = 0;

/// Part of the control record, so a backup outlasts a restart.
#[derive(Clone, Debug, Default)]
pub struct Holds {
    pub holds: BTreeMap<u64, Hold>,
    /// The decided ends of logs. A decree forgets one at its retirement, and a copy may be longer.
    pub finals: Positions,
}

#[derive(Clone, Debug)]
pub struct Hold {
    pub wanted: Wanted,
    renewed: Instant,
    /// What its program supports. A restart forgets that, until the hold is renewed.
    levels: Option<Levels>,
}

impl Hold {
    pub fn new(wanted: Wanted) -> Self {
        Self { wanted, renewed: now(), levels: None }
    }
}

impl Holds {
    pub fn renew(&mut self, id: u64, wanted: Wanted, levels: Levels) -> Result<(), Error> {
        if self.holds.range(OWN + 1..).count() >= MAX_HOLDS && !self.holds.contains_key(&id) {
            return Err(Error::TooManyBackups(MAX_HOLDS));
        }
        self.holds.insert(id, Hold { levels: Some(levels), ..Hold::new(wanted) });
        Ok(())
    }

    /// Whether the program of every backup is known to support this level.
    pub fn all_support(&self, level: Level) -> bool {
        self.holds
            .range(OWN + 1..)
            .all(|(_, hold)| hold.levels.is_some_and(|it| it.supports(level)))
    }

    /// Sets the mirror's own hold, and says whether it had none.
    pub fn keep_unstored(&mut self, wanted: Wanted) -> bool {
        let hold = Hold::new(wanted);
        !baton_host::planted!("mirrors-drop-logs-ahead-of-blocks")
            && self.holds.insert(OWN, hold).is_none()
    }

    /// Ends the mirror's own hold, and says whether it had one.
    pub fn drop_unstored(&mut self) -> bool {
        self.holds.remove(&OWN).is_some()
    }

    pub fn release(&mut self, id: u64) {
        self.holds.remove(&id);
    }

    /// Ends the backups' holds that have not been renewed. Says whether any ended.
    pub fn lapse(&mut self) -> bool {
        let lapses = |_: &u64, hold: &mut Hold| hold.renewed.elapsed() > LEASE;
        self.holds.extract_if(OWN + 1.., lapses).count() > 0
    }

    /// Ends the backup's hold that keeps the most, if there is one. The others may be keeping up.
    pub fn lapse_furthest_behind(&mut self) -> bool {
        if baton_host::planted!("holds-lapse-together") {
            return self.holds.extract_if(OWN + 1.., |_, _| true).count() > 0;
        }
        let behind = self.holds.range(OWN + 1..).min_by_key(|(_, hold)| hold.wanted.progress());
        behind.map(|(&id, _)| id).inspect(|&id| self.release(id)).is_some()
    }

    pub fn without_backups(&self) -> Self {
        let own = self.holds.get(&OWN).map(|hold| (OWN, hold.clone()));
        Self { holds: own.into_iter().collect(), ..Self::default() }
    }

    /// From where a log is held, if it is.
    pub fn start_of(&self, life: LifeId) -> Option<Lsn> {
        let starts = self.holds.values().filter_map(|hold| hold.wanted.start_of(life));
        starts.min().filter(|_| !baton_host::planted!("backup-holds-no-log"))
    }

    pub fn learn(&mut self, decree: &Decree) {
        self.finals.extend(decree.ended.iter().map(|(&life, extent)| (life, extent.end)));
        self.forget_retired(&decree.view);
    }

    fn forget_retired(&mut self, view: &View) {
        let mut finals = std::mem::take(&mut self.finals);
        finals.retain(|&life, _| !view.has_retired(life) || self.start_of(life).is_some());
        self.finals = finals;
    }
}
