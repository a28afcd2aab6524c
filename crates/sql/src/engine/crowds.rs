//! Finds the node on which sessions that contend for rows should meet. No answer depends on it.
//!
//! A session goes to the node that has the most contention, so a crowd grows wherever it began. Whose
//! locks it has met doesn't count, since sessions that share no row may still share its leaf. A node's
//! cache counts too, since each leaf that it lacks would be fetched with hot rows locked.
//!
//! While the sessions are still spread, chance decides which node has the most, and each would send them
//! elsewhere. So of those that come close, all choose the oldest.
//! A node that is full takes no more (journal/moving-sessions.md).

use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use baton_transactions::{Database, Load};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Answer, Peers, Question};

/// How often members are asked about their crowds, while any session here wants to know.
const PERIOD: Duration = Duration::from_millis(100);
/// Contests count for about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A node comes close if it draws this share of what the best does.
const CLOSE: f32 = 0.5;
/// A crowd has gathered on a node that has this share of all contests, and at least this many a second.
const GATHERED: f32 = 0.7;
const SMALLEST_CROWD: f32 = 20.0;
/// What was heard longer ago is not acted on.
const STALE: Duration = Duration::from_millis(500);
/// A node is full if its workers are busy for this share of their time, and its transactions wait
/// longer for them than for rows and blocks. Busy alone says little, since a fuller node batches more.
const MOST_BUSY: f32 = 0.7;
/// How many sessions a node sends off in one period, so that their load shows before more follow.
const MOVES_A_PERIOD: usize = 8;

/// What one member has lately been doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Crowd {
    /// Transactions a second that have met a rival.
    contests: f32,
    /// Those that have waited so long that `contests` has forgotten them.
    waiting: usize,
    cached_blocks: u64,
    is_full: bool,
}

#[derive(Default)]
pub(crate) struct Crowds {
    meter: Mutex<Meter>,
    survey: Mutex<Survey>,
}

/// This node's totals at the last reading, and what that reading gave.
#[derive(Default)]
struct Meter {
    at: Instant,
    contests: u64,
    worked: Duration,
    load: Load,
    crowd: Crowd,
}

#[derive(Default)]
struct Survey {
    asked: Instant,
    answered: Instant,
    crowds: Vec<(LifeId, Crowd)>,
    moves_left: usize,
}

impl Crowd {
    fn size(&self) -> f32 {
        self.contests + self.waiting as f32
    }
}

impl Crowds {
    pub(super) fn own(&self, database: &Database, cached_blocks: u64, load: Load) -> Crowd {
        let mut meter = self.meter.lock();
        let elapsed = meter.at.elapsed();
        if elapsed >= PERIOD {
            let workers = baton_host::workers_for_clients();
            let times = workers.clone().map(|worker| baton_host::worker_times(worker).working);
            let worked = times.sum::<Duration>() / workers.len() as u32;
            let contests = database.contests();
            let rate = contests.saturating_sub(meter.contests) as f32 / elapsed.as_secs_f32();
            let (busy, waits) = (worked.saturating_sub(meter.worked), load.since(meter.load));
            let crowd = Crowd {
                contests: rate
                    + (meter.crowd.contests - rate) * (-elapsed.div_duration_f32(MEMORY)).exp(),
                waiting: database.waiting_for(MEMORY),
                cached_blocks,
                is_full: busy > elapsed.mul_f32(MOST_BUSY)
                    && waits.admission > waits.locks + waits.blocks,
            };
            *meter = Meter { at: baton_host::now(), contests, worked, load, crowd };
        }
        meter.crowd
    }
}

impl Survey {
    fn choose(&mut self, own: LifeId, suffers: bool) -> Option<LifeId> {
        let all = self.crowds.iter().map(|it| it.1.size()).sum::<f32>();
        let usual = all / self.crowds.len() as f32;
        let draw = |crowd: &Crowd| (crowd.size() + usual) * crowd.cached_blocks as f32;
        let candidates =
            || self.crowds.iter().filter(|(life, crowd)| *life == own || !crowd.is_full);
        let most = candidates().map(|(_, crowd)| draw(crowd)).reduce(f32::max)?;
        let &(best, crowd) =
            candidates().filter(|(_, crowd)| draw(crowd) >= CLOSE * most).min_by_key(|it| it.0)?;
        let has_gathered = crowd.size() >= SMALLEST_CROWD.max(GATHERED * all);
        (suffers || has_gathered).then_some(())?;
        self.moves_left = self.moves_left.checked_sub(usize::from(best != own))?;
        Some(best)
    }
}

impl Peers {
    /// The member, if any, that a contending session should be on now. One that hardly `suffers`
    /// itself goes only to a crowd that has gathered already, since each of its turns from afar holds all of that up.
    pub fn meeting_place(self: &Arc<Self>, suffers: bool) -> Option<LifeId> {
        self.look_for_crowds();
        let mut survey = self.crowds.survey.lock();
        (survey.answered.elapsed() < STALE).then(|| survey.choose(self.life.id(), suffers))?
    }

    /// Asks the members about their crowds, unless that has just been done.
    pub fn look_for_crowds(self: &Arc<Self>) {
        let mut survey = self.crowds.survey.lock();
        if survey.asked.elapsed() >= PERIOD {
            survey.asked = baton_host::now();
            self.life.spawn(self.clone().survey_crowds());
        }
    }

    async fn survey_crowds(self: Arc<Self>) {
        let Ok(answers) = self.ask_all(Question::Crowd).await else { return };
        let crowds = answers.into_iter().filter_map(|(member, answer)| match answer {
            Answer::Crowd(crowd) => Some((member.life, crowd)),
            _ => None,
        });
        let mut survey = self.crowds.survey.lock();
        survey.crowds = crowds.collect();
        (survey.answered, survey.moves_left) = (baton_host::now(), MOVES_A_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where a session of life 1 goes.
    fn choice(crowds: &[(f32, bool)]) -> Option<u32> {
        let crowds = crowds.iter().map(|&(contests, is_full)| Crowd {
            contests,
            waiting: 0,
            cached_blocks: 100,
            is_full,
        });
        let crowds = (1..).map(LifeId).zip(crowds).collect();
        let mut survey = Survey { crowds, moves_left: 1, ..Survey::default() };
        let mut choose = || survey.choose(LifeId(1), true).filter(|life| life.0 != 1);
        let chosen = choose();
        assert_eq!(choose(), None);
        chosen.map(|life| life.0)
    }

    #[test]
    fn a_session_joins_the_largest_crowd_that_has_room() {
        assert_eq!(choice(&[(0.0, false), (200.0, false), (20.0, false), (300.0, true)]), Some(2));
        assert_eq!(choice(&[(10.0, true), (5.0, false), (90.0, true)]), None);
    }

    #[test]
    fn of_crowds_that_are_alike_all_choose_the_oldest_nodes() {
        assert_eq!(choice(&[(10.0, false), (30.0, false), (20.0, false)]), None);
        assert_eq!(choice(&[(0.0, false), (20.0, false), (30.0, false)]), Some(2));
    }
}
