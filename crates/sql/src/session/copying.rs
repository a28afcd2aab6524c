//! What a `COPY FROM` does to the conversation.
//!
//! A client of the extended protocol can't know that a statement is one, so it sends a `Sync` behind it
//! as always, and another behind the data. It expects only the second to be answered. And since a client
//! reads nothing while it sends data, the rest of that arrives after the error that ends the `COPY`.

use std::future::poll_fn;

use baton_catalog::OrSqlError;

use super::link::await_client;
use super::proxied::Stage;
use super::{Conversation, Link};
use crate::runner::{Caller, Outcome};
use crate::{Format, Reply, Request};

impl Link<'_> {
    pub async fn ask_for_data(&mut self, format: Format, columns: usize) -> Outcome {
        self.reply(Reply::CopyIn { format, columns });
        // If this fails, the client never hears that the `COPY` began.
        self.confirm().await?;
        if self.serving == Some(Stage::InRequest) {
            self.serving = Some(Stage::BeforeData);
        }
        self.flush_midway().await
    }

    /// The next request that a `COPY` doesn't ignore. A cancel or a timeout cuts the wait short.
    pub async fn next_data(&mut self) -> Outcome<Request> {
        while !self.skip_to_data() {
            let runner = self.runner;
            let receive = await_client(runner, poll_fn(|cx| self.poll_receive(cx)));
            runner.env.connection.interruptible(receive).await.or_sql()??;
            self.check_not_aborted()?;
        }
        if self.serving == Some(Stage::BeforeData) {
            self.serving = Some(Stage::InRequest);
        }
        Ok(self.requests.pop_front().expect("a request has arrived"))
    }

    /// Drops the requests that a `COPY` ignores, and says whether another has arrived.
    fn skip_to_data(&mut self) -> bool {
        while self
            .requests
            .pop_front_if(|it| matches!(it, Request::Sync | Request::Flush))
            .is_some()
        {}
        !self.requests.is_empty()
    }

    /// Between exchanges, drops the requests that have no answer, and says whether there were any.
    /// They must not begin an exchange, since no `Sync` need follow them.
    pub(super) fn drop_idle_requests(&mut self) -> bool {
        use Request::{CopyData, CopyDone, CopyFail, CopyLost, Flush};
        let is_idle =
            |it: &Request| matches!(it, CopyData(_) | CopyDone | CopyFail(_) | CopyLost | Flush);
        let before = self.requests.len();
        while self.replies.is_ready() && self.requests.pop_front_if(is_idle).is_some() {}
        self.requests.len() < before
    }
}

impl Conversation<'_> {
    /// A `COPY` that fails [before its data](Stage::BeforeData) keeps its error back until that comes,
    /// as in PostgreSQL. Otherwise a `Sync` could be either the one to ignore or the client's answer to
    /// the error.
    pub(super) async fn wait_for_data(&mut self) -> Outcome {
        while !self.link.skip_to_data() {
            self.wait_for_request().await?;
        }
        Ok(())
    }
}
