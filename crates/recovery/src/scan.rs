//! Pass one: the survivors split the dead logs among themselves, and sort what they read.

use std::ops::Range;

use baton_log::{BadRecord, Change, changes};
use baton_model::{BucketId, LifeId, Lsn, View};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What members tell each other about the recovery of one view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Encoded changes, for buckets that the receiver masters.
    Found(Lot),
    /// The sender has sent all of its share, or could not read it.
    Scanned(Result<(), String>),
    /// To the oldest member: storage holds every dead change in the sender's buckets.
    Settled,
}

/// The changes of many buckets in one buffer, since each bucket has only a few.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lot {
    lengths: Vec<(BucketId, usize)>,
    changes: Bytes,
}

impl Lot {
    pub fn by_bucket(self) -> impl Iterator<Item = (BucketId, Bytes)> {
        let Self { lengths, mut changes } = self;
        lengths.into_iter().map(move |(bucket, length)| (bucket, changes.split_to(length)))
    }
}

/// The parts of a log that reader number `reader` of `readers` must read. Stripes are counted from
/// position zero, so the readers need not agree on how far the log was trimmed.
pub fn stripes(
    extent: Range<Lsn>,
    width: u64,
    reader: usize,
    readers: usize,
) -> impl Iterator<Item = Range<Lsn>> {
    (extent.start.0 / width..extent.end.0.div_ceil(width))
        .filter(move |stripe| stripe % readers as u64 == reader as u64)
        .map(move |at| Lsn(at * width).max(extent.start)..Lsn((at + 1) * width).min(extent.end))
}

/// Sorts changes by the bucket of their block.
pub struct Sorter<'a> {
    view: &'a View,
    buckets: Vec<Vec<u8>>,
    bytes: usize,
}

impl<'a> Sorter<'a> {
    pub fn new(view: &'a View) -> Self {
        Self { view, buckets: vec![Vec::new(); view.buckets.len()], bytes: 0 }
    }

    pub fn add(&mut self, append: &[u8]) -> Result<(), BadRecord> {
        let mut rest = changes(append)?;
        while !rest.is_empty() {
            let from = rest;
            let bucket = Change::decode(&mut rest)?.block.bucket(self.buckets.len());
            self.buckets[usize::from(bucket.0)].extend_from_slice(&from[..from.len() - rest.len()]);
        }
        self.bytes += append.len();
        Ok(())
    }

    /// How much has been added since the last [`Self::drain`].
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes what has been sorted, as one message for each master.
    pub fn drain(&mut self) -> Vec<(LifeId, Message)> {
        let mut by_master = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (bucket, changes) in (0..).map(BucketId).zip(&self.buckets) {
            if !changes.is_empty() {
                let master = self.view.assignment(bucket).master;
                by_master.entry(master).or_default().push((bucket, changes.len()));
            }
        }
        let found = |(master, lengths): (LifeId, Vec<(BucketId, usize)>)| {
            let mut changes = Vec::with_capacity(lengths.iter().map(|(_, length)| length).sum());
            for (bucket, _) in &lengths {
                changes.append(&mut self.buckets[usize::from(bucket.0)]);
            }
            (master, Message::Found(Lot { lengths, changes: changes.into() }))
        };
        self.bytes = 0;
        by_master.into_iter().map(found).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_readers_cover_a_log_exactly_once() {
        for readers in 1..6 {
            let all =
                (0..readers).flat_map(|reader| stripes(Lsn(13)..Lsn(95), 10, reader, readers));
            let mut positions: Vec<_> =
                all.flat_map(|stripe| stripe.start.0..stripe.end.0).collect();
            positions.sort_unstable();
            assert_eq!(positions, Vec::from_iter(13..95));
        }
    }
}
