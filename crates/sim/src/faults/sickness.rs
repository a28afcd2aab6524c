//! Faults that leave a node or storage running, but badly.

use std::time::Duration;

use baton_host::{Task, now, sleep, spawn_task, timeout};
use baton_model::LifeId;
use baton_simhost::random::{below, pick, within};
use baton_simhost::{Delay, Machine};
use futures::future::join_all;

use super::Injector;
use crate::ailment::Ailment;
use crate::checks::{Checker, LONGEST_STALL, Verdict, require};
use crate::history::Outage;

impl Injector {
    /// It may heal before anyone has noticed, or just as they do.
    pub async fn sicken_node(&self) {
        let (ailment, scenario) = (pick(&Ailment::ALL), &self.cluster.scenario);
        let lasting = async {
            sleep(ailment.time_to_evict(scenario.silence) * below(5) as u32 / 4).await;
            self.last().await;
        };
        ailment.during(&self.cluster, below(scenario.nodes), lasting).await;
    }

    /// One node of a healthy cluster is sick for long.
    pub async fn sick_node_outage(&self) {
        let (ailment, victim) = (pick(&Ailment::ALL), below(self.cluster.scenario.nodes));
        let mut lives = self.settled_lives().await;
        let sick = lives.remove(victim);
        let mut writers = Vec::new();
        let verdict = self.watch_sick_node(ailment, (victim, sick), &lives, &mut writers);
        if let Err(violation) = ailment.during(&self.cluster, victim, verdict).await {
            self.cluster.report(violation);
        }
        join_all(writers).await;
    }

    /// It must be out in time and stay out, and the others must stay in and go on serving.
    async fn watch_sick_node(
        &self,
        ailment: Ailment,
        (victim, life): (usize, LifeId),
        others: &[LifeId],
        writers: &mut Vec<Task<()>>,
    ) -> Verdict {
        let cluster = &self.cluster;
        let survivor = (victim + 1) % cluster.scenario.nodes;
        // A fault of the network or the log shows only in a node that has work.
        for node in [victim, survivor] {
            let cluster = cluster.clone();
            let writer = spawn_task(async move {
                while cluster.current(victim).is_some_and(|(current, _)| current.id() == life) {
                    cluster.write_through(node, 0..1).await;
                    sleep(Duration::from_millis(20)).await;
                }
            });
            writers.push(writer);
        }
        let limit = ailment.time_to_evict(cluster.scenario.silence);
        let is_out = timeout(limit, cluster.wait_for_view(|view| !view.has(life))).await.is_ok();
        require!(Checker::Eviction, is_out, "a node with {ailment:?} stays for over {limit:?}");

        let (began, last_life) = (now(), cluster.view().await.last_life);
        sleep(LONGEST_STALL).await;
        cluster.write_through(survivor, 0..1).await;
        sleep(Duration::from_millis(100)).await;
        cluster.history().outages.push(Outage { victims: vec![victim], during: began..now() });
        let stays_out = cluster.view().await.last_life == last_life;
        self.all_are_members(others, ailment).await?;
        require!(Checker::Eviction, stays_out, "a node with {ailment:?} was let back in");
        Ok(())
    }

    /// Every disk takes tenths of a second over each sync, and now and then seconds, which is no node's fault.
    pub async fn slow_disks_outage(&self) {
        let (lives, mirrors) = (self.settled_lives().await, self.cluster.storage_machines());
        let delay = Delay::micros(50_000, within(100_000..=400_000));
        let set = |delay| mirrors.iter().for_each(|it: &Machine| it.disk().set_delay(delay));
        set(Some(delay));
        self.cluster.pace.hurry(self.rush);
        sleep(LONGEST_STALL).await;
        set(None);
        sleep(Duration::from_secs(2)).await;
        if let Err(violation) = self.all_are_members(&lives, delay).await {
            self.cluster.report(violation);
        }
    }

    /// Each node's life, once the cluster has forgotten the last fault and is in a rush.
    pub(super) async fn settled_lives(&self) -> Vec<LifeId> {
        let cluster = &self.cluster;
        cluster.whole().await;
        cluster.mirrors_whole().await;
        sleep(cluster.scenario.silence * 24).await;
        cluster.whole().await;
        cluster.pace.rush(self.rush).await;
        let life = |node| cluster.current(node).expect("the cluster is whole").0.id();
        (0..cluster.scenario.nodes).map(life).collect()
    }

    pub(super) async fn all_are_members(
        &self,
        lives: &[LifeId],
        fault: impl std::fmt::Debug,
    ) -> Verdict {
        let view = self.cluster.view().await;
        let evicted: Vec<_> = lives.iter().filter(|&&life| !view.has(life)).collect();
        require!(Checker::Eviction, evicted.is_empty(), "{fault:?} cost the healthy {evicted:?}");
        Ok(())
    }
}
