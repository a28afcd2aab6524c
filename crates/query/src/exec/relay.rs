//! Lets a future hand rows, one at a time, to whoever polls it.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use baton_values::Result;
use futures::future::LocalBoxFuture;

/// Tells a `Pending` that means "here is a row" from one that means "I am waiting".
#[derive(Default)]
pub(super) struct Relay(Cell<bool>);

impl Relay {
    /// Returns once the consumer asks for the next row.
    pub fn hand_over(&self) -> impl Future<Output = ()> {
        let mut is_handed = false;
        poll_fn(move |_| {
            if std::mem::replace(&mut is_handed, true) {
                return Poll::Ready(());
            }
            self.0.set(true);
            Poll::Pending
        })
    }

    /// Runs the producer until it has a row, or else to its end, and then drops it.
    pub fn next(
        &self,
        producer: &mut Option<LocalBoxFuture<'_, Result<()>>>,
    ) -> impl Future<Output = Result<bool>> {
        poll_fn(move |task| {
            let Some(future) = producer else { return Poll::Ready(Ok(false)) };
            match future.as_mut().poll(task) {
                Poll::Pending if self.0.take() => Poll::Ready(Ok(true)),
                Poll::Pending => Poll::Pending,
                Poll::Ready(ended) => {
                    *producer = None;
                    Poll::Ready(ended.map(|()| false))
                }
            }
        })
    }
}

/// A running operator.
pub(super) struct Stream<'a> {
    producer: Option<LocalBoxFuture<'a, Result<()>>>,
    relay: &'a Relay,
}

impl<'a> Stream<'a> {
    pub fn new(producer: LocalBoxFuture<'a, Result<()>>, relay: &'a Relay) -> Self {
        Self { producer: Some(producer), relay }
    }

    /// True if there is another row, which is then in the operator's slots.
    pub fn next(&mut self) -> impl Future<Output = Result<bool>> {
        self.relay.next(&mut self.producer)
    }
}
