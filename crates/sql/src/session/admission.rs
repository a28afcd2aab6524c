//! A transaction's wait for its turn to start.
//!
//! Nothing is refused here, however long the line. But a cancel ends the wait, and what a client has left
//! behind in the line is never started.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use baton_host::{planted, rare};
use baton_model::waits::Cause;

use super::Conversation;
use crate::runner::{Outcome, Stop};

impl Conversation<'_> {
    pub(super) async fn pass_turnstile(&mut self) -> Outcome {
        let env = &self.runner.env;
        let (engine, life, stopwatch) =
            (&env.local.engine, &env.service.life, &env.local.stopwatch);
        stopwatch.take();
        self.place = None;
        let (turnstile, is_alone) = (&engine.worker().turnstile, life.is_alone());
        if turnstile.try_enter(life, is_alone) {
            return Ok(());
        }
        // The last statement's timeout must not end this wait.
        env.connection.start_request(None);
        let waited = || stopwatch.sum(&[Cause::Admission]);
        let mut turn = pin!(env.connection.interruptible(turnstile.enter(life, is_alone)));
        let entered = poll_fn(|cx| {
            if !planted!("door-serves-those-who-left") && self.link.client.has_left(cx, waited()) {
                rare!("sql: a client leaves the line");
                return Poll::Ready(Err(Stop::Close));
            }
            turn.as_mut().poll(cx).map(Ok)
        });
        // The request itself reports whatever has interrupted its wait.
        self.place = entered.await?.unwrap_or_default();
        engine.note_wait_to_start(waited());
        Ok(())
    }
}
