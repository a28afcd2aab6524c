//! Converts values for a client or a `COPY` on another thread, if that could take too long for one
//! turn of the worker. Whatever is stored must be fit to be dumped and loaded again.

use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_transactions::HUGE_VALUE;
use baton_values::meter::{self, metered};
use baton_values::{
    Context, IntervalStyle, Result, TimeZone, Type, Value, write_binary, write_text,
};
use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::Format;
use crate::environment::Environment;

/// Input of this length can take a good part of a second to read.
pub(crate) const LONG_INPUT: usize = 4 << 20;

/// What of a session another thread may know. It has no catalog.
struct Detached {
    zone: TimeZone,
    style: IntervalStyle,
    now: i64,
}

impl Context for Detached {
    fn time_zone(&self) -> TimeZone {
        self.zone.clone()
    }

    fn interval_style(&self) -> IntervalStyle {
        self.style
    }

    fn transaction_time(&self) -> i64 {
        self.now
    }

    fn statement_time(&self) -> i64 {
        unreachable!("no conversion asks")
    }

    fn clock_time(&self) -> i64 {
        unreachable!("no conversion asks")
    }

    fn random_u64(&self) -> u64 {
        unreachable!("no conversion asks")
    }
}

fn may_need_catalog(ty: Type) -> bool {
    let ty = ty.element().unwrap_or(ty);
    ty.is_oid_alias() || matches!(ty, Type::Enum(_)) || ty.is_row()
}

/// Whether input should be read through [`apart`].
#[inline]
pub(crate) fn is_long_input(ty: Type, input: &[u8]) -> bool {
    input.len() >= LONG_INPUT && !may_need_catalog(ty)
}

/// Whether a row must go through [`encode_apart`]. Fails if it is too large to be sent at all.
#[inline]
pub(crate) fn is_huge(row: &[Value]) -> Result<bool> {
    let bytes = baton_values::row_size(row)?;
    // Text takes up to twice the room, and is copied once. A huge row asks again in its turn.
    baton_values::check_room(if bytes < HUGE_VALUE { 4 * bytes } else { 2 * bytes })?;
    Ok(bytes >= HUGE_VALUE)
}

/// Lets a node run one conversion for each of its workers. More would take the workers' cores, and
/// would all count on the same free memory.
pub(crate) struct Converters(Arc<Semaphore>);

impl Converters {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(baton_host::workers())))
    }
}

/// Runs a conversion that needs no catalog, and about `room` bytes, on another thread.
pub(crate) async fn apart<T: Send + 'static>(
    env: &Environment,
    room: usize,
    convert: impl FnOnce(&dyn Context) -> Result<T> + Send + 'static,
) -> Result<T> {
    let Converters(turns) = &env.local.engine.converters;
    let turn = turns.clone().acquire_owned();
    let turn = env.connection.interruptible(turn).await.or_sql()?.expect("it is never closed");
    // Readers of stored rows fill the heap until less than this is left, and all of them would then
    // be refused. So one conversion may take half from what the limit leaves for work under way.
    let is_alone = turns.available_permits() + 1 == baton_host::workers();
    baton_values::check_room(if is_alone { room / 2 } else { room })?;
    let (zone, style, now) = (env.time_zone(), env.interval_style(), env.transaction_time());
    // The thread keeps the turn if the session ends meanwhile. Otherwise the session gives it up,
    // and so makes use of the result before the next conversion asks for room.
    let work = move || (meter::apart(|| convert(&Detached { zone, style, now })), turn);
    baton_host::blocking(work).await.0
}

/// Runs `encode` on another thread. Each value that may need the catalog is first turned into the
/// bytes that stand for it, in a turn of its own.
pub(crate) async fn encode_apart(
    env: &Environment,
    row: impl Iterator<Item = (Type, &Value, Format)>,
    encode: impl FnOnce(&dyn Context, &[Type], &[Value]) -> Vec<u8> + Send + 'static,
) -> Result<Bytes> {
    let (mut types, mut values) = (Vec::new(), Vec::new());
    for (ty, value, format) in row {
        baton_query::end_long_turn().await;
        let mut bytes = Vec::new();
        let (ty, value) = metered(|| {
            Result::<_>::Ok(match format {
                _ if value.is_null() || !may_need_catalog(ty) => (ty, value.clone()),
                Format::Text => {
                    write_text(env, ty, value, &mut bytes);
                    (Type::Text, String::from_utf8(bytes).expect("text forms are UTF-8").into())
                }
                Format::Binary => {
                    write_binary(env, ty, value, &mut bytes);
                    (Type::Bytea, bytes.into())
                }
            })
        })?;
        types.push(ty);
        values.push(value);
    }
    let room = 4 * values.iter().map(Value::memory_size).sum::<usize>();
    let encode = move |cx: &dyn Context| {
        // It is kept until the client has read it, so its spare room is given back.
        Ok(encode(cx, &types, &values).into_boxed_slice().into())
    };
    apart(env, room, encode).await
}
