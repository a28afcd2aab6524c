//! Faults that strike the nodes' processes.

use baton_host::sleep;
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Machine, times_reached};

use super::{Injector, crash};
use crate::ailment::SMALLEST_APPEND;

impl Injector {
    pub async fn crash_node(&self) {
        crash(self.any_node());
        self.last().await;
        self.restart_nodes().await;
    }

    /// Two or three nodes crash, each while the one before is being recovered.
    pub async fn crash_several_nodes(&self) {
        for victim in self.some_nodes(2 + below(2)) {
            crash(self.cluster.machine(victim));
            sleep(pick(&[millis(0..1), millis(0..10), self.a_while()])).await;
        }
        self.last().await;
        self.restart_nodes().await;
    }

    pub async fn crash_everything(&self) {
        self.cluster.servers().into_iter().for_each(crash);
        self.last().await;
        self.restart_nodes().await;
        self.cluster.start_storage();
    }

    /// A node's appends are stuck on their way while its ticks pass, and then it loses power. So
    /// its log may also end at a different place on each mirror.
    pub async fn crash_behind_log(&self) {
        let node = self.any_node();
        let links: Vec<_> = self.some_mirrors().into_iter().map(|to| node.link_to(to)).collect();
        for link in &links {
            link.hold_large_writes(SMALLEST_APPEND);
            sleep(millis(1..30)).await;
        }
        node.cut_power();
        links.iter().for_each(|link| link.reset_connections());
        self.last_and_heal(links).await;
        self.restart_nodes().await;
    }

    /// A node crashes, and then a process dies or freezes at a rarely reached mark.
    pub async fn strike_at_mark(&self) {
        self.ambushes.update(|left| left + 1 + below(2));
        if !one_in(4) {
            crash(self.any_node());
        }
        sleep(self.cluster.scenario.silence * 2).await;
        self.ambushes.set(0);
        self.last().await;
        Machine::all().for_each(Machine::resume);
        self.restart_nodes().await;
        self.cluster.start_storage();
    }

    /// The rarer the mark, the likelier the strike.
    pub(super) fn ambush(&self, mark: &str) {
        if self.ambushes.get() == 0 || !one_in(3 + times_reached(mark) as usize) {
            return;
        }
        self.ambushes.update(|left| left - 1);
        let victim = if one_in(3) { self.any_node() } else { Machine::current() };
        if self.cluster.servers().contains(&victim) {
            tracing::info!(mark, victim = victim.name(), "ambush");
            if one_in(4) { victim.pause() } else { crash(victim) }
        }
    }

    pub async fn pause_node(&self) {
        self.pause(self.any_node()).await;
    }

    pub(super) async fn pause(&self, machine: Machine) {
        tracing::info!(machine = machine.name(), "freezes");
        machine.pause();
        self.last().await;
        machine.resume();
    }

    pub async fn leave(&self) {
        self.cluster.ask_to_leave(below(self.cluster.scenario.nodes));
        self.last().await;
        self.restart_nodes().await;
    }

    pub async fn skew_clock(&self) {
        self.any_node().skew_wall_clock(millis(0..86_400_000));
        self.last().await;
    }

    /// A second process runs with a node's ID.
    pub async fn start_twin(&self) {
        let twin = self.cluster.start_twin(below(self.cluster.scenario.nodes));
        sleep(self.cluster.scenario.silence * 2 + self.a_while()).await;
        twin.kill();
        self.last().await;
    }
}
