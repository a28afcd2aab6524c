//! Blankets: one locker that stands for a node's `KEY SHARE` locks on any rows of a tree.
//!
//! Most parents of a foreign key are never deleted. To lock one in its cell would take its leaf from
//! all the nodes that read it. So a node that keeps locking a tree's keys *spreads* a blanket, which is a
//! locker in a cell of that tree's among the table locks. Its sharers then only read their rows, and
//! note their *shares* in memory. Rule 28 has three parts:
//!
//! - Whoever takes a row's strongest lock looks for blankets while the row's leaf is pinned.
//! - A sharer reads the row after the blanket was spread, and notes its share before that is lifted. So
//!   either it sees the rival's lock, or the rival sees the blanket.
//! - Nobody waits for a blanket, but has its node *lift* it. That puts each share in its row's cell as a
//!   [group](super::groups), and only then ends the blanket. So every wait is an ordinary one.
//!
//! Like a group, a blanket has an ID that never commits, and is void once its node is fenced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_tree::{Need, Tree};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::commit::knowledge::LATEST;
use crate::commit::outcomes::Verdict;
use crate::commit::writers::{Phase, Writer};
use crate::database::NodeState;
use crate::database::system::TABLE_LOCKS;
use crate::locks::groups::Group;
use crate::locks::mode::Mode;
use crate::peers::Message;
use crate::row::cell::Cell;
use crate::row::request::{Edit, Expects, Request};
use crate::session::SessionId;
use crate::spans::Span;
use crate::{Database, Error, Result, RowLock, TableLock, Transaction, Xid};

/// No table's cell has a key that is this long.
const PREFIX: [u8; 9] = [0xFF; 9];
/// A transaction's further sharers lock their cells, which bounds the time that a lift takes.
const MOST_SHARES: usize = 32;
const ROWS_LIFTED_AT_ONCE: usize = 32;
/// A blanket that has had no new share in this many periods of gossip is lifted.
const IDLE_PERIODS: u32 = 200;
/// The pause after a lift, in such periods. It doubles for as long as blankets are lifted sooner than that.
const PAUSE_PERIODS: (u32, u32) = (20, 1200);
/// After a sharer has gone on to change its row, so many fetch their leaves for writing at once.
const FETCHES_AFTER_A_CHANGE: u32 = 64;

fn key_of(tree: Tree) -> [u8; 17] {
    let mut key = [0xFF; 17];
    key[PREFIX.len()..].copy_from_slice(&tree.id.0.to_be_bytes());
    key
}

pub fn is_blankets_key(key: &[u8]) -> bool {
    key.starts_with(&PREFIX)
}

/// One transaction's lock on one row.
pub struct Share {
    row: Span,
    sharer: Arc<Writer>,
    place: Mutex<Place>,
}

enum Place {
    Blanket,
    Group(Arc<Group>),
    GivenUp,
}

impl Share {
    pub fn is_of(&self, tree: Tree, key: &[u8]) -> bool {
        self.row.has(tree, key)
    }

    /// The caller must then count a release of the sharer's, as after [`Group::leave`].
    pub fn give_up(&self) {
        self.move_to(&mut self.place.lock(), Place::GivenUp);
    }

    fn move_to(&self, place: &mut Place, next: Place) {
        if let Place::Group(group) = std::mem::replace(place, next) {
            group.leave(&self.sharer);
        }
    }

    fn is_held(&self) -> bool {
        !matches!(*self.place.lock(), Place::GivenUp)
            && !matches!(self.sharer.phase(), Phase::Ended(_))
    }

    fn join(&self, group: &Arc<Group>) {
        let mut place = self.place.lock();
        if !matches!(*place, Place::GivenUp) {
            group.join(&self.sharer);
            self.move_to(&mut place, Place::Group(group.clone()));
        }
    }
}

/// This node's blanket over one tree, whether or not that is spread.
#[derive(Default)]
struct Blanket {
    state: Mutex<State>,
    /// Held while it is spread or lifted.
    change: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The locker, until a lift has been finished.
    holder: Option<Arc<Writer>>,
    takes_shares: bool,
    /// A sharer doesn't take its share off as it ends. That is done once the list has `prune_at`.
    shares: Vec<Arc<Share>>,
    prune_at: usize,
    /// The keys that have been locked in their cells since this node last took a strongest lock.
    demand: u32,
    fetches_to_come: u32,
    is_used: bool,
    /// When it was last spread or lifted.
    since: Instant,
    pause: Duration,
}

impl State {
    fn open_xid(&self) -> Option<Xid> {
        self.holder.as_ref().filter(|_| self.takes_shares).map(|holder| holder.xid)
    }
}

#[derive(Default)]
pub struct Blankets {
    by_tree: RwLock<BTreeMap<Tree, Arc<Blanket>>>,
    wanted: Notify,
}

impl Blankets {
    fn get(&self, tree: Tree) -> Option<Arc<Blanket>> {
        self.by_tree.read().get(&tree).cloned()
    }
}

/// A blanket that was spread before its sharer read the row.
pub struct Cover(Arc<Blanket>, Xid);

/// The sharer's side.
impl Transaction {
    /// `None` unless the row is best locked under a blanket.
    pub(crate) fn cover_for(&self, tree: Tree, key: &[u8]) -> Option<Cover> {
        let node = self.node();
        let blanket = node.blankets.get(tree)?;
        let (xid, fetches) = {
            let state = blanket.state.lock();
            (state.open_xid()?, state.fetches_to_come)
        };
        let mode = || node.cache.mode(node.forest().guess_leaf(tree, key)?);
        if fetches > 0 && mode().is_none() {
            blanket.state.lock().fetches_to_come = fetches - 1;
            return None;
        }
        (self.0.sharing.borrow().shares.len() < MOST_SHARES).then_some(Cover(blanket, xid))
    }

    /// False if the blanket has been lifted since.
    pub(crate) fn share_under(&self, cover: Cover, tree: Tree, key: &[u8]) -> Result<bool> {
        if self.has_share(tree, key) {
            return Ok(true);
        }
        let (row, sharer) = (Span::point(tree, key), self.writer()?.clone());
        let share = Arc::new(Share { row, sharer, place: Mutex::new(Place::Blanket) });
        let mut state = cover.0.state.lock();
        if state.open_xid() != Some(cover.1) && !planted!("rule-28-share-joins-a-lifted-blanket") {
            rare!("blanket: it is lifted while a sharer reads");
            return Ok(false);
        }
        if state.shares.len() >= state.prune_at {
            state.shares.retain(|share| share.is_held());
            state.prune_at = 2 * state.shares.len() + 8;
        }
        rare!("blanket: it takes a share");
        state.shares.push(share.clone());
        state.is_used = true;
        self.0.sharing.borrow_mut().shares.push((self.0.boundaries.borrow().current(), share));
        Ok(true)
    }

    #[inline]
    pub(crate) fn has_share(&self, tree: Tree, key: &[u8]) -> bool {
        self.0.sharing.borrow().has_share(tree, key)
    }
}

/// The rival's side.
impl NodeState {
    /// The blankets that may be over a tree. It never waits, and gives `None` if their cell is not at hand.
    pub(crate) fn blankets_over(&self, tree: Tree) -> Result<Option<Vec<Xid>>> {
        if let Some(own) = self.blankets.get(tree) {
            own.state.lock().demand = 0;
        }
        let key = key_of(tree);
        let Some(leaf) = self.forest().read(TABLE_LOCKS, &key).now_or_never().transpose()? else {
            return Ok(None);
        };
        let Some(stored) = leaf.get(&key) else { return Ok(Some(Vec::new())) };
        let may_hold = |xid: &Xid| !self.standing(*xid, LATEST).has_let_go();
        Ok(Some(Cell::parse(stored)?.parties().filter(may_hold).collect()))
    }

    /// Has all blankets over a tree lifted, and brings their cell here.
    pub(crate) async fn uncover(self: &Arc<Self>, tree: Tree) -> Result<()> {
        let leaf = self.forest().read(TABLE_LOCKS, &key_of(tree)).await?;
        self.cache.read_shared(leaf.block().id()).await?;
        let lift = async |xid: Xid| {
            if xid.life() == self.id {
                self.lift_blanket(tree).await?;
            } else {
                let number = self.unique_number();
                self.counters.questions.add_one();
                self.call(xid.life(), number, &Message::LiftBlanket(number, tree)).await?;
            }
            self.writers.remember(xid, Verdict::Aborted);
            Ok(())
        };
        try_join_all(self.blankets_over(tree)?.into_iter().flatten().map(&lift)).await.map(drop)
    }
}

/// The side of the blanket's node.
impl NodeState {
    /// Counts a `KEY SHARE` lock that a blanket would have kept out of its cell.
    pub(crate) fn want_blanket(self: &Arc<Self>, tree: Tree) {
        if tree.is_fixed() || self.config.max_lock_groups == 0 {
            return;
        }
        let blanket = self.blankets.get(tree).unwrap_or_else(|| {
            let blanket = self.blankets.by_tree.write().entry(tree).or_default().clone();
            self.blankets.wanted.notify_waiters();
            blanket
        });
        let mut state = blanket.state.lock();
        (state.demand, state.is_used) = (state.demand.saturating_add(1), true);
        if state.demand < self.config.shares_before_blanket || state.holder.is_some() {
            return;
        }
        state.demand = 0;
        if state.since.elapsed() >= state.pause {
            drop(state);
            let node = self.clone();
            // No answer depends on it, and it is tried again while the demand lasts.
            self.life.spawn(async move { drop(node.spread(tree, &blanket).await) });
        }
    }

    /// Says that a sharer needs its row's leaf for writing after all, and so has read it in vain.
    pub(crate) fn note_shared_row_changed(&self, tree: Tree) {
        if let Some(blanket) = self.blankets.get(tree) {
            blanket.state.lock().fetches_to_come = FETCHES_AFTER_A_CHANGE;
        }
    }

    async fn spread(self: &Arc<Self>, tree: Tree, blanket: &Blanket) -> Result<()> {
        // Every statement reads the tables' own cells, and would wait for their leaf.
        self.forest().cut_at(TABLE_LOCKS, &PREFIX, 1).await?;
        let _changing = blanket.change.lock().await;
        if blanket.state.lock().holder.is_some() {
            return Ok(());
        }
        let holder = self.writers.begin_holder(SessionId::NONE);
        let (key, mode) = (key_of(tree), TableLock::AccessShare);
        self.lock_as(&holder, Request::new(TABLE_LOCKS, &key, Expects::Anything, mode)).await?;
        rare!("blanket: it is spread");
        let state = &mut *blanket.state.lock();
        (state.holder, state.takes_shares, state.since) = (Some(holder), true, baton_host::now());
        Ok(())
    }

    /// Puts a lock of this holder's in a cell. The holder is aborted if that fails or is given up.
    async fn lock_as(self: &Arc<Self>, holder: &Arc<Writer>, request: Request<'_>) -> Result<()> {
        let locker = Transaction::holder_as(Database(self.clone()).connect(), holder.clone());
        let request = Request { need: Need::Vital, ..request };
        locker.write(request, |_| Ok::<_, Error>(Edit::Lock)).await?;
        locker.into_writer();
        Ok(())
    }

    /// If it fails or is given up, the blanket stays in its rivals' way, and the next of them starts anew.
    pub(crate) async fn lift_blanket(self: &Arc<Self>, tree: Tree) -> Result<()> {
        let Some(blanket) = self.blankets.get(tree) else { return Ok(()) };
        let _changing = blanket.change.lock().await;
        let mut shares = {
            let mut state = blanket.state.lock();
            state.takes_shares = false;
            state.shares.clone()
        };
        shares.retain(|share| share.is_held() && !planted!("rule-28-lift-forgets-its-shares"));
        shares.sort_by(|a, b| a.row.start.cmp(&b.row.start));
        let rows = stream::iter(shares.chunk_by(|a, b| a.row.start == b.row.start)).map(Ok);
        rows.try_for_each_concurrent(ROWS_LIFTED_AT_ONCE, |shares| self.put_in_cell(shares))
            .await?;

        let mut state = blanket.state.lock();
        let Some(holder) = state.holder.take() else { return Ok(()) };
        let [least, most] = <[_; 2]>::from(PAUSE_PERIODS).map(|it| it * self.config.gossip_period);
        let was_brief = state.since.elapsed() < state.pause;
        state.pause = if was_brief { most.min(2 * state.pause) } else { least };
        (state.shares, state.since) = (Vec::new(), baton_host::now());
        drop(state);
        self.writers.abort(&holder);
        self.sweeper.sweep_soon([Span::point(TABLE_LOCKS, &key_of(tree))]);
        Ok(())
    }

    /// Makes a group of one row's shares. Nobody has a lock there that it would wait for.
    async fn put_in_cell(self: &Arc<Self>, shares: &[Arc<Share>]) -> Result<()> {
        rare!("blanket: a share goes to its cell");
        let (row, mode) = (&shares[0].row, Mode::from(RowLock::KeyShare));
        let fill = |group: &Arc<Group>| shares.iter().for_each(|share| share.join(group));
        let holder = self.found_closed_group(row, mode, fill);
        match self.lock_as(&holder, Request::new(row.tree, &row.start, Expects::Row, mode)).await {
            Err(_) if !shares.iter().any(|share| share.is_held()) => Ok(()),
            locked => locked,
        }
    }

    /// Lifts the blankets that are no longer used, and forgets them, until the life ends.
    pub async fn lift_idle_blankets(self: &Arc<Self>) -> Result<()> {
        let Blankets { by_tree, wanted } = &self.blankets;
        loop {
            baton_host::until(wanted, || (!by_tree.read().is_empty()).then_some(())).await;
            baton_host::sleep(IDLE_PERIODS * self.config.gossip_period).await;
            let mut idle = Vec::new();
            by_tree.write().retain(|&tree, blanket| {
                let is_at_rest = Arc::strong_count(blanket) == 1;
                let state = &mut *blanket.state.lock();
                let is_used = std::mem::take(&mut state.is_used);
                idle.extend((!is_used && state.holder.is_some()).then_some(tree));
                is_used || state.holder.is_some() || !is_at_rest
            });
            for tree in idle {
                self.carry_on(self.lift_blanket(tree).await)?;
            }
        }
    }
}
