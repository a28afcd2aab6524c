//! Encodes a row for a client when that takes too long for one turn of the worker.

use baton_transactions::HUGE_VALUE;
use baton_values::meter::metered;
use baton_values::{Context, NoSession, Result, Type, Value, write_binary, write_text};

use crate::Format;

/// Whether a row must go through [`encode_apart`]. Fails if it is too large to be sent at all.
#[inline]
pub(crate) fn is_huge(row: &[Value]) -> Result<bool> {
    Ok(baton_values::check_row(row)? >= HUGE_VALUE)
}

/// Runs `encode` on another thread. That has no session, so each value but a string is first turned
/// into the bytes that stand for it, in a turn of its own.
pub(crate) async fn encode_apart(
    cx: &dyn Context,
    row: impl Iterator<Item = (Type, &Value, Format)>,
    encode: impl FnOnce(&dyn Context, &[Type], &[Value]) -> Vec<u8> + Send + 'static,
) -> Result<Vec<u8>> {
    let (mut types, mut values) = (Vec::new(), Vec::new());
    for (ty, value, format) in row {
        baton_query::end_long_turn().await;
        let mut bytes = Vec::new();
        let (ty, value) = metered(|| {
            Result::<_>::Ok(match (value, format) {
                (Value::Null | Value::Text(_) | Value::Bpchar(_) | Value::Bytea(_), _) => {
                    (ty, value.clone())
                }
                (_, Format::Text) => {
                    write_text(cx, ty, value, &mut bytes);
                    (Type::Text, String::from_utf8(bytes).expect("text forms are UTF-8").into())
                }
                (_, Format::Binary) => {
                    write_binary(cx, ty, value, &mut bytes);
                    (Type::Bytea, bytes.into())
                }
            })
        })?;
        types.push(ty);
        values.push(value);
    }
    Ok(baton_host::blocking(move || encode(&NoSession, &types, &values)).await)
}
