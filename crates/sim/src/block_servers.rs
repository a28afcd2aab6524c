//! The cluster's block servers, as an operator handles them.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use baton_model::BlockId;
use baton_simhost::Machine;
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{BlockServer, BlockServerConfig, ServerError};

use crate::cluster::Cluster;
use crate::mirrors::address_of;
use crate::process::secret;

pub(crate) struct BlockMachine {
    pub machine: Machine,
    pub zone: usize,
    /// Its `--replaces`.
    pub replaces: Option<Machine>,
    /// Whether the root has admitted its present run.
    pub is_admitted: Cell<bool>,
}

impl Cluster {
    /// The machines that are meant to run block servers now.
    pub fn block_servers(&self) -> Vec<Machine> {
        self.block_servers.borrow().iter().map(|it| it.machine).collect()
    }

    /// The machines of the root and of the block servers.
    pub fn storage_machines(&self) -> Vec<Machine> {
        [self.mirrors(), self.block_servers()].concat()
    }

    /// Those of which any one may lose its disk.
    pub(crate) fn redundant_machines(&self) -> Vec<Machine> {
        let mirrors = self.mirrors().into_iter().filter(|_| self.is_mirrored());
        let spare = self.block_servers().into_iter().filter(|_| self.scenario.has_three_copies());
        mirrors.chain(spare).collect()
    }

    pub(crate) fn block_machine(&self, machine: Machine) -> Option<Rc<BlockMachine>> {
        self.block_servers.borrow().iter().find(|it| it.machine == machine).cloned()
    }

    /// The block servers that share a zone with `server`, and itself.
    pub fn zone_of(&self, server: Machine) -> Vec<Machine> {
        let zone = |machine| self.block_machine(machine).map(|it| it.zone);
        self.block_servers().into_iter().filter(|&other| zone(other) == zone(server)).collect()
    }

    /// The block servers that hold a block, or none if the root does.
    pub fn team_of(&self, block: BlockId) -> Vec<Machine> {
        let map = self.observer().map().expect("the database is spread");
        let seats = map.slice_of(block).and_then(|it| map.team(it)).map_or(&[][..], |it| &it.seats);
        let has_seat =
            |&it: &Machine| seats.iter().any(|&id| map.server(id).address == address_of(it));
        self.block_servers().into_iter().filter(has_seat).collect()
    }

    /// Adds a machine, which is not started yet. If it `replaces` another, it takes that one's zone.
    pub fn add_block_server(&self, replaces: Option<Machine>) -> Machine {
        let earlier = Machine::all().filter(|machine| machine.name().starts_with("blocks")).count();
        let has_zones = self.scenario.spreading.is_some_and(|it| it.has_zones);
        let zone = replaces.and_then(|old| self.block_machine(old)).map(|old| old.zone);
        let zone = zone.unwrap_or(if has_zones { earlier % 3 } else { earlier });
        let machine = Machine::new(&format!("blocks{}", earlier + 1));
        let mut all = self.block_servers.borrow_mut();
        all.retain(|it| Some(it.machine) != replaces);
        all.push(Rc::new(BlockMachine { machine, zone, replaces, is_admitted: false.into() }));
        machine
    }

    pub(crate) fn first_map(&self) -> Option<Arc<Map>> {
        let it = self.scenario.spreading?;
        Some(Arc::new(Map::new(it.copies, it.servers, ExtentSize(it.extent_blocks))))
    }

    pub(crate) async fn run_block_server(&self, server: &BlockMachine) -> ServerError {
        let root = self.storage_addresses().join(",");
        // One that has been drained needs no replacement, and naming it is an error.
        let is_in_map =
            |old: &String| self.observer().map().is_some_and(|map| map.at_address(old).is_some());
        let mut config = BlockServerConfig {
            zone: format!("zone{}", server.zone),
            replaces: server.replaces.map(address_of).filter(is_in_map),
            ..BlockServerConfig::tiny("/data", address_of(server.machine), root, secret())
        };
        if self.scenario.fills_disks {
            config.ballast_bytes = 16 << 20;
        }
        let error = match BlockServer::start(config).await {
            Ok(running) => {
                server.is_admitted.set(true);
                running.run().await
            }
            Err(error) => error,
        };
        tracing::info!(%error, "a block server stops");
        error
    }

    /// The root takes seconds to miss a server, so its word counts only once each machine's present folder is
    /// in the map.
    pub(crate) async fn are_block_servers_whole(&self) -> bool {
        let is_up = |it: &Rc<BlockMachine>| it.machine.is_running() && it.is_admitted.get();
        if self.scenario.spreading.is_none() {
            return true;
        } else if !self.block_servers.borrow().iter().all(is_up) {
            return false;
        }
        self.view().await;
        self.observer().spread().await.is_some_and(|spread| spread.is_whole())
    }
}
