//! Kept rows, in chunks of a few thousand. Freeing millions of rows takes as long as a second, which
//! no task may keep its worker for, so a long list is freed a chunk at a time, in the background.

use std::ops::{Deref, DerefMut};

/// Up to this many chunks are freed at once.
const FEW: usize = 16;

pub(crate) struct Chunks<C: 'static>(Vec<C>);

impl<C> Default for Chunks<C> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<C> Deref for Chunks<C> {
    type Target = Vec<C>;
    fn deref(&self) -> &Vec<C> {
        &self.0
    }
}

impl<C> DerefMut for Chunks<C> {
    fn deref_mut(&mut self) -> &mut Vec<C> {
        &mut self.0
    }
}

impl<C> Drop for Chunks<C> {
    fn drop(&mut self) {
        if self.0.len() > FEW {
            let mut chunks = std::mem::take(&mut self.0);
            baton_host::spawn(async move {
                while chunks.pop().is_some() {
                    baton_host::yield_now().await;
                }
            });
        }
    }
}
