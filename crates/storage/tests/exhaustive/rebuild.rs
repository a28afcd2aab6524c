//! The loss of the first mirror's disk, and how clients come to void what it had answered.

use baton_host::planted;

pub const SEATS: std::ops::Range<usize> = 0..3;
pub const QUORUM: usize = 2;
pub const VICTIM: usize = 0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Rebuild {
    /// Whether the disk may still be lost.
    NotBegun(bool),
    /// The mirrors that have heard the claim, and then those that have been copied from.
    Claiming([bool; 3]),
    Copying([bool; 3]),
    Done,
}

/// What the victim does in one step.
pub enum Work {
    Forget,
    Inherit(usize),
    Copy(usize),
}

impl Rebuild {
    pub fn steps(self) -> Vec<(Work, Self)> {
        let first = [true, false, false];
        let each =
            |done: [bool; 3], work: fn(usize) -> Work, stage: fn([bool; 3]) -> Self, then| {
                let step = |seat| {
                    let done = std::array::from_fn(|other| done[other] || other == seat);
                    (work(seat), if done == [true; 3] { then } else { stage(done) })
                };
                SEATS.filter(|&seat| !done[seat]).map(step).collect()
            };
        match self {
            Self::NotBegun(true) => vec![(Work::Forget, Self::Claiming(first))],
            Self::Claiming(done) => each(done, Work::Inherit, Self::Claiming, Self::Copying(first)),
            Self::Copying(done) => each(done, Work::Copy, Self::Copying, Self::Done),
            Self::NotBegun(false) | Self::Done => Vec::new(),
        }
    }

    pub fn takes_writes(self, seat: usize) -> bool {
        seat != VICTIM || !matches!(self, Self::Claiming(_))
    }

    pub fn votes(self, seat: usize) -> bool {
        seat != VICTIM || matches!(self, Self::NotBegun(_) | Self::Done)
    }

    fn is_known_to(self, seat: usize) -> bool {
        match self {
            Self::NotBegun(_) => false,
            Self::Claiming(heard) => heard[seat],
            Self::Copying(_) | Self::Done => true,
        }
    }
}

/// The answers that one client has to one operation.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Answers<T> {
    pub from: [Option<T>; 3],
    knows_of_rebuild: bool,
}

impl<T> Answers<T> {
    pub fn new() -> Self {
        Self { from: [None, None, None], knows_of_rebuild: false }
    }

    /// A mirror announces a new incarnation ahead of its answer.
    pub fn hear_from(&mut self, seat: usize, rebuild: Rebuild) -> &mut Option<T> {
        if rebuild.is_known_to(seat)
            && !std::mem::replace(&mut self.knows_of_rebuild, true)
            && !planted!("mirrors-count-a-former-incarnation")
        {
            self.from[VICTIM] = None;
        }
        &mut self.from[seat]
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        self.from.iter().flatten()
    }

    pub fn is_majority(&self) -> bool {
        self.all().count() >= QUORUM
    }
}
