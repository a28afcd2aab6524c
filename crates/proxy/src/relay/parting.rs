//! The end of a client's connection, and what a stopping proxy still takes from it.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use baton_host::{now, timeout, timeout_at};
use baton_pgwire::Connection;

use super::{Departure, Relay};
use crate::resets::{self, Next};
use crate::session::{Ending, Session};

/// How long after its last reply a stopping proxy waits at least for a client to show that it has read that.
const PARTING_SILENCE: Duration = Duration::from_millis(500);
/// No more is read from a dismissed client once so much is waiting.
const PARTING_BYTES: usize = 1 << 10;
/// How long a client has to take its last replies.
const PARTING_TIME: Duration = Duration::from_secs(30);

impl Relay<'_> {
    /// Waits for a while after the last reply, until what the client has sent since is enough.
    /// Some drivers drop a reply that has the end right behind it, and report a failure.
    async fn await_last_words(&mut self, is_enough: fn(&Session, &[u8]) -> bool) {
        let mut words = self.last_words.take().unwrap_or_default();
        if let Some(answered_at) = self.session.answered_at()
            && let Some(drain) = self.shared.clients.drain()
        {
            let deadline = drain.end_of_reading(answered_at).max(answered_at + PARTING_SILENCE);
            let arrival = poll_fn(|cx| {
                self.send_replies(cx);
                while !is_enough(&self.session, &words)
                    && words.len() < PARTING_BYTES
                    && !self.client.has_ended
                {
                    if !self.client.receive(cx, PARTING_BYTES, |bytes| words.extend(bytes)) {
                        return Poll::Pending;
                    }
                }
                Poll::Ready(())
            });
            let _or_silence = timeout_at(deadline, arrival).await;
        }
        self.last_words = Some(words);
    }

    /// Takes one more exchange from a dismissed client if that only resets its session, as a leaving node
    /// does. A pool sends it within the call that has just committed, and would report that as failed.
    pub(super) async fn take_reset(&mut self) -> bool {
        // No node would take it, and its client must stop relying on its locks.
        if self.session.is_tied() && !self.session.is_seated() {
            return false;
        }
        self.last_words.get_or_insert_default().splice(..0, self.session.take_back_unsent());
        self.await_last_words(|it, words| resets::judge(it, words) != Next::Incomplete).await;
        let words = self.last_words.get_or_insert_default();
        match resets::judge(&self.session, words) {
            Next::Reset(size) => {
                self.session.receive_requests(words.drain(..size).as_slice(), now())
            }
            Next::Preparation => {
                self.session.receive_requests(words, now());
                self.last_words = None;
            }
            Next::Other | Next::Incomplete => return false,
        }
        true
    }

    pub(super) async fn part(mut self, ending: Ending) -> Session {
        let flush = poll_fn(|cx| {
            while self.send_replies(cx) {}
            let is_done = self.session.for_client().is_empty() && !self.client.needs_flush;
            if is_done { Poll::Ready(()) } else { Poll::Pending }
        });
        if timeout(PARTING_TIME, flush).await.is_err() || self.client.is_broken {
            return self.session;
        }
        if matches!(self.ending(), Some(Departure::Dismissed)) {
            self.await_last_words(|_, words| !words.is_empty()).await;
        }
        let client = Connection::new(self.client.stream);
        match ending {
            Ending::Close => {
                self.socket.reset_on_close(false);
                client.linger().await;
            }
            Ending::Reset if self.client.has_ended => {}
            Ending::Reset => {
                self.shared.counts.resets.add(1);
                // A probe in the middle of a row would pass for the rest of it.
                if self.session.is_between_replies() {
                    client.await_path(&self.socket).await;
                }
            }
        }
        self.session
    }
}
