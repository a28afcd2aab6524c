//! Runs users' code: functions, procedures, triggers' functions and `DO` blocks.
//!
//! Each call gets a [`Frame`], through which its body (see the `plpgsql` crate) uses the session's
//! runner. Only the outermost statement starts the timeout, replies and commits. So all that a
//! routine does belongs to that statement, and fails with it unless a handler steps in.

mod bodies;
mod confinement;
mod footprint;
mod frames;
mod host;
mod stack;

use std::sync::Arc;

use baton_catalog::{DdlEvent, Language, Routine};
use baton_plpgsql::{Compiled, Machine, Returned, Signature};
use baton_query::{CallTypes, Firing, Invocation, Set};
use baton_transactions::Statement;
use baton_values::meter::interruptible;
use baton_values::{Function, Result, RowType, SqlError, Type, Value, Volatility, sql_error};

pub(crate) use bodies::{Bodies, check_body};
pub(crate) use footprint::{Footprint, Foreseen};
pub(crate) use frames::Frames;
use host::Frame;

use crate::environment::Environment;

impl Environment {
    pub(crate) async fn run_routine(&self, call: Invocation<'_>) -> Result<Value> {
        if call.routine.language == Language::C {
            let function = Function::of_extension(&call.routine.body, &call.types.arguments)?;
            return interruptible(|| function.call(self, &call.arguments));
        }
        let Returned::Value(value) = self.invoke(call).await? else { unreachable!("it is no set") };
        Ok(value)
    }

    pub(crate) async fn run_for_set(&self, call: Invocation<'_>) -> Result<Set> {
        let Returned::Set(set) = self.invoke(call).await? else { unreachable!("it is a set") };
        Ok(set)
    }

    pub(crate) async fn run_trigger(&self, firing: Firing<'_>) -> Result<Option<Vec<Value>>> {
        let Firing { routine, relation, statement, .. } = firing;
        let (row, _in_use) = (self.row_type_of(relation).await?, self.frames.using(relation.oid));
        let (result, _within) = (Type::Composite(row.oid), self.frames.triggers.deepen());
        let names = firing.trigger.transition_tables().into_iter().flatten();
        let columns = firing
            .tables
            .as_ref()
            .map(|_| names.map(|name| (name.into(), Type::Array(result.oid()))).collect());
        let types =
            &CallTypes { arguments: Vec::new(), result, columns, polymorphs: Default::default() };
        let arguments = baton_plpgsql::trigger_arguments(self, &firing, &row);
        let returned =
            self.run_routine(Invocation { routine, types, arguments, statement }).await?;
        Ok(baton_plpgsql::trigger_result(&firing, &row, &returned))
    }

    pub(crate) async fn run_event_trigger(
        &self,
        routine: &Arc<Routine>,
        event: DdlEvent,
        tag: &str,
    ) -> Result<()> {
        let types = &CallTypes {
            arguments: Vec::new(),
            result: Type::Void,
            columns: None,
            polymorphs: Default::default(),
        };
        let arguments = vec![event.name().into(), tag.into()];
        self.run_routine(Invocation { routine, types, arguments, statement: None }).await.map(drop)
    }

    /// `DO`.
    pub(crate) async fn run_block(&self, language: Option<&str>, body: &str) -> Result<()> {
        match language.unwrap_or(Language::PlPgSql.name()) {
            "plpgsql" => {}
            name @ ("sql" | "c" | "internal") => {
                return Err(SqlError::unsupported(format_args!("DO in the language \"{name}\"")));
            }
            name => return Err(sql_error!(UNDEFINED_OBJECT, "language \"{name}\" does not exist")),
        }
        self.note_query(&self.statement()).await?;
        let frame = Frame::open(self, None)?;
        let run = async {
            let program =
                baton_plpgsql::compile(&frame, Signature::anonymous(), body, self.conflicts());
            let compiled = Arc::new(Compiled::new(program.await?));
            frame.run(&mut Machine::new(compiled), Vec::new()).await.map(drop)
        };
        stack::deep(run).await
    }

    fn invoke(&self, call: Invocation<'_>) -> impl Future<Output = Result<Returned>> {
        stack::deep(async move {
            let _confined = self.confine()?;
            let Invocation { routine, types, arguments, statement } = call;
            let frame = Frame::open(self, self.shared_statement(routine, statement))?;
            let run = async {
                baton_plpgsql::Host::pace(&frame).await?;
                if self.access.has_changes() {
                    Box::pin(self.require_current_arguments(routine, types, &arguments)).await?;
                }
                let mut ready = frame.machine_for(routine, types).await?;
                let returned = frame.run(&mut ready.machine, arguments).await;
                self.frames.keep(ready);
                returned
            };
            if routine.security_definer
                || !routine.settings.is_empty()
                || self.access.is_maintaining()
            {
                return Box::pin(self.with_attributes_of(routine, run)).await;
            }
            run.await
        })
    }

    /// A later argument's function may have changed the type of an earlier one.
    async fn require_current_arguments(
        &self,
        routine: &Routine,
        types: &CallTypes,
        arguments: &[Value],
    ) -> Result<()> {
        let inputs =
            routine.parameters.iter().zip(&types.arguments).filter(|(it, _)| it.mode.is_input());
        for ((_, &ty), value) in inputs.zip(arguments) {
            if let Some(relation) = ty.relation() {
                self.access.find_row_type(relation).await?;
            }
            RowType::require_current(self, value, ty)?;
        }
        Ok(())
    }

    /// The one point of view of all a routine's queries. A volatile one takes a new one for each.
    fn shared_statement(
        &self,
        routine: &Routine,
        callers: Option<&Statement>,
    ) -> Option<Statement> {
        let is_volatile = routine.volatility == Volatility::Volatile
            || baton_host::planted!("stable-function-takes-its-own-snapshot");
        (!is_volatile).then(|| callers.map_or_else(|| self.statement().lend(), Statement::lend))
    }

    /// Runs a call under the routine's `SECURITY DEFINER` and its `SET` clauses.
    async fn with_attributes_of<T>(
        &self,
        routine: &Routine,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _restore = self.access.is_maintaining().then(|| self.preserve_settings());
        let call = async {
            let _restore = self.set_for_call(&routine.settings)?;
            call.await
        };
        if !routine.security_definer {
            return call.await;
        }
        let _restore = self.become_definer(routine.owner);
        self.access.acting_as(routine.owner, call).await
    }
}
