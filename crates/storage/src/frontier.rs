//! What a write depends on, so that one mirror's folder can be cut to a consistent state.
//!
//! Nothing leaves a node before its log is confirmed (rule 8), so a change can depend only on
//! confirmed appends. Each process keeps a vector clock of those, and passes what is new in it along
//! with its messages to other members. Appends and block writes carry the whole of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use baton_model::{LifeId, Lsn, View, ViewNumber};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::map::Stamp;

/// A write may depend on all that was confirmed before `view` was decided, and on these logs up to
/// these positions. The view stands for the logs of the dead, which keeps the list short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    pub view: ViewNumber,
    pub logs: Vec<(LifeId, Lsn)>,
}

impl Frontier {
    /// Makes it cover `other` too.
    pub fn include(&mut self, other: &Self) {
        self.view = self.view.max(other.view);
        for &(life, end) in &other.logs {
            match self.logs.iter_mut().find(|(known, _)| *known == life) {
                Some((_, known)) => *known = end.max(*known),
                None => self.logs.push((life, end)),
            }
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        baton_wire::encode(self, out);
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// The vector clock of one process.
#[derive(Default)]
pub struct VectorClock {
    /// Counts the changes, so that a message with nothing new to tell takes no lock.
    changes: AtomicU64,
    /// The newest numbers that this process has seen, or been told of by another member. They rise
    /// only while `state` is locked.
    view_number: AtomicU32,
    map_number: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The newest that this process has seen.
    view: Arc<View>,
    logs: Vec<Entry>,
}

struct Entry {
    life: LifeId,
    confirmed: Lsn,
    /// The count of changes when it last rose.
    changed: u64,
}

impl VectorClock {
    pub fn frontier(&self) -> Frontier {
        let state = self.state.lock();
        let logs = state.logs.iter().map(|entry| (entry.life, entry.confirmed)).collect();
        Frontier { view: self.newest().view, logs }
    }

    pub(crate) fn newest(&self) -> Stamp {
        Stamp { view: ViewNumber(self.view_number.load(SeqCst)), map: self.map_number.load(SeqCst) }
    }

    /// Writes what has changed since the count in `told`, and brings that up to date. The format is
    /// zero for nothing, or else the number of logs plus one, the view's and the map's numbers, and the logs.
    pub fn write_news(&self, told: &mut u64, out: &mut Vec<u8>) {
        if self.changes.load(SeqCst) == *told {
            return out.push(0);
        }
        let state = self.state.lock();
        let since = std::mem::replace(told, self.changes.load(SeqCst));
        let news = state.logs.iter().filter(|entry| entry.changed > since);
        baton_wire::encode(&(news.clone().count() + 1, self.newest()), out);
        news.for_each(|entry| baton_wire::encode(&(entry.life, entry.confirmed), out));
    }

    /// Takes in what [`Self::write_news`] wrote, and returns the bytes that follow it.
    pub fn read_news<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        if let [0, rest @ ..] = bytes {
            return Some(rest);
        }
        let ((count, newest), mut rest) = postcard::take_from_bytes::<(usize, _)>(bytes).ok()?;
        let mut state = self.state.lock();
        self.raise_numbers(newest);
        for _ in 1..count {
            let (life, confirmed);
            ((life, confirmed), rest) = postcard::take_from_bytes(rest).ok()?;
            self.raise(&mut state, life, confirmed);
        }
        Some(rest)
    }

    pub(crate) fn confirmed(&self, life: LifeId, end: Lsn) {
        self.raise(&mut self.state.lock(), life, end);
    }

    pub(crate) fn hear_of_map(&self, map: u64) {
        if self.newest().map < map {
            let _state = self.state.lock();
            self.raise_numbers(Stamp { map, ..Stamp::default() });
        }
    }

    pub(crate) fn enter(&self, view: &Arc<View>, map: u64) {
        let mut state = self.state.lock();
        self.raise_numbers(Stamp { view: view.number, map });
        state.logs.retain(|entry| !view.fences(entry.life));
        state.view = view.clone();
    }

    fn raise_numbers(&self, Stamp { view, map }: Stamp) {
        if view > self.newest().view || map > self.newest().map {
            // The count goes first, so that whoever sees a number without the lock also passes it on.
            self.changes.fetch_add(1, SeqCst);
            self.view_number.fetch_max(view.0, SeqCst);
            self.map_number.fetch_max(map, SeqCst);
        }
    }

    fn raise(&self, State { view, logs, .. }: &mut State, life: LifeId, confirmed: Lsn) {
        let entry = || Entry { life, confirmed, changed: self.changes.fetch_add(1, SeqCst) + 1 };
        match logs.iter_mut().find(|known| known.life == life) {
            Some(known) if known.confirmed < confirmed => *known = entry(),
            None if !view.fences(life) => logs.push(entry()),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tell(from: &VectorClock, told: &mut u64, to: &VectorClock) -> usize {
        let mut message = Vec::new();
        from.write_news(told, &mut message);
        message.extend(b"body");
        assert_eq!(to.read_news(&message), Some(&b"body"[..]));
        message.len() - b"body".len()
    }

    #[test]
    fn positions_are_passed_on_once_until_a_view_stands_for_them() {
        let [first, second, third] = [(); 3].map(|()| VectorClock::default());
        let (mut to_second, mut to_third) = (0, 0);
        first.confirmed(LifeId(1), Lsn(700));
        tell(&first, &mut to_second, &second);
        tell(&second, &mut to_third, &third);
        assert_eq!(third.frontier().logs, [(LifeId(1), Lsn(700))]);
        assert_eq!(tell(&second, &mut to_third, &third), 1);

        second.enter(
            &Arc::new(View { number: ViewNumber(2), last_life: LifeId(1), ..View::default() }),
            0,
        );
        tell(&second, &mut to_third, &third);
        assert_eq!(second.frontier(), Frontier { view: ViewNumber(2), logs: Vec::new() });
        assert_eq!(third.frontier().view, ViewNumber(2));
    }
}
