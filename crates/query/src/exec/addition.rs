//! Makes an update as an addition, if its pipeline has foreseen that.

use baton_catalog::{OrSqlError, key_prefix};
use baton_transactions::{Added, Addition, Exact, Transaction};
use baton_values::{Result, Value};

use super::Cx;
use super::eval::Inputs;
use super::prefetch::{Place, places};
use crate::plan::{Additive, Change, Expr, Operator};
use crate::{Environment, Prepared};

/// `None` if a value is NULL, too long or an error. The ordinary update then deals with that.
fn compute(additive: &Additive, eval: impl Fn(&Expr) -> Result<Value>) -> Option<Addition> {
    let (mut addition, exact) = (Addition::default(), |value| eval(value).ok()?.as_exact());
    for amount in &additive.amounts {
        let value = exact(&amount.value)?;
        let coefficient =
            value.coefficient.checked_mul(if amount.is_subtracted { -1 } else { 1 })?;
        addition.add(amount.column, Exact { coefficient, ..value });
    }
    for bound in &additive.bounds {
        addition.require(bound.column, bound.moment, bound.side, exact(&bound.value)?);
    }
    Some(addition)
}

/// Tells the transaction of a statement in its tail.
pub fn foresee(
    env: &dyn Environment,
    prepared: &Prepared,
    parameters: &[Value],
    transaction: &Transaction,
) {
    let Operator::Change(change) = &prepared.plan.root.operator else { return };
    let inputs = Inputs::new(env, &[], parameters, &[]);
    for Place(table, index, values) in &places(env, prepared, parameters) {
        let addition = || compute(change.additive.as_ref()?, |value| inputs.eval_now(value));
        transaction.foresee(table.tree, &key_prefix(&table.indexes[*index], values), addition);
    }
}

impl<'a> Cx<'a> {
    /// False if the update is yet to be made, under its row's lock. `is_worth_a_wait` says whether the
    /// row passes the statement's conditions as it is.
    pub(super) async fn add(
        self,
        change: &'a Change,
        key: &[u8],
        is_worth_a_wait: impl AsyncFnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let addition = || compute(change.additive.as_ref()?, |value| self.eval_now(value));
        let Some(offer) = self.statement().offer(change.old.table.tree, key, addition) else {
            return Ok(false);
        };
        let added = match Box::pin(offer.try_now()).await.or_sql()? {
            Added::NotYet if !is_worth_a_wait().await? => Added::Absent,
            Added::NotYet => Box::pin(offer.make_in_turn()).await.or_sql()?,
            added => added,
        };
        match added {
            Added::Done => self.emit().await.map(|()| true),
            Added::Absent => Ok(!self.must_look_again().await?),
            Added::NotYet | Added::NeedsLock => Ok(false),
        }
    }

    /// For an update that has found no row. That answer counts only under the locks which the earlier
    /// updates of its transaction would have taken, had they not been additions (rule 25).
    pub(super) async fn must_look_again(self) -> Result<bool> {
        Box::pin(self.statement().lock_added_rows()).await.or_sql()
    }
}
