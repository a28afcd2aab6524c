//! Verifies a backup, and makes a new database of it, in one pass in order of block.
//!
//! The new database has no members and no logs. All lives of the original count as fenced, so a
//! transaction is committed there exactly if its commit record came before the cut (rule 19).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use baton_host::{blocking, spawn_task};
use baton_model::{BlockId, Page};
use baton_storage::map::{FIRST_OF_THE_LIVES, SYSTEM_AREA};
use baton_storage::{Seeding, Seeds};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;

use crate::changes::Merge;
use crate::moments::{Entry, Moment};
use crate::{
    Error, Manifest, Progress, Result, Store, Time, claim, frame, manifest, rivals, search,
};

const READS_IN_FLIGHT: usize = 8;
const WRITES_IN_FLIGHT: usize = 5;
const WRITE_BLOCKS: usize = 1024;

/// A finished backup, or one moment of an archive, whose objects are all there.
pub struct Backup {
    pub(crate) store: Store,
    /// For a moment, this is its base's, with the moment's cut.
    pub manifest: Manifest,
    /// The runs that lead from a base to the moment, with the lengths that they were found to have.
    pub(crate) later: Vec<(String, u64)>,
    /// How the store showed those, and then the manifest's objects.
    pub(crate) shown: Vec<(String, ObjectMeta)>,
}

impl Backup {
    /// Of an archive, this opens the last moment.
    pub async fn open(store: Store) -> Result<Self> {
        match store.get_first(manifest::NAME).await? {
            Some(bytes) => Self::of(store, Manifest::decode(manifest::NAME, &bytes)?).await,
            None if claim::is_archive(&store).await? => Self::of_last_moment(store).await,
            None if store.is_empty().await? => Err(Error::Missing(store.place())),
            None => Err(Error::Unfinished(store.place())),
        }
    }

    /// Opens an archive at a moment that is not after `time`, and at most a second before it.
    pub async fn open_at(store: Store, time: Time) -> Result<Self> {
        if !claim::is_archive(&store).await? {
            return Err(Error::NoArchive(store.place()));
        }
        let entry = search::at(&store, time).await?;
        Self::of_moment(store, entry).await
    }

    /// It never takes an earlier moment for the last, but its error names one.
    async fn of_last_moment(store: Store) -> Result<Self> {
        let open = async |entry| Self::of_moment(store.clone(), entry).await;
        let earlier = || search::last_good(&store, async |entry| open(entry).await.is_ok());
        Err(match async { open(search::last(&store).await?).await }.await {
            Ok(backup) => return Ok(backup),
            Err(Error::Disputed { place, .. }) => {
                Error::Disputed { place, shared: earlier().await }
            }
            Err(Error::Damaged(cause)) => match earlier().await {
                Some(time) => Error::DamagedEnd(cause, time),
                None => Error::Damaged(cause),
            },
            Err(error) => error,
        })
    }

    async fn of(store: Store, manifest: Manifest) -> Result<Self> {
        let objects = Vec::from_iter(manifest.block_objects().chain(manifest.change_objects()));
        let shown = measure(&store, objects.iter().map(|(name, _)| name.clone()).collect()).await?;
        for ((name, length), found) in objects.into_iter().zip(shown.iter().map(|it| it.1.size)) {
            if found != length {
                return Err(Error::damaged(format!("{name} has {found} bytes, not {length}")));
            }
        }
        Ok(Self { store, manifest, later: Vec::new(), shown })
    }

    pub(crate) async fn of_moment(store: Store, entry: Entry) -> Result<Self> {
        rivals::require_undisputed(&store, &entry).await?;
        let moment = entry.moment;
        let Moment { last_life, clock, level, .. } = moment;
        let (taken_at, base) = (moment.latest.to_string(), moment.read_base(&store).await?);
        let manifest = Manifest { taken_at, last_life, clock, level: Some(level), ..base };
        let shown = measure(&store, moment.changes.names()).await?;
        let mut backup = Self::of(store, manifest).await?;
        backup.later = shown.iter().map(|(name, it)| (name.clone(), it.size)).collect();
        backup.shown.splice(..0, shown);
        Ok(backup)
    }

    /// Does all that a restore does but write. Returns the number of blocks.
    pub async fn verify(&self, progress: Progress<'_>) -> Result<u64> {
        self.rebuild(progress, async |_| Ok(())).await
    }

    /// Makes the folder of a storage server in `dir`, which must be empty or missing. Until this
    /// succeeds, a server refuses the folder. Returns the number of blocks.
    pub async fn restore(&self, dir: &Path, progress: Progress<'_>) -> Result<u64> {
        self.restore_to(&Seeding::whole(dir), progress).await
    }

    /// The same for any folders of a database. It reads only the objects that those need.
    pub async fn restore_to(&self, seeding: &Seeding, progress: Progress<'_>) -> Result<u64> {
        let Manifest { block_size, last_life, clock, .. } = self.manifest;
        let last_life =
            last_life.skip_for_restore(baton_host::random_u64()).ok_or(Error::OutOfLives)?;
        let mut seeds = Seeds::create(seeding.clone(), block_size, WRITES_IN_FLIGHT).await?;
        let areas = [BlockId(0)..FIRST_OF_THE_LIVES, SYSTEM_AREA..BlockId(u64::MAX)];
        let mut ends = [BlockId(0), SYSTEM_AREA];
        let write = async |mut pages: Vec<Page>| {
            for (area, end) in areas.iter().zip(&mut ends) {
                let last = pages.iter().rfind(|page| area.contains(&page.id));
                *end = last.map_or(*end, |page| page.id.next());
            }
            // A block that was never written reads as zeros too, and no log here needs its version.
            pages.retain(|page| page.body().iter().any(|&byte| byte != 0));
            for page in pages.iter_mut().filter(|page| page.id < FIRST_OF_THE_LIVES) {
                seeds.spare(baton_tree::withhold_room(page));
            }
            Ok(seeds.write(pages).await?)
        };
        let mut rebuilt = self.rebuild_some(|blocks| seeding.wants(blocks), progress, write).await;
        for end in ends {
            if rebuilt.is_ok()
                && let Err(error) = seeds.reserve_below(end).await
            {
                rebuilt = Err(error.into());
            }
        }
        match rebuilt {
            Ok(_) => drop(seeds.finish(last_life, clock, self.manifest.level()).await?),
            Err(_) => seeds.discard().await,
        }
        rebuilt
    }

    /// Gives `output` every block as it was at the cut, in order.
    pub async fn rebuild(
        &self,
        progress: Progress<'_>,
        output: impl AsyncFnMut(Vec<Page>) -> Result<()>,
    ) -> Result<u64> {
        self.rebuild_some(|_| true, progress, output).await
    }

    async fn rebuild_some(
        &self,
        wants: impl Fn(Range<BlockId>) -> bool,
        progress: Progress<'_>,
        mut output: impl AsyncFnMut(Vec<Page>) -> Result<()>,
    ) -> Result<u64> {
        let (Self { store, manifest, later, .. }, read) = (self, Cell::new(0));
        let objects = manifest.block_objects().enumerate();
        let objects = objects.filter_map(|(number, it)| wants(manifest.span(number)).then_some(it));
        let (block_size, objects) = (manifest.block_size, Vec::from_iter(objects));
        let total =
            objects.iter().chain(later).map(|(_, length)| length).chain(&manifest.changes).sum();
        let mut changes = Merge::open(self, &read).await?;
        let parts = stream::iter(objects).map(|(name, length)| {
            let (pages, read) = (spawn_task(part(store.clone(), name, length, block_size)), &read);
            async move { pages.await.inspect(|_| read.set(read.get() + length)) }
        });
        let parts = parts.buffered(READS_IN_FLIGHT);
        let is_wanted = |page: &Page| wants(page.id..page.id.next());
        let wanted = |pages: Vec<Page>| stream::iter(pages.into_iter().filter(is_wanted));
        let mut copied = parts.map_ok(|pages| wanted(pages).map(Ok::<_, Error>)).try_flatten();

        let (mut next_copy, mut batch, mut count) = (copied.try_next().await?, Vec::new(), 0);
        let mut last = None;
        loop {
            let changed = changes.next_block();
            let is_first = |copy: &mut Page| changed.is_none_or(|changed| copy.id <= changed);
            let mut page = match (next_copy.take_if(is_first), changed) {
                (Some(copy), _) => {
                    next_copy = copied.try_next().await?;
                    copy
                }
                (None, Some(id)) if !wants(id..id.next()) => {
                    changes.skip(id).await?;
                    continue;
                }
                (None, Some(id)) => Page::blank(id, block_size),
                (None, None) => break,
            };
            if last.replace(page.id).is_some_and(|last| last >= page.id) {
                return Err(Error::damaged(format!("block {} is out of order", page.id)));
            }
            changes.replay(&mut page).await?;
            batch.push(page);
            count += 1;
            if batch.len() == WRITE_BLOCKS {
                output(std::mem::take(&mut batch)).await?;
                progress(read.get(), total);
                // The reads ahead run on this thread.
                baton_host::yield_now().await;
            }
        }
        output(batch).await?;
        progress(total, total);
        Ok(count)
    }
}

/// Gives each name what the store says of its object. All must be there.
async fn measure(store: &Store, names: Vec<String>) -> Result<Vec<(String, ObjectMeta)>> {
    let folders =
        BTreeSet::from_iter(names.iter().filter_map(|name| Some(name.rsplit_once('/')?.0)));
    let lists = stream::iter(folders).map(|folder| store.list(folder));
    let present = lists.buffered(READS_IN_FLIGHT).try_concat().await?;
    let measure = async |name: String| match present.get(&name) {
        Some(shown) => Ok((name, shown.clone())),
        None => {
            let shown = store.head(&name).await?.ok_or_else(|| Error::lacks(&name))?;
            Ok((name, shown))
        }
    };
    stream::iter(names).map(&measure).buffered(READS_IN_FLIGHT).try_collect().await
}

/// Reads one object of blocks.
pub async fn part(store: Store, name: String, length: u64, block_size: usize) -> Result<Vec<Page>> {
    if length == 0 {
        return Ok(Vec::new());
    }
    let object = store.get_range(&name, 0..length).await?;
    blocking(move || {
        let (mut frames, mut pages) = (frame::Reader::new(name.clone(), length), Vec::new());
        frames.feed(&object);
        while let Some(contents) = frames.next()? {
            for block in contents.chunks(block_size) {
                let damaged = |error: baton_model::DamagedBlock| {
                    Error::damaged(format!("{name} has a block of which {}", error.cause))
                };
                pages.push(Page::decode(BlockId(0), block).map_err(damaged)?);
            }
        }
        Ok(pages)
    })
    .await
}
