//! The modelled cluster: real buckets, with everything around them reduced to a few fields.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;

use baton_locks::{
    Bucket, CheckpointPolicy, Copy, Effect, Envelope, Mode, Replay, Roster, Ticket, Want,
};
use baton_log::{Change, Edits};
use baton_model::{
    Assignment, BlockId, BlockMap, BucketId, LifeId, Lsn, Member, NodeId, Page, Slot, Version,
    View, ViewNumber,
};
use baton_recovery::{History, Replayed, Replaying};

const BLOCK: BlockId = BlockId(0);
/// Change n puts its writer's life in byte n, so a page shows its whole history.
const BODY: [u8; 8] = [0; 8];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    pub reads: u8,
    pub crashes: u8,
    pub joins: u8,
    pub checkpoints: u8,
    pub evictions: u8,
    pub hints: u8,
    pub offers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ask(LifeId, Want),
    AskForHint(LifeId),
    /// Of a shadow at any version that is durable.
    Offer(LifeId, Version),
    Checkpoint(LifeId),
    Evict(LifeId),
    /// The second life takes the bucket, if the first had it.
    Crash(LifeId, LifeId),
    Join {
        takes_bucket: bool,
    },
    Deliver(LifeId, LifeId),
    Adopt(LifeId),
    Flush(LifeId),
    Finish(LifeId, usize),
    Scan(LifeId),
    Settle(LifeId),
    Retire,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    bucket: Bucket,
    view: Arc<View>,
    /// Effects that wait for storage.
    pending: Vec<Effect>,
    /// What the node's one user waits for, the oldest version that it may get, and its ticket.
    user: Option<(Want, Version, Ticket)>,
    settling: bool,
    /// What storage answers to the vetting that is under way. It is taken at once, and so is as stale as can be.
    vetted: Version,
}

/// Position n holds the log's nth change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    changes: Vec<Version>,
    trimmed: usize,
    durable: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub is_broken: bool,
    budget: Budget,
    view: Arc<View>,
    nodes: BTreeMap<LifeId, Arc<Node>>,
    links: BTreeMap<(LifeId, LifeId), VecDeque<(ViewNumber, Envelope)>>,
    logs: BTreeMap<LifeId, Log>,
    stored: Version,
    /// Who made each version that has not been lost with its node.
    writers: Vec<LifeId>,
}

fn admit(view: &mut View, takes_bucket: bool) -> LifeId {
    let life = view.last_life.next();
    let slot = (0..).map(Slot).find(|&slot| view.members.iter().all(|m| m.slot != slot)).unwrap();
    let (node, sql, peer) = (NodeId(slot.0.into()), String::new(), String::new());
    view.members.push(Member {
        life,
        node,
        slot,
        admitted: view.number,
        token: 0,
        sql,
        peer,
        levels: baton_model::Levels::SUPPORTED,
    });
    if takes_bucket {
        view.buckets = vec![Assignment { master: life, epoch: view.number }];
    }
    view.last_life = life;
    life
}

impl World {
    pub fn new(nodes: u32, budget: Budget) -> Self {
        let mut view = View { number: ViewNumber(1), ..View::default() };
        let lives: Vec<_> = (0..nodes).map(|_| admit(&mut view, true)).collect();
        let (nodes, links, logs, stored, writers) = Default::default();
        let view = Arc::new(view);
        let mut world =
            Self { is_broken: false, budget, view, nodes, links, logs, stored, writers };
        lives.into_iter().for_each(|life| world.start(life));
        // A join's rebuild is explored, so the first one need not be.
        while let Some(&(from, to)) = world.links.keys().next() {
            world = world.after(Action::Deliver(from, to));
        }
        world
    }

    pub fn broken(&self) -> Self {
        Self { is_broken: true, ..self.clone() }
    }

    pub fn locks_exclude(&self) -> bool {
        let modes: Vec<_> =
            self.nodes.values().filter_map(|node| node.bucket.mode(BLOCK)).collect();
        modes.len() == 1 || !modes.contains(&Mode::Exclusive)
    }

    pub fn is_stuck(&self) -> bool {
        let mut due = Vec::new();
        self.due(&mut due);
        let waits =
            self.nodes.values().any(|node| node.user.is_some() || node.bucket.is_offering());
        due.is_empty() && (waits || !self.view.unretired.is_empty())
    }

    /// What must happen sooner or later.
    pub fn due(&self, actions: &mut Vec<Action>) {
        for (&(from, to), link) in &self.links {
            if link[0].0 <= self.nodes[&to].view.number {
                actions.push(Action::Deliver(from, to));
            }
        }
        for (&life, node) in &self.nodes {
            let log = &self.logs[&life];
            actions.extend((log.durable < log.changes.len()).then_some(Action::Flush(life)));
            actions.extend((node.view != self.view).then_some(Action::Adopt(life)));
            for (at, effect) in node.pending.iter().enumerate() {
                let (Effect::AwaitDurable(_, needs)
                | Effect::Write(_, needs)
                | Effect::SendCopy { lsn: needs, .. }) = *effect
                else {
                    actions.push(Action::Finish(life, at));
                    continue;
                };
                actions.extend((needs.0 <= log.durable as u64).then_some(Action::Finish(life, at)));
            }
            let dead = &node.view.unretired;
            if node.view.buckets[0].master == life && !dead.is_empty() {
                let readable = dead.iter().all(|dead| self.logs.contains_key(dead));
                match node.bucket.unsettled().map(Iterator::count) {
                    None if readable => actions.push(Action::Scan(life)),
                    Some(0) if node.view == self.view => actions.push(Action::Retire),
                    Some(1) if !node.settling => actions.push(Action::Settle(life)),
                    _ => {}
                }
            }
        }
    }

    /// What users and faults may do.
    pub fn optional(&self, actions: &mut Vec<Action>) {
        let (budget, master) = (self.budget, self.view.buckets[0].master);
        let mut offer = |left: u8, action| actions.extend((left > 0).then_some(action));
        offer(budget.joins, Action::Join { takes_bucket: true });
        offer(budget.joins, Action::Join { takes_bucket: false });
        for (&life, node) in &self.nodes {
            if node.user.is_none() {
                offer(budget.writes, Action::Ask(life, Want::Write));
                offer(budget.reads, Action::Ask(life, Want::Look));
            }
            offer(budget.hints, Action::AskForHint(life));
            if !node.view.unretired.is_empty() {
                let versions = (0..=self.durable_version().0).map(Version);
                versions.for_each(|version| offer(budget.offers, Action::Offer(life, version)));
            }
            if node.bucket.has_frame(BLOCK) || life == master {
                offer(budget.checkpoints, Action::Checkpoint(life));
            }
            if node.bucket.has_frame(BLOCK) {
                offer(budget.evictions, Action::Evict(life));
            }
            let heirs = self.nodes.keys().filter(|&&heir| heir != life);
            for &heir in heirs.take(if life == master { usize::MAX } else { 1 }) {
                offer(budget.crashes, Action::Crash(life, heir));
            }
        }
    }

    pub fn after(&self, action: Action) -> Self {
        let mut world = self.clone();
        world.apply(action);
        world
    }

    fn apply(&mut self, action: Action) {
        match action {
            Action::Ask(life, want) => {
                *if want == Want::Write {
                    &mut self.budget.writes
                } else {
                    &mut self.budget.reads
                } -= 1;
                let floor = self.durable_version();
                // Later lives are the older users, so that some requests overtake others.
                let seniority = baton_locks::Seniority((u32::MAX - life.0).into());
                // Only readers' tickets are compared, so writers share one and add no states.
                let later = if want == Want::Write { 0 } else { u8::MAX - self.budget.reads };
                let ticket = Ticket(later.into());
                self.on(life, |node| {
                    node.user = Some((want, floor, ticket));
                    node.bucket.wait(BLOCK, want, seniority, Some(ticket));
                });
            }
            Action::AskForHint(life) => {
                self.budget.hints -= 1;
                self.on(life, |node| node.bucket.ask_for_hint(BLOCK));
            }
            Action::Offer(life, version) => {
                self.budget.offers -= 1;
                let shadow = self.page(version);
                self.on(life, |node| node.bucket.offer(vec![shadow]));
            }
            Action::Checkpoint(life) => {
                self.budget.checkpoints -= 1;
                let log_end = Lsn(self.logs[&life].changes.len() as u64);
                let policy = CheckpointPolicy { log_end, age: 0, log_before: Lsn(0) };
                self.on(life, |node| {
                    node.bucket.tabulate();
                    node.bucket.sweep();
                    node.bucket.checkpoint(policy);
                });
            }
            Action::Evict(life) => {
                self.budget.evictions -= 1;
                self.on(life, |node| {
                    (0..2 + baton_locks::HINT_LAPS).for_each(|_| node.bucket.evict(0))
                });
            }
            Action::Crash(life, heir) => self.crash(life, heir),
            Action::Join { takes_bucket } => {
                self.budget.joins -= 1;
                let life = admit(self.next_view(), takes_bucket);
                self.start(life);
            }
            Action::Deliver(from, to) => {
                let (_, envelope) = self.links.get_mut(&(from, to)).unwrap().pop_front().unwrap();
                self.links.retain(|_, link| !link.is_empty());
                self.on(to, |node| node.bucket.receive(from, envelope));
            }
            Action::Adopt(life) => {
                let view = self.view.clone();
                self.links.retain(|&(from, to), _| to != life || view.has(from));
                self.on(life, |node| {
                    (node.view, node.settling) = (view.clone(), false);
                    node.bucket.adopt(Arc::new(Roster::new(life, view)));
                });
            }
            Action::Flush(life) => {
                let log = self.logs.get_mut(&life).unwrap();
                log.durable = log.changes.len();
            }
            Action::Finish(life, at) => self.finish(life, at),
            Action::Scan(life) => {
                let view = self.nodes[&life].view.clone();
                let mut histories = BlockMap::<History>::default();
                for &dead in &view.unretired {
                    let log = &self.logs[&dead];
                    if let Some(&last) = log.changes[log.trimmed..].last() {
                        histories.entry(BLOCK).or_default().note(dead, last);
                    }
                }
                self.on(life, |node| node.bucket.scanned(view.number, Ok(histories)));
            }
            Action::Settle(life) => self.on(life, |node| {
                node.settling = true;
                node.bucket.settle(BLOCK);
            }),
            Action::Retire => {
                for dead in std::mem::take(&mut self.next_view().unretired) {
                    let last = self.logs.remove(&dead).unwrap().changes.pop();
                    assert!(last <= Some(self.stored), "a log is retired before it is stored");
                }
            }
        }
    }

    fn next_view(&mut self) -> &mut View {
        let view = Arc::make_mut(&mut self.view);
        view.number = view.number.next();
        view
    }

    fn start(&mut self, life: LifeId) {
        let view = self.view.clone();
        let bucket = Bucket::new(BucketId(0), Arc::new(Roster::new(life, view.clone())));
        let (pending, user, settling, vetted) = Default::default();
        let node = Node { bucket, view, pending, user, settling, vetted };
        self.nodes.insert(life, Arc::new(node));
        self.logs.insert(life, Log::default());
        self.on(life, |_| ());
    }

    fn crash(&mut self, life: LifeId, heir: LifeId) {
        self.budget.crashes -= 1;
        // Trim as far as a sweep at the last moment would have.
        let mut node = Arc::unwrap_or_clone(self.nodes.remove(&life).unwrap());
        let log = self.logs.get_mut(&life).unwrap();
        let (log_end, age) = (Lsn(log.changes.len() as u64), u32::MAX);
        let needed = node.bucket.checkpoint(CheckpointPolicy { log_end, age, log_before: Lsn(0) });
        log.trimmed = log.durable.min(needed.0 as usize);
        for lost in log.changes.split_off(log.durable).into_iter().rev() {
            assert_eq!(lost.0, self.writers.len() as u64, "someone built on an unflushed change");
            self.writers.pop();
        }
        self.links.retain(|&(_, to), _| to != life);
        let view = self.next_view();
        view.members.retain(|member| member.life != life);
        view.unretired.push(life);
        if view.buckets[0].master == life {
            view.buckets[0] = Assignment { master: heir, epoch: view.number };
        }
    }

    fn finish(&mut self, life: LifeId, at: usize) {
        let effect = self.nodes[&life].pending[at].clone();
        if let Effect::Write(page, _) = &effect {
            assert_eq!(*page, self.page(page.version), "a false page is stored");
            self.stored = self.stored.max(page.version);
        }
        if let Effect::SendCopy { to, envelope, page: (_, version), .. } = &effect {
            assert!(*version <= self.durable_version(), "a hint shows what a crash could undo");
            self.send(life, self.nodes[&life].view.number, *to, envelope.clone());
        }
        let (stored, version_when_asked) = (self.page(self.stored), self.nodes[&life].vetted);
        let replayed = match effect {
            Effect::Replay(job) => self.replay(job),
            _ => None,
        };
        self.on(life, |node| match node.pending.remove(at) {
            Effect::Load(_) => node.bucket.loaded(BLOCK, Ok(stored)),
            Effect::Write(page, _) => node.bucket.stored(BLOCK, page.version),
            Effect::AwaitDurable(_, lsn) => node.bucket.durable(BLOCK, lsn),
            Effect::Replay(job) => {
                replayed.into_iter().for_each(|it| node.bucket.replayed(BLOCK, job.view, Ok(it)));
            }
            Effect::Vet(view, _) => node.bucket.vetted(view, &[version_when_asked]),
            Effect::SendCopy { .. } => {}
            other => unreachable!("{other:?}"),
        });
    }

    fn send(&mut self, from: LifeId, view: ViewNumber, to: LifeId, envelope: Envelope) {
        if !self.view.fences(to) {
            self.links.entry((from, to)).or_default().push_back((view, envelope));
        }
    }

    fn durable_version(&self) -> Version {
        let durable = self.logs.values().flat_map(|log| &log.changes[..log.durable]);
        durable.copied().max().unwrap_or_default().max(self.stored)
    }

    /// `None` if a log that it wants has been retired: no answer comes then, but a new view does.
    fn replay(&self, job: Replay) -> Option<Replayed> {
        let replaying = Replaying::new(self.page(self.stored), job.image, job.history);
        let ((logs, after), mut changes) = (replaying.wants(), Vec::new());
        for dead in logs {
            let log = self.logs.get(dead)?;
            let wanted = log.changes[log.trimmed..].iter().filter(|&&version| version > after);
            changes.extend(wanted.flat_map(|&version| self.change(version)));
        }
        Some(replaying.finish(&changes).unwrap())
    }

    /// Acts on a node, and carries out the effects that take no time.
    fn on(&mut self, life: LifeId, act: impl FnOnce(&mut Node)) {
        let mut node = Arc::unwrap_or_clone(self.nodes.remove(&life).unwrap());
        act(&mut node);
        while let Some(effect) = node.bucket.next_effect() {
            match effect {
                Effect::Send(to, envelope) => self.send(life, node.view.number, to, envelope),
                Effect::Wake(_) => self.use_block(life, &mut node),
                Effect::AwaitDurable(_, lsn) if lsn.0 <= self.logs[&life].durable as u64 => {
                    node.bucket.durable(BLOCK, lsn);
                }
                Effect::Event(_) | Effect::Hinted(..) => {}
                Effect::Vet(..) => {
                    node.vetted = self.stored;
                    node.pending.push(effect);
                }
                effect => node.pending.push(effect),
            }
        }
        self.nodes.insert(life, Arc::new(node));
    }

    fn use_block(&mut self, life: LifeId, node: &mut Node) {
        let log_end = Lsn(self.logs[&life].changes.len() as u64);
        let (want, floor, ticket) = node.user.take().unwrap();
        let Poll::Ready(Ok(Some(Copy { page, .. }))) = node.bucket.claim(BLOCK, ticket, log_end)
        else {
            panic!("a woken user gets no block");
        };
        assert!(page.version >= floor, "a user gets {page:?} after v{floor} was durable");
        assert_eq!(page, self.page(page.version), "a user gets a false page");
        if want == Want::Write {
            assert_eq!(page.version.0, self.writers.len() as u64, "a writer gets an old version");
            self.writers.push(life);
            self.logs.get_mut(&life).unwrap().changes.push(page.version.next());
            node.bucket.unpin(Copy { page: self.page(page.version.next()), lsn: log_end.next() });
        }
    }

    fn page(&self, version: Version) -> Page {
        let mut body = BODY;
        let writers = &self.writers[..version.0 as usize];
        body.iter_mut().zip(writers).for_each(|(byte, writer)| *byte = writer.0 as u8);
        Page::new(BLOCK, version, &body)
    }

    fn change(&self, version: Version) -> Vec<u8> {
        let (mut edits, mut encoded) = (Edits::default(), Vec::new());
        edits.put(&mut self.page(Version(version.0 - 1)), 0, self.page(version).body());
        Change { block: BLOCK, version, edits: edits.as_bytes() }.encode(&mut encoded);
        encoded
    }
}
