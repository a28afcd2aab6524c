//! Advisory locks, as lockers in the cells of a system tree.
//!
//! A session-level lock belongs to a transaction of its own that never commits. Unlocking aborts
//! that transaction, which needs no block, and so does the death of its node. A transaction that has not
//! written takes its locks in the same way, so that if it never does, its commit needs no flush.

use std::sync::Arc;

use baton_model::heap;
use serde::{Deserialize, Serialize};

use crate::commit::writers::Writer;
use crate::database::NodeState;
use crate::database::system::ADVISORY_LOCKS;
use crate::row::request::{Edit, Expects, Request};
use crate::spans::Span;
use crate::{Connection, Error, Found, Result, RowLock, Transaction, Wait};

/// Of those with a transaction of their own. All are released in one turn.
const MAX_HELD: usize = 100_000;
/// About what each of those keeps in memory.
const HELD_BYTES: usize = 512;

/// As in PostgreSQL, the two forms never name the same lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AdvisoryKey {
    One(i64),
    Two(i32, i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AdvisoryMode {
    Shared,
    Exclusive,
}

impl AdvisoryKey {
    /// With its realm.
    pub(crate) fn decode(bytes: &[u8]) -> Option<(u32, Self)> {
        let (&form, rest) = bytes.split_first()?;
        let (key, realm) = rest.split_first_chunk()?;
        let (key, realm) =
            (i64::from_be_bytes(*key), realm.try_into().map_or(0, u32::from_be_bytes));
        Some((
            realm,
            if form == 1 { Self::One(key) } else { Self::Two((key >> 32) as i32, key as i32) },
        ))
    }

    fn encode(self, realm: u32) -> Vec<u8> {
        let mut bytes = match self {
            Self::One(key) => [&[1][..], &key.to_be_bytes()].concat(),
            Self::Two(high, low) => [&[2][..], &high.to_be_bytes(), &low.to_be_bytes()].concat(),
        };
        if realm != 0 {
            bytes.extend(realm.to_be_bytes());
        }
        bytes
    }
}

/// A lock with a transaction of its own, and how many times it has been taken.
pub struct Held {
    writer: Arc<Writer>,
    count: u64,
    realm: u32,
}

impl Held {
    pub fn release(self, node: &NodeState, key: AdvisoryKey) {
        node.writers.abort(&self.writer);
        node.sweeper.sweep_soon([Span::point(ADVISORY_LOCKS, &key.encode(self.realm))]);
    }
}

impl Transaction {
    /// Takes a transaction-level advisory lock. False if it is held and `wait` is not `Block`.
    pub async fn advisory_lock(
        &self,
        key: AdvisoryKey,
        mode: AdvisoryMode,
        wait: Wait,
    ) -> Result<bool> {
        self.check_running()?;
        if self.xid_if_assigned().is_some() {
            return self.lock_key(key, mode, wait).await;
        }
        self.connection().note_data();
        if self.0.advisory.borrow().contains_key(&(key, mode)) {
            return Ok(true);
        }
        self.connection().require_room_beside(self.0.advisory.borrow().len())?;
        let Some(held) = self.connection().hold(key, mode, wait).await? else { return Ok(false) };
        self.0.advisory.borrow_mut().insert((key, mode), (self.connection().next_serial(), held));
        Ok(true)
    }

    /// Those that it took after it had written go with its ID.
    pub fn holds_advisory_locks(&self) -> bool {
        !self.0.advisory.borrow().is_empty()
    }

    /// Has the locks that it holds so far go at once if a question aborts its new ID.
    pub(crate) fn tie_advisory_locks_to(&self, writer: &Writer) {
        let locks = self.0.advisory.borrow();
        if !locks.is_empty() {
            writer
                .holders
                .get_or_init(|| locks.values().map(|(_, it)| it.writer.clone()).collect());
        }
    }

    /// Takes the lock that a realm's notifying commits pass on, before each gets its timestamp. They
    /// so become durable in the order in which listeners hear them, and no backup has only a later one.
    /// Its key is too short to be a client's. Whoever holds it waits for no other lock.
    pub(crate) async fn lock_order_of_notifications(&self) -> Result<()> {
        let key = self.connection().realm().to_be_bytes();
        let request = Request::new(ADVISORY_LOCKS, &key, Expects::Anything, RowLock::Update);
        self.write(request, |_| Ok::<_, Error>(Edit::Lock)).await.map(drop)
    }

    async fn lock_key(&self, key: AdvisoryKey, mode: AdvisoryMode, wait: Wait) -> Result<bool> {
        let lock = match mode {
            AdvisoryMode::Shared => RowLock::Share,
            AdvisoryMode::Exclusive => RowLock::Update,
        };
        let wait = if wait == Wait::Block { wait } else { Wait::SkipLocked };
        let key = key.encode(self.connection().realm());
        let request =
            Request { wait, ..Request::new(ADVISORY_LOCKS, &key, Expects::Anything, lock) };
        let found = self.write(request, |_| Ok::<_, Error>(Edit::Lock)).await?;
        // Its statement may have slept or worked for long before it asked, and the grant is its answer.
        self.connection().note_end_of_wait();
        Ok(found == Found::Row(()))
    }
}

impl Connection {
    /// Takes a session-level advisory lock. False if it is held and `wait` is not `Block`.
    pub async fn advisory_lock(
        &self,
        key: AdvisoryKey,
        mode: AdvisoryMode,
        wait: Wait,
    ) -> Result<bool> {
        self.note_data();
        if let Some(held) = self.0.advisory.borrow_mut().get_mut(&(key, mode)) {
            held.count += 1;
            return Ok(true);
        }
        self.require_room_beside(0)?;
        let Some(held) = self.hold(key, mode, wait).await? else { return Ok(false) };
        self.0.advisory.borrow_mut().insert((key, mode), held);
        Ok(true)
    }

    /// For one more lock, beside the session's own and `others`.
    fn require_room_beside(&self, others: usize) -> Result<()> {
        match self.0.advisory.borrow().len() + others {
            MAX_HELD.. => Err(Error::TooManyAdvisoryLocks { max: MAX_HELD }),
            held if !heap::has_room(held * HELD_BYTES) => Err(Error::NoRoomForLocks),
            _ => Ok(()),
        }
    }

    async fn hold(&self, key: AdvisoryKey, mode: AdvisoryMode, wait: Wait) -> Result<Option<Held>> {
        let holder = Transaction::holder(self.clone());
        let is_locked = holder.lock_key(key, mode, wait).await?;
        Ok(is_locked.then(|| Held { writer: holder.into_writer(), count: 1, realm: self.realm() }))
    }

    /// False if the connection doesn't hold that lock.
    pub fn advisory_unlock(&self, key: AdvisoryKey, mode: AdvisoryMode) -> bool {
        let mut locks = self.0.advisory.borrow_mut();
        let Some(mut held) = locks.remove(&(key, mode)) else { return false };
        held.count -= 1;
        if held.count == 0 {
            held.release(self.node(), key);
        } else {
            locks.insert((key, mode), held);
        }
        true
    }

    pub fn advisory_unlock_all(&self) {
        self.0
            .advisory
            .take()
            .into_iter()
            .for_each(|((key, _), held)| held.release(self.node(), key));
    }
}
