//! Makes an update as an addition, if its column is reservable or its pipeline has foreseen that.

use std::sync::Arc;

use baton_catalog::{Access, OrSqlError, Table, key_prefix};
use baton_transactions::{
    Addition, Doubt, Exact, Ground, Moment, Offer, Refusal, Side, Transaction,
};
use baton_values::{Result, Type, Value, check_row, encode_row};

use super::Cx;
use super::prefetch::{Place, places};
use crate::plan::{Additive, Change, Expr, Operator};
use crate::{Environment, Prepared};

/// How often an addition is offered that escrow calls hopeless, and that a read finds nothing wrong with.
const MOST_LOOKS: usize = 4;
/// The values that an addition sets take room in its row's cell. Each counts for at least a quarter of this.
const MOST_SET_BYTES: usize = 64;

fn sum(a: Exact, b: Exact) -> Option<Exact> {
    let scale = a.scale.max(b.scale);
    let scaled = |it: Exact| {
        let places = scale.unwrap_or(0) - it.scale.unwrap_or(0);
        it.coefficient.checked_mul(10_i64.checked_pow(places.into())?)
    };
    Some(Exact { coefficient: scaled(a)?.checked_add(scaled(b)?)?, scale })
}

/// The bound that a column needs for `column + part` to fit an integer type, if it needs any.
fn room_for(part: Exact, ty: Type) -> Option<(Side, Exact)> {
    let most = match ty {
        Type::Int2 => i16::MAX.into(),
        Type::Int4 => i32::MAX.into(),
        Type::Int8 => i64::MAX,
        _ => return None,
    };
    match part.coefficient {
        0 => None,
        part @ 1.. => Some((Side::AtMost, (most - part).into())),
        part => Some((Side::AtLeast, (-most - 1 - part).into())),
    }
}

/// `None` if a value is NULL, too long or an error. The ordinary update then deals with that.
fn compute(additive: &Additive, eval: impl Fn(&Expr) -> Result<Value>) -> Option<Addition> {
    let (mut addition, exact) = (Addition::default(), |value| eval(value).ok()?.as_exact());
    for amount in &additive.amounts {
        let (mut total, mut ty) = (Exact::from(0), Type::Numeric);
        for summand in &amount.summands {
            // A sum may overflow on its way, although its end is in range.
            if let Some((side, bound)) = room_for(total, ty) {
                addition.require(amount.column, Moment::Before, side, bound);
            }
            let value = exact(&summand.value)?;
            let coefficient =
                value.coefficient.checked_mul(if summand.is_subtracted { -1 } else { 1 })?;
            (total, ty) = (sum(total, Exact { coefficient, ..value })?, summand.ty);
        }
        addition.add(amount.column, total);
    }
    for bound in &additive.bounds {
        addition.require(bound.column, bound.moment, bound.side, exact(&bound.value)?);
    }
    let mut room = MOST_SET_BYTES;
    for (column, value) in &additive.settings {
        let (value, mut row) = (eval(value).ok().filter(|value| !value.is_null())?, Vec::new());
        check_row(std::slice::from_ref(&value)).ok()?;
        encode_row([&value], &mut row);
        room = room.checked_sub(row.len().max(MOST_SET_BYTES / 4))?;
        addition.set(*column, &row[1..]);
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
    if matches!(prepared.plan.root.operator, Operator::Change(_)) && !prepared.is_reservable() {
        for Place(table, index, values) in &places(env, prepared, parameters) {
            transaction.foresee(table.tree, &key_prefix(&table.indexes[*index], values));
        }
    }
}

/// What a look at a row, with no lock, is to test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    Conditions,
    /// Those, and then its new values, which may raise the statement's error.
    Whole,
    /// The table's checks, on the row as it is with the addition made.
    Checks,
}

impl<'a> Cx<'a> {
    /// Says whether it has found its row. `None` if the update is yet to be made, under its row's lock.
    /// `passes` says whether the row passes the statement's conditions as it is.
    pub(super) async fn add(
        self,
        change: &'a Change,
        key: &[u8],
        eval: impl Fn(&Expr) -> Result<Value>,
        passes: impl AsyncFn(Look) -> Result<bool>,
    ) -> Result<Option<bool>> {
        let Some(additive) = &change.additive else { return Ok(None) };
        let (statement, tree) = (self.statement(), change.old.table.tree);
        let addition = || compute(additive, &eval);
        let ground = if additive.is_reservable { Ground::Reservable } else { Ground::Tail };
        if let Some(offer) = statement.offer((tree, key), ground, addition)
            && let decided @ Some(_) =
                Box::pin(decide(self.run.env.access(), offer, (&change.old.table, key), &passes))
                    .await?
        {
            if decided == Some(true) {
                if additive.runs_checks {
                    passes(Look::Checks).await?;
                }
                self.run.env.count_usage(change.old.table.oid, crate::Usage::of_write(true, true));
            }
            return Ok(decided);
        }
        statement.require_no_addition_by_tail(tree, key).or_sql().map(|()| None)
    }
}

async fn decide(
    access: &Access,
    mut offer: Offer<'_>,
    (table, key): (&Arc<Table>, &[u8]),
    passes: impl AsyncFn(Look) -> Result<bool>,
) -> Result<Option<bool>> {
    let (mut added, mut looks) = (offer.try_now().await.or_sql()?, 0);
    let mut doubt = Doubt::default();
    loop {
        if offer.ground == Ground::Reservable && matches!(added, Err(Refusal::DependsOn(_))) {
            offer.statement.require_earlier_locks().or_sql()?;
            added = Box::pin(offer.outwait_doubt(added, &mut doubt)).await.or_sql()?;
        }
        added = match added {
            Ok(()) => return Ok(Some(true)),
            Err(Refusal::Barred) if passes(Look::Conditions).await? => {
                Box::pin(offer.make_in_turn()).await.or_sql()?
            }
            // The ordinary update says what has become of the row that it waited for.
            Err(Refusal::Absent) if offer.statement.has_waited_for(table.tree, key) => break,
            Err(Refusal::Barred | Refusal::Absent) => return Ok(Some(false)),
            // Only the statement's own expressions can say how it fails. If they don't, the row has
            // changed since, or its number has outgrown what escrow can count.
            Err(Refusal::Hopeless) if looks < MOST_LOOKS => {
                if !passes(Look::Whole).await? {
                    return Ok(Some(false));
                }
                looks += 1;
                offer.try_now().await.or_sql()?
            }
            Err(Refusal::Unfit)
                if offer.ground == Ground::Reservable && offer.defaults.is_none() =>
            {
                let lasting = match baton_host::planted!("row-takes-an-uncommitted-default") {
                    true => Some(table.clone()),
                    false => Box::pin(access.without_own_changes(table)).await?,
                };
                let (columns, mut defaults) =
                    (lasting.iter().flat_map(|it| &it.columns), Vec::new());
                encode_row(
                    columns.map(|it| if it.dropped { &Value::Null } else { &it.missing }),
                    &mut defaults,
                );
                Box::pin(offer.try_with_defaults(defaults)).await.or_sql()?
            }
            Err(Refusal::Hopeless | Refusal::Unfit) => break,
            // The transaction that it would wait for may have passed the tail's earlier updates too.
            Err(Refusal::DependsOn(_)) => {
                break offer.statement.require_earlier_locks().or_sql()?;
            }
        };
    }
    offer.give_up();
    Ok(None)
}
