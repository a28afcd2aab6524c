//! The nodes that count for rule 4, and have no member in a life's view.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::{planted, rare, timeout};
use baton_model::{Level, Levels, NodeId, View};
use baton_storage::{Roster, peer_protocol};
use baton_wire::{Receiver, Sender};
use futures::future::select_ok;
use parking_lot::Mutex;

use crate::Life;
use crate::port::Purpose;

/// The connections to outsiders that give echoes, and owe none.
pub(crate) type Echoes = Mutex<BTreeMap<NodeId, (Sender, Receiver)>>;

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
            self.echoes.lock().retain(|&node, _| roster.joiners.iter().any(|it| it.node == node));
            changed();
            roster = self.control().watch(&roster).await;
        }
    }

    /// Waits for the node's answer to something that is sent after this call. False if it is no outsider any more.
    pub async fn outsider_answers(&self, node: NodeId) -> bool {
        let timing = self.shared().config.timing;
        if timeout(timing.silence, self.echo(node)).await == Ok(true) {
            return true;
        }
        while self.outsiders(&self.view()).contains(&node) {
            if timeout(timing.give_up(), self.dial(node)).await == Ok(true) {
                return true;
            }
            baton_host::sleep(timing.beat()).await;
        }
        false
    }

    async fn echo(&self, node: NodeId) -> bool {
        let Some((sender, mut receiver)) = self.echoes.lock().remove(&node) else { return false };
        sender.send(&0u8);
        let has_answered = receiver.recv::<u8>().await.is_ok();
        self.echoes.lock().extend(has_answered.then_some((node, (sender, receiver))));
        has_answered
    }

    /// The handshake is an answer too.
    async fn dial(&self, node: NodeId) -> bool {
        rare!("membership-dials-an-outsider");
        let (roster, secret) = (self.control().roster(), &self.shared().config.secret);
        let connect =
            |(_, peer)| Box::pin(baton_wire::connect(peer, secret, peer_protocol(Levels::ours())));
        let calls = Vec::from_iter(listed(&roster).filter(|it| it.0 == node).map(connect));
        if calls.is_empty() {
            return false;
        }
        let Ok(((sender, receiver), _)) = select_ok(calls).await else { return false };
        if receiver.levels.newest >= Level::FOURTH && !planted!("outsiders-are-dialled-each-time") {
            sender.send(&Purpose::Echo);
            self.echoes.lock().insert(node, (sender, receiver));
        }
        true
    }
}
