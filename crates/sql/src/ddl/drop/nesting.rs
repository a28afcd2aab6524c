//! Runs removals that lie within each other from a list, so that their depth takes none of the thread's stack.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::Poll;

use baton_model::HashSet;
use baton_values::{Oid, Result, check_room};

use super::Dropping;
use crate::ddl::Env;

/// From this depth on, a removal first takes the [chain](super::chain) of its dependents apart.
const CHAIN_DEPTH: usize = 4;
/// A guess at what a removal holds while it waits for those within it.
const BYTES_PER_REMOVAL: usize = 8 << 10;

#[derive(Clone, Copy)]
pub(super) enum Removal {
    /// With what depends on it.
    Relation(Oid),
    /// Of a type or a routine.
    UsersOf(Oid),
}

#[derive(Default)]
pub(super) struct Nesting {
    /// The objects whose removals are under way.
    open: RefCell<HashSet<Oid>>,
    /// What the innermost of those waits for.
    wanted: Cell<Option<Removal>>,
}

impl Nesting {
    pub fn is_open(&self, object: Oid) -> bool {
        self.open.borrow().contains(&object)
    }
}

impl Dropping {
    /// An error ends all the removals around this one too, which don't get to see it.
    pub(super) async fn nested(&self, env: &Env, removal: Removal) -> Result<()> {
        let Nesting { open, wanted } = &self.nesting;
        wanted.set(Some(removal));
        if !open.borrow().is_empty() {
            // The outermost call takes it from there, and polls this one again when it is done.
            return poll_fn(|_| wanted.get().map_or(Poll::Ready(Ok(())), |_| Poll::Pending)).await;
        }
        let mut waiting = Vec::new();
        let outcome = poll_fn(|cx| {
            loop {
                if let Some(removal @ (Removal::Relation(oid) | Removal::UsersOf(oid))) =
                    wanted.take()
                    && open.borrow_mut().insert(oid)
                {
                    check_room(waiting.len() * BYTES_PER_REMOVAL)?;
                    waiting.push((oid, Box::pin(self.carry_out(env, removal, waiting.len()))));
                }
                let Some((oid, innermost)) = waiting.last_mut() else { return Poll::Ready(Ok(())) };
                if baton_query::with_stack(|| innermost.as_mut().poll(cx))?.is_ready() {
                    open.borrow_mut().remove(oid);
                    waiting.pop();
                } else if wanted.get().is_none() {
                    return Poll::Pending;
                }
            }
        })
        .await;
        open.take();
        outcome
    }

    async fn carry_out(&self, env: &Env, removal: Removal, depth: usize) -> Result<()> {
        let (Removal::Relation(oid) | Removal::UsersOf(oid)) = removal;
        if depth >= CHAIN_DEPTH {
            Box::pin(self.chain_behind(env, oid)).await?;
        }
        match removal {
            Removal::Relation(_) => {
                Box::pin(self.remove_views(env, oid)).await?;
                Box::pin(self.remove_itself(env, oid)).await
            }
            Removal::UsersOf(_) => Box::pin(self.users_of(env, oid)).await,
        }
    }
}
