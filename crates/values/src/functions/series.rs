//! `generate_series`.

use std::cmp::Ordering;

use super::datetime::zone_of;
use crate::registry::{Call, Registry};
use crate::time::timestamp;
use crate::{Numeric, Result, Type, Value, sql_error};

/// Counts from the first argument to the second. `advance` gives `None` past the type's range.
fn series<F: Fn(&Value) -> Option<Result<Value>>>(
    c: &Call<'_>,
    direction: Ordering,
    advance: F,
) -> Result<impl Iterator<Item = Result<Value>> + use<F>> {
    if direction.is_eq() {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let stop = c.args[1].clone();
    let first = Some(Ok(c.args[0].clone()));
    let all = std::iter::successors(first, move |last| advance(last.as_ref().ok()?));
    Ok(all.take_while(move |next| !next.as_ref().is_ok_and(|next| next.cmp(&stop) == direction)))
}

pub fn register(r: &mut Registry) {
    for count in [2, 3] {
        for ty in [Type::Int4, Type::Int8] {
            r.add_set("generate_series", &[ty; 3][..count], ty, |c| {
                let step = c.optional(2).map_or(1, Value::as_int);
                series(c, step.cmp(&0), move |last| {
                    Some(Ok(last.as_int().checked_add(step)?.into()))
                })
            });
        }
        r.add_set("generate_series", &[Type::Numeric; 3][..count], Type::Numeric, |c| {
            if !c.args.iter().all(|arg| arg.as_numeric().is_finite()) {
                return Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "a series must have finite arguments"
                ));
            }
            let step = c.optional(2).map_or(&Numeric::ONE, Value::as_numeric).clone();
            series(c, step.signum().cmp(&0), move |last| {
                Some(Ok(last.as_numeric().add(&step).ok()?.into()))
            })
        });
    }
    for ty in [Type::Timestamp, Type::Timestamptz] {
        r.add_set("generate_series", &[ty, ty, Type::Interval], ty, |c| {
            let (step, zone) = (c.interval(2), zone_of(c, 0));
            series(c, step.span().cmp(&0), move |last| {
                Some(timestamp::add(last.as_micros(), step, &zone).map(Value::Timestamp))
            })
        })
        .stable_if(ty == Type::Timestamptz);
    }
}
