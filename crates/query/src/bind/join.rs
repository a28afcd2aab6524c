//! Lists of FROM items, and joins.

use baton_syntax::ast::{self, JoinCondition};
use baton_values::meter::spend;
use baton_values::{Result, Text, Type, sql_error};

use super::from::rename;
use super::scope::{Item, Source, column_among};
use super::{Binder, Output, Place};
use crate::plan::{Expr, JoinKind, Node, Op};

/// Which inputs keep their rows that match nothing.
#[derive(Clone, Copy, PartialEq)]
struct Kept {
    left: bool,
    right: bool,
}

impl Binder<'_, '_> {
    /// The product of `first` and the items.
    pub(super) fn from(
        &mut self,
        mut first: Option<Node>,
        items: &[ast::FromItem],
    ) -> Result<Node> {
        let depth = self.depth;
        for item in items {
            self.deepen(1)?;
            let right = self.factor(item)?;
            first = Some(match first {
                Some(left) => left.join(JoinKind::Inner, right, Vec::new()),
                None => right,
            });
        }
        self.depth = depth;
        Ok(first.unwrap_or_else(Node::single))
    }

    /// A chain of joins, whose alias hides the names within.
    pub(super) fn joined(
        &mut self,
        left: &ast::FromItem,
        joins: &[ast::Join],
        alias: Option<&ast::Alias>,
    ) -> Result<Node> {
        let (first_item, first_slot) = (self.level().items.len(), self.slots.len());
        let outer = self.level().first_rival;
        self.level().first_rival = if alias.is_some() { first_item } else { outer };
        let node = self.joins(left, joins)?;
        self.level().first_rival = outer;
        if let Some(alias) = alias {
            let mut columns = self.seeing_from(first_item, |binder| binder.all_columns());
            rename(&mut columns, Some(alias))?;
            self.note_join_alias(alias, &columns);
            self.note_item(Some(&alias.name), None);
            self.level().items.truncate(first_item);
            let slots = first_slot..self.slots.len();
            // These names go by position, which a new column would shift.
            if !alias.columns.is_empty() {
                self.note_expanded(slots.clone());
            }
            self.add_item(Item {
                slots,
                is_join: true,
                ..Item::new(Some(alias.name.clone()), columns)
            })?;
        }
        Ok(node)
    }

    fn joins(&mut self, left: &ast::FromItem, joins: &[ast::Join]) -> Result<Node> {
        use ast::JoinKind::{Full, Left, Right};
        let (start, enclosing) = (self.slots.len(), self.level().outer_join_start);
        let last_outer = joins.iter().rposition(|join| matches!(join.kind, Left | Right | Full));
        self.level().outer_join_start = if last_outer.is_some() { start } else { enclosing };
        let (first, mut left) = (self.level().items.len(), self.factor(left)?);
        for (at, ast::Join { kind, right, condition }) in joins.iter().enumerate() {
            self.deepen(2)?;
            let kept =
                Kept { left: matches!(kind, Left | Full), right: matches!(kind, Right | Full) };
            let middle = self.level().items.len();
            let mut right = self.factor(right)?;
            if Some(at) == last_outer {
                self.level().outer_join_start = enclosing;
            }
            let end = self.level().items.len();
            let conditions = self.join_conditions(condition, kept, first, middle)?;
            if kept.right {
                let mut is_lateral = false;
                right.each_expr(&mut |expr| is_lateral |= left.feeds(expr));
                if is_lateral {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "the combining JOIN type must be INNER or LEFT for a LATERAL reference"
                    ));
                }
                left = self.make_nullable(left, first..middle);
            }
            if kept.left {
                self.has_reruns |= super::merging::propose_reruns(&left, &mut right, &[]);
                right = self.make_nullable(right, middle..end);
            }
            left = match (kept.left, kept.right) {
                (false, false) => left.join(JoinKind::Inner, right, conditions),
                (true, false) => left.join(JoinKind::Left, right, conditions),
                (false, true) => right.join(JoinKind::Left, left, conditions),
                (true, true) => left.join(JoinKind::Full, right, conditions),
            };
        }
        Ok(left)
    }

    /// Marks the real rows of one side of an outer join. The planner drops a mark that isn't read.
    fn make_nullable(&mut self, side: Node, items: std::ops::Range<usize>) -> Node {
        let mark = self.new_slot(Source::Input);
        for item in &mut self.level().items[items] {
            item.presence.get_or_insert(mark);
        }
        side.extend(vec![(mark, Expr::constant(true, Type::Bool))])
    }

    /// The left input's items start at `first`, and the right's at `middle`.
    fn join_conditions(
        &mut self,
        condition: &JoinCondition,
        kept: Kept,
        first: usize,
        middle: usize,
    ) -> Result<Vec<Expr>> {
        let (written, alias) = match condition {
            JoinCondition::Cross => return Ok(Vec::new()),
            JoinCondition::On(on) => {
                let place = Place::Clause("JOIN/ON");
                return self.seeing_from(first, |binder| binder.conditions(Some(on), place));
            }
            JoinCondition::Natural => {
                self.note_natural_join();
                (None, None)
            }
            JoinCondition::Using { columns, alias } => (Some(columns), alias.clone()),
        };
        let mut left = self.seeing_from(first, |binder| binder.all_columns());
        let right =
            left.split_off(left.len() - self.seeing_from(middle, |b| b.all_columns()).len());
        let mut sides = [Item::new(None, left), Item::new(None, right)];
        let names: Vec<Text> = match written {
            Some(names) => names.clone(),
            None => {
                let left = sides[0].columns.iter().map(|column| column.name.clone());
                left.filter(|name| sides[1].columns.iter().any(|c| c.name == *name)).collect()
            }
        };
        let (mut conditions, mut merged) = (Vec::new(), Vec::<Output>::new());
        for name in names {
            spend(merged.len());
            if merged.iter().any(|column| column.name == name) {
                return Err(sql_error!(
                    DUPLICATE_COLUMN,
                    "column name \"{name}\" appears more than once in USING clause"
                ));
            }
            let (mut left, mut right) =
                (take_column(&mut sides[0], &name)?, take_column(&mut sides[1], &name)?);
            for column in [&left, &right] {
                self.note_read(column, true);
                self.mark_named(&column.expr);
            }
            let equal = self.operator("=", vec![left.expr.clone(), right.expr.clone()]);
            let common = self.unify("JOIN/USING", vec![&mut left.expr, &mut right.expr])?;
            conditions.push(equal?);
            let mut column = match (kept.left, kept.right) {
                (true, true) => {
                    let expr = Expr::apply(Op::Coalesce, vec![left.expr, right.expr], common.ty);
                    Output { name, expr, origin: None }
                }
                (false, true) => right,
                (_, false) => left,
            };
            column.expr = column.expr.declared_as(common);
            merged.push(column);
        }
        self.level().items[first..].iter_mut().for_each(|item| item.qualified_only = true);
        if alias.is_some() {
            self.note_item(alias.as_ref(), None);
            self.add_item(Item {
                qualified_only: true,
                is_join: true,
                ..Item::new(alias, merged.clone())
            })?;
        }
        merged.extend(sides.into_iter().flat_map(|side| side.columns));
        self.add_item(Item::new(None, merged))?;
        Ok(conditions)
    }
}

fn take_column(side: &mut Item, name: &Text) -> Result<Output> {
    let column = column_among([&*side], name)?.cloned().ok_or_else(|| {
        sql_error!(UNDEFINED_COLUMN, "column \"{name}\" specified in USING clause does not exist")
    })?;
    side.columns.retain(|column| column.name != *name);
    Ok(column)
}
