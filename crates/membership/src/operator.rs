//! What an operator's commands need of membership.

use baton_model::{NodeId, View};
use baton_storage::{Storage, Swap};
use baton_wire::{Receiver, Secret, Sender, WireError};

use crate::port::{Purpose, call};
use crate::protocol::Change;

/// Connects to a node's peer port, unless that node has another storage. The node gets the other end
/// from [`crate::Membership::next_operator`].
pub async fn connect_operator(
    storage: &Storage,
    peer: &str,
    secret: &Secret,
) -> Result<Option<(Sender, Receiver)>, WireError> {
    let (sender, mut receiver) =
        call(peer, secret, Purpose::Operator(storage.fingerprint())).await?;
    Ok(receiver.recv::<bool>().await?.then_some((sender, receiver)))
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverrideError {
    #[error("node {0} is not a member; `baton status` lists the members")]
    NotAMember(NodeId),
    #[error("that would leave no node; start the one that is to carry on first")]
    NobodyLeft,
    #[error(transparent)]
    Storage(#[from] baton_storage::Error),
}

/// Evicts `nodes` without the consent that rule 4 asks for, so that fewer than half of the nodes can
/// carry on. It is as safe as any eviction. Returns the new view.
pub async fn force_eviction(storage: &Storage, nodes: &[NodeId]) -> Result<View, OverrideError> {
    // The mirrors say who is asking to join ahead of any answer.
    storage.view().await;
    let mut roster = storage.roster();
    loop {
        let view = &roster.view;
        let is_absent = |node: &&NodeId| view.members.iter().all(|member| member.node != **node);
        if let Some(&node) = nodes.iter().find(is_absent) {
            return Err(OverrideError::NotAMember(node));
        }
        let doomed = view.members.iter().filter(|member| nodes.contains(&member.node));
        let mut change = Change { evict: doomed.map(|m| m.life).collect(), ..Change::default() };
        if change.evict.len() == view.members.len() {
            let heir = roster.joiners.iter().find(|joiner| !nodes.contains(&joiner.node));
            change.admit.push(heir.ok_or(OverrideError::NobodyLeft)?.clone());
        }
        let next = change.apply(view, view.buckets.len());
        match storage.swap_view(next.clone(), &roster.joiners).await? {
            Swap::Installed => return Ok(next),
            Swap::Outdated(newer) => roster = newer,
        }
    }
}
