//! Finds the node on which sessions that queue for rows should meet (journal/moving-sessions.md).
//!
//! It is the one that has the most contention, so a crowd grows wherever it began. Whose locks a session has met
//! doesn't count, since sessions that share no row may still share its leaf. A node's cache does, since each
//! leaf that it lacks would be fetched with hot rows locked. A node that is full takes no more.

use baton_model::LifeId;

use super::{Crowd, Reports, oldest_that_is_close};

/// A crowd has formed on a node that has this share of all contests, and at least this many a second.
const FORMED: f32 = 0.7;
const SMALLEST_CROWD: f32 = 20.0;

impl Crowd {
    fn size(&self) -> f32 {
        self.contests + self.waiting as f32
    }
}

/// The place for the sessions of `own`, and whether a crowd has formed there.
pub(super) fn place(reports: &Reports, own: LifeId) -> Option<(LifeId, bool)> {
    let all = reports.iter().map(|it| it.1.crowd.size()).sum::<f32>();
    let usual = all / reports.len() as f32;
    let mut open = reports.iter().filter(|(life, it)| *life == own || !it.crowd.is_full);
    let draw = |crowd: Crowd| (crowd.size() + usual) * crowd.cached_blocks as f32;
    let best = oldest_that_is_close(open.clone().map(|(life, it)| (*life, draw(it.crowd))))?;
    let size = open.find(|it| it.0 == best)?.1.crowd.size();
    Some((best, size >= SMALLEST_CROWD.max(FORMED * all)))
}
