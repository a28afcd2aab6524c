//! One visit to a pinned leaf, which takes a write through its decision, its turn and its change.

use std::sync::Arc;

use baton_model::Level;
use baton_tree::LeafMut;

use crate::commit::knowledge::Standing;
use crate::leaves::Touch;
use crate::locks::mode::Mode;
use crate::row::addition::sheet::Sheets;
use crate::row::addition::store::{Admission, Lack};
use crate::row::addition::{Addition, Refusal};
use crate::row::cell::{Body, Cell, Kind, Locker, Version};
use crate::row::decision::{Decision, Finding, Live};
use crate::row::fit::max_len;
use crate::row::large::Transfer;
use crate::row::request::{Base, Edit, Expects, Origin, Request};
use crate::row::tidy::Litter;
use crate::row::waiter::Obstacle;
use crate::row::write::{Attempt, Next};
use crate::spans::{Span, Written};
use crate::{Error, Found, Result};

impl Attempt<'_> {
    pub fn visit<'v, E: From<Error>>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        decide: &mut impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Next, E> {
        let Self { requester, waiter, .. } = self;
        let (transaction, request) = (requester.transaction, requester.request);
        if waiter.leaves_to_gather(requester, leaf) {
            return Ok(Next::Wait(Obstacle::Gather));
        }
        self.unread_rekeys = None;
        let stored =
            smallvec::SmallVec::<[u8; 256]>::from_slice(leaf.get(request.key).unwrap_or_default());
        let Some(sheets) = requester.node.sheets.of(&stored) else {
            if let Some(next) = waiter.meet_sheets(requester, leaf, Cell::parse_head(&stored)?) {
                return Ok(next);
            }
            self.fetcher.get_or_insert_default().want(requester.node, leaf, request.key)?;
            return Ok(Next::ReadSheets);
        };
        self.fetcher.iter_mut().for_each(|fetcher| fetcher.let_leaf_go());
        let mut recalled = None;
        let mut cell = Cell::parse_head(&stored)?;
        // Others' additions are in no addition's way.
        let has_own = || transaction.xid_if_assigned().is_some_and(|xid| sheets.may_have(xid));
        if !cell.unread.is_empty() && (request.mode != Mode::ADDITION || has_own()) {
            cell.read_sheets(&sheets)?;
        }
        // Whoever has been written over is no longer open, whatever an earlier answer said.
        let newest = cell.writers().next();
        for xid in cell.writers().filter(|&xid| Some(xid) != newest) {
            if requester.look(xid) == Standing::Open {
                requester.knowledge.forget(xid);
            }
        }
        let horizon = requester.node.horizon.get();
        let litter = cell.tidy(|xid| requester.look(xid), horizon);
        waiter.observe(&cell);
        if requester.skips_locked_rows()
            && let Some(strangers) = requester.strangers_to_survey(leaf, &cell)?
        {
            return Ok(Next::Survey(strangers));
        }
        if cell.writers().fold(false, |any, xid| any | (requester.look(xid) == Standing::Unknown)) {
            return Ok(waiter.meet_strangers(requester, leaf, cell, &litter));
        }
        if let Some(snapshot) = request.snapshot
            && request.expects != Expects::NoRow
        {
            transaction.check_mark(request.tree, leaf.pruned().max(litter.pruned), snapshot)?;
        }

        let mut decision =
            Decision::new(&request, transaction.isolation(), |xid| requester.look(xid));
        let finding = decision.find(&cell);
        transaction.connection().depend_on(decision.dependency);
        self.unread_rekeys = decision.unread_rekeys;
        Ok(match finding? {
            Finding::Proceed(live) => {
                self.lock_and_edit(leaf, (cell, &sheets, litter), live, &mut recalled, decide)?
            }
            Finding::Absent => Next::Done(Found::Absent),
            Finding::AlreadyWritten(step) => Next::Done(Found::AlreadyWritten(step)),
            Finding::Gone(versions) => Next::Trace(versions),
            Finding::Untimed(xid) => Next::AwaitRecord(xid),
        })
    }

    /// If the row can be locked now, shows it to the caller and does what that says. `recalled`
    /// keeps a huge new value alive for as long as the cell borrows it.
    fn lock_and_edit<'c, 'v: 'c, E: From<Error>>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        (mut cell, sheets, litter): (Cell<'c>, &'c Sheets, Litter),
        mut live: Option<Live>,
        recalled: &'c mut Option<Arc<Vec<u8>>>,
        decide: &mut impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Next, E> {
        let is_duplicate = self.requester.request.expects == Expects::NoRow
            && live.is_some_and(|live| live.index == 0);
        if let Some(live) = live.as_mut().filter(|_| is_duplicate && !cell.additions.is_empty())
            && let Some(next) = self.date_duplicate(&cell, &mut live.origin)
        {
            return Ok(next);
        }
        loop {
            if !is_duplicate
                && let Some(next) =
                    self.waiter.contend(&mut self.requester, leaf, &mut cell, &litter)?
            {
                return Ok(next);
            }
            if live.is_some() && !is_duplicate && self.requester.may_meet_blanket()? {
                return Ok(Next::Uncover);
            }
            if !cell.additions.is_empty()
                && !is_duplicate
                && self.requester.request.mode.bars_additions()
            {
                return self.clear_additions(leaf, (cell, sheets, litter), decide);
            }
            let body = live.map(|live| cell.full_body(live.index));
            let large = live.filter(|live| cell.versions[live.index].is_big());
            if let Some(fetch) = large.and_then(|_| self.values.lacks(body.as_ref()?)) {
                return Ok(Next::Transfer(fetch));
            }
            if let Some((kind, value)) = self.values.recall(large) {
                let edit = Edit::Write(kind, recalled.insert(value)[..].into());
                return Ok(self.apply(leaf, cell, litter, edit, true)?);
            }
            let (value, huge, is_repeat) = self.values.show(body.as_ref());
            let lacks_additions = cell.has_additions();
            let base = live.map(|Live { origin, changed, .. }| Base {
                value,
                huge,
                origin,
                changed,
                is_repeat,
                lacks_additions,
            });
            match decide(base)? {
                Edit::Later => return Ok(Next::Later),
                Edit::Leave => return Ok(Next::Done(Found::Row(()))),
                Edit::Write(kind, _) if !self.requester.request.mode.covers(kind.lock()) => {
                    self.requester.request.mode = kind.lock();
                }
                edit @ Edit::Write(kind, _) => {
                    let next = self.apply(leaf, cell, litter, edit, large.is_some())?;
                    if let (Next::Transfer(Transfer::Store(value, _)), Some(base)) = (&next, large)
                    {
                        self.values.remember(base, kind, value);
                    }
                    return Ok(next);
                }
                Edit::Add(addition, defaults, why) => {
                    let level = || self.requester.node.life.view().level;
                    if let Some(defaults) =
                        defaults.filter(|_| large.is_none() || level() >= Level::SECOND)
                        && cell.bring_in(addition, value, defaults, level()).and(large).is_some()
                    {
                        baton_host::observe!("written-at", Level::SECOND.0.into());
                    }
                    return Ok(self.add(leaf, (cell, sheets, litter), addition, why)?);
                }
                edit => return Ok(self.apply(leaf, cell, litter, edit, false)?),
            }
        }
    }

    /// Above read committed, it matters whether a duplicate has changed since the snapshot. One addition
    /// that has committed since then settles that, so this waits for the open ones only until one does.
    #[cold]
    fn date_duplicate(&mut self, cell: &Cell<'_>, origin: &mut Origin) -> Option<Next> {
        let who = &mut self.requester;
        let snapshot = Some(who.transaction.snapshot_if_taken()?);
        let mut next = None;
        for xid in
            cell.adders().filter(|_| !baton_host::planted!("rule-26-duplicate-misses-additions"))
        {
            let standing = who.look(xid);
            let commit = standing.timestamp().map(Origin::Committed);
            if let Some(commit) = commit.filter(|commit| commit.is_after(snapshot)) {
                who.connection().depend_on(standing.dependency());
                *origin = commit;
            } else if standing == Standing::Unknown {
                next = Some(Next::Learn);
            } else if standing == Standing::Open {
                next.get_or_insert(Next::Wait(Obstacle::Room(xid)));
            }
        }
        next.filter(|_| !origin.is_after(snapshot))
    }

    /// All additions but the transaction's own have ended. This makes versions of them, and visits
    /// the row anew before the leaf is let go, so that no further addition comes between.
    #[cold]
    fn clear_additions<'v, E: From<Error>>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        (cell, sheets, litter): (Cell<'_>, &Sheets, Litter),
        decide: &mut impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Next, E> {
        let (node, Request { tree, key, .. }) = (self.requester.node, self.requester.request);
        let Some(other) = cell.adders().find(|&xid| self.requester.look(xid) != Standing::Own)
        else {
            baton_host::rare!("addition: its transaction locks the row after all");
            let state = &self.requester.transaction.0;
            let step = state.boundaries.borrow().current();
            state.absorbed.borrow_mut().note((tree, key), step, &cell);
            let next = self.apply(leaf, cell, litter, Edit::Absorb, false)?;
            return if matches!(next, Next::Done(_)) { self.visit(leaf, decide) } else { Ok(next) };
        };
        let before = leaf.get(key).map(<[u8]>::to_vec);
        match node.fold((tree, key), leaf, sheets, |xid| self.requester.look(xid))? {
            Some(Lack::Room(len)) => Ok(Next::Split(len)),
            Some(Lack::VersionBlock) => Ok(Next::ReadyHistory),
            None if leaf.get(key) != before.as_deref() => self.visit(leaf, decide),
            // The cell can't note all that has overwritten the transaction's own settings. If no sheet makes
            // room for that, only its own end would.
            None if std::mem::replace(&mut self.has_lacked_room, true) => {
                Err(Error::Deadlock.into())
            }
            None => {
                baton_host::rare!("addition: its winner has no room");
                Ok(Next::AwaitFold(other))
            }
        }
    }

    fn add<'c>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        (mut cell, sheets, litter): (Cell<'c>, &'c Sheets, Litter),
        addition: &'c Addition,
        why: &std::cell::Cell<Refusal>,
    ) -> Result<Next> {
        let refuse = |refusal| {
            why.set(refusal);
            Next::Done(Found::Skipped)
        };
        let Self { requester, waiter, .. } = self;
        let (node, Request { tree, key, .. }) = (requester.node, requester.request);
        let Locker { xid, step, .. } = requester.locker()?;
        if cell.locks().any(|(holder, mode)| holder == xid && mode.bars_additions()) {
            return Ok(refuse(Refusal::Unfit));
        } else if let Some(queued) = cell.writers().next() {
            return Ok(Next::AwaitRecord(queued));
        }
        let joined = cell.encode_joining_earlier(
            xid,
            addition,
            &requester.transaction.0.boundaries.borrow(),
        );
        // The first join of both signs gains a bound, which may be longer than what it saves.
        let roomy = max_len(node.forest().limits(), key, false) / 2;
        if joined.is_some_and(|joined| {
            leaf.get(key).is_some_and(|stored| joined.len() <= stored.len().max(roomy))
                && node.store(tree, leaf, key, &joined, &litter)
        }) {
            return Ok(Next::Later);
        }
        // Near a bound, it counts on the commits that it finds (rule 18).
        let standing = |xid| {
            let standing = requester.look(xid);
            requester.connection().depend_on(standing.dependency());
            standing
        };
        Ok(
            match node.admit(
                (tree, key),
                leaf,
                (&mut cell, sheets, &litter),
                (xid, step),
                addition,
                standing,
            )? {
                Admission::Made => {
                    waiter.finish(requester, leaf, xid);
                    requester.leaves().note_write(tree, key, leaf, Touch::Adds);
                    requester.transaction.note_addition(tree, key, leaf.block().id())?;
                    Next::Done(Found::Row(()))
                }
                Admission::Refused(refusal) => refuse(refusal),
                Admission::Full(adder) => Next::AwaitFold(adder),
                Admission::Split(len) => Next::Split(len),
            },
        )
    }

    /// With `is_on_large`, the edit is a new version on top of the large value that was fetched.
    fn apply<'c, 'v: 'c>(
        &mut self,
        leaf: &mut LeafMut<'_>,
        mut cell: Cell<'c>,
        mut litter: Litter,
        edit: Edit<'v>,
        is_on_large: bool,
    ) -> Result<Next> {
        let (transaction, locker) = (self.requester.transaction, self.requester.locker()?);
        let Request { tree, key, expects, .. } = self.requester.request;
        if matches!(edit, Edit::Write(Kind::Delete, _) | Edit::Restore(_)) {
            let need = &mut self.requester.request.need;
            *need = baton_tree::Need::Deletion.max(*need);
        }
        let is_lock = matches!(edit, Edit::Lock);
        let (is_newcomer, lockers) =
            (is_lock && !self.requester.has_a_lock(&cell), cell.lockers.len());
        let is_grouped = is_lock && self.requester.lock_in_group(&mut cell)?;
        let joins = is_newcomer && (!is_grouped || cell.lockers.len() > lockers);
        let (mut shelved, mut since) = (Vec::new(), locker.step);
        let mut write = |cell: &mut Cell<'c>, litter: &mut Litter, locker: Locker, kind, value| {
            since = since.min(locker.step);
            let boundaries = transaction.0.boundaries.borrow();
            if let Some(version) = cell.add_version(locker, kind, value, &boundaries, litter) {
                shelved.push(version);
                transaction.0.shelf.borrow_mut().make_room(&boundaries)?;
            }
            Ok::<_, Error>(())
        };
        match edit {
            Edit::Later | Edit::Leave | Edit::Add(..) => unreachable!("nothing is applied"),
            Edit::Lock if is_grouped => {}
            Edit::Lock => cell.add_lock(locker),
            Edit::Write(kind, value) => {
                write(&mut cell, &mut litter, locker, kind, Body::Whole(value))?
            }
            Edit::Absorb => {
                for (step, row) in cell.take_own_additions()? {
                    write(&mut cell, &mut litter, Locker { step, ..locker }, Kind::Update, row)?;
                }
            }
            Edit::Restore(version) => {
                since = since.min(version.step);
                cell.restore(locker.xid, version, &mut litter);
            }
        }
        if !litter.overflows.is_empty() {
            let shelf = transaction.0.shelf.borrow();
            let is_shelved =
                |id| shelved.iter().flat_map(|it| it.version.overflows()).any(|it| it == id);
            litter.overflows.retain(|&id| !is_shelved(id) && !shelf.has_held(tree, id));
        }
        if let Some(next) = self.fit_and_store(leaf, &mut cell, &litter, joins, is_on_large)? {
            return Ok(next);
        }
        for shelved in shelved {
            transaction.0.shelf.borrow_mut().put(tree, key, shelved);
        }
        let ends_row = cell.versions.first().is_some_and(|new| !new.kind.is_live());
        let has_overflow = cell.versions.iter().skip(1).any(Version::is_big);
        let is_insert = expects == Expects::NoRow;
        transaction.0.has_locked.update(|has| has || !is_insert);
        self.waiter.finish(&self.requester, leaf, locker.xid);
        // A member of a group leaves nothing in the leaf for its commit to clear away.
        if !is_grouped {
            let what = match is_insert {
                _ if is_lock => Written::Lock,
                true => Written::NewRows(1),
                false => Written::Version,
            };
            let keys = Span { deletes: ends_row || has_overflow, ..Span::point(tree, key) };
            transaction.note_writes(keys, since, what, leaf);
            let touch = match is_lock {
                _ if is_insert => Touch::Adds,
                true => Touch::Locks,
                false => Touch::Changes,
            };
            self.requester.leaves().note_write(tree, key, leaf, touch);
        }
        Ok(Next::Done(Found::Row(())))
    }
}
