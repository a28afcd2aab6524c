//! Isolation and visibility, as one question: can every commit and every snapshot be given an
//! instant, inside the time that its client waited, so that all readings are explained?
//!
//! Versions order the instants. A cycle in that order breaks isolation. An order that has no cycle
//! but does not fit the clients' clocks is a stale read, or a read from the future. The idea of
//! recovering the order from the values is Elle's (Kingsbury and Alvaro, 2020).

use std::collections::BTreeMap;
use std::ops::Range;

use baton_host::Instant;
use baton_model::HashMap;

use super::{Checker, Verdict, Violation, require};
use crate::history::{Attempt, AttemptId, History, Isolation, Reading};

const NEVER: Instant = Instant::from_nanos(u64::MAX);

struct Point {
    attempt: AttemptId,
    /// Which of the attempt's readings took this snapshot. `None` for its commit.
    reading: Option<usize>,
    within: Range<Instant>,
    later: Vec<usize>,
    earlier: Vec<usize>,
}

#[derive(Default)]
struct Order {
    points: Vec<Point>,
    commits: HashMap<AttemptId, usize>,
    /// The commit that wrote each version of each register, where that is known.
    versions: BTreeMap<(u64, u64), usize>,
}

pub fn commits_and_snapshots_fit_one_timeline(history: &History) -> Verdict {
    let mut order = Order::default();
    order.add_commits(history);
    history.attempts.iter().for_each(|attempt| order.add_snapshots(attempt));
    order.place()?;
    if history.heard.is_empty() {
        return Ok(());
    }
    // Listeners hear the commits in the order of those same instants.
    for pair in history.heard.iter().flat_map(|heard| heard.windows(2)) {
        let [first, next] = [0, 1].map(|at| order.commits.get(&pair[at].writer).copied());
        order.precede(first, next);
    }
    order.place().map_err(|misfit| Violation { checker: Checker::Notifications, ..misfit })
}

impl Order {
    fn add(&mut self, attempt: AttemptId, reading: Option<usize>, within: Range<Instant>) -> usize {
        self.points.push(Point { attempt, reading, within, later: vec![], earlier: vec![] });
        self.points.len() - 1
    }

    fn precede(&mut self, first: Option<usize>, second: Option<usize>) {
        if let (Some(first), Some(second)) = (first, second)
            && first != second
        {
            self.points[first].later.push(second);
            self.points[second].earlier.push(first);
        }
    }

    fn add_commits(&mut self, history: &History) {
        for attempt in history.commits() {
            let sent = attempt.commit_sent.expect("a commit was sent");
            let commit = self.add(attempt.id, None, sent..attempt.acknowledged().unwrap_or(NEVER));
            self.commits.insert(attempt.id, commit);
            let known = attempt.writes.iter().filter_map(|w| Some(((w.key, w.version?), commit)));
            self.versions.extend(known);
        }
        for (_, seen) in history.sightings() {
            if let Some(&commit) = self.commits.get(&seen.writer) {
                self.versions.insert((seen.key, seen.version), commit);
            }
        }
        for ((key, version), commit) in self.versions.clone() {
            self.precede(Some(commit), self.overwriter(key, version));
        }
    }

    fn overwriter(&self, key: u64, version: u64) -> Option<usize> {
        self.versions.range((key, version + 1)..(key + 1, 0)).next().map(|(_, &commit)| commit)
    }

    fn add_snapshots(&mut self, attempt: &Attempt) {
        let mut snapshot = None;
        for (index, reading) in attempt.readings.iter().enumerate() {
            let previous = snapshot;
            if attempt.isolation == Isolation::ReadCommitted {
                snapshot = Some(self.add(attempt.id, Some(index), reading.during.clone()));
            } else if index == 0 {
                snapshot = Some(self.add(attempt.id, Some(0), attempt.began..reading.during.end));
            }
            self.precede(previous, snapshot);
            self.explain(attempt, reading, snapshot);
        }
        self.precede(snapshot, self.commits.get(&attempt.id).copied());
    }

    fn explain(&mut self, attempt: &Attempt, reading: &Reading, snapshot: Option<usize>) {
        let commit = self.commits.get(&attempt.id).copied();
        let holds_until_commit = reading.locked
            || attempt.isolation == Isolation::Serializable && attempt.changes_data();
        for seen in reading.registers.iter().filter(|seen| seen.writer != attempt.id) {
            let overwriter = self.overwriter(seen.key, seen.version);
            self.precede(self.commits.get(&seen.writer).copied(), snapshot);
            self.precede(snapshot, overwriter);
            self.precede(commit.filter(|_| holds_until_commit), overwriter);
        }
    }

    /// Gives each point the earliest instant that the points before it allow.
    fn place(&self) -> Verdict {
        let mut unplaced: Vec<_> = self.points.iter().map(|point| point.earlier.len()).collect();
        let mut ready: Vec<_> = (0..unplaced.len()).filter(|&id| unplaced[id] == 0).collect();
        let mut instants: Vec<_> = self.points.iter().map(|point| point.within.start).collect();
        let mut pushed_by = vec![None; self.points.len()];
        while let Some(id) = ready.pop() {
            require!(
                Checker::Visibility,
                pushed_by[id].is_none() || instants[id] < self.points[id].within.end,
                "the first of these ended before the last began: {}",
                self.describe(std::iter::successors(Some(id), |&id| pushed_by[id]))
            );
            for &next in &self.points[id].later {
                if instants[next] < instants[id] {
                    (instants[next], pushed_by[next]) = (instants[id], Some(id));
                }
                unplaced[next] -= 1;
                ready.extend((unplaced[next] == 0).then_some(next));
            }
        }
        let stuck = |id: &usize| unplaced[*id] > 0;
        let mut path = Vec::from_iter((0..unplaced.len()).find(stuck));
        while let Some(&last) = path.last() {
            let before = self.points[last].earlier.iter().copied().rfind(stuck);
            let before = before.expect("an unplaced point waits for another");
            if let Some(start) = path.iter().position(|&id| id == before) {
                let cycle = self.describe(path[start..].iter().copied().chain([before]));
                return Err(Checker::Isolation.violation(cycle));
            }
            path.push(before);
        }
        Ok(())
    }

    fn describe(&self, path: impl Iterator<Item = usize>) -> String {
        let names = path.map(|id| match &self.points[id] {
            Point { attempt, reading: Some(index), .. } => format!("reading {index} of {attempt}"),
            Point { attempt, .. } => format!("the commit of {attempt}"),
        });
        names.collect::<Vec<_>>().join(", which comes after ")
    }
}
