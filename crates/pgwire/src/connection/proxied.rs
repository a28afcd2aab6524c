//! What a connection does besides when a proxy is at its other end. It counts the client's bytes, and
//! picks the proxy's own messages out from among them.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker, ready};

use baton_continuity::{FromNode, FromProxy, Gap, KIND, MAX_LEAD_BYTES, PublicKey, WINDOW_BYTES};
use baton_sql::{Client, Disconnected, Reminders, Reply, Request, Requests, Word};
use baton_values::{Result, sql_error};

use super::{Connection, PARTING_TIME};
use crate::decode::{self, HEADER, violation};

/// No echo or gap has a longer body.
const MAX_OWN_MESSAGE: usize = 32;

pub struct Proxied {
    pub key: PublicKey,
    /// The position behind the last request that has been decoded.
    decoded: u64,
    /// The last position that the proxy was told had been read.
    reported: u64,
    echoed: Option<u64>,
    /// The echoes in so many bytes of the stream have been heeded. It counts the proxy's own bytes too.
    searched: u64,
    /// The size of the last request that the search has passed.
    last_searched: usize,
    /// The proxy may not have the requests before this position.
    pub unkept: u64,
    pub is_recalled: bool,
    is_handed_over: bool,
    /// The output has a message for the proxy itself.
    pub(super) has_appended: bool,
}

impl Proxied {
    pub fn new(key: PublicKey, position: u64) -> Box<Self> {
        Box::new(Self {
            key,
            decoded: position,
            reported: position,
            echoed: None,
            searched: 0,
            last_searched: 0,
            unkept: 0,
            is_recalled: false,
            is_handed_over: false,
            has_appended: false,
        })
    }

    pub(super) fn limit(kind: u8) -> Result<usize> {
        if kind == KIND { Ok(MAX_OWN_MESSAGE) } else { decode::session_limit(kind) }
    }

    /// The request that has just been added stands for so many `bytes` of the client's.
    pub(super) fn count(&mut self, bytes: u64, requests: &mut Requests) {
        self.decoded = self.decoded.saturating_add(bytes);
        requests.end_at(self.decoded);
    }

    /// Takes the body of a message of the proxy's own, which ends after `end` bytes of the stream.
    pub(super) fn receive(&mut self, body: &[u8], end: u64, into: &mut Requests) -> Result<()> {
        match baton_continuity::decode(body) {
            Some(echo @ (FromProxy::Echo(_) | FromProxy::Recall(_))) => {
                if end > self.searched {
                    self.heed_echo(&echo);
                }
            }
            Some(FromProxy::Gap(Gap { kind, bytes, is_vital })) => {
                let why = "the request was lost with its node";
                into.push_back(match kind {
                    _ if is_vital => Request::Forgotten { may_hide_sync: kind == b'S' },
                    b'd' | b'c' | b'f' => Request::CopyLost,
                    b'Q' | b'F' => {
                        Request::InvalidQuery(sql_error!(SERIALIZATION_FAILURE, "{why}"))
                    }
                    _ => Request::Invalid(sql_error!(SERIALIZATION_FAILURE, "{why}")),
                });
                self.count(bytes, into);
            }
            Some(FromProxy::Unkept(end)) => self.unkept = end,
            _ => return Err(violation("invalid message from a proxy")),
        }
        Ok(())
    }

    fn heed_echo(&mut self, message: &FromProxy<'_>) {
        if let FromProxy::Echo(echo) | FromProxy::Recall(echo) = *message {
            self.echoed = Some(echo);
            self.is_recalled |= matches!(message, FromProxy::Recall(_));
        }
    }

    /// Searches on, and says whether the last echo is now this one. `input` is the end of the
    /// `received` bytes.
    fn find_echo(&mut self, input: &[u8], received: u64, promise: u64) -> Result<bool> {
        let start = received - input.len() as u64;
        self.searched = self.searched.max(start);
        while self.echoed != Some(promise) {
            let lead = (self.searched - start) as usize;
            let rest = &input[lead..];
            let Some((kind, length)) = decode::header(rest, Self::limit)? else { return Ok(false) };
            // Once begun, a request may have any length, and the echo can only come behind it.
            let excused = if kind == KIND { self.last_searched } else { 0 };
            if lead.saturating_sub(excused) > MAX_LEAD_BYTES {
                return Err(violation("a proxy has sent requests beyond its window"));
            }
            let Some(body) = rest.get(HEADER..HEADER + length) else {
                return baton_values::check_room(input.len()).map(|()| false);
            };
            if kind != KIND {
                self.last_searched = HEADER + length;
            } else if let Some(message) = baton_continuity::decode(body) {
                self.heed_echo(&message);
            }
            self.searched += (HEADER + length) as u64;
        }
        Ok(true)
    }
}

/// These serve [`baton_sql::Proxy`].
impl Connection {
    /// In [`FromProxy::Unkept`], it says that the client is gone, and the session will never be resumed.
    /// Unlike a `Terminate`, it doesn't keep a running statement from being cancelled.
    pub const ABANDONED: u64 = u64::MAX;

    fn proxied(&mut self) -> &mut Proxied {
        self.proxied.as_mut().expect("a proxy is at the other end")
    }

    pub(crate) fn append(&mut self, message: &FromNode<'_>) {
        self.proxied().has_appended = true;
        baton_continuity::encode(message, &mut self.output);
    }

    pub(crate) fn remind(
        &mut self,
        cx: &mut Context<'_>,
        reminders: &Reminders,
    ) -> Result<(), Disconnected> {
        if self.proxied().has_appended {
            return Ok(());
        }
        reminders.send(|note| self.interject(note));
        self.push_interjection(cx)
    }

    pub(crate) fn interject(&mut self, message: &FromNode<'_>) {
        // After part of a flush, the stream is in the middle of some message.
        if self.sent == 0 {
            baton_continuity::encode(message, &mut self.interjection);
        }
    }

    /// Moves the proxy's window on, if it has gone far since the last time.
    pub(super) fn report_progress(&mut self, cx: &mut Context<'_>) -> Result<(), Disconnected> {
        let proxied = self.proxied();
        if proxied.decoded - proxied.reported >= WINDOW_BYTES / 4 {
            proxied.reported = proxied.decoded;
            let taken = FromNode::Taken(proxied.reported);
            self.interject(&taken);
        }
        self.push_interjection(cx)
    }

    pub(crate) fn poll_echo(
        &mut self,
        cx: &mut Context<'_>,
        promise: u64,
    ) -> Poll<Result<(), Disconnected>> {
        loop {
            let proxied = self.proxied.as_mut().expect("a proxy is at the other end");
            match proxied.find_echo(&self.input, self.received, promise) {
                Ok(true) => return Poll::Ready(Ok(())),
                Ok(false) => self.push_interjection(cx)?,
                Err(error) => {
                    (self.ended, self.complaint) = (true, Some(error));
                    return Poll::Ready(Err(Disconnected));
                }
            }
            // Or else the watch for a hang-up might read the echo, and wake nobody.
            self.receiving = true;
            ready!(self.poll_read(cx))?;
            self.receiving = false;
        }
    }

    pub(crate) fn poll_word(
        &mut self,
        cx: &mut Context<'_>,
        promise: u64,
        requests: &mut Requests,
    ) -> Poll<Result<Word, Disconnected>> {
        if requests.is_empty() && !matches!(self.poll_echo(cx, promise), Poll::Ready(Ok(()))) {
            let _as_far_as_it_came = self.poll_receive(cx, requests);
            if requests.is_empty()
                && (self.has_said_goodbye || self.proxied().unkept == Self::ABANDONED)
            {
                return Poll::Ready(Ok(Word::Goodbye));
            }
        }
        self.poll_echo(cx, promise).map_ok(|()| Word::Echo)
    }

    pub(crate) fn copy_replies(&self, out: &mut Vec<u8>) {
        self.earlier.iter().for_each(|part| out.extend_from_slice(part));
        out.extend_from_slice(&self.output);
    }

    /// For a session that is ending. A write may have failed before the proxy's last message was read.
    pub(crate) fn is_abandoned(&mut self) -> bool {
        let _as_far_as_it_came = self.poll_ahead(&mut Context::from_waker(Waker::noop()));
        let mut last = Vec::new();
        baton_continuity::encode(&FromProxy::Unkept(Self::ABANDONED), &mut last);
        self.proxied().unkept == Self::ABANDONED || self.input.ends_with(&last)
    }

    pub(crate) fn hand_over(&mut self) {
        self.proxied().is_handed_over = true;
    }

    /// Tells the proxy whether the session is over, and closes. A node that `is_leaving` first waits for the
    /// proxy to do so, since that gives up on what has yet to arrive once the node has left.
    pub(crate) async fn part_from_proxy(mut self, is_leaving: bool) {
        if self.proxied().is_handed_over {
            let _gone_either_way = poll_fn(|cx| Poll::Ready(self.push_interjection(cx))).await;
            if is_leaving {
                self.linger().await;
            }
            return;
        }
        if let Some(error) = self.complaint.take().filter(|_| !self.is_broken_off) {
            self.reply(Reply::Fatal(&error));
        }
        self.end_session(self.is_broken_off).await;
        self.close().await;
    }

    pub(crate) async fn end_session(&mut self, reset: bool) {
        baton_continuity::encode(&FromNode::End { reset }, &mut self.output);
        self.said_fatal = true;
        let _gone_either_way = baton_host::timeout(PARTING_TIME, self.flush()).await;
    }
}
