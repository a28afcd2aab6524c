//! Finds the node on which sessions that contend for rows should meet. No answer depends on it.
//!
//! A session goes to the node that has the most contention, so a crowd grows wherever it began. Whose
//! locks it has met doesn't count, since sessions that share no row may still share its leaf.
//! A node that is full takes no more (journal/moving-sessions.md).

use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use baton_transactions::Load;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Answer, Peers, Question};

/// How often members are asked about their crowds, while any session here wants to know.
const PERIOD: Duration = Duration::from_millis(100);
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

impl Crowds {
    pub(super) fn own(&self, contests: u64, load: Load) -> Crowd {
        let mut meter = self.meter.lock();
        let elapsed = meter.at.elapsed();
        if elapsed >= PERIOD {
            let workers = baton_host::workers_for_clients();
            let times = workers.clone().map(|worker| baton_host::worker_times(worker).working);
            let worked = times.sum::<Duration>() / workers.len() as u32;
            let rate = contests.saturating_sub(meter.contests) as f32 / elapsed.as_secs_f32();
            let (busy, waits) = (worked.saturating_sub(meter.worked), load.since(meter.load));
            let crowd = Crowd {
                contests: meter.crowd.contests.midpoint(rate),
                is_full: busy > elapsed.mul_f32(MOST_BUSY)
                    && waits.admission > waits.locks + waits.blocks,
            };
            *meter = Meter { at: baton_host::now(), contests, worked, load, crowd };
        }
        meter.crowd
    }
}

impl Survey {
    fn choose(&mut self, own: LifeId) -> Option<LifeId> {
        let candidates = self.crowds.iter().filter(|(life, crowd)| *life == own || !crowd.is_full);
        let &(best, _) = candidates.max_by(|a, b| a.1.contests.total_cmp(&b.1.contests))?;
        (best != own).then_some(())?;
        self.moves_left = self.moves_left.checked_sub(1)?;
        Some(best)
    }
}

impl Peers {
    /// The other member, if any, that a contending session should move to now.
    pub fn meeting_place(self: &Arc<Self>) -> Option<LifeId> {
        let (own, mut survey) = (self.life.id(), self.crowds.survey.lock());
        if survey.asked.elapsed() >= PERIOD {
            survey.asked = baton_host::now();
            self.life.spawn(self.clone().survey_crowds());
        }
        (survey.answered.elapsed() < STALE).then(|| survey.choose(own))?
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
        let crowds = crowds.iter().map(|&(contests, is_full)| Crowd { contests, is_full });
        let crowds = (1..).map(LifeId).zip(crowds).collect();
        let mut survey = Survey { crowds, moves_left: 1, ..Survey::default() };
        let chosen = survey.choose(LifeId(1));
        assert_eq!(survey.choose(LifeId(1)), None);
        chosen.map(|life| life.0)
    }

    #[test]
    fn a_session_joins_the_largest_crowd_that_has_room() {
        assert_eq!(choice(&[(10.0, false), (30.0, false), (20.0, false), (90.0, true)]), Some(2));
        assert_eq!(choice(&[(10.0, true), (5.0, false), (90.0, true)]), None);
    }
}
