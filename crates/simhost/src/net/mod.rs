//! The network: one link each way between any two machines, and the faults that it can have.

mod ports;
mod tcp;
mod udp;

use std::time::Duration;

use baton_host::Instant;

use crate::config::Delay;
use crate::machine::Machine;
use crate::timeline::Event;
use crate::world::{self, World};
use ports::Ports;

pub use tcp::{EndId, connect, listen};
pub use udp::{Datagram, bind_udp};

/// How long TCP takes to notice that a cut has healed.
const RETRANSMISSION: Delay = Delay::micros(0, 20_000);

/// The least that TCP waits before it sends a lost packet again.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Network {
    links: Vec<Vec<LinkState>>,
    /// One for each machine.
    uplinks: Vec<Uplink>,
    ends: Vec<tcp::End>,
    listeners: Ports<EndId>,
    udp_sockets: Ports<Datagram>,
    held_datagrams: Vec<Datagram>,
}

/// The one queue in which all of a machine's packets wait.
#[derive(Clone, Copy, Default)]
struct Uplink {
    /// The time from one packet to the next.
    gap: Duration,
    free_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct LinkState {
    flow: Flow,
    delay: Option<Delay>,
    /// One datagram in this many is lost. Zero for none.
    loss_one_in: u32,
    /// One write in this many arrives only when TCP has sent it again. Zero for none.
    resent_one_in: u32,
    /// A connection is held from its first write of this many bytes.
    held_from: Option<usize>,
    /// Its small packets still get through: acknowledgements, and a reset.
    passes_small: bool,
    /// Or from its first write that passes this test.
    held_if: Option<fn(&[u8]) -> bool>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Flow {
    #[default]
    Open,
    Cut,
    Held,
}

impl Network {
    pub fn add_machine(&mut self) {
        let machines = self.links.len() + 1;
        self.uplinks.push(Uplink::default());
        self.links.push(Vec::new());
        self.links.iter_mut().for_each(|row| row.resize(machines, LinkState::default()));
    }

    pub fn cap_packets(&mut self, machine: Machine, per_second: Option<u32>) {
        let gap = per_second.map(|count| Duration::from_secs(1) / count);
        self.uplinks[machine.0].gap = gap.unwrap_or_default();
    }

    fn link(&mut self, link: Link) -> &mut LinkState {
        &mut self.links[link.from.0][link.to.0]
    }
}

/// One direction between two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub from: Machine,
    pub to: Machine,
}

impl Link {
    pub fn reverse(self) -> Self {
        Self { from: self.to, to: self.from }
    }

    /// Loses every packet. Datagrams are gone, and TCP delivers its bytes once the link heals.
    pub fn cut(self) {
        self.change(|state| state.flow = Flow::Cut);
    }

    pub fn cut_both_ways(self) {
        self.cut();
        self.reverse().cut();
    }

    /// Keeps every packet, datagrams too, until the link heals.
    pub fn hold(self) {
        self.change(|state| state.flow = Flow::Held);
    }

    /// Holds each connection that makes a write of at least `bytes`, and lets the others be.
    pub fn hold_large_writes(self, bytes: usize) {
        self.change(|state| state.held_from = Some(bytes));
    }

    /// The same, as on a path whose MTU is too small. The writer's kernel knows that it is stuck.
    pub fn drop_large_packets(self, bytes: usize) {
        self.change(|state| (state.held_from, state.passes_small) = (Some(bytes), true));
    }

    /// The same for each connection that writes bytes which pass `test`.
    pub fn hold_writes_that(self, test: fn(&[u8]) -> bool) {
        self.change(|state| state.held_if = Some(test));
    }

    /// The connections that are singled out by now lose their way back too, and no more are.
    pub fn kill_held_connections(self) {
        [self, self.reverse()].iter().for_each(|it| it.hold_writes_that(|_| false));
        world::with(|world| world.single_out_ways_back(self));
    }

    pub fn set_delay(self, delay: Delay) {
        self.change(|state| state.delay = Some(delay));
    }

    pub fn lose_datagrams(self, one_in: u32) {
        self.change(|state| state.loss_one_in = one_in);
    }

    /// Loses one packet in `one_in`, of connections too.
    pub fn lose_packets(self, one_in: u32) {
        self.change(|state| (state.loss_one_in, state.resent_one_in) = (one_in, one_in));
    }

    /// Ends a cut, a hold, a delay and a loss.
    pub fn heal(self) {
        self.change(|state| *state = LinkState::default());
        world::with(World::retry_blocked_traffic);
    }

    /// Resets every connection between the two machines, losing the bytes on their way.
    pub fn reset_connections(self) {
        world::with(|world| world.reset_connections(self, 1));
    }

    /// Like [`Self::reset_connections`], for a random half of them.
    pub fn reset_some_connections(self) {
        world::with(|world| world.reset_connections(self, 2));
    }

    /// The same, for those whose bytes it is keeping from arriving.
    pub fn reset_held_connections(self) {
        world::with(|world| world.reset_held_connections(self));
    }

    fn change(self, change: impl FnOnce(&mut LinkState)) {
        world::with(|world| change(world.network.link(self)));
    }
}

/// Heals every link.
pub fn heal_network() {
    world::with(|world| {
        world.network.links.iter_mut().for_each(|row| row.fill(LinkState::default()));
        world.network.uplinks.iter_mut().for_each(|uplink| uplink.gap = Duration::ZERO);
        world.retry_blocked_traffic();
    });
}

impl World {
    fn carries(&mut self, link: Link) -> bool {
        self.network.link(link).flow == Flow::Open && self.machines[link.to.0].powered
    }

    fn transit_time(&mut self, link: Link) -> Duration {
        let uplink = &mut self.network.uplinks[link.from.0];
        let leaves = uplink.free_at.max(self.now);
        uplink.free_at = leaves + uplink.gap;
        let delay = self.network.link(link).delay.unwrap_or(self.config.network_delay);
        (leaves - self.now) + delay.draw(&mut self.rng)
    }

    pub fn retry_blocked_traffic(&mut self) {
        for end in self.take_blocked_ends() {
            let delay = RETRANSMISSION.draw(&mut self.rng);
            self.after(delay, Event::Segments(end));
        }
        for datagram in std::mem::take(&mut self.network.held_datagrams) {
            self.after(Duration::ZERO, Event::Datagram(datagram));
        }
    }

    /// What the kernel does when a process ends.
    pub fn close_sockets(&mut self, machine: Machine) {
        self.network.listeners.unbind_all(machine);
        self.network.udp_sockets.unbind_all(machine);
        self.close_ends(machine);
    }
}
