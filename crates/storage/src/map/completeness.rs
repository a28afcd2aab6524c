//! Which servers may be read alone (rule 8).
//!
//! A majority may confirm a write that the third server lacks, so a read would have to ask two. Instead,
//! writes also wait for every server that the map calls *awaited*. Once such a server has copied the earlier
//! writes, it is *complete*. A writer that it keeps waiting has the root *pass it over*, which ends both.
//!
//! Whoever hears of that write hears of that map too, from the writer's messages or with the view that
//! evicts it. So no reader trusts a server that lacks a write which it knows of.

use baton_host::planted;
use serde::{Deserialize, Serialize};

use super::{Map, MapServer, ServerId};

/// One unbroken time for which writes wait for a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Awaited {
    pub server: ServerId,
    pub since: u64,
}

impl MapServer {
    fn pass_over(&mut self) {
        (self.awaited_since, self.is_complete) = (0, false);
    }
}

impl Map {
    pub fn awaited(&self, server: ServerId) -> Option<Awaited> {
        Some(Awaited { server, since: self.server(server).awaited_since }).filter(|it| it.since > 0)
    }

    /// The new generation keeps the others from confirming a write by a map that does not wait for it.
    pub(super) fn begin_to_await(&mut self, id: ServerId) {
        let server = self.servers.get_mut(usize::from(id.0));
        if let Some(server) = server.filter(|it| it.awaited_since == 0) {
            server.awaited_since = self.number;
            if !planted!("slices-await-in-the-same-generation") {
                self.begin_generation_of(id);
            }
        }
    }

    pub(super) fn call_complete(&mut self, awaited: Awaited) {
        if let Some(server) = self.if_still(awaited) {
            server.is_complete = true;
        }
    }

    pub(super) fn pass_over(&mut self, awaited: Awaited) {
        if let Some(server) = self.if_still(awaited) {
            server.pass_over();
        }
    }

    fn if_still(&mut self, Awaited { server, since }: Awaited) -> Option<&mut MapServer> {
        self.servers.get_mut(usize::from(server.0)).filter(|it| it.awaited_since == since)
    }

    /// Only voters are written to, so a server may lack the last writes of a slice in which it gains a vote.
    pub(super) fn pass_over_new_voters(&mut self, last: &Self) {
        if planted!("slices-stay-complete-with-a-new-vote") {
            return;
        }
        for (&now, &before) in self.slices.iter().zip(&last.slices) {
            let earlier = last.teams[usize::from(before)].voters();
            let is_new = |voter: &ServerId| earlier.clone().all(|it| it != *voter);
            for voter in self.teams[usize::from(now)].voters().filter(is_new) {
                self.servers[usize::from(voter.0)].pass_over();
            }
        }
    }
}
