//! Each checker notices the anomaly that it is named for, in a history made by hand.

use baton_host::Instant;
use baton_sim::checks::{Checker, check};
use baton_sim::history::*;

fn at(millis: u64) -> Instant {
    Instant::from_nanos(millis * 1_000_000)
}

/// Two registers, `x` and `y`, and what happened to them.
struct Story(History);

const X: u64 = 0;
const Y: u64 = 1;
const FIRST: (u64, u64) = (0, 0);

impl Story {
    fn new() -> Self {
        let mut history = History::default();
        history.last.registers = [X, Y].map(|key| register(key, FIRST)).to_vec();
        Self(history)
    }

    /// An attempt that sees each register at a version and writer, in one statement.
    fn read(&mut self, from: u64, to: u64, seen: &[(u64, (u64, u64))]) -> &mut Attempt {
        let id = self.0.begin(0, at(from));
        let registers = seen.iter().map(|&(key, state)| register(key, state)).collect();
        let attempt = self.0.attempt(id);
        attempt.readings.push(Reading { during: at(from)..at(to), registers, locked: false });
        attempt
    }

    /// An attempt that also commits the next version of `key`.
    fn commit(&mut self, from: u64, to: u64, seen: &[(u64, (u64, u64))], key: u64) -> &mut Attempt {
        let id = self.read(from, to, seen).id;
        let last = &mut self.0.last.registers[key as usize];
        (last.version, last.writer) = (last.version + 1, id);
        let write = Write { key, version: Some(last.version) };
        let attempt = self.0.attempt(id);
        attempt.writes.push(write);
        (attempt.commit_sent, attempt.ending) = (Some(at(from)), Ending::Acknowledged(at(to)));
        attempt
    }

    fn verdict(&self) -> Option<Checker> {
        check(&self.0).err().map(|violation| violation.checker)
    }
}

fn register(key: u64, (version, writer): (u64, u64)) -> Register {
    Register { key, version, writer: AttemptId(writer) }
}

#[test]
fn a_read_may_miss_a_commit_only_until_it_is_acknowledged() {
    for (start, verdict) in [(9, None), (10, Some(Checker::Visibility))] {
        let mut story = Story::new();
        story.commit(0, 10, &[], X);
        story.read(start, 20, &[(X, FIRST)]);
        assert_eq!(story.verdict(), verdict);
    }
}

#[test]
fn a_read_may_not_go_back_on_an_earlier_one() {
    let mut story = Story::new();
    story.commit(0, 100, &[], X);
    story.read(1, 2, &[(X, (1, 1))]);
    story.read(3, 4, &[(X, FIRST)]);
    assert_eq!(story.verdict(), Some(Checker::Visibility));
}

#[test]
fn a_lost_commit() {
    let mut story = Story::new();
    story.commit(0, 1, &[], X);
    story.0.last.registers[0] = register(X, FIRST);
    assert_eq!(story.verdict(), Some(Checker::Durability));
}

#[test]
fn a_reset_is_excused_only_behind_a_commit() {
    let blamed = Some(Checker::Continuity);
    let (committed, aborted) = (Some(Outcome::Committed), Some(Outcome::Aborted));
    for (outcome, rows, verdict) in
        [(committed, 0, None), (aborted, 0, blamed), (None, 0, blamed), (None, 1, blamed)]
    {
        let mut story = Story::new();
        let attempt = story.read(0, 1, &[(X, FIRST)]);
        (attempt.commit_sent, attempt.ending) = (Some(at(1)), Ending::Unknown);
        attempt.answers.extend(outcome.map(|outcome| Answer { during: at(2)..at(3), outcome }));
        attempt.added = vec![Row { table: "ledger", id: attempt.id }; rows];
        story.0.resets.push(AttemptId(1));
        assert_eq!(story.verdict(), verdict);
    }
}

#[test]
fn a_lost_update() {
    let mut story = Story::new();
    story.commit(0, 9, &[], X);
    story.commit(0, 9, &[], X).writes[0].version = Some(1);
    assert_eq!(story.verdict(), Some(Checker::Durability));
}

#[test]
fn a_read_of_an_aborted_write() {
    let mut story = Story::new();
    story.commit(0, 9, &[], X).ending = Ending::Aborted;
    story.0.last.registers[0] = register(X, FIRST);
    assert_eq!(story.verdict(), None);
    story.read(1, 2, &[(X, (1, 1))]);
    assert_eq!(story.verdict(), Some(Checker::Atomicity));
}

#[test]
fn a_long_fork() {
    let mut story = Story::new();
    story.commit(0, 9, &[], X);
    story.commit(0, 9, &[], Y);
    story.read(0, 9, &[(X, (1, 1)), (Y, FIRST)]);
    assert_eq!(story.verdict(), None);
    story.read(0, 9, &[(X, FIRST), (Y, (1, 2))]);
    assert_eq!(story.verdict(), Some(Checker::Isolation));
}

#[test]
fn write_skew_is_allowed_below_serializable() {
    let levels =
        [(Isolation::RepeatableRead, None), (Isolation::Serializable, Some(Checker::Isolation))];
    for (level, verdict) in levels {
        let mut story = Story::new();
        for key in [X, Y] {
            story.commit(0, 9, &[(X, FIRST), (Y, FIRST)], key).isolation = level;
        }
        assert_eq!(story.verdict(), verdict);
    }
}

#[test]
fn an_outcome_that_is_untrue_or_that_changes() {
    let answer = |millis, outcome| Answer { during: at(millis)..at(millis), outcome };
    for second in [Outcome::Aborted, Outcome::InProgress] {
        let mut story = Story::new();
        let attempt = story.commit(0, 9, &[], X);
        (attempt.ending, attempt.answers) = (Ending::Unknown, vec![answer(1, Outcome::Committed)]);
        assert_eq!(story.verdict(), None);
        story.0.attempts[0].answers.push(answer(2, second));
        assert_eq!(story.verdict(), Some(Checker::Outcome));
    }
}

#[test]
fn a_stalled_survivor_and_a_minority_that_commits() {
    let mut story = Story::new();
    story.commit(5500, 5501, &[], X).node = 1;
    story.0.outages.push(Outage { victims: vec![2], during: at(0)..at(6000) });
    assert_eq!(story.verdict(), None);
    story.commit(4000, 4001, &[], Y).node = 2;
    assert_eq!(story.verdict(), Some(Checker::Fencing));
    story.0.silences.push(Silence { node: 1, during: at(10)..at(5500) });
    assert_eq!(story.verdict(), Some(Checker::Availability));
}
