//! Brings the table of versions back at start-up, and proves it whole by its digest.
//!
//! The file and the list of writes are normally enough. If the disk has lost some of either, the
//! blocks themselves fill the gap. A folder of format 2 gets its first table in the same way.

use std::ops::Range;
use std::path::Path;

use baton_host::{planted, rare};
use baton_model::{BlockId, Version};

use super::changes::ChangeList;
use super::files::BlockFiles;
use super::staging::{Batch, Leftovers};
use super::table::{FILE, Root, Table, Tally, UNKNOWN};
use crate::server::ServerError;
use crate::server::file::remove_if_present;

/// How many blocks are read at a time.
const SURVEY_STEP: u64 = 512;
/// Where format 2 kept the list of writes.
const OLD_LIST: &str = "changes";

/// Returns the table as of the last batch that anyone can have heard of. Blocks.
pub fn recover(
    folder: &Path,
    root: Root,
    files: &BlockFiles,
    list: &ChangeList,
    staged: &Leftovers,
) -> Result<Table, ServerError> {
    let newest = staged.newest.max(root.tally.batch);
    // A place in the list is reused only once the file has its writes.
    let known = root.filed.max(newest.saturating_sub(list.places));
    let table = Table::open(folder.join(FILE), known)?;
    let replay = || replay(&table, known..newest, root.tally, list, staged);
    let expected = replay()?;
    if table.root().tally == expected || planted!("versions-trusted-unchecked") {
        return Ok(table);
    }

    rare!("storage-rebuilds-versions");
    tracing::warn!("the table of block versions is damaged, so every block is read to rebuild it");
    // The file may have had a batch that is not yet in place, and then only its slot has it now.
    for batch in staged.batches.values() {
        table.apply(expected.batch, &table.erasure(&batch.freed));
        let mut written = batch.written();
        written.retain(|&(id, version)| version > table.version(id));
        table.apply(expected.batch, &written);
    }
    survey(&table, files, Version(0))?;
    if let Some(places) = files.places.as_ref().filter(|_| table.root().tally != expected)
        && !planted!("versions-keep-freed-extents")
    {
        // The survey only raises entries. An older file has extents that were freed since, and the
        // survey has found any that were freed and still have their place.
        let placeless =
            table.extents(places.size, BlockId(0)).filter(|&it| places.place_of(it).is_none());
        let freed = Vec::from_iter(placeless.map(|extent| places.size.blocks_of(extent)));
        table.apply(expected.batch, &table.erasure(&freed));
        replay()?;
    }
    if table.root().tally != expected {
        let cause = "the disk has lost writes to both `blocks` and `versions`, or to `staging`";
        return Err(ServerError::damaged(folder, cause));
    }
    table.write_out()?;
    Ok(table)
}

/// Applies the batches after `known`, up to `newest`. Returns the tally that the table should then have.
fn replay(
    table: &Table,
    Range { start: mut known, end: newest }: Range<u64>,
    mut expected: Tally,
    list: &ChangeList,
    staged: &Leftovers,
) -> Result<Tally, ServerError> {
    while known < newest {
        for listed in list.read(known, newest)? {
            known += 1;
            // A crash can keep a batch's slot and lose its place in the list.
            let change = staged.batches.get(&known).and_then(Batch::change).or(listed);
            if let Some(change) = change {
                if !planted!("versions-forget-a-freeing") {
                    table.apply(known, &table.erasure(&change.freed));
                }
                table.apply(known, &change.written);
                expected = if known > expected.batch { change.tally } else { expected };
            }
        }
    }
    table.apply(expected.batch, &[]);
    Ok(expected)
}

/// Makes the table of a folder of format 2, whose control record knows of the batch `recorded`. Blocks.
pub fn migrate(
    folder: &Path,
    recorded: u64,
    files: &BlockFiles,
    staged: &Leftovers,
) -> Result<Table, ServerError> {
    tracing::info!("upgrading the folder from format 2, which reads every block once");
    let table = Table::create(folder)?;
    // Format 2 gave a torn batch its number, so a client may have seen one more than is whole.
    let newest = recorded.max(staged.newest + 1);
    staged.batches.values().for_each(|batch| table.apply(newest, &batch.written()));
    table.apply(newest, &[]);
    survey(&table, files, UNKNOWN)?;
    table.write_out()?;
    remove_if_present(&folder.join(OLD_LIST))?;
    Ok(table)
}

/// Raises each entry to the version that the block's place holds. A damaged block that has no entry
/// gets `if_damaged`.
fn survey(table: &Table, files: &BlockFiles, if_damaged: Version) -> Result<(), ServerError> {
    let Tally { batch, .. } = table.root().tally;
    let (mut from, mut told) = (BlockId(0), 0);
    while let Some((first, count)) = files.next_run(from, SURVEY_STEP)? {
        let raised = |(id, stored): (BlockId, super::files::Stored)| {
            let known = table.version(id);
            let found = match stored {
                Ok(page) => page.map_or(Version(0), |page| page.version),
                Err(_) if known == Version(0) => if_damaged,
                Err(_) => known,
            };
            (found > known).then_some((id, found))
        };
        let blocks = (first.0..).map(BlockId).zip(files.read(first, count)?);
        table.apply(batch, &blocks.filter_map(raised).collect::<Vec<_>>());
        from = BlockId(first.0 + count);
        let percent = files.percent_below(from);
        if percent >= told + 10 {
            tracing::info!(percent, "reading every block");
            told = percent;
        }
    }
    Ok(())
}
