//! The operator's last resort: going on from one mirror's folder, when the other two are lost.
//!
//! A write that only the other two had is gone, so the result gets a new identity. Nodes that are
//! still running refuse it, and so would the old mirrors.

use std::sync::Arc;

use super::Place;
use crate::agreement::{Decree, Extents};
use crate::server::control::Record;

/// More than another mirror's clock can be ahead of this one's.
const CLOCK_LEAD: u64 = 1 << 40;

/// Makes `record` that of a server on its own, which holds these `logs`.
pub fn secede(record: &mut Record, logs: &Extents) {
    tracing::warn!("going on without the other mirrors: restart the nodes, and run `baton check`");
    let Place { claimed, .. } = record.place;
    let database = Some(baton_host::random_u64());
    record.place = Place { database, seat: Some(0), claimed, is_whole: true, ..Place::default() };
    record.cursors = Default::default();
    record.ceiling += CLOCK_LEAD;

    let votes = &mut record.acceptor;
    let newest = votes.accepted.as_ref().map_or(&votes.decree, |(_, accepted)| accepted);
    let mut decree = Decree { number: newest.number + 1, ..(**newest).clone() };
    for (life, extent) in &mut decree.ended {
        extent.end = extent.end.min(logs.get(life).map_or(extent.start, |held| held.end));
        extent.start = extent.start.min(extent.end);
    }
    votes.learn(&Arc::new(decree));
}
