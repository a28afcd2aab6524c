//! Takes a client's requests one by one, as the steps of their batch.

use baton_values::Result;

use super::Conversation;
use super::batch::Batch;
use super::driver::{Stepper, drive};
use super::output::FLUSH_BYTES;
use crate::runner::{Kept, Outcome, Stop};
use crate::{Request, Requests};

/// Where a tail began.
pub(super) struct Point {
    /// From there to its `Sync`.
    requests: Requests,
    /// The statement with no name, which the first of those may bind and a later one replace.
    unnamed: Option<Kept>,
    buffered: usize,
}

impl Conversation<'_> {
    pub(super) async fn serve_batch(&mut self) -> Outcome {
        self.admit_request().await?;
        let batch = &mut Batch::read(self.runner, &self.link.requests);
        if !self.link.replies.is_skipping() {
            match self.send_or_fetch(batch).await {
                Err(Stop::Error(error)) => {
                    self.link.replies.note_work();
                    Box::pin(self.fail(error)).await?;
                }
                other => other?,
            }
        }
        let mut served = drive(self.runner, batch, self).await?;
        if served.is_ok() {
            served = self.step(batch, batch.statements.len()).await?;
        }
        if let Err(error) = served {
            Box::pin(self.fail_midway(error)).await?;
            Box::pin(self.link.flush()).await?;
        }
        Ok(())
    }

    /// Waits for the next request, and for all that must come before it.
    async fn admit_request(&mut self) -> Outcome {
        loop {
            baton_query::end_long_turn().await;
            if let Err(stop) = self.wait_for_request().await {
                if matches!(stop, Stop::Evicted) && self.must_move() {
                    Box::pin(self.renew_ticket()).await;
                }
                Box::pin(self.let_commit_sink_in(&stop)).await;
                return Err(stop);
            } else if !self.link.drop_idle_requests() {
                break;
            }
            self.link.leave_exchange();
            // Until its note, a proxy takes the client to be waiting.
            Box::pin(self.link.flush()).await?;
        }
        if self.link.notes.is_some() {
            self.prepare_request().await?;
        }
        if self.is_dismissed() || self.link.replies.is_admitted_as_reset() {
            Box::pin(self.refuse_if_dismissed()).await?;
        }
        self.runner.env.begin_request(self.runner.block.is_open());
        Ok(())
    }
}

impl Stepper for Conversation<'_> {
    type Point = Point;

    /// One more step, behind the last statement, serves the rest of the batch. A step's first request has been admitted.
    async fn step(&mut self, batch: &mut Batch, at: usize) -> Outcome<Result<()>> {
        let end = batch.statements.get(at).map_or(batch.end, |it| it.requests.end);
        while self.link.requests.next_number() < end {
            let number = self.link.requests.next_number();
            let request = self.link.requests.pop_front().expect("a request has arrived");
            self.link.replies.note_request();
            let ends_exchange = match request {
                Request::Sync | Request::Forgotten { may_hide_sync: true } => true,
                Request::Query(_) | Request::InvalidQuery(_) => !self.link.replies.is_skipping(),
                _ => false,
            };
            if ends_exchange || !self.link.replies.is_skipping() {
                let bound = batch.statements.get_mut(at).filter(|it| it.requests.start == number);
                let mut outcome = self.handle(request, bound).await;
                if outcome.is_err() {
                    self.link.take_back_unchecked_bind();
                } else if ends_exchange {
                    outcome = self.end_exchange().await;
                }
                match outcome {
                    Err(Stop::Error(error)) if !ends_exchange => return Ok(Err(error)),
                    Err(Stop::Error(error)) => Box::pin(self.fail(error)).await?,
                    other => other?,
                }
            }
            if ends_exchange {
                self.ready().await?;
            } else if self.link.requests.next_number() < batch.end {
                self.admit_request().await?;
            }
        }
        Ok(Ok(()))
    }

    fn can_withhold_a_tail(&self) -> bool {
        !self.link.replies.is_skipping() && self.link.buffered() < FLUSH_BYTES / 2
    }

    fn point(&self, batch: &Batch) -> Point {
        Point {
            requests: self.link.requests.copy_up_to(batch.end),
            unnamed: self.runner.env.session.statements.find(b"").map(Kept::Awake),
            buffered: self.link.buffered(),
        }
    }

    fn rewind(&mut self, Point { requests, unnamed, buffered }: Point) {
        baton_host::rare!("addition: its tail is run again with locks");
        self.link.replies.withheld.rewind(buffered);
        self.link.client.retract(buffered);
        self.runner.env.session.statements.put(b"", unnamed);
        self.link.requests.put_back(requests);
        self.link.serving = None;
    }
}
