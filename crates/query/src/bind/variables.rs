//! The variables of a routine, in the statements of its body.
//!
//! Each is a parameter whose number is the variable's slot. So an index serves it as it does a
//! client's parameter, and an expression can be computed straight from the routine's own values.

use baton_catalog::Declared;
use baton_syntax::ast;
use baton_syntax::plpgsql::Conflicts;
use baton_values::{Result, SqlError, SqlState, Text, Type, Value, sql_error};

use super::{Binder, Output};
use crate::plan::{Expr, Kind, Shape};

/// The type of the parameter of a variable that the statement doesn't name. No variable has it.
pub(crate) const UNUSED: Type = Type::Any;

/// The variables that a statement can name.
pub trait Variables {
    /// The one that a dotted name starts with. `$1` is a name too.
    fn find(&self, name: &[Text]) -> Option<Variable>;

    /// The one that holds the rows of a trigger's transition table, as an array.
    fn table(&self, name: &str) -> Option<Variable>;

    fn conflicts(&self) -> Conflicts;

    /// What they hold, by their slots.
    fn values(&self) -> &[Value];
}

pub struct Variable {
    pub slot: usize,
    /// How many parts of the name stand for it. Any other part is a field.
    pub parts: usize,
    pub ty: Declared,
    /// The fields that a `record` has now. A plan holds only as long as they stay the same.
    pub shape: Option<(Shape, Vec<Declared>)>,
}

pub fn unassigned_record(name: &str) -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record \"{name}\" is not assigned yet")
        .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.")
}

pub fn no_such_field(record: &str, field: &str) -> SqlError {
    if matches!(field, "tableoid" | "ctid" | "xmin" | "xmax" | "cmin" | "cmax") {
        return SqlError::unsupported(format_args!("the system column {field} of a variable"));
    }
    sql_error!(UNDEFINED_COLUMN, "record \"{record}\" has no field \"{field}\"")
}

impl<'e> Binder<'_, 'e> {
    /// Text from the schema, such as a view's, sees none.
    fn variables(&self) -> Option<&'e dyn Variables> {
        self.lookups.variables.filter(|_| self.parameters.is_some())
    }

    /// `None` outside a routine.
    pub(super) fn numbered_variable(&mut self, number: usize) -> Option<Result<Expr>> {
        let found = self.variables()?.find(&[format!("${number}").into()]);
        let missing = || sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}");
        Some(found.map(|variable| self.read_variable(&variable)).ok_or_else(missing))
    }

    /// The rows of the transition table of this name, as an array.
    pub(super) fn transition_table(&mut self, name: &baton_syntax::Name) -> Option<Expr> {
        let variable = self.variables().filter(|_| name.schema.is_none())?.table(&name.name)?;
        Some(self.read_variable(&variable))
    }

    /// The variable, or the field of one, that is meant by what is written as a column.
    pub(super) fn variable(&mut self, written: &[ast::Ident]) -> Result<Option<Expr>> {
        let Some(variables) = self.variables() else { return Ok(None) };
        let Some(name) = self.variable_name(written) else { return Ok(None) };
        let Some(variable) = variables.find(&name) else { return Ok(None) };
        let value = match name.split_at(variable.parts) {
            (_, []) => Ok(self.read_variable(&variable)),
            ([.., record], [field]) => {
                let mut fields = self.fields_of_variable(&variable, record)?;
                let found = fields.iter().position(|it| it.name == *field).map(|at| {
                    self.note_field(&Expr::null(variable.ty.ty), at);
                    fields.swap_remove(at).expr
                });
                found.ok_or_else(|| no_such_field(record, field))
            }
            _ => return Ok(None),
        };
        let value = self.unless_shadowed(value, &name, |binder| binder.column(&name).map(drop))?;
        Ok(value.inspect(|_| self.record_variable(written, &variable)))
    }

    /// The row and its fields, if `name.*` means a variable.
    pub(super) fn row_variable(
        &mut self,
        written: &[ast::Ident],
    ) -> Result<Option<(Expr, Vec<Output>)>> {
        let (Some(variables), Some(last)) = (self.variables(), written.last()) else {
            return Ok(None);
        };
        let Some(name) = self.variable_name(written) else { return Ok(None) };
        let is_meant = |it: &Variable| it.parts == name.len() && it.ty.ty.is_row();
        let Some(variable) = variables.find(&name).filter(is_meant) else { return Ok(None) };
        let row = (self.read_variable(&variable), self.fields_of_variable(&variable, &last.name)?);
        let row = self.unless_shadowed(Ok(row), &name, |binder| binder.item(&name).map(drop))?;
        Ok(row.inspect(|(row, fields)| {
            self.record_variable(written, &variable);
            (0..fields.len()).for_each(|at| self.note_field(row, at));
        }))
    }

    /// Settles whether a name means a variable, if `as_column` says that it may mean a column too.
    fn unless_shadowed<T>(
        &mut self,
        variable: Result<T>,
        name: &[Text],
        as_column: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Option<T>> {
        let conflicts = self.variables().expect("one has been found").conflicts();
        if conflicts == Conflicts::UseVariable && variable.is_ok() {
            return variable.map(Some);
        }
        match as_column(self).map_err(|error| error.state) {
            Err(SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE) => variable.map(Some),
            Ok(()) if conflicts == Conflicts::Error && variable.is_ok() => {
                let name = name.join(".");
                Err(sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            _ => Ok(None),
        }
    }

    fn read_variable(&mut self, &Variable { slot, ty, ref shape, .. }: &Variable) -> Expr {
        let parameters = self.parameters.as_mut().expect("variables are in sight");
        parameters.resize(parameters.len().max(slot + 1), UNUSED);
        parameters[slot] = ty.ty;
        let shape = shape.as_ref().filter(|_| ty.ty == Type::Record);
        let typmod = shape.map_or(ty.typmod, |(shape, fields)| self.shape_typmod(shape, fields));
        Expr::new(Kind::Param(slot), ty.ty).declared_as(Declared { typmod, ..ty })
    }

    fn fields_of_variable(&mut self, variable: &Variable, name: &str) -> Result<Vec<Output>> {
        if variable.ty.ty == Type::Record && variable.shape.is_none() {
            return Err(unassigned_record(name));
        }
        let row = self.read_variable(variable);
        self.fields(&row)
    }
}
