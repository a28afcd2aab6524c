//! One node's whole state for one bucket, and every event that can change it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use baton_host::{planted, rare};
use baton_model::{BlockId, BlockMap, BucketId, Damage, LifeId, Lsn, Page, Version, ViewNumber};
use baton_recovery::{History, Replayed};

use crate::effect::Context;
use crate::holder::Holder;
use crate::master::Master;
use crate::message::{Message, ToMaster};
use crate::{
    CheckpointPolicy, Copy, Effect, Envelope, Miss, Mode, Roster, Seniority, Stay, Terms, Ticket,
    Want,
};

/// After any call that takes `&mut self`, drain [`Self::next_effect`] before the next one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bucket {
    cx: Context,
    holder: Holder,
    master: Option<Master>,
}

/// Counts that [`Bucket::count`] adds to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    pub locks_mastered: usize,
    pub locks_held: usize,
    pub lock_bytes: usize,
    pub dirty_blocks: usize,
    pub past_images: usize,
}

/// The cluster's events.
impl Bucket {
    /// The bucket of a new life, in the first view that it sees.
    pub fn new(bucket: BucketId, roster: Arc<Roster>) -> Self {
        let assignment = roster.view.assignment(bucket);
        let (local, effects) = (VecDeque::new(), VecDeque::new());
        let cx = Context { bucket, roster, assignment, local, effects };
        let mut this = Self { cx, holder: Holder::default(), master: None };
        this.begin_epoch();
        this
    }

    pub fn view(&self) -> ViewNumber {
        self.cx.view()
    }

    pub fn adopt(&mut self, roster: Arc<Roster>) {
        assert!(roster.view.number > self.view());
        let assignment = roster.view.assignment(self.cx.bucket);
        self.cx.roster = roster;
        if std::mem::replace(&mut self.cx.assignment, assignment) != assignment {
            if self.is_rebuilding() {
                rare!("a bucket moves on before its rebuild ends");
            }
            self.begin_epoch();
        } else if let Some(master) = &mut self.master {
            master.adopt(&mut self.cx);
        }
    }

    fn begin_epoch(&mut self) {
        let (roster, assignment) = (&self.cx.roster, self.cx.assignment);
        self.master = (assignment.master == roster.me).then(|| Master::new(&self.cx));
        // A life that came later than the master has nothing to report, and is not waited for.
        if roster.survivors_since(assignment.epoch) & roster.bit(roster.me) != 0 {
            self.holder.report(&mut self.cx);
        }
    }

    pub fn receive(&mut self, from: LifeId, envelope: Envelope) {
        let epoch = self.cx.assignment.epoch;
        assert!(envelope.epoch <= epoch, "a message overtook its sender's view");
        let to_holder = matches!(envelope.message, Message::Holder(..));
        if envelope.epoch < epoch && !(to_holder && planted!("rule-11-accept-old-epoch")) {
            rare!("a message of an old epoch is ignored");
        } else if self.cx.roster.has(from) {
            self.dispatch(from, envelope.message);
        }
    }

    fn dispatch(&mut self, from: LifeId, message: Message) {
        let (cx, master) = (&mut self.cx, self.master.as_mut());
        match message {
            Message::Holder(block, message) => self.holder.receive(cx, block, message),
            Message::Master(block, m) => {
                master.expect("this is the master").receive(cx, from, block, m)
            }
            Message::Report(report) => master.expect("this is the master").report(cx, from, report),
            Message::Offer(list) => master.expect("this is the master").offer(cx, from, list),
            Message::Bequest(locks) => self.holder.inherit(cx, &locks),
        }
    }

    /// If not, [`Self::next_effect`] has nothing to do.
    #[inline]
    pub fn has_effects(&self) -> bool {
        !(self.cx.local.is_empty() && self.cx.effects.is_empty())
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        while let Some(message) = self.cx.local.pop_front() {
            self.dispatch(self.cx.roster.me, message);
        }
        self.cx.effects.pop_front()
    }
}

/// Local users of blocks.
impl Bucket {
    pub fn try_read(&mut self, block: BlockId, want: Want) -> Result<Copy, Miss> {
        self.holder.try_read(block, want)
    }

    /// Takes the page out for a change. Give it back with [`Self::unpin`].
    pub fn try_pin(&mut self, block: BlockId, want: Want, log_end: Lsn) -> Result<Copy, Miss> {
        self.holder.try_pin(block, want, log_end)
    }

    pub fn unpin(&mut self, copy: Copy) {
        self.holder.unpin(&mut self.cx, copy);
    }

    /// Starts a wait, or without a ticket a prefetch.
    pub fn wait(
        &mut self,
        block: BlockId,
        want: Want,
        seniority: Seniority,
        ticket: Option<Ticket>,
    ) {
        self.holder.wait(&mut self.cx, block, want, seniority, ticket);
    }

    /// Ends a wait if it can. A writer's copy is pinned. Only [`Want::Resume`] and [`Want::Lock`] can get none.
    pub fn claim(
        &mut self,
        block: BlockId,
        ticket: Ticket,
        log_end: Lsn,
    ) -> Poll<Result<Option<Copy>, Damage>> {
        self.holder.claim(&mut self.cx, block, ticket, log_end)
    }

    /// Asks for a recent copy and no lock. The answer, which may be lost, is [`Effect::Hinted`].
    pub fn ask_for_hint(&mut self, block: BlockId) {
        self.cx.tell_master(block, ToMaster::Hint);
    }

    pub fn abandon(&mut self, block: BlockId, ticket: Ticket) {
        self.holder.abandon(&mut self.cx, block, ticket);
    }

    /// Asks that a pinned block stay until [`Self::stop_lingering`] or [`Self::end_stay`].
    pub fn linger(&mut self, block: BlockId, terms: Terms) -> Stay {
        self.holder.linger(block, terms)
    }

    pub fn renew_stay(&mut self, block: BlockId, stay: Stay, terms: Terms) {
        self.holder.change_keepers(&mut self.cx, block, |keepers| keepers.renew(stay, terms));
    }

    /// Whether another node is waiting for this node's copy of the block.
    pub fn is_wanted(&self, block: BlockId) -> bool {
        self.holder.is_wanted(block)
    }

    pub fn stop_lingering(&mut self, block: BlockId, stay: Stay) {
        self.holder.change_keepers(&mut self.cx, block, |keepers| keepers.remove(stay));
    }
}

/// The ends of effects.
impl Bucket {
    pub fn loaded(&mut self, block: BlockId, result: Result<Page, Damage>) {
        self.holder.loaded(&mut self.cx, block, result);
    }

    /// Storage holds this version of the block, or a later one.
    pub fn stored(&mut self, block: BlockId, version: Version) {
        self.holder.stored(&mut self.cx, block, version);
        self.cx.tell_master(block, ToMaster::Stored(version));
    }

    pub fn durable(&mut self, block: BlockId, durable: Lsn) {
        self.holder.durable(&mut self.cx, block, durable);
    }

    pub fn end_stay(&mut self, block: BlockId, stay: Stay, patience: u8) {
        self.holder.change_keepers(&mut self.cx, block, |keepers| keepers.expire(stay, patience));
    }

    /// Ends a replay that began in `view`.
    pub fn replayed(&mut self, block: BlockId, view: ViewNumber, result: Result<Replayed, Damage>) {
        if let Some(master) = self.master.as_mut().filter(|_| view == self.cx.view()) {
            master.replayed(&mut self.cx, block, result);
        }
    }

    /// Ends a vetting that began in `view`. With no versions, it grants nothing.
    pub fn vetted(&mut self, view: ViewNumber, stored: &[Version]) {
        if let Some(master) = self.master.as_mut().filter(|_| view == self.cx.view()) {
            master.vetted(&mut self.cx, stored);
        }
    }
}

/// Recovery, as a dead node's heir.
impl Bucket {
    /// Asks for the locks on those of `shadows` that are current (rule 29). Each must be a version that
    /// its block has had, and that no crash can undo. [`crate::Event::Inherited`] follows.
    pub fn offer(&mut self, shadows: Vec<Page>) {
        self.holder.offer(&mut self.cx, shadows);
    }

    pub fn is_offering(&self) -> bool {
        self.holder.is_offering()
    }

    /// At most `most` of the blocks that are cached under a lock, and those that are most in use.
    pub fn working_set(&self, most: usize) -> Vec<BlockId> {
        self.holder.working_set(most)
    }
}

/// Recovery, as the master.
impl Bucket {
    pub fn is_rebuilding(&self) -> bool {
        self.master.as_ref().is_some_and(Master::is_rebuilding)
    }

    /// Enters the locks that a rebuild has left in lists, and returns how many. Look-ups are slower
    /// until then.
    pub fn tabulate(&mut self) -> usize {
        self.master.as_mut().map_or(0, |master| master.tabulate(&self.cx))
    }

    /// Forgets the locks of dead holders whose logs are retired. Returns how many entries it visited.
    pub fn sweep(&mut self) -> usize {
        self.master.as_mut().map_or(0, |master| master.sweep(&self.cx))
    }

    /// Pass one has read every log that is unretired in `view`, and found this for the bucket.
    pub fn scanned(&mut self, view: ViewNumber, scan: Result<BlockMap<History>, Damage>) {
        if let Some(master) = self.master.as_mut().filter(|_| view == self.cx.view()) {
            master.scanned(&mut self.cx, scan);
        }
    }

    /// Each block whose dead changes storage may lack, with the last of them. `None` if pass one
    /// has not ended, or this is not the master.
    pub fn unsettled(&self) -> Option<impl Iterator<Item = (BlockId, Version)>> {
        self.master.as_ref()?.unsettled()
    }

    /// Pass two for one block: has its dead changes stored.
    pub fn settle(&mut self, block: BlockId) {
        if let Some(master) = &mut self.master {
            master.settle(&mut self.cx, block);
        }
    }
}

/// Upkeep.
impl Bucket {
    /// Starts to store the blocks that are due. Returns where the log that is still needed starts.
    pub fn checkpoint(&mut self, policy: CheckpointPolicy) -> Lsn {
        self.holder.checkpoint(&mut self.cx, policy)
    }

    /// The blocks that need this node's log, each with the point from which it does.
    pub fn log_users(&self) -> impl Iterator<Item = (Lsn, BlockId)> {
        self.holder.log_users()
    }

    /// Starts to store a block, so that it needs less of the log. `log_end` is as in
    /// [`CheckpointPolicy`].
    pub fn store(&mut self, block: BlockId, log_end: Lsn) {
        self.holder.store(&mut self.cx, block, log_end);
    }

    /// Drops or dooms the blocks that have been idle since the last call, and keeps at most
    /// `bare_locks` locks on blocks that are not cached.
    pub fn evict(&mut self, bare_locks: usize) {
        self.holder.evict(&mut self.cx);
        self.holder.release_beyond(&mut self.cx, bare_locks);
    }

    /// Drops one block now, unless it is dirty or in use. `bare_locks` is as in [`Self::evict`].
    pub fn discard(&mut self, block: BlockId, bare_locks: usize) {
        self.holder.discard(block);
        self.holder.release_beyond(&mut self.cx, bare_locks);
    }

    /// Lets eviction take the blocks that are lingering while their users fetch others.
    pub fn stop_sparing(&mut self) {
        self.holder.stop_sparing();
    }

    /// Call this some time after each new view.
    pub fn flush_doomed(&mut self) {
        self.holder.flush_doomed(&mut self.cx);
    }

    /// How many blocks are cached or on their way.
    pub fn frames(&self) -> usize {
        self.holder.frames()
    }

    /// How many of [`Self::frames`] will go once they are stored.
    pub fn doomed(&self) -> usize {
        self.holder.doomed()
    }

    pub fn has_frame(&self, block: BlockId) -> bool {
        self.holder.has_frame(block)
    }

    /// The lock that this node has on the block.
    pub fn mode(&self, block: BlockId) -> Option<Mode> {
        self.holder.mode(block)
    }

    pub fn locks_mastered(&self) -> usize {
        self.master.as_ref().map_or(0, Master::locks)
    }

    pub fn count(&self, census: &mut Census) {
        census.locks_mastered += self.locks_mastered();
        census.lock_bytes += self.master.as_ref().map_or(0, Master::bytes);
        self.holder.count(census);
    }
}
