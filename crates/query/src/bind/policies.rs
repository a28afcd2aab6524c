//! Row security: the conditions that a table's policies put on a statement's scans and writes.
//!
//! They are chosen by the role, and a plan holds only for the role that it was made for. What they
//! read, such as a setting, is read as the statement runs.

use std::sync::Arc;

use baton_catalog::{Policy, PolicyCommand, StoredSql, Table, View};
use baton_syntax::ast;
use baton_values::{Oid, Result, Type, Value, sql_error};

use super::from::table_item;
use super::{Binder, Place};
use crate::plan::{Change, Expr, Insert, Node, Op, Operator, PolicyCheck, TableSlots};

/// Which rows a condition is for.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    Existing,
    New,
}

fn clause(policy: &Policy, age: Age) -> Option<&StoredSql> {
    policy.check.as_ref().filter(|_| age == Age::New).or(policy.using.as_ref())
}

impl Binder<'_, '_> {
    /// Whose rights and policies a view's query has.
    pub(super) fn role_within(&self, view: &View) -> Oid {
        if view.security_invoker { self.lookups.role } else { view.owner }
    }

    /// What a row must meet for the role's command to find it.
    pub(super) fn visibility(
        &mut self,
        role: Oid,
        row: &TableSlots,
        command: PolicyCommand,
    ) -> Result<Vec<Expr>> {
        let outer = std::mem::replace(&mut self.role, role);
        let checks = self.policies(row, command, Age::Existing);
        self.role = outer;
        Ok(checks?.into_iter().map(|check| check.condition).collect())
    }

    /// `rows` has the scan of the table that is changed.
    pub(super) fn secure_change(&mut self, change: &mut Change, rows: &mut Node) -> Result<()> {
        let Change { old, rules, assignments, .. } = change;
        let reads = self.names_any(&[old, &rules.row]);
        let mut command = PolicyCommand::Delete;
        if assignments.is_some() {
            command = PolicyCommand::Update;
            rules.policies.updated = self.for_write(&rules.row, command, Age::New, reads)?;
            rules.check_policies_ahead();
        }
        let mut found = self.for_write(old, command, Age::Existing, reads)?;
        let mut nodes = vec![rows];
        while let Some(Node { operator, inputs, .. }) = nodes.pop() {
            if let Operator::Scan(scan) = operator
                && scan.row.first == old.first
            {
                scan.policies.extend(found.drain(..).map(|check| check.condition));
            }
            nodes.extend(inputs);
        }
        assert!(found.is_empty(), "a change has a scan of its table");
        Ok(())
    }

    /// To name an arbiter is to read its columns.
    pub(super) fn secure_insert(&mut self, insert: &mut Insert, has_arbiter: bool) -> Result<()> {
        let Insert { rules, on_conflict, xmax, .. } = insert;
        let reads = has_arbiter || xmax.is_some() || self.names_any(&[&rules.row]);
        let (row, policies) = (&rules.row, &mut rules.policies);
        policies.inserted = self.for_write(row, PolicyCommand::Insert, Age::New, reads)?;
        if let Some(update) = on_conflict.as_ref().and_then(|it| it.update.as_ref()) {
            let command = PolicyCommand::Update;
            policies.conflicting =
                self.for_write(&update.existing, command, Age::Existing, reads)?;
            policies.updated = self.for_write(row, command, Age::New, reads)?;
        }
        rules.check_policies_ahead();
        Ok(())
    }

    /// A write that `reads` its table may find and leave only rows that it could select.
    fn for_write(
        &mut self,
        row: &TableSlots,
        command: PolicyCommand,
        age: Age,
        reads: bool,
    ) -> Result<Vec<PolicyCheck>> {
        let mut checks = self.policies(row, command, age)?;
        if reads {
            for check in self.policies(row, PolicyCommand::Select, Age::Existing)? {
                if !checks.iter().any(|it| it.condition.same_as(&check.condition)) {
                    checks.push(check);
                }
            }
        }
        Ok(checks)
    }

    /// One check for all the permissive policies, and then one for each of the others.
    fn policies(
        &mut self,
        row: &TableSlots,
        command: PolicyCommand,
        age: Age,
    ) -> Result<Vec<PolicyCheck>> {
        let (table, role, directory) = (&row.table, self.role, self.env.access().directory());
        if !self.lookups.applies_policies || !self.env.access().needs_policies(role, table)? {
            return Ok(Vec::new());
        }
        let (mut permissive, mut checks) = (Vec::new(), Vec::new());
        for policy in &table.security.policies {
            if let Some(sql) = clause(policy, age)
                && policy.applies(&directory, role, command)
            {
                let condition = self.stored_policy(row, sql)?;
                match policy.is_permissive {
                    true => permissive.push(condition),
                    false => {
                        checks.push(PolicyCheck { name: Some(policy.name.clone()), condition })
                    }
                }
            }
        }
        let condition = match permissive.len() {
            0 => Expr::constant(false, Type::Bool),
            1 => permissive.swap_remove(0),
            _ => Expr::test(Op::Or, permissive),
        };
        checks.insert(0, PolicyCheck { name: None, condition });
        checks.retain(|check| check.condition.as_constant() != Some(&Value::Bool(true)));
        Ok(checks)
    }

    fn stored_policy(&mut self, row: &TableSlots, sql: &StoredSql) -> Result<Expr> {
        if sql.sources().next().is_some()
            && self.policy_rows.iter().any(|outer| outer.table.oid == row.table.oid)
        {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"",
                row.table.name
            ));
        }
        self.replaying(sql, |it| it.policy_condition(row, &baton_syntax::expression(&sql.text)?))
    }

    /// For a condition that is only being recorded or spelled.
    pub(crate) fn lone_policy(&mut self, table: &Arc<Table>, expr: &ast::Expr) -> Result<Expr> {
        let row = self.table_slots(table);
        self.policy_condition(&row, expr)
    }

    pub(crate) fn lone_stored_policy(
        &mut self,
        table: &Arc<Table>,
        sql: &StoredSql,
    ) -> Result<Expr> {
        let row = self.table_slots(table);
        self.stored_policy(&row, sql)
    }

    /// It leaves no mark on the row's slots, since a policy's reading of them needs no privilege.
    fn policy_condition(&mut self, row: &TableSlots, expr: &ast::Expr) -> Result<Expr> {
        let (slots, search) =
            (self.slots[row.range()].to_vec(), std::mem::take(&mut self.last_search));
        self.slots[row.range()].iter_mut().for_each(|slot| slot.depth = self.levels.len() + 1);
        self.policy_rows.push(row.clone());
        let bound = self.in_stored_text(|binder| {
            let item = binder.own_item(table_item(row, None));
            let item = binder.with_current_values(item, row)?;
            binder.add_item(item)?;
            binder.level().place = Place::Clause("policy expressions");
            binder.boolean(expr, "POLICY")
        });
        self.policy_rows.pop();
        self.slots[row.range()].copy_from_slice(&slots);
        self.last_search = search;
        bound
    }

    /// Whether a column belongs to a subquery of the policy that is being bound.
    pub(super) fn is_of_policys_subquery(&self, column: &Expr) -> bool {
        self.policy_rows.last().is_some_and(|row| !column.reads(|it| row.position(it).is_some()))
    }
}
