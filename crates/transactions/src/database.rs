//! One life's transaction layer: its shared state and its background tasks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_cache::Cache;
use baton_membership::{Channel, Life};
use baton_model::{LifeId, View};
use baton_tree::{Forest, Tree};
use futures::future::try_join;
use parking_lot::Mutex;

use crate::commit::horizon::Horizon;
use crate::commit::pipeline::Pipeline;
use crate::commit::writers::Writers;
use crate::commit::{outcomes, past};
use crate::errands::Errands;
use crate::feed::Duties;
use crate::locks::blankets::Blankets;
use crate::locks::groups::Groups;
use crate::locks::line::Lines;
use crate::locks::table_cells::StrongLocks;
use crate::notifications::Notifications;
use crate::observe::RowHeat;
use crate::peers::Asked;
use crate::row::addition::folding::Folders;
use crate::row::addition::overflow::KnownSheets;
use crate::row::history::History;
use crate::scratch::Scratch;
use crate::sequences::Sequences;
use crate::sequences::portions::{Portions, Range};
use crate::session::Sessions;
use crate::statistics::{Counter, Statistics};
use crate::sweeper::Sweeper;
use crate::trees::Births;
use crate::vacuum::Vacuum;
use crate::watched::Watched;
use crate::{Connection, Error, Result, Xid};

/// The trees that every database has.
pub mod system {
    use super::Tree;

    pub const ROOT: Tree = Tree::system(0);
    pub const TABLE_LOCKS: Tree = Tree::system(1);
    pub const ADVISORY_LOCKS: Tree = Tree::system(2);
    pub const OWNED_TREES: Tree = Tree::system(3);
    /// Its values are not cells, since sequences lie outside transactions.
    pub const SEQUENCES: Tree = Tree::system(4);
    /// Each home's tree of receipts, by its life.
    pub const RECEIPT_TREES: Tree = Tree::system(5);

    pub const NOTIFICATIONS: Tree = Tree::system(6);

    pub const OF_CELLS: [Tree; 6] =
        [ROOT, TABLE_LOCKS, ADVISORY_LOCKS, OWNED_TREES, RECEIPT_TREES, NOTIFICATIONS];
}

/// The version of this crate's stored formats, kept in [`system::SEQUENCES`] under the empty key.
/// Format 2 added recipes and format 3 additions, so no earlier one needs a conversion.
const FORMAT: u8 = 3;
const MIN_BODY_SIZE: usize = 512 - baton_model::BLOCK_HEADER;

#[derive(Clone, Debug)]
pub struct Config {
    /// How often members tell each other their oldest snapshots.
    pub gossip_period: Duration,
    /// An older snapshot no longer keeps row versions alive.
    pub max_snapshot_age: Duration,
    /// Scratch blocks that are locked ahead of need.
    pub spare_blocks: usize,
    /// With this many scratch blocks waiting for the horizon, further row versions go to the annex.
    pub ring_blocks: usize,
    pub cached_verdicts: usize,
    /// Key ranges that a transaction or the sweeper tracks before it merges neighbours.
    pub max_spans: usize,
    /// Leaves that a transaction fills before it starts to seal them.
    pub leaves_before_seals: usize,
    /// So many leaves of a load, side by side, are worth passing over.
    pub least_sealed_leaves: usize,
    /// Lock groups that a node has at one time. Further sharers each take a place in their cell.
    pub max_lock_groups: usize,
    /// How many of a tree's keys a node shares in their cells before it spreads a blanket.
    pub shares_before_blanket: u32,
    /// Values in overflow that the sweeper keeps track of. The vacuum finds any more.
    pub max_values_to_free: usize,
    /// The most values that a node draws from a sequence at once.
    pub max_sequence_range: u64,
    /// A range of this many values is given leaves of its own before it is used.
    pub range_for_own_leaves: u64,
    /// How many more values a node draws from an ordered sequence than all others before it is lent the rest.
    pub draws_before_loan: u32,
    /// How many rising keys a worker takes in a crowd before it takes portions of its own.
    pub keys_before_portions: u32,
    /// How long the vacuum lets the cluster settle before it starts.
    pub vacuum_delay: Duration,
    /// How long a dead life's receipts are kept for the sessions that proxies may yet resume.
    pub receipt_time: Duration,
    /// How long notifications are kept at least, for listeners that move to another node.
    pub notification_time: Duration,
    /// How many bytes of notes the change feed seals at once.
    pub round_bytes: usize,
    /// The writes a second that make a leaf contended, if they come from several nodes.
    pub contended_rate: f32,
    /// A contended leaf takes additions while its rows are locked no more than this many times a second.
    /// Each such lock waits for all pending additions, and takes the leaf from its home.
    pub locks_beside_additions: f32,
    /// How many cohesive transactions the planner must have sampled for each member before it draws territories.
    pub samples_for_territory: usize,
    /// How many inserts must be waiting at one place on average, from several nodes, before they
    /// are posted.
    pub queue_for_posts: f32,
    /// How often the homes of contended leaves are reconsidered.
    pub placement_period: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            gossip_period: Duration::from_millis(50),
            max_snapshot_age: Duration::from_secs(24 * 3600),
            spare_blocks: 64,
            ring_blocks: 1024,
            cached_verdicts: 1 << 16,
            max_spans: 1 << 17,
            leaves_before_seals: 2048,
            least_sealed_leaves: 16,
            max_lock_groups: 1 << 14,
            shares_before_blanket: 64,
            max_values_to_free: 1 << 18,
            max_sequence_range: 1 << 16,
            range_for_own_leaves: 256,
            draws_before_loan: 16,
            keys_before_portions: 64,
            vacuum_delay: Duration::from_secs(120),
            receipt_time: Duration::from_secs(600),
            notification_time: Duration::from_secs(60),
            round_bytes: 32 << 20,
            contended_rate: 10.0,
            locks_beside_additions: 1.0,
            samples_for_territory: 16,
            queue_for_posts: 1.0,
            placement_period: Duration::from_millis(250),
        }
    }
}

impl Config {
    /// Limits so low that tests keep reaching them.
    pub fn tiny() -> Self {
        Self {
            spare_blocks: 4,
            ring_blocks: 4,
            cached_verdicts: 64,
            max_spans: 8,
            leaves_before_seals: 0,
            least_sealed_leaves: 3,
            max_lock_groups: 8,
            shares_before_blanket: 4,
            max_values_to_free: 32,
            max_sequence_range: 8,
            range_for_own_leaves: 4,
            draws_before_loan: 2,
            keys_before_portions: 2,
            round_bytes: 8 << 10,
            vacuum_delay: Duration::from_millis(500),
            locks_beside_additions: f32::INFINITY,
            samples_for_territory: 1,
            queue_for_posts: 0.001,
            placement_period: Duration::from_millis(10),
            ..Self::default()
        }
    }
}

/// What all of one life's connections share.
pub struct NodeState {
    pub id: LifeId,
    pub life: Arc<Life>,
    pub cache: Cache,
    pub config: Config,
    pub asked: Asked,
    pub births: Births,
    pub blankets: Blankets,
    pub contests: AtomicU64,
    pub counters: Statistics<Counter>,
    pub errands: Errands,
    pub(crate) feed: Duties,
    pub folders: Folders,
    pub groups: Groups,
    pub history: History,
    pub horizon: Horizon,
    pub(crate) notifications: Notifications,
    pub lines: Lines,
    pub pipeline: Pipeline,
    pub row_heat: RowHeat,
    pub refusals: crate::locks::refusals::Refusals,
    pub scratch: Scratch,
    pub sequences: Sequences,
    pub sessions: Sessions,
    pub sheets: KnownSheets,
    pub strong_locks: StrongLocks,
    pub sweeper: Sweeper,
    pub vacuum: Vacuum,
    pub writers: Writers,
    forest: OnceLock<Forest>,
    is_open: Watched<bool>,
    serial: AtomicU64,
    row_serials: Mutex<(Range, Portions)>,
}

impl NodeState {
    pub fn forest(&self) -> &Forest {
        self.forest.get().expect("the database is open")
    }

    pub fn is_open(&self) -> bool {
        *self.is_open.lock()
    }

    /// A member that opens sooner can ask this one for work on the trees.
    pub async fn until_open(&self) {
        self.is_open.until(|is_open| is_open.then_some(())).await;
    }

    /// A number that no life has had or will have, and not zero.
    pub fn unique_number(&self) -> u64 {
        Xid::new(self.id, self.serial.fetch_add(1, Ordering::Relaxed)).0
    }

    fn adopt(&self, view: &Arc<View>) {
        self.asked.give_up_on_fenced(view);
        self.pipeline.count_nodes();
        self.drop_the_dead_from_lines(view);
        self.sequences.ordered.adopt(view);
        self.notifications.view_changed();
        self.feed.look_again();
        if let Some(forest) = self.forest.get() {
            forest.view_changed(view);
        }
        let is_oldest = view.lives().next() == Some(self.id);
        if is_oldest {
            self.sweeper.audit_trees();
        }
        self.vacuum.follow(view, is_oldest);
    }

    /// Runs a task that the life can't do without.
    fn keep_running(self: &Arc<Self>, task: impl AsyncFnOnce(&Arc<Self>) -> Result<()> + 'static) {
        let node = self.clone();
        self.life.spawn(async move {
            match task(&node).await {
                Ok(()) => {}
                Err(Error::Evicted) => node.life.end_as_fenced(),
                Err(error) => node.life.end(format_args!("its transaction layer failed: {error}")),
            }
        });
    }

    async fn check_format(&self) -> Result<()> {
        let forest = self.forest();
        let stored = forest.read(system::SEQUENCES, &[]).await?.get(&[]).map(<[u8]>::to_vec);
        if let Some([1 | 2]) = stored.as_deref() {
            self.carry_on(self.mark_all_trees().await)?;
        }
        if stored.is_none() {
            self.note_no_clear_replies().await?;
        }
        match stored.as_deref() {
            Some([FORMAT]) => Ok(()),
            None | Some([1 | 2]) => Ok(forest.put(system::SEQUENCES, &[], &[FORMAT]).await?),
            Some(other) => Err(Error::Format(format!(
                "the database's rows have format {other:?}, and this program reads {FORMAT}"
            ))),
        }
    }
}

/// One life's transactions. Clones share it.
#[derive(Clone)]
pub struct Database(pub(crate) Arc<NodeState>);

impl Database {
    /// Call this before the life starts, and [`Self::open`] after.
    pub fn start(life: &Arc<Life>, cache: &Cache, config: Config) -> Self {
        assert!(cache.body_size() >= MIN_BODY_SIZE, "blocks must have at least 512 bytes");
        let first_xid = Xid::new(life.id(), outcomes::first_serial(cache.body_size()));
        let node = Arc::new(NodeState {
            id: life.id(),
            life: life.clone(),
            cache: cache.clone(),
            asked: Asked::default(),
            births: Births::default(),
            blankets: Blankets::default(),
            contests: AtomicU64::new(0),
            counters: Statistics::default(),
            errands: Errands::default(),
            feed: Duties::default(),
            folders: Folders::default(),
            groups: Groups::default(),
            history: History::default(),
            horizon: Horizon::default(),
            notifications: Notifications::default(),
            lines: Lines::default(),
            pipeline: Pipeline::new(life.clone(), cache.clone()),
            row_heat: RowHeat::default(),
            refusals: Default::default(),
            scratch: Scratch::new(life.member().slot, config.spare_blocks),
            sequences: Sequences::default(),
            sessions: Sessions::default(),
            sheets: KnownSheets::default(),
            strong_locks: StrongLocks::default(),
            sweeper: Sweeper::new(&config),
            vacuum: Vacuum::default(),
            writers: Writers::new(first_xid, config.cached_verdicts),
            forest: OnceLock::new(),
            is_open: Watched::new(false),
            // A life's number comes again after a rollback, and a proxy may still have the first one's sessions.
            serial: AtomicU64::new(first_xid.serial() / 16),
            row_serials: Mutex::new((
                Range { next: 0, count: u64::MAX },
                Portions::new(config.keys_before_portions),
            )),
            config,
        });
        let (receiver, viewer, waker) = (node.clone(), node.clone(), node.clone());
        life.on_message(Channel::Transactions, move |from, bytes| receiver.receive(from, bytes));
        life.on_view(move |view| viewer.adopt(view));
        baton_host::spawn(async move {
            waker.life.ended().await;
            waker.sessions.all().iter().for_each(|session| session.interrupted.notify_waiters());
        });
        Self(node)
    }

    /// Opens the trees, formatting a new database, and starts the background tasks.
    pub async fn open(&self) -> Result<()> {
        let node = &self.0;
        node.hold_horizon_for_feed();
        node.keep_running(async |node| node.advance_horizon().await);
        let opening = Forest::open(node.cache.clone(), node.id, node.life.member().slot);
        let forest = node.life.until_ended(opening).await??;
        assert!(node.forest.set(forest.clone()).is_ok(), "a database is opened once");
        forest.view_changed(&node.life.view());
        node.life.spawn(forest.maintain());
        node.life.until_ended(node.check_format()).await??;
        node.life.until_ended(past::recall(node)).await??;
        node.is_open.update(|is_open| *is_open = true);
        node.keep_running(async |node| node.stock_scratch().await);
        node.keep_running(async |node| node.stock_annex().await);
        node.keep_running(async |node| node.pipeline.run(node).await);
        node.keep_running(async |node| {
            node.life.watch_outsiders(|| node.pipeline.count_nodes()).await
        });
        node.keep_running(async |node| node.pipeline.finish_commits(&node.writers).await);
        node.keep_running(async |node| node.place_leaves().await);
        node.keep_running(async |node| node.keep_borders().await);
        node.keep_running(async |node| node.sweep().await);
        node.keep_running(async |node| node.wipe_clear_replies().await);
        node.keep_running(async |node| node.end_idle_groups().await);
        node.keep_running(async |node| node.lift_idle_blankets().await);
        node.keep_running(async |node| node.vacuum_when_asked().await);
        node.keep_running(async |node| node.announce_notifications().await);
        node.keep_running(async |node| node.feed_listeners().await);
        node.keep_running(async |node| node.keep_trimming_notifications().await);
        node.keep_running(async |node| {
            try_join(node.follow_feed(), node.tend_notes()).await.map(drop)
        });
        node.keep_running(async |node| node.announce_notes().await);
        let sealer = node.clone();
        node.life.spawn_on(crate::feed::worker_for_feed(0), async move || {
            sealer.keep_running(async |node| node.keep_sealing().await);
        });
        // A first tick gives the horizon somewhere to move to, even if no client comes.
        node.life.until_ended(node.pipeline.snapshot()).await??;
        Ok(())
    }

    pub fn forest(&self) -> &Forest {
        self.0.forest()
    }

    /// Whether work that needs new blocks is refused. It may be asked before the database is open.
    pub fn lacks_room(&self) -> bool {
        self.0.forest.get().is_some_and(Forest::lacks_room)
    }

    /// The one tree that always exists, for the catalog.
    pub fn root_tree(&self) -> Tree {
        system::ROOT
    }

    pub fn level(&self) -> baton_model::Level {
        self.0.life.view().level
    }

    pub fn connect(&self) -> Connection {
        Connection::new(self.clone())
    }

    /// A key for a row of a table with no primary key. None is ever issued twice, and each life's
    /// keys lie together, so that nodes insert into different leaves.
    pub fn next_row_id(&self) -> u64 {
        let (all, portions) = &mut *self.0.row_serials.lock();
        Xid::new(self.0.id, portions.take(Some(all), 1).expect("there is a range") as u64).0
    }

    pub fn max_key_len(&self) -> usize {
        self.forest().limits().key
    }
}
