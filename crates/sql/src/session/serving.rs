//! Takes a client's requests one by one, as the steps of their batch.

use baton_transactions::Rivals;
use baton_values::Result;

use super::Conversation;
use super::batch::{Batch, Bound};
use super::driver::{Stepper, drive};
use super::hindrance::{Hindrance, Leave};
use super::output::FLUSH_BYTES;
use super::proxied::Stage;
use crate::runner::{Caller, Kept, Outcome, Stop};
use crate::{Request, Requests};

/// Where a tail or a batch began.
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
        let leave = self.leave();
        let batch = &mut match self.take_string() {
            None => match Batch::read(self.runner, &self.link.requests) {
                batch if batch.has_new_text && leave.is_ok() => {
                    Box::pin(self.plan_new_texts(batch)).await?
                }
                batch => batch,
            },
            Some(text) => match Box::pin(self.open_string(text)).await {
                Ok(batch) => batch,
                Err(stop) => return Box::pin(self.end_string(Err(stop))).await,
            },
        };
        let served = self.serve(batch, leave).await?;
        self.end_itinerary(batch, served.is_ok());
        if batch.string.is_some() {
            Box::pin(self.end_string(served.map_err(Stop::from))).await?;
        } else if let Err(error) = served {
            Box::pin(self.fail_midway(error)).await?;
            Box::pin(self.link.flush()).await?;
        }
        Ok(())
    }

    /// The inner error is a statement's own.
    async fn serve(&mut self, batch: &mut Batch, leave: Leave) -> Outcome<Result<()>> {
        let env = &self.runner.env;
        let leave = match leave {
            Err(Hindrance::NotRouted) => leave,
            _ if !batch.is_whole_transaction(Bound::is_planned_query) => Err(Hindrance::NotRouted),
            _ => leave.and_then(|()| batch.leave(env)),
        };
        let (mut sent, mut start) = (Ok(()), None);
        // A session that has lost a transaction must open none until it has said so.
        let has_untold_loss =
            self.link.notes.as_ref().is_some_and(|it| it.carried.untold_loss.is_some());
        if !self.link.replies.is_skipping() && !has_untold_loss {
            match self.prefetch(batch, leave).await {
                Some(home) => sent = Box::pin(self.send(batch, home)).await,
                None if leave.is_ok() => start = self.allow_departure(batch),
                None => {}
            }
        }
        let had_rivals = self.runner.block.is_open() && env.connection.rivals() != Rivals::None;
        loop {
            if let Err(Stop::Error(error)) = sent {
                self.link.replies.note_work();
                self.end_itinerary(batch, false);
                if batch.string.is_some() {
                    return Ok(Err(error));
                }
                Box::pin(self.fail(error)).await?;
            } else {
                sent?;
            }
            let served = match batch.statements.is_empty() {
                true if batch.string.is_some() => Ok(()),
                true => self.step(batch, 0).await?,
                false => drive(self.runner, batch, self).await?,
            };
            let start = start.take().filter(|_| served.is_err());
            let departure = |start| Some((start, env.connection.take_departure()?));
            let Some((start, home)) = start.and_then(departure) else {
                if leave != Err(Hindrance::NotRouted) && env.connection.has_missed_a_home() {
                    self.note_unforwarded(batch, leave.err().unwrap_or(Hindrance::TooLate));
                } else if leave == Err(Hindrance::NotRouted)
                    && !had_rivals
                    && env.connection.rivals() != Rivals::None
                    && self.runner.block.is_open()
                    && env.service.life.view().members.len() > 1
                    && env.service.peers.host().is_none()
                {
                    self.note_unforwarded(batch, Hindrance::NotRouted);
                }
                return Ok(served);
            };
            sent = Box::pin(self.depart(batch, start, home)).await;
        }
    }

    pub(super) fn point_of(&self, batch: &Batch) -> Point {
        let requests = &self.link.requests;
        Point {
            requests: requests.copy_up_to(batch.end.max(requests.next_number())),
            unnamed: self.runner.env.session.statements.find(b"").map(Kept::Awake),
            buffered: self.link.buffered(),
        }
    }

    pub(super) fn return_to(&mut self, Point { requests, unnamed, buffered }: Point) {
        self.link.replies.withheld.rewind(buffered);
        self.link.client.retract(buffered);
        self.runner.env.session.statements.put(b"", unnamed);
        self.link.requests.put_back(requests);
        self.link.serving.take_if(|stage| *stage != Stage::InQuery);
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
            let waited = match self.has_request() {
                Ok(false) => Box::pin(self.wait_for_request()).await,
                other => other.map(drop),
            };
            if let Err(stop) = waited {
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
            Box::pin(self.prepare_request()).await?;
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
        if batch.string.is_some() {
            return match Box::pin(self.step_in_string(batch, at)).await {
                Err(Stop::Error(error)) => Ok(Err(error)),
                other => other.map(Ok),
            };
        }
        let is_last = at + 1 >= batch.statements.len();
        let end = if is_last { batch.end } else { batch.statements[at].requests.end };
        while self.link.requests.next_number() < end {
            let number = self.link.requests.next_number();
            let request = self.link.requests.pop_front().expect("a request has arrived");
            self.link.replies.note_request();
            let ends_exchange = match request {
                Request::Sync | Request::Forgotten { may_hide_sync: true } => true,
                Request::InvalidQuery(_) => !self.link.replies.is_skipping(),
                _ => false,
            };
            if ends_exchange || !self.link.replies.is_skipping() {
                self.link.serving =
                    (!matches!(request, Request::Flush)).then_some(Stage::InRequest);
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
        self.point_of(batch)
    }

    fn rewind(&mut self, point: Point) {
        baton_host::rare!("addition: its tail is run again with locks");
        self.return_to(point);
    }
}
