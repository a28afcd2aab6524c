//! Keeps a node's [time](crate::time) close to the mirrors' clocks.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_host::{now, sleep, until_true};
use baton_model::Level;
use futures::future::join_all;

use super::Storage;
use crate::protocol::{Answer, Request};
use crate::seats::MAX_MIRRORS;
use crate::time::{Survey, Time};

const PERIOD: Duration = Duration::from_millis(250);
/// The first answers may be slow, as the process is starting. So the pauses begin this short, and double.
const FIRST_PAUSE: Duration = Duration::from_millis(2);
/// A lead over the mirrors' clocks is logged from this size on.
const NOTABLE_LEAD: Duration = Duration::from_secs(1);

impl Storage {
    /// Measures each mirror's clock, from level 3 on and for as long as it is polled.
    pub async fn keep_time(self) {
        let Self { link, fan } = &self;
        let has_level = || link.known().roster.view.level >= Level::THIRD;
        until_true(&link.roster_changed, has_level).await;
        let (survey, was_ahead) = (RefCell::new(Survey::default()), Cell::new(false));
        let measure = async |seat| {
            let mut pause = FIRST_PAUSE;
            loop {
                until_true(&link.seats_changed, || link.mirrors() > seat).await;
                let (asked, question) = (now(), Request::Time(Time(0)));
                if let Ok(Answer::Time { clock, latest }) = fan.ask(seat, question).await {
                    link.time.hear(latest);
                    survey.borrow_mut().add(seat, [asked, now()], clock);
                    let own = (Time::of_machine(), now());
                    if let Some(offsets) = survey.borrow().offsets(fan.quorum(), own) {
                        link.time.follow(offsets);
                        link.time_measured.notify_waiters();
                        self.log_lead(&was_ahead);
                    }
                }
                sleep(pause).await;
                pause = PERIOD.min(2 * pause);
            }
        };
        join_all((0..MAX_MIRRORS).map(measure)).await;
    }

    fn log_lead(&self, was_ahead: &Cell<bool>) {
        let lead = self.link.time.to_tell().since(self.link.time.of_mirrors());
        if lead.is_zero() {
            was_ahead.set(false);
        } else if lead >= NOTABLE_LEAD && !was_ahead.replace(true) {
            tracing::warn!(
                seconds = lead.as_secs(),
                "storage's clocks are behind a time that was already given out, so now() runs at \
                 half speed until they have caught up"
            );
        }
    }
}
