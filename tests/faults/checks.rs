//! A check for each promise that must hold in every history, whatever the faults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::bank::GROUP_SIZE;
use crate::history::{Account, Ending, History, Outcome, Write};

/// Each violation's name, and a description of it.
pub type Violations = Vec<(&'static str, String)>;

pub fn violations(history: &History, ending: &Ending) -> Violations {
    let mut found = Vec::from_iter(history.forbidden.iter().map(|error| ("error", error.clone())));
    commits_and_only_commits_are_kept(history, ending, &mut found);
    outcomes_are_definite(history, ending, &mut found);
    no_update_is_lost(history, ending, &mut found);
    reads_see_whole_commits(history, &mut found);
    reads_see_all_that_came_before(history, &mut found);
    found
}

fn committed(history: &History) -> impl Iterator<Item = &Write> {
    history.writes.iter().filter(|write| write.outcome == Outcome::Committed)
}

fn commits_and_only_commits_are_kept(history: &History, ending: &Ending, found: &mut Violations) {
    let mut receipts = BTreeSet::from_iter(&ending.receipts);
    if receipts.len() < ending.receipts.len() {
        found.push(("stray-row", "a receipt is there twice".into()));
    }
    for write in &history.writes {
        match (write.outcome, receipts.remove(&write.receipt)) {
            (Outcome::Committed, false) => found.push(("lost-commit", format!("{write:?}"))),
            (Outcome::Aborted, true) => found.push(("aborted-write", format!("{write:?}"))),
            _ => {}
        }
    }
    found.extend(receipts.iter().map(|receipt| ("stray-row", format!("receipt {receipt}"))));
}

fn outcomes_are_definite(history: &History, ending: &Ending, found: &mut Violations) {
    let mut by_xid = BTreeMap::new();
    for write in &history.writes {
        if let Some(other) = write.xid.and_then(|xid| by_xid.insert(xid, write)) {
            found.push(("xid-reuse", format!("{other:?} and {write:?}")));
        }
    }
    for (xid, outcome) in &ending.outcomes {
        if let Some(write) = by_xid.get(xid).filter(|write| write.outcome != *outcome) {
            found.push(("outcome", format!("{write:?} is now {outcome:?}")));
        }
    }
}

/// Each committed update built on the one before, and the last is what the account holds.
fn no_update_is_lost(history: &History, ending: &Ending, found: &mut Violations) {
    let mut updates = BTreeMap::<i64, Vec<(i64, Account)>>::new();
    for &(delta, after) in committed(history).flat_map(|write| &write.updates) {
        updates.entry(after.id).or_default().push((delta, after));
    }
    for &last in &ending.accounts {
        let mut chain = updates.remove(&last.id).unwrap_or_default();
        chain.sort_by_key(|(_, after)| after.changes);
        let mut before = Account { id: last.id, changes: 0, balance: 0, writer: 0 };
        for (delta, after) in chain {
            if (after.changes, after.balance) != (before.changes + 1, before.balance + delta) {
                found.push(("lost-update", format!("{after:?} follows {before:?}")));
            }
            before = after;
        }
        if before != last {
            found.push(("lost-update", format!("{last:?} should have ended as {before:?}")));
        }
    }
    found.extend(updates.keys().map(|id| ("lost-update", format!("account {id} is gone"))));
}

/// A read shows only versions whose commit had been sent, and all of a transfer or none of it.
fn reads_see_whole_commits(history: &History, found: &mut Violations) {
    let writes = BTreeMap::from_iter(committed(history).map(|write| (write.receipt, write)));
    for read in &history.reads {
        let group = (0..GROUP_SIZE).map(|index| read.group * GROUP_SIZE + index);
        let mut is_whole = read.accounts.iter().map(|account| account.id).eq(group)
            && read.accounts.iter().map(|account| account.balance).sum::<i64>() == 0;
        for seen in read.accounts.iter().filter(|seen| seen.changes > 0) {
            let writer = writes.get(&seen.writer).filter(|write| {
                write.updates.iter().any(|(_, after)| after == seen)
                    && write.commit_sent.is_some_and(|sent| sent < read.ended)
            });
            let Some(writer) = writer else {
                found.push(("dirty-read", format!("{seen:?} in {read:?}")));
                continue;
            };
            is_whole &= writer.updates.iter().all(|(_, after)| {
                read.accounts
                    .iter()
                    .any(|seen| seen.id == after.id && seen.changes >= after.changes)
            });
        }
        if !is_whole {
            found.push(("snapshot", format!("{read:?}")));
        }
    }
}

/// Nothing misses a version that was acknowledged, or read, before it began. That goes for the
/// rows that updates return too, even in a transaction that aborts.
fn reads_see_all_that_came_before(history: &History, found: &mut Violations) {
    enum Event {
        Needs(usize),
        Shows,
    }
    let mut events: Vec<(Duration, Event, i64, i64)> = Vec::new();
    for write in &history.writes {
        for (_, after) in &write.updates {
            events.push((write.began, Event::Needs(write.node), after.id, after.changes - 1));
            if write.outcome == Outcome::Committed {
                events.push((write.known, Event::Shows, after.id, after.changes));
            }
        }
    }
    for read in &history.reads {
        for seen in &read.accounts {
            events.push((read.began, Event::Needs(read.node), seen.id, seen.changes));
            events.push((read.ended, Event::Shows, seen.id, seen.changes));
        }
    }
    events.sort_by_key(|(at, event, ..)| (*at, matches!(event, Event::Shows)));

    let mut shown = BTreeMap::<i64, i64>::new();
    for (at, event, account, changes) in events {
        let newest = shown.entry(account).or_default();
        match event {
            Event::Shows => *newest = changes.max(*newest),
            Event::Needs(node) if changes < *newest => found.push((
                "stale-read",
                format!("at {at:?}, node {node} gave version {changes} of {account}, not {newest}"),
            )),
            Event::Needs(_) => {}
        }
    }
}

#[test]
fn each_kind_of_violation_is_noticed() {
    use crate::history::Read;

    let at = Duration::from_secs;
    let untouched = |id| Account { id, changes: 0, balance: 0, writer: 0 };
    let before = Vec::from_iter((0..GROUP_SIZE).map(untouched));
    let mut after = before.clone();
    after[0] = Account { id: 0, changes: 1, balance: -5, writer: 1 };
    after[1] = Account { id: 1, changes: 1, balance: 5, writer: 1 };
    let write = Write {
        receipt: 1,
        client: 0,
        node: 0,
        xid: Some(9),
        updates: vec![(-5, after[0]), (5, after[1])],
        began: at(3),
        commit_sent: Some(at(4)),
        ended: at(5),
        was_looked_up: false,
        outcome: Outcome::Committed,
        known: at(5),
    };
    let read = |second, accounts: &[Account]| Read {
        node: 1,
        group: 0,
        began: at(second),
        ended: at(second + 1),
        accounts: accounts.to_vec(),
    };
    let reads = vec![read(1, &before), read(6, &after)];
    let history = History { writes: vec![write], reads, ..History::default() };
    let outcomes = vec![(9, Outcome::Committed)];
    let ending = Ending { accounts: after.clone(), receipts: vec![1], outcomes };
    assert_eq!(violations(&history, &ending), []);

    let notices = |name: &str, spoil: &dyn Fn(&mut History, &mut Ending)| {
        let (mut history, mut ending) = (history.clone(), ending.clone());
        spoil(&mut history, &mut ending);
        assert!(violations(&history, &ending).iter().any(|(found, _)| *found == name), "{name}");
    };
    notices("lost-commit", &|_, ending| ending.receipts.clear());
    notices("stray-row", &|_, ending| ending.receipts.push(2));
    notices("aborted-write", &|history, _| history.writes[0].outcome = Outcome::Aborted);
    notices("outcome", &|_, ending| ending.outcomes[0].1 = Outcome::Aborted);
    notices("xid-reuse", &|history, _| history.writes.push(history.writes[0].clone()));
    notices("lost-update", &|_, ending| ending.accounts[0] = before[0]);
    notices("dirty-read", &|history, _| history.reads[0].accounts.clone_from(&after));
    notices("snapshot", &|history, _| history.reads[1].accounts[1] = before[1]);
    notices("stale-read", &|history, _| history.reads[1].accounts.clone_from(&before));
}
