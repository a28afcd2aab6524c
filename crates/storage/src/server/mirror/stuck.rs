//! Catching up with a mirror whose disk is stuck.
//!
//! Such a mirror can't save a claim, so a restarted one takes its seat with the third's help alone. But the stuck
//! one still knows all that it has confirmed: the ends of its logs and the versions of its blocks are in memory.
//! Once it has told its clients of the claim, a comparison with it proves as much as any other. The set then
//! goes on even if a member has died before it could vouch.

use std::sync::Arc;

use baton_host::{planted, rare, timeout};

use super::PERIOD;
use super::survey::Survey;
use crate::client::Fan;
use crate::protocol::{Purpose, Request};
use crate::seats::Seats;
use crate::server::service::Service;

impl Service {
    /// Shows a claim that is made a second time to the clients, if this mirror can't save it. Says whether it
    /// has. Only a claim that both other mirrors have saved is repeated, so a restart would hear of it again.
    pub(super) fn show_unsaved_claim(&self, seats: &Seats) -> bool {
        let mut place = self.record.lock().place.clone();
        let is_shown = self.is_stuck() && self.mirroring.votes() && !place.seats.merge(seats);
        if is_shown {
            place.seats = seats.clone();
            self.clients.lock().show_seats(&place);
            self.link.learn_seats(seats);
        }
        is_shown
    }

    /// Returns once this mirror has all that the two `others` have. It never does unless both vote, and just
    /// one is stuck.
    pub(super) async fn catch_up_with_the_stuck(
        self: &Arc<Self>,
        others: &[usize],
        survey: &Survey,
    ) {
        let voter = |is_stuck: bool| {
            let mut voters = survey.iter().filter(|(_, it)| it.votes && it.is_stuck == is_stuck);
            voters.find_map(|(_, it)| it.seat.filter(|seat| others.contains(seat)))
        };
        let seats =
            voter(true).zip(voter(false)).filter(|_| !planted!("stuck-mirrors-are-not-asked"));
        let Some((stuck, helper)) = seats else { return std::future::pending().await };
        let seats = self.clients.lock().seats().clone();
        let inheritance = loop {
            match timeout(PERIOD, self.agreement.ask(stuck, Request::Claim(seats.clone()))).await {
                Ok(Ok(answer)) => break answer,
                Ok(Err(_)) => baton_host::sleep(PERIOD).await,
                Err(_) => {}
            }
        };
        self.hear_of(&self.inherit(inheritance)).await;
        let fan = Fan::open(None, &self.link, Purpose::Copying);
        loop {
            // The helper comes first, since the other could give only what it has in memory.
            self.copy_from(&[helper]).await;
            self.mirroring.logs.complete(&[stuck]).await;
            if self.compare_all(&fan, stuck).await.is_ok_and(|unreadable| unreadable.is_empty()) {
                break;
            }
            baton_host::sleep(PERIOD).await;
        }
        rare!("storage-mirror-catches-up-with-a-stuck-one");
        self.save_apart().await;
    }
}
