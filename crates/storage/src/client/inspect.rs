//! What an operator asks of each mirror by itself: its state, and a check of its disk.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use baton_model::BlockId;
use futures::future::{Either, join_all, select};

use super::Storage;
use crate::protocol::{Answer, Request};
use crate::{Error, Mirror, MirrorState, Verification};

/// A mirror that says nothing for this long counts as unreachable.
const PATIENCE: Duration = Duration::from_secs(1);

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

    async fn describe(&self, address: String) -> Mirror {
        let report = baton_host::timeout(PATIENCE, self.link.survey(&address)).await;
        let (report, ours) = (report.ok().and_then(Result::ok), self.link.known().database);
        let report = report.filter(|report| report.database.is_none_or(|theirs| theirs == ours));
        Mirror {
            address,
            state: report.as_ref().map_or(MirrorState::Unreachable, |report| report.state),
            uptime: report.as_ref().map(|report| report.uptime),
            levels: report.as_ref().map(|report| report.levels),
            disk_use: report.map(|report| report.disk_use),
        }
    }

    /// Has each mirror read every stored block and log back from its disk, and check it.
    pub async fn verify(&self) -> Result<Verification, Error> {
        self.verify_telling(|_| {}).await
    }

    /// The same, and tells `progress` what percentage of its blocks the slowest mirror has read.
    pub async fn verify_telling(&self, progress: impl Fn(u8)) -> Result<Verification, Error> {
        let percents = vec![Cell::new(None); self.link.mirrors()];
        let tell = |seat: usize, percent| {
            percents[seat].set(Some(percent));
            progress(percents.iter().filter_map(Cell::get).min().unwrap_or(percent));
        };
        let is_alone = self.link.mirrors() == 1;
        let verify = async |seat| match select(
            pin!(self.verify_mirror(seat, &tell)),
            pin!(self.until_lost(seat)),
        )
        .await
        {
            Either::Left((found, _)) => Some(found),
            Either::Right((_, verifying)) if is_alone => Some(verifying.await),
            Either::Right(_) => None,
        };
        let mut all = Verification::default();
        let results = join_all((0..percents.len()).map(verify)).await;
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
            all.damaged.extend(found.damaged);
            all.problems.extend(found.problems.iter().map(|problem| format!("{place}{problem}")));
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

    async fn verify_mirror(
        &self,
        seat: usize,
        tell: &impl Fn(usize, u8),
    ) -> Result<Verification, Error> {
        let (mut found, mut request) = (Verification::default(), Request::VerifyLogs);
        loop {
            request = match self.fan.ask(seat, request).await? {
                Answer::LogDamage(damage) => {
                    found.problems.extend(damage);
                    Request::ScanBlocks(BlockId(0))
                }
                Answer::Scanned(Some(scan)) => {
                    tell(seat, scan.percent);
                    found.blocks += scan.found.len() as u64;
                    for (block, version) in scan.found {
                        if let Err(error) = version {
                            found.problems.push(error.to_string());
                            found.damaged.insert(block);
                        }
                    }
                    Request::ScanBlocks(scan.next)
                }
                Answer::Scanned(None) => return Ok(found),
                other => other.mismatched(),
            };
        }
    }

    async fn until_lost(&self, seat: usize) {
        loop {
            baton_host::sleep(PATIENCE).await;
            if !self.fan.lanes()[seat].is_connected() {
                return;
            }
        }
    }
}
