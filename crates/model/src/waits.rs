//! Says what a task is waiting for, so that whoever polls it can add its waits up by cause.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cause {
    /// The task gave way to its worker's others.
    #[default]
    Processor,
    /// A turn to start a transaction on a busy worker.
    Admission,
    /// The client, within a transaction.
    Client,
    /// A block, from another node or from storage.
    Block,
    /// The way to a leaf, when the inner blocks at hand are missing or stale.
    Descent,
    Split,
    /// A row, table or advisory lock.
    Lock,
    /// A snapshot, or proof that this node is still a member.
    Tick,
    /// A commit's tick and flush, or the flush of a commit that was read.
    Commit,
    /// Another node's answer about a transaction.
    Question,
    Sequence,
    /// The whole transaction is running on another node.
    Errand,
}

thread_local!(static BLAMED: Cell<Cause> = const { Cell::new(Cause::Processor) });

impl Cause {
    /// In order of their numbers, each with the name that operators see.
    pub const ALL: [(Self, &str); 12] = [
        (Self::Processor, "processor"),
        (Self::Admission, "admission"),
        (Self::Client, "client"),
        (Self::Block, "block"),
        (Self::Descent, "descent"),
        (Self::Split, "split"),
        (Self::Lock, "lock"),
        (Self::Tick, "tick"),
        (Self::Commit, "commit"),
        (Self::Question, "question"),
        (Self::Sequence, "sequence"),
        (Self::Errand, "errand"),
    ];

    /// Runs `work`, and takes the blame for its waits. Of nested causes the outer one counts, since
    /// it knows what the inner wait is for.
    pub fn during<F: Future>(self, work: F) -> Blamed<F> {
        Blamed { work, cause: self }
    }

    /// The last cause that was blamed on this thread since the previous call.
    pub fn take() -> Self {
        BLAMED.take()
    }
}

pin_project_lite::pin_project! {
    pub struct Blamed<F> {
        #[pin]
        work: F,
        cause: Cause,
    }
}

impl<F: Future> Future for Blamed<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let polled = this.work.poll(cx);
        if polled.is_pending() {
            BLAMED.set(*this.cause);
        }
        polled
    }
}
