//! Reads the parameters of a `Bind`.

use baton_values::meter::metered;
use baton_values::{
    Context, Result, SqlError, Type, Value, check_utf8, parse_binary, parse_text, sql_error,
};
use bytes::Bytes;

use super::output::format_of;
use crate::environment::Environment;
use crate::{Bind, Format, huge};

/// Whether its parameters may take too long to read in one turn.
pub(super) fn is_long(bind: &Bind) -> bool {
    bind.params.iter().flatten().map(Bytes::len).sum::<usize>() >= huge::LONG_INPUT
}

fn read(cx: &dyn Context, ty: Type, format: Format, bytes: Option<&[u8]>) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), Format::Text) => parse_text(cx, ty, check_utf8(bytes)?),
        (Some(bytes), Format::Binary) => parse_binary(cx, ty, bytes),
    }
}

fn in_parameter(at: usize, error: SqlError) -> SqlError {
    error.with_context(format!("parameter ${}", at + 1))
}

pub(super) fn decode<'p>(
    env: &Environment,
    types: &[Type],
    formats: &[Format],
    encoded: impl ExactSizeIterator<Item = Option<&'p [u8]>>,
) -> Result<Vec<Value>> {
    if encoded.len() != types.len() {
        return Err(sql_error!(PROTOCOL_VIOLATION, "the statement's parameters have changed"));
    }
    check_formats(formats, types.len(), "parameters")?;
    let mut params = Vec::with_capacity(types.len());
    for (at, (bytes, &ty)) in encoded.zip(types).enumerate() {
        let value = metered(|| read(env, ty, format_of(formats, at), bytes));
        params.push(value.map_err(|error| in_parameter(at, error))?);
    }
    Ok(params)
}

/// Like [`decode`], for a `Bind` that [is long](is_long), and has as many parameters as there are types.
pub(super) async fn decode_in_turns(
    env: &Environment,
    types: &[Type],
    formats: &[Format],
    encoded: &[Option<Bytes>],
) -> Result<Vec<Value>> {
    check_formats(formats, types.len(), "parameters")?;
    env.start_clock();
    let mut params = Vec::with_capacity(types.len());
    for (at, (bytes, &ty)) in encoded.iter().zip(types).enumerate() {
        baton_query::end_long_turn().await;
        let format = format_of(formats, at);
        let value = match bytes.clone().filter(|bytes| huge::is_long_input(ty, bytes)) {
            Some(bytes) => {
                huge::apart(env, bytes.len(), move |cx| read(cx, ty, format, Some(&bytes))).await
            }
            None => metered(|| read(env, ty, format, bytes.as_deref())),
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
