//! A life's operations on blocks, each on the root or on the block's team.

use std::ops::Range;
use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, HashMap, Page, Version};
use futures::future::{join_all, try_join_all};

use super::Session;
use crate::Error;
use crate::client::chart::{Destination, KnownTeam};
use crate::client::reading::{self, Found};
use crate::client::round::{Fan, Round};
use crate::client::routing::Router;
use crate::protocol::{Answer, MAX_VERSIONS, Request};

/// A server that takes longer than this to look at a block, or to come back and reserve room, is absent.
const ABSENCE: Duration = Duration::from_secs(1);

impl Session {
    pub(super) fn reads(&self) -> &Router {
        self.0.reads_of(baton_host::worker())
    }

    /// The root has a connection that neither reads nor writes of blocks hold up.
    fn quietest<'a>(&'a self, fan: &'a Fan) -> &'a Fan {
        fan.team().map_or(&self.0.recovery, |_| fan)
    }

    /// The stored block, or a blank one at version 0 if it was never written.
    pub async fn read_newest(&self, id: BlockId) -> Result<Found, Error> {
        self.reads().on(id, async |fan| reading::newest(fan, id, self.0.block_size).await).await
    }

    /// The same for a block whose last write this process has heard of, itself or through other members.
    /// That usually takes only one server.
    pub async fn read_current(&self, id: BlockId) -> Result<Page, Error> {
        self.reads().on(id, async |fan| reading::current(fan, id, self.0.block_size).await).await
    }

    /// Like [`Self::read_newest`], but the page is durable. That may take a write, so it keeps off the
    /// connections for reads, which a server's full queue would otherwise hold up.
    pub async fn read_block(&self, id: BlockId) -> Result<Page, Error> {
        if self.0.writes.fan(id).team().is_none() {
            return reading::durable(&self.0.writes.root, id, self.0.block_size).await;
        }
        let Found { page, durable } = self.read_newest(id).await?;
        if durable < page.version {
            self.write_blocks(vec![page.clone()]).await?;
        }
        Ok(page)
    }

    /// The lowest version that a server has recorded of a block, if none of them has a sound copy that
    /// may be read. That takes an answer from each, since an absent one may have it.
    pub async fn lost_version(&self, id: BlockId) -> Option<Version> {
        self.reads()
            .on(id, async |fan| Ok(lost_version(self.quietest(fan), id).await))
            .await
            .ok()?
    }

    /// Where a block is written now, and among how many destinations.
    pub fn destination(&self, id: BlockId) -> (Destination, usize) {
        let Some(layout) = self.0.link.chart.layout() else { return (Destination::default(), 1) };
        let team = layout.team_of(id).map(|team| layout.teams[team].destination);
        (team.unwrap_or_default(), 1 + layout.teams.len())
    }

    pub fn block_servers(&self) -> usize {
        self.0.link.chart.servers()
    }

    /// Whether the block has a team, and too few of that are connected to make a majority.
    pub fn is_out_of_reach(&self, id: BlockId) -> bool {
        let fan = self.0.writes.fan(id);
        fan.team().is_some() && fan.is_out_of_reach()
    }

    /// Makes sure of room for blocks that have never been stored. Urgent ones may get it on a full disk.
    pub async fn reserve(&self, blocks: Range<BlockId>, is_urgent: bool) -> Result<(), Error> {
        let parts = self.0.link.chart.by_extent(blocks);
        let reserve = async |fan: &Fan, part: &[Range<BlockId>]| {
            reserve(self.quietest(fan), Request::Reserve { blocks: part[0].clone(), is_urgent })
                .await
        };
        self.reads().on_each(&parts, |part| part.start, 1, reserve).await.map(drop)
    }

    /// The version that storage durably holds of each block.
    pub async fn stored_versions(&self, ids: Vec<BlockId>) -> Result<Vec<Version>, Error> {
        let ask = async |fan: &Fan, part: &[BlockId]| {
            let question = Request::StoredVersions(part.to_vec());
            let round = self.on_all_awaited(fan, question).await?;
            let lists = round.answers().map(|(_, answer)| match answer {
                Answer::Versions(versions) => versions.as_slice(),
                other => other.mismatched(),
            });
            let lists: Vec<_> = lists.collect();
            if lists.iter().all(|list| *list == lists[0] && list.len() == part.len()) {
                return Ok(part.iter().copied().zip(lists[0].iter().copied()).collect());
            }
            let version = async |(index, &id): (usize, &BlockId)| match lists[0][index] {
                version if lists.iter().all(|list| list[index] == version) => Ok((id, version)),
                _ => self.read_block(id).await.map(|page| (id, page.version)),
            };
            try_join_all(part.iter().enumerate().map(version)).await
        };
        let found = self.0.writes.on_each(&ids, |&id| id, MAX_VERSIONS, ask).await?;
        let found = HashMap::from_iter(found.into_iter().flatten());
        Ok(ids.iter().map(|id| found[id]).collect())
    }
}

async fn lost_version(fan: &Fan, id: BlockId) -> Option<Version> {
    if fan.team().is_some_and(|team| team.voters.len() < team.seats) {
        // A seat is moving, and the server that it leaves may have a sound copy.
        return None;
    }
    let look = async |seat| {
        let versions = fan.ask(seat, Request::StoredVersions(vec![id])).await.ok()?;
        let Answer::Versions(versions) = versions else { versions.mismatched() };
        match fan.ask(seat, Request::ReadBlock(id)).await {
            Ok(Answer::Block(page)) => Some((page.version, true)),
            Ok(Answer::Blank) => Some((Version(0), true)),
            Err(Error::DamagedBlock(_)) => Some((versions[0], false)),
            _ => None,
        }
    };
    let copies = timeout(ABSENCE, join_all((0..fan.voters()).map(look))).await.ok()?;
    let mut copies: Vec<_> = copies.into_iter().collect::<Option<_>>()?;
    copies.sort();
    let least = copies[crate::seats::quorum(copies.len()) - 1].0;
    copies.iter().all(|&(version, is_sound)| !is_sound || version < least).then(|| copies[0].0)
}

async fn reserve(fan: &Fan, request: Request) -> Result<(), Error> {
    // A node makes one reservation at a time, so those who queued behind the last have waited too.
    if fan.team().is_some_and(KnownTeam::has_just_hung) {
        return Err(Error::Outage);
    }
    let mut round = fan.ask_all(request);
    if !baton_host::planted!("reservations-outwait-their-users") {
        round.patience = reading::PATIENCE;
    }
    loop {
        let has_majority = |it: &mut Round| (it.answers().count() >= it.quorum()).then_some(());
        if let Ok(result) = timeout(ABSENCE, round.until(has_majority)).await {
            fan.team().filter(|_| round.patience.is_zero()).inspect(|team| team.note_hang());
            return result;
        }
        // One server has no room, and the one that could make up for it is away.
        if let Some(error) = round.failure(1).filter(|_| fan.connected() < fan.voters()) {
            return Err(error);
        }
    }
}
