//! How a structure that spills waits, on behalf of its statement.

use std::pin::Pin;
use std::task::{Context, Poll};

use baton_values::{Result, SqlError};
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, select};

use crate::MemoryPool;

/// The session whose rows are kept.
pub trait Owner {
    fn memory(&self) -> &MemoryPool;

    /// Ends once the running statement has been cancelled, has timed out or has lost its node.
    fn interruption(&self) -> LocalBoxFuture<'_, SqlError>;
}

/// The rest of a call that mostly has nothing to wait for. It doesn't borrow what the call read,
/// so that may lie in a `RefCell`.
#[must_use = "it may have to wait, or have failed"]
pub struct Wait<'a>(Option<LocalBoxFuture<'a, Result<()>>>);

impl<'a> Wait<'a> {
    pub const NONE: Self = Self(None);

    #[cold]
    pub(crate) fn new(rest: impl Future<Output = Result<()>> + 'a) -> Self {
        Self(Some(rest.boxed_local()))
    }

    #[inline]
    pub(crate) fn ended(result: Result<()>) -> Self {
        result.map_or_else(|error| Self::new(async { Err(error) }), |()| Self::NONE)
    }
}

impl Future for Wait<'_> {
    type Output = Result<()>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Result<()>> {
        self.0.as_mut().map_or(Poll::Ready(Ok(())), |rest| rest.as_mut().poll(task))
    }
}

/// A read or a write that has been started.
pub(crate) type Transfer<T> = LocalBoxFuture<'static, Result<T>>;

pub(crate) async fn finish<T>(owner: &dyn Owner, transfer: Transfer<T>) -> Result<T> {
    if baton_host::planted!("spill-ignores-cancels") {
        return transfer.await;
    }
    match select(transfer, owner.interruption()).await {
        Either::Left((result, _)) => result,
        Either::Right((error, _)) => Err(error),
    }
}

/// Lets the worker's other tasks run.
pub(crate) async fn end_turn(owner: &dyn Owner) -> Result<()> {
    baton_host::yield_now().await;
    owner.interruption().now_or_never().map_or(Ok(()), Err)
}
