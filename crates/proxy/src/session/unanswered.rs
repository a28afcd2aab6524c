//! The requests that no note has answered, which the next node must be given.

use std::collections::VecDeque;

use baton_continuity::{FromProxy, Gap, MAX_KEPT_BYTES, encode};

use super::buffer::{Buffer, HEADER, header};
use super::gaps::may_fail;
use crate::budget::Share;

/// Gaps and the requests between them take memory too.
const MOST_PIECES: usize = 1 << 14;
const SYNC: &[u8] = b"S\0\0\0\x04";

pub struct Unanswered {
    /// The positions of the first request, and of the end of the last.
    pub start: u64,
    pub end: u64,
    pieces: VecDeque<(Piece, u64)>,
    /// The bytes of the kept pieces. The last message may not have arrived whole.
    kept: Buffer,
    /// Their number, once it has.
    kept_size: usize,
    share: Share,
}

/// What is left of some whole requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Piece {
    Kept,
    /// Only their type, and whether the session must end if they have not committed.
    Gap {
        kind: u8,
        is_vital: bool,
    },
    /// A `Sync` needs no memory, and a gap can't stand for one.
    Sync,
}

impl Piece {
    /// Requests of any types.
    const ANY: Self = Self::Gap { kind: b'S', is_vital: true };

    /// A note may answer a piece in part, and what is left must still begin with the piece's type.
    fn takes_in(self, next: Self) -> bool {
        self == next && !matches!(self, Self::Gap { kind: b'Q' | b'F', .. } | Self::Sync)
    }
}

impl Unanswered {
    pub fn new(share: Share) -> Self {
        Self {
            start: 0,
            end: 0,
            pieces: VecDeque::new(),
            kept: Buffer::default(),
            kept_size: 0,
            share,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Adds a request, and says whether its bytes are to be given to [`Self::keep`].
    pub fn add(&mut self, kind: u8, size: usize, head: &[u8]) -> bool {
        // A client sends the data of a `COPY` when it has seen that begin, so no node would use it.
        let total = self.kept_size + size;
        let fits = kind != b'd' && total <= MAX_KEPT_BYTES && self.share.cover(total);
        self.end += size as u64;
        self.append(if fits { Piece::Kept } else { stand_in(kind, size, head) }, size)
            == Piece::Kept
    }

    fn append(&mut self, piece: Piece, size: usize) -> Piece {
        let piece = if self.pieces.len() < MOST_PIECES { piece } else { Piece::ANY };
        if piece == Piece::Kept {
            self.kept_size += size;
        }
        match self.pieces.back_mut() {
            Some((last, bytes)) if last.takes_in(piece) => *bytes += size as u64,
            _ => self.pieces.push_back((piece, size as u64)),
        }
        piece
    }

    pub fn keep(&mut self, bytes: &[u8]) {
        self.kept.push(bytes);
    }

    /// Forgets the requests before `position`. `None` if no node can have answered those.
    pub fn answer(&mut self, position: u64) -> Option<()> {
        let mut left = position.checked_sub(self.start)?;
        while left > 0 {
            let (piece, bytes) = self.pieces.front_mut()?;
            let count = left.min(*bytes);
            if *piece == Piece::Kept {
                self.kept.consume(Some(count as usize).filter(|&it| it <= self.kept.len())?);
                self.kept_size -= count as usize;
            }
            (left, *bytes, self.start) = (left - count, *bytes - count, self.start + count);
            if *bytes == 0 {
                self.pieces.pop_front();
            }
        }
        if self.pieces.is_empty() {
            self.pieces.shrink_to(4);
        }
        self.share.cover(self.kept_size);
        Some(())
    }

    /// Leaves only stand-ins, so that nothing runs again.
    pub fn give_up(&mut self) {
        let kept = std::mem::take(&mut self.kept);
        let mut at = 0;
        self.kept_size = 0;
        for (piece, bytes) in std::mem::take(&mut self.pieces) {
            if piece != Piece::Kept {
                self.append(piece, bytes as usize);
                continue;
            }
            let end = at + bytes as usize;
            while at < end {
                let (kind, size) = header(&kept[at..]).expect("a kept request has its header");
                let body = &kept[at + HEADER..kept.len().min(at + size)];
                self.append(stand_in(kind, size, body), size);
                at += size;
            }
        }
    }

    pub fn repeat(&self, out: &mut Vec<u8>) {
        let mut kept = &self.kept[..];
        for &(piece, bytes) in &self.pieces {
            match piece {
                Piece::Kept => {
                    let part;
                    (part, kept) = kept.split_at(kept.len().min(bytes as usize));
                    out.extend_from_slice(part);
                }
                Piece::Gap { kind, is_vital } => {
                    encode(&FromProxy::Gap(Gap { kind, bytes, is_vital }), out)
                }
                Piece::Sync => out.extend_from_slice(SYNC),
            }
        }
    }
}

fn stand_in(kind: u8, size: usize, head: &[u8]) -> Piece {
    let is_vital = !may_fail(kind, head) && !baton_host::planted!("proxy-runs-on-behind-a-gap");
    match kind {
        b'S' if size == SYNC.len() => Piece::Sync,
        b'S' | b'X' => Piece::ANY,
        _ => Piece::Gap { kind, is_vital },
    }
}
