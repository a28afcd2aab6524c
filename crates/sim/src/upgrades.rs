//! A rolling upgrade to the made-up next release, as an operator handles it.

use std::rc::Rc;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_membership::finalize;
use baton_simhost::Machine;

use crate::cluster::{Cluster, POLL};

impl Cluster {
    /// The machines of storage, the nodes and the proxies.
    pub(crate) fn programs(&self) -> Vec<Machine> {
        self.servers().into_iter().chain(self.proxy_machines()).collect()
    }

    /// Kills the machine's process, and starts the next release there, or this one.
    pub fn replace_program(self: &Rc<Self>, machine: Machine, is_next: bool) {
        tracing::info!(machine = machine.name(), is_next, "gets another release");
        let was_running = machine.is_running();
        machine.kill();
        machine.set_releases_ahead(is_next.into());
        if !was_running {
            // Whoever has stopped it will start it.
        } else if let Some(node) = self.machines().iter().position(|it| *it == machine) {
            self.start_node(node);
        } else if self.storage_machines().contains(&machine) {
            self.start_mirror(machine);
        } else {
            self.start_proxies();
        }
    }

    /// Repeats `baton finalize` until it succeeds.
    pub async fn finalize(&self) {
        while !matches!(
            timeout(Duration::from_secs(3), finalize(&self.observer())).await,
            Ok(Ok(_))
        ) {
            sleep(POLL * 10).await;
        }
    }

    /// Gives the next release to every machine that lacks it, and finalizes.
    pub(crate) async fn finish_upgrade(self: &Rc<Self>) {
        while let Some(old) = self.programs().into_iter().find(|it| it.releases_ahead() == 0) {
            self.replace_program(old, true);
            sleep(POLL * 10).await;
        }
        self.finalize().await;
    }
}
