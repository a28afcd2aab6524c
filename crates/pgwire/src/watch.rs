//! Noticing a client that hangs up while its statement runs. The statement might otherwise wait for
//! a lock for ever, and keep those that it has.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_continuity::FromNode;
use baton_host::{Instant, Keepalive, TcpStream};
use baton_sql::{Client, Disconnected, Engine, Proxy, Reminders, Reply, Requests, Session, Word};
use bytes::Bytes;
use futures::future::{OptionFuture, join};

use crate::Pass;
use crate::connection::{Ahead, Connection};

/// How long a statement may go on, for a client that has closed only its sending half.
const GRACE: Duration = Duration::from_secs(1);
/// A client that hangs up sooner than this after its request has not given up for the wait.
const NOTICEABLE: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the session to its end.
pub async fn serve(
    session: Session,
    connection: Connection,
    socket: &TcpStream,
    engine: &Engine,
    pass: &Pass,
) -> Connection {
    let (connection, key) = (RefCell::new(connection), session.key());
    let deserter = Deserter { engine, pass, queued: Cell::new(None) };
    let cancel_if_abandoned = async {
        hang_up(&connection).await;
        deserter.report(&connection.borrow());
        loop {
            baton_host::sleep(GRACE).await;
            engine.cancel(key).await;
        }
    };
    // The session is polled first, so the watch costs nothing unless the session has to wait.
    let expects_flush = Cell::new(false);
    let mut shared = Shared(&connection, socket, &expects_flush, &deserter);
    let send_held = |cx: &mut Context<'_>| connection.borrow_mut().poll_held_replies(cx);
    {
        let reminding =
            OptionFuture::from(session.reminders().map(|it| Box::pin(remind(&connection, it))));
        let mut session = pin!(session.serve(&mut shared));
        let serving = poll_fn(|cx| {
            let served = session.as_mut().poll(cx);
            if !expects_flush.get() {
                // The session finds out for itself if the client has gone.
                let _sent = send_held(cx);
            }
            served
        });
        futures::future::select(serving, pin!(join(cancel_if_abandoned, reminding))).await;
    }
    let _gone_either_way = baton_host::timeout(GRACE, poll_fn(send_held)).await;
    connection.into_inner()
}

async fn remind(connection: &RefCell<Connection>, reminders: Reminders) {
    loop {
        baton_host::sleep(Reminders::PERIOD).await;
        let _gone_either_way =
            poll_fn(|cx| Poll::Ready(connection.borrow_mut().remind(cx, &reminders))).await;
    }
}

async fn hang_up(connection: &RefCell<Connection>) {
    while let Ahead::Backlog(batches) = poll_fn(|cx| connection.borrow_mut().poll_ahead(cx)).await {
        baton_host::sleep(PROBE_INTERVAL).await;
        let is_stuck = connection.borrow().batches == batches;
        if is_stuck && poll_fn(|cx| Poll::Ready(connection.borrow_mut().probe(cx))).await.is_err() {
            return;
        }
    }
}

/// Tells the door of a client that gives up on requests which have had to wait for their turn.
struct Deserter<'d> {
    engine: &'d Engine,
    pass: &'d Pass,
    /// The last of the [`Connection::batches`] that did so, and since when.
    queued: Cell<Option<(u64, Instant)>>,
}

impl Deserter<'_> {
    fn report(&self, connection: &Connection) {
        if let Some((_, since)) = self
            .queued
            .take()
            .filter(|it| it.0 == connection.batches && it.1.elapsed() >= NOTICEABLE)
        {
            self.engine.note_desertion(since.elapsed());
            self.pass.note_desertion(since);
        }
    }
}

/// The session's share of a connection, and whether it [expects to flush](Client::expect_flush).
struct Shared<'c>(&'c RefCell<Connection>, &'c TcpStream, &'c Cell<bool>, &'c Deserter<'c>);

impl Client for Shared<'_> {
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        into: &mut Requests,
    ) -> Poll<Result<(), Disconnected>> {
        self.0.borrow_mut().poll_receive(cx, into)
    }

    fn reply(&mut self, reply: Reply<'_>) {
        self.0.borrow_mut().reply(reply);
    }

    fn reply_from(&mut self, owner: &Bytes, reply: Reply<'_>) {
        self.0.borrow_mut().reply_from(owner, reply);
    }

    fn buffered(&self) -> usize {
        self.0.borrow().buffered()
    }

    fn retract(&mut self, size: usize) {
        self.0.borrow_mut().retract(size);
    }

    fn set_keepalive(&mut self, keepalive: Keepalive) {
        self.1.set_keepalive(keepalive);
        let is_sent = self.3.pass.trunk().is_some_and(|it| it.is_fourth);
        if let Some(proxy) = self.proxy().filter(|_| !is_sent) {
            proxy.append(&FromNode::Keepalive(keepalive));
        }
    }

    fn break_off(&mut self) {
        self.0.borrow_mut().is_broken_off = true;
    }

    fn flush_soon(&mut self) -> bool {
        self.0.borrow_mut().flush_soon()
    }

    fn has_left(&mut self, cx: &mut Context<'_>, waited: Duration) -> bool {
        let connection = &mut *self.0.borrow_mut();
        self.3.queued.set(Some((connection.batches, baton_host::now() - waited)));
        let has_left = waited >= NOTICEABLE && connection.has_left(cx, waited);
        if has_left && connection.proxied.is_some() {
            // The watch has had no time to notice.
            self.3.report(connection);
        }
        has_left
    }

    fn expect_flush(&mut self, expects: bool) {
        self.2.set(expects);
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        self.0.borrow_mut().poll_flush(cx)
    }

    fn proxy(&mut self) -> Option<&mut dyn Proxy> {
        let is_proxied = self.0.borrow().proxied.is_some();
        is_proxied.then_some(self)
    }
}

impl Proxy for Shared<'_> {
    fn append(&mut self, message: &FromNode<'_>) {
        self.0.borrow_mut().append(message);
    }

    fn interject(&mut self, message: &FromNode<'_>) {
        self.0.borrow_mut().interject(message);
    }

    fn poll_echo(&mut self, cx: &mut Context<'_>, promise: u64) -> Poll<Result<(), Disconnected>> {
        self.0.borrow_mut().poll_echo(cx, promise)
    }

    fn poll_word(
        &mut self,
        cx: &mut Context<'_>,
        promise: u64,
        requests: &mut Requests,
    ) -> Poll<Result<Word, Disconnected>> {
        self.0.borrow_mut().poll_word(cx, promise, requests)
    }

    fn copy_replies(&self, out: &mut Vec<u8>) {
        self.0.borrow().copy_replies(out);
    }

    fn replay(&mut self, replies: &[u8]) {
        self.0.borrow_mut().output.extend_from_slice(replies);
    }

    fn unkept(&self) -> u64 {
        self.0.borrow().proxied.as_ref().map_or(0, |it| it.unkept)
    }

    fn is_recalled(&self) -> bool {
        self.0.borrow().proxied.as_ref().is_some_and(|it| it.is_recalled)
    }

    fn has_said_goodbye(&self) -> bool {
        let mut connection = self.0.borrow_mut();
        connection.has_said_goodbye || connection.is_abandoned()
    }

    fn hand_over(&mut self) {
        self.0.borrow_mut().hand_over();
    }
}
