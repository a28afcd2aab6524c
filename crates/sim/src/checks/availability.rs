//! Who must answer during an outage, and who must not.

use std::ops::Range;
use std::time::Duration;

use baton_host::Instant;

use super::{Checker, Verdict, require};
use crate::history::{Ending, History};

pub const LONGEST_STALL: Duration = Duration::from_secs(5);
/// A victim that still hears the others, or whose clients change blocks directly, goes on until it is fenced.
const TIME_TO_FENCE: Duration = Duration::from_secs(3);

pub fn survivors_keep_answering(history: &History) -> Verdict {
    for outage in &history.outages {
        for silence in history.silences.iter().filter(|s| !outage.victims.contains(&s.node)) {
            let (from, to) = (&silence.during, &outage.during);
            let overlap = from.end.min(to.end) - from.start.max(to.start);
            require!(Checker::Availability, overlap <= LONGEST_STALL, "{silence:?} in {outage:?}");
        }
        let late = outage.during.start + LONGEST_STALL..outage.during.end;
        let served = history.commits().any(|attempt| {
            attempt.changes_data() && attempt.acknowledged().is_some_and(|at| late.contains(&at))
        });
        require!(Checker::Availability, served, "nothing committed at the end of {outage:?}");
    }
    Ok(())
}

/// The cluster's progress says nothing of a client that starves.
pub fn nobody_waits_long_in_a_calm(history: &History) -> Verdict {
    for calm in &history.calms {
        for silence in &history.silences {
            let overlap = silence.during.end.min(calm.end) - silence.during.start.max(calm.start);
            require!(Checker::Availability, overlap <= LONGEST_STALL, "{silence:?} in {calm:?}");
        }
    }
    Ok(())
}

pub fn victims_stop_committing(history: &History) -> Verdict {
    let minorities = history.minorities.iter().map(|outage| (outage, Duration::ZERO));
    for (outage, grace) in history.outages.iter().map(|it| (it, TIME_TO_FENCE)).chain(minorities) {
        let fenced = outage.during.start + grace..outage.during.end;
        for attempt in history.attempts.iter().filter(|a| outage.victims.contains(&a.node)) {
            let committed = matches!(attempt.ending, Ending::Acknowledged(at) if fenced.contains(&at))
                && attempt.commit_sent.is_some_and(|sent| fenced.contains(&sent))
                && attempt.changes_data();
            require!(Checker::Fencing, !committed, "{} committed in {outage:?}", attempt.id);
        }
    }
    Ok(())
}

/// What was sent after storage lost its majority can be neither read nor committed until that is back.
pub fn one_mirror_serves_nobody(history: &History) -> Verdict {
    for blackout in &history.blackouts {
        for attempt in &history.attempts {
            let commit = match attempt.ending {
                Ending::Acknowledged(at) if attempt.changes_data() => {
                    attempt.commit_sent.map(|sent| sent..at)
                }
                _ => None,
            };
            let readings = attempt.readings.iter().map(|reading| reading.during.clone());
            let within = |wait: Range<Instant>| {
                blackout.contains(&wait.start) && blackout.contains(&wait.end)
            };
            let served = readings.chain(commit).any(within);
            require!(Checker::Fencing, !served, "{} was served in {blackout:?}", attempt.id);
        }
    }
    Ok(())
}
