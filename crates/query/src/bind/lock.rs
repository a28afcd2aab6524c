//! FOR UPDATE and its kin, which reach into the subqueries and views in FROM.

use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{PolicyCommand, Privileges, Relation, View};
use baton_syntax::ast;
use baton_transactions::{RowLock, Wait};
use baton_values::meter::spend;
use baton_values::{Oid, Result, SqlError, Text, sql_error};

use super::{Binder, refuse};
use crate::plan::{CombineKind, JoinKind, LockTarget, Node, Operator, TableSlots};

/// A clause, which applies to the tables whose slots are in `slots`.
struct Clause {
    slots: Range<usize>,
    lock: RowLock,
    wait: Wait,
}

/// A view in `FROM`, with the role that reads it and the slots of its tables.
pub(super) struct ViewUse {
    pub view: Arc<View>,
    pub role: Oid,
    pub slots: Range<usize>,
}

impl Binder<'_, '_> {
    pub(super) fn lock_rows(&mut self, node: Node, written: &[ast::Lock]) -> Result<Node> {
        if written.is_empty() {
            return Ok(node);
        }
        let mut clauses = Vec::new();
        for &ast::Lock { mode: lock, ref of, wait } in written {
            if of.is_empty() {
                clauses.push(Clause { slots: 0..usize::MAX, lock, wait });
            }
            for name in of {
                clauses.push(Clause { slots: self.locked_slots(name)?, lock, wait });
            }
        }
        self.lock_above(node, &clauses, false)
    }

    fn locked_slots(&mut self, name: &Text) -> Result<Range<usize>> {
        spend(self.level().items.len());
        let item = self.level().items.iter().find(|item| item.name.as_ref() == Some(name));
        refuse([(item.is_some_and(|item| item.is_join), "FOR UPDATE of a join")])?;
        item.map(|item| item.slots.clone()).ok_or_else(|| {
            sql_error!(
                UNDEFINED_TABLE,
                "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
            )
        })
    }

    fn lock_above(&mut self, mut node: Node, clauses: &[Clause], nullable: bool) -> Result<Node> {
        let mut targets = Vec::new();
        self.find_targets(&mut node, clauses, nullable, &mut targets)?;
        Ok(if targets.is_empty() { node } else { node.then(Operator::Lock(targets)) })
    }

    /// Each view on the way to a table needs `UPDATE` from its reader, and the table needs it from
    /// the role within the last, which is returned.
    fn require_right_to_lock(&self, row: &TableSlots) -> Result<Oid> {
        let mut role = self.role;
        for used in self.views.iter().rev().filter(|used| used.slots.contains(&row.first.0)) {
            self.require_on_any_column(
                used.role,
                Privileges::UPDATE,
                &Relation::View(used.view.clone()),
            )?;
            role = self.role_within(&used.view);
        }
        self.require_on_any_column(role, Privileges::UPDATE, &Relation::Table(row.table.clone()))
            .map(|()| role)
    }

    fn find_targets(
        &mut self,
        node: &mut Node,
        clauses: &[Clause],
        nullable: bool,
        targets: &mut Vec<LockTarget>,
    ) -> Result<()> {
        let mut descend =
            |input: &mut Node, nullable| self.find_targets(input, clauses, nullable, targets);
        match (&mut node.operator, &mut node.inputs[..]) {
            (Operator::Scan(scan), _) => {
                let own =
                    || clauses.iter().filter(|clause| clause.slots.contains(&scan.row.first.0));
                let Some(lock) = own().map(|clause| clause.lock).max() else { return Ok(()) };
                if nullable {
                    return Err(SqlError::unsupported(
                        "FOR UPDATE on the nullable side of an outer join",
                    ));
                }
                let role = self.require_right_to_lock(&scan.row)?;
                let mut waits = [Wait::NoWait, Wait::SkipLocked].into_iter();
                let wait = waits.find(|wait| own().any(|clause| clause.wait == *wait));
                targets.push(LockTarget {
                    precedes_writes: false,
                    row: scan.row.clone(),
                    partitions: scan.partitions.as_ref().map(|it| it.tables.clone()),
                    lock,
                    wait: wait.unwrap_or_default(),
                    frozen: Vec::new(),
                });
                for condition in self.visibility(role, &scan.row, PolicyCommand::Update)? {
                    if !scan.policies.contains(&condition) {
                        scan.policies.push(condition);
                    }
                }
            }
            (Operator::Join(join), [left, right]) => {
                descend(left, nullable || join.kind == JoinKind::Full)?;
                descend(right, nullable || join.kind != JoinKind::Inner)?;
            }
            // A subquery that is kept apart locks its own rows, and its limit counts those that it could lock.
            (Operator::Derived(_) | Operator::Limit(_) | Operator::With { .. }, [.., input]) => {
                *input = self.lock_above(input.take(), clauses, nullable)?
            }
            (Operator::Combine(combine), inputs)
                if combine.kind == CombineKind::Union && combine.all =>
            {
                for input in inputs {
                    *input = self.lock_above(input.take(), clauses, nullable)?;
                }
            }
            (
                Operator::Aggregate { .. }
                | Operator::Distinct { .. }
                | Operator::Window(_)
                | Operator::Combine(_),
                inputs,
            ) => {
                if inputs.iter().any(|input| has_target(input, clauses)) {
                    return Err(SqlError::unsupported(
                        "FOR UPDATE on rows that are grouped or combined",
                    ));
                }
            }
            (_, inputs) => inputs.iter_mut().try_for_each(|input| descend(input, nullable))?,
        }
        Ok(())
    }
}

/// Whether a clause applies to any table that the node's rows come from.
fn has_target(node: &Node, clauses: &[Clause]) -> bool {
    match (&node.operator, &node.inputs[..]) {
        (Operator::Scan(scan), _) => clauses.iter().any(|it| it.slots.contains(&scan.row.first.0)),
        (Operator::With { .. }, [.., body]) => has_target(body, clauses),
        (_, inputs) => inputs.iter().any(|input| has_target(input, clauses)),
    }
}
