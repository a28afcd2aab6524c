//! The operator's way to have two waiting mirrors go on without the third ([`crate::epoch`]).

use futures::future::{join_all, try_join_all};

use super::Storage;
use super::link::{ConnectError, Link};
use crate::MirrorState;
use crate::epoch::{Epoch, HOLE, UNMET};
use crate::seats::MAX_MIRRORS;

#[derive(Debug, thiserror::Error)]
pub enum AbandonError {
    #[error("{0} is not one of three mirrors; `baton status` lists their addresses")]
    NotAMirror(String),
    #[error(
        "the mirror at {0} is not running with a complete folder, and two are needed; start it, or \
         go on from one folder with `baton storage --sole-survivor`"
    )]
    TooFew(String),
    #[error("the other two mirrors are not waiting for {0}, so nothing was changed")]
    NotAwaited(String),
    #[error("{HOLE}")]
    Hole,
    #[error("{UNMET}")]
    Unmet,
    #[error("a mirror did not confirm it, so run the command again: {0}")]
    Unconfirmed(#[from] ConnectError),
}

impl Storage {
    /// Gives up whatever only the mirror at `address` holds. With `trusts_folders`, the operator says
    /// that neither of the other two was rolled back.
    pub async fn abandon(&self, address: &str, trusts_folders: bool) -> Result<(), AbandonError> {
        let (link, named) = (&self.link, || address.to_owned());
        let announced = self.whereabouts();
        let database = link.known().database;
        let without = (0..announced.len())
            .find(|&seat| announced[seat] == address || self.address(seat) == address)
            .filter(|_| announced.len() == MAX_MIRRORS)
            .ok_or_else(|| AbandonError::NotAMirror(named()))?;
        let survey = async |seat| {
            let address = self.address(seat);
            match link.survey(&address).await {
                Ok(report)
                    if report.is_whole
                        && (report.database, report.seat) == (Some(database), Some(seat)) =>
                {
                    Ok((address, report))
                }
                _ => Err(AbandonError::TooFew(address)),
            }
        };
        let others = (0..MAX_MIRRORS).filter(|&seat| seat != without);
        let (addresses, reports): (Vec<_>, Vec<_>) =
            try_join_all(others.map(survey)).await?.into_iter().unzip();
        if reports.iter().all(|report| report.state != MirrorState::Unproven) {
            return Err(AbandonError::NotAwaited(named()));
        }
        let reports = Vec::from_iter(&reports);
        if Epoch::has_hole(&reports) && !trusts_folders {
            return Err(AbandonError::Hole);
        } else if Epoch::may_trail_block_servers(&reports) && !trusts_folders {
            return Err(AbandonError::Unmet);
        }
        Ok(link.begin(&Epoch::new(without, &reports), &addresses).await?)
    }
}

impl Link {
    /// Has the servers at `addresses` enter `epoch`. Any that misses it learns of it from another.
    pub async fn begin(&self, epoch: &Epoch, addresses: &[String]) -> Result<(), ConnectError> {
        let answers = join_all(addresses.iter().map(|address| self.announce(address, epoch))).await;
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }
}
