//! The two tasks that write the journal: one commits groups, and one prepares room for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::observe;

use super::journal::{Append, Group};
use super::{Logs, State};
use crate::protocol::Answer;
use crate::server::clients::Replier;
use crate::server::frame::{self, Stamp};

/// A group takes no further append once it holds this many bytes.
const FULL_GROUP: usize = 4 << 20;
/// How many segments are kept ready past the end. When the disk fills, commits that are under way
/// finish in this room, while new ones are refused.
const SEGMENTS_AHEAD: u64 = 2;
/// How many used segments are kept for reuse. The rest are deleted.
const KEPT_FOR_REUSE: usize = 16;

impl Logs {
    pub fn start(self: &Arc<Self>) {
        for (life, intake) in &self.state.lock().intakes {
            observe!("log-durable", life.0.into(), intake.accepted.0, self.health.folder);
        }
        let (writer, preparer) = (self.clone(), self.clone());
        baton_host::spawn_thread("journal", move || async move { writer.commit_groups().await });
        baton_host::spawn(async move { preparer.prepare_segments().await });
    }

    /// Blocks on the disk, on a thread of its own: a hop to another would delay every commit.
    async fn commit_groups(&self) {
        let mut payload = Vec::new();
        loop {
            let Some((position, appends)) = self.take_group() else {
                self.work.notified().await;
                continue;
            };
            payload.clear();
            let contents = Group { appends, follows: self.health.control.load(SeqCst) };
            payload = postcard::to_extend(&contents, payload).expect("appends can be encoded");
            let group = frame::seal(Stamp { run: self.health.run, place: position }, &payload);
            let commit = async || {
                self.journal.write(position, &group)?;
                // Lets the simulator put a crash or a fence between the two.
                baton_host::yield_now().await;
                self.journal.sync(position, group.len())
            };
            self.health.persist(commit, || ()).await;
            for replier in self.publish(position, group.len(), contents.appends).await {
                replier.reply(Ok(Answer::Done));
            }
            // The replies leave when this loop's turn ends.
            baton_host::yield_now().await;
        }
    }

    /// Takes as many queued appends as fit in one group and in the recorded segments.
    fn take_group(&self) -> Option<(u64, Vec<Append>)> {
        let limit = self.journal.limit();
        let mut state = self.state.lock();
        let position = state.extent.end;
        let (mut appends, mut payload_len) = (Vec::new(), Group::OVERHEAD);
        while let Some(len) = state.queue.front().map(|append| append.bytes.len())
            && payload_len < FULL_GROUP
        {
            payload_len += len + Append::OVERHEAD;
            state.needed = position + frame::size(payload_len) as u64;
            if state.needed > state.recorded_limit {
                break;
            }
            state.queued_bytes -= len;
            appends.extend(state.queue.pop_front());
        }
        if self.lacks_room(&state, limit) {
            self.room_wanted.notify_one();
        }
        (!appends.is_empty()).then_some((position, appends))
    }

    /// Shows a durable group to readers, and returns those who wait to hear of it.
    async fn publish(&self, position: u64, len: usize, appends: Vec<Append>) -> Vec<Replier> {
        let mut state = self.unpaused().await;
        let State { index, intakes, extent, .. } = &mut *state;
        extent.end = position + len as u64;
        self.health.journal.store(extent.end, SeqCst);
        for Append { life, at, bytes } in &appends {
            observe!("log-durable", life.0.into(), at.0 + bytes.len() as u64, self.health.folder);
        }
        assert!(index.add(position, appends).is_ok(), "a gap in a log");
        let mut done = Vec::new();
        for (&life, intake) in intakes {
            if let Some(durable) = index.log(life).map(|log| log.extent().end) {
                let waiters = intake.waiters.extract_if(.., |(end, _)| *end <= durable);
                done.extend(waiters.map(|(_, replier)| replier));
            }
        }
        drop(state);
        self.committed.notify_waiters();
        done
    }

    fn lacks_room(&self, state: &State, limit: u64) -> bool {
        limit < state.needed.max(state.extent.end + SEGMENTS_AHEAD * self.journal.segment_size)
    }

    fn has_surplus(&self) -> bool {
        let start = self.state.lock().extent.start;
        let kept = if self.health.is_tight() { 1 } else { KEPT_FOR_REUSE };
        self.journal.has_surplus(start, kept)
    }

    /// Waits until the journal keeps no more used segments than a tight disk allows.
    pub async fn drop_spare_segments(&self) {
        self.room_wanted.notify_one();
        baton_host::until_true(&self.segment_added, || !self.has_surplus()).await;
    }

    async fn prepare_segments(self: Arc<Self>) {
        loop {
            let limit = self.journal.limit();
            let lacks_room = self.lacks_room(&self.state.lock(), limit);
            if !lacks_room && !self.has_surplus() {
                self.room_wanted.notified().await;
                continue;
            }
            let step = async || {
                let _alone = self.renaming.lock().await;
                let (logs, start) = (self.clone(), self.state.lock().extent.start);
                baton_host::blocking(move || {
                    if lacks_room {
                        logs.journal.extend(start)
                    } else {
                        logs.journal.delete_oldest()
                    }
                })
                .await
            };
            // Nodes checkpoint when they hear of a full disk, which frees segments for reuse. But they
            // can't store a block before the appends that are waiting here are durable.
            let is_stuck = || self.state.lock().needed > limit;
            self.health.persist_with_ballast_if(is_stuck, step, || ()).await;
            self.segment_added.notify_waiters();
        }
    }
}
