//! Transaction IDs, their outcomes, and sequence values.

use baton_model::HashSet;

use super::{Checker, Verdict, require};
use crate::history::{Ending, History, Outcome};

pub fn answers_are_true_and_final(history: &History) -> Verdict {
    for attempt in &history.attempts {
        let (id, committed) = (attempt.id, history.committed(attempt));
        let definite = attempt.answers.iter().filter(|said| said.outcome != Outcome::InProgress);
        let known = definite.map(|said| said.during.end).chain(attempt.acknowledged()).min();
        for answer in &attempt.answers {
            let fits = match answer.outcome {
                Outcome::Committed => committed && attempt.commit_sent <= Some(answer.during.end),
                Outcome::Aborted => !committed,
                Outcome::InProgress => known.is_none_or(|known| answer.during.start <= known),
            };
            require!(Checker::Outcome, fits, "{id} cannot be {answer:?}: {attempt:?}");
        }
        let looked_up =
            attempt.ending != Ending::Unknown || attempt.xid.is_none() || known.is_some();
        require!(Checker::Outcome, looked_up, "no node gave the outcome of {id}");
    }
    Ok(())
}

pub fn nothing_is_issued_twice(history: &History) -> Verdict {
    let mut seen = HashSet::default();
    let xids = history.attempts.iter().filter_map(|attempt| attempt.xid);
    let serials = history
        .serials
        .iter()
        .flat_map(|serial| [("ordered value", serial.ordered), ("cached value", serial.cached)]);
    for (kind, value) in xids.map(|xid| ("transaction ID", xid)).chain(serials) {
        require!(Checker::Outcome, seen.insert((kind, value)), "{kind} {value} was issued twice");
    }
    Ok(())
}

/// A value that is drawn after another was returned is higher, on any node.
pub fn ordered_values_rise(history: &History) -> Verdict {
    let mut falling: Vec<_> = history.serials.iter().collect();
    falling.sort_by_key(|serial| std::cmp::Reverse(serial.ordered));
    let Some(mut first_returned) = falling.first().copied() else { return Ok(()) };
    for serial in falling {
        let in_order = serial.during.start <= first_returned.during.end;
        require!(Checker::Outcome, in_order, "{serial:?} was drawn after {first_returned:?}");
        first_returned = std::cmp::min_by_key(first_returned, serial, |it| it.during.end);
    }
    Ok(())
}

pub fn a_proxy_resets_only_behind_a_commit(history: &History) -> Verdict {
    for attempt in history.resets.iter().filter_map(|&id| history.get(id)) {
        require!(Checker::Continuity, history.committed(attempt), "it was reset: {attempt:?}");
    }
    Ok(())
}
