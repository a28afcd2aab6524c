//! Declaring, opening and moving cursors.

use baton_syntax::plpgsql::{CursorArgument, Direction, Opening, Sql, Variable};
use baton_syntax::{DeclaredType, Movement};
use baton_values::{Result, Text, Type, Value, sql_error};

use super::{Compiler, unknown_variable};
use crate::Host;
use crate::program::{BoundCursor, Op, Purpose, Slot, Source};
use crate::scope::Entry;

impl<H: Host> Compiler<'_, H> {
    pub(super) async fn declare_cursor(
        &mut self,
        name: &Text,
        scroll: bool,
        declared: &[(Text, DeclaredType)],
        query: &Sql,
    ) -> Result<()> {
        let (scope, mut arguments) = (self.scope, Vec::new());
        self.add_name(Entry::Start(Some(name.clone())));
        for (name, ty) in declared {
            self.host.pace().await?;
            let ty = self.variable_type(name, ty).await?;
            arguments.push(self.declare(name, ty)?);
        }
        let query = self.piece(query);
        self.scope = scope;
        let slot = self.declare(name, Type::RefCursor)?;
        self.program.variables[slot].cursor = Some(BoundCursor { arguments, query, scroll });
        self.emit(Op::Push(Value::text(name.clone()), Type::RefCursor));
        self.emit(Op::Store(slot.into()));
        Ok(())
    }

    pub(super) fn cursor(&self, name: &[Text]) -> Result<Slot> {
        let (slot, _) =
            self.program.find(self.scope, name).ok_or_else(|| unknown_variable(name))?;
        if self.program.variables[slot].ty.ty != Type::RefCursor {
            let name = name.join(".");
            let message = format!("variable \"{name}\" must be of type cursor or refcursor");
            return Err(sql_error!(DATATYPE_MISMATCH, "{message}"));
        }
        Ok(slot)
    }

    pub(super) fn open(&mut self, name: &[Text], opening: &Opening) -> Result<()> {
        let variable = self.cursor(name)?;
        match opening {
            Opening::Declared(arguments) => self.open_declared(variable, arguments),
            Opening::For { .. } if self.program.variables[variable].cursor.is_some() => {
                Err(sql_error!(SYNTAX_ERROR, "cursor \"{}\" has a query already", name.join(".")))
            }
            Opening::For { scroll, source } => {
                self.run(source, Purpose::Cursor { variable, scroll: *scroll == Some(true) });
                Ok(())
            }
        }
    }

    pub(super) fn open_declared(&mut self, variable: Slot, given: &[CursorArgument]) -> Result<()> {
        let variables = &self.program.variables;
        let cursor = &variables[variable].name;
        let fails =
            |problem: &str| Err(sql_error!(SYNTAX_ERROR, "{problem} for cursor \"{cursor}\""));
        let Some(BoundCursor { arguments, query, scroll }) = variables[variable].cursor.clone()
        else {
            return fails("no query was declared");
        };
        if given.len() != arguments.len() {
            let is_short = given.len() < arguments.len();
            return fails(if is_short { "not enough arguments" } else { "too many arguments" });
        }
        let mut values = vec![None; arguments.len()];
        for (mut at, (name, value)) in given.iter().enumerate() {
            if let Some(name) = name {
                baton_values::meter::spend(arguments.len());
                match arguments.iter().position(|&slot| variables[slot].name == *name) {
                    Some(named) => at = named,
                    None => return fails(&format!("there is no argument named \"{name}\"")),
                }
            }
            if values[at].replace(value).is_some() {
                let name = &variables[arguments[at]].name;
                return fails(&format!("parameter \"{name}\" is specified more than once"));
            }
        }
        for (value, slot) in values.into_iter().flatten().zip(arguments) {
            self.evaluate(value);
            self.emit(Op::Store(slot.into()));
        }
        self.emit(Op::Run(Source::Static(query), Purpose::Cursor { variable, scroll }));
        Ok(())
    }

    pub(super) fn fetch(
        &mut self,
        name: &[Text],
        way: &Direction,
        into: &[Variable],
    ) -> Result<()> {
        let (movement, count) = match way {
            Direction::Next => (Movement::By(1), None),
            Direction::Prior => (Movement::By(-1), None),
            Direction::First => (Movement::Absolute(1), None),
            Direction::Last => (Movement::Absolute(-1), None),
            Direction::Absolute(count) => (Movement::Absolute(1), Some(count)),
            Direction::Relative(count) => (Movement::Relative(1), Some(count)),
            Direction::Forward(Some(count)) => (Movement::By(1), Some(count)),
            Direction::Backward(Some(count)) => (Movement::By(-1), Some(count)),
            Direction::Forward(None) => (Movement::By(i64::MAX), None),
            Direction::Backward(None) => (Movement::By(-i64::MAX), None),
        };
        let cursor = self.cursor(name)?;
        let into = (!into.is_empty()).then(|| self.destination(into)).transpose()?;
        count.into_iter().for_each(|count| self.evaluate(count));
        self.emit(Op::Fetch { cursor, movement, counted: count.is_some(), into });
        Ok(())
    }
}
