//! The ways in which a node is made sick: its heartbeats go on, and its work does not.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use baton_simhost::{Link, Stuck, random};
use futures::future::{Either, select};

use crate::cluster::Cluster;
use crate::faults::links_between;

/// Roughly, in bytes on the wire. A tick is smaller.
pub(crate) const SMALLEST_APPEND: usize = 64;
/// In bytes on the wire.
pub const SMALLEST_BLOCK: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// Any one worker stops.
    StuckWorker(Stuck),
    /// Its appends are lost on their way to storage, and its smaller messages are not.
    BlockedLog,
    /// Its blocks are lost on their way to and from other nodes, and smaller messages are not.
    WrongMtu,
    /// It runs for a twentieth of the time.
    Throttled,
    /// It loses a tenth of its packets.
    Lossy,
}

/// Undoes an ailment when dropped.
struct Cure<F: FnMut()>(F);

impl<F: FnMut()> Drop for Cure<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Ailment {
    pub const ALL: [Self; 6] = [
        Self::StuckWorker(Stuck::Blocked),
        Self::StuckWorker(Stuck::Spinning),
        Self::BlockedLog,
        Self::WrongMtu,
        Self::Throttled,
        Self::Lossy,
    ];

    /// How long a busy node may stay a member with it, given how long a silent one may.
    pub fn time_to_evict(self, silence: Duration) -> Duration {
        silence
            * match self {
                Self::StuckWorker(Stuck::Blocked) | Self::BlockedLog | Self::WrongMtu => 4,
                Self::StuckWorker(Stuck::Spinning) => 10,
                Self::Throttled => 16,
                Self::Lossy => 40,
            }
    }

    /// Afflicts the node until the future is dropped.
    async fn afflict(self, cluster: &Cluster, node: usize) -> ! {
        let machine = cluster.machine(node);
        tracing::info!(machine = machine.name(), ailment = ?self, "falls sick");
        let (links, harm): (_, fn(Link)) = match self {
            Self::StuckWorker(how) => {
                let worker = random::below(cluster.scenario.workers);
                machine.set_stuck(worker, Some(how));
                let _cure = Cure(|| machine.set_stuck(worker, None));
                pending().await
            }
            Self::Throttled => {
                let period = cluster.scenario.silence * 2 / 5;
                machine.throttle(period / 20, period).await
            }
            Self::BlockedLog => {
                let links = cluster.mirrors().into_iter().map(|to| machine.link_to(to)).collect();
                (links, |link| link.hold_large_writes(SMALLEST_APPEND))
            }
            Self::WrongMtu => {
                let links = links_between(machine, &cluster.machines());
                (links, |link| link.hold_large_writes(SMALLEST_BLOCK))
            }
            Self::Lossy => {
                (links_between(machine, &cluster.machines()), |link| link.lose_packets(10))
            }
        };
        links.iter().copied().for_each(harm);
        let _cure = Cure(|| links.iter().copied().for_each(Link::heal));
        pending().await
    }

    /// Afflicts the node for as long as `work` takes.
    pub async fn during<T>(
        self,
        cluster: &Cluster,
        node: usize,
        work: impl Future<Output = T>,
    ) -> T {
        match select(pin!(self.afflict(cluster, node)), pin!(work)).await {
            Either::Right((output, _)) => output,
        }
    }
}
