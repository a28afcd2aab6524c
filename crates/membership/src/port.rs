//! The TCP side of a node's peer port. After the handshake, a caller says what it has come for.

use std::sync::Arc;

use baton_host::{TcpListener, TcpStream};
use baton_model::LifeId;
use baton_wire::{HANDSHAKE_TIME, Lobby, Path, Protocol, Receiver, Secret, Sender, WireError};
use serde::{Deserialize, Serialize};

use crate::link::Connection;
use crate::membership::Shared;
use crate::{Config, Life};

/// Covers heartbeats, and every message of every channel.
pub(crate) const PROTOCOL: Protocol = Protocol { name: "peer", version: 2 };

#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// A younger member opens its link. The token keeps another cluster's member out.
    Link {
        from: LifeId,
        to: LifeId,
        token: u64,
        received: u64,
    },
    Operator,
}

pub(crate) async fn call(
    peer: &str,
    secret: &Secret,
    purpose: Purpose,
) -> Result<(Sender, Receiver), WireError> {
    let (sender, receiver) = baton_wire::connect(peer, secret, PROTOCOL).await?;
    sender.send(&purpose);
    Ok((sender, receiver))
}

/// Whether a connection to `peer` can be made, and soon.
pub(crate) async fn probe(peer: &str, config: &Config) -> bool {
    let connect = baton_wire::connect(peer, &config.secret, PROTOCOL);
    matches!(baton_host::timeout(config.timing.give_up(), connect).await, Ok(Ok(_)))
}

pub(crate) async fn test_path(peer: &str, config: &Config) -> Path {
    baton_wire::test_path(peer, &config.secret, PROTOCOL, config.timing.silence).await
}

pub(crate) async fn serve(listener: TcpListener, shared: Arc<Shared>) {
    let lobby = Lobby::new("peer");
    loop {
        let (stream, stranger) = lobby.admit(&listener).await;
        let greeting = baton_host::timeout(HANDSHAKE_TIME, greet(stream, shared.clone()));
        baton_host::spawn(async move {
            if let Ok(Err(error)) = greeting.await
                && error.is_permanent()
            {
                stranger.log_refusal(error);
            }
        });
    }
}

async fn greet(stream: TcpStream, shared: Arc<Shared>) -> Result<(), WireError> {
    let (sender, mut receiver) =
        baton_wire::accept(stream, &shared.config.secret, PROTOCOL).await?;
    match receiver.recv().await? {
        Purpose::Operator => drop(shared.operators.try_send((sender, receiver))),
        Purpose::Link { from, to, token, received } => {
            // The caller may have seen the view that admits this life before this process has.
            let is_meant = |life: &Arc<Life>| life.id() == to && life.member().token == token;
            let mut lives = shared.life.subscribe();
            let life = lives.wait_for(|life| life.as_ref().is_some_and(is_meant)).await;
            let life = life.ok().and_then(|life| life.clone());
            if let Some(link) = life.and_then(|life| life.link(from)) {
                link.offer(Connection { sender, receiver, received });
            }
        }
    }
    Ok(())
}
