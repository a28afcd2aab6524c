//! Noticing a client that hangs up while its statement runs. The statement might otherwise wait for
//! a lock for ever, and keep those that it has.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_sql::{Client, Disconnected, Engine, Reply, Request, Session};

use crate::connection::Connection;

/// How long a statement may go on, for a client that has closed only its sending half.
const GRACE: Duration = Duration::from_secs(1);

/// Runs the session to its end.
pub async fn serve(session: Session, connection: Connection, engine: &Engine) -> Connection {
    let connection = RefCell::new(connection);
    let cancel_if_abandoned = async {
        poll_fn(|cx| connection.borrow_mut().poll_abandoned(cx)).await;
        loop {
            baton_host::sleep(GRACE).await;
            let Some(key) = connection.borrow().key else { continue };
            engine.cancel(key).await;
        }
    };
    // The session is polled first, so the watch costs nothing unless the session has to wait.
    let mut shared = Shared(&connection);
    futures::future::select(pin!(session.serve(&mut shared)), pin!(cancel_if_abandoned)).await;
    connection.into_inner()
}

/// The session's share of a connection.
struct Shared<'c>(&'c RefCell<Connection>);

impl Client for Shared<'_> {
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        into: &mut VecDeque<Request>,
    ) -> Poll<Result<(), Disconnected>> {
        self.0.borrow_mut().poll_receive(cx, into)
    }

    fn reply(&mut self, reply: Reply<'_>) {
        self.0.borrow_mut().reply(reply);
    }

    fn buffered(&self) -> usize {
        self.0.borrow().buffered()
    }

    fn retract(&mut self, size: usize) {
        self.0.borrow_mut().retract(size);
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        self.0.borrow_mut().poll_flush(cx)
    }
}
