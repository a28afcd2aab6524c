//! Keeps the rows that a body holds in line with their types, since plans find fields by position.
//!
//! A type changes under a running body in three ways: by its own DDL, by a rollback of that, or by
//! another session's DDL once a `COMMIT` has freed the type's lock. In each case the former fields are
//! noted in the body's [`Position`](crate::Position), and its rows are refitted before it goes on.

use baton_query::Prepared;
use baton_values::{Reshape, Result, RowType, SqlError, Type, Value};

use super::Machine;
use crate::layout::Layout;
use crate::program::Slot;
use crate::{Host, Program};

impl<H: Host> Machine<H> {
    /// Call this before the transaction may end, or DDL may be rolled back.
    pub(super) fn note_row_types(&mut self, host: &H, program: &Program) {
        let declared = program.variables.iter().map(|it| it.ty.ty);
        let given = self.layouts.iter().flatten().map(|it| it.ty);
        let mut types = Vec::from_iter(declared.chain(given));
        self.values.iter().for_each(|value| list_field_types(value, &mut types));
        self.loops().for_each(|open| open.list_types(&mut types));
        while let Some(ty) = types.pop() {
            if let Some(row) = ty.relation().and_then(|oid| host.env().row_type(oid))
                && self.position.note_row_type(&row)
            {
                types.extend(row.shape.iter().map(|(_, ty)| ty));
            }
        }
    }

    /// `is_undo` says that a field which has appeared was dropped before, and may have had a value.
    pub(super) async fn refit_rows(
        &mut self,
        host: &H,
        program: &Program,
        is_undo: bool,
    ) -> Result<()> {
        for old in self.position.former_types.take() {
            // A row of a table that has been dropped can't be used, but may still be held.
            let Some(new) = host.env().access().find_row_type(old.oid).await? else { continue };
            if new == old {
                continue;
            }
            let is_declared =
                program.variables.iter().any(|it| it.ty.ty == Type::Composite(new.oid));
            if is_declared && is_hidden(host, &new).await? {
                return Err(SqlError::unsupported(
                    "changing a variable's type while another hides it",
                ));
            }
            let reshape = Reshape { old, new };
            for (slot, variable) in program.variables.iter().enumerate() {
                let (value, layout) = (&mut self.values[slot], &mut self.layouts[slot]);
                let ty = layout.as_ref().map_or(variable.ty.ty, |it| it.ty);
                if layout.is_some() && ty == Type::Composite(reshape.new.oid) {
                    *layout = Some(Layout::of_type(&reshape.new));
                }
                let before = (is_undo && reshape.adds_fields()).then(|| value.clone());
                if !reshape.apply(value, ty) || before.is_some_and(|it| it != *value) {
                    self.outdated.push(slot);
                }
            }
            let mut operands = self.stack.iter_mut();
            let fits = operands.all(|it| reshape.apply(&mut it.value, it.ty))
                && self.loops().all(|open| open.refit(&reshape));
            fits.then_some(()).ok_or_else(RowType::outdated)?;
        }
        Ok(())
    }

    /// A variable that has lost a field's value may be assigned, but not read.
    pub(super) fn require_whole(&self, mut is_read: impl FnMut(Slot) -> bool) -> Result<()> {
        if self.outdated.iter().any(|slot| is_read(*slot)) {
            Err(RowType::outdated())
        } else {
            Ok(())
        }
    }

    pub(super) fn require_whole_for(&self, prepared: &Prepared) -> Result<()> {
        self.require_whole(|slot| prepared.reads_variable(slot))
    }
}

fn list_field_types(value: &Value, types: &mut Vec<Type>) {
    if let Value::Record(record) = value {
        types.extend(record.shape.iter().map(|(_, ty)| ty));
        record.fields.iter().for_each(|field| list_field_types(field, types));
    }
}

/// Whether another type comes before it on the search path. PostgreSQL looks a changed type's name
/// up again, and would give the variable that other type.
async fn is_hidden(host: &impl Host, row: &RowType) -> Result<bool> {
    let access = host.env().access();
    Ok(access.search_path().contains(&row.schema)
        && access.peek(None, &row.name).await?.is_some_and(|first| first.oid != row.oid))
}
