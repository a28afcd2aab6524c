//! Matches the stream's descriptions with the target's tables, and turns changes into statements.

use std::collections::VecDeque;
use std::rc::Rc;

use baton_pgoutput::Oid;
use foldhash::{HashMap, HashSet};

use super::batch::Change;
use super::reduce::{Reduction, Write, fingerprint};
use crate::catalog::{self, FIRST_NAMED_TYPE, Kind, Shape};
use crate::client::{Connection, Purpose};
use crate::failure::stop;
use crate::rights::framed;
use crate::sql::{Name, list, literal, quote};
use crate::table::{Action, Described, Form, Statement, Table};
use crate::{Failure, Follower, Result};

struct Matched {
    described: Rc<Described>,
    table: Table,
    /// Of the target's table, as it was when they were matched.
    version: String,
}

/// Keyed by the description's address, which stays its own for as long as it is kept here.
#[derive(Default)]
pub struct Tables(HashMap<*const Described, Matched>);

/// The target's tables that a batch writes to, with the versions that its statements were made for. The target's
/// DDL brings no new description, so every batch looks.
pub struct Guard(Vec<(Name, String)>);

impl Guard {
    /// `begin` starts the batch's transaction.
    pub async fn enter(&self, target: &mut Connection, begin: &str) -> Result<()> {
        let names = Vec::from_iter(self.0.iter().map(|it| &it.0));
        let versions = catalog::lock_for_writing(target, begin, &names).await?;
        match self.0.iter().map(|it| &it.1).eq(&versions) {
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

/// Adds what the stream leaves out, and the source's catalogs still know: the modifier of a domain, which never
/// changes, and whether a column is generated.
async fn completed(
    source: &mut Connection,
    described: &Described,
    target: &Shape,
) -> Result<Described> {
    let (mut described, now) =
        (described.clone(), Shape::by_oid(source, described.oid).await?.unwrap_or_default());
    let kind_in = |shape: &Shape, name: &str| {
        shape.columns.iter().find(|it| it.name == name).map(|it| it.kind)
    };
    for (column, &oid) in described.columns.iter_mut().zip(described.types.iter().flatten()) {
        // The sides may be changed in either order, but a value that wasn't computed must not be.
        if kind_in(target, &column.name) == Some(Kind::Generated) {
            column.kind = kind_in(&now, &column.name).unwrap_or(Kind::Generated);
        }
        if oid < FIRST_NAMED_TYPE {
            continue;
        }
        column.alias = Some(column.ty.clone());
        if source.run(&format!("SELECT FROM pg_type WHERE oid = {oid}")).await? == 1 {
            let (ty, alias, _) =
                catalog::base_types(source, oid.to_string(), column.ty.modifier).await?;
            if alias == column.ty {
                (column.ty, column.alias) = (ty, None);
            }
        }
    }
    for column in now.columns.iter().filter(|it| it.kind == Kind::Generated) {
        let is_sent = described.columns.iter().any(|it| it.name == column.name);
        if !is_sent && kind_in(target, &column.name).is_some_and(|it| it != Kind::Generated) {
            stop!(
                "{} differs: its column {} is generated only on the source",
                described.name,
                quote(&column.name)
            );
        }
    }
    Ok(described)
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

impl Tables {
    /// Whether the changes can run beside others.
    pub fn are_ordinary(&self, changes: &[Change]) -> bool {
        changes
            .iter()
            .all(|it| it.of_row().is_some() && self.0.contains_key(&Rc::as_ptr(&it.tables()[0])))
    }

    /// Call this if a transaction in which tables were matched may have rolled back.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    /// Locks the target's tables, and looks up those that are new to us or have been altered. All earlier
    /// transactions must have been applied.
    pub async fn learn(
        &mut self,
        follower: &Follower,
        target: &mut Connection,
        changes: &[Change],
    ) -> Result<()> {
        let mut source = None;
        for described in descriptions(changes) {
            let Described { oid, name, .. } = &**described;
            let version = match catalog::lock_for_writing(target, "", &[name]).await {
                Err(failure) if failure.has_code(&["42P01", "3F000", "42809"]) => {
                    stop!("the target has no table {name}")
                }
                ending => ending?.concat(),
            };
            if self.0.get(&Rc::as_ptr(described)).is_some_and(|it| it.version == version) {
                continue;
            }
            let Some(mut shape) = Shape::read(target, name).await? else {
                stop!("the target has no table {name}")
            };
            shape.admit(name, &catalog::stand_ins(target).await?);
            let source = match &mut source {
                Some(kept) => kept,
                none => none.insert(follower.source.connect(Purpose::Reading).await?),
            };
            let table = Table::new(&completed(source, described, &shape).await?, Some(&shape))?;
            if target
                .run(&format!("SELECT FROM baton_follow.tables WHERE source_oid = {oid}"))
                .await?
                == 0
            {
                if !catalog::is_empty(target, name).await? {
                    stop!("{name} is a new table on the source, and has rows on the target");
                }
                let (schema, name) = (literal(&name.schema), literal(&name.name));
                target
                    .run(&format!(
                        "INSERT INTO baton_follow.tables VALUES ({oid}, {schema}, {name}, 0)"
                    ))
                    .await?;
            }
            self.0.insert(
                Rc::as_ptr(described),
                Matched { described: described.clone(), table, version },
            );
        }
        Ok(())
    }

    /// Truncating a table gives it another version.
    pub fn forget_truncated(&mut self, changes: &[Change]) {
        for table in changes.iter().filter(|it| it.of_row().is_none()).flat_map(Change::tables) {
            self.0.remove(&Rc::as_ptr(table));
        }
    }

    /// Lets go of the descriptions that nothing else has any more.
    pub fn prune(&mut self) {
        self.0.retain(|_, it| Rc::strong_count(&it.described) > 1);
    }

    fn add<'a>(&'a self, reduction: &mut Reduction<'a>, change: &'a Change) {
        let table = &self.0[&Rc::as_ptr(&change.tables()[0])].table;
        reduction.add(table, change.of_row().expect("it is no truncation"));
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
            let names = list(tables.iter().map(|it| &it.name), ", ");
            let subject = format!("emptying {names}");
            match form {
                Form::Sets => {
                    let only = list(tables.iter().map(|it| format!("ONLY {}", it.name)), ", ");
                    statements.push(Statement::plain(format!("TRUNCATE {only}"), subject));
                }
                // A foreign key may refuse the other, since the stream doesn't name the partitioned table that has it.
                Form::Singly => statements.extend(tables.iter().map(|it| {
                    let owner = Some(self.0[&Rc::as_ptr(it)].table.owner.clone())
                        .filter(|it| !it.needs_wrapping);
                    Statement {
                        owner,
                        ..Statement::plain(format!("DELETE FROM ONLY {}", it.name), &subject)
                    }
                })),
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
        let version =
            |it: &Rc<Described>| (it.name.clone(), self.0[&Rc::as_ptr(it)].version.clone());
        let guard = Guard(descriptions(changes).into_iter().map(version).collect());
        Plan { guard, early: framed(early), late: framed(late), footprint }
    }
}
