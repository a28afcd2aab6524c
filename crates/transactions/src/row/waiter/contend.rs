//! What a waiter makes of its row's cell: whether it may lock the row, must join its line, or must wait
//! for a holder.

use baton_tree::LeafMut;

use crate::commit::knowledge::Standing;
use crate::locks::line::Word;
use crate::locks::line::order::Tempo;
use crate::locks::mode::{Mode, Modes};
use crate::row::cell::{Cell, Locker};
use crate::row::fit::max_len;
use crate::row::request::{Expects, Request};
use crate::row::requester::Requester;
use crate::row::tidy::Litter;
use crate::row::waiter::{Obstacle, Waiter};
use crate::row::write::Next;
use crate::{Error, Found, Result, RowLock, Wait, Xid};

/// The head of a line lets no more pipelines pass once it has found the row taken this often.
const MAX_TURNS_IN_VAIN: u8 = 2;

/// What a request that doesn't block does about a rival.
fn decline_to_wait(who: &mut Requester<'_>, rival: Xid) -> Result<Next> {
    if who.look(rival) == Standing::Unknown { Ok(Next::Learn) } else { yield_to(who, rival) }
}

/// What to do about an addition that is in the way, of which a hot row has dozens.
fn outwait_adder(who: &mut Requester<'_>, cell: &Cell<'_>, adder: Xid) -> Result<Next> {
    baton_host::rare!("addition: it is in the way of a lock");
    match who.look(adder) {
        Standing::Unknown => Ok(Next::Learn),
        Standing::Queued(..) => Ok(Next::AwaitRecord(adder)),
        _ if who.request.wait != Wait::Block => yield_to(who, adder),
        _ => {
            // Most of the others will end meanwhile, and one round of questions then finds that out.
            cell.adders().for_each(|xid| who.knowledge.forget(xid));
            Ok(Next::Wait(Obstacle::Rival(adder, Mode::ADDITION)))
        }
    }
}

fn yield_to(who: &Requester<'_>, rival: Xid) -> Result<Next> {
    // The catalog skips locked records only when it tidies up, which no client has asked for.
    if who.request.wait != Wait::Later && who.request.tree != crate::database::system::ROOT {
        who.node.refusals.note_holder(rival);
    }
    decline(who)
}

fn decline(who: &Requester<'_>) -> Result<Next> {
    match who.request.wait {
        Wait::SkipLocked | Wait::Later => Ok(Next::Done(Found::Skipped)),
        _ => Err(Error::LockNotAvailable),
    }
}

/// Whether a request that none of the `holders` is in the way of takes its lock whoever is waiting.
/// These are PostgreSQL's rules.
fn needs_no_turn(who: &Requester<'_>, cell: &Cell<'_>, holders: &[(Xid, Mode)]) -> bool {
    let Request { mode, wait, overrides, .. } = who.request;
    if !who.request.is_for_row() {
        // The whole line may be waiting for one that is using the table, behind a lock it overrides.
        return who.has_a_lock(cell) || holders.iter().any(|&(_, held)| overrides.has(held));
    }
    // Additions don't wait for each other, so a stream of them would never leave the row free.
    let joins_sharers = mode != Mode::ADDITION && holders.iter().any(|&(_, held)| held == mode);
    matches!(wait, Wait::NoWait | Wait::SkipLocked)
        || joins_sharers
        || mode == RowLock::KeyShare.into()
        || who.own_modes(cell).any(|held| held.covers(mode))
}

impl<'a> Waiter<'a> {
    /// The row's writers must be asked about. On a hot row every waiter would ask, and find new
    /// strangers on its return, so those who expect to wait take their places first.
    pub fn meet_strangers(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'_>,
        litter: &Litter,
    ) -> Next {
        let newest = &cell.versions[0];
        let may_conflict = who.request.mode.conflicts_with(newest.kind.lock());
        let was_there = cell.versions.iter().any(|old| old.intent() != newest.intent());
        if who.request.wait == Wait::Block
            && (may_conflict && was_there)
            && (self.has_asked || self.heeds_line(who, &cell))
            && let Some(next) = self.queue(who, leaf, &mut cell, litter)
        {
            return next;
        }
        who.leaves().keep(who.request.tree, leaf);
        who.ignore_sharers(&cell);
        Next::Learn
    }

    /// The row has sheets that are yet to be read. A locker takes its place first, so that no more are written.
    pub fn meet_sheets(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'_>,
    ) -> Option<Next> {
        let Request { tree, key, mode, wait, expects, .. } = who.request;
        let will_wait = (wait, expects) == (Wait::Block, Expects::Row) && mode.bars_additions();
        (will_wait && !self.has_turn() && !who.transaction.may_hold(tree, key)).then_some(())?;
        self.queue(who, leaf, &mut cell, &Litter::default())
    }

    /// What to wait for before the lock can be had, if anything.
    pub fn contend(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<Option<Next>> {
        let Request { mode, mut overrides, wait, .. } = who.request;
        // In a table, only a request for a lock alone declines to wait.
        if wait != Wait::Block {
            overrides = overrides.union(Modes::BACKFILL);
        }
        let holders = who.others_locks(cell);
        let holder =
            holders.iter().find(|&&(_, held)| mode.conflicts_with(held) && !overrides.has(held));
        let adder = who.adder_in_the_way(cell).map(|xid| (xid, Mode::ADDITION));
        let Some((rival, held)) = adder.or(holder.copied()) else {
            if !self.heeds_line(who, cell) || needs_no_turn(who, cell, &holders) {
                return Ok(None);
            }
            return self.meet_line_at_free_row(who, leaf, cell, litter);
        };
        if wait == Wait::Block {
            if (adder.is_none() && self.spins > 0 && rival.life() == who.node.id)
                && who.leaves().is_dashing()
                && (self.has_turn() || !self.heeds_line(who, cell))
            {
                return Ok(Some(Next::Wait(Obstacle::Spin(rival))));
            } else if let Some(next) = self.queue(who, leaf, cell, litter) {
                return Ok(Some(next));
            }
        }
        who.ignore_sharers(cell);
        Ok(Some(match wait {
            _ if adder.is_some() => outwait_adder(who, cell, rival)?,
            Wait::Block => Next::Wait(Obstacle::Rival(rival, held)),
            _ => decline_to_wait(who, rival)?,
        }))
    }

    /// What to do about a cell that has no room for the lock, and that `holder` has one in.
    pub fn meet_full_cell(
        &mut self,
        who: &mut Requester<'_>,
        cell: &Cell<'_>,
        holder: Xid,
    ) -> Result<Next> {
        // Any that has ended makes room, and a dead node does not clear its own away.
        let unknown = cell.parties().filter(|&it| who.look(it) == Standing::Unknown);
        let are_all_known = unknown.count() == 0;
        match who.request.wait {
            _ if !are_all_known => Ok(Next::Learn),
            Wait::Block => Ok(Next::Wait(Obstacle::Room(holder))),
            _ => decline_to_wait(who, holder),
        }
    }

    /// A pipeline that has gathered needs the row for less time than it takes to wake the line's head.
    fn heeds_line(&self, who: &Requester<'_>, cell: &Cell<'_>) -> bool {
        let mode = who.request.mode;
        let passes = |sign: &Locker| {
            sign.lets_pipelines_pass() && mode != Mode::ADDITION && who.leaves().is_dashing()
        };
        self.place.is_some()
            || cell.signs().any(|sign| sign.mode.conflicts_with(mode) && !passes(sign))
                && !baton_host::planted!("newcomer-passes-the-line")
    }

    #[cold]
    fn meet_line_at_free_row(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Result<Option<Next>> {
        self.follow_sign(who, cell);
        let Some(place) = &self.place else { return Ok(None) };
        let mode = who.request.mode;
        match place.word() {
            // Nobody waits to lock the row, so additions may be posted again.
            Some(Word::Go(turn)) if mode == Mode::ADDITION && turn.may_be_passed => {
                cell.leave_line_to_additions(place.line);
                cell.let_pipelines_pass(turn.tempo == Tempo::Brisk);
                Ok(None)
            }
            // An adder that had not yet heard of the locker may have taken its sign down.
            Some(Word::Go(_))
                if mode == Mode::ADDITION
                    && !cell.signs().any(|sign| sign.mode.bars_additions())
                    && !std::mem::replace(&mut self.has_restored_sign, true) =>
            {
                baton_host::rare!("line: an adder puts a locker's sign back");
                let lack = self.put_up_sign(who, RowLock::Share.into(), leaf, cell, litter);
                Ok(lack.or(Some(Next::Later)))
            }
            Some(Word::Go(turn)) => {
                cell.let_pipelines_pass(turn.may_be_passed);
                Ok(None)
            }
            _ if who.request.wait == Wait::Block => Ok(self
                .put_up_sign(who, mode, leaf, cell, litter)
                .or(Some(Next::Wait(Obstacle::Queue)))),
            Some(Word::Wait) => decline(who).map(Some),
            _ => Ok(Some(Next::Wait(Obstacle::Queue))),
        }
    }

    /// Takes a place in the row's line, which it founds if there is none. Says what to do next, unless
    /// it has a turn. The visit must end after this, since the cell may have been stored.
    fn queue(
        &mut self,
        who: &mut Requester<'a>,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Option<Next> {
        self.follow_sign(who, cell);
        if self.place.is_none() {
            let passes = passes(who, cell);
            self.join(who, who.node.found_line(&who.request), passes);
        }
        self.turns_in_vain = self.turns_in_vain.saturating_add(self.has_turn().into());
        let lack = self.put_up_sign(who, who.request.mode, leaf, cell, litter);
        lack.or_else(|| (!self.has_turn()).then_some(Next::Wait(Obstacle::Queue)))
    }

    /// Makes sure that it has a place in the line that the cell names, unless that is known to have ended.
    fn follow_sign(&mut self, who: &mut Requester<'a>, cell: &mut Cell<'_>) {
        loop {
            if let Some(void) = self.place.take_if(|it| it.word() == Some(Word::Ended)) {
                self.ended = Some(void.line);
            }
            let has_ended = |line: Xid| Some(line) == self.ended || who.node.is_fenced(line.life());
            cell.lockers.retain(|it| !(it.waiting && has_ended(it.xid)));
            let own = self.place.as_ref().map(|place| (place.line, place.mode));
            match cell.signs().next().map(|sign| sign.xid).or(own.map(|(line, _)| line)) {
                Some(line) if own != Some((line, who.request.mode)) => {
                    let passes = passes(who, cell);
                    self.join(who, line, passes);
                }
                _ => return,
            }
        }
    }

    /// Stores the cell with a sign that stops all whom `mode` conflicts with, or says what that takes. A cell
    /// that is full goes without.
    fn put_up_sign(
        &self,
        who: &Requester<'_>,
        mode: Mode,
        leaf: &mut LeafMut<'_>,
        cell: &mut Cell<'_>,
        litter: &Litter,
    ) -> Option<Next> {
        let (node, Request { tree, key, .. }) = (who.node, who.request);
        let stops_passing = self.turns_in_vain >= MAX_TURNS_IN_VAIN
            && cell.signs().any(Locker::lets_pipelines_pass)
            && !baton_host::planted!("pipelines-pass-the-line-for-ever");
        if !cell.signs().any(|sign| sign.mode.covers(mode)) {
            cell.lockers.push(Locker::sign(self.place.as_ref()?.line, mode));
        } else if !stops_passing {
            return None;
        }
        cell.let_pipelines_pass(false);
        let mut encoded = who.connection().0.buffer.borrow_mut();
        cell.encode(&mut encoded);
        let needs_split = encoded.len() <= max_len(node.forest().limits(), key, false)
            && !node.store(tree, leaf, key, &encoded, litter);
        (needs_split && !node.cache.is_disk_full()).then_some(Next::Split(encoded.len()))
    }
}

/// The modes of the waiters that must wait for the requester anyway.
fn passes(who: &mut Requester<'_>, cell: &Cell<'_>) -> Modes {
    if who.request.is_for_row() {
        who.own_modes(cell).map(Mode::rivals).fold(Modes::default(), Modes::union)
    } else {
        let holders = who.others_locks(cell);
        if needs_no_turn(who, cell, &holders) { Modes::ALL } else { who.request.passes }
    }
}
