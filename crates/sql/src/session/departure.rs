//! Routes by what happens. A whole transaction that comes to a row which nobody foresaw, and whose leaf has a home
//! elsewhere, is rolled back and sent there as an errand. Its client has heard nothing yet.
//!
//! It *departs* at most once. It stays after all that a rollback can't undo or a guest can't do, after a reply that
//! has been sent, and after a wait for a lock, since a second run would not know what the first had waited for.

use std::time::Duration;

use super::Conversation;
use super::batch::Batch;
use super::serving::Point;
use crate::TransactionStatus;
use crate::environment::Drawn;
use crate::runner::{Outcome, Runner};

/// A transaction that has run for longer has too much to lose.
const LATEST: Duration = Duration::from_secs(5);

/// What it takes to return to the start of a batch.
pub(super) struct Start {
    point: Point,
    drawn: Drawn,
}

impl Conversation<'_> {
    /// For a batch that could have been sent as an errand, and is about to run here.
    pub(super) fn allow_departure(&self, batch: &Batch) -> Option<Start> {
        let env = &self.runner.env;
        batch.leader().filter(|it| env.connection.is_followed() && it.route.knows_a_short_run())?;
        // The errand's timeouts start anew.
        let share = env.session.settings.borrow().current.share_of_timeouts();
        env.connection.allow_departure_until(baton_host::now() + share.min(LATEST));
        Some(Start { point: self.point_of(batch), drawn: env.session.drawn.borrow().clone() })
    }

    /// Takes back all of a run that has departed, and sends the batch to that home.
    pub(super) async fn depart(
        &mut self,
        batch: &mut Batch,
        Start { point, drawn }: Start,
        home: baton_model::LifeId,
    ) -> Outcome {
        let Runner { env, block } = self.runner;
        block.forget_transaction();
        block.set_status(TransactionStatus::Idle);
        self.return_to(point);
        self.link.replies.withheld.note_confirmed();
        env.local.notices.take();
        env.session.drawn.replace(drawn);
        self.send(batch, home).await
    }

    /// Has the statement remember where its run was drawn.
    pub(super) fn end_itinerary(&self, batch: &Batch, has_succeeded: bool) {
        let env = &self.runner.env;
        if let Some((itinerary, habit)) = env.connection.take_itinerary().zip(batch.leader())
            && has_succeeded
        {
            habit.route.learn(&env.service.database, &itinerary);
        }
    }
}
