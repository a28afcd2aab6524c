//! Inserting many rows at once.
//!
//! A key that has no cell has no rival and no history, so its insert is only an intent in a new
//! cell. Such rows go into a leaf together. Any other row takes the ordinary path.

use std::pin::Pin;
use std::task::Poll;

use baton_cache::Mode;
use baton_model::Timestamp;
use baton_tree::{Run, Tree};
use futures::future::join_all;

use crate::row::cell::{Author, Body, Kind, VERSION_OVERHEAD, Version};
use crate::row::fit::max_inline;
use crate::row::request::{Base, Edit, Expects, Request};
use crate::row::sealing::is_only_of;
use crate::spans::{Span, Written, successor};
use crate::{Inserted, Isolation, Result, RowLock, Statement};

/// How many leaves a statement that writes many rows fetches side by side.
pub const LEAVES_AT_ONCE: usize = 64;

fn size(rows: &[(&[u8], &[u8])]) -> usize {
    rows.iter().map(|(key, value)| key.len() + value.len()).sum()
}

impl Statement {
    /// Whether a write of this key would have to wait for its leaf.
    pub fn lacks_leaf(&self, tree: Tree, key: &[u8]) -> bool {
        let (transaction, forest) = (self.transaction(), self.transaction().node().forest());
        !forest.holds_leaf(tree, key) && transaction.post_target(tree, key).is_none()
    }

    /// Fetches the leaves of keys that are about to be written, side by side.
    pub async fn fetch_leaves(&self, keys: impl Iterator<Item = (Tree, &[u8])>) -> Result<()> {
        let connection = self.transaction().connection();
        let node = connection.node();
        // Whatever goes wrong will go wrong again for the real write, which also sees to any seal.
        let fetch = async |(tree, key)| drop(node.pin_among_loads(tree, key, None, |_| true).await);
        let lacking = keys.filter(|&(tree, key)| self.lacks_leaf(tree, key));
        connection.interruptible(join_all(lacking.map(&fetch))).await.map(drop)
    }

    /// Runs `work`, which writes `keys` one after another. As soon as it has to wait, this asks for all
    /// their leaves, so that the other waits pass meanwhile.
    pub async fn writing_side_by_side<T>(
        &self,
        keys: impl FnOnce() -> Vec<(Tree, Vec<u8>)>,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        let transaction = self.transaction();
        let is_needed = |(tree, key): &(Tree, Vec<u8>)| {
            !transaction.may_hold(*tree, key) && transaction.post_target(*tree, key).is_none()
        };
        let keys = || keys().into_iter().filter(is_needed);
        if self.leads_queue() {
            Box::pin(self.fetch_for_queue(keys())).await;
        } else if let Poll::Ready(done) = futures::poll!(&mut work) {
            return done;
        } else if !baton_host::planted!("leaves-fetched-one-by-one") {
            let forest = transaction.node().forest();
            keys().for_each(|(tree, key)| forest.prefetch(tree, &key, Mode::Exclusive));
        }
        work.await
    }

    /// Inserts a key that nobody has written since the snapshot `since`, and that had no cell then. False
    /// if that is in doubt. It waits for no transaction.
    pub async fn insert_untouched(
        &self,
        tree: Tree,
        key: &[u8],
        value: &[u8],
        since: Timestamp,
    ) -> Result<bool> {
        let transaction = self.transaction();
        let (connection, forest) = (transaction.connection(), transaction.node().forest());
        if value.len() > max_inline(forest.limits())
            || forest.limits().check(key, value.len() + VERSION_OVERHEAD).is_err()
        {
            return Ok(false);
        }
        transaction.pace_writes(key.len() + value.len()).await?;
        let (author, step, mut cell) = (
            Author::Intent(transaction.xid()?),
            transaction.0.boundaries.borrow().current(),
            Vec::new(),
        );
        Version { kind: Kind::Insert, author, step, body: Body::Whole(value.into()) }
            .encode(&mut cell);
        loop {
            let mut leaf = connection.interruptible(forest.write(tree, key)).await??;
            transaction.check_running()?;
            if leaf.get(key).is_some() || leaf.pruned() > since {
                return Ok(false);
            } else if leaf.put(key, &cell).is_ok() {
                transaction.note_writes(Span::point(tree, key), step, Written::Version, &leaf);
                return Ok(true);
            }
            drop(leaf);
            connection.interruptible(forest.make_room(tree, key, cell.len())).await??;
        }
    }

    /// Deletes a key if it has this value. Either way, [`Self::insert_untouched`] will refuse the key for
    /// any snapshot that is older than this transaction's commit.
    pub async fn delete_and_touch(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<()> {
        let decide = |base: Option<Base<'_>>| {
            Ok(match base {
                Some(other) if other.value != value => Edit::Lock,
                None if baton_host::planted!("missing-entry-leaves-no-trace") => Edit::Leave,
                _ => Edit::Write(Kind::Delete, Default::default()),
            })
        };
        let request = Request::new(tree, key, Expects::Anything, RowLock::Update);
        self.transaction().write(request, decide).await.map(drop)
    }

    /// Does what [`Statement::insert`] would for each row in turn, fastest if the keys ascend, and
    /// takes the inserted rows off `rows`. So after a duplicate or an error, the first is the cause.
    pub async fn insert_all(&self, tree: Tree, rows: &mut &[(&[u8], &[u8])]) -> Result<Inserted> {
        let transaction = self.transaction();
        let (connection, forest) = (transaction.connection(), transaction.node().forest());
        if transaction.isolation() != Isolation::ReadCommitted {
            self.snapshot().await?;
        }
        transaction.pace_writes(size(&rows[..rows.len().min(1)])).await?;
        let (author, step) =
            (Author::Intent(transaction.xid()?), transaction.0.boundaries.borrow().current());
        let (mut run, max_inline) = (Run::default(), max_inline(forest.limits()));
        let mut unfetched = rows.len();
        while let Some(&(key, value)) = rows.first() {
            connection.note_data();
            if run.first().is_none() {
                for &(key, value) in *rows {
                    if !run.continues_with(key) || value.len() > max_inline {
                        break;
                    }
                    let body = Body::Whole(value.into());
                    run.push(key, |cell| {
                        Version { kind: Kind::Insert, author, step, body }.encode(cell)
                    });
                }
            }
            let mut count = 0;
            let visit = transaction.node().begin_visit(tree, key);
            if let Some(target) = transaction.insert_target(tree, key) {
                count = Box::pin(transaction.post_inserts(target, tree, rows)).await?;
                run = Run::default();
            } else if run.first().is_some() {
                if (2..=unfetched).contains(&rows.len()) && self.lacks_leaf(tree, key) {
                    unfetched = rows.len().saturating_sub(LEAVES_AT_ONCE);
                    let coming = rows.iter().take(LEAVES_AT_ONCE).map(|&(key, _)| (tree, key));
                    Box::pin(self.fetch_leaves(coming)).await?;
                }
                let own = transaction.xid_if_assigned();
                let pinning = connection.node().pin_among_loads(tree, key, None, is_only_of(own));
                let mut leaf = connection.interruptible(pinning).await??;
                transaction.check_running()?;
                count = leaf.search(key).err().map_or(0, |index| leaf.insert_run(index, &run));
                if let Some((last, _)) = rows[..count].last() {
                    let keys = Span::new(tree, key, Some(successor(last)));
                    transaction.note_writes(keys, step, Written::NewRows(count), &leaf);
                    connection.0.leaves.borrow_mut().keep(tree, &leaf);
                }
            }
            for (key, _) in &rows[..count] {
                transaction.note_fresh_read(|| Span::point(tree, key));
            }
            if count > 0 {
                transaction.node().end_visit(visit);
            } else {
                if let duplicate @ Inserted::Duplicate(_) = self.insert(tree, key, value).await? {
                    return Ok(duplicate);
                }
                count = 1;
            }
            transaction.seal_behind(tree, key).await?;
            if run.first().is_some() {
                run.advance(count);
            }
            // How many rows fit in the leaf is known only afterwards.
            let written = rows.split_off(..count).expect("they were among the rows");
            transaction.pace_writes(size(written)).await?;
        }
        Ok(Inserted::Done)
    }
}
