//! A `CALL` or a `DO` whose body ends transactions of its own.
//!
//! The statement's caller must take part in each commit: a proxy has to hear of it beforehand, and a
//! later failure no longer means that nothing was done. A frame has no caller at hand. So it only asks
//! for the commit and waits, and the statement that is polling it carries that out.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use baton_values::Result;

use super::nested::{Body, as_error};
use super::{Call, Caller, Commit, Outcome, Runner};
use crate::TransactionStatus;

/// Whether the running statement's body may end its transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Steps {
    #[default]
    Forbidden,
    Possible,
    /// The body is waiting for a commit.
    Asked,
}

impl Runner {
    /// Call this as a client's `CALL` or `DO` starts, and then run it [`Self::in_steps`].
    pub(super) fn offer_steps(&self, call: &Call<'_>) {
        let is_alone = self.block.status() == TransactionStatus::Idle && !call.among_several;
        if is_alone && !self.env.frames.are_any_open() {
            self.block.steps.set(Steps::Possible);
        }
    }

    pub fn lets_routine_commit(&self) -> bool {
        self.block.steps.get() != Steps::Forbidden
    }

    pub(super) async fn in_steps<T>(
        &self,
        caller: &mut impl Caller,
        body: impl Future<Output = Result<T>>,
    ) -> Outcome<T> {
        let mut body = pin!(body);
        if self.env.frames.are_any_open() {
            return Ok(body.await?);
        }
        scopeguard::defer! {
            self.block.steps.set(Steps::Forbidden);
            self.block.portals.close_cursors_of_statement();
        }
        loop {
            let until_asked = poll_fn(|cx| match body.as_mut().poll(cx) {
                Poll::Pending if self.block.steps.get() == Steps::Asked => Poll::Ready(None),
                polled => polled.map(Some),
            });
            if let Some(ended) = until_asked.await {
                return Ok(ended?);
            }
            if baton_host::planted!("procedure-commits-unannounced") {
                self.block.commit(&mut Body::default()).await?;
            } else {
                self.block.commit(caller).await?;
                caller.note_commit(Commit::InSteps);
                caller.expect_data();
            }
            self.block.steps.set(Steps::Possible);
        }
    }

    /// A body's `COMMIT` or `ROLLBACK`. If the commit fails, the body is dropped where it waits.
    pub async fn end_nested(&self, commits: bool, chain: bool) -> Result<()> {
        let Runner { env, block } = self;
        env.require_labels()?;
        let modes = env.session.modes();
        if commits {
            block.steps.set(Steps::Asked);
            futures::pending!();
        } else {
            block.roll_back();
        }
        if chain {
            env.session.settings.borrow_mut().modes = modes;
        }
        block.enter().map_err(as_error)?;
        env.local.transaction_time.set(env.service.time());
        env.show_transaction();
        env.resume_statement().await
    }
}
