//! Replays a table's expression in order to find its implicit casts between string types.

use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{StoredSql, Table};
use baton_syntax::ast::{self, Span};
use baton_values::{Result, Type, Typmod};

use crate::Environment;
use crate::bind::{Binder, Lookups, run};
use crate::plan::{Expr, Kind, Op};
use crate::speller::notes::Notes;

/// A bound expression has no room for its place in the text. So each operand is numbered in its
/// type modifier, from past the longest length that a string can declare.
const FIRST_NUMBER: Typmod = 1 << 30;

/// A part of the text that gives a string, or an array of them.
pub(crate) struct StringOperand {
    pub bytes: Range<usize>,
    pub ty: Type,
    /// It can have several in an `IN` or a `BETWEEN`.
    pub read_as: Vec<Type>,
    /// Whether an `IN` compares it with a list that became an array.
    pub meets_array: bool,
}

impl StringOperand {
    pub async fn all(
        env: &dyn Environment,
        sql: &StoredSql,
        table: &Arc<Table>,
    ) -> Result<Vec<Self>> {
        let expr = baton_syntax::placed_expression(&sql.text)?;
        let bind = |binder: &mut Binder| binder.notes_of_expression(sql, table, &expr);
        Ok(run(Lookups::without_privileges(env), bind).await?.strings)
    }

    pub fn has_type(ty: Type) -> bool {
        matches!(ty.element().unwrap_or(ty), Type::Text | Type::Varchar | Type::Bpchar)
    }
}

impl Binder<'_, '_> {
    pub(in crate::bind) fn placed(&mut self, written: &ast::Expr, span: Span) -> Result<Expr> {
        let bound = self.expr(written)?;
        let Some(Notes { strings, .. }) = self.notes() else { return Ok(bound) };
        match written {
            // PostgreSQL keeps no cast in these comparisons.
            ast::Expr::Case { operand: Some(operand), branches, .. } => {
                for compared in branches.iter().map(|branch| &branch.0).chain([&operand.0]) {
                    find(strings, compared).into_iter().for_each(|it| it.read_as.clear());
                }
            }
            ast::Expr::InList { value, .. } if let Some(value) = find(strings, value) => {
                value.meets_array =
                    bound.any(&mut |it| matches!(it.kind, Kind::Apply(Op::Quantified { .. }, _)));
            }
            _ => {}
        }
        if !StringOperand::has_type(bound.ty) {
            return Ok(bound);
        }
        let (bytes, ty, number) = (span.bytes(), bound.ty, FIRST_NUMBER + strings.len() as Typmod);
        strings.push(StringOperand { bytes, ty, read_as: Vec::new(), meets_array: false });
        Ok(bound.with_typmod(number))
    }

    /// Notes that an operand is about to be converted implicitly, or has the type that it needs.
    pub(in crate::bind) fn note_conversion(&mut self, operand: &Expr, to: Type) {
        if operand.typmod >= FIRST_NUMBER
            && [operand.ty, to].into_iter().all(StringOperand::has_type)
            && let Some(notes) = self.notes()
        {
            let read_as = &mut notes.strings[(operand.typmod - FIRST_NUMBER) as usize].read_as;
            read_as.extend((!read_as.contains(&to)).then_some(to));
        }
    }
}

fn find<'s>(all: &'s mut [StringOperand], written: &ast::Expr) -> Option<&'s mut StringOperand> {
    let ast::Expr::Placed(_, span) = written else { return None };
    all.iter_mut().rfind(|operand| operand.bytes == span.bytes())
}
