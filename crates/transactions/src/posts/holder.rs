//! Making the changes that other nodes post, and cleaning up after them.

use std::sync::Arc;

use baton_cache::{Seniority, Tally};
use baton_host::{planted, rare};
use baton_model::{BlockId, LifeId, Lsn};
use baton_tree::LeafMut;
use bytes::Bytes;

use super::{Applied, Ending, Pass, Post, Posted, Remark};
use crate::commit::knowledge::{LATEST, Standing};
use crate::commit::outcomes::Verdict;
use crate::commit::status::Inquiry;
use crate::database::NodeState;
use crate::errands::spots;
use crate::locks::mode::Mode;
use crate::peers::Message;
use crate::row::addition::sheet::Sheets;
use crate::row::addition::store::Admission;
use crate::row::addition::{Addition, Refusal};
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Step, Version};
use crate::row::decision::{Decision, Finding};
use crate::row::fit::max_len;
use crate::row::request::{Expects, Request};
use crate::row::tidy::Litter;
use crate::spans::Span;
use crate::{Error, Isolation, Result, RowLock};

impl NodeState {
    pub(crate) fn receive_post(
        self: &Arc<Self>,
        from: LifeId,
        number: u64,
        post: Post,
        seniority: Option<Seniority>,
    ) {
        let node = self.clone();
        self.life.spawn(async move {
            let applied = node.take_post(Post { seniority, ..post }).await;
            node.tell(from, &Message::Answer(number, applied.map(Applied::into_answer)));
        });
    }

    /// It fails only if this life has ended, since the sender must learn of every change that is made.
    async fn take_post(self: &Arc<Self>, post: Post) -> Result<Applied> {
        self.until_open().await;
        let (applied, end) = self.make_changes(&post).await?;
        if !planted!("rule-24-post-answered-before-durable") {
            self.cache.durable(end).await?;
        }
        Ok(applied)
    }

    /// Also returns the end of the changes in the log.
    pub(super) async fn make_changes(self: &Arc<Self>, post: &Post) -> Result<(Applied, Lsn)> {
        let (mut applied, mut end, logged) = (Applied::default(), Lsn(0), Tally::default());
        for (key, change) in &post.changes {
            match self.make_change(post, key, change, &logged, &mut applied).await {
                Ok(Some((leaf, lsn))) => {
                    applied.leaves.push(leaf);
                    end = lsn;
                }
                Err(Error::Evicted) => return Err(Error::Evicted),
                // If the sender still cares, it meets the same error by itself.
                Ok(None) | Err(_) => break,
            }
        }
        Ok((applied, end))
    }

    /// Returns the leaf, and the end of the change in the log. After `None` or an error, no cell has
    /// anything of the change.
    async fn make_change(
        self: &Arc<Self>,
        post: &Post,
        key: &[u8],
        change: &Posted,
        logged: &Tally,
        applied: &mut Applied,
    ) -> Result<Option<(BlockId, Lsn)>> {
        let (forest, tree) = (self.forest(), post.tree);
        self.cache.pace(logged, key.len() + change.size()).await?;
        let seniority = match post.seniority {
            _ if post.blocks_others => Seniority::BLOCKER,
            Some(senders) if !planted!("post-is-as-old-as-its-arrival") => senders,
            _ => self.cache.seniority_now(),
        };
        let (mut in_line, mut deadline) = (None, None);
        loop {
            // A sender that has aborted or died holds no lock on the table any more. If the tree has been
            // dropped since, this fails or finds a leaf that is yet to be freed, and either does no harm.
            let (mut leaf, sheets) = match change.is_addition() {
                true => self.pin_for_addition((tree, key), seniority).await?,
                false => self.pin_with_sheets((tree, key), seniority).await?,
            };
            let id = leaf.block().id();
            // Its ending has overtaken it, so nobody would clean up.
            if self.standing(post.xid, LATEST) == Standing::Aborted {
                return Ok(None);
            }
            if !change.is_addition() {
                applied.spot.get_or_insert_with(|| spots::of(tree, key, leaf.bounds()));
            }
            let outcome = match change {
                Posted::Insert(value) => self.insert_for(post, key, value, &mut leaf),
                Posted::Delete => self.delete_for(post, key, &mut leaf)?,
                Posted::Add(addition) => {
                    self.add_for(post, (key, addition), None, (&mut leaf, &sheets), applied)?
                }
                Posted::AddInTurn(addition, pass) => {
                    self.add_for(post, (key, addition), Some(*pass), (&mut leaf, &sheets), applied)?
                }
            };
            match outcome {
                // The leaf's position in the log is only now past this change.
                Admission::Made => return Ok(Some((id, leaf.finish()))),
                Admission::Refused(refusal) => {
                    drop(leaf);
                    // The sender may have seen that lock's transaction end, of which nobody tells this node.
                    if let Some(Remark::Lock(xid, _)) = applied.remark
                        && self.standing(xid, LATEST) == Standing::Unknown
                    {
                        self.inquire(xid, Inquiry::AsOf(LATEST)).await?;
                        if self.standing(xid, LATEST).has_let_go() {
                            applied.remark = None;
                            continue;
                        }
                    }
                    // Nobody tells it how the additions of a dead node have ended.
                    if matches!(refusal, Refusal::DependsOn(_)) {
                        self.fold_soon(tree, key);
                    }
                    applied.refusal = Some(refusal);
                    return Ok(None);
                }
                Admission::Split(len) => {
                    self.tidy_here(&mut leaf, &Span::new(tree, &[], None))?;
                    if !leaf.has_room(key, len) {
                        drop(leaf);
                        rare!("post: the holder splits a leaf");
                        forest.make_room(tree, key, len).await?;
                    }
                }
                // A sender that is refused takes the leaf away, which would only slow the folding.
                Admission::Full(_) => {
                    drop(leaf);
                    rare!("addition: its post waits for room");
                    let room = self.ask_for_room(tree, key);
                    let has_hope = async {
                        if in_line.is_some() {
                            return room.await_round().await;
                        }
                        in_line = Some((room.join_line().await, room));
                        true
                    };
                    deadline = deadline.or_else(|| Some(baton_host::now() + post.patience?));
                    let has_hope = match deadline {
                        Some(deadline) => baton_host::timeout_at(deadline, has_hope).await.ok(),
                        None => Some(has_hope.await),
                    };
                    if has_hope != Some(true) {
                        applied.has_timed_out = has_hope.is_none();
                        return Ok(None);
                    }
                }
            }
        }
    }

    fn insert_for(
        &self,
        post: &Post,
        key: &[u8],
        value: &[u8],
        leaf: &mut LeafMut<'_>,
    ) -> Admission {
        if leaf.get(key).is_some() && !planted!("rule-24-insert-posted-over-a-cell") {
            return Admission::Refused(Refusal::Barred);
        }
        let (author, step, mut cell) = (Author::Intent(post.xid), Step(post.step), Vec::new());
        Version { kind: Kind::Insert, author, step, body: Body::Whole(value.into()) }
            .encode(&mut cell);
        let is_stored = self.store(post.tree, leaf, key, &cell, &Litter::default());
        if is_stored { Admission::Made } else { Admission::Split(cell.len()) }
    }

    /// Only the sender knows which of its own versions are still needed. So this drops none, and
    /// refuses a cell that has as many as it may.
    fn delete_for(&self, post: &Post, key: &[u8], leaf: &mut LeafMut<'_>) -> Result<Admission> {
        let stored = leaf.get(key).unwrap_or_default().to_vec();
        let (mut cell, mut encoded) = (Cell::parse(&stored)?, Vec::new());
        let litter = cell.tidy(|xid| self.standing(xid, LATEST), self.horizon.get());
        let (author, step) = (Author::Intent(post.xid), Step(post.step));
        let may_cover = |newest: &Version<'_>| {
            let is_own = newest.author == author && newest.step < step;
            cell.parties().count() == usize::from(is_own) && newest.kind.is_live()
                || planted!("rule-24-delete-posted-over-an-intent")
        };
        if !cell.versions.first().is_some_and(may_cover) {
            return Ok(Admission::Refused(Refusal::Barred));
        }
        cell.push(Version { kind: Kind::Delete, author, step, body: Body::Whole(b"".into()) });
        cell.encode(&mut encoded);
        Ok(if encoded.len() > max_len(self.forest().limits(), key, false) {
            Admission::Refused(Refusal::Unfit)
        } else if self.store(post.tree, leaf, key, &encoded, &litter) {
            Admission::Made
        } else {
            Admission::Split(encoded.len())
        })
    }

    /// With a `pass`, it is made only to the row of that one's mark.
    fn add_for(
        &self,
        post: &Post,
        (key, addition): (&[u8], &Addition),
        pass: Option<Pass>,
        (leaf, sheets): (&mut LeafMut<'_>, &Sheets),
        applied: &mut Applied,
    ) -> Result<Admission> {
        let stored = leaf.get(key).unwrap_or_default().to_vec();
        let (mut cell, standing) = (Cell::parse_head(&stored)?, |xid| self.standing(xid, LATEST));
        if sheets.may_have(post.xid) && !planted!("rule-25-repeated-post-overlooks-sheets") {
            cell.read_sheets(sheets)?;
        }
        // The few of a hot row's additions that have aborted go with the next fold. To look each up for
        // every post would be most of its cost.
        let additions = std::mem::take(&mut cell.additions);
        let winners = std::mem::take(&mut cell.winners);
        let litter = cell.tidy(standing, self.horizon.get());
        (cell.additions, cell.winners) = (additions, winners);
        let (row, by) = ((post.tree, key), (post.xid, Step(post.step)));
        // The answer waits only for what is in the log by now. A commit that is still queued may be lost
        // or come after the sender's, unless that is queued behind it on this node (rule 18).
        let is_local =
            post.xid.life() == self.id || planted!("rule-25-post-rests-on-a-queued-commit");
        let standing = |xid| match standing(xid) {
            Standing::Queued(..) if !is_local => Standing::Open,
            standing => standing,
        };
        let line = cell.signs().next().map(|sign| sign.xid);
        let turn = pass.filter(|pass| line.is_none_or(|line| line == pass.line));
        if cell.bars_addition_by(post.xid, turn.is_some()) {
            let lock = cell.locks().find(|&(xid, mode)| xid != post.xid && mode.bars_additions());
            applied.remark = match turn {
                Some(_) => lock.map(|(xid, mode)| Remark::Lock(xid, mode)),
                None => line.map(Remark::Line),
            };
            return Ok(Admission::Refused(Refusal::Barred));
        }
        if let Some(mark) = pass.and_then(|pass| pass.mark)
            && !planted!("rule-24-post-in-turn-ignores-its-mark")
        {
            let request = Request::new(post.tree, key, Expects::Row, Mode::ADDITION);
            let request = Request { snapshot: Some(mark), ..request };
            let has_past = leaf.pruned().max(litter.pruned) <= mark;
            match Decision::new(&request, Isolation::ReadCommitted, standing).find(&cell)? {
                Finding::Proceed(Some(live)) if has_past => {
                    applied.remark = live.changed.then_some(Remark::HasChanged)
                }
                _ => return Ok(Admission::Refused(Refusal::Absent)),
            }
        }
        // The signs stop newcomers for just as long as a locker waits.
        if let Some(Pass { line, has_locker, .. }) = turn.filter(|it| it.line != post.xid) {
            if !has_locker {
                cell.leave_line_to_additions(line);
            } else if !cell.signs().any(|sign| sign.mode.bars_additions()) {
                cell.lockers.push(Locker::sign(line, RowLock::Share.into()));
            }
        }
        self.admit(row, leaf, (&mut cell, sheets, &litter), by, addition, standing)
    }

    /// Stamps or removes what a transaction has posted here. Leaves that are not at hand are left to
    /// the sweeper.
    pub(crate) fn clean_up_posts(self: &Arc<Self>, ending: Ending) {
        let Ending { xid, verdict, tree, are_additions, keys } = ending;
        self.writers.remember(xid, verdict);
        if !self.is_open() {
            return;
        }
        let tidy_now = |span: &Span, leaf: Option<BlockId>| {
            let leaf = leaf.and_then(|id| self.forest().try_write(tree, id, &span.start));
            leaf.is_some_and(|mut leaf| self.tidy_here(&mut leaf, span).is_ok())
        };
        for (key, leaf) in keys {
            let span = Span::point(tree, &key);
            if are_additions {
                self.fold_if_due(tree, &key, xid, leaf);
            } else if !tidy_now(&span, leaf) {
                self.sweeper.sweep_soon([span]);
            }
        }
    }

    /// The same for deletes, whose cells go once no snapshot needs them.
    pub(crate) fn clean_up_deletes(self: &Arc<Self>, ending: Ending) {
        if let Verdict::Committed(at) = ending.verdict {
            let span = |(key, leaf): &(Bytes, Option<BlockId>)| Span {
                leaf: leaf.unwrap_or_default(),
                ..Span::point(ending.tree, key)
            };
            self.sweeper.sweep_after(at, ending.keys.iter().map(span));
        }
        self.clean_up_posts(ending);
    }
}
