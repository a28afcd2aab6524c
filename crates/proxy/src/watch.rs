//! Listens to every node, each of which pushes its view and says whether it takes sessions.
//!
//! A frozen node closes nothing. The others' view is how its sessions learn, at once, that it is fenced.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::{FromNode, Hello, Shares};
use baton_host::{now, sleep, spawn_task, timeout};

use crate::link::{Link, WRONG_LEVEL};
use crate::nodes::{Node, ROUND, Witness};
use crate::{Shared, paths, spares, trunks};

/// A connection that has been silent for this long is made anew, since TCP would take ever longer to
/// find that its path is back.
const SILENCE: Duration = Duration::from_secs(2);
/// The wait before the next try is a sixteenth of the time for which an address has failed, within these.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Keeps a watcher on each address that the operator has named, and on each member's.
pub async fn all(shared: Arc<Shared>, named: Vec<String>) {
    let mut watchers = BTreeMap::new();
    loop {
        let learned = shared.nodes.addresses();
        watchers.retain(|address, _| named.contains(address) || learned.contains(address));
        for address in named.iter().chain(&learned) {
            let watch = || one(shared.clone(), address.clone(), named.contains(address));
            watchers.entry(address.clone()).or_insert_with(|| spawn_task(watch()));
        }
        shared.nodes.until_addresses_differ(&learned).await;
    }
}

pub async fn review(shared: Arc<Shared>) {
    loop {
        sleep(ROUND).await;
        shared.nodes.review();
    }
}

async fn one(shared: Arc<Shared>, address: String, is_named: bool) {
    let (mut failing_since, mut logged) = (now(), String::new());
    loop {
        let mut has_answered = false;
        let Err(error) = listen(&shared, &address, is_named, &mut has_answered).await;
        if error.kind() == WRONG_LEVEL && is_named && !shared.nodes.has_open() {
            return drop(shared.refusal.set(error.to_string()));
        } else if has_answered {
            (failing_since, logged) = (now(), String::new());
        } else if logged != error.to_string() {
            logged = error.to_string();
            tracing::warn!(address, error = logged, "cannot reach a node");
        }
        sleep((failing_since.elapsed() / 16).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}

async fn listen(
    shared: &Arc<Shared>,
    address: &str,
    is_named: bool,
    has_answered: &mut bool,
) -> io::Result<std::convert::Infallible> {
    let mut link = timeout(SILENCE, Link::dial(address, &shared.trust)).await??;
    link.greet(&Hello::Watch(shared.key.public()), &[]).await?;
    let (mut view, mut witness, mut _tending) = (None, None::<Witness>, None);
    let (mut shares, mut trunked_workers) = (Shares::default(), None);
    loop {
        let next = link.expect(|message| match message {
            FromNode::View(view) => Some(Some(view)),
            FromNode::Probe => Some(None),
            FromNode::Shares(news) => {
                shares = news;
                shares.hosts.retain(|_| !shared.spreads_sessions);
                Some(None)
            }
            FromNode::Trunks(workers) => {
                trunked_workers = Some(workers);
                Some(None)
            }
            _ => None,
        });
        let news = timeout(SILENCE, next).await??;
        *has_answered = true;
        match &witness {
            Some(Witness(node)) if news.is_none() && !node.is_lost() => node.note_sign_of_life(),
            _ => {
                view = news.or(view);
                witness = view.as_ref().and_then(|view| shared.nodes.hear(address, is_named, view));
                if let Some((Witness(node), view)) = witness.as_ref().zip(view.as_ref()) {
                    node.trunks.hear(trunked_workers, view.nodes.len());
                }
                _tending = (witness.as_ref().zip(view.as_ref()))
                    .map(|(it, view)| spawn_task(tend(shared.clone(), it.0.clone(), view.silence)));
            }
        }
        if let Some(Witness(node)) = &witness {
            node.trunks.hear_beat();
            shared.nodes.hear_shares(node, &shares);
        }
    }
}

async fn tend(shared: Arc<Shared>, node: Arc<Node>, silence: Duration) {
    futures::join!(keep_stocked(&shared, &node), paths::mind(&shared, &node, silence));
}

async fn keep_stocked(shared: &Shared, node: &Node) {
    loop {
        // A new view starts this anew, so that spares are not made in the midst of a recovery.
        sleep(4 * ROUND).await;
        let restocked = match node.trunks.are_offered().await {
            true if shared.targets.len() == 0 && !node.trunks.are_out_of_reach() => Ok(()),
            true => trunks::restock(shared, node).await,
            false => spares::restock(shared, node).await,
        };
        if let Err(error) = restocked {
            tracing::debug!(node = %node.id, %error, "cannot make a spare connection");
        }
    }
}
