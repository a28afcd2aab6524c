//! Takes a client's requests one by one, as the steps of their batch.

use baton_values::Result;

use super::Conversation;
use super::batch::{Batch, Bound};
use super::driver::{Stepper, drive};
use super::output::FLUSH_BYTES;
use super::proxied::Stage;
use crate::runner::{Caller, Kept, Outcome, Stop};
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
        let served = match batch.statements.is_empty() {
            true => self.step(batch, 0).await?,
            false => drive(self.runner, batch, self).await?,
        };
        if let Err(error) = served {
            Box::pin(self.fail_midway(error)).await?;
            Box::pin(self.link.flush()).await?;
        }
        Ok(())
    }

    /// A statement is admitted once, so the `Describe` and the `Execute` right behind its `Bind` need not be.
    fn came_with_bind(&self, batch: &Batch, at: usize) -> bool {
        let requests = &self.link.requests;
        let is_near = |it: &Bound| {
            matches!(requests.next_number().checked_sub(it.requests.start), Some(1 | 2))
        };
        batch.statements.get(at).is_some_and(is_near)
            && matches!(
                requests.front(),
                Some(Request::DescribePortal(_) | Request::Execute { .. })
            )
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

    /// The last step serves the rest of the batch too. A step's first request has been admitted.
    async fn step(&mut self, batch: &mut Batch, at: usize) -> Outcome<Result<()>> {
        let is_last = at + 1 >= batch.statements.len();
        let end = if is_last { batch.end } else { batch.statements[at].requests.end };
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
                self.link.serving = match request {
                    Request::Flush => None,
                    Request::Query(_) => Some(Stage::InQuery),
                    _ => Some(Stage::InRequest),
                };
                let mut outcome = match &request {
                    Request::Bind(bind) => {
                        let bound =
                            batch.statements.get_mut(at).filter(|it| it.requests.start == number);
                        self.bind(bind, bound).await
                    }
                    Request::DescribePortal(name) => self.describe_portal(name).map_err(Stop::from),
                    Request::Execute { portal, max_rows } => self.execute(portal, *max_rows).await,
                    // Its commit comes next, and then a flush.
                    Request::Sync => Ok(()),
                    Request::Query(sql) => Box::pin(self.simple_query(sql)).await,
                    other => Box::pin(self.handle(other)).await,
                };
                drop(request);
                if outcome.is_ok() && ends_exchange {
                    outcome = self.end_exchange().await;
                } else if outcome.is_ok() {
                    self.link.serving = None;
                    if self.link.is_flush_due() {
                        outcome = self.link.flush_if_full().await;
                    }
                }
                if outcome.is_err() {
                    self.link.take_back_unchecked_bind();
                }
                match outcome {
                    Err(Stop::Error(error)) if !ends_exchange => return Ok(Err(error)),
                    Err(Stop::Error(error)) => Box::pin(self.fail(error)).await?,
                    other => other?,
                }
            }
            if ends_exchange {
                self.ready().await?;
            } else if self.link.requests.next_number() < batch.end
                && !self.came_with_bind(batch, at)
            {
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
