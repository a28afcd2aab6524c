//! The data holds the committed transactions, whole, and nothing else.

use std::collections::BTreeSet;

use baton_model::HashMap;

use super::{Checker, Verdict, require};
use crate::history::{AttemptId, History, Register, Row};

fn expected_rows(history: &History) -> BTreeSet<Row> {
    let removed: BTreeSet<_> = history.commits().flat_map(|attempt| &attempt.removed).collect();
    let added = history.commits().flat_map(|attempt| &attempt.added);
    added.filter(|row| !removed.contains(row)).copied().collect()
}

/// Each register at the end, with the number of committed writes to it.
fn expected_versions(history: &History) -> impl Iterator<Item = (Register, u64)> {
    let mut counts = HashMap::<u64, u64>::default();
    for write in history.commits().flat_map(|attempt| &attempt.writes) {
        *counts.entry(write.key).or_default() += 1;
    }
    let registers = history.last.registers.iter();
    registers.map(move |last| (*last, counts.get(&last.key).copied().unwrap_or(0)))
}

pub fn no_commit_is_lost(history: &History) -> Verdict {
    let mut writers = HashMap::default();
    for attempt in history.commits() {
        for write in &attempt.writes {
            let (key, Some(version)) = (write.key, write.version) else { continue };
            let rival = writers.insert((key, version), attempt.id);
            require!(
                Checker::Durability,
                rival.is_none(),
                "{} and {rival:?} both committed version {version} of register {key}",
                attempt.id
            );
        }
    }
    for (last, writes) in expected_versions(history) {
        require!(Checker::Durability, last.version >= writes, "{writes} commits left {last:?}");
    }
    let lost = expected_rows(history).into_iter().find(|row| !history.last.rows.contains(row));
    require!(Checker::Durability, lost.is_none(), "{lost:?} was committed, and is gone");
    Ok(())
}

pub fn only_whole_commits_are_seen(history: &History) -> Verdict {
    let at_the_end = history.last.registers.iter().map(|last| (None, *last));
    let sightings = history.sightings().map(|(reader, seen)| (Some(reader.id), seen));
    for (reader, seen) in sightings.chain(at_the_end) {
        let writer = history.get(seen.writer).filter(|writer| history.committed(writer));
        let write = writer.and_then(|writer| writer.writes.iter().rfind(|w| w.key == seen.key));
        let whole = match write {
            Some(write) => write.version.is_none_or(|version| version == seen.version),
            None => seen.writer == AttemptId::SETUP && seen.version == 0,
        };
        require!(
            Checker::Atomicity,
            whole,
            "{reader:?} saw {seen:?}, which is not what a commit left: {:?}",
            history.get(seen.writer)
        );
    }
    for (last, writes) in expected_versions(history) {
        require!(Checker::Atomicity, last.version <= writes, "{writes} commits left {last:?}");
    }
    let expected = expected_rows(history);
    let stray = history.last.rows.difference(&expected).next();
    require!(Checker::Atomicity, stray.is_none(), "{stray:?} is there, and should not be");
    Ok(())
}
