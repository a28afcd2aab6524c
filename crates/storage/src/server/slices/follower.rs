//! Copying from one other block server whatever it has of this one's slices in a later version.
//!
//! The same task catches a voter up and fills a newcomer. It takes turns between following the other's list
//! of writes and comparing a part of their tables, so a comparison may last far longer than the list does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, now, planted, rare, timeout};
use baton_model::{BlockId, Page, Version};

use super::copying::{Manner, Unread};
use super::cursors::{Pass, Source};
use super::service::Service;
use crate::map::{Map, ServerId, SliceSet};
use crate::protocol::{Answer, Changes, Request};
use crate::{Error, Frontier};

/// How often the other server is asked for its writes. It is less often if writes are paced.
const PERIOD: Duration = Duration::from_millis(250);
/// How often it is asked again for the blocks that it could not read.
const RETRY_OWED: Duration = Duration::from_secs(1);
/// For how long a newcomer tries to copy a block that is damaged on every holder in its reach.
const PATIENCE: Duration = Duration::from_secs(10);
/// With more unreadable blocks than this, the follower waits for the other's disk.
const MOST_OWED: usize = 4096;

pub struct Follower {
    service: Arc<Service>,
    source: ServerId,
    /// Where the comparison that is under way goes on.
    compared_to: BlockId,
    /// The blocks that the source could not read, with their versions and since when.
    owed: BTreeMap<BlockId, (Version, Instant)>,
    owed_tried_at: Instant,
}

impl Follower {
    pub async fn run(service: Arc<Service>, source: ServerId) {
        let (compared_to, owed, owed_tried_at) = Default::default();
        let mut follower = Self { service, source, compared_to, owed, owed_tried_at };
        // An earlier follower has taken its list of owed blocks with it.
        follower.with_state(|state| state.keep_only(state.cursor.covered - state.owed));
        loop {
            if let Err(error) = follower.step().await {
                tracing::debug!(%error, "blocks could not be copied");
                baton_host::sleep(PERIOD / 5).await;
            }
        }
    }

    fn with_state<T>(&self, use_it: impl FnOnce(&mut Source) -> T) -> T {
        use_it(self.service.cursors.lock().of(self.source))
    }

    async fn step(&mut self) -> Result<(), Error> {
        let map = self.service.map();
        let shared = map.slices_from(self.source, self.service.id);
        let is_comparing = self.choose_comparison(&map, shared);
        if self.owed.len() > MOST_OWED {
            baton_host::sleep(RETRY_OWED).await;
        } else if self.follow_list(&map, is_comparing).await? && is_comparing {
            self.compare_some().await?;
        }
        if !self.owed.is_empty() && self.owed_tried_at.elapsed() >= RETRY_OWED {
            self.owed_tried_at = now();
            self.collect_owed(&map, shared).await?;
        }
        Ok(())
    }

    /// Says whether there is one to go on with.
    fn choose_comparison(&mut self, map: &Map, shared: SliceSet) -> bool {
        let mut cursors = self.service.cursors.lock();
        let state = cursors.of(self.source);
        state.keep_only(shared);
        if planted!("slices-share-one-cursor") && !state.cursor.covered.is_empty() {
            state.cursor.covered = shared;
        }
        if state.comparing.is_empty() {
            // A server that has yet to answer must not keep the others from fetching those slices.
            let wanted = if state.pass.is_fresh() {
                shared - state.cursor.covered
            } else {
                SliceSet::default()
            };
            let next = cursors.next_to_compare(map, wanted);
            let state = cursors.of(self.source);
            (state.comparing, state.compared_at, self.compared_to) = (next, now(), BlockId(0));
        }
        !cursors.of(self.source).comparing.is_empty()
    }

    /// Copies the next part of the list of writes, and says whether that was the last.
    async fn follow_list(&mut self, map: &Map, is_comparing: bool) -> Result<bool, Error> {
        let (began, asked) = (now(), self.with_state(|it| (it.cursor.through, it.followed())));
        let Changes { written, through, has_more, .. } = match self
            .service
            .others
            .ask(self.source, Request::SliceChanges(Box::new(asked)))
            .await?
        {
            Answer::Changes(changes) => *changes,
            other => other.mismatched(),
        };
        let Some(written) = written else {
            if !asked.1.is_empty() {
                rare!("slices-list-has-a-gap");
            }
            self.with_state(|state| {
                state.keep_only(SliceSet::default());
                (state.cursor.through, state.pass.began) = (Some(through), began);
            });
            return Ok(false);
        };
        let generation = map.generation_of(self.service.id);
        let is_news = self.with_state(|it| {
            it.pass.map < generation
                || it.pass.slices != it.cursor.covered - it.owed
                || !it.pass.is_fresh()
        });
        if !has_more && !is_comparing && !is_news {
            // Most of these writes are on their way here from their nodes.
            let liaison = &self.service.root.liaison;
            let next_generation = async {
                let mut map = liaison.map();
                while map.generation_of(self.service.id) == generation {
                    map = liaison.map_from(map.number + 1).await;
                }
            };
            let _ = timeout(PERIOD + 4 * liaison.link.chart.pace(), next_generation).await;
        }
        // A newcomer gets no writes from the nodes, so it must keep up with the list at any pace.
        let is_newcomer = map.teams.iter().any(|team| team.newcomer() == Some(self.service.id));
        self.copy(written, if has_more && !is_newcomer { Manner::InBulk } else { Manner::AtOnce })
            .await?;
        self.with_state(|state| {
            state.cursor.through = Some(through);
            if !has_more {
                state.pass =
                    Pass { slices: state.cursor.covered - state.owed, map: map.number, began };
            }
        });
        self.service.passed.notify_one();
        Ok(!has_more)
    }

    async fn compare_some(&mut self) -> Result<(), Error> {
        let slices = Box::new(self.with_state(|state| state.comparing));
        match self
            .service
            .others
            .ask(self.source, Request::ListSlices(self.compared_to, slices))
            .await?
        {
            Answer::Scanned(Some(scan)) => {
                let theirs = scan.found.into_iter().map(|(id, version)| Ok((id, version?)));
                self.copy(theirs.collect::<Result<_, Error>>()?, Manner::InBulk).await?;
                self.compared_to = scan.next;
            }
            Answer::Scanned(None) => self.with_state(|state| {
                state.cursor.covered = state.cursor.covered | std::mem::take(&mut state.comparing);
            }),
            other => other.mismatched(),
        }
        Ok(())
    }

    /// Returns the blocks that the source could not read, which it then owes.
    async fn copy(
        &mut self,
        theirs: Vec<(BlockId, Version)>,
        manner: Manner,
    ) -> Result<Vec<Unread>, Error> {
        let progressed = || self.with_state(|state| state.compared_at = now());
        progressed();
        let unread = self.service.copy_newer(self.source, theirs, manner, progressed).await?;
        for &Unread { id, version, .. } in &unread {
            rare!("slices-copy-meets-damage");
            let since = self.owed.get(&id).map(|&(_, since)| since).unwrap_or_else(|| {
                tracing::warn!(block = %id, "waiting for a block that another server cannot read");
                now()
            });
            self.owed.insert(id, (version, since));
        }
        self.note_owed_slices();
        Ok(unread)
    }

    fn note_owed_slices(&self) {
        let size = self.service.store.blocks.places().size;
        let owed = self.owed.keys().filter_map(|&id| size.slice_of(id)).collect();
        self.with_state(|state| state.owed = owed);
    }

    /// Asks all holders for the blocks that the source could not read. If none has one, a newcomer at last
    /// takes it over as damaged, so that the rest can move. A disk that only fails to read may yet succeed,
    /// so for that it waits, and the leaver keeps what may be the only copy.
    async fn collect_owed(&mut self, map: &Map, shared: SliceSet) -> Result<(), Error> {
        let (service, id) = (self.service.clone(), self.service.id);
        self.owed.retain(|&block, _| map.slice_of(block).is_some_and(|it| shared.contains(it)));
        let owed = Vec::from_iter(self.owed.iter().map(|(&block, &(version, _))| (block, version)));
        service.fetch_from_holders(&owed).await;
        for Unread { id: block, version, is_damaged } in self.copy(owed, Manner::AtOnce).await? {
            let team = map.slice_of(block).and_then(|slice| map.team(slice));
            let is_newcomer = team.is_some_and(|team| team.newcomer() == Some(id));
            if is_damaged && is_newcomer && self.owed[&block].1.elapsed() >= PATIENCE {
                rare!("slices-move-a-lost-block");
                tracing::error!(%block, "a block is damaged on the other servers, so it is damaged here too");
                let lost = Page::lost(block, version, service.store.blocks.block_size());
                service.store.copy_in(vec![lost], &Frontier::default()).await?;
            }
        }
        self.owed.retain(|&block, &mut (version, _)| service.lacks(block, version));
        self.note_owed_slices();
        Ok(())
    }
}
