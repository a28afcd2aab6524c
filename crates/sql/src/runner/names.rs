//! A session's statements or portals, by name.

use baton_model::HashMap;
use baton_values::{Result, sql_error};

/// Bounds what a session can keep under names, of each kind.
const MAX_NAMED: usize = 100_000;

/// The unnamed one has the empty name. Nearly every request is about that one, so it has a place of
/// its own, which takes no hashing and no allocation.
pub(super) struct ByName<T> {
    unnamed: Option<T>,
    named: HashMap<Box<[u8]>, T>,
}

impl<T> Default for ByName<T> {
    fn default() -> Self {
        Self { unnamed: None, named: HashMap::default() }
    }
}

impl<T> ByName<T> {
    pub fn len(&self) -> usize {
        self.named.len() + usize::from(self.unnamed.is_some())
    }

    /// All but the empty one.
    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.named.keys().map(|name| &**name)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.unnamed.iter().chain(self.named.values())
    }

    pub fn contains_key(&self, name: &[u8]) -> bool {
        self.get(name).is_some()
    }

    pub fn get(&self, name: &[u8]) -> Option<&T> {
        if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) }
    }

    pub fn get_mut(&mut self, name: &[u8]) -> Option<&mut T> {
        if name.is_empty() { self.unnamed.as_mut() } else { self.named.get_mut(name) }
    }

    pub fn insert(&mut self, name: &[u8], value: T) {
        match name {
            [] => self.unnamed = Some(value),
            _ => drop(self.named.insert(name.into(), value)),
        }
    }

    pub fn remove(&mut self, name: &[u8]) -> Option<T> {
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    pub fn retain(&mut self, keep: impl Fn(&[u8], &T) -> bool) {
        self.unnamed.take_if(|value| !keep(&[], value));
        self.named.retain(|name, value| keep(name, value));
    }

    pub fn clear(&mut self) {
        self.unnamed = None;
        self.named.clear();
    }
}

pub(super) fn check_count(count: usize, things: &str) -> Result<()> {
    if count >= MAX_NAMED {
        let message = format!("a session may have at most {MAX_NAMED} {things}");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    // Each is small, but together they are large work.
    baton_values::check_room(count << 13)
}
