//! Copies of the database, started beside the original with the same secret, as for a test.
//!
//! A copy may serve or refuse to. The checkers see only the original, which must not notice.

use std::future::pending;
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
        let store = Store::new("memory".into(), Arc::new(InMemory::new()));
        let sizes =
            Sizes { part_blocks: 64, run_bytes: 1 << 20, run_pieces: 3, frame_bytes: 8 << 10 };
        baton_backup::take(&self.observer(), &store, sizes, &|_, _| ()).await.ok()?;
        let machine = self.machine_for_a_copy();
        machine.start(1, pending());
        let restore =
            async { Backup::open(store).await?.restore(Path::new("/data"), &|_, _| ()).await };
        machine.call(restore).await?.expect("a finished backup can be restored");
        machine.kill();
        Some(Replica::start(self, vec![machine]))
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

    /// Starts a node of the copy on a new machine.
    pub fn start_node(&self, node: usize) {
        self.start_node_on(self.cluster.machine_for_a_copy(), node);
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
