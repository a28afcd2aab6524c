//! Keeping a folder that is being filled within the history of the others.
//!
//! A folder that has passed a note which it doesn't know is taken for a later snapshot
//! ([`crate::restarts`]). The others make their notes without a mirror that has no seat yet, or whose
//! seat was given up. So such a mirror must never be ahead of what they have:
//!
//! - It copies only from mirrors that it has found voting, since those have made their notes. It saves
//!   the notes first, and stops copying if one of those mirrors takes its seat anew.
//! - Before it has its own seat given up, it hands over the appends that only it has.

use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::Lsn;

use super::survey::Survey;
use crate::Error;
use crate::epoch::Reach;
use crate::history::Run;
use crate::protocol::{MAX_LOG_READ, Report, Request};
use crate::seats::Incarnation;
use crate::server::service::Service;

impl Service {
    /// Decides which mirrors this one may connect to, if it is to have `seat`. False if it must wait
    /// for one of them to vote.
    pub(super) async fn choose_sources(
        self: &Arc<Self>,
        seat: Option<usize>,
        survey: &Survey,
    ) -> bool {
        let is_needed = |seat| seat < self.link.mirrors() && !self.is_vacated(seat);
        if self.is_whole() || seat.is_some_and(is_needed) || planted!("new-mirrors-miss-a-restart")
        {
            self.link.known().sources = None;
            return true;
        }
        self.link.known().sources.get_or_insert_default();
        let others = (0..self.link.mirrors()).filter(|&other| Some(other) != seat);
        let voter = |other| voters(survey).find(|(seat, _)| *seat == Some(other));
        let Some(found) = others.map(|other| Some(voter(other)?.1)).collect() else { return false };
        let found = Some(found);
        if self.link.known().sources != found {
            self.save_apart().await;
            self.link.known().sources = found;
        }
        true
    }

    /// Whether the mirrors that it was told to copy from still vote as they did.
    pub(super) fn has_sources(&self, survey: &Survey) -> bool {
        let sources = &self.link.known().sources;
        sources.iter().flatten().all(|source| voters(survey).any(|(_, it)| it == *source))
    }

    /// Sends the mirrors that gave `reports` the appends beyond their `reach`. This one confirmed
    /// those while it was being filled, and its blocks may build on them.
    pub(super) async fn hand_over(&self, reach: &Reach, reports: &[&Report]) -> Result<(), Error> {
        let decree = self.decree();
        if decree.number > reach.decree {
            // One of them has accepted every decree, unless its disk was rolled back.
            return Ok(());
        }
        rare!("storage-half-filled-mirror-hands-over");
        for seat in reports.iter().filter_map(|report| report.seat) {
            // They may have yet to learn of a life that has appended here.
            self.agreement.ask(seat, Request::Learn(decree.clone())).await?;
            for (life, lacking) in reach.lacking(&self.log_ends()) {
                for start in (lacking.start.0..lacking.end.0).step_by(MAX_LOG_READ as usize) {
                    let part = Lsn(start)..lacking.end.min(Lsn(start + MAX_LOG_READ));
                    let (at, appends) = self.logs.read(life, part).await?;
                    self.agreement.ask(seat, Request::HandOver(life, at, appends)).await?;
                }
            }
        }
        Ok(())
    }
}

fn voters(survey: &Survey) -> impl Iterator<Item = (Option<usize>, (Run, Incarnation))> {
    let voters = survey.iter().map(|(_, report)| report).filter(|report| report.votes);
    voters.map(|it| (it.seat, (it.witness.run, it.witness.incarnation)))
}
