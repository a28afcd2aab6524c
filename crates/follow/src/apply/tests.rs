//! Reduction against a plain map, and the cutting of batches.

use std::collections::BTreeMap;

use baton_pgoutput::{Datum, Identity, Lsn, Message, Old, Relation, Time, Tuple};
use proptest::prelude::*;

use super::batch::Cutter;
use super::reduce::{Change, Reduction, Write};
use super::replay::Replay;
use crate::catalog::tests::built_in;
use crate::catalog::{Column, Kind};
use crate::progress::Commit;
use crate::sql::Name;
use crate::table::{Action, Form, Table};

const DIGITS: [u8; 6] = *b"012345";

/// A key, a small value and a large one.
type Rows = BTreeMap<u8, [u8; 3]>;

fn table(has_whole_rows: bool) -> Table {
    let column = |name: &str| Column {
        name: name.into(),
        ty: built_in("text", -1),
        number: 0,
        alias: None,
        operators: String::new(),
        kind: Kind::Plain,
    };
    let name = Name { schema: "public".into(), name: "t".into() };
    Table {
        oid: 1,
        name,
        columns: ["k", "v", "large"].map(column).into(),
        key: vec![0],
        has_whole_rows,
        has_other_keys: false,
        owner: Default::default(),
    }
}

fn tuple(row: [u8; 3], large: Option<Datum<'static>>) -> Tuple {
    let text = |at: usize| Datum::Text(std::slice::from_ref(&row[at]));
    [text(0), text(1), large.unwrap_or(text(2))].into_iter().collect()
}

/// Does what the target would, which requires each row to be there, or not to be.
fn run(Write { action, rows: given, .. }: Write<'_>, rows: &mut Rows) {
    for given in given {
        let value = |at: usize| match given[at] {
            Datum::Text(&[digit]) => digit,
            other => panic!("{other:?} is written"),
        };
        let (key, set): (_, &[usize]) = match &action {
            Action::Insert => (None, &[0, 1, 2]),
            Action::Delete => (Some(0), &[]),
            Action::Update(set) => (Some(0), set),
            Action::Replace(set) => (Some(3), set),
        };
        let mut row = key.map_or([0; 3], |at| rows.remove(&value(at)).expect("the row is there"));
        set.iter().for_each(|&at| row[at] = value(at));
        assert!(action == Action::Delete || rows.insert(row[0], row).is_none(), "the key is taken");
    }
}

proptest! {
    #[test]
    fn reduced_changes_leave_the_same_rows(
        steps in prop::collection::vec((0..4, prop::array::uniform3(prop::sample::select(&DIGITS[..])), any::<bool>()), 0..40),
        is_full: bool,
    ) {
        let before = Rows::from_iter(DIGITS[..3].iter().map(|&key| (key, [key; 3])));
        let (mut rows, mut changes) = (before.clone(), Vec::new());
        for (kind, [key, other, large], keeps_large) in steps {
            let Some(old) = rows.remove(&key) else {
                rows.insert(key, [key, other, large]);
                changes.push((None, Some(tuple(rows[&key], None)), true));
                continue;
            };
            let sent = if is_full { Old::Row(tuple(old, None)) } else { Old::Key(tuple(old, Some(Datum::Null))) };
            if kind == 0 {
                changes.push((Some(sent), None, false));
                continue;
            }
            let new_key = if kind == 1 && !rows.contains_key(&other) { other } else { key };
            rows.insert(new_key, [new_key, other, if keeps_large { old[2] } else { large }]);
            let new = tuple(rows[&new_key], keeps_large.then_some(Datum::Unchanged));
            changes.push(((is_full || new_key != key).then_some(sent), Some(new), false));
        }
        let table = table(is_full);
        for form in [Form::Sets, Form::Singly] {
            let (mut reduction, mut target) = (Reduction::new(form), before.clone());
            for change in &changes {
                reduction.add(&table, match change {
                    (_, Some(new), true) => Change::Insert(new),
                    (old, Some(new), false) => Change::Update(old.as_ref(), new),
                    (old, None, _) => Change::Delete(old.as_ref().unwrap()),
                });
            }
            let writes = reduction.take();
            prop_assert!(form == Form::Singly || !reduction.ordered.is_empty() || writes.len() <= 4);
            writes.into_iter().for_each(|write| run(write, &mut target));
            prop_assert_eq!(&target, &rows);
        }
    }
}

/// Table 1 was copied at 20, and nothing from 100 on is wanted.
fn cutter() -> Cutter {
    let mut cutter = Cutter::new(BTreeMap::new(), [(1, Lsn(20))].into(), Lsn(5), Lsn(100));
    let (schema, name) = ("public".into(), "t".into());
    let relation = Relation { oid: 1, schema, name, identity: Identity::Full, columns: Vec::new() };
    cutter.take(Message::Relation(relation), 0).unwrap();
    cutter
}

fn begin(cutter: &mut Cutter, commit: u64, rows: usize) {
    cutter.take(Message::Begin { commit: Lsn(commit), time: Time(0), xid: 0 }, 0).unwrap();
    for _ in 0..rows {
        cutter.take(Message::Insert { table: 1, new: Tuple::from_iter([]) }, 1 << 20).unwrap();
    }
}

fn commit(cutter: &mut Cutter, commit: u64) {
    cutter
        .take(Message::Commit { commit: Lsn(commit), end: Lsn(commit + 1), time: Time(0) }, 0)
        .unwrap();
}

/// Each batch's count of changes, and its ends.
fn batches(cutter: &mut Cutter) -> Vec<(usize, Vec<u64>)> {
    cutter.cut();
    let all = cutter.full.drain(..);
    all.map(|it| (it.changes.len(), it.ends.iter().map(|end| end.position.0).collect())).collect()
}

#[test]
fn a_batch_has_what_committed_between_the_copy_and_the_limit() {
    let mut cutter = cutter();
    for at in [19, 20, 30] {
        begin(&mut cutter, at, 1);
        commit(&mut cutter, at);
    }
    begin(&mut cutter, 100, 0);
    assert!(cutter.is_at_limit());
    assert_eq!(batches(&mut cutter), [(2, vec![21, 31, 100])]);
}

#[test]
fn no_position_passes_an_open_transaction_and_a_huge_one_comes_alone() {
    let mut cutter = cutter();
    begin(&mut cutter, 30, 1);
    commit(&mut cutter, 30);
    cutter.pass(Lsn(35)).unwrap();
    begin(&mut cutter, 40, 8);
    cutter.pass(Lsn(50)).unwrap();
    assert_eq!(batches(&mut cutter), [(1, vec![31, 35]), (4, vec![]), (4, vec![])]);
    commit(&mut cutter, 40);
    begin(&mut cutter, 60, 1);
    commit(&mut cutter, 60);
    assert_eq!(batches(&mut cutter), [(0, vec![41]), (1, vec![61])]);
    let repeated = Message::Begin { commit: Lsn(60), time: Time(0), xid: 0 };
    assert!(cutter.take(repeated, 0).is_err());
}

#[test]
fn what_the_slot_has_not_confirmed_must_end_as_it_was_applied() {
    // The slot has confirmed 25, and the target is at 50.
    let replay = |last: Option<(u64, i64)>, commits: &[u64]| {
        let mut cutter = cutter();
        let last = last.map(|(end, time)| Commit { end: Lsn(end), time: Time(time) });
        (cutter.position, cutter.replay) = (Lsn(50), Replay::new(Lsn(25), Lsn(50), last));
        for &at in commits {
            begin(&mut cutter, at, 8);
            commit(&mut cutter, at);
        }
        begin(&mut cutter, 48, 0);
        commit(&mut cutter, 48);
        cutter.pass(Lsn(49)).unwrap();
        assert!(cutter.replay.is_some());
        cutter.pass(Lsn(50)).ok()?;
        begin(&mut cutter, 50, 1);
        commit(&mut cutter, 50);
        Some(batches(&mut cutter))
    };
    for (last, commits) in [(None, &[][..]), (Some((25, 0)), &[]), (Some((41, 0)), &[30, 40])] {
        assert_eq!(replay(last, commits), Some(vec![(1, vec![51])]));
    }
    for commits in [&[][..], &[30], &[40, 45]] {
        assert_eq!(replay(Some((41, 0)), commits), None);
    }
    assert_eq!(replay(Some((41, 7)), &[40]), None);
    assert_eq!(replay(Some((25, 0)), &[40]), None);
}
