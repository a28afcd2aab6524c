//! The nodes that count for rule 4, and have no member in a life's view.

use std::collections::BTreeSet;

use baton_model::{NodeId, View};
use baton_storage::Roster;
use futures::future::select_ok;

use crate::Life;
use crate::port::probe;

/// Each with its address. A joiner that storage has admitted stays one until the life has adopted that view.
fn listed(roster: &Roster) -> impl Iterator<Item = (NodeId, &str)> {
    let members = roster.view.members.iter().map(|it| (it.node, &*it.peer));
    members.chain(roster.joiners.iter().map(|it| (it.node, &*it.peer)))
}

impl Life {
    pub fn outsiders(&self, view: &View) -> Vec<NodeId> {
        let mut nodes = BTreeSet::from_iter(listed(&self.control().roster()).map(|it| it.0));
        view.members.iter().for_each(|member| _ = nodes.remove(&member.node));
        nodes.into_iter().collect()
    }

    /// Calls `changed` now, and whenever they may have changed. It never returns.
    pub async fn watch_outsiders<T>(&self, changed: impl Fn()) -> T {
        let mut roster = self.control().roster();
        loop {
            changed();
            roster = self.control().watch(&roster).await;
        }
    }

    /// Waits until a connection to the node has been made, which was begun after this call. False if the node
    /// is no outsider any more.
    pub async fn outsider_answers(&self, node: NodeId) -> bool {
        let config = &self.shared().config;
        while self.outsiders(&self.view()).contains(&node) {
            let roster = self.control().roster();
            let addresses = listed(&roster).filter(|it| it.0 == node);
            let probes = Vec::from_iter(addresses.map(|(_, peer)| {
                Box::pin(async move { probe(peer, config).await.then_some(()).ok_or(()) })
            }));
            if !probes.is_empty() && select_ok(probes).await.is_ok() {
                return true;
            }
            baton_host::sleep(config.timing.beat()).await;
        }
        false
    }
}
