//! What nodes have given the proxy to keep for a session. Only `baton-sql` knows what it means.

use std::collections::BTreeMap;

use baton_continuity::{Blob, Entry, MAX_STATE_BYTES, Note};

use crate::budget::Share;

type Entries = BTreeMap<Box<[u8]>, Box<[u8]>>;

pub struct State {
    pub ticket: Vec<u8>,
    pub mark: Vec<u8>,
    /// `None` once they have outgrown the budget. The session then ends with its node.
    entries: Option<Entries>,
    bytes: usize,
    share: Share,
}

impl State {
    pub fn new(share: Share) -> Self {
        Self {
            ticket: Vec::new(),
            mark: Vec::new(),
            entries: Some(Entries::new()),
            bytes: 0,
            share,
        }
    }

    pub fn apply(&mut self, note: &Note<'_>) {
        note.mark.0.clone_into(&mut self.mark);
        if let Some(seat) = &note.seat {
            seat.ticket.0.clone_into(&mut self.ticket);
        }
        let Some(entries) = &mut self.entries else { return };
        for &Entry { key: Blob(key), value: Blob(value) } in &note.changes {
            self.bytes -= entries.remove(key).map_or(0, |old| key.len() + old.len());
            if !value.is_empty() && !baton_host::planted!("proxy-keeps-no-state") {
                self.bytes += key.len() + value.len();
                entries.insert(key.into(), value.into());
            }
        }
        if self.bytes > MAX_STATE_BYTES || !self.share.cover(self.bytes) {
            let advice = "a session can no longer outlast its node; raise --memory";
            tracing::warn!(state_bytes = self.bytes, "{advice}");
            self.entries = None;
            self.share.cover(0);
        }
    }

    pub fn is_whole(&self) -> bool {
        self.entries.is_some()
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        Some(self.entries.as_ref()?.get(key)?)
    }

    pub fn entries(&self) -> Vec<Entry<'_>> {
        let entries = self.entries.iter().flatten();
        entries.map(|(key, value)| Entry { key: Blob(key), value: Blob(value) }).collect()
    }
}
