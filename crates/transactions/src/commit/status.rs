//! Asking what has become of a transaction: its owner while that lives, and then its outcome block.
//!
//! No answer tells of a commit before it is durable (rule 18). "Still open" means that the
//! transaction had not asked for its timestamp when the question arrived, or got a higher one than
//! the asker's, so it holds only for snapshots taken before the question was sent (rule 20).

use std::sync::atomic::Ordering;

use baton_model::Timestamp;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::commit::outcomes::Verdict;
use crate::commit::writers::{Phase, Progress};
use crate::database::NodeState;
use crate::locks::deadlock::Party;
use crate::peers::{Answer, Question};
use crate::{Connection, Error, Result, Xid};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    InProgress,
    Committed,
    Aborted,
}

/// When the owner is to answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// At once. A transaction counts as open until its commit is durable.
    Now,
    /// Once it is known whether the transaction commits at or below this timestamp.
    AsOf(Timestamp),
    /// Once it has ended, or its count of releases differs from this.
    Release(u64),
    /// The same, or as soon as it has begun its commit.
    Commit(u64),
    /// Once it has ended. It is aborted unless it has reached its commit, or is not the work of the
    /// user that is named here. One that only holds a lock is left running, and reported as open.
    Decide(Option<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Open {
        releases: u64,
        is_dashing: bool,
    },
    Ended(Verdict),
    /// For [`Inquiry::Release`]: it is a lock group. Wait for this member, and then ask again.
    Group {
        member: Xid,
        releases: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reports {
    pub reports: Vec<Report>,
    /// Any transaction of that life with this serial number or a higher began after the question.
    pub issued: u64,
}

impl Inquiry {
    fn answer(self, progress: Progress) -> Option<Report> {
        let open = Some(progress.as_open());
        match (self, progress.phase) {
            (_, Phase::Ended(verdict)) => Some(Report::Ended(verdict)),
            (_, Phase::Logged(at)) if baton_host::planted!("rule-18-answer-before-durable") => {
                Some(Report::Ended(Verdict::Committed(at)))
            }
            (Self::Now, _) | (Self::AsOf(_), Phase::Running) => open,
            (Self::AsOf(_), _) if baton_host::planted!("rule-20-committer-counts-as-running") => {
                open
            }
            (
                Self::AsOf(asked),
                Phase::Certifying(Some(at)) | Phase::Queued(_, Some(at)) | Phase::Logged(at),
            ) if at > asked => open,
            (Self::Release(seen) | Self::Commit(seen), _) if seen != progress.releases => open,
            (Self::Commit(_), Phase::Queued(..) | Phase::Logged(_)) => open,
            _ => None,
        }
    }
}

impl NodeState {
    pub async fn inquire(&self, xid: Xid, inquiry: Inquiry) -> Result<Report> {
        Ok(self.inquire_all(&[xid], inquiry).await?.reports[0])
    }

    /// Asks about some transactions of one life, in one message.
    pub async fn inquire_all(&self, xids: &[Xid], inquiry: Inquiry) -> Result<Reports> {
        let question = Question::Status(xids.to_vec(), inquiry);
        let answer = match self.ask(xids[0].life(), question).await? {
            Some(Answer::Status(answer)) => answer,
            Some(other) => unreachable!("asked for a status, and got {other:?}"),
            None => Reports {
                reports: try_join_all(xids.iter().map(|&xid| self.report_for_dead(xid))).await?,
                issued: u64::MAX,
            },
        };
        for (&xid, &report) in xids.iter().zip(&answer.reports) {
            if let Report::Ended(verdict) = report {
                self.writers.remember(xid, verdict);
            }
        }
        Ok(answer)
    }

    async fn report_for_dead(&self, xid: Xid) -> Result<Report> {
        if baton_host::planted!("rule-19-dead-means-aborted") {
            return Ok(Report::Ended(Verdict::Aborted));
        }
        baton_host::rare!("outcome-read-from-dead-life");
        Ok(Report::Ended(self.read_outcome(xid).await?))
    }

    /// The owner's side of [`Self::inquire_all`].
    pub async fn reports(&self, xids: &[Xid], inquiry: Inquiry) -> Result<Reports> {
        let reports = try_join_all(xids.iter().map(|&xid| self.report(xid, inquiry))).await?;
        Ok(Reports { reports, issued: self.writers.issued() })
    }

    async fn report(&self, xid: Xid, inquiry: Inquiry) -> Result<Report> {
        if !self.writers.has_issued(xid) {
            return Err(Error::FutureXid(xid));
        }
        if let Some(group) = self.group(xid) {
            return Ok(self.report_on_group(&group, inquiry));
        }
        if let Some(writer) = self.writers.get(xid) {
            // To call it aborted would void its lock, since the asker's node remembers that.
            if writer.is_holder && matches!(inquiry, Inquiry::Decide(_)) {
                return Ok(writer.progress.lock().as_open());
            }
            let is_by = |user| {
                let session = self.sessions.get(writer.session);
                session.is_none_or(|session| session.user.load(Ordering::Relaxed) == user)
            };
            while matches!(inquiry, Inquiry::Decide(user) if user.is_none_or(is_by)) {
                if matches!(writer.phase(), Phase::Running) {
                    baton_host::rare!("outcome: a question aborts a running transaction");
                }
                self.writers.abort(&writer);
                if !matches!(writer.phase(), Phase::Away | Phase::Running) {
                    break;
                }
                baton_host::rare!("errand: a question waits for it");
                writer.progress.until(|now| (now.phase != Phase::Away).then_some(())).await;
            }
            return Ok(writer.progress.until(|progress| inquiry.answer(*progress)).await);
        }
        Ok(Report::Ended(match self.writers.phase(xid) {
            Some(Phase::Ended(verdict)) => verdict,
            _ => self.read_outcome(xid).await?,
        }))
    }
}

impl Connection {
    /// `pg_xact_status()`.
    pub async fn status(&self, xid: Xid) -> Result<Status> {
        self.look_up(xid, Inquiry::AsOf(Timestamp(u64::MAX))).await
    }

    /// `baton_outcome()`. It never answers [`Status::InProgress`].
    pub async fn outcome(&self, xid: Xid) -> Result<Status> {
        self.look_up(xid, Inquiry::Decide(None)).await
    }

    /// Like [`Self::outcome`], but it waits for another user's transaction and never aborts it.
    pub async fn outcome_sparing_others(&self, xid: Xid) -> Result<Status> {
        let inquiry = Inquiry::Decide(Some(self.0.session.user.load(Ordering::Relaxed)));
        // The search for deadlocks asks the transaction's life, so that life must exist.
        if !baton_host::planted!("search-asks-a-future-life") && !self.has_life_of(xid).await? {
            return Ok(Status::Aborted);
        }
        // This wait is for no lock, so observers must not be shown the last one that was wanted.
        *self.0.session.wanted.lock() = Default::default();
        self.unless_deadlocked(Party::End(xid), self.look_up(xid, inquiry)).await
    }

    /// Says whose work this connection does, by any number that the caller chooses.
    pub fn set_user(&self, user: u32) {
        self.0.session.user.store(user, Ordering::Relaxed);
    }

    /// False for an ID from a history that a restore or an override has left behind. No skip can clear all
    /// of that one's lives. If a life here ever gets the same number, its random first serial keeps them apart.
    async fn has_life_of(&self, xid: Xid) -> Result<bool> {
        let life = &self.node().life;
        if xid.life() > life.view().last_life {
            let last = self.interruptible(Box::pin(life.last_admitted())).await??;
            if xid.life() > last {
                return last.may_follow_a_skip().then_some(false).ok_or(Error::FutureXid(xid));
            }
        }
        self.interruptible(life.wait_for_view(|view| xid.life() <= view.last_life)).await??;
        Ok(true)
    }

    async fn look_up(&self, xid: Xid, inquiry: Inquiry) -> Result<Status> {
        let node = self.node();
        if !self.has_life_of(xid).await? {
            return Ok(Status::Aborted);
        }
        self.note_data();
        let mut report = self.interruptible(node.inquire(xid, inquiry)).await??;
        if report == Report::Ended(Verdict::Aborted) && node.life.view().fences(xid.life()) {
            self.interruptible(Box::pin(node.honour_receipts(xid.life()))).await??;
            report = self.interruptible(node.inquire(xid, inquiry)).await??;
            if report == Report::Ended(Verdict::Aborted) {
                self.interruptible(Box::pin(node.require_all_receipts(xid))).await??;
            }
        }
        Ok(match report {
            // It only holds a lock, and will never commit.
            Report::Open { .. } if matches!(inquiry, Inquiry::Decide(_)) => Status::Aborted,
            Report::Open { .. } | Report::Group { .. } => Status::InProgress,
            Report::Ended(Verdict::Aborted) => Status::Aborted,
            Report::Ended(_) => Status::Committed,
        })
    }
}
