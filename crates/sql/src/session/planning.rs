//! Plans statements ahead of their turn, so that a batch with new texts can be routed like any other.

use std::time::Duration;

use baton_host::planted;
use baton_values::{Result, check_utf8};

use super::Conversation;
use super::batch::Batch;
use crate::Request;
use crate::runner::{Outcome, Runner};

/// Planning ahead waits for no table's lock, but on a cold node it waits for the catalog's blocks. It may take
/// a share of the session's timeouts for that, within these bounds. The rest is left to the statement's own turn.
const PLAN_FOR: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));

impl Conversation<'_> {
    /// Runs `planning` in a transaction of its own, and says whether its plans may be used. Whatever goes wrong
    /// there, or gives a notice, will do so again in its turn.
    pub(super) async fn try_to_plan(
        &self,
        planning: impl Future<Output = Result<()>>,
    ) -> Outcome<bool> {
        let Runner { env, block } = self.runner;
        let notices = env.local.notices.borrow().len();
        block.enter()?;
        let planned = async {
            env.start_statement().await?;
            let share = env.session.settings.borrow().current.share_of_timeouts();
            let most = if planted!("guess-waits-and-gives-up") { PLAN_FOR.0 } else { PLAN_FOR.1 };
            env.connection.start_request(Some(share.clamp(PLAN_FOR.0, most)));
            planning.await
        };
        let is_planned = planned.await.is_ok() && env.local.notices.borrow().len() == notices;
        env.local.notices.borrow_mut().truncate(notices);
        env.start_clock();
        block.forget_transaction();
        Ok(is_planned)
    }

    /// Replaces a whole transaction's guessed plans by ones that hold for this session, and says whether it may
    /// still travel. A query string's have just been made.
    pub(super) async fn check_plans(&self, batch: &mut Batch) -> Outcome<bool> {
        let env = &self.runner.env;
        if batch.string.is_some() {
            return Ok(true);
        }
        let checking = async {
            for bound in batch.statements.iter_mut().filter(|it| it.plan.is_some()) {
                let _guessing = env.transaction().guess();
                bound.plan = Some(bound.prepared.plan(env).await?);
            }
            Ok(())
        };
        Ok(self.try_to_plan(checking).await? && batch.leave(env).is_ok())
    }

    /// Some drivers put the values into the text of each `Parse`, and so never send the same text twice.
    pub(super) async fn plan_new_texts(&self, batch: Batch) -> Outcome<Batch> {
        let (env, requests) = (&self.runner.env, &self.link.requests);
        let count = batch.end - requests.next_number();
        let waiting = || requests.iter().take(count);
        let planning = async {
            for request in waiting() {
                if let Request::Parse { sql, param_types, .. } = request
                    && sql.len() <= super::errand::MAX_REQUEST_BYTES / 4
                {
                    let source = env.source(check_utf8(sql)?, param_types)?;
                    if source.query().is_some() {
                        env.show_statement(&source.text);
                        let _guessing = env.transaction().guess();
                        source.plan(env).await?;
                    }
                }
            }
            Ok(())
        };
        let is_run = waiting().any(|it| matches!(it, Request::Execute { .. }));
        if batch.commits
            && is_run
            && !self.link.replies.is_skipping()
            && self.try_to_plan(planning).await?
        {
            return Ok(Batch::read(self.runner, requests));
        }
        Ok(batch)
    }
}
