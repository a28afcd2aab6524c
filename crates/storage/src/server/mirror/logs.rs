//! Copying from another mirror the decree, the trims and the appends that this one has missed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_model::{LifeId, Lsn};

use super::PERIOD;
use crate::Error;
use crate::client::Fan;
use crate::protocol::{Answer, MAX_LOG_READ, Request, Summary};
use crate::server::service::Service;

/// The period while a node's appends wait behind a gap.
const URGENT: Duration = Duration::from_millis(5);

impl Service {
    pub(super) async fn follow_logs(self: Arc<Self>, fan: Fan, seat: usize) {
        loop {
            self.until_another_holds(seat).await;
            let (pass, view) = (self.mirroring.logs.begin(), self.decree().view.number);
            // One other mirror has all that this one missed, but only if neither folder is older.
            let was_proven = self.is_proven();
            match self.copy_logs(&fan, seat).await {
                Ok(Summary { is_proven, copied, .. }) => {
                    let is_complete = was_proven && is_proven;
                    self.logs_copied(if is_complete { view.max(copied) } else { copied }).await;
                    self.mirroring.logs.end(seat, pass);
                }
                Err(_) => baton_host::sleep(PERIOD / 5).await,
            }
        }
    }

    pub(super) async fn summary(&self, fan: &Fan, seat: usize) -> Result<Box<Summary>, Error> {
        let answer = fan.ask(seat, Request::Summarize(self.decree().number)).await;
        self.mirroring.refusing[seat].store(matches!(answer, Err(Error::Behind)), SeqCst);
        match answer? {
            Answer::Summary(summary) => Ok(summary),
            other => other.mismatched(),
        }
    }

    async fn copy_logs(self: &Arc<Self>, fan: &Fan, seat: usize) -> Result<Summary, Error> {
        let summary = self.summary(fan, seat).await?;
        self.hear_of(&summary.seats).await;
        if let Some(decree) = &summary.decree {
            self.vote(|votes| votes.learn(decree));
        }
        let period = if self.logs.has_gap() { URGENT } else { PERIOD };
        self.mirroring.logs.dawdle(seat, period).await;

        let copy = |(&life, extent)| self.copy_log(fan, seat, life, extent);
        let trimmed = futures::future::try_join_all(summary.logs.iter().map(copy)).await?;
        if trimmed.contains(&true) {
            self.save_apart().await;
        }
        Ok(*summary)
    }

    /// Says whether it has trimmed the log.
    async fn copy_log(
        self: &Arc<Self>,
        fan: &Fan,
        seat: usize,
        life: LifeId,
        extent: &Range<Lsn>,
    ) -> Result<bool, Error> {
        if self.logs.accepted(life).is_none() && !self.decree().view.has_retired(life) {
            // A log is made when the view that admits its life is saved.
            self.save_apart().await;
        }
        while let Some(from) = self.logs.accepted(life).filter(|&from| from < extent.end) {
            baton_host::rare!("storage-copies-appends");
            let part = from..extent.end.min(Lsn(from.0 + MAX_LOG_READ));
            match fan.ask(seat, Request::ReadLog(life, part)).await? {
                Answer::Appends(at, appends) => {
                    if at > from {
                        // The skip relies on the other mirror's trim, so its witness is saved first.
                        self.save_apart().await;
                    }
                    self.logs.copy_in(life, at, appends).await;
                }
                other => other.mismatched(),
            }
        }
        if self.logs.accepted(life).is_some() {
            self.logs.until_held(life, extent.end).await;
        }
        // An epoch may bring back what the other mirror has trimmed.
        Ok(life > self.last_skipped_life() && self.logs.trim(life, extent.start))
    }
}
