//! Who must answer during an outage, and who must not.

use std::time::Duration;

use super::{Checker, Verdict, require};
use crate::history::{Ending, History};

pub const LONGEST_STALL: Duration = Duration::from_secs(5);
/// A minority may commit until the others have noticed it and fenced it.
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

pub fn victims_stop_committing(history: &History) -> Verdict {
    for outage in &history.outages {
        let fenced = outage.during.start + TIME_TO_FENCE..outage.during.end;
        for attempt in history.attempts.iter().filter(|a| outage.victims.contains(&a.node)) {
            let committed = matches!(attempt.ending, Ending::Acknowledged(at) if fenced.contains(&at))
                && attempt.commit_sent.is_some_and(|sent| fenced.contains(&sent))
                && attempt.changes_data();
            require!(Checker::Fencing, !committed, "{} committed in {outage:?}", attempt.id);
        }
    }
    Ok(())
}
