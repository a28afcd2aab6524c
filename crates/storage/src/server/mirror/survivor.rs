//! The operator's last resort: going on from one folder that may lack confirmed writes.
//!
//! It is treated like a restore. The logs are cut where nothing depends on a missing append, the
//! lives and timestamps that may have been used meanwhile are skipped, and the result gets a new
//! identity. Nodes that are still running refuse it, and the old mirrors are never contacted.

use std::sync::Arc;

use baton_host::{planted, random_u64, rare};
use baton_model::View;

use super::Place;
use crate::agreement::{Decree, Extents};
use crate::client::Known;
use crate::epoch::CLOCK_LEAD;
use crate::holdings::{Holdings, Needs, cut_back};
use crate::server::ServerError;
use crate::server::service::Service;

impl Service {
    /// Makes this the folder of a server on its own.
    pub async fn secede(&self) -> Result<(), ServerError> {
        let last = self.fence.read().newest().clone();
        let is_mirror = self.record.lock().place.needs_others();
        let ended = if is_mirror {
            self.cut_alone(&last).await?
        } else {
            let mut logs = self.logs.extents();
            logs.retain(|&life, _| last.view.has(life));
            logs.extend(last.ended.clone());
            logs
        };
        let skipped = last.view.last_life.skip_ahead(random_u64());
        let skipped = skipped.filter(|_| !planted!("survivors-skip-no-lives"));
        let view = Arc::new(View {
            number: last.view.number.next(),
            members: Vec::new(),
            level: last.view.level,
            buckets: last.view.buckets.clone(),
            unretired: ended.keys().copied().collect(),
            last_life: skipped.unwrap_or(last.view.last_life),
        });
        ended.iter().for_each(|(&life, extent)| self.logs.keep_from(life, extent.start));
        let decree = Arc::new(Decree { number: last.number + 1, view, ended, map: None });
        self.fence.write().learn(&decree);
        *self.holds.lock() = Default::default();
        self.holds.lock().learn(&decree);
        let ahead = self.clock.lock().next() + CLOCK_LEAD;
        self.clock.lock().raise(ahead);

        let database = random_u64();
        *self.link.known() = Known { database, ..Known::default() };
        let record = &mut *self.record.lock();
        let (database, claimed) = (Some(database), record.place.claimed);
        record.place =
            Place { database, seat: Some(0), claimed, is_whole: true, ..Place::default() };
        (record.lineage, record.cursors, record.origin) = Default::default();
        (record.rebuilt_in, record.restarts) = Default::default();
        tracing::warn!("going on from this folder alone: restart the nodes, and run `baton check`");
        Ok(())
    }

    /// A mirror that has skipped what the others trimmed is not, until a later pass has copied the blocks.
    pub(super) fn is_fit_to_go_on_alone(&self) -> bool {
        let last = self.fence.read().newest().clone();
        let is_mirror = self.record.lock().place.needs_others();
        !is_mirror || !self.holdings_after(&last).1
    }

    /// What this folder holds if `last` stands, and whether some change may be missing from that.
    fn holdings_after(&self, last: &Decree) -> (Holdings, bool) {
        let mut holdings = self.holdings();
        holdings.finals.extend(last.ended.iter().map(|(&life, extent)| (life, extent.end)));
        let epochs = self.record.lock().lineage.epochs.clone();
        let has_hole = holdings.has_hole(&last.view, &epochs);
        (holdings, has_hole)
    }

    /// The logs of a mirror's folder, cut to a consistent state.
    async fn cut_alone(&self, last: &Decree) -> Result<Extents, ServerError> {
        let (holdings, has_hole) = self.holdings_after(last);
        if has_hole && !planted!("survivors-ignore-holes") {
            rare!("storage-survivor-has-a-hole");
            return Err(ServerError::Incomplete);
        }
        let (mut logs, mut needs) = (holdings.to_replay(&last.view), Needs::new());
        for (&life, extent) in &logs {
            needs.insert(life, self.needs_of(life, extent, None).await.map_err(ServerError::Log)?);
        }
        if !planted!("survivors-keep-whole-logs") {
            cut_back(&mut logs, &mut needs, holdings.view);
        }
        Ok(logs)
    }
}
