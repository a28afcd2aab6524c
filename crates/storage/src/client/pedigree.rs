//! Says which of two copies of a database's folders is the original, as far as anything can.
//!
//! A snapshot of a running server ends that run sooner than the original does. Files that are copied lie
//! in younger folders. Only a snapshot of a stopped server differs from it in nothing.

use std::cmp::Ordering;
use std::time::{Duration, SystemTime};

use baton_host::{sleep, timeout};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::milestone::RETRY;
use super::{ConnectError, Milestone, Storage};
use crate::history::{History, Progress};
use crate::origin::Origin;
use crate::protocol::{LEASE, Report};
use crate::seats::{Incarnation, quorum};

/// How long the last mirror is awaited, once a majority has answered.
const GRACE: Duration = Duration::from_secs(1);

/// What a majority of the root's folders said of their past. It is meant to be stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pedigree(Vec<Ancestry>);

/// One folder's past.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ancestry {
    pub database: Option<u64>,
    pub origin: Option<Origin>,
    pub seat: Option<usize>,
    pub history: History,
    pub progress: Progress,
    pub rebuilt_in: Incarnation,
    made_at: Option<SystemTime>,
}

impl Ancestry {
    pub fn of(Report { database, origin, seat, history, witness, rebuilt_in, .. }: Report) -> Self {
        let progress = witness.progress;
        Self { database, origin, seat, history, progress, rebuilt_in, made_at: None }
    }
}

impl Pedigree {
    /// When each folder was made or copied, if it could say.
    pub fn times_made(&self) -> impl Iterator<Item = SystemTime> {
        self.0.iter().filter_map(|folder| folder.made_at)
    }

    pub fn has_passed(&self, milestone: &Milestone) -> bool {
        self.0.iter().filter_map(|folder| milestone.verdict_of(folder)).min() == Some(true)
    }

    /// `Greater` if these folders went further in the last runs that they share with `other`, if they share any.
    pub fn outlasted(&self, other: &Self) -> Option<Ordering> {
        let pairs = self.0.iter().flat_map(|ours| other.0.iter().map(move |theirs| (ours, theirs)));
        let by_runs = pairs.filter_map(|(ours, theirs)| ours.history.outlasted(&theirs.history));
        by_runs.map(|it| it as i32).reduce(|a, b| a + b).map(|balance| balance.cmp(&0))
    }

    /// `Greater` if `other` seems to be a copy of these folders. None if they have no run in common.
    pub fn seniority_over(&self, other: &Self) -> Option<Ordering> {
        let by_age = self.times_made().min().zip(other.times_made().min());
        let by_age = by_age.map_or(Ordering::Equal, |(ours, theirs)| theirs.cmp(&ours));
        Some(self.outlasted(other)?.then(by_age))
    }
}

impl Storage {
    /// Later milestones of a lone server say when its folder was made, too.
    pub async fn pedigree(&self) -> Result<Pedigree, ConnectError> {
        let ask = async |seat| loop {
            if let Ok((address, report)) = self.report_of(seat).await
                && let Ok(made_at) = self.link.ask_when_made(&address).await
            {
                return Ancestry { made_at, ..Ancestry::of(report) };
            }
            sleep(RETRY).await;
        };
        let mirrors = self.link.mirrors();
        let mut answers = FuturesUnordered::from_iter((0..mirrors).map(&ask));
        let majority = timeout(LEASE, answers.by_ref().take(quorum(mirrors)).collect()).await;
        let mut folders: Vec<_> = majority.map_err(|_| ConnectError::TimedOut)?;
        folders.extend(timeout(GRACE, answers.next()).await.ok().flatten());
        self.link.known().made_at = folders[0].made_at.filter(|_| mirrors == 1);
        Ok(Pedigree(folders))
    }
}
