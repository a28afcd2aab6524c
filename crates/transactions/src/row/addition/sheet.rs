//! Sheets: where a row's pending additions go when its cell has no room for them. From level 4.
//!
//! A *sheet* is a value in overflow that lists some additions, as a cell would, and never changes. The cell
//! keeps a [`Mention`] of it, with one bit for each of those that is still pending. So each addition keeps its
//! own terms and fate, and to fold it or to take it back only clears its bit.
//!
//! A cell that has been [read whole](Cell::parse_with) has all of its additions in one list, and no rule needs to know
//! where each one lies. Only a further addition does with less: far from a bound, the sheets' [`Digest`] admits it.
//!
//! Invariant: the additions that lie in the cell itself are newer than those of its sheets.

use std::ops;
use std::sync::Arc;

use baton_tree::OverflowId;
use smallvec::SmallVec;

use super::escrow::Range;
use super::{Pending, terms};
use crate::row::cell::{Cell, Step};
use crate::row::fields::{Input, put_bytes, put_number};
use crate::{Error, Result, Xid};

/// The first byte of every cell that has sheets.
pub const HEADING: u8 = 0xD0;
pub const MENTION: u8 = 0xD1;
/// The most that a heading and a mention take beside the mention's bits.
const OVERHEAD: usize = 3 + 1 + OverflowId::ENCODED_LEN + 2;

/// A sheet, and which of its additions are pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mention<'a> {
    pub sheet: OverflowId,
    bits: &'a [u8],
}

/// Where an addition lies.
pub type Line<'a> = Option<(&'a OverflowId, usize)>;

pub struct Sheet {
    pub id: OverflowId,
    stored: Vec<u8>,
    /// From the newest down.
    entries: Vec<Entry>,
    /// Sorted.
    adders: Vec<Xid>,
    digest: Digest,
}

struct Entry {
    xid: Xid,
    step: Step,
    turn: u64,
    terms: ops::Range<u32>,
}

/// All that one cell mentions.
#[derive(Clone, Default)]
pub struct Sheets(pub(in crate::row) Vec<Arc<Sheet>>);

/// What some additions do and ask together. It may count some that are no longer pending, which only makes it stricter.
#[derive(Clone, Default)]
pub struct Digest {
    pub(super) columns: SmallVec<[Column; 2]>,
    pub(super) last_turn: u64,
    /// Of those that are pending, since others may have to wait for it.
    pub(super) oldest: Option<Xid>,
}

#[derive(Clone, Copy)]
pub(super) struct Column {
    pub number: usize,
    /// The least and the most that they can add.
    pub sway: Range,
    /// A value that none of their bounds forbids.
    pub needs: Range,
    pub is_added_to: bool,
    pub is_set: bool,
    /// The longest of their fields.
    pub longest: usize,
}

#[inline]
pub fn has_sheets(stored: &[u8]) -> bool {
    stored.first() == Some(&HEADING)
}

/// Finds a cell's mentions without a look at its other items. Those of a damaged cell end early.
pub fn mentions(stored: &[u8]) -> impl Iterator<Item = Mention<'_>> {
    let len = stored.strip_prefix(&[HEADING]).and_then(|rest| Input(rest).length());
    let mut input = Input(&stored[stored.len().saturating_sub(len.unwrap_or(0))..]);
    std::iter::from_fn(move || {
        input.byte().filter(|&tag| tag == MENTION).and_then(|_| Mention::parse(&mut input))
    })
}

impl<'a> Mention<'a> {
    pub fn parse(input: &mut Input<'a>) -> Option<Self> {
        Some(Self { sheet: OverflowId::from_bytes(input.array()?), bits: input.bytes()? })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.push(MENTION);
        out.extend_from_slice(&self.sheet.to_bytes());
        put_bytes(out, self.bits);
    }

    fn lines(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..8 * self.bits.len()).filter(|line| self.bits[line / 8] >> (line % 8) & 1 == 1)
    }

    pub fn pending(&self) -> usize {
        self.bits.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl Digest {
    pub(super) fn column(&self, number: usize) -> Column {
        let (sway, needs) = (Range { low: 0, high: 0 }, Range::ALL);
        let untouched =
            Column { number, sway, needs, is_added_to: false, is_set: false, longest: 0 };
        self.columns.iter().copied().find(|it| it.number == number).unwrap_or(untouched)
    }

    fn column_mut(&mut self, number: usize) -> &mut Column {
        let at = self.columns.iter().position(|it| it.number == number).unwrap_or_else(|| {
            self.columns.push(self.column(number));
            self.columns.len() - 1
        });
        &mut self.columns[at]
    }

    /// `None` means damage.
    fn count(&mut self, addition: &Pending<'_>) -> Option<()> {
        self.last_turn = self.last_turn.max(addition.turn);
        for term in terms::amounts(addition.terms) {
            let column = self.column_mut(term?.0);
            let (amount, needs) = terms::effect(addition.terms, column.number, 0)?;
            (column.sway, column.needs) = (column.sway.widened(amount), column.needs.and(needs));
            column.is_added_to = true;
        }
        terms::settings(addition.terms).for_each(|(at, _)| self.column_mut(at).is_set = true);
        for (at, len) in terms::lengths(addition.terms) {
            let column = self.column_mut(at);
            column.longest = column.longest.max(len);
        }
        Some(())
    }

    fn include(&mut self, older: &Self) {
        self.last_turn = self.last_turn.max(older.last_turn);
        for other in &older.columns {
            let column = self.column_mut(other.number);
            *column = Column {
                number: other.number,
                sway: column.sway.plus(other.sway),
                needs: column.needs.and(other.needs),
                is_added_to: column.is_added_to || other.is_added_to,
                is_set: column.is_set || other.is_set,
                longest: column.longest.max(other.longest),
            };
        }
    }
}

impl Sheet {
    pub fn new(id: OverflowId, stored: Vec<u8>) -> Result<Self> {
        let (mut entries, mut digest) = (Vec::new(), Digest::default());
        for addition @ &Pending { xid, step, turn, terms, .. } in &Cell::parse(&stored)?.additions {
            digest.count(addition).ok_or_else(|| Error::malformed("sheet"))?;
            let start = terms.as_ptr().addr() - stored.as_ptr().addr();
            let terms = start as u32..(start + terms.len()) as u32;
            entries.push(Entry { xid, step, turn, terms });
        }
        let mut adders = Vec::from_iter(entries.iter().map(|it| it.xid));
        adders.sort_unstable();
        Ok(Self { id, stored, entries, adders, digest })
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn addition(&self, line: usize) -> Option<Pending<'_>> {
        let Entry { xid, step, turn, ref terms } = *self.entries.get(line)?;
        let terms = &self.stored[terms.start as usize..terms.end as usize];
        Some(Pending { xid, step, turn, terms, line: Some((&self.id, line)) })
    }
}

impl Sheets {
    /// False if none of this transaction's additions lies in them.
    pub fn may_have(&self, xid: Xid) -> bool {
        self.0.iter().any(|sheet| sheet.adders.binary_search(&xid).is_ok())
    }
}

/// The additions of each sheet, after those of the cell itself.
fn by_sheet<'p, 'a>(additions: &'p [Pending<'a>]) -> impl Iterator<Item = &'p [Pending<'a>]> {
    additions.chunk_by(|a, b| a.line.map(|it| it.0) == b.line.map(|it| it.0))
}

/// The additions as a cell would list them if it had no sheets.
pub fn list(additions: &[Pending<'_>]) -> Vec<u8> {
    let (plain, mut out) = (additions.iter().map(|it| Pending { line: None, ..*it }), Vec::new());
    Cell::default().encode_with(&Vec::from_iter(plain), &mut out);
    out
}

impl<'a> Cell<'a> {
    /// With all of its additions.
    #[inline]
    pub fn parse_with(stored: &'a [u8], sheets: &'a Sheets) -> Result<Self> {
        let mut cell = Self::parse_head(stored)?;
        if !cell.unread.is_empty() {
            cell.read_sheets(sheets)?;
        }
        Ok(cell)
    }

    pub fn read_sheets(&mut self, sheets: &'a Sheets) -> Result<()> {
        self.additions.reserve(self.unread.iter().map(Mention::pending).sum());
        for mention in std::mem::take(&mut self.unread) {
            let sheet = sheets.0.iter().find(|it| it.id == mention.sheet);
            for line in mention.lines() {
                let addition = sheet.and_then(|it| it.addition(line));
                self.additions.push(addition.ok_or_else(|| Error::malformed("sheet"))?);
            }
        }
        Ok(())
    }

    /// That of the sheets which it has not read.
    pub fn digest(&self, sheets: &Sheets) -> Result<Digest> {
        let mut digest = Digest::default();
        for mention in &self.unread {
            let sheet = sheets.0.iter().find(|it| it.id == mention.sheet);
            let oldest = sheet.and_then(|it| it.addition(mention.lines().next_back()?));
            let (sheet, oldest) = sheet.zip(oldest).ok_or_else(|| Error::malformed("sheet"))?;
            digest.include(&sheet.digest);
            digest.oldest = Some(oldest.xid);
        }
        Ok(digest)
    }

    pub fn has_additions(&self) -> bool {
        !(self.additions.is_empty() && self.unread.is_empty())
    }

    /// Puts the heading in `out`, and returns the mentions. `listed` are those of its additions that lie in sheets.
    #[cold]
    pub(in crate::row) fn encode_sheets(
        &self,
        listed: &[Pending<'_>],
        out: &mut Vec<u8>,
    ) -> Vec<u8> {
        let mut mentions = Vec::new();
        for additions in by_sheet(listed) {
            let line = |it: &Pending<'_>| it.line.map(|(&sheet, line)| (sheet, line));
            let last = additions.last().and_then(line);
            let (sheet, last) = last.expect("a cell's own additions are its newest");
            let mut bits = vec![0; last / 8 + 1];
            additions.iter().filter_map(line).for_each(|(_, it)| bits[it / 8] |= 1 << (it % 8));
            Mention { sheet, bits: &bits }.encode(&mut mentions);
        }
        self.unread.iter().for_each(|mention| mention.encode(&mut mentions));
        out.push(HEADING);
        put_number(out, mentions.len() as u64);
        mentions
    }

    /// What a new sheet of up to `most` additions should list, if any would make room. It takes all those of the
    /// cell itself or none, and may take the place of some sheets, so that their last few additions don't keep them all.
    pub fn draft_sheet(&self, most: usize) -> Option<Vec<u8>> {
        let room = |additions: &[Pending<'_>]| match additions[additions.len() - 1].line {
            Some((_, last)) => OVERHEAD - 3 + last / 8,
            None => list(additions).len(),
        };
        let parts = Vec::from_iter(by_sheet(&self.additions).map(|it| (it.len(), room(it))));
        let (mut best, mut start) = ((0, 0..0), 0);
        for first in 0..parts.len() {
            let (mut count, mut freed) = (0, 0);
            for (at, &(len, room)) in parts[first..].iter().enumerate() {
                if at > 0 && count + len > most {
                    break;
                }
                (count, freed) = (count + len, freed + room);
            }
            let gain = freed.saturating_sub(OVERHEAD + count.div_ceil(8));
            if gain > best.0 {
                best = (gain, start..start + count);
            }
            start += parts[first].0;
        }
        (best.0 > 0).then(|| list(&self.additions[best.1]))
    }

    /// Lets a new sheet stand for those of its additions that the cell still has. If it says no, the cell has
    /// changed too much since the draft, and must not be stored.
    pub fn adopt(&mut self, sheet: &'a Sheet) -> bool {
        let is_listed = |it: &Pending<'_>| sheet.adders.binary_search(&it.xid).is_ok();
        let mut lines = (0..sheet.len()).filter_map(|line| sheet.addition(line));
        for addition in self.additions.iter_mut().filter(|it| is_listed(it)) {
            let mut rest = lines.clone();
            if let Some(same) = rest.find(|it| Pending { line: addition.line, ..*it } == *addition)
            {
                (*addition, lines) = (same, rest);
            }
        }
        let mut listed = self.additions.iter().skip_while(|it| it.line.is_none());
        listed.all(|it| it.line.is_some())
    }
}
