//! A backup's reading of the stored blocks, from the root and from each team.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_host::planted;
use baton_model::{BlockId, Page, Version};
use futures::{StreamExt, TryStreamExt, stream};

use super::Follower;
use crate::Error;
use crate::client::round::{Fan, Round};
use crate::protocol::{Answer, ForBackup, LEASE, MAX_RANGE, Request, Scan};
use crate::ticks::Reading;

/// How long one server may take over a read before another is asked.
const BLOCK_PATIENCE: Duration = Duration::from_secs(1);
/// How many teams are asked for their ranges at a time.
const TEAMS_AT_ONCE: usize = 32;

impl Follower {
    /// Ranges that cover every stored block, in order.
    pub async fn occupied(&self) -> Result<Vec<Range<BlockId>>, Error> {
        let of_all = async || {
            let fans = self.blocks.servers.fans().into_iter().chain([self.blocks.root.clone()]);
            let lists = stream::iter(fans).map(occupied).buffered(TEAMS_AT_ONCE);
            lists.try_concat().await.map(merge)
        };
        outlasting_outages(async || self.blocks.by_newest_map(of_all).await).await
    }

    /// The blocks that have been written in one of the occupied ranges or a part of it, in order. Each
    /// is at least as new as what was stored before this call.
    pub async fn read_blocks(&self, range: Range<BlockId>) -> Result<Vec<Page>, Error> {
        let mut pages = Vec::new();
        for extent in self.blocks.root.link().chart.by_extent(range) {
            for start in (extent.start.0..extent.end.0).step_by(MAX_RANGE as usize).map(BlockId) {
                let end = extent.end.min(BlockId(start.0 + MAX_RANGE));
                let read = async || {
                    self.blocks.on(start, async |fan| read_part(fan, start..end).await).await
                };
                pages.extend(outlasting_outages(read).await?);
            }
        }
        Ok(pages)
    }
}

/// A backup waits as long for a team as for the root.
async fn outlasting_outages<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let began = baton_host::now();
    loop {
        match read().await {
            Err(Error::Outage) if began.elapsed() < LEASE => {}
            result => return result,
        }
    }
}

async fn occupied(fan: Fan) -> Result<Vec<Range<BlockId>>, Error> {
    let round = fan.on_majority(Request::Backup(ForBackup::Occupied)).await?;
    let lists = round.answers().map(|(_, answer)| match answer {
        Answer::Ranges(ranges) => ranges.iter().cloned(),
        other => other.mismatched(),
    });
    Ok(merge(lists.flatten().collect()))
}

fn merge(mut ranges: Vec<Range<BlockId>>) -> Vec<Range<BlockId>> {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let overlaps = later.start < earlier.end;
        earlier.end = if overlaps { earlier.end.max(later.end) } else { earlier.end };
        overlaps
    });
    ranges
}

/// Takes the pages from one server, and checks them against the versions of the rest of a majority.
async fn read_part(fan: &Fan, range: Range<BlockId>) -> Result<Vec<Page>, Error> {
    let request = |_| Request::Backup(ForBackup::ReadRange(range.clone()));
    let seats = fan.in_turn_for(range.start);
    let (source, found) = match fan.on_any_of(&seats, BLOCK_PATIENCE, request).await? {
        (source, Answer::Range(_, found)) => (source, found),
        (_, other) => other.mismatched(),
    };
    let mut found = BTreeMap::from_iter(found);
    let mut round = fan.round();
    round.spare(source);
    round.ask_the_rest(Request::Backup(ForBackup::RangeVersions(range.clone())));
    round.until(|round| (round.answers().count() + 1 >= round.quorum()).then_some(())).await?;
    for (_, answer) in round.answers().filter(|_| !planted!("backup-reads-one-mirror")) {
        let Answer::RangeVersions(versions) = answer else { answer.mismatched() };
        for (id, theirs) in versions {
            let ours = found.get(id).map(|page| page.as_ref().map(|page| page.version));
            if theirs.is_none() || ours.unwrap_or(Some(Version(0))) < *theirs {
                found.insert(*id, None);
            }
        }
    }
    let read = found.into_iter().map(async |(id, page)| match page {
        Some(page) => Ok(page),
        None => newest(fan, id).await,
    });
    futures::future::try_join_all(read).await
}

/// For a block that is old or damaged on some server. One that can't read it still knows its version.
async fn newest(fan: &Fan, id: BlockId) -> Result<Page, Error> {
    let mut round = fan.ask_all(Request::Backup(ForBackup::ReadBlock(id)));
    let mut has_asked_versions = false;
    let find = |round: &mut Round| {
        if round.has_failure() && !std::mem::replace(&mut has_asked_versions, true) {
            for seat in fan.by_speed() {
                round.ask(seat, Request::ListBlocks(id));
            }
        }
        let (mut versions, mut pages) = (BTreeMap::new(), Vec::new());
        for (seat, answer) in round.answers() {
            let version = match answer {
                Answer::Block(page) => {
                    pages.push(page);
                    Some(page.version)
                }
                Answer::Scanned(scan) => recorded_in(scan.as_ref(), id),
                other => other.mismatched(),
            };
            if let Some(version) = version {
                versions.entry(seat).or_insert(Reading { value: version.0, seat });
            }
        }
        let least = Reading::choose(versions.into_values(), round.quorum())?;
        pages.retain(|page| page.version.0 >= least.value);
        pages.into_iter().max_by_key(|page| page.version).cloned()
    };
    round.until_read(find).await
}

/// The version of a block, from a list that begins with it if it has been written.
fn recorded_in(list: Option<&Scan>, id: BlockId) -> Option<Version> {
    match list.and_then(|list| list.found.first()) {
        Some((first, version)) if *first == id => version.clone().ok(),
        _ => Some(Version(0)),
    }
}
