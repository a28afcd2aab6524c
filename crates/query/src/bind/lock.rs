//! FOR UPDATE and its kin, which reach into the subqueries and views in FROM.

use std::ops::Range;

use baton_catalog::{Privileges, Relation};
use baton_transactions::{RowLock, Wait};
use baton_values::{Result, SqlError, sql_error};
use sqlparser::ast::{self, LockType, NonBlock};

use super::Binder;
use crate::parse::{WEAKER_LOCK, name_parts};
use crate::plan::{CombineKind, JoinKind, LockTarget, Node, Operator};

/// A clause, which applies to the tables whose slots are in `slots`.
struct Clause {
    slots: Range<usize>,
    lock: RowLock,
    wait: Wait,
}

impl Binder<'_, '_> {
    pub(super) fn lock_rows(&mut self, node: Node, written: &[&ast::LockClause]) -> Result<Node> {
        if written.is_empty() {
            return Ok(node);
        }
        let clauses = written.iter().map(|clause| self.lock_clause(clause));
        let clauses = clauses.collect::<Result<Vec<_>>>()?;
        self.lock_above(node, &clauses, false)
    }

    fn lock_clause(&mut self, clause: &ast::LockClause) -> Result<Clause> {
        let ast::LockClause { lock_type, of, nonblock } = clause;
        let names = of.as_ref().map(name_parts).transpose()?.unwrap_or_default();
        let (weaker, names) = match names.split_first() {
            Some((first, rest)) if first == WEAKER_LOCK => (true, rest),
            _ => (false, &names[..]),
        };
        let slots = match names {
            [] => 0..usize::MAX,
            [name] => {
                let mut items = self.level().items.iter();
                let item =
                    items.find(|item| item.name.as_deref() == Some(name)).ok_or_else(|| {
                        sql_error!(
                            UNDEFINED_TABLE,
                            "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
                        )
                    })?;
                item.slots.clone()
            }
            _ => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "FOR UPDATE must specify unqualified relation names"
                ));
            }
        };
        let lock = match (lock_type, weaker) {
            (LockType::Update, false) => RowLock::Update,
            (LockType::Update, true) => RowLock::NoKeyUpdate,
            (LockType::Share, false) => RowLock::Share,
            (LockType::Share, true) => RowLock::KeyShare,
        };
        let wait = match nonblock {
            None => Wait::Block,
            Some(NonBlock::Nowait) => Wait::NoWait,
            Some(NonBlock::SkipLocked) => Wait::SkipLocked,
        };
        Ok(Clause { slots, lock, wait })
    }

    fn lock_above(&self, mut node: Node, clauses: &[Clause], nullable: bool) -> Result<Node> {
        let mut targets = Vec::new();
        self.find_targets(&mut node, clauses, nullable, &mut targets)?;
        Ok(if targets.is_empty() { node } else { node.then(Operator::Lock(targets)) })
    }

    fn find_targets(
        &self,
        node: &mut Node,
        clauses: &[Clause],
        nullable: bool,
        targets: &mut Vec<LockTarget>,
    ) -> Result<()> {
        let mut descend =
            |input: &mut Node, nullable| self.find_targets(input, clauses, nullable, targets);
        match (&node.operator, &mut node.inputs[..]) {
            (Operator::Scan(scan), _) => {
                let own =
                    || clauses.iter().filter(|clause| clause.slots.contains(&scan.row.first.0));
                let Some(lock) = own().map(|clause| clause.lock).max() else { return Ok(()) };
                if nullable {
                    return Err(SqlError::unsupported(
                        "FOR UPDATE on the nullable side of an outer join",
                    ));
                }
                self.require(Privileges::UPDATE, &Relation::Table(scan.row.table.clone()))?;
                let mut waits = [Wait::NoWait, Wait::SkipLocked].into_iter();
                let wait = waits.find(|wait| own().any(|clause| clause.wait == *wait));
                targets.push(LockTarget {
                    row: scan.row.clone(),
                    lock,
                    wait: wait.unwrap_or_default(),
                });
            }
            (Operator::Join(join), [left, right]) => {
                descend(left, nullable || join.kind == JoinKind::Full)?;
                descend(right, nullable || join.kind != JoinKind::Inner)?;
            }
            // A subquery's limit counts the rows that it could lock.
            (Operator::Limit(_), [input]) => {
                *input = self.lock_above(input.take(), clauses, nullable)?
            }
            (Operator::With { .. }, [.., body]) => descend(body, nullable)?,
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
                let mut hidden = Vec::new();
                for input in inputs {
                    self.find_targets(input, clauses, nullable, &mut hidden)?;
                }
                if !hidden.is_empty() {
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
