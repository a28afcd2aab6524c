//! Every interval of the protocol, as a multiple of the one that an operator sets.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// A process that has not been heard for this long is suspected.
    pub silence: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { silence: Duration::from_millis(250) }
    }
}

impl Timing {
    /// Between heartbeats.
    pub(crate) fn beat(self) -> Duration {
        self.silence / 6
    }

    /// A gap this long between a process's own turns means that it was paused or starved. The rest
    /// of the gap is not held against anyone.
    pub(crate) fn own_pause(self) -> Duration {
        self.silence / 3
    }

    /// A watcher that has heard nothing for this long has missed a beat, and alerts the cluster.
    pub(crate) fn doubt(self) -> Duration {
        self.beat() * 2
    }

    /// How long a cluster stays alert after its last message or trouble. It is longer than a
    /// silence, so that no opinion from a time of trouble is still believed once it rests.
    pub(crate) fn alert(self) -> Duration {
        self.silence * 2
    }

    /// A gap this long in what a process hears interrupts steady contact.
    pub(crate) fn hiccup(self) -> Duration {
        self.silence / 2
    }

    /// How long one member must complain of another, both heard steadily, before it counts as a cut.
    pub(crate) fn cut(self) -> Duration {
        self.silence / 3
    }

    /// How long a member goes without half of the nodes, or without storage that others have,
    /// before it ends its life.
    pub(crate) fn give_up(self) -> Duration {
        self.silence * 2
    }

    /// How long a member goes without storage, and without most of the nodes too, before it ends its
    /// life. The others have evicted it by then, if they can.
    pub(crate) fn cut_off(self) -> Duration {
        self.silence + self.beat()
    }

    /// How long a newcomer has to itself before it is handed its first buckets.
    pub(crate) fn start_up(self) -> Duration {
        self.silence
    }

    /// The least time between two views that only hand buckets over.
    pub(crate) fn handover(self) -> Duration {
        self.beat() / 2
    }

    /// How long each process leaves to the one before it to offer the next view.
    pub(crate) fn turn(self) -> Duration {
        self.silence / 30
    }

    /// How long a connection between members may take to open, or stay mute. Connections are served
    /// by the workers, which load does delay, so this is generous.
    pub(crate) fn mute_link(self) -> Duration {
        self.silence * 10
    }

    /// How long a worker or a log stands still before the others are told.
    pub(crate) fn symptom(self) -> Duration {
        self.silence / 2
    }

    /// How long a worker may be blocked.
    pub(crate) fn blocked(self) -> Duration {
        self.silence * 2
    }

    /// How long a worker may compute, or wait for a core, within one task. It is longer than a
    /// statement may take over one row, and shorter than [`Self::mute_link`], so that the worker's
    /// own node knows before any neighbour complains.
    pub(crate) fn spinning(self) -> Duration {
        self.silence * 8
    }

    /// How long requests to storage may go unanswered. By default it outlasts two retransmissions.
    pub(crate) fn blocked_log(self) -> Duration {
        self.silence * 11 / 4
    }

    /// How long after an outage of storage a connection may take to notice and to open again.
    pub(crate) fn storage_reconnection(self) -> Duration {
        Duration::from_secs(3).max(self.silence)
    }

    /// A wake-up that is this late was not just waiting for another thread's time slice to end.
    pub(crate) fn late(self) -> Duration {
        self.silence / 25
    }

    /// The span of the running averages.
    pub(crate) fn memory(self) -> Duration {
        self.silence * 8
    }

    /// How long a process must be free of symptoms, after this many lives in a row ended in sickness.
    pub(crate) fn probation(self, relapses: u32) -> Duration {
        self.silence * (2 << relapses.clamp(1, 7))
    }

    /// A life this long clears a process's record of sickness.
    pub(crate) fn cured(self) -> Duration {
        self.silence * 240
    }

    /// The wait before asking to join, after this many short lives in a row.
    pub(crate) fn back_off(self, short_lives: u32) -> Duration {
        match short_lives {
            0 | 1 => Duration::ZERO,
            more => (self.beat() * (1 << more.min(10))).min(Duration::from_secs(2)),
        }
    }

    /// A life that ends sooner than this is short.
    pub(crate) fn settled(self) -> Duration {
        self.mute_link() * 2
    }
}
