//! Takes a backup: copies the blocks, while [`Tail`] follows the logs.

use std::cell::Cell;

use baton_host::rare;
use baton_storage::map::ExtentSize;
use baton_storage::{Cut, Follower, Storage};
use futures::FutureExt;
use futures::future::{FusedFuture, try_join_all};

use crate::copy::{Copy, divide};
use crate::manifest::{self, new_id};
use crate::tail::Tail;
use crate::{Error, Manifest, Progress, Result, Store, Time, claim, shares};

/// How a backup is divided.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Sizes {
    /// The most blocks in one object.
    pub part_blocks: u64,
    /// How much log is sorted into one object.
    pub run_bytes: usize,
    /// The most pieces that an archive writes of one run, and so the most that a restore merges.
    pub run_pieces: usize,
    /// How much is compressed as one frame. A restore keeps one frame of each run in memory.
    pub frame_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            part_blocks: ExtentSize::STANDARD.0,
            run_bytes: 128 << 20,
            run_pieces: 512,
            frame_bytes: 128 << 10,
        }
    }
}

/// Backs the database up into `store`, which must be empty. The backup holds every commit that was
/// acknowledged before this call, and goes up to a moment shortly before it returns.
pub async fn take(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    progress: Progress<'_>,
) -> Result<Manifest> {
    take_in_shares(storage, store, sizes, 0, progress).await
}

/// The same, but leaves the blocks to so many callers of [`crate::copy_share`], if that is not zero.
pub async fn take_in_shares(
    storage: &Storage,
    store: &Store,
    sizes: Sizes,
    shares: usize,
    progress: Progress<'_>,
) -> Result<Manifest> {
    if !store.is_empty().await? {
        return Err(Error::NotEmpty(store.place()));
    }
    let id = new_id();
    let job = Job { storage, store, sizes, shares, earlier: None, claimant: Some(&id), progress };
    let outcome = job.run().await;
    if outcome.is_err() {
        claim::withdraw(store, &id).await;
    }
    let (manifest, _) = outcome?;
    store.put(manifest::NAME, manifest.encode()).await?;
    manifest.require_no_loss().map(|()| manifest)
}

#[derive(Clone, Copy)]
pub struct Job<'a> {
    pub storage: &'a Storage,
    pub store: &'a Store,
    pub sizes: Sizes,
    pub shares: usize,
    /// A backup in the same store, whose objects are used again where they are still right.
    pub earlier: Option<&'a Manifest>,
    /// Who claims the place, once storage has agreed to the backup. A refused one can then be repeated.
    pub claimant: Option<&'a str>,
    pub progress: Progress<'a>,
}

impl Job<'_> {
    /// Writes every object but the manifest.
    pub async fn run(self) -> Result<(Manifest, Cut)> {
        loop {
            let follower = self.storage.follow();
            let copied = self.attempt(&follower).await;
            // A new epoch may show as any failure of storage, such as a log that has gone.
            if copied.is_err() && follower.release().await == Err(baton_storage::Error::NewEpoch) {
                rare!("backup-starts-over");
                continue;
            }
            return copied;
        }
    }

    async fn attempt(self, follower: &Follower) -> Result<(Manifest, Cut)> {
        let Self { storage, store, sizes, shares, earlier, claimant, progress } = self;
        let (id, block_size, is_copied) = (new_id(), storage.block_size(), Cell::new(false));
        let mut tail = Tail::start(follower, store, &id, sizes).await?;
        let copy = async {
            // A block that is first stored later is left to the logs.
            let occupied = &follower.occupied().await?;
            let copy = Copy { follower, store, id: &id, sizes, block_size, earlier, occupied };
            let objects = match shares {
                0 => copy.all(divide(occupied, sizes.part_blocks), progress).await,
                _ => shares::lead(&copy, storage.database(), shares, progress).await,
            };
            objects.inspect(|_| is_copied.set(true))
        };
        let mut stake = try_join_all(claimant.map(|it| claim::stake(store, it))).fuse();
        let copied = futures::try_join!(copy, tail.follow(&is_copied), &mut stake);
        // A claim that is still on its way could not be withdrawn.
        if !stake.is_terminated() {
            let _has_failed_anyway = stake.await;
        }
        let (objects, (), _) = copied?;

        let (cut, changes, changed) = tail.finish().await?;
        let unstored = objects.iter().flat_map(|object| &object.unstored).copied();
        let lost =
            unstored.filter(|&id| !changed.contains(&ExtentSize::STANDARD.extent_of(id))).min();
        let is_scattered = objects.iter().any(|object| !object.name.starts_with(&id));
        let manifest = Manifest {
            id,
            taken_at: Time::before(cut.during.start).to_the_second(),
            block_size,
            last_life: cut.last_life,
            clock: cut.clock,
            level: Some(level(storage).await?),
            blocks: objects.iter().map(|object| object.length).collect(),
            starts: objects.iter().map(|object| object.start).collect(),
            digests: objects.iter().map(|object| object.digest).collect(),
            names: objects.into_iter().filter(|_| is_scattered).map(|object| object.name).collect(),
            changes,
            lost,
        };
        Ok((manifest, cut))
    }
}

/// The level never falls, so nothing before an earlier cut was written above this one.
pub async fn level(storage: &Storage) -> Result<baton_model::Level> {
    let level = storage.view().await.level;
    storage.levels().require(level, "the cluster")?;
    Ok(level)
}
