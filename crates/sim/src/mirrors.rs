//! The cluster's storage servers, as an operator handles them: one, or three mirrors.

use std::rc::Rc;

use baton_host::sleep;
use baton_simhost::Machine;
use baton_storage::{AbandonError, MirrorState};

use crate::cluster::{Cluster, POLL};
use crate::process;

const PORT: u16 = 7000;

pub(crate) fn address_of(mirror: Machine) -> String {
    mirror.address(PORT).to_string()
}

pub(crate) fn new_machine() -> Machine {
    let earlier = Machine::all().filter(|machine| machine.name().starts_with("store")).count();
    Machine::new(&format!("store{}", earlier + 1))
}

impl Cluster {
    /// The machines that are meant to run storage now.
    pub fn mirrors(&self) -> Vec<Machine> {
        self.mirrors.borrow().clone()
    }

    pub fn is_mirrored(&self) -> bool {
        self.mirrors.borrow().len() > 1
    }

    pub(crate) fn storage_addresses(&self) -> Vec<String> {
        self.mirrors().into_iter().map(address_of).collect()
    }

    /// Starts every storage server that is not running.
    pub fn start_storage(self: &Rc<Self>) {
        self.storage_machines().into_iter().for_each(|mirror| self.start_mirror(mirror));
    }

    /// It may also be a block server.
    pub fn start_mirror(self: &Rc<Self>, mirror: Machine) {
        if !mirror.is_running() && self.storage_machines().contains(&mirror) {
            self.block_machine(mirror).inspect(|server| server.is_admitted.set(false));
            mirror.start(self.scenario.workers + 1, process::storage(self.clone(), mirror));
        }
    }

    /// Gives a mirror's place to a new machine, which is not started yet.
    pub fn reseat(&self, old: Machine) -> Machine {
        if self.block_machine(old).is_some() {
            return self.add_block_server(Some(old));
        }
        let (new, mut mirrors) = (new_machine(), self.mirrors.borrow_mut());
        *mirrors.iter_mut().find(|mirror| **mirror == old).expect("it is a mirror") = new;
        new
    }

    /// Grows a lone server to three mirrors.
    pub fn add_mirrors(self: &Rc<Self>) {
        self.mirrors.borrow_mut().extend([new_machine(), new_machine()]);
        self.storage.kill();
        self.start_storage();
    }

    /// Waits until any one disk could be lost: each mirror is in sync, and has no damaged block.
    pub async fn mirrors_whole(&self) {
        loop {
            let states = self.observer().mirrors().await;
            let in_sync = states.iter().filter(|mirror| mirror.state == MirrorState::InSync);
            let in_sync: Vec<_> = in_sync.map(|mirror| &mirror.address).collect();
            if self.storage_addresses().iter().all(|address| in_sync.contains(&address))
                && self.are_block_servers_whole().await
                && (!self.may_be_rotten.get() || self.has_no_damage().await)
            {
                return self.may_be_rotten.set(false);
            }
            sleep(POLL * 10).await;
        }
    }

    async fn has_no_damage(&self) -> bool {
        let found = self.observer().verify().await;
        found.is_ok_and(|found| found.problems.is_empty() && found.unreachable.is_empty())
    }

    pub async fn state_of(&self, mirror: Machine) -> Option<MirrorState> {
        let (mirrors, address) = (self.observer().mirrors().await, address_of(mirror));
        mirrors.into_iter().find(|it| it.address == address).map(|it| it.state)
    }

    /// Like `baton abandon`, repeated until the other two are waiting for `mirror`. False if they
    /// refuse, because they cannot prove a consistent state, or one has found the other to be older.
    pub async fn abandon(&self, mirror: Machine) -> bool {
        let is_found_out = async || {
            let (mut mirrors, address) = (self.observer().mirrors().await, address_of(mirror));
            mirrors.retain(|other| other.address != address);
            mirrors.iter().any(|other| matches!(other.state, MirrorState::Rebuilding { .. }))
        };
        loop {
            match self.observer().abandon(&address_of(mirror), false).await {
                Ok(()) => return true,
                Err(AbandonError::Hole) => return false,
                Err(AbandonError::TooFew(_)) if is_found_out().await => return false,
                Err(_) => sleep(POLL * 10).await,
            }
        }
    }

    pub fn fill_disk(&self, mirror: Machine) {
        self.disk_has_been_full.set(true);
        mirror.disk().set_full(true);
    }

    pub fn fail_syncs(&self, mirror: Machine) {
        self.disk_has_failed.set(true);
        mirror.disk().set_syncs_fail(true);
    }

    pub fn mend_disks(&self) {
        for mirror in self.storage_machines() {
            mirror.disk().set_full(false);
            mirror.disk().set_syncs_fail(false);
        }
    }
}
