//! Tells a database from the copies of its folders, which have its ID.
//!
//! A copy shares the original's past up to the instant at which it was taken, and then goes on in
//! runs of its own ([`crate::history`]). So only one of them has passed any later point.

use std::time::{Duration, SystemTime};

use baton_host::{sleep, timeout};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::pedigree::Ancestry;
use super::{ConnectError, Storage};
use crate::history::Witnesses;
use crate::protocol::{LEASE, Report};
use crate::seats::quorum;

pub(super) const RETRY: Duration = Duration::from_millis(200);
/// A member that storage has not heard for so long may be running elsewhere.
const SILENCE: Duration = Duration::from_secs(2);

/// A point in the history of one database's folders. It is meant to be stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Milestone {
    database: u64,
    witnesses: Witnesses,
    /// Where the server was reached, if it was a lone one.
    address: Option<String>,
    /// When its folder was made, if it was a lone one that could say.
    #[serde(default)]
    pub made_at: Option<SystemTime>,
    /// The members' tokens.
    #[serde(default)]
    members: Vec<u64>,
}

impl Milestone {
    /// Whether that folder has passed this point. One that has been rebuilt since may not know.
    pub(super) fn verdict_of(&self, folder: &Ancestry) -> Option<bool> {
        if folder.database != Some(self.database) {
            let origin = folder.origin.as_ref().filter(|it| it.database == self.database);
            return Some(origin.zip(self.witnesses[0]).is_some_and(|(it, seen)| it.covers(&seen)));
        }
        let seen = self.witnesses[folder.seat?]?;
        let is_past = folder.history.contains(&seen, folder.progress);
        (is_past || seen.incarnation >= folder.rebuilt_in).then_some(is_past)
    }

    /// Whether no server has started between the two.
    pub fn has_the_runs_of(&self, other: &Self) -> bool {
        let runs = |it: &Self| it.witnesses.map(|seen| seen.map(|it| it.run));
        runs(self) == runs(other)
    }
}

impl Storage {
    /// A point that covers all that storage has told this client.
    pub fn milestone(&self) -> Milestone {
        let members = self.roster().view.members.iter().map(|it| it.token).collect();
        let (witnesses, known) = (self.link.witnesses(), self.link.known());
        let address = known.mirrors[0].reached_at.clone().filter(|_| known.seats.len() == 1);
        let made_at = known.made_at.filter(|_| known.seats.len() == 1);
        Milestone { database: known.database, witnesses, address, made_at, members }
    }

    /// Whether `milestone` is known to lie in this database's past, by most of the folders that can tell.
    pub async fn has_passed(&self, milestone: &Milestone) -> Result<bool, ConnectError> {
        let mirrors = self.link.mirrors();
        let mut reports = FuturesUnordered::from_iter((0..mirrors).map(|it| self.report_of(it)));
        let (mut heard, mut balance) = (0, 0);
        while (heard < quorum(mirrors) || balance == 0)
            && let Some(report) = reports.next().await
        {
            heard += 1;
            let verdict = milestone.verdict_of(&Ancestry::of(report?.1));
            balance += verdict.map_or(0, |is_past| if is_past { 1 } else { -1 });
        }
        Ok(balance > 0 || balance == 0 && self.hears_a_member_of(milestone).await)
    }

    /// A life never goes over to a copy, or to older folders.
    pub async fn hears_a_member_of(&self, milestone: &Milestone) -> bool {
        // A mirror counts a silence only from its own start.
        sleep(SILENCE).await;
        let (contacts, view) = (self.contacts().await, self.roster().view);
        let heard = contacts.iter().filter(|it| !it.closed && it.silent_for < SILENCE);
        heard.filter_map(|it| view.member(it.life)).any(|it| milestone.members.contains(&it.token))
    }

    /// Whether this is the server at which `milestone` was seen. One that has started elsewhere since may
    /// have been moved or copied. Nothing can tell which, since a move is a copy whose original stays down.
    pub async fn is_still_at(&self, milestone: &Milestone) -> Result<bool, ConnectError> {
        let Some(address) = &milestone.address else { return Ok(true) };
        // Ours is asked first, so that its run is known there even after a restart.
        let ours = match self.link.mirrors() {
            1 => Some(self.report_of(0).await?.1.witness),
            _ => None,
        };
        let is_ours = |it: &Report| match ours {
            Some(ours) => it.history.has_run(&ours),
            None => it.database == Some(self.link.known().database),
        };
        Ok(ours.zip(milestone.witnesses[0]).is_some_and(|(now, then)| now.run == then.run)
            || match self.link.survey(address).await {
                Ok(report) => is_ours(&report),
                Err(_) if ours.is_some() => self.milestone().address == milestone.address,
                Err(_) => self.link.known().seats.iter().any(|seat| seat.address == *address),
            })
    }

    /// Where the seat's holder is, and what it says of itself, once it votes.
    pub(super) async fn report_of(&self, seat: usize) -> Result<(String, Report), ConnectError> {
        let ask = async {
            loop {
                for address in self.link.addresses(seat) {
                    let seen = self.milestone();
                    if let Ok(report) = self.link.survey(&address).await
                        && report.seat == Some(seat)
                        && report.votes
                        && seen.verdict_of(&Ancestry::of(report.clone())) != Some(false)
                    {
                        return (address, report);
                    }
                }
                sleep(RETRY).await;
            }
        };
        timeout(LEASE, ask).await.map_err(|_| ConnectError::TimedOut)
    }
}
