//! Answers a backup's requests.

use std::sync::Arc;
use std::time::Duration;

use baton_host::planted;
use baton_model::{Levels, LifeId, Lsn};

use super::service::Service;
use crate::Error;
use crate::hold::{Account, Accounts, Wanted};
use crate::protocol::{Answer, ForBackup};

/// How long a backup may keep the same segment from a full disk. One that is keeping up moves on ten
/// times a second, and new writers wait 3 s before they fail.
const TIME_TO_MOVE_ON: Duration = Duration::from_secs(1);

impl Service {
    /// The sender supports these `levels`.
    pub async fn serve_backup(
        self: &Arc<Self>,
        request: ForBackup,
        levels: Levels,
    ) -> Result<Answer, Error> {
        // This is read first, so that no account names an epoch whose cut it does not show.
        let epoch = self.last_skipped_life();
        if self.awaits_cut() {
            // The logs may hold what the cut will drop, and lack what it will bring back.
            return Err(Error::Behind);
        }
        let account = || Answer::Account(Box::new(self.account(epoch)));
        Ok(match request {
            ForBackup::Begin(id) => {
                self.holds.lock().renew(id, Wanted::default(), levels)?;
                // A save that is under way may drop logs that it knows no hold of.
                self.save().await;
                account()
            }
            ForBackup::Hold(id, wanted) => {
                self.holds.lock().renew(id, wanted, levels)?;
                account()
            }
            ForBackup::Release(id) => {
                self.holds.lock().release(id);
                self.save().await;
                account()
            }
            ForBackup::Look => account(),
            ForBackup::Pause(token, limit) => {
                self.logs.pause(token, limit);
                account()
            }
            ForBackup::Resume(token) => Answer::Resumed(self.logs.resume(token)),
            ForBackup::ReadHeld(life, range) => {
                let (at, appends) = self.logs.read_held(life, range).await?;
                Answer::Appends(at, appends)
            }
            ForBackup::IsHeld(id) => Answer::Held(self.holds.lock().holds.contains_key(&id)),
            ForBackup::Occupied => Answer::Ranges(self.blocks.occupied()),
            ForBackup::ReadRange(range) => {
                let seat = self.record.lock().place.seat.expect("a mirror that votes has a seat");
                self.blocks.range_pages(seat, range).await?
            }
            ForBackup::RangeVersions(range) => self.blocks.range_versions(range).await?,
            ForBackup::ReadBlock(id) => Answer::Block(self.blocks.read(id).await?),
        })
    }

    fn account(&self, epoch: LifeId) -> Account {
        let mut account = Account { epoch, ..self.take_stock() };
        // A log that the epoch brought back may begin earlier on the other mirror.
        for (life, decided) in self.decree().ended.range(..=epoch) {
            account.starts.entry(*life).and_modify(|start| *start = decided.start);
        }
        account
    }

    /// The parts of the logs that have been neither trimmed nor retired.
    pub fn unstored(&self) -> Wanted {
        Accounts { all: vec![self.take_stock()], quorum: 1 }.unstored()
    }

    /// The ends are read before the seals, and all of them at one moment.
    fn take_stock(&self) -> Account {
        let extents = self.logs.extents();
        let fence = self.fence.read();
        let view = &fence.decree.view;
        let start = |life| (life, extents.get(&life).map_or(Lsn(0), |extent| extent.start));
        Account {
            last_life: view.last_life,
            starts: view.lives().chain(view.unretired.iter().copied()).map(start).collect(),
            ends: extents.iter().map(|(&life, extent)| (life, extent.end)).collect(),
            served: view.lives().filter(|&life| fence.serves(life)).collect(),
            finals: self.holds.lock().finals.clone(),
            clock: self.clock.lock().next(),
            ..Account::default()
        }
    }

    /// Ends the holds that are due to lapse, and frees what they kept.
    pub fn review_holds(self: &Arc<Self>, limit: u64) {
        if self.decree().view.level >= baton_model::Level::SECOND {
            self.logs.pack_beyond(limit / 4 * 3);
        }
        let is_too_much = self.logs.held_bytes() > limit
            || self.health.is_disk_full() && planted!("a-passing-lack-of-room-ends-holds");
        // A mirror that is called in sync must be fit to go on, and its next pass frees the logs anyway.
        let has_dropped_own = (is_too_much || self.health.is_disk_full())
            && self.has_fallen_behind()
            && self.holds.lock().drop_unstored();
        let has_lapsed = {
            let mut holds = self.holds.lock();
            holds.lapse() || is_too_much && holds.lapse_furthest_behind()
        };
        if has_lapsed {
            self.report_lapse(is_too_much);
        }
        // A backup that has moved on frees its segments only with a save.
        if has_lapsed || has_dropped_own || self.are_holds_in_the_way(Duration::ZERO) {
            let service = self.clone();
            baton_host::spawn(async move {
                service.save().await;
                service.end_holds_in_the_way().await;
            });
        }
    }

    /// Whether the disk lacks room that backups have kept for this long. One used segment stays with
    /// the journal in any case, so new blocks gain only from a second.
    fn are_holds_in_the_way(&self, time: Duration) -> bool {
        let segments = self.logs.segments_held_for(time);
        segments > 0 && self.health.is_disk_full()
            || segments > 1
                && self.health.refuses_new_blocks()
                && !planted!("holds-keep-blocks-out")
    }

    /// Ends the holds that keep a full disk's room and aren't moving on, and frees what they kept.
    pub async fn end_holds_in_the_way(self: &Arc<Self>) {
        // Only the save after one hold's end shows whether another is in the way too.
        let _alone = self.ending_holds.lock().await;
        while self.are_holds_in_the_way(TIME_TO_MOVE_ON) {
            self.save_apart().await;
            if !self.are_holds_in_the_way(TIME_TO_MOVE_ON)
                || !self.holds.lock().lapse_furthest_behind()
            {
                break;
            }
            self.report_lapse(true);
        }
    }

    fn report_lapse(&self, is_too_much: bool) {
        baton_host::observe!("hold-lapsed", self.health.folder);
        tracing::warn!(is_too_much, "no longer keeping logs for a backup that has stalled");
    }
}
