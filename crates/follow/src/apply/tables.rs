//! Matches the stream's descriptions with the target's tables, and turns changes into statements.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use baton_pgoutput::Oid;
use foldhash::{HashMap, HashSet};

use super::batch::Change;
use super::matching;
use super::reduce::{Reduction, Write, fingerprint};
use crate::client::{Connection, Purpose};
use crate::rights::{Owner, framed};
use crate::sql::{Name, list};
use crate::table::{Action, Described, Form, Statement, Table};
use crate::{Failure, Follower, Result, catalog};

#[derive(Clone)]
struct Matched {
    described: Rc<Described>,
    /// With its version. It is `None` if the changes aren't wanted.
    table: Option<(Table, String)>,
    source_names: Vec<[String; 1]>,
}

#[derive(Default)]
pub struct Tables {
    /// Keyed by the description's address, which stays its own for as long as it is kept here.
    matched: HashMap<*const Described, Matched>,
    source: Option<Connection>,
}

/// The target's tables that a batch writes to, with the versions that its statements were made for. The target's
/// DDL brings no new description, so every batch looks.
pub struct Guard(Vec<(Name, String, Owner)>);

impl Guard {
    /// `begin` starts the batch's transaction.
    pub async fn enter(&self, target: &mut Connection, begin: &str) -> Result<()> {
        let names = Vec::from_iter(self.0.iter().map(|it| &it.0));
        let versions = catalog::lock_for_writing(target, begin, &names).await?;
        let mut holds = self.0.iter().map(|it| &it.1).eq(&versions);
        for (.., owner) in &self.0 {
            holds = holds && owner.is_still_trusted(target).await?;
        }
        match holds {
            true => Ok(()),
            false => Err(Failure::lasting("a table has been altered on the target")),
        }
    }
}

/// Each description that the changes have, once.
fn descriptions(changes: &[Change]) -> Vec<&Rc<Described>> {
    let mut seen = HashSet::default();
    changes.iter().flat_map(Change::tables).filter(|it| seen.insert(Rc::as_ptr(it))).collect()
}

/// What a batch writes.
#[derive(Default)]
pub struct Footprint {
    keys: HashSet<u64>,
    /// Any write to one of these may depend on the batch.
    tables: Vec<Oid>,
}

/// A batch's statements, split by whether the batches before it must have committed.
pub struct Plan {
    pub guard: Guard,
    pub early: Vec<Statement>,
    pub late: Vec<Statement>,
    pub footprint: Footprint,
}

impl Matched {
    /// Whether the target's table is as it was. If so, it is locked.
    async fn holds(&self, target: &mut Connection) -> Result<bool> {
        let Some((Table { name, owner, .. }, version)) = &self.table else { return Ok(true) };
        Ok(catalog::oid_of(target, name).await?.is_some()
            && catalog::lock_for_writing(target, "", &[name]).await? == [&**version]
            && owner.is_still_trusted(target).await?)
    }
}

impl Tables {
    /// Whether the changes can run beside others.
    pub fn are_ordinary(&self, changes: &[Change]) -> bool {
        changes.iter().all(|it| {
            it.of_row().is_some() && self.matched.contains_key(&Rc::as_ptr(&it.tables()[0]))
        })
    }

    /// Call this if a transaction in which tables were matched may have rolled back.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// Locks the target's tables, and looks up those that are new to us or have been altered. All earlier
    /// transactions must have been applied.
    pub async fn learn(
        &mut self,
        follower: &Follower,
        target: &mut Connection,
        changes: &[Change],
    ) -> Result<()> {
        for described in descriptions(changes) {
            if let Some(known) = self.matched.get(&Rc::as_ptr(described))
                && known.holds(target).await?
            {
                continue;
            }
            let source = match &mut self.source {
                Some(kept) => kept,
                none => none.insert(follower.source.connect(Purpose::Reading).await?),
            };
            // PostgreSQL describes a table again after any DDL, but also after `ANALYZE`.
            let source_names = catalog::names_in(source, described.oid).await?;
            let is_same =
                |it: &&Matched| it.described == *described && it.source_names == source_names;
            let table = match self.matched.values().find(is_same) {
                Some(known) if known.holds(target).await? => known.table.clone(),
                _ => matching::find(source, target, described).await?,
            };
            let matched = Matched { described: described.clone(), table, source_names };
            self.matched.insert(Rc::as_ptr(described), matched);
        }
        Ok(())
    }

    fn of(&self, described: &Rc<Described>) -> Option<&(Table, String)> {
        self.matched[&Rc::as_ptr(described)].table.as_ref()
    }

    /// Truncating a table gives it another version. It is locked, so nothing else has.
    pub async fn note_truncations(
        &mut self,
        target: &mut Connection,
        changes: &[Change],
    ) -> Result<()> {
        let truncated = changes.iter().filter(|it| it.of_row().is_none()).flat_map(Change::tables);
        for (name, before) in BTreeSet::from_iter(
            truncated.filter_map(|it| self.of(it)).map(|it| (it.0.name.clone(), it.1.clone())),
        ) {
            let after = catalog::lock_for_writing(target, "", &[&name]).await?.concat();
            let versions =
                self.matched.values_mut().filter_map(|it| Some(&mut it.table.as_mut()?.1));
            versions.filter(|it| **it == before).for_each(|it| it.clone_from(&after));
        }
        Ok(())
    }

    /// Lets go of the descriptions that nothing else has any more, but for one of each table, which may come again.
    pub fn prune(&mut self) {
        let mut spared = HashSet::default();
        self.matched
            .retain(|_, it| Rc::strong_count(&it.described) > 1 || spared.insert(it.described.oid));
    }

    fn add<'a>(&'a self, reduction: &mut Reduction<'a>, change: &'a Change) {
        if let Some((table, _)) = self.of(&change.tables()[0]) {
            reduction.add(table, change.of_row().expect("it is no truncation"));
        }
    }

    /// The statements for changes that run by themselves.
    pub fn in_order(&self, changes: &[Change], form: Form) -> Vec<Statement> {
        let (mut reduction, mut statements) = (Reduction::new(form), Vec::new());
        let of = |Write { table, action, rows }| table.statement(&action, &rows, form);
        for change in changes {
            let Change::Truncate(tables) = change else {
                self.add(&mut reduction, change);
                continue;
            };
            statements.extend(reduction.take().into_iter().map(of));
            let tables = Vec::from_iter(tables.iter().filter_map(|it| Some(&self.of(it)?.0)));
            let names = list(tables.iter().map(|it| &it.name), ", ");
            let subject = format!("emptying {names}");
            match form {
                _ if tables.is_empty() => {}
                Form::Sets => {
                    let only = list(tables.iter().map(|it| format!("ONLY {}", it.name)), ", ");
                    statements.push(Statement::plain(format!("TRUNCATE {only}"), subject));
                }
                // A foreign key may refuse the other, since the stream doesn't name the partitioned table that has it.
                Form::Singly => {
                    statements.extend(tables.iter().map(|it| it.owner.deletion(&it.name)))
                }
            }
        }
        statements.extend(reduction.take().into_iter().map(of));
        framed(statements)
    }

    /// The statements for [ordinary](Self::are_ordinary) changes that follow the `open` batches. If it `is_wary`,
    /// they don't rely on luck with other unique keys.
    pub fn beside(&self, changes: &[Change], open: &VecDeque<Footprint>, is_wary: bool) -> Plan {
        let mut reduction = Reduction::new(Form::Sets);
        changes.iter().for_each(|change| self.add(&mut reduction, change));
        let writes = reduction.take();
        let mut footprint = Footprint { keys: HashSet::default(), tables: reduction.ordered };
        for Write { table, action, .. } in &writes {
            let is_risky = table.key.is_empty() || is_wary && table.has_other_keys;
            footprint.tables.extend((is_risky && *action != Action::Insert).then_some(table.oid));
        }
        let (mut early, mut late) = (Vec::new(), Vec::new());
        for Write { table, action, rows } in writes {
            let must_wait =
                open.iter().chain([&footprint]).any(|it| it.tables.contains(&table.oid));
            let (waiting, free): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| {
                let key = (!table.key.is_empty()).then(|| fingerprint(table, row));
                footprint.keys.extend(key);
                must_wait || key.is_some_and(|key| open.iter().any(|it| it.keys.contains(&key)))
            });
            for (rows, statements) in [(free, &mut early), (waiting, &mut late)] {
                statements.extend(
                    (!rows.is_empty()).then(|| table.statement(&action, &rows, Form::Sets)),
                );
            }
        }
        let matched = descriptions(changes).into_iter().filter_map(|it| self.of(it));
        let guard = Guard(
            matched
                .map(|(table, version)| (table.name.clone(), version.clone(), table.owner.clone()))
                .collect(),
        );
        Plan { guard, early: framed(early), late: framed(late), footprint }
    }
}
