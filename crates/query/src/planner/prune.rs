//! Folds constants, and drops the columns, values and subqueries that nothing reads.
//!
//! A slot is read only above, or to the right of, the operator that writes it. So one walk from
//! the top and the right knows all the readers of a slot by the time it meets the writer.

use baton_values::{Context, Result, Type};

use super::fold::fold;
use super::recheck::each_optional_key;
use crate::plan::*;

struct Pruner<'a> {
    context: &'a dyn Context,
    is_read: Vec<bool>,
    is_used: Vec<bool>,
}

pub(super) fn prune(context: &dyn Context, plan: &mut Plan) -> Result<()> {
    let (is_read, is_used) = (vec![false; plan.slots], vec![false; plan.subqueries.len()]);
    let mut pruner = Pruner { context, is_read, is_used };
    plan.outputs.iter_mut().try_for_each(|output| pruner.expr(output))?;
    pruner.node(&mut plan.root)?;
    for (at, subquery) in plan.subqueries.iter_mut().enumerate().rev() {
        if pruner.is_used[at] {
            pruner.expr(&mut subquery.output)?;
            pruner.node(&mut subquery.node)?;
        } else {
            (subquery.node, subquery.output) = (Node::single(), Expr::null(Type::Any));
        }
    }
    Ok(())
}

impl Pruner<'_> {
    fn expr(&mut self, expr: &mut Expr) -> Result<()> {
        fold(self.context, expr)?;
        expr.each_slot(|slot| self.is_read[slot.0] = true);
        if !self.is_used.is_empty() {
            expr.each_subquery(|id| self.is_used[id.0] = true);
        }
        Ok(())
    }

    fn node(&mut self, node: &mut Node) -> Result<()> {
        while self.simplify(node)? {}
        let mut folded = Ok(());
        node.operator.each_expr(&mut |expr| {
            if folded.is_ok() {
                folded = self.expr(expr);
            }
        });
        folded?;
        if let Operator::Filter(conditions) | Operator::Join(Join { conditions, .. }) =
            &mut node.operator
        {
            for condition in std::mem::take(conditions) {
                condition.split_into(conditions);
            }
            // A constant that is left fails every row, and so no function beside it is called.
            if let Some(at) = conditions.iter().position(|it| it.as_constant().is_some()) {
                let failing = conditions.remove(at);
                conditions.insert(0, failing);
            }
        }
        crate::with_stack(|| node.inputs.iter_mut().rev().try_for_each(|input| self.node(input)))
    }

    /// True if `node` has been replaced by another.
    fn simplify(&mut self, node: &mut Node) -> Result<bool> {
        if let Operator::Lock(_) | Operator::Change(_) = node.operator {
            each_optional_key(&node.inputs[0], &mut |key| self.is_read[key.0] = true);
        }
        match &mut node.operator {
            Operator::Scan(scan) => {
                for mut policy in std::mem::take(&mut scan.policies) {
                    self.expr(&mut policy)?;
                    policy.split_into(&mut scan.policies);
                }
                scan.wanted = scan.row.all().map(|slot| self.is_read[slot.0]).collect();
                for expr in scan.computed_indexes.iter_mut().flat_map(IndexExprs::exprs) {
                    fold(self.context, expr)?;
                }
            }
            Operator::Lock(targets) => {
                for target in targets {
                    self.is_read[target.row.key().0] = true;
                    target.frozen.iter().for_each(|slot| self.is_read[slot.0] = true);
                }
            }
            Operator::Change(change) if change.rules.is_for_view() => {
                change.old.all().for_each(|slot| self.is_read[slot.0] = true);
            }
            Operator::Change(change) => self.is_read[change.old.key().0] = true,
            Operator::Extend(values) => {
                values.retain(|(slot, value)| self.is_read[slot.0] || value.is_volatile());
                if values.is_empty() {
                    *node = node.inputs.swap_remove(0);
                    return Ok(true);
                }
            }
            Operator::Aggregate { calls, .. } => {
                calls.retain_mut(|(slot, call)| {
                    self.is_read[slot.0] || call.exprs().any(|it| it.is_volatile())
                });
            }
            Operator::Window(window) => {
                if !window.exprs().any(|expr| expr.is_volatile()) {
                    window.calls.retain(|(slot, _)| self.is_read[slot.0]);
                }
                if window.calls.is_empty() {
                    *node = node.inputs.swap_remove(0);
                    return Ok(true);
                }
            }
            Operator::Combine(Combine { kind: CombineKind::Union, all: true, slots, sources }) => {
                for (slot, source) in sources.iter_mut().flat_map(|row| slots.iter().zip(row)) {
                    if !self.is_read[slot.0] && !source.is_volatile() {
                        *source = Expr::null(Type::Any);
                    }
                }
            }
            _ => {}
        }
        Ok(false)
    }
}
