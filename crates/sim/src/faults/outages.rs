//! Single faults that outlast the longest stall, in an otherwise healthy cluster.

use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Link, Machine};

use super::network::links_between;
use super::{Injector, at_least_one_of, crash, some_of};
use crate::Stack;
use crate::checks::LONGEST_STALL;
use crate::history::Outage;

impl Injector {
    pub async fn node_outage(&self) {
        self.outage(self.a_minority(), 0, &[]).await;
    }

    pub async fn mirror_outage(&self) {
        self.outage(Vec::new(), 1, &[]).await;
    }

    pub async fn mirror_and_node_outage(&self) {
        self.outage(self.a_minority(), 1, &[]).await;
    }

    /// A minority of the nodes, and whatever storage can spare.
    pub async fn zone_outage(&self) {
        let cluster = &self.cluster;
        let mut zone = cluster.zone_of(pick(&cluster.block_servers()));
        zone.retain(|_| cluster.scenario.has_three_copies());
        self.outage(self.a_minority(), cluster.is_mirrored().into(), &zone).await;
    }

    /// Some slices may be without a majority, which is no node's fault.
    pub async fn slice_outage(&self) {
        self.lose_slices_and(&[]).await;
    }

    /// The dead nodes' logs can't be replayed meanwhile.
    pub async fn slice_and_node_outage(&self) {
        self.lose_slices_and(&self.a_minority()).await;
    }

    async fn lose_slices_and(&self, victims: &[usize]) {
        let (lives, servers) = (self.settled_lives().await, self.cluster.block_servers());
        self.take_out(&[], 0, &at_least_one_of(servers)).await;
        for &victim in victims {
            self.cluster.pace.hurry(self.rush);
            sleep(millis(0..2000)).await;
            crash(self.cluster.machine(victim));
        }
        let survivors = (0..lives.len()).filter(|node| !victims.contains(node));
        let lives = Vec::from_iter(survivors.map(|node| lives[node]));
        for _ in 0..2 {
            self.cluster.pace.hurry(self.rush);
            sleep(LONGEST_STALL).await;
        }
        if let Err(violation) = self.all_are_members(&lives, "a slice's outage").await {
            self.cluster.report(violation);
        }
        self.cluster.heal();
    }

    /// With two mirrors down, nothing may be answered.
    pub async fn majority_outage(&self) {
        self.take_out(&[], 2, &[]).await;
        let began = now();
        sleep(LONGEST_STALL).await;
        self.cluster.history().blackouts.push(began..now());
        self.cluster.heal();
    }

    fn a_minority(&self) -> Vec<usize> {
        self.some_nodes(1 + below((self.cluster.scenario.nodes - 1) / 2))
    }

    async fn take_out(&self, victims: &[usize], mirrors: usize, block_servers: &[Machine]) {
        let cluster = &self.cluster;
        cluster.whole().await;
        cluster.mirrors_whole().await;
        cluster.pace.rush(self.rush).await;
        tracing::info!(?victims, "outage");
        let machines = victims.iter().map(|&victim| cluster.machine(victim));
        match below(4) {
            0 | 1 => machines.for_each(crash),
            2 => machines.for_each(Machine::pause),
            _ => drop(cluster.partition(victims, one_in(2))),
        }
        for mirror in [&some_of(cluster.mirrors(), mirrors), block_servers].concat() {
            tracing::info!(machine = mirror.name(), "is out");
            match below(3) {
                0 => crash(mirror),
                1 => mirror.pause(),
                _ => links_between(mirror, &cluster.servers()).into_iter().for_each(Link::cut),
            }
        }
    }

    /// The other nodes must go on serving.
    async fn outage(&self, victims: Vec<usize>, mirrors: usize, block_servers: &[Machine]) {
        let cluster = &self.cluster;
        self.take_out(&victims, mirrors, block_servers).await;
        let began = now();
        sleep(LONGEST_STALL).await;
        let survivor = (0..).find(|node| !victims.contains(node)).expect("a majority is left");
        let end = async {
            sleep(Duration::from_millis(500)).await;
            let outage = Outage { victims, during: began..now() };
            if cluster.scenario.stack == Stack::Sql {
                cluster.history().minorities.push(outage.clone());
            }
            cluster.history().outages.push(outage);
            cluster.heal();
        };
        // Writing every register can take a tiny cache seconds, and holds up all other writers.
        let registers = cluster.scenario.registers;
        let write = async {
            cluster.write_through(survivor, registers - 1..registers).await;
            cluster.write_through(survivor, 0..registers).await;
        };
        futures::join!(write, end);
    }
}
