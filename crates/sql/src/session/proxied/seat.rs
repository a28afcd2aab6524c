//! A session has one seat, and only its proxy can give it.
//!
//! A proxy that hears nothing from a node resumes the session on another, so any resumption may be a *stray*.
//! It is therefore only a *candidate* until the proxy has echoed its first note. A candidate is listed as
//! arriving, runs no request and no timer, and ends nothing for good. That note has a new ticket, which names
//! this connection. So whoever resumes the session after the echo ends this seat first.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use baton_continuity::FromNode;
use baton_host::{observe, planted, rare, sleep, timeout};
use baton_model::waits::Cause;
use futures::FutureExt;

use crate::Word;
use crate::engine::{Presence, Signal, Whereabouts};
use crate::runner::{Outcome, Stop};
use crate::session::Conversation;
use crate::session::parting::{PARTING_SILENCE, check_signal};

/// A candidate counts against no `CONNECTION LIMIT`, so it is not kept for ever. Its proxy may try again.
const PATIENCE: Duration = Duration::from_secs(60);

impl Conversation<'_> {
    /// For a session that has logged in, or whose proxy has echoed its first note.
    pub(in crate::session) async fn sit_down(&mut self) {
        let env = &self.runner.env;
        let (peers, handle) = (&env.service.peers, &env.local.handle);
        let (origin, news) = {
            let mut activity = handle.activity.lock();
            activity.detail.presence = Presence::Seated;
            (activity.origin, Whereabouts::seated(&activity))
        };
        let connection = env.connection.handle().connection();
        observe!("session-seated", env.service.life.id().0.into(), origin, connection);
        peers.tell_keepers(news);
        if !handle.enrolment.is_stored() {
            peers.enrol(handle).await;
        }
    }

    /// Call this once the first note has been sent.
    pub(super) async fn take_seat(&mut self) -> Outcome {
        let env = &self.runner.env;
        let handle = &env.local.handle;
        if !handle.is_arriving() {
            return Ok(());
        } else if planted!("candidate-takes-the-seat") {
            self.sit_down().await;
            return Ok(());
        }
        let (link, mut parting) = (&mut self.link, None);
        let promise = link.notes().mark.promise;
        // The note alone would be echoed only with the client's next request.
        link.proxy().interject(&FromNode::Promise(promise));
        let word = poll_fn(|cx| {
            handle.waker.register(cx.waker());
            if let Poll::Ready(word) = link.poll_word(cx, promise)? {
                return Poll::Ready(Ok(word));
            }
            env.require_life()?;
            if handle.has(Signal::Terminate) {
                // It may still owe a commit the rest of its answer.
                let parting = parting.get_or_insert_with(|| sleep(PARTING_SILENCE));
                parting.poll_unpin(cx).map(|()| check_signal(env).and(Err(Stop::Close)))
            } else if handle.has(Signal::Drain) {
                Poll::Ready(Err(Stop::Evicted))
            } else {
                Poll::Pending
            }
        });
        match Cause::Client.during(timeout(PATIENCE, word)).await.or(Err(Stop::Evicted))?? {
            Word::Echo => {}
            Word::Goodbye => return Err(Stop::Close),
        }
        env.service.peers.release_other_seats(handle, env.connection.handle().connection());
        self.sit_down().await;
        Ok(())
    }

    /// For a candidate that can't go on. Says whether its proxy is there to hear so, and thus has no other.
    pub(in crate::session) async fn is_end_heard(&mut self) -> bool {
        let link = &mut self.link;
        let (mark, has_sent_note) = (link.notes().mark, link.notes().ticket.is_sent());
        let promise = if has_sent_note { mark.promise } else { mark.promise_of_several() };
        if !has_sent_note {
            link.proxy().interject(&FromNode::Promise(promise));
        }
        let word = timeout(PARTING_SILENCE, poll_fn(|cx| link.poll_word(cx, promise))).await;
        let is_heard = matches!(word, Ok(Ok(_)));
        if !is_heard {
            rare!("proxy: a candidate ends unheard");
        }
        is_heard
    }
}
