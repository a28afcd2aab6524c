//! Matches the stream's descriptions with the target's tables, and turns changes into statements.

use std::collections::VecDeque;
use std::rc::Rc;

use baton_pgoutput::Oid;
use foldhash::{HashMap, HashSet};

use super::batch::Change;
use super::reduce::{Reduction, Write, fingerprint};
use crate::Result;
use crate::catalog::{self, Shape};
use crate::client::Connection;
use crate::failure::stop;
use crate::sql::{list, literal};
use crate::table::{Action, Described, Form, Statement, Table};

/// Keyed by the description's address, which stays its own for as long as it is kept here.
#[derive(Default)]
pub struct Tables(HashMap<*const Described, (Rc<Described>, Table)>);

/// What a batch writes.
#[derive(Default)]
pub struct Footprint {
    keys: HashSet<u64>,
    /// Any write to one of these may depend on the batch.
    tables: Vec<Oid>,
}

/// A batch's statements, split by whether the batches before it must have committed.
pub struct Plan {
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

    /// Looks up the tables that are new to us. All earlier transactions must have been applied.
    pub async fn learn(&mut self, target: &mut Connection, changes: &[Change]) -> Result<()> {
        for described in changes.iter().flat_map(Change::tables) {
            if self.0.contains_key(&Rc::as_ptr(described)) {
                continue;
            }
            let Described { oid, name, .. } = &**described;
            let (mut shape, stand_ins) =
                (Shape::read(target, name).await?, catalog::stand_ins(target).await?);
            shape.iter_mut().for_each(|it| it.admit(name, &stand_ins));
            let table = Table::new(described, shape.as_ref())?;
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
            self.0.insert(Rc::as_ptr(described), (described.clone(), table));
        }
        Ok(())
    }

    /// Lets go of the descriptions that nothing else has any more.
    pub fn prune(&mut self) {
        self.0.retain(|_, (described, _)| Rc::strong_count(described) > 1);
    }

    fn add<'a>(&'a self, reduction: &mut Reduction<'a>, change: &'a Change) {
        let (_, table) = &self.0[&Rc::as_ptr(&change.tables()[0])];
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
            let sql = match form {
                Form::Sets => vec![format!(
                    "TRUNCATE {}",
                    list(tables.iter().map(|it| format!("ONLY {}", it.name)), ", ")
                )],
                // A foreign key may refuse the other, since the stream doesn't name the partitioned table that has it.
                Form::Singly => {
                    tables.iter().map(|it| format!("DELETE FROM ONLY {}", it.name)).collect()
                }
            };
            let statement = |sql| Statement {
                sql,
                parameters: Vec::new(),
                rows: None,
                subject: format!("emptying {names}"),
            };
            statements.extend(sql.into_iter().map(statement));
        }
        statements.extend(reduction.take().into_iter().map(of));
        statements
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
        Plan { early, late, footprint }
    }
}
