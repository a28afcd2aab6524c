//! Going on without a mirror that may hold the only copy of some writes.
//!
//! Two restarted mirrors cannot tell a power loss from one of their disks having been rolled back,
//! so they wait for the third. If the operator gives that one up, they begin an *epoch*, which says
//! how far the two had got. A folder that turns up later, and had got further, belongs to another
//! history. It stays out, because merging the two by block version would corrupt both.
//!
//! There is no I/O here.

use baton_host::{planted, random_u64};
use baton_model::{LifeId, View};
use serde::{Deserialize, Serialize};

use crate::agreement::Extents;
use crate::history::Witness;
use crate::hold::{Positions, Wanted};
use crate::holdings::Holdings;
use crate::protocol::Report;
use crate::seats::{Incarnation, Seat};

/// More than one mirror's clock can be ahead of another's.
pub const CLOCK_LEAD: u64 = 1 << 40;
/// More than the times that a seat can have been claimed without another mirror hearing of it.
const INCARNATION_LEAD: u64 = 1 << 48;

/// What the operator is told when [`Epoch::has_hole`].
pub const HOLE: &str = "the other two mirrors were still copying, or had full disks, and can't prove \
    that they hold a consistent state: bring back the third or restore a backup, or, if neither of \
    their disks was rolled back, run `baton abandon --trust-folders`";

/// What the operator is told when [`Epoch::may_trail_block_servers`].
pub const UNMET: &str = "a block server has not reached both other mirrors, and may hold changes that \
    they lack: start all block servers, or, if neither mirror's disk was rolled back, run \
    `baton abandon --trust-folders`";

/// How far some folders had got together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The newest decree that they had accepted.
    pub decree: u64,
    /// The parts of the logs that they did not have.
    pub missing: Wanted,
}

impl Reach {
    pub fn of(reports: &[&Report]) -> Self {
        let (view, holdings) = combine(reports);
        let (ends, mut from) = (holdings.ends(), holdings.short_logs(view));
        from.extend(view.lives().map(|life| (life, ends.get(&life).copied().unwrap_or_default())));
        Self {
            decree: reports.iter().map(|report| report.accepted).max().unwrap_or_default(),
            missing: Wanted { from, last_life: view.last_life },
        }
    }

    /// Whether a folder with this decree and these logs may hold acknowledged writes that those
    /// folders lacked. No mirror knows if its last appends were acknowledged, so they count too.
    pub fn is_passed_by(&self, decree: u64, ends: &Positions) -> bool {
        (decree > self.decree || !self.lacking(ends).is_empty())
            && !planted!("mirrors-rejoin-from-a-fork")
    }

    /// The parts of logs with these `ends` that those folders lacked.
    pub fn lacking(&self, ends: &Positions) -> Extents {
        let part = |(&life, &end)| Some((life, self.missing.start_of(life)?..end));
        ends.iter().filter_map(part).filter(|(_, part)| !part.is_empty()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub id: u64,
    /// The seat that was given up.
    pub without: usize,
    /// Its holder until it is rebuilt. The incarnation is above any from before the epoch, in every
    /// seat, so clients stop counting the old mirror, and what they saw earlier raises no doubt.
    pub vacancy: Seat,
    /// The folders that went on.
    pub founders: Vec<Witness>,
    pub reach: Reach,
    /// Lives up to this one may have been admitted without them, and are never admitted again.
    pub last_life: LifeId,
}

impl Epoch {
    /// The epoch in which the mirrors that gave `reports` go on without a seat.
    pub fn new(without: usize, reports: &[&Report]) -> Self {
        let reach = Reach::of(reports);
        let last_life = reach.missing.last_life;
        let holder = reports.iter().find_map(|report| report.seats.get(without));
        let address = holder.expect("a mirror waits only for a seat that it knows").address.clone();
        let holders = reports.iter().flat_map(|report| report.seats.iter());
        let highest = holders.map(|seat| seat.incarnation).max().unwrap_or_default();
        let incarnation = Incarnation(highest.0 + INCARNATION_LEAD).successor(random_u64() as u32);
        Self {
            id: random_u64(),
            without,
            vacancy: Seat { incarnation, address },
            founders: reports.iter().map(|report| report.witness).collect(),
            reach,
            last_life: last_life.skip_ahead(random_u64()).unwrap_or(last_life),
        }
    }

    /// Whether a change may be missing from both the blocks and the logs of the mirrors that gave
    /// `reports`, had one of their disks been rolled back. No cut could mend that.
    pub fn has_hole(reports: &[&Report]) -> bool {
        let (view, holdings) = combine(reports);
        let epochs = Vec::from_iter(reports.iter().flat_map(|report| report.epochs.clone()));
        holdings.has_hole(view, &epochs) && !planted!("epochs-ignore-holes")
    }

    /// Whether a block may be ahead of those mirrors' logs, which no cut could mend either. One of them
    /// gave its permit, and is doubted at the server's greeting if it has lost what it held then.
    pub fn may_trail_block_servers(reports: &[&Report]) -> bool {
        reports.iter().any(|report| !report.has_met_block_servers)
            && !planted!("epochs-ask-no-block-server")
    }

    /// Whether `life` is one that the founders had not admitted, and never will.
    pub fn skips(&self, life: LifeId) -> bool {
        self.reach.missing.last_life < life
            && life <= self.last_life
            && !planted!("skipped-lives-count-as-lost")
    }

    /// The same for any two lists of the same epochs. Mirrors copy from each other only then.
    pub fn digest(epochs: &[Self]) -> u64 {
        epochs.iter().fold(0, |digest, epoch| digest ^ epoch.id)
    }
}

/// The newest view among the `reports`, and what their folders hold together.
fn combine<'a>(reports: &[&'a Report]) -> (&'a View, Holdings) {
    let newest = reports.iter().max_by_key(|report| report.decree.number);
    let view = &newest.expect("some mirror goes on").decree.view;
    (view, Holdings::together(reports.iter().map(|report| &report.holdings)))
}
