//! The TCP side of a node's peer port. After the handshake, a caller says what it has come for.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpListener, TcpStream};
use baton_model::{Levels, LifeId, View};
use baton_storage::{Fingerprint, Storage, peer_protocol};
use baton_wire::{HANDSHAKE_TIME, Lobby, Path, Receiver, Secret, Sender, WireError};
use serde::{Deserialize, Serialize};

use crate::link::Connection;
use crate::membership::Shared;
use crate::{Config, Life};

#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// A younger member opens its link. Each end is named with its token too, because a copy of the
    /// database has lives with the same numbers.
    Link { from: (LifeId, u64), to: (LifeId, u64), received: u64 },
    /// Answered by whether the node has the same storage as the caller. A copy's view names the
    /// original's members, with their tokens and addresses, until its own cluster has formed.
    Operator(Fingerprint),
    /// Answered by the addresses of the mirrors.
    FindStorage,
    /// Each message is sent back. It is asked only of a node that supports level 4.
    Echo,
}

/// A caller that has wanted no echo for so long must call again.
const ECHOES_FOR: Duration = Duration::from_secs(60);

pub(crate) async fn call(
    peer: &str,
    secret: &Secret,
    purpose: Purpose,
) -> Result<(Sender, Receiver), WireError> {
    let (sender, receiver) =
        baton_wire::connect(peer, secret, peer_protocol(Levels::ours())).await?;
    sender.send(&purpose);
    Ok((sender, receiver))
}

/// Whether a connection to `peer` can be made, and soon.
pub(crate) async fn probe(peer: &str, config: &Config) -> bool {
    let connect = baton_wire::connect(peer, &config.secret, peer_protocol(Levels::ours()));
    matches!(baton_host::timeout(config.timing.give_up(), connect).await, Ok(Ok(_)))
}

pub(crate) async fn test_path(peer: &str, config: &Config) -> Path {
    baton_wire::test_path(
        peer,
        &config.secret,
        peer_protocol(Levels::ours()),
        config.timing.silence,
    )
    .await
}

pub(crate) async fn serve(listener: TcpListener, shared: Arc<Shared>, storage: Storage) {
    let lobby = Lobby::new("peer");
    loop {
        let (stream, stranger) = lobby.admit(&listener).await;
        let greeting =
            baton_host::timeout(HANDSHAKE_TIME, greet(stream, shared.clone(), storage.clone()));
        baton_host::spawn(async move {
            if let Ok(Err(error)) = greeting.await
                && error.is_permanent()
            {
                stranger.log_refusal(error);
            }
        });
    }
}

/// After a restart of storage, the caller may have reconnected a moment sooner than this node.
async fn has_same_storage(config: &Config, storage: &Storage, theirs: &Fingerprint) -> bool {
    let met = async {
        while !storage.fingerprint().shares_a_server_with(theirs) {
            baton_host::sleep(config.timing.beat()).await;
        }
    };
    baton_host::timeout(HANDSHAKE_TIME / 3, met).await.is_ok()
}

async fn greet(stream: TcpStream, shared: Arc<Shared>, storage: Storage) -> Result<(), WireError> {
    let protocol = peer_protocol(Levels::ours().since(shared.view.borrow().level));
    let (sender, mut receiver) =
        baton_wire::accept(stream, &shared.config.secret, protocol).await?;
    match receiver.recv().await? {
        Purpose::Operator(theirs) => {
            let is_ours = has_same_storage(&shared.config, &storage, &theirs).await
                || baton_host::planted!("nodes-obey-a-copys-operator");
            sender.send(&is_ours);
            if is_ours {
                drop(shared.operators.try_send((sender, receiver)));
            } else {
                let _ = receiver.recv::<()>().await;
            }
        }
        Purpose::FindStorage => {
            sender.send(&storage.whereabouts());
            // The caller closes the connection once it has read the answer.
            let _ = receiver.recv::<()>().await;
        }
        Purpose::Echo => baton_host::spawn(async move {
            while let Ok(Ok(word)) = baton_host::timeout(ECHOES_FOR, receiver.recv::<u8>()).await {
                sender.send(&word);
            }
        }),
        Purpose::Link { from: (from, their_token), to: (to, token), received } => {
            let mut views = shared.view.subscribe();
            let is_listed =
                |view: &View| view.member(from).is_some_and(|it| it.token == their_token);
            let view = views.wait_for(|view| view.last_life >= from).await.map(|view| view.clone());
            if !view.is_ok_and(|view| is_listed(&view))
                && !baton_host::planted!("nodes-take-a-copys-links")
            {
                return Ok(());
            }
            // The caller may have seen the view that admits this life before this process has.
            let is_meant = |life: &Arc<Life>| life.id() == to && life.member().token == token;
            let mut lives = shared.life.subscribe();
            let life = lives.wait_for(|life| life.as_ref().is_some_and(is_meant)).await;
            let life = life.ok().and_then(|life| life.clone());
            if let Some(link) = life.and_then(|life| life.link(from)) {
                link.offer(Connection { sender, receiver, received: Some(received) });
            }
        }
    }
    Ok(())
}
