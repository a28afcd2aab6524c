//! The plans of a routine's SQL, and a short way to compute those that are just an expression.

mod integers;

use baton_catalog::{Declared, OrSqlError};
use baton_syntax::Query;
use baton_transactions::Statement;
use baton_values::{Context, Result, Type, Value};

use crate::bind::variables::UNUSED;
use crate::bind::{self, Binder, Lookups};
use crate::exec::{Inputs, Run};
use crate::plan::{Expr, Kind, Op};
use crate::prepared::prepare_with;
use crate::{Column, Environment, Prepared, Variables};
use integers::Integer;

/// An expression over a routine's variables that never waits, and so needs no statement.
pub struct Formula {
    expr: Expr,
    integer: Option<Integer>,
}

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
    let bind = |binder: &mut Binder| binder.parsed(statement, &[]);
    Ok(bind::run(lookups, bind).await?.columns)
}

impl Prepared {
    /// Its parameters, from the values of the variables that it was prepared with.
    pub fn parameters_from(&self, variables: &[Value]) -> Vec<Value> {
        let value =
            |(ty, value): (&Type, &Value)| if *ty == UNUSED { Value::Null } else { value.clone() };
        self.parameters.iter().zip(variables).map(value).collect()
    }

    pub fn reads_variable(&self, at: usize) -> bool {
        self.parameters.get(at).is_some_and(|ty| *ty != UNUSED)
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

    /// Whether it is an expression that PostgreSQL computes just once, as it plans it.
    pub fn is_constant(&self) -> bool {
        self.is_expression()
            && self.parameters.is_empty()
            && self.plan.outputs[0].volatility() == baton_values::Volatility::Immutable
    }

    /// Whether it takes a field of something that a routine gives.
    pub fn reads_fields_of_calls(&self) -> bool {
        let mut is_such =
            |it: &Expr| matches!(it.kind, Kind::Apply(Op::Field(_), _)) && it.runs_code();
        self.plan.outputs.iter().any(|output| output.any(&mut is_such))
    }

    pub fn formula(&self) -> Option<Formula> {
        let expr = self.plan.outputs.first().filter(|it| self.is_expression() && !it.may_wait())?;
        // The names must be brought up to date first, which may wait.
        (!self.names_relations()).then(|| Formula::new(expr))
    }

    /// Computes [an expression](Self::is_expression) that calls something for which it may wait.
    pub async fn evaluate(
        &self,
        env: &dyn Environment,
        variables: &[Value],
        statement: Statement,
    ) -> Result<Value> {
        if self.reads_rows {
            statement.snapshot().await.or_sql()?;
        } else if self.only_calls {
            statement.forgo_rows();
        }
        let run = Run::new(env, &self.plan, self.parameters_from(variables), statement);
        run.context().eval_on(&self.plan.outputs[0], &[]).await
    }
}

impl Formula {
    fn new(expr: &Expr) -> Self {
        Self { expr: expr.clone(), integer: Integer::of(expr) }
    }

    #[inline]
    pub fn declared(&self) -> Declared {
        self.expr.declared()
    }

    pub fn compute(&self, context: &dyn Context, variables: &[Value]) -> Result<Value> {
        Inputs::of_parameters(context, variables).eval_now(&self.expr)
    }

    /// Its value if that is plainly an integer, or a truth as zero or one.
    #[inline]
    pub fn compute_integer(&self, variables: &[Value]) -> Option<i64> {
        self.integer.as_ref()?.compute(variables)
    }

    /// The array's slot and the item, if all that it does is to append an item to a variable.
    pub fn as_append(&self) -> Option<(usize, Formula)> {
        let Kind::Apply(Op::Call(function), args) = &self.expr.kind else { return None };
        let [Expr { kind: Kind::Param(slot), ty, .. }, item] = &args[..] else { return None };
        let appends =
            matches!(function.name, "||" | "array_append") && Some(*ty) == item.ty.array();
        appends.then(|| (*slot, Self::new(item)))
    }
}
