//! One stay of this node in the cluster: its view, its messages, its tasks and its end.
//!
//! A view is adopted in this order, which is what rule 6 rests on:
//! 1. Messages from the lives that it fences stop. Outgoing messages start to carry its number, and
//!    [`Life::view`] returns it.
//! 2. The view handlers run, in order of registration. Views come one at a time, and may be skipped.
//! 3. Only then are messages that carry its number delivered.

use std::fmt::Display;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{Evicted, HashMap, LifeId, Member, NodeId, Slot, View, ViewNumber};
use baton_storage::{Session, Storage};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::EndReason;
use crate::link::{Keeper, Link};
use crate::membership::Shared;
use crate::outsiders::Echoes;
use crate::pace::{CONGESTED, Congestion};
use crate::protocol::Event;

/// Names the handler of a message. All channels to one member share one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Locks,
    Recovery,
    Transactions,
    Sql,
}

type MessageHandler = Box<dyn Fn(LifeId, &[u8]) + Send + Sync>;
type ViewHandler = Box<dyn Fn(&Arc<View>) + Send + Sync>;
pub(crate) type MessageHandlers = [Option<MessageHandler>; Channel::Sql as usize + 1];

/// Handlers often hold the life that holds them. So once it starts they belong to its tasks, and go
/// when those do.
#[derive(Default)]
struct Handlers {
    messages: MessageHandlers,
    views: Vec<ViewHandler>,
}

struct Circle {
    view: Arc<View>,
    /// The other members, and any later lives that have been written to or have called.
    links: HashMap<LifeId, Arc<Link>>,
}

pub struct Life {
    member: Member,
    shared: Arc<Shared>,
    storage: Session,
    /// The connections that outlast it.
    control: Storage,
    database: u64,
    circle: RwLock<Circle>,
    congestion: Mutex<Congestion>,
    pub(crate) echoes: Echoes,
    has_queue: AtomicBool,
    /// The last view whose handlers have run.
    adopted: watch::Sender<ViewNumber>,
    handlers: Mutex<Option<Handlers>>,
    log_test_wanted: Notify,
    has_all_work: AtomicBool,
    spared: Mutex<Vec<LifeId>>,
    end: OnceLock<EndReason>,
    /// One for each worker, so that waiters on different workers share no mutex.
    on_end: Vec<Notify>,
}

impl Life {
    pub(crate) fn new(
        id: LifeId,
        view: Arc<View>,
        storage: &Storage,
        on: Arc<Shared>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: view.member(id).expect("the view admits this life").clone(),
            shared: on,
            storage: storage.session(id),
            control: storage.clone(),
            database: storage.database(),
            circle: RwLock::new(Circle { view, links: HashMap::default() }),
            congestion: Mutex::default(),
            echoes: Echoes::default(),
            has_queue: false.into(),
            adopted: watch::Sender::default(),
            handlers: Mutex::new(Some(Handlers::default())),
            log_test_wanted: Notify::new(),
            has_all_work: false.into(),
            spared: Mutex::default(),
            end: OnceLock::new(),
            on_end: (0..baton_host::workers()).map(|_| Notify::new()).collect(),
        })
    }

    pub(crate) fn control(&self) -> &Storage {
        &self.control
    }

    pub fn id(&self) -> LifeId {
        self.member.life
    }

    pub fn node(&self) -> NodeId {
        self.member.node
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    /// The database's random ID.
    pub fn database(&self) -> u64 {
        self.database
    }

    pub fn view(&self) -> Arc<View> {
        self.circle.read().view.clone()
    }

    /// The last life that has been admitted, by a round trip. [`Self::view`] may lag behind.
    pub async fn last_admitted(&self) -> Result<LifeId, Evicted> {
        Ok(self.until_ended(self.control.view()).await?.last_life)
    }

    /// How long a member may be silent before it is suspected.
    pub fn silence(&self) -> std::time::Duration {
        self.shared.config.timing.silence
    }

    /// Whether this node's packets stand in a queue, or would without a long pace.
    pub fn is_congested(&self) -> bool {
        self.storage.pace().get() >= CONGESTED
    }

    /// Whether they still do so, by the last round of probes.
    pub fn has_queue(&self) -> bool {
        self.has_queue.load(Ordering::Relaxed)
    }

    /// What probes have lately taken, to each member that has answered one.
    pub fn round_trips(&self) -> Vec<(Slot, Duration)> {
        let (view, congestion) = (self.view(), self.congestion.lock());
        let timed = |it: &Member| Some((it.slot, congestion.round_trip(it.life)?));
        view.members.iter().filter_map(timed).collect()
    }

    /// It is closed when the life ends.
    pub fn storage(&self) -> &Session {
        &self.storage
    }

    /// Sets the handler of a channel. It gets the sender and the message, which
    /// [`Self::decode`] reads. It runs on the worker that read the message, and must not block.
    pub fn on_message(
        &self,
        channel: Channel,
        handler: impl Fn(LifeId, &[u8]) + Send + Sync + 'static,
    ) {
        self.register(|handlers| {
            let earlier = handlers.messages[channel as usize].replace(Box::new(handler));
            assert!(earlier.is_none(), "{channel:?} has a handler already");
        });
    }

    /// Reads a member's message. If that fails, this life ends: the sender may be waiting for an answer,
    /// and only a change of view tells it that none will come.
    pub fn decode<'a, T: Deserialize<'a>>(&self, from: LifeId, bytes: &'a [u8]) -> Option<T> {
        let end = |error: &_| self.end(format_args!("life {from} sent a bad message: {error}"));
        baton_wire::decode(bytes).inspect_err(end).ok()
    }

    /// Adds a handler for the first view and later ones. It runs on the worker that started the
    /// life, beside the delivery of older views' messages on other workers.
    pub fn on_view(&self, handler: impl Fn(&Arc<View>) + Send + Sync + 'static) {
        self.register(|handlers| handlers.views.push(Box::new(handler)));
    }

    /// Has `append` called while another member's log is stalled. It must make an append durable,
    /// which shows that member that storage is not to blame. A tick goes with it, since ticks can wait
    /// for the disk too, in a queue of their own.
    pub fn test_log_with(
        self: &Arc<Self>,
        append: impl AsyncFn() -> Result<(), Evicted> + 'static,
    ) {
        let life = self.clone();
        self.spawn(async move {
            loop {
                life.log_test_wanted.notified().await;
                if let (Ok(()), Ok(_)) = futures::join!(append(), life.storage().tick(1)) {
                    life.shared.tell(Event::LogTested);
                }
            }
        });
    }

    /// Calls the view handlers with the first view, and begins to deliver messages.
    pub fn start(self: &Arc<Self>) {
        let handlers = self.handlers.lock().take().expect("a life starts once");
        let (on_message, on_view) = (Arc::new(handlers.messages), handlers.views);
        self.adopt(self.view(), LifeId(0), &on_message, &on_view);
        let life = self.clone();
        self.spawn(async move {
            let mut views = life.shared.view.subscribe();
            loop {
                let last = life.view();
                let next = views.wait_for(|view| view.number > last.number).await;
                let next = next.expect("this life holds the sender").clone();
                if !next.has(life.id()) {
                    return life.end_for(EndReason::Evicted);
                }
                life.adopt(next, last.last_life, &on_message, &on_view);
            }
        });
    }

    /// Sends to another life, once and in order, unless either is evicted first. It never waits, so
    /// any worker may call it, even under a mutex. A life that this one has not yet seen admitted
    /// gets the message later.
    pub fn send(&self, to: LifeId, channel: Channel, message: &impl Serialize) {
        assert_ne!(to, self.id(), "a life does not send to itself");
        self.shared().note_message();
        let circle = self.circle.read();
        let result = match circle.links.get(&to) {
            _ if self.is_ended() => return,
            Some(link) => link.send(channel, &circle.view, &self.storage, message),
            None if circle.view.fences(to) => return,
            None => {
                drop(circle);
                self.link(to);
                return self.send(to, channel, message);
            }
        };
        if result.is_err() {
            self.end(format!("life {to} fell too far behind with its messages"));
        }
    }

    /// Whether no other member is likely to want its blocks, or to have much to say to it.
    pub fn is_alone(&self) -> bool {
        self.has_all_work.load(Ordering::Relaxed) || self.circle.read().view.members.len() == 1
    }

    /// Says whether the other members only stand by.
    pub fn set_has_all_work(&self, has_all_work: bool) {
        self.has_all_work.store(has_all_work, Ordering::Relaxed);
    }

    /// Names the members that are too slow to be given work for the others.
    pub fn spare(&self, members: &[LifeId]) {
        members.clone_into(&mut self.spared.lock());
    }

    /// The members of `view` that are not spared, or all if that leaves none.
    pub fn unspared(&self, view: &View) -> Vec<LifeId> {
        let spared = self.spared.lock();
        let spares_all = view.lives().all(|life| spared.contains(&life));
        view.lives().filter(|life| spares_all || !spared.contains(life)).collect()
    }

    pub fn is_spared(&self, member: LifeId) -> bool {
        self.spared.lock().contains(&member)
    }

    /// The oldest member that is not spared, for work that is best done in one place. Members may disagree on it
    /// for a moment, so no answer may depend on that.
    pub fn steward(&self) -> LifeId {
        self.unspared(&self.view())[0]
    }

    /// Waits until little that was sent to `to` is still on its way. For senders of bulk.
    pub async fn drained(&self, to: LifeId) -> Result<(), Evicted> {
        match self.link(to) {
            Some(link) => self.until_ended(link.drained()).await,
            None => Ok(()),
        }
    }

    /// Waits until a view that satisfies `condition` has been adopted, handlers included.
    pub async fn wait_for_view(
        &self,
        condition: impl Fn(&View) -> bool,
    ) -> Result<Arc<View>, Evicted> {
        self.until_ended(async {
            loop {
                let view = self.view();
                self.adopted(view.number).await;
                if condition(&view) {
                    return view;
                }
                self.adopted(view.number.next()).await;
            }
        })
        .await
    }

    /// Gets a view installed that no longer lists these logs as unretired. The caller vouches that
    /// storage holds every change in them (rule 16).
    pub async fn retire(&self, logs: &[LifeId]) -> Result<(), Evicted> {
        self.shared.tell(Event::Retire(logs.to_vec()));
        let is_done = |view: &View| logs.iter().all(|&log| view.has_retired(log));
        self.wait_for_view(is_done).await.map(drop)
    }

    /// Runs a task on this worker, and drops it when the life ends.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + 'static) {
        baton_host::spawn(self.clone().confine(task));
    }

    /// Like [`Self::spawn`], on the given worker.
    pub fn spawn_on<F: Future<Output = ()> + 'static>(
        self: &Arc<Self>,
        worker: usize,
        make: impl FnOnce() -> F + Send + 'static,
    ) {
        let life = self.clone();
        baton_host::spawn_on(worker, move || life.confine(async move { make().await }));
    }

    /// Runs `work`, which is never polled once the life has ended.
    pub async fn until_ended<T>(&self, work: impl Future<Output = T>) -> Result<T, Evicted> {
        let (mut work, mut ended) = (pin!(work), pin!(self.ended()));
        poll_fn(|cx| match self.is_ended() {
            true => Poll::Ready(Err(Evicted)),
            false => match work.as_mut().poll(cx) {
                Poll::Ready(output) => Poll::Ready(Ok(output)),
                Poll::Pending => ended.as_mut().poll(cx).map(|_| Err(Evicted)),
            },
        })
        .await
    }

    pub async fn ended(&self) -> &EndReason {
        loop {
            let notified = self.on_end[baton_host::worker() % self.on_end.len()].notified();
            if let Some(reason) = self.end.get() {
                return reason;
            }
            notified.await;
        }
    }

    pub fn is_ended(&self) -> bool {
        self.end.get().is_some()
    }

    /// Gives this life up, and so gets it evicted. It may be called under a mutex, and again.
    pub fn end(&self, reason: impl Display) {
        self.end_for(EndReason::GaveUp(reason.to_string()));
    }

    /// Ends this life because storage has refused it, which can come before the view that says so.
    pub fn end_as_fenced(&self) {
        self.end_for(EndReason::Evicted);
    }

    /// Waits until this process lacks storage or half of the nodes. No next life will come soon then.
    pub async fn cut_off(&self) {
        drop(self.shared.cut_off.subscribe().wait_for(|&is_cut_off| is_cut_off).await);
    }

    /// Says how many locks this life's average bucket has, which paces the handing over of buckets.
    pub fn set_bucket_locks(&self, locks: usize) {
        self.shared.tell(Event::BucketLocks(locks));
    }

    /// Ends this life, and waits a moment for the others to take over. The last member, or one of
    /// too few, stays in the view until nodes start again.
    pub async fn leave(&self) {
        self.end_for(EndReason::Left);
        let mut views = self.shared.view.subscribe();
        let is_over = views.wait_for(|view| !view.has(self.id()) || view.members.len() == 1);
        drop(baton_host::timeout(self.shared.config.timing.silence, is_over).await);
    }

    pub(crate) fn end_for(&self, reason: EndReason) {
        if planted!("rule-5-life-goes-on") && reason == EndReason::Evicted {
            return;
        }
        if self.end.set(reason.clone()).is_ok() {
            self.shared.tell(Event::End(self.id(), reason));
            self.storage.close();
            self.on_end.iter().for_each(Notify::notify_waiters);
        }
    }

    pub(crate) fn revise_pace(&self, learn: impl FnOnce(&mut Congestion)) {
        let mut congestion = self.congestion.lock();
        learn(&mut congestion);
        self.storage.pace().set(congestion.pace());
        self.has_queue.store(congestion.has_queue(), Ordering::Relaxed);
    }

    pub(crate) fn test_log(&self) {
        self.log_test_wanted.notify_waiters();
    }

    pub(crate) fn forget_handlers(&self) {
        let handlers = self.handlers.lock().take();
        drop(handlers);
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.shared
    }

    /// The link to `life`, unless it is fenced.
    pub(crate) fn link(&self, life: LifeId) -> Option<Arc<Link>> {
        let Circle { view, links } = &mut *self.circle.write();
        if life > view.last_life {
            rare!("membership-link-before-view");
        }
        (!view.fences(life)).then(|| links.entry(life).or_default().clone())
    }

    /// Waits until the handlers have run for `view` or a later one, and returns which.
    pub(crate) async fn adopted(&self, view: ViewNumber) -> ViewNumber {
        let mut adopted = self.adopted.subscribe();
        *adopted.wait_for(|&adopted| adopted >= view).await.expect("`self` holds the sender")
    }

    fn register(&self, add: impl FnOnce(&mut Handlers)) {
        add(self.handlers.lock().as_mut().expect("handlers are registered before the start"));
    }

    async fn confine(self: Arc<Self>, task: impl Future<Output = ()>) {
        let _ = self.until_ended(task).await;
    }

    /// Members up to `known` have their keepers already.
    fn adopt(
        self: &Arc<Self>,
        view: Arc<View>,
        known: LifeId,
        on_message: &Arc<MessageHandlers>,
        on_view: &[ViewHandler],
    ) {
        // A cut waits for a running handler, which may be sending, so the lock is not held meanwhile.
        let links = self.circle.read().links.clone();
        links.iter().filter(|&(&life, _)| view.fences(life)).for_each(|(_, link)| link.cut());
        {
            let mut circle = self.circle.write();
            circle.links.retain(|&life, _| !view.fences(life));
            circle.view = view.clone();
        }
        self.revise_pace(|congestion| congestion.retain(|life| view.has(life)));
        for peer in view.members.iter().filter(|m| m.life > known && m.life != self.id()) {
            let link = self.link(peer.life).expect("a member is not fenced");
            Keeper::start(self.clone(), link, peer.clone(), on_message.clone());
        }
        on_view.iter().for_each(|handler| handler(&view));
        self.adopted.send_replace(view.number);
    }
}
