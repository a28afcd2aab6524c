//! Turns a run of changes into few statements with the same effect: one change for each key, and one statement for
//! each table and kind of change. Tables don't affect each other, since no trigger or foreign key acts.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use baton_pgoutput::{Datum, Oid, Old, Tuple};
use foldhash::fast::{FixedState, RandomState};
use indexmap::IndexMap;

use crate::catalog::Kind;
use crate::table::{Action, Form, Row, Table};

/// Rows that one statement can write.
#[derive(Debug)]
pub struct Write<'a> {
    pub table: &'a Table,
    pub action: Action,
    pub rows: Vec<Row<'a>>,
}

/// What has become of one key.
#[derive(Default)]
struct Net<'a> {
    /// The row that was there before must go.
    deletes: bool,
    /// `row` is a new one, and not what was there before.
    inserts: bool,
    row: Option<Row<'a>>,
}

#[derive(Default)]
struct Open<'a> {
    keyed: IndexMap<Row<'a>, Net<'a>, RandomState>,
    /// Without a key of the source's: how many more copies of each row there are.
    copies: IndexMap<Row<'a>, isize, RandomState>,
}

pub struct Reduction<'a> {
    form: Form,
    /// In order of their first changes, so that a table's changes before it was altered precede those after.
    open: IndexMap<*const Table, (&'a Table, Open<'a>), RandomState>,
    writes: Vec<Write<'a>>,
    /// The tables whose writes depend on each other's order, beyond one key's deletion and insertion.
    pub ordered: Vec<Oid>,
}

/// Gives the row's unchanged columns the values that are known of them.
fn fill<'a>(row: &mut Row<'a>, known: impl IntoIterator<Item = Datum<'a>>) {
    row.iter_mut()
        .zip(known)
        .filter(|(value, _)| **value == Datum::Unchanged)
        .for_each(|(value, known)| *value = known);
}

fn key_of<'a>(table: &Table, row: &Row<'a>) -> Row<'a> {
    table.key.iter().map(|at| row[*at]).collect()
}

/// Equal keys of one table give the same number.
pub fn fingerprint(table: &Table, row: &Row<'_>) -> u64 {
    let hash = |sum: u64, at: &usize| FixedState::default().hash_one((sum, row[*at]));
    table.key.iter().fold(table.oid.into(), hash)
}

/// The columns that an update has given values to.
fn given(table: &Table, row: &Row<'_>) -> impl Iterator<Item = usize> {
    table.written().filter(|at| row[*at] != Datum::Unchanged)
}

impl<'a> Reduction<'a> {
    /// With [`Form::Singly`] nothing is reduced, and every change keeps its place.
    pub fn new(form: Form) -> Self {
        Self { form, open: IndexMap::default(), writes: Vec::new(), ordered: Vec::new() }
    }

    fn of(&mut self, table: &'a Table) -> &mut Open<'a> {
        &mut self.open.entry(table).or_insert_with(|| (table, Open::default())).1
    }

    pub fn add(&mut self, table: &'a Table, change: Change<'a>) {
        let values = |tuple: &'a Tuple| Row::from_iter(tuple.values());
        match change {
            Change::Insert(new) => self.insert(table, values(new)),
            Change::Delete(old) => self.delete(table, values(old.tuple())),
            Change::Update(old, new) => self.update(table, old, values(new)),
        }
        if self.form == Form::Singly {
            self.flush();
        }
    }

    fn insert(&mut self, table: &'a Table, row: Row<'a>) {
        if table.has_whole_rows || table.key.is_empty() {
            return *self.of(table).copies.entry(row).or_default() += 1;
        }
        let net = self.of(table).keyed.entry(key_of(table, &row)).or_default();
        if net.row.is_some() {
            // The source has broken its own key, and the target will say so.
            self.break_at(table);
            return self.insert(table, row);
        }
        (net.inserts, net.row) = (true, Some(row));
    }

    fn delete(&mut self, table: &'a Table, row: Row<'a>) {
        if table.has_whole_rows {
            return *self.of(table).copies.entry(row).or_default() -= 1;
        }
        let net = self.of(table).keyed.entry(key_of(table, &row)).or_default();
        *net = Net { deletes: net.deletes || !net.inserts, inserts: false, row: None };
    }

    fn update(&mut self, table: &'a Table, old: Option<&'a Old>, mut new: Row<'a>) {
        let before = old.map(|old| Row::from_iter(old.tuple().values()));
        if let Some(before) = &before {
            let unchanged =
                Vec::from_iter(table.key.iter().filter(|at| new[**at] == Datum::Unchanged));
            unchanged.into_iter().for_each(|&at| new[at] = before[at]);
        }
        let key = key_of(table, before.as_ref().unwrap_or(&new));
        let is_moved =
            table.has_whole_rows || table.key.iter().zip(&key).any(|(at, old)| new[*at] != *old);
        let may_change_identity = || {
            let is_fixed =
                |at: usize| table.columns[at].kind == Kind::Identity && !table.key.contains(&at);
            self.form == Form::Singly && table.written().any(is_fixed)
        };
        if !is_moved && !may_change_identity() {
            let net = self.of(table).keyed.entry(key).or_default();
            fill(&mut new, net.row.take().into_iter().flatten());
            return net.row = Some(new);
        }
        let before = before.unwrap_or_else(|| new.clone());
        if matches!(old, Some(Old::Row(_))) {
            fill(&mut new, before.iter().copied());
        } else if let Some(Net { row: Some(earlier), .. }) = self.of(table).keyed.get(&key) {
            fill(&mut new, earlier.iter().copied());
        }
        if table.written().all(|at| new[at] != Datum::Unchanged) {
            self.delete(table, before);
            return self.insert(table, new);
        }
        // Only the target has the large value, so the target must carry it to the new key.
        self.break_at(table);
        let action = Action::Replace(given(table, &new).collect());
        new.extend(key);
        self.writes.push(Write { table, action, rows: vec![new] });
    }

    fn break_at(&mut self, table: &Table) {
        self.flush();
        if !self.ordered.contains(&table.oid) {
            self.ordered.push(table.oid);
        }
    }

    fn flush(&mut self) {
        for (_, (table, Open { keyed, copies })) in self.open.drain(..) {
            let (mut deleted, mut inserted) = (Vec::new(), Vec::new());
            let (mut updated, mut set) = (BTreeMap::<Vec<usize>, Vec<Row>>::new(), Vec::new());
            for (key, Net { deletes, inserts, row }) in keyed {
                if deletes {
                    let mut row = vec![Datum::Null; table.columns.len()];
                    table.key.iter().zip(key).for_each(|(at, value)| row[*at] = value);
                    deleted.push(row);
                }
                let Some(row) = row else { continue };
                if inserts {
                    inserted.push(row);
                    continue;
                }
                set.clear();
                set.extend(given(table, &row).filter(|at| !table.key.contains(at)));
                match updated.get_mut(&set) {
                    Some(rows) => rows.push(row),
                    None => drop(updated.insert(set.clone(), vec![row])),
                }
            }
            for (row, more) in copies {
                let rows = if more < 0 { &mut deleted } else { &mut inserted };
                rows.extend(std::iter::repeat_n(row, more.unsigned_abs()));
            }
            // Deletions come first, since they free values of other unique keys.
            let updated = updated.into_iter().map(|(set, rows)| (Action::Update(set), rows));
            let all = [(Action::Delete, deleted)]
                .into_iter()
                .chain(updated)
                .chain([(Action::Insert, inserted)]);
            let all = all.filter(|(_, rows)| !rows.is_empty());
            self.writes.extend(all.map(|(action, rows)| Write { table, action, rows }));
        }
    }

    /// Ends the changes so far, and gives their writes in order.
    pub fn take(&mut self) -> Vec<Write<'a>> {
        self.flush();
        std::mem::take(&mut self.writes)
    }
}

#[derive(Clone, Copy)]
pub enum Change<'a> {
    Insert(&'a Tuple),
    Update(Option<&'a Old>, &'a Tuple),
    Delete(&'a Old),
}
