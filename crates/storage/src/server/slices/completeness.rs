//! How a block server comes to be read alone (rule 8), at its start and after it has been passed over.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{now, planted, sleep};

use super::cursors::Pass;
use super::service::Service;
use crate::map::{Amendment, Awaited, Map};

const REVIEW: Duration = Duration::from_millis(100);
/// A server that holds writes up again and again stays away for twice as long each time, within these bounds.
const FIRST_ABSENCE: Duration = Duration::from_millis(250);
const LONGEST_ABSENCE: Duration = Duration::from_secs(64);

impl Service {
    pub async fn keep_complete(self: Arc<Self>) {
        let mut absence = Duration::ZERO;
        loop {
            let (awaited, began) = (self.get_awaited().await, now());
            self.complete_until_passed_over(awaited).await;
            tracing::info!(
                "writes no longer wait for this server, so it is not read alone for now"
            );
            let relapse =
                if began.elapsed() < LONGEST_ABSENCE { absence * 2 } else { Duration::ZERO };
            absence = relapse.clamp(FIRST_ABSENCE, LONGEST_ABSENCE);
            sleep(absence).await;
        }
    }

    async fn get_awaited(&self) -> Awaited {
        loop {
            let map = self.map();
            if let Some(awaited) = map.awaited(self.id) {
                return awaited;
            }
            self.propose(self.can_keep_up(&map).then_some(Amendment::Await(self.id))).await;
        }
    }

    fn can_keep_up(&self, map: &Map) -> bool {
        map.teams.iter().any(|team| team.involves(self.id))
            && map.teams.iter().all(|team| team.newcomer() != Some(self.id))
            // The new generation would void a newcomer's last pass.
            && map.teams.iter().all(|it| !it.involves(self.id) || it.voters().count() == map.copies)
            && !self.store.folder.health.is_disk_full()
            && self.cursors.lock().behind(map, self.id).is_empty()
    }

    async fn complete_until_passed_over(&self, awaited: Awaited) {
        // A source that has the new generation has listed all that it confirmed under older ones.
        let is_last =
            |pass: &Pass| pass.map >= awaited.since || planted!("slices-complete-without-a-pass");
        let mut map = self.map();
        while map.awaited(self.id) == Some(awaited) {
            if map.server(self.id).is_complete {
                self.root.liaison.map_from(map.number + 1).await;
            } else {
                let has_all = self.cursors.lock().short_of(&map, self.id, is_last).is_empty();
                self.propose(has_all.then_some(Amendment::Complete(awaited))).await;
            }
            map = self.map();
        }
    }

    /// The caller looks at the map again, and so repeats an amendment that has failed.
    async fn propose(&self, amendment: Option<Amendment>) {
        if let Some(amendment) = amendment {
            let _ = self.root.amend(amendment).await;
        }
        sleep(REVIEW).await;
    }
}
