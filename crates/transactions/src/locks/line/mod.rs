//! Lines: all the waiters for one row, advisory lock or table, in the memory of one node.
//!
//! A line only orders. The lock stays in its cell, so no answer depends on a line, and a line that
//! is lost costs its waiters one more look at the leaf.
//!
//! The first to wait founds the line, and its node is the *keeper*. The line has an ID of its own
//! that never commits, and a *sign* with that ID in the cell tells newcomers where to queue. The
//! keeper aborts the ID when the last waiter has left. So a sign is void, and is cleared away, just
//! as the lock of an ended transaction is.
//!
//! [`order`] has the rules, [`keeper`] the keeper's side and [`place`] the waiter's.

mod hints;
mod keeper;
pub mod order;
pub mod place;

use std::time::Duration;

use baton_model::{HashMap, LifeId, View};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use self::order::{PlaceId, Taker, Turn, Want};
use crate::Xid;
use crate::database::NodeState;
use crate::locks::mode::Modes;
use crate::peers::Message;

const SHARDS: usize = 32;

/// What a waiter tells the keeper.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub enum Act {
    /// Nodes share no clock, so it gives its age as the time that it has waited.
    Join(Want, Duration),
    /// It waits for a holder that is in the way of these modes.
    Stall(Modes),
    /// It is dashing, and yet has to sleep for a holder on its own node.
    SlowDown,
    /// It leaves with the lock, and `was_prompt` unless it has had to do that.
    Take {
        taker: Taker,
        was_prompt: bool,
    },
    Leave,
}

/// What the keeper tells a waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    Wait,
    Go(Turn),
    /// The line is no more.
    Ended,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Note {
    Act(Act),
    Word(Word),
}

/// One node's part in all lines.
#[derive(Default)]
pub struct Lines {
    kept: Shards<keeper::Line>,
    places: Shards<place::Listed>,
    pub hints: hints::Hints,
}

/// A map from serial numbers, whose neighbours lie in different shards.
struct Shards<T>([Mutex<HashMap<u64, T>>; SHARDS]);

impl<T> Default for Shards<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> Shards<T> {
    fn of(&self, number: u64) -> MutexGuard<'_, HashMap<u64, T>> {
        self.0[number as usize % SHARDS].lock()
    }
}

impl NodeState {
    /// A note for this node is acted on at once.
    fn send_note(&self, to: LifeId, line: Xid, place: PlaceId, note: Note) {
        match to == self.id {
            true => self.receive_note(line, place, note),
            false => self.tell(to, &Message::Line(line, place, note)),
        }
    }

    pub fn receive_note(&self, line: Xid, place: PlaceId, note: Note) {
        match note {
            Note::Act(act) => self.receive_act(line, place, act),
            Note::Word(word) => self.receive_word(line, place, word),
        }
    }

    pub fn drop_the_dead_from_lines(&self, view: &View) {
        self.drop_dead_waiters(view);
        self.drop_dead_keepers(view);
    }
}
