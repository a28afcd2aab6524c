//! UNION, INTERSECT and EXCEPT.

use baton_catalog::Declared;
use baton_syntax::ast::{self, SetOperator};
use baton_values::{Result, sql_error};

use super::scope::Source;
use super::{Binder, Bound, Output};
use crate::plan::{Combine, CombineKind, Expr, Node, Operator};

impl Binder<'_, '_> {
    /// A chain of set operations.
    pub(super) fn set_operations(
        &mut self,
        first: &ast::Query,
        rest: &[ast::SetOperation],
    ) -> Result<Bound> {
        let (depth, mut bound) = (self.depth, self.query(first)?);
        for ast::SetOperation { operator, all, right } in rest {
            let kind = match operator {
                SetOperator::Union => CombineKind::Union,
                SetOperator::Intersect => CombineKind::Intersect,
                SetOperator::Except => CombineKind::Except,
            };
            let right = self.query(right)?;
            bound = self.combine(kind, *all, bound, right)?;
        }
        self.depth = depth;
        Ok(bound)
    }

    pub(super) fn combine(
        &mut self,
        kind: CombineKind,
        all: bool,
        mut left: Bound,
        mut right: Bound,
    ) -> Result<Bound> {
        let construct = match kind {
            CombineKind::Union | CombineKind::Recursive(_) => "UNION",
            CombineKind::Intersect => "INTERSECT",
            CombineKind::Except => "EXCEPT",
        };
        if left.columns.len() != right.columns.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "each {construct} query must have the same number of columns"
            ));
        }
        let mut types = Vec::new();
        for (left, right) in left.columns.iter_mut().zip(&mut right.columns) {
            let common @ Declared { ty, .. } =
                self.unify(construct, vec![&mut left.expr, &mut right.expr])?;
            if !all || construct != "UNION" {
                self.comparable(Expr::null(ty))?;
                self.require_like_records([&left.expr, &right.expr])?;
            }
            types.push((common, crate::plan::Collated::derived(ty, [&left.expr, &right.expr])));
        }
        let sources = |side: &mut Bound| -> Vec<_> {
            side.columns.iter_mut().map(|column| column.expr.take()).collect()
        };
        let (left_sources, right_sources) = (sources(&mut left), sources(&mut right));
        let slots = match &mut left.node.operator {
            Operator::Combine(earlier)
                if (kind, earlier.kind, earlier.all) == (CombineKind::Union, kind, all)
                    && left_sources
                        .iter()
                        .map(Expr::as_slot)
                        .eq(earlier.slots.iter().map(|slot| Some(*slot))) =>
            {
                earlier.sources.push(right_sources);
                left.node.inputs.push(right.node);
                earlier.slots.clone()
            }
            _ => {
                self.deepen(1)?;
                let slots: Vec<_> = types.iter().map(|_| self.new_slot(Source::Input)).collect();
                let sources = vec![left_sources, right_sources];
                let combine = Combine { kind, all, slots: slots.clone(), sources };
                left.node = Node::new(Operator::Combine(combine), [left.node.take(), right.node]);
                slots
            }
        };
        for ((column, slot), (common, collation)) in left.columns.iter_mut().zip(slots).zip(types) {
            let expr =
                Expr::slot(slot, common.ty).declared_as(common).collated(collation.implicit());
            *column = Output { name: column.name.clone(), expr, origin: None };
        }
        Ok(left)
    }
}
