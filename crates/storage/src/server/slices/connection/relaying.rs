//! Storing a write, and sending it on to the rest of its team.
//!
//! Each server gets it under its author's life and stamp, and applies the rules as if it had come directly.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{planted, spawn, timeout};
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use tokio::sync::oneshot;

use super::{Connection, Scope, invalid};
use crate::Error;
use crate::map::{ServerId, Stamp};
use crate::protocol::{Answer, Relay, Request};
use crate::seats::quorum;

/// By then the node has sent the write to each server itself.
const PATIENCE: Duration = Duration::from_secs(4);

impl Connection {
    pub(super) async fn take_relay(
        self: &Arc<Self>,
        call: u64,
        stamp: Stamp,
        relay: Relay,
        scope: Scope,
    ) {
        let servers = self.service.map().servers.len();
        if self.client.purpose.life().is_some_and(|life| life != relay.life) {
            return self.reply(call, Err(invalid("it is another life's")));
        } else if relay.onward.iter().any(|server| usize::from(server.0) >= servers) {
            return self.reply(call, Err(Error::Behind));
        } else if !relay.onward.is_empty() {
            // Each write ends when its own team's last server does, so few answers would share a packet.
            self.client.sender.set_pace(self.service.root.liaison.link.chart.pace());
        }
        let room = self.room_for(&relay.pages).await;
        let (this, own, (done, stored)) = (self.clone(), relay.clone(), oneshot::channel());
        spawn(async move {
            let result = this.service.store.write(own.life, own.pages, &own.frontier).await;
            // Two servers that kept their room while they waited for each other's could wait for ever.
            drop(room);
            this.until_recorded(&scope).await;
            let _given_up = done.send(this.check_generations(stamp, &scope).and(result));
        });
        let this = self.clone();
        spawn(async move {
            let stored = async { stored.await.unwrap_or(Err(Error::Behind)) };
            let confirmed = timeout(PATIENCE, this.send_on(stamp, relay, stored)).await;
            this.reply(call, confirmed.unwrap_or(Err(Error::Behind)).map(Answer::Relayed));
        });
    }

    /// Returns the servers that have confirmed the write, once more are not worth waiting for.
    async fn send_on(
        &self,
        stamp: Stamp,
        mut relay: Relay,
        stored: impl Future<Output = Result<(), Error>>,
    ) -> Result<Vec<ServerId>, Error> {
        let (service, onward) = (&self.service, std::mem::take(&mut relay.onward));
        let chart = &service.root.liaison.link.chart;
        let send = async |&server: &ServerId| {
            let request = Request::Relay(Box::new(relay.clone()));
            let silent = chart.until_silent(async |it| service.others.ask(server, it).await);
            match select(pin!(service.relays.ask_under(stamp, server, request)), pin!(silent)).await
            {
                Either::Left((answer, _)) => answer.map(|_| Some(server)),
                Either::Right(_) => Ok(planted!("relays-speak-for-the-silent").then_some(server)),
            }
        };
        let own = stored.map(|result| result.map(|()| Some(service.id))).left_future();
        let others = onward.iter().map(|server| send(server).right_future());
        let (mut writes, mut confirmed) =
            (FuturesUnordered::from_iter(others.chain([own])), vec![]);
        while confirmed.len() < quorum(1 + onward.len())
            && let Some(server) = writes.try_next().await?
        {
            confirmed.extend(server);
        }
        let is_missed = |server: &ServerId| !confirmed.contains(server);
        if relay.awaited.iter().any(is_missed)
            && let Ok(last) = timeout(chart.lag(), writes.try_next()).await
        {
            confirmed.extend(last?.flatten());
        }
        Ok(confirmed)
    }
}
