//! The waits between a write's visits to its leaf.

use std::time::Duration;

use baton_host::planted;
use baton_model::Level;
use baton_model::waits::Cause;
use futures::FutureExt;

use crate::commit::knowledge::LATEST;
use crate::commit::status::Inquiry;
use crate::locks::deadlock::Party;
use crate::locks::line::Word;
use crate::locks::line::order::{Taker, Tempo, Turn};
use crate::locks::mode::{Mode, Modes};
use crate::peers::{Answer, Question};
use crate::posts::Pass;
use crate::posts::offer::InTurn;
use crate::row::request::{Expects, Request};
use crate::row::requester::Requester;
use crate::row::waiter::{Obstacle, Waiter};
use crate::{Error, Result, RowLock, Wait, Xid};

/// A waiter for room in a cell first looks again after this long.
const FIRST_LOOK_FOR_ROOM: Duration = Duration::from_millis(125);
/// Its later waits outlast the deadlock timeout by this much, which is enough for a search.
const TIME_TO_SEARCH: Duration = Duration::from_secs(1);

impl<'a> Waiter<'a> {
    pub async fn wait(&mut self, who: &mut Requester<'_>, obstacle: Obstacle) -> Result<()> {
        let (connection, since) = (who.connection(), self.since());
        match obstacle {
            Obstacle::Queue => self.await_turn(who).await,
            Obstacle::Rival(xid, held) => {
                self.note_holder(who, xid, held);
                match self.may_fetch_at_commit(who, xid) && held.conflicts_with(held) {
                    true => self.await_commit(who, xid).await?,
                    false => self.outwait(who, xid).await?,
                }
                // An older waiter may have taken its turn meanwhile.
                if self.has_turn() { Ok(()) } else { self.await_turn(who).await }
            }
            Obstacle::Room(xid) => {
                // Those behind it may need no room, and the holders may be among them.
                (self.place, self.posts_without_a_line) = (None, 0);
                let longest = connection.0.timeouts.get().deadlock + TIME_TO_SEARCH;
                let patience = since.elapsed().clamp(FIRST_LOOK_FOR_ROOM, longest);
                baton_host::timeout(patience, self.outwait(who, xid)).await.unwrap_or(Ok(()))
            }
            Obstacle::Spin(xid) => {
                let is_over = who.node.writers.get(xid).is_none_or(|rival| rival.outspin());
                self.spins = if is_over { self.spins - 1 } else { 0 };
                Ok(())
            }
            Obstacle::Gather => {
                who.leaves().queued_since.get_or_insert(since);
                // It is only a guess, and may be for an index that has been dropped.
                if connection.clear_obstacles(async || who.hold_to_row().await).await.is_err() {
                    who.leaves().gathering = None;
                }
                Ok(())
            }
        }
    }

    /// Call it after a wait. Says whether it has made its addition by a post. If each node's waiters fetched the
    /// leaf instead, a line of additions would move far slower than they come (journal/convoys.md).
    pub async fn post_in_turn(&mut self, who: &mut Requester<'a>) -> Result<bool> {
        while let Some(offer) = who.request.offer
            && let Some(pass) = self.pass(who)?
        {
            let Request { tree, key, .. } = who.request;
            match Box::pin(offer.post_in_turn(pass)).await? {
                InTurn::Made => {
                    let (xid, is_dashing) = (who.transaction.xid()?, who.leaves().is_dashing());
                    let taker = Taker { xid, mode: Mode::ADDITION, is_dashing };
                    self.place.take().into_iter().for_each(|place| place.leave_with_lock(taker));
                    return Ok(true);
                }
                InTurn::Behind(xid, held) => self.wait(who, Obstacle::Rival(xid, held)).await?,
                InTurn::Outside(line)
                    if self.place.is_none() && !who.transaction.may_hold(tree, key) =>
                {
                    self.join(who, line, Modes::default());
                    self.wait(who, Obstacle::Queue).await?;
                }
                InTurn::Outside(_) | InTurn::NotMade => break,
                // If it has been made, a locker may be waiting for it. A new place passes that one.
                InTurn::InDoubt => (self.place, self.posts_without_a_line) = (None, 0),
            }
        }
        Ok(false)
    }

    /// `None` if it must visit the leaf. A row needs no line for one holder, nor once its last waiter has left. But only
    /// a line keeps one locker after another from passing, so it founds one after a few tries without.
    fn pass(&mut self, who: &Requester<'_>) -> Result<Option<Pass>> {
        let mark = who.request.snapshot;
        if let Some(place) = self.place.as_ref().filter(|it| it.word() != Some(Word::Ended)) {
            let line = place.line;
            return Ok(place.turn().map(|it| Pass { line, has_locker: !it.may_be_passed, mark }));
        } else if self.posts_without_a_line == 0 || planted!("addition-with-no-line-fetches") {
            return Ok(None);
        }
        self.posts_without_a_line -= 1;
        self.ended = self.place.take().map(|void| void.line).or(self.ended);
        let line = match self.ended {
            Some(line) => line,
            // A holder of the release before would leave a sign under the transaction's own ID.
            None if who.node.life.view().level < Level::FOURTH => return Ok(None),
            None => who.transaction.xid()?,
        };
        Ok(Some(Pass { line, has_locker: false, mark }))
    }

    async fn prepare_to_sleep(&mut self, who: &mut Requester<'_>) -> Result<()> {
        let Request { tree, key, mode, .. } = who.request;
        // One that has stepped aside for its leaves is near the head, and would only have to do so again.
        if self.steps_aside == 0 {
            who.leaves().loosen();
        }
        who.connection().announce_wait(tree, key, mode, self.since());
        who.hold_to_row().await
    }

    /// Tells the line what it is about to wait for.
    fn note_holder(&mut self, who: &Requester<'_>, xid: Xid, held: Mode) {
        let Some(place) = &mut self.place else { return };
        if who.request.is_for_row() {
            // Later additions wait too, as they would if they were made as updates.
            place.stall(
                if held == Mode::ADDITION { RowLock::NoKeyUpdate.into() } else { held }.rivals(),
            );
        }
        if xid.life() == who.node.id && who.leaves().is_dashing() {
            place.slow_down();
        }
    }

    async fn outwait(&mut self, who: &mut Requester<'_>, xid: Xid) -> Result<()> {
        self.prepare_to_sleep(who).await?;
        let since = self.since();
        let report = who.connection().await_release(xid, &mut self.awaited, since).await?;
        who.knowledge.note(xid, report.into());
        who.leaves().queue_moved = baton_host::now();
        Ok(())
    }

    /// Waits until it is worth a look at the leaf. A request that doesn't block waits only to hear
    /// whether it has a turn.
    async fn await_turn(&mut self, who: &mut Requester<'_>) -> Result<()> {
        let Some(place) = &self.place else { return Ok(()) };
        who.connection().interruptible(Cause::Question.during(place.hear(|_| true))).await?;
        while who.request.wait == Wait::Block {
            if self.is_held_back() {
                self.stand_in_line(who).await?;
            }
            // Unless the line is slow, a pipeline will have begun its commit by the time that the leaf is asked for.
            if let Some(Turn { after: Some(taker), tempo, .. }) = self.turn()
                && (!taker.is_dashing || tempo == Tempo::Slow)
                && who.request.mode.conflicts_with(taker.mode)
                && self.may_fetch_at_commit(who, taker.xid)
            {
                self.note_holder(who, taker.xid, taker.mode);
                self.await_commit(who, taker.xid).await?;
            }
            if !self.is_held_back() {
                break;
            }
        }
        // The line waits for it to fetch the row's own leaf too.
        who.leaves().leads_queue |= who.request.is_for_row()
            && self.turn().is_some_and(|it| it.tempo == Tempo::Slow && it.is_followed);
        Ok(())
    }

    fn is_held_back(&self) -> bool {
        self.place.as_ref().is_some_and(|place| place.word() == Some(Word::Wait))
    }

    async fn stand_in_line(&mut self, who: &mut Requester<'_>) -> Result<()> {
        self.prepare_to_sleep(who).await?;
        let (connection, since) = (who.connection(), self.since());
        let place = self.place.as_ref().expect("it is held back");
        loop {
            let hearing = place.hear(|word| word != Word::Wait).map(Ok);
            match connection.wait_for(Party::Line(place.line, place.id), since, hearing).await {
                Err(Error::LockTimeout) if connection.is_errand() => {}
                heard => break heard?,
            }
            // An errand gives up only on a line that stands still.
            let asking = who.node.ask(place.line.life(), Question::Line(place.line));
            let Some(Answer::Line((still_for, length))) =
                connection.interruptible(asking).await??
            else {
                break;
            };
            connection.note_line(still_for, length);
            if connection.lock_deadline(since) <= Some(baton_host::now()) {
                return Err(Error::LockTimeout);
            }
        }
        who.leaves().queue_moved = baton_host::now();
        Ok(())
    }

    fn may_fetch_at_commit(&self, who: &Requester<'_>, holder: Xid) -> bool {
        who.request.expects == Expects::Row
            && self.committer != Some(holder)
            && who.transaction.xid_if_assigned() != Some(holder)
            && !who.node.standing(holder, LATEST).has_let_go()
    }

    /// Waits only until the row's holder begins its commit. A request for the leaf that is made then gets
    /// it as soon as the commit is durable, and with its stamp.
    async fn await_commit(&mut self, who: &mut Requester<'_>, holder: Xid) -> Result<()> {
        self.prepare_to_sleep(who).await?;
        let (connection, since) = (who.connection(), self.since());
        connection.await_release_by(holder, Inquiry::Commit, &mut self.awaited, since).await?;
        self.committer = Some(holder);
        who.knowledge.forget(holder);
        who.leaves().queue_moved = baton_host::now();
        Ok(())
    }
}
