//! What an operator asks of each server by itself: its state, and a check of its disk.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use baton_model::BlockId;
use futures::future::{Either, join_all, select, try_join, try_join_all};

use super::{Servers, Storage};
use crate::map::{Map, ServerId};
use crate::protocol::{Answer, Purpose, Request};
use crate::seats::MAX_MIRRORS;
use crate::{Error, Mirror, MirrorState, Verification};

/// A mirror that says nothing for this long counts as unreachable.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// A server that takes this long to read one step's blocks is left unchecked.
const SLOWEST_STEP: Duration = Duration::from_secs(30);
/// The same where it has the only copy. Its disk may be retrying bad sectors, which must be listed.
const SLOWEST_SOLE_STEP: Duration = Duration::from_secs(600);
/// How often a server that is checking its logs must show that its disk still answers.
const PROBE_PERIOD: Duration = Duration::from_secs(5);

impl Storage {
    /// Each mirror's own account of itself. A set that is growing is followed by those of the given
    /// addresses that have no seat yet.
    pub async fn mirrors(&self) -> Vec<Mirror> {
        let (seated, seeds) = (self.link.mirrors(), &self.link.seeds);
        let mut addresses: Vec<_> = (0..seated).map(|seat| self.address(seat)).collect();
        let newcomers =
            seeds.iter().filter(|seed| seated < seeds.len() && !addresses.contains(seed));
        addresses.extend(newcomers.cloned().collect::<Vec<_>>());
        join_all(addresses.into_iter().map(|address| self.describe(address))).await
    }

    /// The same, with the room on their disks.
    pub async fn mirrors_with_room(&self) -> Vec<Mirror> {
        let measure = async |mirror: Mirror| {
            if mirror.state == MirrorState::Unreachable {
                return mirror;
            }
            let room =
                baton_host::timeout(PATIENCE / 2, self.link.ask_for_room(&mirror.address)).await;
            Mirror { room: room.ok().and_then(Result::ok).flatten(), ..mirror }
        };
        join_all(self.mirrors().await.into_iter().map(measure)).await
    }

    async fn describe(&self, address: String) -> Mirror {
        let report = baton_host::timeout(PATIENCE, self.link.survey(&address)).await;
        let (report, ours) = (report.ok().and_then(Result::ok), self.link.known().database);
        let report = report.filter(|report| report.database.is_none_or(|theirs| theirs == ours));
        Mirror {
            address,
            state: report.as_ref().map_or(MirrorState::Unreachable, |report| report.state),
            uptime: report.as_ref().map(|report| report.uptime),
            levels: report.as_ref().map(|report| report.levels),
            room: None,
            disk_use: report.map(|report| report.disk_use),
        }
    }

    /// Has each server read every stored block and log back from its disk, and check it.
    pub async fn verify(&self) -> Result<Verification, Error> {
        self.verify_telling(|_| {}).await
    }

    /// The same, and tells `progress` what percentage of its blocks the slowest server has read.
    pub async fn verify_telling(&self, progress: impl Fn(u8)) -> Result<Verification, Error> {
        let map = self.map();
        let count = MAX_MIRRORS + map.as_ref().map_or(0, |map| map.servers.len());
        let percents = vec![Cell::new(None); count];
        let tell = |place: usize, percent| {
            percents[place].set(percent);
            progress(percents.iter().filter_map(Cell::get).min().unwrap_or(100));
        };
        let Some(map) = map else { return self.verify_root(&tell).await };
        let (mut all, spread) =
            try_join(self.verify_root(&tell), self.verify_block_servers(&map, &tell)).await?;
        all.blocks += spread.blocks;
        all.absorb(spread, "");
        Ok(all)
    }

    async fn verify_block_servers(
        &self,
        map: &Map,
        tell: &impl Fn(usize, Option<u8>),
    ) -> Result<Verification, Error> {
        let servers = &Servers::new(None, &self.link, Purpose::Backup);
        let verify = async |id: ServerId| {
            let tell = |percent| tell(MAX_MIRRORS + usize::from(id.0), percent);
            let ask = async |request| servers.ask(id, request).await;
            let scanning = scan(Request::ScanBlocks(BlockId(0)), map.copies == 1, ask, tell);
            match select(pin!(scanning), pin!(until_lost(|| servers.is_connected(id)))).await {
                Either::Left((found, _)) => found.map(Some),
                Either::Right(_) => Ok(None).inspect(|_| tell(None)),
            }
        };
        let mut all = Verification::default();
        for (id, found) in map.present().zip(try_join_all(map.present().map(verify)).await?) {
            let address = &map.server(id).address;
            all.blocks += found.as_ref().map_or(0, |found| found.blocks);
            match found {
                Some(found) => all.absorb(found, &format!("block server {address}: ")),
                None => all.unreachable.push(address.clone()),
            }
        }
        Ok(Verification { blocks: all.blocks.div_ceil(map.copies as u64), ..all })
    }

    async fn verify_root(&self, tell: &impl Fn(usize, Option<u8>)) -> Result<Verification, Error> {
        let is_alone = self.link.mirrors() == 1;
        let verify = async |seat: usize| match select(
            pin!(scan(
                Request::VerifyLogs,
                is_alone,
                async |it| self.fan.ask(seat, it).await,
                |it| tell(seat, it)
            )),
            pin!(until_lost(|| self.fan.lanes()[seat].is_connected())),
        )
        .await
        {
            Either::Left((found, _)) => Some(found),
            Either::Right((_, verifying)) if is_alone => Some(verifying.await),
            Either::Right(_) => None,
        };
        let mut all = Verification::default();
        let results = join_all((0..self.link.mirrors()).map(verify)).await;
        for (seat, result) in results.into_iter().enumerate() {
            let address = self.address(seat);
            let Some(found) = result.transpose()? else {
                if self.describe(address.clone()).await.state == MirrorState::Forked {
                    let cause = "it holds writes that the others went on without, and stays out";
                    all.problems.push(format!("mirror {address}: {cause}"));
                } else {
                    all.unreachable.push(address);
                }
                continue;
            };
            let place = if is_alone { String::new() } else { format!("mirror {address}: ") };
            all.blocks = all.blocks.max(found.blocks);
            all.absorb(found, &place);
        }
        if self.link.mirrors() == 2 {
            all.unreachable.extend(self.absent_newcomer().await);
        }
        Ok(all)
    }

    /// The third mirror of a set that is growing, unless it answers or soon takes its seat.
    async fn absent_newcomer(&self) -> Option<String> {
        baton_host::sleep(PATIENCE).await;
        match self.mirrors().await.into_iter().nth(2) {
            Some(third) => (third.state == MirrorState::Unreachable).then_some(third.address),
            None => Some("the set's third address".to_owned()),
        }
    }

    pub(super) fn address(&self, seat: usize) -> String {
        self.link.addresses(seat).into_iter().next().unwrap_or_default()
    }
}

impl Verification {
    /// Takes on what is wrong at `place`.
    fn absorb(&mut self, found: Self, place: &str) {
        self.damaged.extend(found.damaged);
        self.unreachable.extend(found.unreachable);
        self.problems.extend(found.problems.iter().map(|problem| format!("{place}{problem}")));
    }
}

/// Checks one server, beginning with `request`. `tell` gets the percentage, and none at the end.
async fn scan(
    mut request: Request,
    has_only_copy: bool,
    ask: impl AsyncFn(Request) -> Result<Answer, Error>,
    tell: impl Fn(Option<u8>),
) -> Result<Verification, Error> {
    let patience = if has_only_copy { SLOWEST_SOLE_STEP } else { SLOWEST_STEP };
    let mut found = Verification::default();
    loop {
        let Some(answer) = unless_hung(request, patience, &ask).await else {
            let seconds = patience.as_secs();
            found.problems.push(format!("a read of its disk has had no answer for {seconds} s, so the rest of it is unchecked"));
            tell(None);
            return Ok(found);
        };
        request = match answer? {
            Answer::LogDamage(damage) => {
                found.problems.extend(damage);
                Request::ScanBlocks(BlockId(0))
            }
            Answer::Scanned(Some(scan)) => {
                tell(Some(scan.percent));
                found.blocks += scan.found.len() as u64;
                for (block, version) in scan.found {
                    if let Err(error) = version {
                        found.problems.push(error.to_string());
                        found.damaged.insert(block);
                    }
                }
                Request::ScanBlocks(scan.next)
            }
            Answer::Scanned(None) => {
                tell(None);
                return Ok(found);
            }
            other => other.mismatched(),
        };
    }
}

/// The logs are checked in one step of any length. So for them, the limit is on reads of blocks beside it.
async fn unless_hung(
    request: Request,
    patience: Duration,
    ask: &impl AsyncFn(Request) -> Result<Answer, Error>,
) -> Option<Result<Answer, Error>> {
    let step = async |request| baton_host::timeout(patience, ask(request)).await.ok();
    if !matches!(request, Request::VerifyLogs) {
        return step(request).await;
    }
    let until_hung = async {
        baton_host::sleep(PROBE_PERIOD).await;
        while step(Request::ScanBlocks(BlockId(0))).await.is_some() {
            baton_host::sleep(PROBE_PERIOD).await;
        }
    };
    match select(pin!(ask(request)), pin!(until_hung)).await {
        Either::Left((answer, _)) => Some(answer),
        Either::Right(_) => None,
    }
}

async fn until_lost(is_connected: impl Fn() -> bool) {
    loop {
        baton_host::sleep(PATIENCE).await;
        if !is_connected() {
            return;
        }
    }
}
