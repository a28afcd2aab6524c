//! The cluster's time, which `now()` and its kin read in place of the machine's clock (rule 27).
//!
//! A node *follows* the mirrors: it keeps measuring their clocks against its own monotonic one, and goes by
//! the time that a majority of them has reached. So neither its own wall clock nor one mirror's can lead it astray.
//! If it has measured only two of three, the time that was given out so far shows which of them is wrong.
//!
//! That leaves nodes a fraction of a round trip apart. So each message between members, and each tick,
//! also carries its sender's time, and the receiver *hears* it: none of its later readings is as low. This is
//! a hybrid logical clock (Kulkarni and others, OPODIS 2014), except that a clock which is ahead of the mirrors
//! doesn't stand still until they have caught up. It runs at half speed.

use std::sync::atomic::{AtomicI64, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use baton_host::{Instant, planted};
use baton_model::LifeId;
use serde::{Deserialize, Serialize};

use crate::seats::MAX_MIRRORS;

/// The least step that SQL can show.
const STEP: i64 = 1000;
/// However slow an answer, no node is put further ahead of a mirror's clock than this.
const MAX_LEAD: i64 = 100_000_000;
/// Two clocks that are this close vouch for each other.
const AGREEMENT: i64 = 1_000_000_000;
/// Two clocks are taken to drift apart by at most one part in so many.
const DRIFT: i64 = 10_000;
/// An offset that loses to any other, and leaves room for arithmetic.
const UNSET: i64 = i64::MIN / 2;

/// Nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub i64);

impl Time {
    /// By this machine's own clock. One that is past the year 2116 is read as that.
    pub fn of_machine() -> Self {
        let since = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self(since.as_nanos().min(-UNSET as u128) as i64)
    }

    #[must_use]
    pub fn after(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_nanos() as i64)
    }

    /// Zero unless it is the later one.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

impl From<Time> for SystemTime {
    fn from(time: Time) -> Self {
        UNIX_EPOCH + time.since(Time(0))
    }
}

fn nanos(instant: Instant) -> i64 {
    instant.as_nanos() as i64
}

/// What one process knows of the cluster's time.
pub struct ClusterTime {
    /// What to add to the monotonic clock, to get the mirrors' time.
    offset: AtomicI64,
    /// The same for the latest that their time may be, whatever the unmeasured ones show.
    possible: AtomicI64,
    /// What to add to half of the monotonic clock, to get past all that has been read or heard.
    floor: AtomicI64,
    /// The latest time that was read from the machine's clock, for want of the mirrors'.
    unguided: AtomicI64,
    /// The latest that a majority of the mirrors has been told.
    kept: AtomicI64,
    /// The latest that this process has made durable.
    stored: AtomicI64,
    /// The last life of this process that was past all commits from before it. The process may have slept
    /// through many since that life was evicted.
    has_past: AtomicU32,
}

impl Default for ClusterTime {
    fn default() -> Self {
        let (unguided, kept, stored, has_past) = Default::default();
        let [offset, possible, floor] = [UNSET; 3].map(AtomicI64::new);
        Self { offset, possible, floor, unguided, kept, stored, has_past }
    }
}

impl ClusterTime {
    /// No earlier than any reading before it, and later than all that has been heard. Below level 3 the
    /// mirrors can't be asked, so it is the machine's time.
    pub fn read(&self) -> Time {
        if planted!("rule-27-each-node-has-its-own-time") {
            return Time::of_machine();
        } else if !self.is_following() {
            let own = Time::of_machine();
            self.unguided.store(own.0, SeqCst);
            return own.max(self.to_tell());
        }
        let now = nanos(baton_host::now());
        let time = self.at(now);
        self.floor.fetch_max(time - now / 2, SeqCst);
        Time(time)
    }

    /// What a message carries. It never comes from the machine's own clock.
    pub fn to_tell(&self) -> Time {
        Time(self.at(nanos(baton_host::now())).max(0))
    }

    fn at(&self, now: i64) -> i64 {
        (now + self.offset.load(SeqCst)).max(now / 2 + self.floor.load(SeqCst))
    }

    /// Makes all later readings later than this.
    pub fn hear(&self, time: Time) {
        if time > Time(0) {
            let now = nanos(baton_host::now());
            self.floor.fetch_max(time.0.min(-UNSET) + STEP - now / 2, SeqCst);
        }
    }

    pub fn is_following(&self) -> bool {
        self.offset.load(SeqCst) != UNSET
    }

    /// The latest that the mirrors' clocks may show. It may go back, and means nothing until they are followed.
    pub fn of_mirrors(&self) -> Time {
        Time(nanos(baton_host::now()) + self.possible.load(SeqCst))
    }

    pub(crate) fn follow(&self, offsets: Offsets) {
        let (own, now) = (self.unguided.swap(0, SeqCst), nanos(baton_host::now()));
        let offset = offsets.choose(self.at(now) - now);
        // A member that was idle or frozen has read nothing of late, but others may have committed by now.
        self.floor.fetch_max(self.at(now) - now / 2, SeqCst);
        // As the level rises, a machine's clock hands over without a step back, unless it was wild.
        if own <= now + offset + 10 * MAX_LEAD {
            self.hear(Time(own));
        }
        self.possible.store(offsets.possible, SeqCst);
        self.offset.store(offset, SeqCst);
    }

    /// Whether any node's next tick will take it past this time, even if this node dies.
    pub fn is_kept(&self, time: Time) -> bool {
        time.0 <= self.kept.load(SeqCst)
    }

    pub(crate) fn note_kept(&self, time: Time) {
        self.kept.fetch_max(time.0, SeqCst);
    }

    /// Whether a cold start will go on from a later time.
    pub fn is_stored(&self, time: Time) -> bool {
        time.0 <= self.stored.load(SeqCst) || planted!("rule-27-only-commits-store-their-time")
    }

    pub fn note_stored(&self, time: Time) {
        self.stored.fetch_max(time.0, SeqCst);
    }

    pub fn has_past(&self, life: LifeId) -> bool {
        self.has_past.load(SeqCst) == life.0
    }

    /// Call it once the times that the database has stored have been heard.
    pub fn note_past(&self, life: LifeId) {
        self.has_past.fetch_max(life.0, SeqCst);
    }

    /// The mirrors are told only times that have a past, and only by ticks, which a fenced life can't take.
    pub(crate) fn for_mirrors(&self, life: LifeId) -> Time {
        if self.has_past(life) { self.to_tell() } else { Time(0) }
    }

    /// Hears what the mirrors that answered a tick remember. Any one of them may have slept through the
    /// last commit. But in a majority, one was told its time, or has been told a later one since it restarted.
    pub(crate) fn hear_from_mirrors(
        &self,
        life: LifeId,
        remembered: impl Iterator<Item = Time>,
        quorum: usize,
    ) {
        let heard = remembered.filter(|&it| it > Time(0)).inspect(|&it| self.hear(it)).count();
        if heard >= quorum && !self.has_past(life) {
            self.note_past(life);
        }
    }
}

/// What a node has measured of the mirrors' clocks, as offsets from its monotonic one.
#[derive(Default)]
pub(crate) struct Survey([Option<Bounds>; MAX_MIRRORS]);

#[derive(Clone, Copy)]
struct Bounds {
    least: i64,
    most: i64,
    at: i64,
}

/// Where the mirrors' time lies. The two differ only while a mirror has never been measured.
#[derive(Clone, Copy)]
pub(crate) struct Offsets {
    /// A majority has reached this.
    reached: i64,
    possible: i64,
    /// That of the machine's own clock.
    own: i64,
}

impl Offsets {
    /// `given` is the offset of the time that was given out so far. If that is nearer to the later clock, the
    /// earlier is the wrong one. A leap can't be taken back, so it also needs the word of the machine's clock.
    fn choose(self, given: i64) -> i64 {
        let Self { reached, possible, own } = self;
        if given <= reached.midpoint(possible).max(reached + MAX_LEAD) {
            reached
        } else if (own - possible).abs() <= AGREEMENT {
            possible
        } else {
            given.min(possible)
        }
    }
}

impl Survey {
    /// The mirror read its clock at some moment between the question and the answer.
    pub fn add(&mut self, seat: usize, [asked, answered]: [Instant; 2], clock: Time) {
        let at = nanos(answered);
        let mut new = Bounds { least: clock.0 - at, most: clock.0 - nanos(asked), at };
        if let Some(old) = self.0[seat] {
            let drift = (at - old.at) / DRIFT;
            let (least, most) = (new.least.max(old.least - drift), new.most.min(old.most + drift));
            // Otherwise its clock has been set, or this machine has slept.
            if least <= most {
                (new.least, new.most) = (least, most);
            }
        }
        self.0[seat] = Some(new);
    }

    /// `None` until `quorum` mirrors have answered. A silent one counts as it was last measured. The
    /// machine's `own` clock stands for any that it can't be told from.
    pub fn offsets(&self, quorum: usize, (own, now): (Time, Instant)) -> Option<Offsets> {
        let own = own.0 - nanos(now);
        let estimate = |Bounds { least, most, .. }| {
            let most = most.min(least + MAX_LEAD);
            if (least..=most).contains(&own) { own } else { least.midpoint(most) }
        };
        let mut offsets = self.0.map(|bounds| bounds.map(estimate));
        offsets.sort_unstable();
        let quorum = if planted!("rule-27-one-mirror-sets-the-time") { 1 } else { quorum };
        let reached = offsets[MAX_MIRRORS - quorum]?;
        let is_decided =
            offsets[0].is_some() || planted!("rule-27-slow-mirror-of-two-sets-the-time");
        let possible = if is_decided { reached } else { offsets[MAX_MIRRORS - 1]? };
        Some(Offsets { reached, possible, own })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_000_000;
    const HOUR: i64 = 3_600_000 * MS;

    /// The offsets, in milliseconds, of mirrors that answer in 2 ms, and that of the machine's clock.
    fn offset(mirrors: &[i64], own: i64) -> Option<i64> {
        let (mut survey, at) = (Survey::default(), |ms| Instant::from_nanos((ms * MS) as u64));
        for (seat, offset) in mirrors.iter().enumerate() {
            survey.add(seat, [at(10), at(12)], Time((11 + offset) * MS));
        }
        survey.offsets(2, (Time((12 + own) * MS), at(12))).map(|it| it.choose(UNSET) / MS)
    }

    #[test]
    fn a_wild_clock_counts_for_nothing() {
        let wild = HOUR / MS;
        assert_eq!(offset(&[500], 500), None);
        assert_eq!(offset(&[500, wild, 510], wild), Some(510));
        assert_eq!(offset(&[500, -wild, 510], -wild), Some(500));
        assert_eq!(offset(&[wild, 500], wild), Some(500));
    }

    #[test]
    fn of_two_clocks_the_one_counts_that_the_time_has_gone_by() {
        let choose = |own, given| Offsets { reached: 0, possible: HOUR, own }.choose(given);
        for given in [UNSET, 0, 60_000 * MS] {
            assert_eq!(choose(HOUR, given), 0);
        }
        assert_eq!(choose(HOUR + MS, HOUR - 60_000 * MS), HOUR);
        assert_eq!(choose(0, HOUR - 60_000 * MS), HOUR - 60_000 * MS);
        assert_eq!(choose(0, 2 * HOUR), HOUR);
    }

    #[test]
    fn the_machines_clock_is_used_while_it_cannot_be_told_from_the_mirrors() {
        assert_eq!(offset(&[500, 500, 500], 501), Some(501));
        assert_eq!(offset(&[500, 500, 500], 502), Some(500));
    }

    #[test]
    fn a_slow_answer_neither_blurs_a_quick_one_nor_puts_the_time_far_ahead() {
        let (mut survey, at) = (Survey::default(), |ms| Instant::from_nanos((ms * MS) as u64));
        let offset = |survey: &Survey| survey.offsets(1, (Time(HOUR), at(0))).unwrap().reached / MS;
        survey.add(0, [at(0), at(5000)], Time(5000 * MS));
        assert_eq!(offset(&survey), 50);
        survey.add(0, [at(5000), at(5002)], Time(5001 * MS));
        survey.add(0, [at(5100), at(5190)], Time(5189 * MS));
        assert_eq!(offset(&survey), 0);
        survey.add(0, [at(5200), at(5202)], Time(201 * MS));
        assert_eq!(offset(&survey), -5000);
    }

    #[test]
    fn a_clock_that_is_ahead_runs_at_half_speed_until_the_mirrors_catch_up() {
        baton_simhost::run(1, async {
            let (time, second) = (ClusterTime::default(), Duration::from_secs(1));
            let follow =
                |offset| time.follow(Offsets { reached: offset, possible: offset, own: 0 });
            follow(HOUR);
            let before = time.read();
            follow(HOUR - 2000 * MS);
            baton_host::sleep(2 * second).await;
            assert_eq!(time.read().since(before).as_millis(), 1000);
            baton_host::sleep(3 * second).await;
            assert_eq!(time.read(), time.of_mirrors());
        });
    }
}
