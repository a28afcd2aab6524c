//! The plans of a routine's SQL, and a short way to compute those that are just an expression.

use baton_syntax::Query;
use baton_values::{Context, Result, Type, Value};

use crate::bind::variables::UNUSED;
use crate::bind::{self, Binder, Lookups};
use crate::exec::Inputs;
use crate::plan::Expr;
use crate::prepared::prepare_with;
use crate::{Column, Environment, Prepared, Variables};

/// An expression over a routine's variables that never waits, and so needs no statement.
pub struct Formula(Expr);

/// Like [`crate::prepare`], for a statement in a routine's body.
pub async fn prepare_in_body(
    env: &dyn Environment,
    statement: &Query,
    variables: &dyn Variables,
) -> Result<Prepared> {
    prepare_with(Lookups::new(env).with_variables(variables), statement, &[]).await
}

/// Binds such a statement without checking privileges, and gives its columns if it returns rows.
pub async fn columns_of(
    env: &dyn Environment,
    statement: &Query,
    variables: &dyn Variables,
) -> Result<Option<Vec<Column>>> {
    let lookups = Lookups::without_privileges(env).with_variables(variables);
    let bind = |binder: &mut Binder| binder.statement(&statement.tree, &[]);
    Ok(bind::run(lookups, bind).await?.columns)
}

impl Prepared {
    /// Its parameters, from the values of the variables that it was prepared with.
    pub fn parameters_from(&self, variables: &[Value]) -> Vec<Value> {
        let value =
            |(ty, value): (&Type, &Value)| if *ty == UNUSED { Value::Null } else { value.clone() };
        self.parameters.iter().zip(variables).map(value).collect()
    }

    /// Whether it selects one value, with no other clause and no subquery.
    pub fn is_expression(&self) -> bool {
        let plan = &self.plan;
        plan.root.is_single()
            && plan.outputs.len() == 1
            && plan.subqueries.is_empty()
            && self.explain.is_none()
            && self.failure.is_none()
    }

    pub fn formula(&self) -> Option<Formula> {
        let expr = self.plan.outputs.first().filter(|it| self.is_expression() && !it.may_wait())?;
        Some(Formula(expr.clone()))
    }
}

impl Formula {
    pub fn ty(&self) -> Type {
        self.0.ty
    }

    pub fn compute(&self, context: &dyn Context, variables: &[Value]) -> Result<Value> {
        Inputs::of_parameters(context, variables).eval_now(&self.0)
    }
}
