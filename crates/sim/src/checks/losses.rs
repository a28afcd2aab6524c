//! What a disaster may take: commits from after a known moment, each of them whole.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_host::Instant;

use crate::history::{Attempt, Ending, FinalState, History, Outcome, Row};
use crate::scenario::Stack;

/// Rewrites the attempts that began `during` the disaster as committed or aborted, by their last
/// answer or else by the `last` state. Any whose outcome was known before `safe` stays as it is.
pub fn forgive(
    history: &mut History,
    stack: Stack,
    last: &FinalState,
    during: Range<Instant>,
    safe: Instant,
) {
    // A reset behind a commit was due, even if that commit is struck now.
    for attempt in &history.attempts {
        if attempt.answers.iter().any(|said| said.outcome == Outcome::Committed) {
            history.resets.retain(|&id| id != attempt.id);
        }
    }
    let mut rows = last.rows.clone();
    let attempts = history.attempts.iter_mut().filter(|attempt| during.contains(&attempt.began));
    for attempt in attempts.rev() {
        let definite = attempt.answers.iter().filter(|said| said.outcome != Outcome::InProgress);
        let known = definite.map(|said| said.during.end).chain(attempt.acknowledged()).min();
        if known.is_none_or(|known| known >= safe) {
            let is_kept = match (stack, attempt.xid, attempt.answers.last()) {
                (Stack::Sql, Some(_), Some(said)) => said.outcome == Outcome::Committed,
                (Stack::Sql, ..) => has_left_a_trace(attempt, last, &rows),
                (Stack::Blocks, ..) => has_left_its_receipt(attempt, last),
            };
            settle(attempt, is_kept, during.end);
        }
        if attempt.acknowledged().is_some() {
            rows.extend(&attempt.removed);
        }
    }
    history.serials.retain(|serial| serial.during.end < safe);
}

/// One that is kept still has its readings, so it is caught if it built on one that is lost.
fn settle(attempt: &mut Attempt, is_kept: bool, recovered: Instant) {
    let acknowledged = attempt.acknowledged().unwrap_or(recovered);
    attempt.answers.retain(|said| said.during.start >= recovered);
    if attempt.ending != Ending::Aborted {
        attempt.ending = if is_kept { Ending::Acknowledged(acknowledged) } else { Ending::Aborted };
    }
    if !is_kept || !attempt.changes_data() {
        attempt.readings.clear();
    }
}

/// `rows` are those that are there, or that a later commit removed.
fn has_left_a_trace(attempt: &Attempt, last: &FinalState, rows: &BTreeSet<Row>) -> bool {
    let version = |key| last.registers.iter().find(|it| it.key == key).map(|it| it.version);
    let is_reached = |key, written: Option<u64>| written.is_some() && written <= version(key);
    let is_removal = !attempt.changes_data() && !attempt.removed.is_empty();
    attempt.added.iter().any(|row| rows.contains(row))
        || attempt.acknowledged().is_some()
            && (attempt.writes.iter().any(|write| is_reached(write.key, write.version))
                || is_removal && attempt.removed.iter().all(|row| !last.rows.contains(row)))
}

/// A client's receipt is the highest key of each of its writes, and nobody else writes it.
fn has_left_its_receipt(attempt: &Attempt, last: &FinalState) -> bool {
    let receipt = attempt.writes.iter().map(|write| write.key).max();
    let last = last.registers.iter().find(|register| Some(register.key) == receipt);
    last.is_some_and(|last| {
        attempt.id == last.writer || attempt.id < last.writer && attempt.acknowledged().is_some()
    })
}
