//! Makes an update as an addition, if its column is reservable or its pipeline has foreseen that.

use baton_catalog::OrSqlError;
use baton_transactions::{Addition, ByKey, Doubt, Exact, Ground, Moment, Offer, Refusal, Side};
use baton_values::{Result, Type, Value, check_row, encode_row};

use super::Cx;
use super::capture::records_updates;
use super::decision::{Decision, Look};
use super::writer::{Writer, Written};
use crate::plan::{Additive, Change};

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
fn compute(cx: Cx, additive: &Additive, decision: &Decision) -> Option<Addition> {
    let (mut addition, exact) = (Addition::default(), |value| cx.eval_now(value).ok()?.as_exact());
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
    for &(column, at) in &additive.settings {
        let (value, mut row) =
            (decision.value(at).ok().filter(|value| !value.is_null())?, Vec::new());
        check_row(std::slice::from_ref(&value)).ok()?;
        encode_row([&value], &mut row);
        room = room.checked_sub(row.len().max(MOST_SET_BYTES / 4))?;
        addition.set(column, &row[1..]);
    }
    Some(addition)
}

pub(super) enum Outcome {
    Added,
    /// No row has the key and passes the conditions.
    NoRow,
    /// The update is yet to be made, under its row's lock.
    NeedsVersion,
}

impl Writer<'_> {
    /// Applies the decision as an addition, if it may be one.
    pub async fn add(
        &self,
        row: &mut ByKey<'_>,
        change: &Change,
        decision: &Decision<'_>,
    ) -> Result<Outcome> {
        let Some(additive) = &change.additive else { return Ok(Outcome::NeedsVersion) };
        let ground = if additive.is_reservable { Ground::Reservable } else { Ground::Tail };
        let is_recorded = records_updates(self.table);
        if is_recorded && self.cx.run.env.access().has_changes() {
            // The feed adds to the row that others have committed, which may not be the one in this table.
            let lasting = self.cx.run.env.access().without_own_changes(&change.old.table);
            if Box::pin(lasting)
                .await?
                .is_none_or(|it| it.publishing.era != self.table.publishing.era)
            {
                return Ok(Outcome::NeedsVersion);
            }
        }
        let Some(mut offer) = row.offer(ground, || compute(self.cx, additive, decision)) else {
            return Ok(Outcome::NeedsVersion);
        };
        if is_recorded {
            offer.addition.require_short_row();
        }
        let key = offer.key;
        let outcome = Box::pin(self.press(&mut offer, row, change, decision)).await?;
        if matches!(outcome, Outcome::Added) {
            if additive.runs_checks {
                Box::pin(decision.look(self, key, Look::Checks)).await?;
            }
            self.finish(key, Written::Addition(&offer.addition)).await?;
        }
        Ok(outcome)
    }

    /// Meets each refusal of the offer, until it is made or hopeless.
    async fn press(
        &self,
        offer: &mut Offer<'_>,
        row: &ByKey<'_>,
        change: &Change,
        decision: &Decision<'_>,
    ) -> Result<Outcome> {
        let (table, key, is_reservable) =
            (&change.old.table, offer.key, offer.ground == Ground::Reservable);
        let (mut added, mut looks, mut doubt) =
            (offer.try_now().await.or_sql()?, 0, Doubt::default());
        loop {
            if is_reservable && matches!(added, Err(Refusal::DependsOn(_))) {
                let may_wait = row.leave_to_wait().or_sql()?;
                added =
                    Box::pin(offer.outwait_doubt(added, &mut doubt, may_wait)).await.or_sql()?;
            }
            added = match added {
                Ok(()) => return Ok(Outcome::Added),
                Err(Refusal::Barred) if decision.look(self, key, Look::Conditions).await? => {
                    Box::pin(offer.make_in_turn()).await.or_sql()?
                }
                // The ordinary update says what has become of the row that it waited for.
                Err(Refusal::Absent) if offer.statement.has_waited_for(table.tree, key) => break,
                Err(Refusal::Barred | Refusal::Absent) => return Ok(Outcome::NoRow),
                // Only the statement's own expressions can say how it fails. If they don't, the row has
                // changed since, or its number has outgrown what escrow can count.
                Err(Refusal::Hopeless) if looks < MOST_LOOKS => {
                    if !decision.look(self, key, Look::Whole).await? {
                        return Ok(Outcome::NoRow);
                    }
                    looks += 1;
                    offer.try_now().await.or_sql()?
                }
                // That would widen a committed version in place, unknown to a round that has read the row already.
                Err(Refusal::Unfit)
                    if records_updates(table)
                        && !baton_host::planted!("feed-rule-8-row-is-widened-unseen") =>
                {
                    break;
                }
                Err(Refusal::Unfit) if is_reservable && offer.defaults.is_none() => {
                    let lasting = match baton_host::planted!("row-takes-an-uncommitted-default") {
                        true => Some(table.clone()),
                        false => {
                            Box::pin(self.cx.run.env.access().without_own_changes(table)).await?
                        }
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
                Err(Refusal::DependsOn(_)) => break row.leave_to_wait().map(drop).or_sql()?,
            };
        }
        Ok(Outcome::NeedsVersion)
    }
}
