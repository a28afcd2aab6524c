//! Faults that only a spread database has, and changes to its set of block servers.

use baton_host::{sleep, timeout};
use baton_simhost::Link;
use baton_simhost::random::{millis, one_in, pick};

use super::network::some_ways;
use super::storage::crash_mirror;
use super::{Injector, at_least_one_of, crash};
use crate::mirrors::address_of;

impl Injector {
    /// They go down one by one, and come back in another order.
    pub async fn crash_block_servers(&self) {
        for server in at_least_one_of(self.cluster.block_servers()) {
            crash_mirror(server).await;
            self.last().await;
        }
        for server in at_least_one_of(self.cluster.block_servers()) {
            self.cluster.start_mirror(server);
        }
        self.last_and_restart_storage().await;
    }

    pub async fn crash_zone(&self) {
        let zone = self.cluster.zone_of(pick(&self.cluster.block_servers()));
        zone.into_iter().chain([self.any_mirror(), self.any_node()]).for_each(crash);
        self.last_and_restart_storage().await;
        self.restart_nodes().await;
    }

    pub async fn cut_from_block_servers(&self) {
        let (node, servers) = (self.any_node(), at_least_one_of(self.cluster.block_servers()));
        let links = servers.into_iter().flat_map(|to| some_ways(node.link_to(to)));
        self.harm(links.collect(), Link::cut).await;
    }

    /// A node's writes are stuck on their way, and arrive after its death.
    pub async fn crash_ahead_of_writes(&self) {
        let (node, servers) = (self.any_node(), at_least_one_of(self.cluster.block_servers()));
        let links = Vec::from_iter(servers.into_iter().map(|to| node.link_to(to)));
        links.iter().copied().for_each(Link::hold);
        sleep(millis(1..100)).await;
        crash(node);
        self.last_and_heal(links).await;
        self.restart_nodes().await;
    }

    /// Later faults strike while its slices move.
    pub async fn add_block_server(&self) {
        self.once_whole("add_block_server", async || _ = self.cluster.add_block_server(None)).await;
    }

    /// The root refuses if no other server could take the slices.
    pub async fn drain_block_server(&self) {
        let drain = async || {
            let (storage, server) = (self.cluster.observer(), pick(&self.cluster.block_servers()));
            let Some(id) = storage.map().and_then(|map| map.at_address(&address_of(server))) else {
                return;
            };
            let drained = timeout(self.cluster.scenario.silence, storage.drain(id)).await;
            tracing::info!(machine = server.name(), ?drained, "is to be drained");
        };
        self.once_whole("drain_block_server", drain).await;
    }

    /// A copy of a folder starts at another address. The original may be frozen, and wake up later.
    pub async fn copy_block_server(&self) {
        let copy = async || {
            let old = pick(&self.cluster.block_servers());
            if one_in(2) {
                old.kill()
            } else {
                old.pause()
            }
            let new = self.cluster.reseat(old);
            new.disk().restore(old.disk().image());
            self.cluster.start_mirror(new);
            // If the original went on first, the copy would be an older folder.
            let is_admitted =
                || self.cluster.block_machine(new).is_some_and(|it| it.is_admitted.get());
            for _ in 0..100 {
                if old.is_paused() && !is_admitted() {
                    sleep(millis(1..2)).await;
                }
            }
            if is_admitted() { old.resume() } else { old.kill() }
        };
        self.once_whole("copy_block_server", copy).await;
    }
}
