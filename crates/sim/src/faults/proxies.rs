//! Faults that strike a proxy, or its paths to the nodes.

use std::time::Duration;

use baton_host::sleep;
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Delay, Link};

use super::network::{links_between, some_ways};
use super::{Injector, crash};
use crate::proxies::ProxyMachine;

/// The longest that a session's default keepalive takes to give its peer up.
const KEEPALIVE: Duration = Duration::from_secs(30);

impl Injector {
    fn any_proxy(&self) -> &ProxyMachine {
        &self.cluster.proxies[below(self.cluster.proxies.len())]
    }

    /// Keeps the clients busy, so that the nodes advise the proxies.
    async fn keep_load(&self, time: Duration) {
        let end = baton_host::now() + time;
        while baton_host::now() < end {
            self.cluster.pace.hurry(self.cluster.scenario.clients);
            sleep(millis(10..20)).await;
        }
    }

    /// The first two nodes are the likeliest to be the host, its successor and their planner.
    pub async fn crash_host(&self) {
        self.keep_load(millis(600..1500)).await;
        crash(self.cluster.machine(pick(&[0, 0, 1])));
        self.keep_load(millis(500..1500)).await;
        self.restart_nodes().await;
    }

    pub async fn slow_node(&self) {
        let links = links_between(self.any_node(), &self.cluster.storage_machines());
        links.iter().for_each(|link| link.set_delay(Delay::micros(15_000, 25_000)));
        self.keep_load(millis(3000..4000)).await;
        self.last_and_heal(links).await;
    }

    /// It lasts until all faults heal, or until another that strikes those links does.
    pub async fn lagging_node(&self) {
        let links = links_between(self.any_node(), &self.cluster.machines());
        links.iter().for_each(|link| link.set_delay(Delay::micros(4000, 8000)));
        self.keep_load(millis(3000..4000)).await;
    }

    pub async fn restart_proxy(&self) {
        let proxy = self.any_proxy();
        if one_in(3) {
            proxy.ask_to_stop();
            sleep(millis(0..150)).await;
        }
        crash(proxy.doomed());
        self.last().await;
        self.cluster.start_proxies();
        // After a power cut, only these tell a node that its idle sessions have lost their proxy.
        let nodes = self.cluster.machines();
        baton_host::spawn(async move {
            sleep(KEEPALIVE).await;
            nodes.into_iter().for_each(baton_simhost::Machine::send_keepalives);
        });
    }

    pub async fn pause_proxy(&self) {
        self.pause(self.any_proxy().machine).await;
    }

    /// The node stays a member, and may get the proxy's requests after their sessions have moved.
    pub async fn cut_proxy_from_node(&self) {
        let links = some_ways(self.any_proxy().machine.link_to(self.any_node()));
        links.iter().copied().for_each(pick(&[Link::cut, Link::hold]));
        sleep(Duration::from_secs(pick(&[0, 3]))).await;
        self.last_and_heal(links).await;
    }

    /// One node takes sessions that the proxy, which doesn't hear of that, then resumes on another.
    pub async fn strand_resumptions(&self) {
        let (proxy, node) = (self.any_proxy().machine, self.any_node());
        node.link_to(proxy).hold();
        for other in self.cluster.machines().into_iter().filter(|&it| it != node) {
            proxy.link_to(other).reset_connections();
        }
        sleep(millis(5..50)).await;
        proxy.link_to(node).hold();
        sleep(Duration::from_secs(3)).await;
        self.last_and_heal(vec![node.link_to(proxy), proxy.link_to(node)]).await;
    }

    /// Sessions resume while their old nodes are still running their commits.
    pub async fn reset_proxy_connections(&self) {
        for _ in 0..=below(8) {
            self.any_proxy().machine.link_to(self.any_node()).reset_some_connections();
            sleep(millis(0..10)).await;
        }
        self.last().await;
    }
}
