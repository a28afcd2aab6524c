//! Reads the parameters of a `Bind`.

use baton_values::meter::metered;
use baton_values::{
    CastContext, Context, NO_TYPMOD, Result, SqlError, Type, Typmod, Value, check_utf8,
    parse_binary, parse_literal, sql_error,
};
use bytes::Bytes;

use super::output::format_of;
use crate::environment::Environment;
use crate::runner::{Plan, needs_catalog};
use crate::{Bind, Format, huge};

/// Whether its parameters may take too long to read in one turn.
pub(super) fn is_long(bind: &Bind) -> bool {
    bind.params.iter().flatten().map(Bytes::len).sum::<usize>() >= huge::LONG_INPUT
}

/// Whether they mean the same whatever an earlier statement has done to the settings or the catalog, and at any time.
pub(super) fn read_alike(types: &[Type], formats: &[Format]) -> bool {
    use Type::{Bool, Bytea, Float4, Float8, Int2, Int4, Int8, Numeric, Text, Uuid, Varchar};
    types.iter().enumerate().all(|(at, &ty)| match ty {
        Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8 | Text | Varchar | Bytea | Uuid => {
            true
        }
        _ => format_of(formats, at) == Format::Binary && !needs_catalog(ty),
    })
}

/// A parameter's type, with the modifier that says whether `30` is days or seconds. The plan applies any other.
fn input_type(plan: Option<&Plan>, at: usize, ty: Type) -> (Type, Typmod) {
    let plan = plan.filter(|_| ty.element().unwrap_or(ty) == Type::Interval);
    let declared = plan.and_then(|plan| plan.prepared.declared_parameters().get(at));
    (ty, declared.map_or(NO_TYPMOD, |it| it.typmod))
}

fn read(
    cx: &dyn Context,
    (ty, typmod): (Type, Typmod),
    format: Format,
    bytes: Option<&[u8]>,
) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), Format::Text) => {
            parse_literal(cx, ty, typmod, check_utf8(bytes)?, CastContext::Assignment)
        }
        (Some(bytes), Format::Binary) => parse_binary(cx, ty, bytes),
    }
}

fn in_parameter(at: usize, error: SqlError) -> SqlError {
    error.with_context(format!("parameter ${}", at + 1))
}

pub(super) fn decode<'p>(
    env: &Environment,
    (types, plan): (&[Type], Option<&Plan>),
    formats: &[Format],
    encoded: impl ExactSizeIterator<Item = Option<&'p [u8]>>,
) -> Result<Vec<Value>> {
    if encoded.len() != types.len() {
        return Err(sql_error!(PROTOCOL_VIOLATION, "the statement's parameters have changed"));
    }
    check_formats(formats, types.len(), "parameters")?;
    let mut params = Vec::with_capacity(types.len());
    for (at, (bytes, &ty)) in encoded.zip(types).enumerate() {
        let value = metered(|| read(env, input_type(plan, at, ty), format_of(formats, at), bytes));
        params.push(value.map_err(|error| in_parameter(at, error))?);
    }
    Ok(params)
}

/// Like [`decode`], for a `Bind` that [is long](is_long), and has as many parameters as there are types.
pub(super) async fn decode_in_turns(
    env: &Environment,
    (types, plan): (&[Type], Option<&Plan>),
    formats: &[Format],
    encoded: &[Option<Bytes>],
) -> Result<Vec<Value>> {
    check_formats(formats, types.len(), "parameters")?;
    env.start_clock();
    let mut params = Vec::with_capacity(types.len());
    for (at, (bytes, &ty)) in encoded.iter().zip(types).enumerate() {
        baton_query::end_long_turn().await;
        let (input, format) = (input_type(plan, at, ty), format_of(formats, at));
        let value = match bytes.clone().filter(|bytes| huge::is_long_input(ty, bytes)) {
            Some(bytes) => {
                huge::apart(env, bytes.len(), move |cx| read(cx, input, format, Some(&bytes))).await
            }
            None => metered(|| read(env, input, format, bytes.as_deref())),
        };
        params.push(value.map_err(|error| in_parameter(at, error))?);
    }
    Ok(params)
}

pub(super) fn check_formats(formats: &[Format], count: usize, things: &str) -> Result<()> {
    match formats.len() {
        given if given <= 1 || given == count => Ok(()),
        given => Err(sql_error!(
            PROTOCOL_VIOLATION,
            "bind message has {given} formats but {count} {things}"
        )),
    }
}
