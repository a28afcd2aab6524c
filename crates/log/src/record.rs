//! The log's format. It is physical, so replay knows nothing of trees or rows.
//!
//! An append is a format byte, its own position in the log (8 bytes), changes, the frontier that
//! they depend on, and its length (2). A change is a block ID (8), the version that it produces (8),
//! the length of its edits (4) and the edits, all little-endian. Storage keeps or loses an append
//! whole, so changes that share one are atomic (rule 7).

use baton_model::{BlockId, Lsn, Page, Version, rehearsal};
use baton_storage::Frontier;

const FORMAT: u8 = 3;
/// Its appends end with their changes.
const FORMAT_WITHOUT_FRONTIER: u8 = 2;

/// Offset, length, then the bytes.
const PUT: u8 = 1;
/// Offset, length, then the offset to copy from.
const COPY: u8 = 2;
/// Offset and length.
const ZERO: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a log record is malformed: {0}")]
pub struct BadRecord(&'static str);

/// Edits a page's body, and keeps the description that repeats the edits.
#[derive(Debug, Default)]
pub struct Edits(Vec<u8>);

impl Edits {
    /// Those that give any page this one's body.
    pub fn whole(page: &Page) -> Self {
        let mut edits = Self::default();
        edits.describe(PUT, &[0, page.body().len()]);
        edits.0.extend_from_slice(page.body());
        edits
    }

    pub fn put(&mut self, page: &mut Page, offset: usize, bytes: &[u8]) {
        let old = &page.body()[offset..offset + bytes.len()];
        let differs = |(old, new): (&u8, &u8)| old != new;
        let Some(start) = old.iter().zip(bytes).position(differs) else { return };
        let end = old.iter().zip(bytes).rposition(differs).map_or(start, |last| last + 1);
        page.body_mut()[offset + start..offset + end].copy_from_slice(&bytes[start..end]);
        self.describe(PUT, &[offset + start, end - start]);
        self.0.extend_from_slice(&bytes[start..end]);
    }

    pub fn copy(&mut self, page: &mut Page, from: usize, to: usize, len: usize) {
        if len > 0 && from != to {
            page.body_mut().copy_within(from..from + len, to);
            self.describe(COPY, &[to, len, from]);
        }
    }

    pub fn zero(&mut self, page: &mut Page, offset: usize, len: usize) {
        if page.body()[offset..offset + len].iter().any(|&byte| byte != 0) {
            page.body_mut()[offset..offset + len].fill(0);
            self.describe(ZERO, &[offset, len]);
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn describe(&mut self, kind: u8, numbers: &[usize]) {
        if self.0.capacity() == 0 {
            self.0.reserve(256);
        }
        self.0.push(kind);
        for &number in numbers {
            let number = u16::try_from(number).expect("a block is at most 64 KiB");
            self.0.extend_from_slice(&number.to_le_bytes());
        }
    }
}

/// What took one block from `version - 1` to `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub block: BlockId,
    pub version: Version,
    pub edits: &'a [u8],
}

impl<'a> Change<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.block.0.to_le_bytes());
        out.extend_from_slice(&self.version.0.to_le_bytes());
        out.extend_from_slice(&(self.edits.len() as u32).to_le_bytes());
        out.extend_from_slice(self.edits);
    }

    /// Reads the change at the front of `bytes`, and moves past it.
    #[inline]
    pub fn decode(bytes: &mut &'a [u8]) -> Result<Self, BadRecord> {
        let block = BlockId(u64::from_le_bytes(array(bytes)?));
        let version = Version(u64::from_le_bytes(array(bytes)?));
        let len = u32::from_le_bytes(array(bytes)?);
        Ok(Self { block, version, edits: take(bytes, len as usize)? })
    }

    /// Repeats the change on the version before it.
    pub fn apply(&self, page: &mut Page) -> Result<(), BadRecord> {
        assert_eq!((page.id, page.version.next()), (self.block, self.version), "a gap in replay");
        let outside = BadRecord("an edit lies outside its block");
        let number = |edits: &mut &[u8]| array(edits).map(|n| usize::from(u16::from_le_bytes(n)));
        let (mut edits, body) = (self.edits, page.body_mut());
        while let Some(&kind) = edits.split_off_first() {
            let (offset, len) = (number(&mut edits)?, number(&mut edits)?);
            let target = body.get_mut(offset..offset + len).ok_or(outside.clone())?;
            match kind {
                PUT => target.copy_from_slice(take(&mut edits, len)?),
                ZERO => target.fill(0),
                COPY => {
                    let from = number(&mut edits)?;
                    body.get(from..from + len).ok_or(outside.clone())?;
                    body.copy_within(from..from + len, offset);
                }
                _ => return Err(BadRecord("an edit is of an unknown kind")),
            }
        }
        page.version = self.version;
        Ok(())
    }
}

/// What one write added to a log.
pub struct Append<'a> {
    /// It lets a reader see that it has missed nothing.
    pub at: Lsn,
    /// Encoded, end to end.
    pub changes: &'a [u8],
    frontier: &'a [u8],
}

impl<'a> Append<'a> {
    /// Writes what comes before the changes.
    pub fn begin(at: Lsn, out: &mut Vec<u8>) {
        out.push(FORMAT);
        out.extend_from_slice(&at.0.to_le_bytes());
    }

    /// Writes what comes after the changes.
    pub fn finish(frontier: &Frontier, out: &mut Vec<u8>) {
        let start = out.len();
        frontier.encode(out);
        let len = u16::try_from(out.len() - start).expect("a frontier lists only members");
        out.extend_from_slice(&len.to_le_bytes());
    }

    pub fn decode(mut append: &'a [u8]) -> Result<Self, BadRecord> {
        let [format, at @ ..] = rehearsal::read_header::<9>(array(&mut append)?);
        let early_end = BadRecord("it ends early");
        let frontier = match format {
            FORMAT => {
                let (mut rest, len) = append.split_last_chunk().ok_or(early_end.clone())?;
                let start = rest.len().checked_sub(u16::from_le_bytes(*len).into());
                append = take(&mut rest, start.ok_or(early_end)?)?;
                rest
            }
            FORMAT_WITHOUT_FRONTIER => &[],
            _ => return Err(BadRecord("its format is not one that this release reads")),
        };
        Ok(Self { at: Lsn(u64::from_le_bytes(at)), changes: append, frontier })
    }

    /// What an append depends on. One that cannot be read is left for recovery to report.
    pub fn dependencies(append: &[u8]) -> Frontier {
        let frontier = Append::decode(append).ok().map(|append| append.frontier);
        frontier.and_then(Frontier::decode).unwrap_or_default()
    }
}

#[inline]
fn take<'a>(bytes: &mut &'a [u8], len: usize) -> Result<&'a [u8], BadRecord> {
    bytes.split_off(..len).ok_or(BadRecord("it ends early"))
}

#[inline]
fn array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], BadRecord> {
    Ok(take(bytes, N)?.try_into().expect("took N bytes"))
}
