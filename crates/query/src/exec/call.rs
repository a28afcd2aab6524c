//! Calls users' routines, which the session runs.

use baton_values::{Result, Value};

use super::Cx;
use crate::plan::{Expr, RoutineCall};
use crate::{Invocation, Set};

impl<'a> Cx<'a> {
    pub(super) async fn call(self, call: &'a RoutineCall, arguments: Vec<Value>) -> Result<Value> {
        let invocation = self.invocation(call, arguments)?;
        self.nesting(async { self.run.env.call_routine(invocation).await }).await
    }

    /// The set that a call returns, or else its one value.
    pub(super) async fn call_for_rows(self, whole: &'a Expr) -> Result<Set> {
        let Some(call) = whole.as_routine().filter(|call| call.routine.returns_set) else {
            let mut only = Set::default();
            only.push(self.run.env, self.eval(whole).await?).await?;
            return Ok(only);
        };
        let mut arguments = Vec::new();
        self.eval_all(whole.args(), &mut arguments).await?;
        if call.routine.strict && arguments.iter().any(Value::is_null) {
            return Ok(Set::default());
        }
        let invocation = self.invocation(call, arguments)?;
        self.nesting(async { self.run.env.call_for_set(invocation).await }).await
    }

    fn invocation(self, call: &'a RoutineCall, arguments: Vec<Value>) -> Result<Invocation<'a>> {
        let (RoutineCall { routine, types }, access) = (call, self.run.env.access());
        access.require_execute(access.role(), routine)?;
        let statement = self
            .run
            .statement
            .as_ref()
            .filter(|_| !baton_host::planted!("stable-function-takes-its-own-snapshot"));
        Ok(Invocation { routine, types, arguments, statement })
    }

    /// Runs a user's code so that the statement can tell its writes from its own.
    pub(super) async fn nesting<T>(self, code: impl Future<Output = T>) -> T {
        match &self.run.statement {
            Some(statement) => statement.nesting(code).await,
            None => code.await,
        }
    }
}
