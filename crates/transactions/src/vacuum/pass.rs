//! How far the vacuum has got. There is no I/O here.
//!
//! The pass goes round all trees in a circle. Whoever asks for one while it is under way only moves its end
//! to one lap ahead. So every leaf gets its turn, however often nodes die.

use baton_model::Timestamp;
use baton_tree::{Tree, TreeId};
use serde::{Deserialize, Serialize};

/// The pass's end keeps this much of its key, so that it fits in one cell beside a whole key.
const END_KEY_BYTES: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The horizon must have reached this, or the litter can't be removed yet.
    pub due: Timestamp,
    /// Where the next piece begins.
    pub next: Place,
    /// Whether it goes back to the first tree after the last.
    wraps: bool,
    /// Where it ends, if that is before the last tree does.
    end: Option<Place>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub tree: TreeId,
    pub part: Part,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    RowsFrom(Vec<u8>),
    /// Those in overflow.
    Values,
}

impl Place {
    const FIRST: Self = Self::start_of(TreeId(0));

    pub const fn start_of(tree: TreeId) -> Self {
        Self { tree, part: Part::RowsFrom(Vec::new()) }
    }

    fn roughly(&self) -> Self {
        let mut place = self.clone();
        if let Part::RowsFrom(key) = &mut place.part {
            key.truncate(END_KEY_BYTES);
        }
        place
    }
}

impl Pass {
    /// A pass that visits everything from now on.
    pub fn prolong(under_way: Option<Self>, due: Timestamp) -> Self {
        match under_way.filter(|_| !baton_host::planted!("vacuum-starts-over")) {
            Some(Self { next, due: earlier, .. }) => {
                Self { due: due.max(earlier), wraps: true, end: Some(next.roughly()), next }
            }
            None => Self { due, next: Place::FIRST, wraps: false, end: None },
        }
    }

    /// The same pass, without the keys of any tree that is not among `trees`.
    pub fn without_keys_beyond(mut self, trees: &[Tree]) -> Self {
        let places = self.end.iter_mut().chain([&mut self.next]);
        for place in places.filter(|place| trees.iter().all(|tree| tree.id != place.tree)) {
            place.part = Part::Values;
        }
        self
    }

    /// Moves on to one of `trees`, which are in order, and returns that. None if the pass is over.
    pub fn settle_on(&mut self, trees: &[Tree]) -> Option<Tree> {
        let mut index = trees.partition_point(|tree| tree.id < self.next.tree);
        if index == trees.len() && std::mem::take(&mut self.wraps) {
            (index, self.next) = (0, Place::FIRST);
        }
        let tree = *trees.get(index)?;
        if tree.id != self.next.tree {
            self.next = Place::start_of(tree.id);
        }
        let is_past_end = self.end.as_ref().is_some_and(|end| self.next.roughly() > *end);
        (self.wraps || !is_past_end).then_some(tree)
    }
}
