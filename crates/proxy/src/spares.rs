//! Connections on which a session can resume. *Spares* are made ahead of a node's death. A TLS handshake and a
//! signature for each of its sessions would otherwise all fall into the pause. Only a node that takes no
//! trunks needs them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::Hello;
use baton_host::{Instant, now, planted, sleep, timeout};
use baton_model::LifeId;
use parking_lot::Mutex;

use crate::Shared;
use crate::link::{Link, PATIENCE};
use crate::nodes::{Node, Place};

/// A node closes a connection that has not logged in after a minute.
const SHELF_LIFE: Duration = Duration::from_secs(45);
/// For one node, where they take the places of strangers.
const MOST: usize = 256;
/// A dead trunk has held a session up for longer than this.
const LONG_WAIT: Duration = Duration::from_secs(2);
/// A killed node's connections all end within this time.
const LAST_CLOSE: Duration = Duration::from_millis(20);

/// A connection whose node waits for a claim.
pub struct Opened {
    pub link: Link,
    /// The answer to the node's challenge.
    pub proof: Vec<u8>,
}

#[derive(Default)]
pub struct Spares {
    stock: Mutex<VecDeque<(Instant, Opened)>>,
    /// A node that is known by two addresses has two watchers, which take turns.
    restocking: tokio::sync::Mutex<()>,
}

impl Spares {
    pub fn len(&self) -> usize {
        self.stock.lock().len()
    }

    pub fn clear(&self) {
        self.stock.lock().clear();
    }

    fn discard_stale(&self) {
        self.stock.lock().retain(|(made, _)| made.elapsed() < SHELF_LIFE);
    }
}

/// Whether a session has lost a node that lives, after a long wait for a reply. Its own request or reply may then
/// be what no trunk gets through, as on a path that drops large packets, and it must not hold up another.
pub async fn was_stuck(lost: Option<(Arc<Node>, Duration)>) -> bool {
    let Some((node, _)) = lost.filter(|it| it.1 >= LONG_WAIT) else { return false };
    sleep(LAST_CLOSE).await;
    node.is_open() && !node.is_lost() && !planted!("stuck-session-blocks-the-next-trunk")
}

/// If it `goes_apart`, the first try is a connection of its own.
pub async fn open_any(
    shared: &Shared,
    wish: Option<LifeId>,
    mut goes_apart: bool,
) -> (Place, Opened) {
    loop {
        let place = shared.nodes.place(wish).await;
        let (node, is_apart) = (&place.node, std::mem::take(&mut goes_apart));
        let opening = async {
            match is_apart {
                true => {
                    claim(shared, Box::pin(Link::dial(&node.address, &shared.trust)).await?).await
                }
                false => take_or_open(shared, node).await,
            }
        };
        match shared.unless_lost(node, opening).await {
            Ok(opened) => return (place, opened),
            Err(_) => node.rest(),
        }
    }
}

async fn take_or_open(shared: &Shared, node: &Node) -> io::Result<Opened> {
    let spare =
        node.spares.stock.lock().pop_front().filter(|(made, _)| made.elapsed() < SHELF_LIFE);
    match spare {
        Some((_, opened)) => Ok(opened),
        None => open(shared, node).await,
    }
}

async fn open(shared: &Shared, node: &Node) -> io::Result<Opened> {
    claim(shared, Link::open(shared, node, || shared.trust.clone()).await?).await
}

async fn claim(shared: &Shared, mut link: Link) -> io::Result<Opened> {
    link.greet(&Hello::Resume, &[]).await?;
    let proof = timeout(PATIENCE, link.answer_challenge(&shared.key)).await??;
    Ok(Opened { link, proof })
}

/// Gives `node` enough for its part of the sessions of any one other node, one at a time.
pub async fn restock(shared: &Shared, node: &Node) -> io::Result<()> {
    let _turn = node.spares.restocking.lock().await;
    let room = MOST.min(shared.most_spares / shared.nodes.all().len().max(1));
    node.spares.discard_stale();
    for _ in node.spares.len()..shared.nodes.largest_legacy(node).min(room) {
        let spare = (now(), open(shared, node).await?);
        node.spares.stock.lock().push_back(spare);
    }
    Ok(())
}
