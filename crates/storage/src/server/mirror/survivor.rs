//! The operator's last resort: going on from one folder that may lack confirmed writes.
//!
//! It is treated like a restore. The logs are cut where nothing depends on a missing append, the
//! lives and timestamps that may have been used meanwhile are skipped, and the result gets a new
//! identity. Nodes that are still running refuse it, and the old mirrors are never contacted.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::{planted, random_u64, rare};
use baton_model::{LifeId, Lsn, View};

use super::{Copied, Lineage, Place};
use crate::Frontier;
use crate::agreement::{Decree, Extents};
use crate::client::Known;
use crate::epoch::CLOCK_LEAD;
use crate::protocol::MAX_LOG_READ;
use crate::server::ServerError;
use crate::server::service::Service;

/// Reads what an append depends on. Storage does not know the format of the logs.
pub type Dependencies = fn(&[u8]) -> Frontier;

impl Service {
    /// Makes this the folder of a server on its own. A mirror's logs are cut by `dependencies`.
    pub async fn secede(&self, dependencies: Option<Dependencies>) -> Result<(), ServerError> {
        let last = self.fence.read().newest().clone();
        let mut ended = self.logs_to_replay(&last, dependencies.is_some())?;
        if let Some(dependencies) = dependencies.filter(|_| !planted!("survivors-keep-whole-logs"))
        {
            self.cut_back(&mut ended, dependencies).await?;
        }
        let skipped = last.view.last_life.skip_ahead(random_u64());
        let skipped = skipped.filter(|_| !planted!("survivors-skip-no-lives"));
        let view = Arc::new(View {
            number: last.view.number.next(),
            members: Vec::new(),
            buckets: last.view.buckets.clone(),
            unretired: ended.keys().copied().collect(),
            last_life: skipped.unwrap_or(last.view.last_life),
        });
        self.fence.write().learn(&Arc::new(Decree { number: last.number + 1, view, ended }));
        *self.holds.lock() = Default::default();
        let ahead = self.clock.lock().next() + CLOCK_LEAD;
        self.clock.lock().raise(ahead);

        let database = random_u64();
        *self.link.known() = Known { database, ..Known::default() };
        let record = &mut *self.record.lock();
        let (database, claimed) = (Some(database), record.place.claimed);
        record.place =
            Place { database, seat: Some(0), claimed, is_whole: true, ..Place::default() };
        (record.lineage, record.cursors) = (Lineage::default(), Default::default());
        tracing::warn!("going on from this folder alone: restart the nodes, and run `baton check`");
        Ok(())
    }

    /// What this folder has of every log that its blocks may be behind on.
    fn logs_to_replay(&self, last: &Decree, is_mirror: bool) -> Result<Extents, ServerError> {
        let (view, unstored) = (&last.view, self.record.lock().copied.unstored.clone());
        let mut finals = self.holds.lock().finals.clone();
        finals.extend(last.ended.iter().map(|(&life, extent)| (life, extent.end)));
        let mut logs = self.logs.extents();
        for (life, extent) in &mut logs {
            extent.end = finals.get(life).map_or(extent.end, |&end| extent.end.min(end));
            extent.start = extent.start.min(extent.end);
        }
        let is_unstored = |life| is_mirror && unstored.start_of(life).is_some();
        logs.retain(|&life, _| !view.has_retired(life) || is_unstored(life));
        let has_hole = |life| {
            let held = logs.get(&life).cloned().unwrap_or_default();
            Some(held.start) > unstored.start_of(life)
                || view.has_retired(life) && finals.get(&life) != Some(&held.end)
        };
        if is_mirror
            && unstored.lives(view.last_life).any(has_hole)
            && !planted!("survivors-ignore-holes")
        {
            rare!("storage-survivor-has-a-hole");
            return Err(ServerError::Incomplete);
        }
        Ok(logs)
    }

    /// Drops appends from the logs' ends, until none depends on one that is missing.
    async fn cut_back(&self, logs: &mut Extents, read: Dependencies) -> Result<(), ServerError> {
        let mut appends = BTreeMap::<LifeId, Vec<(Lsn, Frontier)>>::new();
        for (&life, extent) in &*logs {
            let (mut at, found) = (extent.start, appends.entry(life).or_default());
            while at < extent.end {
                let part = at..extent.end.min(Lsn(at.0 + MAX_LOG_READ));
                for append in self.logs.read(life, part).await.map_err(ServerError::Log)?.1 {
                    found.push((at, read(&append)));
                    at.0 += append.len() as u64;
                }
            }
        }
        let Copied { view, .. } = self.record.lock().copied;
        let mut is_settled = false;
        while !std::mem::replace(&mut is_settled, true) {
            for (life, appends) in &mut appends {
                while let Some((at, _)) = appends.pop_if(|(_, needs)| {
                    let lacks = |(of, end): &(_, Lsn)| logs.get(of).is_some_and(|it| it.end < *end);
                    needs.view > view || needs.logs.iter().any(lacks)
                }) {
                    rare!("storage-survivor-drops-an-append");
                    logs.entry(*life).and_modify(|extent| extent.end = at);
                    is_settled = false;
                }
            }
        }
        Ok(())
    }
}
