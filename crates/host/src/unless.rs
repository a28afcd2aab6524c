//! Work that something else may end, which costs nothing unless the work has to wait.

use std::pin::Pin;
use std::task::{Context, Poll};

/// Gives the output of `work`, or else that of the future which `stop` makes once the work has had to wait.
/// The work is always polled first.
///
/// An `async fn` would have room for the work twice, and would move it from the one to the other.
#[inline]
pub fn unless<W: Future, M: FnOnce() -> S, S: Future>(work: W, stop: M) -> Unless<W, M, S> {
    Unless { work, make: Some(stop), stop: None }
}

pin_project_lite::pin_project! {
    pub struct Unless<W, M, S> {
        #[pin]
        work: W,
        make: Option<M>,
        #[pin]
        stop: Option<S>,
    }
}

impl<W: Future, M: FnOnce() -> S, S: Future> Future for Unless<W, M, S> {
    type Output = Result<W::Output, S::Output>;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        if let Poll::Ready(output) = this.work.poll(cx) {
            return Poll::Ready(Ok(output));
        }
        if let Some(make) = this.make.take() {
            this.stop.set(Some(make()));
        }
        this.stop.as_pin_mut().expect("it has been made").poll(cx).map(Err)
    }
}
