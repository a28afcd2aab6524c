//! The stored form of one key: its lockers, its pending additions, its versions from the newest down,
//! their slips, and a pointer to any older ones.
//!
//! A cell is a run of items, each of which starts with a tag byte:
//!
//! | Item | Tag | Then |
//! | --- | --- | --- |
//! | Heading | `1 1 0 1 0 0 0 0` | the length of the mentions, if there are any |
//! | Version | `0 0 form(2) stamped kind(3)` | ID or timestamp (8), step, body |
//! | Locker | `1 0 role(2) mode(4)` | ID (8), step |
//! | Addition | `1 1 0 0 0 0 1 sets` | turn if it sets, life, serial number, step, terms |
//! | Slip | `1 1 0 0 0 1 0 sets` | turn if it sets, its version's timestamp, how much earlier its own is, terms |
//! | Winner | `1 1 0 0 0 1 1 0` | column, timestamp, turn |
//! | Spill | `1 1 0 0 slips 0 0 rekeyed` | block (8), generation (8), offset, last break |
//! | Mention | `1 1 0 1 0 0 0 1` | a [sheet] of further additions (12), a bit for each that is pending |
//!
//! Numbers with no size given are LEB128. A stamp takes the place of the ID, so it logs 9 bytes.
//!
//! Invariant: a version below a stamped one is stamped, and only the newest writer can be open. In a
//! cell with additions, the newest version is stamped and live, and is whole or has an excerpt.

use std::borrow::Cow;
use std::ops::Range;

use baton_host::planted;
use baton_model::{BlockId, Timestamp, common_prefix, common_suffix};
use baton_tree::OverflowId;
use smallvec::SmallVec;

use crate::locks::mode::Mode;
use crate::row::addition::settings::Winner;
use crate::row::addition::sheet::{self, HEADING, MENTION, Mention};
use crate::row::addition::{Pending, Slip};
use crate::row::fields::{Input, put_bytes, put_number};
use crate::row::recipe::{self, Part};
use crate::{Error, Result, RowLock, Xid};

const LOCKER: u8 = 0x80;
const SPILL: u8 = 0xC0;
const ADDITION: u8 = 0xC2;
const SLIP: u8 = 0xC4;
const WINNER: u8 = 0xC6;
/// A holder's role is 0. Earlier releases stored waiters with all three other roles, which are read as signs.
const SIGN: u8 = 0x10;
const STAMPED: u8 = 0x08;
const WHOLE: u8 = 0x00;
const DELTA: u8 = 0x10;
const OVERFLOW: u8 = 0x20;
const RECIPE: u8 = 0x30;

/// About the least that an addition takes.
const USUAL_ADDITION: usize = 13;
/// The most that a version takes besides the bytes of its value.
pub const VERSION_OVERHEAD: usize = 24;

/// Orders the writes of one transaction. Each statement and each savepoint starts a new step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(pub u64);

/// What a version's transaction has done to the row that it found, up to and including this write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Update,
    /// An update of columns that a foreign key may refer to.
    Rekey,
    Insert,
    Delete,
    /// A delete whose value is the row's new key.
    Move,
    /// The row was moved, and another took its key, so only a forwarding cell has its address.
    MoveAndInsert,
    /// The same, and the other row has gone too.
    MoveAndDelete,
}

impl Kind {
    const ALL: [Self; 7] = [
        Self::Update,
        Self::Rekey,
        Self::Insert,
        Self::Delete,
        Self::Move,
        Self::MoveAndInsert,
        Self::MoveAndDelete,
    ];

    pub fn is_live(self) -> bool {
        matches!(self, Self::Update | Self::Rekey | Self::Insert | Self::MoveAndInsert)
    }

    /// Whether the version is not the same row as the one below it.
    pub fn is_break(self) -> bool {
        !matches!(self, Self::Update | Self::Rekey)
    }

    pub fn lock(self) -> Mode {
        if self == Self::Update { RowLock::NoKeyUpdate.into() } else { RowLock::Update.into() }
    }

    /// The sum of two writes by one transaction.
    pub fn then(self, next: Self) -> Self {
        match (self, next.is_live()) {
            (Self::Update, _) | (Self::Rekey, false) => next,
            (Self::Rekey, true) => Self::Rekey,
            (Self::Insert | Self::Delete, true) => Self::Insert,
            (Self::Insert | Self::Delete, false) => Self::Delete,
            (_, true) => Self::MoveAndInsert,
            (_, false) => Self::MoveAndDelete,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    Intent(Xid),
    Stamp(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    Whole(Cow<'a, [u8]>),
    /// The value of the version above, which is not in overflow, with its middle replaced.
    Delta {
        prefix: usize,
        suffix: usize,
        middle: Cow<'a, [u8]>,
    },
    Overflow(OverflowId),
    /// Parts of values in overflow, and a few bytes of its own. See [`recipe`].
    Recipe(Cow<'a, [u8]>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version<'a> {
    pub kind: Kind,
    pub author: Author,
    pub step: Step,
    pub body: Body<'a>,
}

/// A lock with no new version, or with `waiting`, a *sign*: the [line](crate::locks::line) with this ID
/// has had a waiter in this mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Locker {
    pub xid: Xid,
    pub step: Step,
    pub mode: Mode,
    pub waiting: bool,
}

impl Locker {
    pub fn holder(xid: Xid, step: Step, mode: Mode) -> Self {
        Self { xid, step, mode, waiting: false }
    }

    pub fn sign(line: Xid, mode: Mode) -> Self {
        Self { xid: line, step: Step(0), mode, waiting: true }
    }

    /// For a sign, which has this in place of a step.
    pub fn lets_pipelines_pass(&self) -> bool {
        self.step != Step(0)
    }
}

/// Where the older versions are, with enough about them that a writer seldom has to look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spill {
    pub block: BlockId,
    pub generation: u64,
    pub offset: usize,
    /// The timestamp of the newest of them that [`Kind::is_break`].
    pub last_break: Timestamp,
    /// Whether any of them is a [`Kind::Rekey`].
    pub rekeyed: bool,
    pub has_slips: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cell<'a> {
    pub lockers: SmallVec<[Locker; 2]>,
    /// From the last to be admitted down, so that admitting one logs only the cell's first bytes.
    pub additions: Vec<Pending<'a>>,
    /// The sheets whose additions are not in that list.
    pub unread: Vec<Mention<'a>>,
    pub winners: Vec<Winner>,
    pub versions: SmallVec<[Version<'a>; 4]>,
    /// Those that a reader may need who passes over one of these versions.
    pub slips: Vec<Slip<'a>>,
    pub spill: Option<Spill>,
}

/// The newest version of a cell that has no intents, found without parsing the rest.
pub struct Settled {
    pub kind: Kind,
    pub at: Timestamp,
    /// Where the value lies in the cell.
    pub value: Range<usize>,
}

impl Settled {
    #[inline]
    pub fn of(cell: &[u8]) -> Option<Self> {
        Self::knowing(cell, None)
    }

    /// Also takes a live intent of one transaction, which is known to have committed, as stamped.
    #[inline]
    pub fn knowing(cell: &[u8], commit: Option<(Xid, Timestamp)>) -> Option<Self> {
        let mut input = Input(cell);
        let tag = input.byte().filter(|tag| tag & !(STAMPED | 7) == WHOLE)?;
        let kind = *Kind::ALL.get(usize::from(tag & 7))?;
        let at = match (tag & STAMPED, input.fixed()?) {
            (0, author) => commit.filter(|(xid, _)| xid.0 == author && kind.is_live())?.1,
            (_, at) => Timestamp(at),
        };
        input.number()?;
        let len = input.bytes()?.len();
        let end = cell.len() - input.0.len();
        Some(Self { kind, at, value: end - len..end })
    }

    /// The same for a reader, to whom locks mean nothing. A foreign key's check leaves one behind in its row.
    #[inline]
    pub fn below_lockers(cell: &[u8], commit: Option<(Xid, Timestamp)>) -> Option<Self> {
        let mut input = Input(cell);
        while input.0.first()? & SPILL == LOCKER {
            input.byte().and(input.fixed()).and(input.number())?;
        }
        let (row, start) = (Self::knowing(input.0, commit)?, cell.len() - input.0.len());
        Some(Self { value: start + row.value.start..start + row.value.end, ..row })
    }
}

/// The author of a cell's newest version, if that is an intent and the cell has no lockers.
pub fn newest_writer(cell: &[u8]) -> Option<Xid> {
    let mut input = Input(cell);
    input.byte().filter(|tag| tag & (LOCKER | STAMPED) == 0).and(input.fixed()).map(Xid)
}

/// The same if that is its only intent, and its value is whole. Such a cell takes a [`stamp`].
pub fn lone_writer(cell: &[u8]) -> Option<Xid> {
    let mut input = Input(cell);
    let xid = input.byte().filter(|tag| tag & !7 == WHOLE).and(input.fixed())?;
    input.number().and(input.bytes())?;
    input.byte().is_none_or(|below| below & (LOCKER | STAMPED) == STAMPED).then_some(Xid(xid))
}

/// The bytes that take the place of a cell's first, to stamp the intent that it begins with.
pub fn stamp(cell: &[u8], at: Timestamp) -> [u8; 9] {
    let mut start = [cell[0] | STAMPED; 9];
    start[1..].copy_from_slice(&at.0.to_le_bytes());
    start
}

impl<'a> Cell<'a> {
    /// It refuses a cell that has sheets, so that nobody overlooks their additions. See [`Self::parse_with`].
    #[inline]
    pub fn parse(stored: &'a [u8]) -> Result<Self> {
        match sheet::has_sheets(stored) {
            false => Self::parse_head(stored),
            true => Err(Error::malformed("row with sheets")),
        }
    }

    /// For those to whom it doesn't matter that some of the additions may be [`Self::unread`].
    pub fn parse_head(stored: &'a [u8]) -> Result<Self> {
        let (mut cell, mut input) = (Self::default(), Input(stored));
        while let Some(tag) = input.byte() {
            cell.parse_item(tag, &mut input).ok_or_else(|| Error::malformed("row"))?;
        }
        Ok(cell)
    }

    #[inline]
    fn parse_item(&mut self, tag: u8, input: &mut Input<'a>) -> Option<()> {
        if (ADDITION..WINNER).contains(&tag) {
            let turn = if tag & 1 == 1 { input.number()? } else { 0 };
            if tag & !1 == ADDITION && self.additions.len() == self.additions.capacity() {
                self.additions.reserve(input.0.len() / USUAL_ADDITION);
            }
            match tag & !1 {
                ADDITION => self.additions.push(Pending::parse(turn, input)?),
                _ => self.slips.push(Slip::parse(turn, input)?),
            }
            return Some(());
        } else if matches!(tag, WINNER | HEADING | MENTION) {
            match tag {
                WINNER => self.winners.push(Winner::parse(input)?),
                MENTION => self.unread.push(Mention::parse(input)?),
                _ => _ = input.number()?,
            }
            return Some(());
        }
        let first = input.fixed()?;
        if tag & SPILL == SPILL {
            self.spill = Some(Spill {
                block: BlockId(first),
                generation: input.fixed()?,
                offset: input.length()?,
                last_break: Timestamp(input.number()?),
                rekeyed: tag & 1 == 1,
                has_slips: tag & 8 == 8,
            });
            return Some(());
        }
        let step = Step(input.number()?);
        if tag & LOCKER != 0 {
            let (mode, role) = (Mode::from_code(tag & 15)?, tag & 0x30);
            self.lockers.push(Locker { xid: Xid(first), step, mode, waiting: role != 0 });
            return Some(());
        }
        let body = match tag & 0x70 {
            WHOLE => Body::Whole(input.bytes()?.into()),
            DELTA if !self.versions.is_empty() => Body::Delta {
                prefix: input.length()?,
                suffix: input.length()?,
                middle: input.bytes()?.into(),
            },
            OVERFLOW => Body::Overflow(OverflowId::from_bytes(input.array()?)),
            RECIPE => Body::Recipe(input.bytes().filter(|it| recipe::is_well_formed(it))?.into()),
            _ => return None,
        };
        let author = match tag & STAMPED {
            0 => Author::Intent(Xid(first)),
            _ => Author::Stamp(Timestamp(first)),
        };
        let kind = *Kind::ALL.get(usize::from(tag & 7))?;
        self.versions.push(Version { kind, author, step, body });
        Some(())
    }

    /// Replaces the contents of `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_with(&self.additions, out);
    }

    pub fn encode_with(&self, additions: &[Pending<'_>], out: &mut Vec<u8>) {
        let put_tag = |out: &mut Vec<u8>, tag: u8, turn: u64| {
            out.push(tag | u8::from(turn > 0));
            if turn > 0 {
                put_number(out, turn);
            }
        };
        out.clear();
        let (additions, listed) =
            additions.split_at(additions.iter().take_while(|it| it.line.is_none()).count());
        let has_sheets = !(listed.is_empty() && self.unread.is_empty());
        let mentions = has_sheets.then(|| self.encode_sheets(listed, out));
        for locker in &self.lockers {
            let role = if locker.waiting { SIGN } else { 0 };
            out.push(LOCKER | role | locker.mode.code());
            out.extend_from_slice(&locker.xid.0.to_le_bytes());
            put_number(out, locker.step.0);
        }
        for addition in additions {
            put_tag(out, ADDITION, addition.turn);
            addition.encode(out);
        }
        for winner in &self.winners {
            out.push(WINNER);
            winner.encode(out);
        }
        self.versions.iter().for_each(|version| version.encode(out));
        for slip in &self.slips {
            put_tag(out, SLIP, slip.turn);
            slip.encode(out);
        }
        if let Some(spill) = self.spill {
            out.push(SPILL | u8::from(spill.has_slips) << 3 | u8::from(spill.rekeyed));
            out.extend_from_slice(&spill.block.0.to_le_bytes());
            out.extend_from_slice(&spill.generation.to_le_bytes());
            put_number(out, spill.offset as u64);
            put_number(out, spill.last_break.0);
        }
        mentions.inspect(|mentions| out.extend_from_slice(mentions));
    }

    /// The body of a version, with any delta applied.
    pub fn full_body(&self, index: usize) -> Body<'a> {
        let is_full = |version: &Version<'_>| !matches!(version.body, Body::Delta { .. });
        let base = self.versions[..=index].iter().rposition(is_full).expect("the newest is full");
        let mut body = self.versions[base].body.clone();
        for version in &self.versions[base + 1..=index] {
            let (Body::Whole(value), Body::Delta { prefix, suffix, middle }) =
                (&mut body, &version.body)
            else {
                panic!("a delta below a value in overflow");
            };
            let end = value.len() - suffix;
            value.to_mut().splice(*prefix..end, middle.iter().copied());
        }
        body
    }

    /// Adds a newest version, whose body is not a delta.
    pub fn push(&mut self, version: Version<'a>) {
        self.versions.insert(0, version);
        if let Some(below) = self.versions.get_mut(1) {
            below.step = if below.intent().is_some() { below.step } else { Step(0) };
            self.shrink(1);
        }
    }

    pub fn remove(&mut self, index: usize) -> Version<'a> {
        self.detach_below(index);
        let body = self.full_body(index);
        let removed = Version { body, ..self.versions.remove(index) };
        if index > 0 && index < self.versions.len() {
            self.shrink(index);
        }
        removed
    }

    pub fn move_to_overflow(&mut self, index: usize, body: Body<'a>) {
        self.detach_below(index);
        self.versions[index].body = body;
    }

    /// Makes the version below this one, if any, independent of it.
    pub fn detach_below(&mut self, index: usize) {
        if index + 1 < self.versions.len() {
            self.versions[index + 1].body = self.full_body(index + 1);
        }
    }

    /// Stores a whole version as a delta, if that is shorter.
    fn shrink(&mut self, index: usize) {
        // Such a value is on its way to overflow, and is too large to be copied in one turn.
        if self.versions[index - 1].inline_len() >= crate::HUGE_VALUE {
            return;
        }
        let Body::Whole(value) = &self.versions[index].body else { return };
        let Body::Whole(above) = self.full_body(index - 1) else { return };
        let prefix = common_prefix(&above, value);
        let suffix = common_suffix(&above[prefix..], &value[prefix..]);
        if prefix + suffix > 4 {
            let changed = prefix..value.len() - suffix;
            let middle = match value {
                Cow::Borrowed(value) => Cow::Borrowed(&value[changed]),
                Cow::Owned(value) => Cow::Owned(value[changed].to_vec()),
            };
            self.versions[index].body = Body::Delta { prefix, suffix, middle };
        }
    }

    pub fn refers_to(&self, id: OverflowId) -> bool {
        self.versions.iter().flat_map(Version::overflows).any(|other| other == id)
            || self.unread.iter().any(|it| it.sheet == id && !planted!("vacuum-overlooks-sheets"))
    }

    /// The values in overflow that versions which have left the cell refer to, and it does not.
    pub fn left_by(&self, gone: &[Version<'_>]) -> Vec<OverflowId> {
        gone.iter().flat_map(Version::overflows).filter(|&id| !self.refers_to(id)).collect()
    }

    /// The transactions whose versions are not stamped.
    pub fn writers(&self) -> impl Iterator<Item = Xid> {
        self.versions.iter().map_while(Version::intent)
    }

    /// The transactions whose additions are pending.
    pub fn adders(&self) -> impl Iterator<Item = Xid> {
        self.additions.iter().map(|addition| addition.xid)
    }

    /// All whose outcomes a reader needs.
    pub fn authors(&self) -> impl Iterator<Item = Xid> {
        self.writers().chain(self.adders())
    }

    pub fn signs(&self) -> impl Iterator<Item = &Locker> {
        self.lockers.iter().filter(|locker| locker.waiting)
    }

    pub fn let_pipelines_pass(&mut self, may: bool) {
        self.lockers
            .iter_mut()
            .filter(|it| it.waiting)
            .for_each(|sign| sign.step = Step(may.into()));
    }

    /// The authors and the lockers.
    pub fn parties(&self) -> impl Iterator<Item = Xid> {
        self.authors().chain(self.lockers.iter().map(|locker| locker.xid))
    }
}

impl Body<'_> {
    pub fn into_owned(self) -> Body<'static> {
        match self {
            Self::Whole(value) => Body::Whole(value.into_owned().into()),
            Self::Overflow(id) => Body::Overflow(id),
            Self::Recipe(recipe) => Body::Recipe(recipe.into_owned().into()),
            Self::Delta { .. } => panic!("a delta means nothing outside its cell"),
        }
    }
}

impl Version<'_> {
    pub fn intent(&self) -> Option<Xid> {
        match self.author {
            Author::Intent(xid) => Some(xid),
            Author::Stamp(_) => None,
        }
    }

    pub fn stamp(&self) -> Option<Timestamp> {
        match self.author {
            Author::Intent(_) => None,
            Author::Stamp(at) => Some(at),
        }
    }

    #[inline]
    pub fn is_big(&self) -> bool {
        matches!(self.body, Body::Overflow(_) | Body::Recipe(_))
    }

    pub fn overflows(&self) -> impl Iterator<Item = OverflowId> {
        self.body.parts().filter_map(Part::id)
    }

    /// How many bytes of value it keeps in the cell.
    pub fn inline_len(&self) -> usize {
        match &self.body {
            Body::Whole(bytes) | Body::Delta { middle: bytes, .. } | Body::Recipe(bytes) => {
                bytes.len()
            }
            Body::Overflow(_) => 0,
        }
    }

    pub fn into_owned(self) -> Version<'static> {
        Version {
            kind: self.kind,
            author: self.author,
            step: self.step,
            body: self.body.into_owned(),
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let (stamped, author) = match self.author {
            Author::Intent(xid) => (0, xid.0),
            Author::Stamp(at) => (STAMPED, at.0),
        };
        let form = match self.body {
            Body::Whole(_) => WHOLE,
            Body::Delta { .. } => DELTA,
            Body::Overflow(_) => OVERFLOW,
            Body::Recipe(_) => RECIPE,
        };
        out.push(form | stamped | self.kind as u8);
        out.extend_from_slice(&author.to_le_bytes());
        put_number(out, self.step.0);
        match &self.body {
            Body::Whole(bytes) | Body::Recipe(bytes) => put_bytes(out, bytes),
            Body::Delta { prefix, suffix, middle } => {
                put_number(out, *prefix as u64);
                put_number(out, *suffix as u64);
                put_bytes(out, middle);
            }
            Body::Overflow(id) => out.extend_from_slice(&id.to_bytes()),
        }
    }
}

#[cfg(test)]
mod tests;
