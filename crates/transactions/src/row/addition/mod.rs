//! Additions: updates that add to some numbers of a row, and so need not wait for each other.
//!
//! A *pending* addition lies in its cell beside the versions. It is not one of them, since several are
//! open at once and nobody knows yet in which order they will commit.
//!
//! - Rule 25: it is a lock that conflicts with all but additions and `KEY SHARE`, and is admitted only if
//!   all bounds hold whichever pending additions commit.
//! - Rule 26: a reader adds those that it can see to the version that it picks. *Folding* makes one
//!   version of any that have committed, whatever is still pending, and stamps it with the latest commit
//!   in it. Each earlier one leaves a *slip*, for the snapshots that see it but not that version.
//!
//! This file, `terms`, `escrow` and `sheet` are functions of a cell, and know no node. `store` puts their results
//! in a leaf, `overflow` keeps what that has no room for, and `folding` decides when to fold.

pub mod absorbed;
mod escrow;
pub mod excerpt;
pub mod folding;
pub mod overflow;
pub mod settings;
pub mod sheet;
pub mod store;
mod terms;

use std::collections::BTreeMap;

use baton_fields::{Exact, find_field};
use baton_host::planted;
use baton_model::Timestamp;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::escrow::{Range, Stake};
use self::settings::Winner;
use self::sheet::{Digest, Line};
pub use self::terms::{Addition, Moment, Side};
use crate::commit::knowledge::{LATEST, Standing};
use crate::locks::mode::Mode;
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Step, VERSION_OVERHEAD, Version};
use crate::row::fields::{Input, put_bytes, put_number};
use crate::row::own::Boundaries;
use crate::row::tidy::Litter;
use crate::{Error, Result, Xid};

/// Why an addition is not made. If several reasons hold, the last counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    /// It could break a bound or not, by how the open additions end. This one's is the largest of them.
    DependsOn(Xid),
    /// It breaks a bound of its own however they end.
    Hopeless,
    /// Only an ordinary update can say what it does.
    Unfit,
    /// A lock, or a waiter for one, is in its way.
    Barred,
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pending<'a> {
    pub xid: Xid,
    pub step: Step,
    /// Zero unless it has [settings].
    pub turn: u64,
    terms: &'a [u8],
    /// `None` unless it lies in a [sheet].
    pub line: Line<'a>,
}

impl<'a> Pending<'a> {
    pub fn parse(turn: u64, input: &mut Input<'a>) -> Option<Self> {
        let xid = Xid::from_parts(input.number()?, input.number()?)?;
        Some(Self { xid, step: Step(input.number()?), turn, terms: input.bytes()?, line: None })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        for number in [self.xid.life().0.into(), self.xid.serial(), self.step.0] {
            put_number(out, number);
        }
        put_bytes(out, self.terms);
    }
}

/// An addition that has been folded into a version with a later stamp than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slip<'a> {
    /// When it committed.
    pub at: Timestamp,
    /// The stamp of the first version that has it, or the commit that has overwritten it.
    pub until: Timestamp,
    /// Zero unless it is one setting, which has a slip of its own.
    pub turn: u64,
    terms: &'a [u8],
}

impl<'a> Slip<'a> {
    pub fn parse(turn: u64, input: &mut Input<'a>) -> Option<Self> {
        let until = input.number()?;
        let at = Timestamp(until.checked_sub(input.number()?)?);
        Some(Self { at, until: Timestamp(until), turn, terms: input.bytes()? })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_number(out, self.until.0);
        put_number(out, self.until.0 - self.at.0);
        put_bytes(out, self.terms);
    }

    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        self.terms.len() + VERSION_OVERHEAD / 2 * if self.turn == 0 { 1 } else { 3 }
    }
}

/// The folded additions that a reader sees, and that the version which it picks lacks.
#[derive(Default)]
pub struct Arrears {
    /// The last of their commits.
    pub at: Timestamp,
    /// By their turns.
    terms: BTreeMap<u64, Vec<u8>>,
}

impl Arrears {
    /// Call it for the cell, and for each chunk of history on the way to the version.
    pub fn collect(&mut self, cell: &Cell<'_>, as_of: Timestamp) {
        for slip in cell.slips.iter().filter(|slip| (slip.at..slip.until).contains(&as_of)) {
            self.at = self.at.max(slip.at);
            self.terms.entry(slip.turn).or_default().extend(slip.terms);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    pub fn add_to(&self, row: &mut Vec<u8>) -> Result<()> {
        self.terms.values().try_for_each(|terms| add_terms(terms, row))
    }
}

pub fn add_terms(terms: &[u8], row: &mut Vec<u8>) -> Result<()> {
    terms::apply(terms, row).ok_or_else(|| Error::malformed("addition"))
}

impl<'c> Cell<'c> {
    /// The row that additions go on top of, or its [excerpt].
    fn base(&self) -> Option<&[u8]> {
        self.versions.first().filter(|it| it.stamp().is_some() && it.kind.is_live())?.body.at_hand()
    }

    fn copy_base(&self) -> Result<Vec<u8>> {
        self.base().map(Vec::from).ok_or_else(|| Error::malformed("addition"))
    }

    /// Whether a lock, or a waiter for one, may be in the way of an addition. The cell must be tidy.
    pub fn bars_addition_by(&self, xid: Xid, has_turn: bool) -> bool {
        // A waiter would starve if additions could pass it, unless it is waiting for this one anyway.
        let may_pass = || has_turn || self.adders().any(|adder| adder == xid);
        let mut rivals = self.lockers.iter().filter(|it| it.mode.bars_additions());
        self.writers().next().is_some()
            || rivals.any(|it| match it.waiting {
                true => !may_pass() && !planted!("rule-25-addition-passes-a-waiter"),
                false => !planted!("rule-25-addition-passes-a-lock"),
            })
    }

    /// For a line in which nobody waits to lock the row, so that additions need not join it.
    pub fn leave_line_to_additions(&mut self, line: Xid) {
        self.lockers.retain(|it| !it.waiting);
        self.lockers.push(Locker::sign(line, Mode::ADDITION));
    }

    /// Makes the addition, or changes nothing. To repeat it does nothing more. No lock may be in its way.
    ///
    /// `unread` is the digest of any unread sheets, which must have nothing of this transaction's. Beside those,
    /// a refusal only says that the digest can't tell.
    pub fn admit(
        &mut self,
        (xid, step): (Xid, Step),
        addition: &'c Addition,
        unread: &Digest,
        mut standing: impl FnMut(Xid) -> Standing,
    ) -> Result<(), Refusal> {
        let is_made = |it: &Pending<'_>| (it.xid, it.step) == (xid, step);
        if self.additions.iter().any(is_made) && !planted!("rule-25-repeated-post-adds-again") {
            baton_host::rare!("addition: it is posted a second time");
            return Ok(());
        }
        let is_short = || self.versions.first().is_some_and(|it| matches!(it.body, Body::Whole(_)));
        if addition.needs_short_row() && !is_short() {
            return Err(Refusal::Unfit);
        }
        let mut turn = 0;
        for (column, _) in terms::settings(&addition.stored) {
            self.base().and_then(|row| find_field(row, column)).ok_or(Refusal::Unfit)?;
            turn = self.next_turn(unread);
        }
        if let Some(other) = self.clash(&addition.stored, unread) {
            return Err(if other == xid { Refusal::Unfit } else { Refusal::DependsOn(other) });
        }
        self.additions.insert(0, Pending { xid, step, turn, terms: &addition.stored, line: None });
        let refusals = terms::amounts(&addition.stored).filter_map(|term| {
            let has_committed = |xid| standing(xid).is_committed();
            let verdict =
                term.and_then(|term| self.check_bounds(addition, term, unread, has_committed));
            verdict.map_or(Some(Refusal::Unfit), Result::err)
        });
        let Some(refusal) = refusals.max() else { return Ok(()) };
        self.additions.remove(0);
        Err(refusal)
    }

    /// Encodes the cell with the addition that it has just admitted in place of an earlier one of the same
    /// transaction's, if there is one since `step`. Two batches that pay from one account would otherwise fill
    /// its cell, and wait for each other.
    pub fn encode_joining(&self, admitted: &Addition, since: Option<Step>, out: &mut Vec<u8>) {
        let new = self.additions[0];
        let joined = || {
            let (at, old) =
                self.additions.iter().enumerate().skip(1).find(|it| it.1.xid == new.xid)?;
            (old.step >= since?).then_some(())?;
            Some((at, terms::joined(self.base()?, [old.terms, new.terms], admitted)?))
        };
        let Some((at, terms)) = joined() else { return self.encode(out) };
        baton_host::rare!("addition: it joins an earlier one");
        let mut additions = self.additions.clone();
        additions.remove(at);
        additions[0].terms = &terms;
        self.encode_with(&additions, out);
    }

    /// Encodes the cell with two successive additions of a transaction as one, if it has any that nothing can
    /// tell apart by now. Those of two calls of a function are such once the second call has ended.
    pub fn encode_joining_earlier(
        &self,
        xid: Xid,
        next: &Addition,
        boundaries: &Boundaries,
    ) -> Option<Vec<u8>> {
        let own = self.additions.iter().enumerate().filter(|it| it.1.xid == xid);
        let (newer, older, terms) =
            own.clone().zip(own.skip(1)).find_map(|((newer, new), (older, old))| {
                (new.line.is_none() && !boundaries.separate(old.step, new.step)).then_some(())?;
                Some((newer, older, terms::joined(self.base()?, [old.terms, new.terms], next)?))
            })?;
        let (mut additions, mut encoded) = (self.additions.clone(), Vec::new());
        additions[newer].terms = &terms;
        additions.remove(older);
        self.encode_with(&additions, &mut encoded);
        Some(encoded)
    }

    /// For one column of `newest`, which has just been put in the cell. `None` if escrow can't count it.
    fn check_bounds(
        &self,
        newest: &Addition,
        (column, amount): (usize, Exact),
        unread: &Digest,
        has_committed: impl FnMut(Xid) -> bool,
    ) -> Option<Result<(), Refusal>> {
        let (balance, field) = terms::balance(self.base()?, column, amount)?;
        let mut stakes = Vec::with_capacity(self.additions.len());
        for &Pending { xid, step, terms, .. } in &self.additions {
            let (amount, needs) = terms::effect(terms, column, 0)?;
            stakes.push(Stake { xid, step, amount, needs });
        }
        let (amount, shared) = terms::effect(&newest.shared, column, stakes[0].amount)?;
        stakes[0].needs = stakes[0].needs.and(shared).and(field.shifted(-amount));
        // Any of them may be folded without the rest, even without one that has committed before it.
        let reach = escrow::reach(balance, &stakes);
        if !self.unread.is_empty() && !planted!("rule-25-sheets-not-counted") {
            let (rest, own) = (unread.column(column), stakes.iter().map(|it| it.needs));
            let needs = own.fold(field.and(rest.needs), Range::and);
            return needs.covers(reach.plus(rest.sway)).then_some(Ok(()));
        }
        let fits = field.covers(reach).then_some(()).ok_or(Refusal::Unfit);
        Some(escrow::judge(balance, &stakes, has_committed).and(fits))
    }

    /// Makes one version of the additions that are known to have committed, or of as many as keep the
    /// history to about `room` bytes. No room is kept for the winners of those in sheets, which may take `spare` bytes.
    pub fn fold(
        &mut self,
        mut standing: impl FnMut(Xid) -> Standing,
        (room, mut spare): (usize, usize),
        litter: &mut Litter,
    ) -> Result<()> {
        let (mut folded, mut used) = (SmallVec::<[Slip<'c>; 2]>::new(), self.history_len());
        // The oldest go first. They leave no winners, so a cell whose additions have all ended only shrinks.
        self.additions.reverse();
        let mut has_passed_a_setting = false;
        let mut stays = |addition: &Pending<'c>, has_passed_a_setting: bool| {
            let may_win = has_passed_a_setting && addition.line.is_some();
            let winners = if may_win { addition.room_for_winners() } else { 0 };
            if used >= room && !folded.is_empty() || winners > spare {
                return true;
            }
            let at = match standing(addition.xid) {
                Standing::Committed(at) => at,
                Standing::CommittedBy(bound) => {
                    litter.pruned = litter.pruned.max(bound);
                    bound
                }
                _ => return true,
            };
            let slip = Slip { at, until: at, turn: addition.turn, terms: addition.terms };
            (used, spare) = (used + slip.size(), spare - winners);
            folded.push(slip);
            false
        };
        self.additions.retain(|addition| {
            let stays = stays(addition, has_passed_a_setting);
            has_passed_a_setting |= stays && addition.turn > 0;
            stays
        });
        self.additions.reverse();
        let Some(latest) = folded.iter().map(|slip| slip.at).max() else { return Ok(()) };
        let mut row = self.copy_base()?;
        let until = match planted!("rule-26-late-addition-keeps-its-stamp") {
            true => latest,
            false => latest.max(self.versions[0].stamp().unwrap_or_default()),
        };
        for slip in folded {
            let amounts =
                Slip { until, turn: 0, terms: terms::without_settings(slip.terms), ..slip };
            add_terms(amounts.terms, &mut row)?;
            self.leave_slip(amounts);
            for (column, terms) in terms::settings(slip.terms) {
                let overwritten_at = self.overwritten_at(column, slip.turn);
                if overwritten_at.is_none() {
                    add_terms(terms, &mut row)?;
                }
                self.leave_slip(Slip { until: overwritten_at.unwrap_or(until), terms, ..slip });
                self.winners.push(Winner { column, at: slip.at, turn: slip.turn });
            }
        }
        self.prune_winners();
        let (author, body) = (Author::Stamp(until), self.versions[0].body.with_at_hand(row));
        self.push(Version { kind: Kind::Update, author, step: Step(0), body });
        Ok(())
    }

    fn leave_slip(&mut self, slip: Slip<'c>) {
        if slip.at < slip.until && !planted!("rule-26-fold-leaves-no-slip") {
            self.slips.push(slip);
        }
    }

    /// Takes out the additions, which must all be those of a transaction that now has the row's lock.
    /// Returns the row after each, for it to write as versions.
    pub fn take_own_additions(&mut self) -> Result<Vec<(Step, Body<'static>)>> {
        let (mut row, mut own) = (self.copy_base()?, std::mem::take(&mut self.additions));
        own.sort_by_key(|addition| addition.step);
        let rows = own.iter().map(|it| {
            self.apply(it, LATEST, &mut row)
                .map(|()| (it.step, self.versions[0].body.with_at_hand(row.clone())))
        });
        let rows = rows.collect();
        self.winners.clear();
        rows
    }
}

#[cfg(test)]
mod tests;
