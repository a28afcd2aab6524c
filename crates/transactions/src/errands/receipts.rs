//! Receipts: rows that an errand writes last, and that so exist exactly if it has committed.
//!
//! Each home keeps them in a tree of its own, whose leaves stay with it. A receipt's key is the
//! origin (4 bytes) and its place (4), big-endian. Its value is the errand's number (8) and the
//! promised ID or zero (8), little-endian, and then the reply, which `cipher` has encrypted.
//!
//! - If the home dies, the origin reads the receipt, and answers its client as if nothing had
//!   happened.
//! - If the origin dies, whoever asks about one of its IDs first *honours* its receipts, by setting
//!   their IDs' bits in the origin's outcome blocks.
//! - A session behind a proxy has a place of its own, and keeps receipts on its own node too (see
//!   `promises`).

use std::ops::Bound;
use std::sync::Arc;

use baton_host::Instant;
use baton_model::{HashMap, HashSet, LifeId};
use baton_tree::Tree;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::{Mutex, OnceCell};

use super::Stub;
use crate::database::NodeState;
use crate::database::system::RECEIPT_TREES;
use crate::peers::{Answer, Question};
use crate::row::fit::max_inline;
use crate::{
    Approach, Change, CommitError, Current, Database, Direction, Error, Isolation, Result, RowLock,
    Sight, Statement, Transaction, Wait, Xid, encode_loaded_row,
};

/// The places below this one are shared by an origin's errands. From here on, each session has two.
pub(crate) const FIRST_SESSION_PLACE: u32 = 1 << 31;
/// What comes before the reply.
const HEADER: usize = 16;
const CONCURRENT_HONOURS: usize = 64;

#[derive(Default)]
pub struct Receipts {
    own: OnceCell<Tree>,
    /// The same tree, once its root has moved to the system area.
    moved: OnceCell<Tree>,
    /// The dead origins whose receipts are known to have been honoured.
    honoured: Mutex<HashSet<LifeId>>,
    /// Until when the trees of these dead homes are kept for sessions.
    kept: parking_lot::Mutex<HashMap<LifeId, Instant>>,
}

fn key(origin: LifeId, place: u32) -> [u8; 8] {
    (u64::from(origin.0) << 32 | u64::from(place)).to_be_bytes()
}

fn receipt(number: u64, promised: Option<Xid>, reply: &[u8]) -> Vec<u8> {
    [&number.to_le_bytes(), &promised.map_or(0, |xid| xid.0).to_le_bytes(), reply].concat()
}

/// The number, the promised ID and the reply.
fn parse(receipt: &[u8]) -> Result<(u64, Option<Xid>, &[u8])> {
    let word = |bytes| <[u8]>::split_first_chunk(bytes).ok_or(Error::malformed("receipt"));
    let (number, rest) = word(receipt)?;
    let (promised, reply) = word(rest)?;
    let promised = Some(u64::from_le_bytes(*promised)).filter(|&id| id != 0).map(Xid);
    Ok((u64::from_le_bytes(*number), promised, reply))
}

pub(crate) async fn commit(statement: &Statement) -> Result<()> {
    statement.transaction().commit().await.map_err(|error| match error {
        CommitError::Aborted(error) => error,
        CommitError::Unknown(_) => Error::Evicted,
    })
}

impl NodeState {
    /// One in a transaction of the node's own.
    pub(crate) fn own_statement(self: &Arc<Self>) -> Statement {
        Database(self.clone()).connect().begin(Isolation::ReadCommitted).statement()
    }

    async fn plant_receipts(self: &Arc<Self>) -> Result<Tree> {
        let (statement, mut row) = (self.own_statement(), Vec::new());
        let _need = statement.transaction().connection().declare_need(crate::Need::Vital);
        let tree = match baton_host::planted!("receipts-lie-in-slices") {
            true => statement.transaction().create_tree().await?,
            false => statement.transaction().create_system_tree().await?,
        };
        baton_wire::encode(&tree, &mut row);
        statement.put(RECEIPT_TREES, &self.id.0.to_be_bytes(), &row).await?;
        commit(&statement).await.map(|()| tree)
    }

    async fn own_receipts(self: &Arc<Self>) -> Result<Tree> {
        let Receipts { own, moved, .. } = &self.errands.receipts;
        if let Some(&tree) = moved.get() {
            return Ok(tree);
        }
        let planted = *own.get_or_try_init(|| Box::pin(self.plant_receipts())).await?;
        let tree = self.forest().locate(planted).await?;
        if tree != planted {
            let _set_by_another = moved.set(tree);
        }
        Ok(tree)
    }

    /// Does `work` on a tree of receipts, and again if its root has moved. That looks like a drop, and a
    /// reader who believed it would miss the proof of a commit.
    pub(crate) async fn following<T, F: Future<Output = Result<T>>>(
        &self,
        tree: Tree,
        work: impl Fn(Tree) -> F,
    ) -> Result<T> {
        match work(tree).await {
            Err(Error::TreeDropped) if !baton_host::planted!("moved-receipts-count-as-dropped") => {
            }
            result => return result,
        }
        baton_host::rare!("receipts: their tree is looked up again");
        Box::pin(work(self.forest().as_listed(tree).await?)).await
    }

    /// The tree that a row of [`RECEIPT_TREES`] names.
    async fn tree_in(&self, row: &[u8]) -> Result<Tree> {
        let tree = baton_wire::decode(row).map_err(|_| Error::malformed("tree of receipts"))?;
        Ok(self.forest().as_listed(tree).await?)
    }

    /// Keeps the reply to a transaction of a session's own, under its ID as the number.
    ///
    /// That ID's commit record decides, and comes later in the same log. So a short reply needs no
    /// version and no stamp, and is simply written over the last (journal/resuming.md). A long one
    /// needs a transaction to free its predecessor, and has the session's second place.
    pub(crate) async fn keep_reply(
        self: &Arc<Self>,
        transaction: &Transaction,
        place: u32,
        reply: &[u8],
    ) -> Result<()> {
        let (forest, number) = (self.forest(), transaction.xid()?.0);
        if HEADER + reply.len() > max_inline(forest.limits()) {
            baton_host::rare!("proxy: a long reply is kept");
            let stub = Stub { place: place + 1, promised: None };
            return Box::pin(self.write_receipt(transaction, self.id, stub, number, reply)).await;
        }
        let (tree, mut cell) = (self.own_receipts().await?, Vec::with_capacity(reply.len() + 32));
        encode_loaded_row(&receipt(number, None, reply), &mut cell);
        let (key, cell) = (&key(self.id, place), &cell);
        self.following(tree, |tree| forest.put(tree, key, cell).err_into()).await
    }

    pub(super) async fn write_receipt(
        self: &Arc<Self>,
        transaction: &Transaction,
        origin: LifeId,
        stub: Stub,
        number: u64,
        reply: &[u8],
    ) -> Result<()> {
        let (tree, receipt) = (self.own_receipts().await?, receipt(number, stub.promised, reply));
        let key = key(origin, stub.place);
        let put = |tree| {
            transaction.note_private([tree]);
            transaction.put(tree, &key, &receipt)
        };
        self.following(tree, put).await
    }

    /// The reply to one of this life's errands, if a home that is now dead committed it.
    pub(super) async fn read_receipt(
        self: &Arc<Self>,
        home: LifeId,
        place: u32,
        number: u64,
    ) -> Result<Option<Bytes>> {
        let reply = self.read_receipt_at(home, key(self.id, place), number).await?;
        Ok(reply.inspect(|_| baton_host::rare!("errand: its reply is read from the receipt")))
    }

    async fn read_receipt_at(
        self: &Arc<Self>,
        home: LifeId,
        key: [u8; 8],
        number: u64,
    ) -> Result<Option<Bytes>> {
        let statement = self.own_statement();
        let get = async |tree, key: &[u8]| statement.get(tree, key, Sight::Latest).await;
        let receipt = match get(RECEIPT_TREES, &home.0.to_be_bytes()).await? {
            Some(row) => {
                self.following(self.tree_in(&row.value).await?, |tree| get(tree, &key)).await
            }
            None => Ok(None),
        };
        // A tree can be dropped under a life that has been evicted, and then its "no" is not true.
        self.pipeline.snapshot().await?;
        let Some(receipt) = receipt? else { return Ok(None) };
        let (signed, _, reply) = parse(&receipt.value)?;
        Ok((signed == number).then(|| Bytes::copy_from_slice(reply)))
    }

    /// The reply that a committed ID has kept in a session's place, on its own node or at any home.
    pub(crate) async fn find_reply(
        self: &Arc<Self>,
        xid: Xid,
        place: u32,
    ) -> Result<Option<Bytes>> {
        let get = async |tree, place| {
            self.own_statement().get(tree, &key(xid.life(), place), Sight::Latest).await
        };
        let look_in = async |(tree, place)| match self.following(tree, |it| get(it, place)).await {
            Ok(Some(receipt)) => parse(&receipt.value).map(|(number, promised, reply)| {
                (promised.unwrap_or(Xid(number)) == xid).then(|| Bytes::copy_from_slice(reply))
            }),
            Ok(None) | Err(Error::TreeDropped) => Ok(None),
            Err(error) => Err(error),
        };
        let (own, others): (Vec<_>, Vec<_>) =
            self.receipt_trees().await?.into_iter().partition(|&(home, _)| home == xid.life());
        for trees in [own, others] {
            let places = trees.into_iter().flat_map(|(_, tree)| [(tree, place), (tree, place + 1)]);
            let found = try_join_all(places.map(look_in)).await?;
            if let Some(reply) = found.into_iter().flatten().next() {
                return Ok(Some(reply));
            }
        }
        Ok(None)
    }

    pub(super) async fn receipt_trees(self: &Arc<Self>) -> Result<Vec<(LifeId, Tree)>> {
        let (all, mut trees) = (|| Bound::Unbounded, Vec::new());
        let mut rows = self.own_statement().scan(
            RECEIPT_TREES,
            all(),
            all(),
            Direction::Forward,
            Sight::Latest,
        );
        while let Some(row) = rows.next().await? {
            let home = row.key.try_into().map_err(|_| Error::malformed("home of receipts"))?;
            trees.push((LifeId(u32::from_be_bytes(home)), self.tree_in(row.value).await?));
        }
        Ok(trees)
    }

    /// Honours the receipts of the dead origins within a range.
    async fn honour(self: &Arc<Self>, tree: Tree, first: LifeId, last: LifeId) -> Result<()> {
        let promised_in = async |tree| {
            let from = Bound::Included(key(first, 0).into());
            let to = Bound::Included(key(last, u32::MAX).into());
            let mut rows =
                self.own_statement().scan(tree, from, to, Direction::Forward, Sight::Latest);
            let mut promised = Vec::new();
            while let Some(row) = rows.next().await? {
                promised.extend(parse(row.value)?.1);
            }
            Ok(promised)
        };
        let promised = match self.following(tree, &promised_in).await {
            // Whoever dropped it had honoured them all, or marked their origins (`lost_receipts`).
            Err(Error::TreeDropped) => return Ok(()),
            promised => promised?,
        };
        let view = self.life.view();
        let of_the_dead = stream::iter(promised.into_iter().filter(|xid| view.fences(xid.life())));
        let record = |xid| self.record_for_the_dead(xid);
        of_the_dead.map(Ok).try_for_each_concurrent(CONCURRENT_HONOURS, record).await
    }

    /// Makes a dead life's outcome blocks tell of the errands that others committed for it.
    pub(crate) async fn honour_receipts(self: &Arc<Self>, origin: LifeId) -> Result<()> {
        let mut honoured = self.errands.receipts.honoured.lock().await;
        if !honoured.contains(&origin) && !baton_host::planted!("errand-receipts-not-honoured") {
            self.ask_all(Question::FinishErrandsFrom(origin)).await?;
            let trees = self.receipt_trees().await?.into_iter().filter(|&(home, _)| home != origin);
            try_join_all(trees.map(|(_, tree)| self.honour(tree, origin, origin))).await?;
            honoured.insert(origin);
        }
        Ok(())
    }

    /// Takes the replies that `is_unwanted` picks out of the receipts that exist now. Returns the trees of
    /// receipts.
    pub(crate) async fn forget_replies(
        self: &Arc<Self>,
        is_unwanted: fn(&[u8]) -> bool,
    ) -> Result<Vec<Tree>> {
        let trees = self.receipt_trees().await?;
        for &(home, tree) in &trees {
            match self.following(tree, |tree| self.forget_replies_at(home, tree, is_unwanted)).await
            {
                Ok(()) | Err(Error::TreeDropped) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(trees.into_iter().map(|(_, tree)| tree).collect())
    }

    async fn forget_replies_at(
        self: &Arc<Self>,
        home: LifeId,
        tree: Tree,
        is_unwanted: fn(&[u8]) -> bool,
    ) -> Result<()> {
        let (all, mut left) = (|| Bound::Unbounded, Vec::new());
        let mut rows =
            self.own_statement().scan(tree, all(), all(), Direction::Forward, Sight::Latest);
        while let Some(row) = rows.next().await? {
            let (number, _, reply) = parse(row.value)?;
            if is_unwanted(reply) {
                let key = row.key.try_into().map_err(|_| Error::malformed("key of a receipt"))?;
                left.push((key, number));
            }
        }
        while !left.is_empty() {
            // An errand whose place is free after its receipt was seen has had its reply.
            let mut busy = HashSet::default();
            for origin in self.life.view().lives() {
                if let Some(Answer::Places(places)) =
                    self.ask(origin, Question::BusyPlaces(home)).await?
                {
                    busy.extend(places.into_iter().map(|place| key(origin, place)));
                }
            }
            for (key, number) in std::mem::take(&mut left) {
                if !self.forget_reply(tree, key, number, busy.contains(&key)).await? {
                    left.push((key, number));
                }
            }
            baton_host::sleep(self.config.gossip_period).await;
        }
        Ok(())
    }

    /// Says whether the reply to the errand with this number is now gone.
    async fn forget_reply(
        self: &Arc<Self>,
        tree: Tree,
        key: [u8; 8],
        number: u64,
        may_be_needed: bool,
    ) -> Result<bool> {
        let (statement, mut is_gone) = (self.own_statement(), true);
        let approach =
            Approach { sight: Sight::Latest, lock: RowLock::NoKeyUpdate, wait: Wait::Block };
        let shorten = |Current { value, .. }: Current<'_>| {
            let (signed, _, reply) = parse(value)?;
            is_gone = signed != number || !may_be_needed;
            Ok::<_, Error>(match signed == number && is_gone {
                true => Change::Put(value[..value.len() - reply.len()].to_vec()),
                false => Change::Leave,
            })
        };
        statement.change(tree, &key, approach, shorten).await?;
        commit(&statement).await.map(|()| is_gone)
    }

    /// Whether a dead home's tree must stay for now. If so, the sweeper will come back to it.
    async fn keep_for_sessions(self: &Arc<Self>, home: LifeId, tree: Tree) -> Result<bool> {
        let kept = &self.errands.receipts.kept;
        if let Some(&until) = kept.lock().get(&home) {
            return Ok(baton_host::now() < until);
        }
        let all = || Bound::Unbounded;
        let mut rows =
            self.own_statement().scan(tree, all(), all(), Direction::Forward, Sight::Latest);
        while let Some(row) = rows.next().await? {
            if row.key.last_chunk().is_some_and(|it| u32::from_be_bytes(*it) >= FIRST_SESSION_PLACE)
            {
                let (node, until) = (self.clone(), baton_host::now() + self.config.receipt_time);
                kept.lock().insert(home, until);
                self.life.spawn(async move {
                    baton_host::sleep_until(until).await;
                    node.sweeper.audit_trees();
                });
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Drops the trees of dead homes, once no origin and no session needs them. One that is damaged
    /// keeps no other.
    pub(crate) async fn drop_old_receipts(self: &Arc<Self>) -> Result<()> {
        let mut outcome = Ok(());
        for (home, tree) in self.receipt_trees().await? {
            match self.following(tree, |tree| self.drop_receipts_if_old(home, tree)).await {
                damaged @ Err(Error::Damaged(_)) => outcome = damaged,
                other => other?,
            }
        }
        outcome
    }

    async fn drop_receipts_if_old(self: &Arc<Self>, home: LifeId, tree: Tree) -> Result<()> {
        if self.life.view().fences(home) && !self.keep_for_sessions(home, tree).await? {
            self.ask_all(Question::FinishErrandsTo(home)).await?;
            self.honour(tree, LifeId(0), self.life.view().last_life).await?;
            self.drop_receipts(home, tree).await?;
        }
        Ok(())
    }

    pub(super) async fn drop_receipts(self: &Arc<Self>, home: LifeId, tree: Tree) -> Result<()> {
        let statement = self.own_statement();
        if statement.delete(RECEIPT_TREES, &home.0.to_be_bytes()).await? {
            baton_host::rare!("errand: a dead home's receipts are dropped");
            statement.transaction().drop_tree(tree).await?;
        }
        commit(&statement).await
    }
}
