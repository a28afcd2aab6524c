//! Copies of the database, started beside the original with the same secret, as for a test.
//!
//! A copy may serve or refuse to. The checkers see only the original, which must not notice.

use std::future::pending;
use std::net::SocketAddr;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use baton_backup::{Backup, Sizes, Store};
use baton_host::sleep;
use baton_simhost::Machine;
use baton_storage::Storage;
use object_store::memory::InMemory;

use crate::cluster::{Cluster, POLL};
use crate::mirrors::address_of;
use crate::process;

pub(crate) const SIZES: Sizes =
    Sizes { part_blocks: 64, run_bytes: 1 << 20, run_pieces: 3, frame_bytes: 8 << 10 };

pub(crate) fn new_store() -> Store {
    Store::new("memory".into(), Arc::new(InMemory::new()))
}

/// The running storage servers of one copy.
pub struct Replica {
    cluster: Rc<Cluster>,
    servers: Vec<Machine>,
}

impl Cluster {
    /// A new machine, whose processes the checkers ignore.
    pub fn machine_for_a_copy(&self) -> Machine {
        let machine = Machine::new(&format!("copy{}", Machine::all().count()));
        self.copies.borrow_mut().push(machine);
        machine
    }

    /// Starts snapshots of all folders, taken at one instant, at new addresses.
    pub fn start_snapshot(self: &Rc<Self>) -> Replica {
        let clone = |mirror: Machine| {
            let machine = self.machine_for_a_copy();
            machine.disk().restore(mirror.disk().image());
            machine
        };
        Replica::start(self, self.mirrors().into_iter().map(clone).collect())
    }

    /// Takes a backup, and starts a server on what it restores to. `None` if the backup fails.
    pub async fn start_restored_backup(self: &Rc<Self>) -> Option<Replica> {
        let store = new_store();
        baton_backup::take(&self.observer(), &store, SIZES, &|_, _| ()).await.ok()?;
        let backup = Backup::open(store).await.expect("a finished backup can be opened");
        Some(self.start_restored(backup).await?.expect("a finished backup can be restored"))
    }

    /// `None` if the copies are stopped meanwhile.
    pub(crate) async fn start_restored(
        self: &Rc<Self>,
        backup: Backup,
    ) -> Option<Result<Replica, baton_backup::Error>> {
        let machine = self.machine_for_a_copy();
        machine.start(1, pending());
        let restore = async move { backup.restore(Path::new("/data"), &|_, _| ()).await };
        let restored = machine.call(restore).await?;
        machine.kill();
        Some(restored.map(|_| Replica::start(self, vec![machine])))
    }

    pub(crate) fn stop_copies(&self) {
        self.copies.borrow().iter().for_each(|machine| machine.kill());
    }
}

impl Replica {
    fn start(cluster: &Rc<Cluster>, servers: Vec<Machine>) -> Self {
        let replica = Self { cluster: cluster.clone(), servers };
        for &machine in &replica.servers {
            let config = process::storage_config(cluster, machine, replica.addresses());
            machine.start(2, async { drop(process::run_storage(config).await) });
        }
        replica
    }

    fn addresses(&self) -> Vec<String> {
        self.servers.iter().copied().map(address_of).collect()
    }

    /// An operator's connection to the copy.
    pub async fn connect(&self) -> Storage {
        loop {
            match Storage::connect(&self.addresses().join(","), &process::secret()).await {
                Ok(storage) => return storage,
                Err(_) => sleep(POLL).await,
            }
        }
    }

    /// Starts a node of the copy on a new machine, and returns where it serves SQL.
    pub fn start_node(&self, node: usize) -> SocketAddr {
        let machine = self.cluster.machine_for_a_copy();
        self.start_node_on(machine, node);
        machine.address(process::SQL_PORT_OF_COPIES)
    }

    /// Ends a node of the original, and starts one of the copy with its ID and its peer address.
    pub fn take_over_machine(&self, node: usize) {
        let machine = self.cluster.machine(node);
        machine.kill();
        self.cluster.nodes[node].current.take();
        self.cluster.copies.borrow_mut().push(machine);
        self.start_node_on(machine, node);
    }

    fn start_node_on(&self, machine: Machine, node: usize) {
        let main = process::node_of_copy(self.cluster.clone(), machine, node, self.addresses());
        machine.start(self.cluster.scenario.workers, main);
    }
}
