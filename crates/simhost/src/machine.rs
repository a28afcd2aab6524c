//! A machine: an address, a disk, and at most one process at a time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::disk::{DiskControl, DiskState};
use crate::net::Link;
use crate::scheduler::ProcessId;
use crate::world::{self, World};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine(pub(crate) usize);

/// How one thread can stop while the rest of its process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stuck {
    /// It waits in the kernel, as for a page from a bad disk.
    Blocked,
    /// It computes without end.
    Spinning,
}

pub struct MachineState {
    pub name: String,
    pub powered: bool,
    pub process: Option<ProcessId>,
    pub disk: DiskState,
    pub clock_lead: Duration,
    pub releases_ahead: i32,
}

impl Machine {
    /// Adds a machine with an empty disk and no process. `resolve` knows it by `name`, which
    /// several machines may share.
    pub fn new(name: &str) -> Self {
        world::with(|world| {
            world.machines.push(MachineState {
                name: name.to_owned(),
                powered: true,
                process: None,
                disk: DiskState::default(),
                clock_lead: Duration::ZERO,
                releases_ahead: world.machines.first().map_or(0, |test| test.releases_ahead),
            });
            world.network.add_machine();
            Self(world.machines.len() - 1)
        })
    }

    /// The machine of the task that is running.
    pub fn current() -> Self {
        world::with(|world| world.machine())
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..world::with(|world| world.machines.len())).map(Self)
    }

    pub fn name(self) -> String {
        world::with(|world| world.machines[self.0].name.clone())
    }

    /// Names resolve to the machines that have them, so this is a change in DNS.
    pub fn rename(self, name: &str) {
        world::with(|world| world.machines[self.0].name = name.into());
    }

    pub fn address(self, port: u16) -> SocketAddr {
        (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.0 as u32), port).into()
    }

    /// Powers the machine on and starts a process, which exits when `main` ends.
    pub fn start(self, workers: usize, main: impl Future<Output = ()> + 'static) {
        assert!(!self.is_running(), "{} already runs a process", self.name());
        world::with(|world| {
            let process = world.scheduler.add_process(self, workers);
            let state = &mut world.machines[self.0];
            (state.process, state.powered) = (Some(process), true);
            world.retry_blocked_traffic();
            let main = async move {
                main.await;
                world::with(|world| world.exit());
            };
            world.scheduler.spawn(world.scheduler.process(process).workers[0], Box::pin(main));
        });
    }

    /// Runs `future` on the process's first worker. `None` if the process dies first.
    pub fn call<T: 'static, F: Future<Output = T> + 'static>(
        self,
        future: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, result) = oneshot::channel();
        let task = Box::pin(async move { drop(sender.send(future.await)) });
        if let Some(process) = world::with(|world| world.machines[self.0].process) {
            world::with(|world| {
                world.scheduler.spawn(world.scheduler.process(process).workers[0], task);
            });
        }
        async { result.await.ok() }
    }

    pub fn is_running(self) -> bool {
        world::with(|world| world.machines[self.0].process.is_some())
    }

    /// Like `kill -9`: the sockets close, and unsynced writes stay in the page cache.
    pub fn kill(self) {
        world::with(|world| world.kill(self));
    }

    /// The machine falls silent, and its disk loses or tears unsynced writes.
    pub fn cut_power(self) {
        world::with(|world| world.cut_power(self));
    }

    /// Like `SIGSTOP`: the kernel still accepts connections and data.
    pub fn pause(self) {
        self.set_paused(true);
    }

    pub fn resume(self) {
        self.set_paused(false);
    }

    pub fn is_paused(self) -> bool {
        world::with(|world| {
            world.machines[self.0].process.is_some_and(|id| world.scheduler.is_paused(id))
        })
    }

    fn set_paused(self, paused: bool) {
        world::with(|world| {
            if let Some(process) = world.machines[self.0].process {
                world.scheduler.set_paused(process, paused);
            }
        });
    }

    /// Stops one worker of the process, or with `None` lets it go on.
    pub fn set_stuck(self, worker: usize, stuck: Option<Stuck>) {
        world::with(|world| {
            if let Some(process) = world.machines[self.0].process {
                let thread = world.scheduler.process(process).workers[worker];
                world.scheduler.set_stuck(thread, stuck);
            }
        });
    }

    /// Lets the process run for only `running` in every `period`, as a quota on the processor
    /// does, until the future is dropped.
    pub async fn throttle(self, running: Duration, period: Duration) -> ! {
        struct Resume(Machine);
        impl Drop for Resume {
            fn drop(&mut self) {
                self.0.resume();
            }
        }
        let _resume = Resume(self);
        loop {
            self.pause();
            baton_host::sleep(period - running).await;
            self.resume();
            baton_host::sleep(running).await;
        }
    }

    /// Probes each of its open connections, and repeats its calls, so that those which the other end has lost are reset.
    pub fn send_keepalives(self) {
        world::with(|world| world.send_keepalives(self));
    }

    /// Has it send at most so many writes and datagrams a second. The rest queue, as on a virtual machine.
    pub fn cap_packets(self, per_second: Option<u32>) {
        world::with(|world| world.network.cap_packets(self, per_second));
    }

    /// What this machine sends to `other`.
    pub fn link_to(self, other: Self) -> Link {
        Link { from: self, to: other }
    }

    pub fn disk(self) -> DiskControl {
        DiskControl(self)
    }

    /// Has its processes play another release. A new machine plays the same one as the test's own.
    pub fn set_releases_ahead(self, count: i32) {
        world::with(|world| world.machines[self.0].releases_ahead = count);
    }

    pub fn releases_ahead(self) -> i32 {
        world::with(|world| world.machines[self.0].releases_ahead)
    }

    /// Sets the wall clock this far ahead of the true time.
    pub fn skew_wall_clock(self, lead: Duration) {
        world::with(|world| world.machines[self.0].clock_lead = lead);
    }
}

impl World {
    /// The machine that has `ip`, as seen from the current one.
    pub fn machine_at(&self, ip: IpAddr) -> Option<Machine> {
        if ip.is_loopback() || ip.is_unspecified() {
            return Some(self.machine());
        }
        let IpAddr::V4(ip) = ip else { return None };
        let index = ip.to_bits().checked_sub(FIRST_ADDRESS.to_bits())? as usize;
        (index < self.machines.len()).then_some(Machine(index))
    }

    fn exit(&mut self) {
        if !self.is_ghost() {
            self.kill(self.machine());
        }
    }

    fn kill(&mut self, machine: Machine) {
        if let Some(process) = self.machines[machine.0].process.take() {
            self.scheduler.end_process(process);
            self.close_sockets(machine);
        }
    }

    pub fn cut_power(&mut self, machine: Machine) {
        self.machines[machine.0].powered = false;
        self.kill(machine);
        self.machines[machine.0].disk.lose_power(self.config.sector, &mut self.rng);
    }
}
