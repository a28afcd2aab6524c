//! Opening a stopped database whose level is below those that this program works at.
//!
//! 1. The folder is left as it is while a mirror or a node of its own release runs.
//! 2. Otherwise the mirrors agree on a view that has this program's oldest level, and fences every member.
//!    That is a decree like any other, so a crash leaves the old level or the new one.
//! 3. Until then they serve only each other.
//!
//! Rule 1 only spares a running cluster. An old process that it misses is fenced or refused by rule 2.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{Levels, View};
use baton_wire::{Protocol, WireError};
use futures::future::try_join_all;

use super::service::Service;
use super::{ServerConfig, ServerError, control};
use crate::protocol::{peer_protocol, protocol};

const GREETING_TIME: Duration = Duration::from_secs(2);

impl ServerConfig {
    /// Call this before the folder is opened, since its own release may then refuse it (rule 1).
    pub(super) async fn require_stopped(&self, own: &str) -> Result<(), ServerError> {
        let (folder, ours) = (self.dir.clone(), Levels::ours());
        let Some(view) = baton_host::blocking(move || control::saved_view(&folder)).await else {
            return Ok(());
        };
        if !ours.are_past(view.level) {
            return Ok(());
        }
        let greet = async |(kind, address, protocol): (&'static str, &String, Protocol)| {
            let greeting = baton_wire::connect(address, &self.secret, protocol);
            // A listener leaves out the levels that its view has passed.
            let cause = match baton_host::timeout(GREETING_TIME, greeting).await {
                Ok(Ok((_, theirs))) => match ours.require(theirs.levels.oldest, "the cluster") {
                    Ok(()) => return Ok(()),
                    Err(cause) => cause.to_string(),
                },
                Ok(Err(cause @ (WireError::WrongVersion { .. } | WireError::WrongLevel(_)))) => {
                    cause.to_string()
                }
                _ => return Ok(()),
            };
            Err(ServerError::OtherRelease { cause, kind, address: address.clone() })
        };
        let others = self.mirrors.iter().filter(|it| self.is_mirrored() && *it != own);
        let mirrors = others.map(|address| ("mirror", address, protocol(ours)));
        let nodes = view.members.iter().map(|member| ("node", &member.peer, peer_protocol(ours)));
        try_join_all(mirrors.chain(nodes).map(greet)).await.map(drop)
    }
}

impl Service {
    pub fn awaits_rise(&self) -> bool {
        self.link.levels.are_past(self.decree().view.level)
    }

    /// The view that must follow `last` (rule 2).
    pub(super) fn risen(&self, last: &View) -> Arc<View> {
        let level = self.link.levels.oldest;
        tracing::info!("the database rises from level {} to level {level}", last.level);
        Arc::new(View { level, ..fencing_all(last) })
    }
}

/// The view after `last` that has no member.
pub fn fencing_all(last: &View) -> View {
    View {
        number: last.number.next(),
        members: Vec::new(),
        unretired: last.unretired.iter().copied().chain(last.lives()).collect(),
        ..last.clone()
    }
}
