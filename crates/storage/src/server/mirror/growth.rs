//! A lone server's folder that is started with `--mirrors`.
//!
//! Usually it is to grow. But it may be a snapshot from before a growth, and lack all that the set has
//! confirmed since. Only the other two servers can tell, so it serves nobody until both have answered.
//!
//! The mirror that adds the third seat is its *first holder*. Two seats confirm nothing without the server
//! that grew, and three nothing without that or the first holder. So while the first holder keeps running,
//! it needs only that server to become whole. Otherwise the loss of the second mirror would leave each of
//! the new ones waiting for the other.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{planted, random_u64, rare};

use super::seating::Obstacle;
use super::survey::Survey;
use crate::origin::Origin;
use crate::protocol::Report;
use crate::seats::{Incarnation, THIRD_SEAT};
use crate::server::ServerError;
use crate::server::service::Service;

/// How long the members get to reconnect to a server that is to grow, and show its folder to be older.
const TIME_TO_OBJECT: Duration = Duration::from_millis(500);

impl Service {
    /// Whether this run is adding the third seat, and knows of no other claim to it.
    pub(super) fn is_first_holder(&self) -> bool {
        let first_claim = *self.mirroring.first_claim.lock();
        let place = &self.record.lock().place;
        first_claim == Some(place.claimed)
            && !place.is_whole
            && [Incarnation::default(), place.claimed]
                .contains(&place.seats.incarnation(THIRD_SEAT))
            && !planted!("third-mirror-needs-the-second")
    }

    /// Whether this server has yet to find out what its lone server's folder is.
    pub fn is_undecided(&self) -> bool {
        !self.is_alone()
            && self.record.lock().place.has_only_seat()
            && !self.mirroring.is_growing.load(SeqCst)
    }

    /// If another server holds a set that grew from this folder, this is an older folder of that set.
    pub(super) fn recognize_own_set(self: &Arc<Self>, survey: &Survey) -> Result<(), Obstacle> {
        let own = self.report();
        let is_foreign =
            |report: &Report| report.database.is_some_and(|it| Some(it) != own.database);
        let Some((address, theirs)) = survey.iter().find(|(_, it)| is_foreign(it)) else {
            return Ok(());
        };
        if !theirs.origin.as_ref().is_some_and(|origin| origin.grew_from(&own)) {
            return Err(Obstacle::OtherDatabase(address.clone()));
        }
        self.link.known().identify(theirs.database, theirs.origin.as_ref());
        let mut record = self.record.lock();
        (record.place.database, record.origin) = (theirs.database, theirs.origin.clone());
        // It must never be saved with the set's ID and without the doubt.
        record.lineage.is_doubted = true;
        drop(record);
        tracing::warn!("this folder is from before the set grew, so it is an older copy");
        self.unseat();
        Err(Obstacle::NeedsAll)
    }

    /// Gives the database the ID that it has as a set ([`crate::origin`]), unless it has that already.
    pub(super) async fn begin_growth(self: &Arc<Self>, survey: &Survey) -> Result<(), Obstacle> {
        if let Some((address, _)) = survey.iter().find(|(_, report)| report.seat == Some(0)) {
            return Err(Obstacle::SameSeat(address.clone()));
        } else if survey.len() + 1 < self.link.seeds.len() {
            return Err(Obstacle::NeedsNewcomers);
        } else if !self.mirroring.may_create || self.fence.read().newest().number > 0 {
            baton_host::sleep_until(self.started + TIME_TO_OBJECT).await;
        }
        if !self.is_whole() {
            self.health.fail(ServerError::Older);
            return std::future::pending().await;
        }
        rare!("storage-begins-to-grow");
        let (mut mirrors, decree) = (self.link.seeds.clone(), self.decree().number);
        mirrors.sort();
        let database = {
            let record = &mut *self.record.lock();
            let (earlier, history) = (record.origin.take(), self.history.clone());
            let current = record.place.database.expect("a folder with a seat has a database");
            let has_begun = earlier.as_ref().is_some_and(|earlier| earlier.mirrors == mirrors)
                || survey.iter().any(|(_, report)| report.database.is_some());
            let database = earlier.map_or(current, |earlier| earlier.database);
            let is_as_of_old = planted!("sets-keep-the-lone-servers-id");
            let has_begun = has_begun || is_as_of_old;
            record.origin =
                (!is_as_of_old).then_some(Origin { database, history, decree, mirrors });
            *record.place.database.insert(if has_begun { current } else { random_u64() })
        };
        self.link.known().database = database;
        self.save_apart().await;
        self.mirroring.is_growing.store(true, SeqCst);
        Ok(())
    }
}
