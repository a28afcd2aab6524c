//! Faults that strike the links between machines.

use baton_host::sleep;
use baton_simhost::random::{below, millis, one_in, pick, within};
use baton_simhost::{Delay, Link, Machine};

use super::{Injector, some_of};

/// One way, the other, or both.
pub(super) fn some_ways(link: Link) -> Vec<Link> {
    pick(&[vec![link], vec![link.reverse()], vec![link, link.reverse()]])
}

fn slow_down(link: Link) {
    link.set_delay(Delay::micros(500, within(1000..=40_000)));
}

impl Injector {
    /// A link between two servers.
    fn any_link(&self) -> Link {
        let ends = some_of(self.cluster.servers(), 2);
        ends[0].link_to(ends[1])
    }

    pub(super) async fn harm(&self, links: Vec<Link>, harm: fn(Link)) {
        for &link in &links {
            tracing::info!(from = link.from.name(), to = link.to.name(), "a link is harmed");
            harm(link);
        }
        self.last_and_heal(links).await;
    }

    pub(super) async fn last_and_heal(&self, links: Vec<Link>) {
        self.last().await;
        links.into_iter().for_each(Link::heal);
    }

    pub async fn partition(&self) {
        let side = self.some_nodes(1 + below(self.cluster.scenario.nodes - 1));
        tracing::info!(?side);
        self.last_and_heal(self.cluster.partition(&side, one_in(2))).await;
    }

    pub async fn cut_link(&self) {
        self.harm(some_ways(self.any_link()), Link::cut).await;
    }

    pub async fn cut_from_storage(&self) {
        let node = self.any_node();
        let links = self.some_mirrors().into_iter().flat_map(|to| some_ways(node.link_to(to)));
        self.harm(links.collect(), Link::cut).await;
    }

    /// Packets are kept, and arrive all at once.
    pub async fn hold_link(&self) {
        self.harm(some_ways(self.any_link()), Link::hold).await;
    }

    pub async fn slow_link(&self) {
        self.harm(vec![self.any_link()], slow_down).await;
    }

    /// Lost heartbeats get a healthy node suspected.
    pub async fn lose_heartbeats(&self) {
        let node = self.any_node();
        let links = self.cluster.machines().into_iter().map(|other| node.link_to(other));
        self.harm(links.collect(), |link| link.lose_datagrams(pick(&[1, 1, 2]))).await;
    }

    pub async fn reset_connections(&self) {
        let favourite = self.any_link();
        for _ in 0..=below(8) {
            let to_clients = self.any_node().link_to(Machine::current());
            pick(&[favourite, self.any_link(), to_clients]).reset_some_connections();
            sleep(millis(0..4)).await;
        }
        self.last().await;
    }

    /// A mirror loses touch with every server, or with the other mirrors, or with some of each.
    pub async fn cut_off_mirror(&self) {
        let (mirror, servers) = (self.any_storage(), self.cluster.servers());
        let some = some_of(servers.clone(), servers.len() / 2);
        let links = links_between(mirror, &pick(&[servers, self.cluster.storage_machines(), some]));
        self.harm(links, pick(&[Link::cut, Link::cut, Link::hold])).await;
    }

    pub async fn slow_mirror(&self) {
        self.harm(links_between(self.any_storage(), &self.cluster.servers()), slow_down).await;
    }
}

/// Both ways.
pub fn links_between(machine: Machine, others: &[Machine]) -> Vec<Link> {
    let links =
        others.iter().filter(|&&other| other != machine).map(|&other| machine.link_to(other));
    links.flat_map(|link| [link, link.reverse()]).collect()
}
