//! Whether the root has lost the logs that a permit rested on.
//!
//! A folder learns that a batch is on record only with its next one. So a root that lacks the record of the
//! last batch may just have missed it in a crash, or may have been put back to before the changes in it.
//! The present logs don't tell: a root that has gone on gives out the same views, lives and positions
//! again. But the set notes how far it had got whenever it went on by its folders' word alone, at a
//! [restart](crate::restarts) or an [epoch](crate::epoch). No permit from before then can reach further.

use std::time::Duration;

use baton_host::{planted, sleep};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Frontier;
use crate::client::Link;
use crate::epoch::{Epoch, Reach};
use crate::history::{Witness, Witnesses};
use crate::protocol::Report;
use crate::restarts::Restart;
use crate::seats::quorum;

const RETRY: Duration = Duration::from_millis(100);

pub struct Permit {
    /// A majority of the mirrors held this, in the runs that were `seen`.
    pub frontier: Frontier,
    pub seen: Witnesses,
}

impl Permit {
    /// Waits until enough of the mirrors at these addresses have answered.
    pub async fn is_lost(&self, link: &Link, addresses: impl Fn() -> Vec<String>) -> bool {
        let database = Some(link.known().database);
        loop {
            let (addresses, mut reports) = (addresses(), Vec::new());
            let mut answers =
                FuturesUnordered::from_iter(addresses.iter().map(|it| link.survey(it)));
            while let Some(answer) = answers.next().await {
                reports.extend(answer.ok().filter(|it| it.database == database));
                // Only one that votes is sure to have every note.
                if reports.iter().any(|it| it.votes)
                    && self.is_settled_by(&reports)
                    && !self.is_lost_to(&reports)
                {
                    return false;
                }
            }
            if reports.iter().filter(|it| it.votes).count() >= quorum(link.mirrors()) {
                return self.is_lost_to(&reports);
            }
            sleep(RETRY).await;
        }
    }

    /// Whether a further report could add nothing against the root.
    fn is_settled_by(&self, reports: &[Report]) -> bool {
        let kept = self.sights(reports).iter().filter(|it| it.is_kept()).count();
        kept > 1 || kept == 1 && self.later_restarts(reports).next().is_none()
    }

    fn is_lost_to(&self, reports: &[Report]) -> bool {
        // A note has no view's number, and only that stands for the logs of the dead in a frontier.
        let has_a_majority_gone_back =
            self.sights(reports).iter().filter(|it| !it.is_kept()).count() > 1;
        let is_later = |epoch: &&Epoch| {
            self.seen.iter().flatten().all(|it| it.incarnation < epoch.vacancy.incarnation)
        };
        let mut epochs = reports.iter().flat_map(|it| &it.epochs).filter(is_later);
        let mut restarts = self.later_restarts(reports);
        (restarts.any(|it| has_a_majority_gone_back || self.passes(&it.reach))
            || epochs.any(|it| self.passes(&it.reach)))
            && !planted!("slices-trust-a-lost-permit")
    }

    fn later_restarts<'a>(&'a self, reports: &'a [Report]) -> impl Iterator<Item = &'a Restart> {
        let (all, sights) = (reports.iter().flat_map(|it| &it.restarts.0), self.sights(reports));
        all.filter(move |it| !sights.is_empty() && !sights.iter().any(|sight| sight.is_since(it)))
    }

    fn passes(&self, reach: &Reach) -> bool {
        // Each view takes a decree.
        let decree = self.frontier.view.0.into();
        reach.is_passed_by(decree, &self.frontier.logs.iter().copied().collect())
    }

    /// A mirror that has been rebuilt since proves nothing, and is left out.
    fn sights<'a>(&'a self, reports: &'a [Report]) -> Vec<Sight<'a>> {
        let sight = |now: &'a Report| Some(Sight { then: self.seen[now.seat?].as_ref()?, now });
        let counts = |it: &Sight| it.is_kept() || it.then.incarnation >= it.now.rebuilt_in;
        reports.iter().filter_map(sight).filter(counts).collect()
    }
}

/// A mirror, as it was seen at the permit and as it is.
struct Sight<'a> {
    then: &'a Witness,
    now: &'a Report,
}

impl Sight<'_> {
    fn is_kept(&self) -> bool {
        self.now.history.contains(self.then, self.now.witness.progress)
    }

    /// Whether it may have been seen after the restart. One that took no part in that got its folder later.
    fn is_since(&self, restart: &Restart) -> bool {
        let runs = &self.now.history.runs;
        let restarted = runs.iter().position(|run| restart.runs.contains(run));
        restarted.is_none_or(|first| runs[first..].contains(&self.then.run))
    }
}
