//! Big values that share most of their bytes with the version before.
//!
//! A *recipe* lies in the cell, and spells a value as a run of parts. Each starts with twice its
//! length, plus one if it is stored. Then come its bytes, or else the ID of a value in overflow and
//! an offset in that. So an update logs what it changed, and not the megabyte beside it.
//! From level 2 on, the parts may come after a byte 1 and an [excerpt] with its length.
//!
//! A version refers only to values that it stored itself, or that the version below it refers to.
//! So those that share a value are neighbours, and once a cell has lost a value it never regains it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use baton_tree::{Limits, OverflowId, Tree};
use memchr::memmem;

use crate::database::NodeState;
use crate::row::addition::excerpt;
use crate::row::cell::Body;
use crate::row::fields::{Input, put_bytes, put_number};
use crate::{Error, Result, Transaction};

/// No part begins like this, since none is empty.
const EXCERPT: u8 = 1;
/// Shorter runs of equal bytes are not looked for.
const ANCHOR: usize = 32;
const MAX_MATCHES: usize = 16;
/// How far past the last match the old value is searched, besides a multiple of what has changed.
const SEARCHED: usize = 64 << 10;
/// The most that a stored part adds to a recipe.
const STORED_LEN: usize = OverflowId::ENCODED_LEN + 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part<'a> {
    Bytes(Cow<'a, [u8]>),
    Stored(OverflowId, Range<usize>),
}

impl<'a> Part<'a> {
    fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Stored(_, range) => range.len(),
        }
    }

    pub fn id(self) -> Option<OverflowId> {
        match self {
            Self::Bytes(_) => None,
            Self::Stored(id, _) => Some(id),
        }
    }

    fn whole(id: OverflowId) -> Self {
        Self::Stored(id, 0..id.value_len())
    }

    fn parse(input: &mut Input<'a>) -> Option<Self> {
        let head = input.length()?;
        if head % 2 == 0 {
            return Some(Self::Bytes(input.0.split_off(..head / 2)?.into()));
        }
        let (id, start) = (OverflowId::from_bytes(input.array()?), input.length()?);
        let end = start.checked_add(head / 2).filter(|&end| end <= id.value_len())?;
        Some(Self::Stored(id, start..end))
    }
}

/// A recipe's excerpt, if it has one, and its parts.
fn split(recipe: &[u8]) -> (Option<&[u8]>, Input<'_>) {
    let mut rest = Input(recipe);
    let excerpt = rest.byte().filter(|&first| first == EXCERPT).and_then(|_| rest.bytes());
    (excerpt, if excerpt.is_some() { rest } else { Input(recipe) })
}

pub fn is_well_formed(recipe: &[u8]) -> bool {
    let (_, mut input) = split(recipe);
    std::iter::from_fn(|| (!input.0.is_empty()).then(|| Part::parse(&mut input)))
        .all(|part| part.is_some())
}

fn encode(parts: &[Part<'_>]) -> Vec<u8> {
    let mut recipe = Vec::new();
    for part in parts {
        put_number(
            &mut recipe,
            2 * part.len() as u64 + u64::from(matches!(part, Part::Stored(..))),
        );
        match part {
            Part::Bytes(bytes) => recipe.extend_from_slice(bytes),
            Part::Stored(id, range) => {
                recipe.extend_from_slice(&id.to_bytes());
                put_number(&mut recipe, range.start as u64);
            }
        }
    }
    recipe
}

impl Body<'_> {
    /// The row, or the excerpt of one that lies in overflow.
    pub fn at_hand(&self) -> Option<&[u8]> {
        match self {
            Self::Whole(row) => Some(row),
            Self::Recipe(recipe) => split(recipe).0,
            Self::Overflow(_) | Self::Delta { .. } => None,
        }
    }

    /// The same with another [`Self::at_hand`].
    pub fn with_at_hand(&self, row: Vec<u8>) -> Body<'static> {
        if matches!(self, Self::Whole(_) | Self::Delta { .. }) {
            return Body::Whole(row.into());
        }
        let mut recipe = vec![EXCERPT];
        put_bytes(&mut recipe, &row);
        recipe.extend(encode(&Vec::from_iter(self.parts())));
        Body::Recipe(recipe.into())
    }

    /// None, if the value lies in the cell.
    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        let (whole, mut recipe) = match self {
            Self::Overflow(id) => (Some(Part::whole(*id)), Input(&[])),
            Self::Recipe(recipe) => (None, split(recipe).1),
            Self::Whole(_) | Self::Delta { .. } => (None, Input(&[])),
        };
        whole.into_iter().chain(std::iter::from_fn(move || Part::parse(&mut recipe)))
    }
}

/// The longest recipe. It can't be moved out of its cell, so three must fit there, a committed one
/// and two of a writer's, beside a few lockers and a pointer to older versions.
pub fn max_recipe(limits: Limits, key: &[u8]) -> usize {
    const OTHER_ITEMS: usize = 72;
    const VERSION: usize = 14;
    let third = limits.cell.saturating_sub(key.len() + OTHER_ITEMS) / 3;
    third.saturating_sub(VERSION)
}

/// Runs of `new` that `old` has too, in order, each with its start in `old`.
fn matches(old: &[u8], new: &[u8]) -> Vec<(Range<usize>, usize)> {
    let (mut found, mut old_at, mut new_at) = (Vec::new(), 0, 0);
    while found.len() < MAX_MATCHES && new_at + ANCHOR <= new.len() {
        let last = new.len() - ANCHOR - new_at;
        let doubling = std::iter::successors(Some(ANCHOR), |skip| Some(2 * skip));
        let mut skips =
            [0].into_iter().chain(doubling.take_while(|&skip| skip < last)).chain([last]);
        let locate = |skip: usize| {
            let (at, anchor) = (new_at + skip, &new[new_at + skip..][..ANCHOR]);
            // Bytes that repeat would match anywhere, so the two likely places are tried first.
            let likely = [(at + old.len()).checked_sub(new.len()), Some(old_at + skip)];
            let is_there = |&start: &usize| old.get(start..start + ANCHOR) == Some(anchor);
            let nearby = &old[old_at..old.len().min(old_at + SEARCHED + 4 * skip)];
            let search = || Some(old_at + memmem::find(nearby, anchor)?);
            Some((at, likely.into_iter().flatten().find(is_there).or_else(search)?))
        };
        let Some((at, from)) = skips.find_map(locate) else { break };
        let before = baton_model::common_suffix(&new[new_at..at], &old[..from]);
        let after = common_prefix(&new[at..], &old[from..]);
        found.push((at - before..at + after, from - before));
        (new_at, old_at) = (at + after, from + after);
    }
    found
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let equal = a.chunks(256).zip(b.chunks(256)).take_while(|(a, b)| a == b);
    let coarse = equal.map(|(a, _)| a.len()).sum();
    coarse + baton_model::common_prefix(&a[coarse..], &b[coarse..])
}

/// Spells `new` with as much as it can of the stored parts of `base`, whose value is `old`.
fn plan<'n>(base: &Body<'_>, runs: Vec<(Range<usize>, usize)>, new: &'n [u8]) -> Vec<Part<'n>> {
    let (mut parts, mut done) = (Vec::new(), 0);
    for (run, from) in runs {
        let mut end = 0;
        for part in base.parts() {
            let start = end;
            end += part.len();
            let both = from.max(start)..(from + run.len()).min(end);
            if let Part::Stored(id, range) = part
                && both.len() >= ANCHOR
            {
                let (at, offset) =
                    (run.start + both.start - from, range.start + both.start - start);
                parts.push(Part::Bytes(new[done..at].into()));
                parts.push(Part::Stored(id, offset..offset + both.len()));
                done = at + both.len();
            }
        }
    }
    parts.push(Part::Bytes(new[done..].into()));
    parts.retain(|part| part.len() > 0);
    parts
}

/// Which parts must go to overflow for the recipe to fit. `None` if it is not worth making.
fn to_be_stored(parts: &[Part<'_>], max: usize) -> Option<Vec<usize>> {
    let mut kept = Vec::from_iter(parts.iter().cloned().filter_map(Part::id));
    kept.sort_unstable();
    kept.dedup();
    let is_stored = |part: &&Part<'_>| matches!(part, Part::Stored(..));
    let used: usize = parts.iter().filter(is_stored).map(Part::len).sum();
    // A value stays whole for as long as any of it is needed.
    if used == 0 || kept.iter().map(|id| id.value_len()).sum::<usize>() > used + used / 2 {
        return None;
    }
    let size = |part: &Part<'_>| match part {
        Part::Bytes(bytes) if bytes.len() > max => bytes.len(),
        part => encode(std::slice::from_ref(part)).len(),
    };
    let mut order = Vec::from_iter((0..parts.len()).filter(|&at| !is_stored(&&parts[at])));
    order.sort_unstable_by_key(|&at| parts[at].len());
    let (mut len, mut moved) = (parts.iter().map(size).sum::<usize>(), Vec::new());
    while len > max {
        let longest = order.pop()?;
        len = len - size(&parts[longest]) + STORED_LEN;
        moved.push(longest);
    }
    Some(moved)
}

impl Transaction {
    /// Stores a big value for the cell of `key`, sharing what it can with `base`, which is the
    /// version that it will lie on. What it puts in overflow it adds to `own`, even if it fails.
    pub(crate) async fn store_big_value(
        &self,
        (tree, key): (Tree, &[u8]),
        value: &Arc<Vec<u8>>,
        base: Option<&(Body<'static>, Arc<Vec<u8>>)>,
        own: &mut Vec<OverflowId>,
    ) -> Result<Body<'static>> {
        // An excerpt moves the bytes after it, so they no longer lie where their parts say.
        let base = base.filter(|(body, _)| body.at_hand().is_none());
        let limits = self.node().forest().limits();
        let mut parts = match base {
            Some((body, old)) if old.len().max(value.len()) >= crate::HUGE_VALUE => {
                let (old, new) = (old.clone(), value.clone());
                plan(body, baton_host::blocking(move || matches(&old, &new)).await, value)
            }
            Some((body, old)) => plan(body, matches(old, value), value),
            None => Vec::new(),
        };
        let Some(moved) = to_be_stored(&parts, max_recipe(limits, key).min(limits.cell / 6)) else {
            let id = self.put_overflow(tree, key, value).await?;
            own.push(id);
            return Ok(Body::Overflow(id));
        };
        baton_host::rare!("a big value shares bytes with the one before");
        for at in moved {
            let Part::Bytes(bytes) = &parts[at] else { unreachable!("it is not stored yet") };
            let id = self.put_overflow(tree, key, bytes).await?;
            own.push(id);
            parts[at] = Part::whole(id);
        }
        Ok(Body::Recipe(encode(&parts).into()))
    }
}

impl NodeState {
    /// The value of a body that has parts. `None` if any of them has been freed.
    pub async fn read_big_value(&self, tree: Tree, body: &Body<'_>) -> Result<Option<Vec<u8>>> {
        let len: usize = body.parts().map(|part| part.len()).sum();
        Error::unless_room_for(len)?;
        let mut value = Vec::with_capacity(len + body.at_hand().map_or(0, <[u8]>::len));
        for part in body.parts() {
            match part {
                Part::Bytes(bytes) => value.extend_from_slice(&bytes),
                Part::Stored(id, range) => {
                    self.forest().read_overflow_part(tree, id, range, &mut value).await?;
                }
            }
        }
        if value.len() != len {
            return Ok(None);
        } else if let Some(fields) = body.at_hand() {
            excerpt::lay_over(fields, &mut value).ok_or_else(|| Error::malformed("row"))?;
        }
        Ok(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn plan<'n>(base: &Body<'_>, old: &[u8], new: &'n [u8]) -> Vec<Part<'n>> {
        super::plan(base, matches(old, new), new)
    }

    fn stored(value: &[u8]) -> Body<'static> {
        let mut id = [0; OverflowId::ENCODED_LEN];
        id[8..].copy_from_slice(&(value.len() as u32).to_be_bytes());
        Body::Overflow(OverflowId::from_bytes(id))
    }

    fn spell(recipe: &Body<'_>, stored: &[u8]) -> Vec<u8> {
        let bytes = |part| match part {
            Part::Bytes(bytes) => bytes.into_owned(),
            Part::Stored(_, range) => stored[range].to_vec(),
        };
        recipe.parts().flat_map(bytes).collect()
    }

    #[test]
    fn counters_around_big_columns_keep_the_recipe_short() {
        let varied = Vec::from_iter((0..20_000u32).flat_map(|n| n.wrapping_mul(n).to_le_bytes()));
        for big in [varied, vec![b'x'; 80_000]] {
            let row = |n: u32| {
                let counter = |n: u32| n.to_string().into_bytes();
                [&counter(n)[..], &big, &counter(7 * n), &big[500..], &counter(n * n)].concat()
            };
            let mut body = stored(&row(0));
            for n in 1..300 {
                let new = row(n);
                let parts = plan(&body, &row(n - 1), &new);
                assert_eq!(to_be_stored(&parts, 200), Some(Vec::new()), "{n}: {parts:?}");
                body = Body::Recipe(encode(&parts).into());
                assert_eq!(spell(&body, &row(0)), new);
            }
        }
    }

    proptest! {
        #[test]
        fn a_recipe_spells_its_value_after_any_edits(
            first in vec(0..3u8, 0..600),
            edits in vec((any::<usize>(), 0..80usize, vec(0..3u8, 0..80)), 1..8),
        ) {
            let (mut body, mut old) = (stored(&first), first.clone());
            for (at, len, bytes) in edits {
                let (mut new, at) = (old.clone(), at % (old.len() + 1));
                new.splice(at..old.len().min(at + len), bytes);
                let recipe = encode(&plan(&body, &old, &new));
                prop_assert!(is_well_formed(&recipe));
                body = Body::Recipe(recipe.into());
                prop_assert_eq!(&spell(&body, &first), &new);
                old = new;
            }
        }
    }
}
