//! Expressions that stand outside any query: defaults, constraints, index keys and the like.

mod indexes;
mod retype;

use std::sync::Arc;

use baton_catalog::{Column, Declared, Policy, StoredSql, Table, Trigger};
use baton_syntax::ast;
use baton_transactions::Statement;
use baton_values::{Cast, Context, Oid, Result, Type, Value, Volatility, always_fits};

pub use indexes::TableExpressions;

use crate::Environment;
use crate::bind::{self, Binder, Lookups};
use crate::exec::Run;
use crate::plan::{Expr, Kind, Op, Shape, Slot};

/// Where an expression stands, which decides what it may contain. None may have a subquery, an
/// aggregate or a parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It may name no column.
    Default,
    /// Boolean.
    Check,
    /// Immutable.
    Generated,
    /// Immutable.
    IndexKey,
    /// Boolean and immutable.
    IndexPredicate,
    /// The `USING` of `ALTER COLUMN ... TYPE`.
    Transform,
    /// An argument of `EXECUTE`.
    Argument,
}

/// An expression over one row of a table.
#[derive(Clone, Debug)]
pub struct Expression(Expr);

impl Expression {
    /// With a `target`, the value is converted as if it were assigned to such a column.
    pub async fn bind(
        env: &dyn Environment,
        table: Option<&Arc<Table>>,
        expr: &ast::Expr,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.stand_alone(table, expr, purpose, target);
        Self::ready(env, bind::run(Lookups::new(env), bind).await?).await
    }

    async fn ready(env: &dyn Environment, bound: Expr) -> Result<Self> {
        if bound.names_relations() {
            env.load_relation_names().await?;
        }
        Ok(Self(bound))
    }

    /// Binds the text of a table's expression once and for all. A `regclass` constant in the
    /// result holds a name, which the caller replaces by an OID.
    pub async fn define(
        env: &dyn Environment,
        table: Option<&Arc<Table>>,
        text: &str,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<StoredSql> {
        let text = baton_syntax::without_parentheses(text)?;
        let expr = baton_syntax::expression(text)?;
        let bind = |binder: &mut Binder| {
            binder.recording(text, |binder| {
                binder.stand_alone(table, &expr, purpose, target).map(|_| Vec::new())
            })
        };
        bind::run(Lookups::new(env), bind).await
    }

    /// What [`Expression::define`] made, over the table's columns as they are now.
    pub async fn stored(
        env: &dyn Environment,
        table: Option<&Arc<Table>>,
        sql: &StoredSql,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.stored_alone(table, sql, purpose, target);
        Self::ready(env, bind::run(Lookups::new(env), bind).await?).await
    }

    /// Like [`Expression::define`], for a check of a domain over `base`.
    pub async fn define_domain_check(
        env: &dyn Environment,
        base: Declared,
        text: &str,
    ) -> Result<StoredSql> {
        let text = baton_syntax::without_parentheses(text)?;
        let condition = baton_syntax::expression(text)?;
        let bind = |binder: &mut Binder| {
            binder.recording(text, |it| {
                it.domain_check(base, &condition, Kind::Element).map(|_| Vec::new())
            })
        };
        bind::run(Lookups::new(env), bind).await
    }

    /// That check, of the value at this position in a row.
    pub async fn domain_check(
        env: &dyn Environment,
        base: Declared,
        sql: &StoredSql,
        position: usize,
    ) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.domain_check_in_row(base, sql, position);
        Self::ready(env, bind::run(Lookups::new(env), bind).await?).await
    }

    /// The only value of its row, which it fails to give unless that obeys the domains of its type.
    pub async fn constrained(env: &dyn Environment, ty: Declared) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.constrain(Expr::slot(Slot(0), ty.ty), ty);
        Self::ready(env, bind::run(Lookups::new(env), bind).await?).await
    }

    /// What an `INSERT` gives a column that it leaves out.
    pub async fn default_of(env: &dyn Environment, table: &Table, column: usize) -> Result<Self> {
        let bind = |binder: &mut Binder| binder.default_value(table, column);
        Self::ready(env, bind::run(Lookups::new(env), bind).await?).await
    }

    /// Whether a row that passes this check can't have NULL in the column.
    pub fn forbids_null(&self, column: usize) -> bool {
        let is_test = |term: &Expr| match (&term.kind, term.args()) {
            (Kind::Apply(Op::Not, _), [inner]) => {
                matches!(inner.kind, Kind::Apply(Op::IsNull, _))
                    && inner.args()[0].as_slot() == Some(Slot(column))
            }
            _ => false,
        };
        self.0.clone().into_conditions().iter().any(is_test)
    }

    /// Whether it gives each value that the column at `position` can hold, stored just as it is.
    pub fn keeps_values(&self, context: &dyn Context, position: usize, column: &Column) -> bool {
        let mut value = &self.0;
        loop {
            let keeps = match &value.kind {
                Kind::Slot(slot) => return slot.0 == position,
                Kind::Apply(Op::Fit(ty, typmod, _), _) => {
                    always_fits((column.ty, column.typmod), (*ty, *typmod))
                }
                Kind::Apply(Op::Cast(Cast { from, to }), _) => {
                    let is_moment = |ty: &Type| matches!(ty, Type::Timestamp | Type::Timestamptz);
                    is_moment(from) && is_moment(to) && context.time_zone().is_utc()
                }
                _ => false,
            };
            if !keeps {
                return false;
            }
            value = &value.args()[0];
        }
    }

    pub fn is_null(&self) -> bool {
        self.0.as_constant().is_some_and(Value::is_null)
    }

    /// The sequence whose next value this is, if it is nothing more.
    pub fn drawn_sequence(&self) -> Option<Oid> {
        let Kind::Apply(Op::Session(function), args) = &self.0.kind else { return None };
        match args.first()?.as_constant()? {
            Value::Int(oid) if function.name == "nextval" => Some(*oid as Oid),
            _ => None,
        }
    }

    pub fn ty(&self) -> Type {
        self.0.ty
    }

    pub fn volatility(&self) -> Volatility {
        self.0.volatility()
    }

    /// Whether it calls a user's function that is not immutable.
    pub fn may_read_tables(&self) -> bool {
        self.0.any(&mut |part| {
            part.as_routine().is_some_and(|it| it.routine.volatility != Volatility::Immutable)
        })
    }

    /// The positions of the columns that it reads, in rising order.
    pub fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.0.each_slot(|slot| columns.push(slot.0));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// `row` is as wide as the table, or empty if there is none.
    pub async fn eval(&self, env: &dyn Environment, row: &[Value]) -> Result<Value> {
        Run::bare(env).context().eval_on(&self.0, row).await
    }

    /// Computes expressions that read no row as parts of one statement.
    pub async fn eval_together(
        env: &dyn Environment,
        all: &[Self],
        statement: Statement,
    ) -> Result<Vec<Value>> {
        let (run, mut values) = (Run::within(env, statement), Vec::new());
        for Self(expr) in all {
            values.push(run.context().eval_on(expr, &[]).await?);
        }
        Ok(values)
    }
}

/// Like [`Expression::define`], for the query of a view. It checks no privileges.
pub async fn define_query(env: &dyn Environment, text: &str) -> Result<StoredSql> {
    let query = baton_syntax::query(text)?;
    let bind = |binder: &mut Binder| binder.define_query(text, &query);
    bind::run(Lookups::without_privileges(env), bind).await
}

/// Like [`Expression::define`], for the `WHEN` of a trigger that is complete but for that.
pub async fn define_trigger_condition(
    env: &dyn Environment,
    table: &Arc<Table>,
    trigger: &Trigger,
    text: &str,
) -> Result<StoredSql> {
    let text = baton_syntax::without_parentheses(text)?;
    let expr = baton_syntax::expression(text)?;
    let bind = |binder: &mut Binder| {
        binder.recording(text, |it| it.check_condition(table, trigger, &expr).map(|()| Vec::new()))
    };
    bind::run(Lookups::new(env), bind).await
}

/// Like [`Expression::define`], for a policy's condition. It checks no privileges.
pub async fn define_policy(
    env: &dyn Environment,
    table: &Arc<Table>,
    text: &str,
) -> Result<StoredSql> {
    let text = baton_syntax::without_parentheses(text)?;
    let expr = baton_syntax::expression(text)?;
    let bind = |binder: &mut Binder| {
        binder.recording(text, |it| it.lone_policy(table, &expr).map(|_| Vec::new()))
    };
    bind::run(Lookups::without_privileges(env), bind).await
}

/// Fails if a condition of the policy no longer binds. It checks no privileges.
pub async fn check_policy(
    env: &dyn Environment,
    table: &Arc<Table>,
    policy: &Policy,
) -> Result<()> {
    let bind = |binder: &mut Binder| {
        policy.expressions().try_for_each(|sql| binder.lone_stored_policy(table, sql).map(drop))
    };
    bind::run(Lookups::without_privileges(env), bind).await
}

/// Fails if the condition of one of the table's triggers no longer binds.
pub async fn check_trigger_conditions(env: &dyn Environment, table: &Arc<Table>) -> Result<()> {
    let bind = |binder: &mut Binder| {
        table.triggers.iter().try_for_each(|it| binder.stored_condition(table, it).map(drop))
    };
    bind::run(Lookups::new(env), bind).await
}

/// What a view's query gives now.
pub struct QueryResults {
    pub columns: Shape,
    /// The fields of each column that it expands with `(column).*`. Unlike the columns of a `*`,
    /// they are not recorded, and follow the table whose whole row the column holds.
    pub expanded_records: Vec<Shape>,
}

/// It checks no privileges.
pub async fn query_results(env: &dyn Environment, query: &StoredSql) -> Result<QueryResults> {
    let bind = |binder: &mut Binder| binder.stored_results(query);
    bind::run(Lookups::without_privileges(env), bind).await
}
