//! Table locks and schema versions, with no messages for ordinary statements (rule 23).
//!
//! Each table has a cell in a system tree, whose leaves every node keeps under a shared lock. The
//! cell's value is the schema version, and its lockers hold the five *strong* modes. The three
//! *weak* modes, which never conflict with each other, are only noted in the holder's session.
//!
//! A weak locker notes its use and then reads the cell. A strong locker writes the cell and then
//! asks every member for its users. So at least one of the two sees the other.

use std::pin::pin;
use std::time::Duration;

use baton_cache::Mode as BlockMode;
use baton_host::{Instant, planted};
use baton_model::LifeId;
use futures::future::{Either, select, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::commit::knowledge::Standing;
use crate::commit::outcomes::Verdict;
use crate::commit::pipeline::Dependency;
use crate::commit::writers::Phase;
use crate::database::NodeState;
use crate::database::system::TABLE_LOCKS;
use crate::locks::deadlock::{Awaited, Party};
use crate::locks::mode::{Mode, Modes};
use crate::locks::table_cells::SettledCell;
use crate::peers::{Answer, Question};
use crate::row::cell::{Cell, Settled};
use crate::row::read::{Reader, Viewpoint};
use crate::row::request::{Edit, Expects, Request};
use crate::session::SessionId;
use crate::spans::Span;
use crate::{Error, Result, Sight, TableLock, Transaction, Wait, Xid};

/// How often a table's user that waits in its queue looks for a holder that is waiting for it.
pub const LOOK_FOR_HOLDER: Duration = Duration::from_millis(100);

/// Differs after each [`Transaction::change_schema`] of a table. Compare it for equality only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SchemaVersion(pub u64);

/// A weak lock.
#[derive(Clone, Copy, Debug)]
pub struct TableUse {
    pub table: u64,
    pub mode: Mode,
    /// Numbers among its connection's, of the use and of its transaction.
    serial: u64,
    pub transaction: u64,
    /// The version as last read, once the lock has been granted.
    pub version: Option<SchemaVersion>,
    /// It was granted although one that it conflicts with was already waiting for the table.
    has_jumped: bool,
}

/// The modes of the strong locks that have to wait for a transaction's weak locks on a table.
#[derive(Clone, Copy, Default)]
struct Precedence {
    /// It goes ahead of their holders, who are waiting for it.
    over_holders: Modes,
    /// It goes ahead of their waiters, unless it has come after one. Otherwise a stream of
    /// transactions that read a table and then lock it would keep that one waiting for ever.
    over_waiters: Modes,
}

/// What a table's cell says to one that no holder is in the way of.
struct Admission {
    version: SchemaVersion,
    /// A rival is waiting for the table.
    jumps: bool,
}

/// Names a [`TableUse`] anywhere in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub life: LifeId,
    pub session: SessionId,
    serial: u64,
}

impl NodeState {
    pub fn users(&self, table: u64, mode: Mode) -> Vec<User> {
        let mut users = Vec::new();
        for session in self.sessions.all() {
            let uses = session.tables.lock();
            let rivals =
                uses.iter().filter(|used| used.table == table && used.mode.conflicts_with(mode));
            users.extend(rivals.map(|used| User {
                life: self.id,
                session: session.id,
                serial: used.serial,
            }));
        }
        users
    }

    pub fn is_using(&self, user: User) -> bool {
        let session = self.sessions.get(user.session);
        session.is_some_and(|session| user.is_among(&session.tables.lock()))
    }

    pub async fn outwait(&self, user: User) {
        if let Some(session) = self.sessions.get(user.session) {
            session.tables.until(|uses| (!user.is_among(uses)).then_some(())).await;
        }
    }
}

impl User {
    fn is_among(self, uses: &[TableUse]) -> bool {
        uses.iter().any(|used| used.serial == self.serial)
    }
}

/// A weak lock that has not been granted. Dropping it takes it back.
struct Tentative<'t>(&'t Transaction, u64);

impl Drop for Tentative<'_> {
    fn drop(&mut self) {
        let tables = &self.0.connection().0.session.tables;
        tables.update(|uses| uses.retain(|used| used.serial != self.1));
    }
}

/// Dropping it gives up the weak locks that its transaction has taken since.
pub struct BriefLocks(Transaction, u64);

impl Drop for BriefLocks {
    fn drop(&mut self) {
        self.0.unlock_tables_since(self.1);
    }
}

/// While it lasts, its transaction's weak locks are brief and wait for nobody.
pub struct Guessing(BriefLocks);

impl Drop for Guessing {
    fn drop(&mut self) {
        self.0.0.0.is_guessing.set(false);
    }
}

impl Transaction {
    /// For plans that are only a guess, and are checked under real locks before they run. They go by the committed
    /// definitions, even of a table that another holds. If a wait cost a batch its plans, each that came during
    /// some DDL would then lock its hot rows, and fetch its leaves while it held them.
    pub fn guess(&self) -> Guessing {
        self.0.is_guessing.set(!planted!("guess-waits-and-gives-up"));
        Guessing(self.lock_briefly())
    }

    /// For a look at the plans of statements whose turn is yet to come. To keep their tables locked through
    /// an earlier statement's wait would break the order in which the client takes its locks.
    pub fn lock_briefly(&self) -> BriefLocks {
        BriefLocks(self.clone(), self.connection().next_serial())
    }

    /// The tables on which it has a weak lock. Some may come twice.
    pub fn used_tables(&self) -> Vec<u64> {
        self.connection().0.session.tables.lock().iter().map(|used| used.table).collect()
    }

    /// Locks `table`, which is any number that the caller chooses. The three weakest modes send no
    /// messages. Lock tables before the statement's first read.
    ///
    /// A weak lock that is held already gives the version that it last saw. A new lock has all of
    /// those read again, since its table's definition may refer to a change of theirs.
    pub async fn lock_table(
        &self,
        table: u64,
        lock: TableLock,
        wait: Wait,
    ) -> Result<SchemaVersion> {
        match self.lock_table_at_once(table, lock)? {
            Some(version) => Ok(version),
            None => Box::pin(self.lock_by_cell(table, lock, wait)).await,
        }
    }

    /// [`Self::lock_table`], if the lock is weak and the table's cell is still as the connection last found it,
    /// with no lockers. A strong locker looks at the uses after it has written the cell, and so can't come between.
    fn lock_table_at_once(&self, table: u64, lock: TableLock) -> Result<Option<SchemaVersion>> {
        self.check_running()?;
        let (mode, connection) = (Mode::from(lock), self.connection());
        let uses = &mut *connection.0.session.tables.lock();
        let held = uses.iter().rposition(|used| (used.table, used.mode) == (table, mode));
        if let Some(version) = held.and_then(|at| uses[at].version) {
            return Ok(Some(version));
        }
        let cell = connection.0.table_cells.borrow_mut().get(table, &self.node().cache);
        let Some(cell) = cell.filter(|_| lock <= TableLock::RowExclusive) else { return Ok(None) };
        connection.note_data();
        connection.depend_on(Dependency { at: cell.committed, ..Dependency::default() });
        let at = held.unwrap_or_else(|| {
            uses.iter_mut().for_each(|used| used.version = None);
            uses.push(self.new_use(table, mode));
            uses.len() - 1
        });
        uses[at].version = Some(cell.version);
        Ok(Some(cell.version))
    }

    fn new_use(&self, table: u64, mode: Mode) -> TableUse {
        let (serial, transaction) = (self.connection().next_serial(), self.0.serial);
        TableUse { table, mode, serial, transaction, version: None, has_jumped: false }
    }

    async fn lock_by_cell(&self, table: u64, lock: TableLock, wait: Wait) -> Result<SchemaVersion> {
        let (mode, connection) = (Mode::from(lock), self.connection());
        // A strong lock that conflicts with a weak one of ours is still waiting for us.
        let (mut precedence, mut is_held) = (Precedence::default(), false);
        for used in connection.0.session.tables.lock().iter().filter(|used| used.table == table) {
            precedence.over_holders = precedence.over_holders.union(used.mode.rivals());
            if !used.has_jumped {
                precedence.over_waiters = precedence.over_waiters.union(used.mode.rivals());
            }
            is_held |= used.mode == mode;
        }
        if lock > TableLock::RowExclusive {
            let wait = if wait == Wait::Block { wait } else { Wait::NoWait };
            let version = Box::pin(self.lock_strongly(table, lock, wait, precedence)).await?;
            self.forget_schema_versions();
            return Ok(version);
        }

        let (mut awaited, mut since, mut first_rival) = (Awaited::default(), None, None);
        let mut turn = None;
        loop {
            let used = self.new_use(table, mode);
            let tentative = Tentative(self, used.serial);
            if !is_held {
                connection.0.session.tables.lock().push(used);
            }
            let rivals = |held| {
                mode.conflicts_with(held)
                    && !precedence.over_holders.has(held)
                    && !self.0.is_guessing.get()
            };
            let rival = match Box::pin(self.read_table_cell(table, rivals)).await? {
                Err(rival) => rival,
                Ok(Admission { version, jumps }) => {
                    if !is_held {
                        self.forget_schema_versions();
                    }
                    let mut uses = connection.0.session.tables.lock();
                    let ours =
                        uses.iter_mut().rfind(|used| (used.table, used.mode) == (table, mode));
                    let ours = ours.expect("it was noted");
                    ours.version = Some(version);
                    ours.has_jumped |= jumps && !is_held;
                    std::mem::forget(tentative);
                    drop((uses, turn));
                    if let Some(since) = since {
                        connection.0.leaves.borrow_mut().queued_since.get_or_insert(since);
                    }
                    return Ok(version);
                }
            };
            drop(tentative);
            if wait != Wait::Block {
                if wait != Wait::Later {
                    self.node().refusals.note_holder(rival);
                }
                return Err(Error::LockNotAvailable);
            }
            if *first_rival.get_or_insert(rival) != rival {
                turn = Some(Box::pin(self.queue_for_table(table, lock, precedence)).await?);
                first_rival = None;
                continue;
            }
            let since = *since.get_or_insert_with(baton_host::now);
            connection.announce_wait(TABLE_LOCKS, &table.to_be_bytes(), mode, since);
            Box::pin(connection.await_release(rival, &mut awaited, since)).await?;
        }
    }

    /// Has a weak locker that strong ones keep overtaking take its turn among them. They stay out
    /// until the result is dropped. The transaction itself gets no ID, since it may only be reading.
    async fn queue_for_table(
        &self,
        table: u64,
        lock: TableLock,
        precedence: Precedence,
    ) -> Result<Self> {
        let holder = Transaction::holder(self.connection().clone());
        holder.lock_cell(table, lock, Wait::Block, precedence).await?;
        Ok(holder)
    }

    /// A user of the table takes its turn like any other, until a lock that it overrides is granted.
    /// That lock's holder waits for it, and holds up the queue, so it then starts anew and passes.
    async fn lock_cell(
        &self,
        table: u64,
        lock: TableLock,
        wait: Wait,
        Precedence { over_holders: overrides, over_waiters: passes }: Precedence,
    ) -> Result<()> {
        let key = table.to_be_bytes();
        let request = Request {
            wait,
            overrides,
            passes,
            ..Request::new(TABLE_LOCKS, &key, Expects::Anything, lock)
        };
        let lock = async || self.write(request, |_| Ok::<_, Error>(Edit::Lock)).await.map(drop);
        if wait != Wait::Block || overrides == Modes::default() {
            return lock().await;
        }
        let mut known = None;
        loop {
            let next_holder = async move {
                loop {
                    baton_host::sleep(LOOK_FOR_HOLDER).await;
                    let holder =
                        self.read_table_cell(table, |held| overrides.has(held)).await?.err();
                    if holder.is_some() && holder != known {
                        return Ok::<_, Error>(holder);
                    }
                }
            };
            match select(pin!(lock()), pin!(next_holder)).await {
                Either::Left((locked, _)) => return locked,
                Either::Right((holder, _)) => known = holder?,
            }
        }
    }

    /// The table's version, or else another transaction that holds it in a mode that `is_rival`.
    async fn read_table_cell(
        &self,
        table: u64,
        is_rival: impl Fn(Mode) -> bool,
    ) -> Result<Result<Admission, Xid>> {
        let key = table.to_be_bytes();
        let mut reader = Reader::new(self, Viewpoint::LATEST);
        let mut finished = Vec::new();
        loop {
            let leaf = reader.leaf_for(TABLE_LOCKS, &key).await?;
            if reader.has_waited {
                // A read may be lent a copy without the lock, and the next would wait again.
                self.node().cache.prefetch(leaf.block().id(), BlockMode::Shared);
            }
            let remember = |cell: SettledCell| {
                self.connection().0.table_cells.borrow_mut().insert(table, leaf.block(), cell);
                Ok(Ok(Admission { version: cell.version, jumps: false }))
            };
            let Some(stored) = leaf.get(&key) else { return remember(SettledCell::default()) };
            if Settled::of(stored).is_some()
                && let Some(Settled { value, at, .. }) = reader.pick_settled(stored)
            {
                let version = SchemaVersion::decode(&stored[value])?;
                return remember(SettledCell { version, committed: at });
            }
            let (known, lockers) = (finished.len(), Cell::parse(stored)?.lockers);
            let jumps = lockers.iter().any(|locker| locker.waiting && is_rival(locker.mode));
            for locker in lockers {
                if !locker.waiting && is_rival(locker.mode) && !finished.contains(&locker.xid) {
                    match reader.standing(locker.xid).await? {
                        Standing::Own => {}
                        Standing::Open => return Ok(Err(locker.xid)),
                        _ => finished.push(locker.xid),
                    }
                }
            }
            // A holder that has finished may have changed the version since this copy was made.
            if finished.len() == known || reader.is_current(&leaf) {
                let row = Box::pin(reader.row_in(TABLE_LOCKS, &leaf, &key)).await?;
                let version = row.map(|row| SchemaVersion::decode(&row.value)).transpose()?;
                return Ok(Ok(Admission { version: version.unwrap_or_default(), jumps }));
            }
        }
    }

    async fn lock_strongly(
        &self,
        table: u64,
        lock: TableLock,
        wait: Wait,
        precedence: Precedence,
    ) -> Result<SchemaVersion> {
        let since = baton_host::now();
        self.lock_cell(table, lock, wait, precedence).await?;
        self.node().note_strong_lock(table, self.xid()?);
        if lock > TableLock::ShareUpdateExclusive {
            self.outwait_users(table, lock.into(), wait, since).await?;
        }
        Ok(self.read_table_cell(table, |_| false).await?.expect("it has no rivals").version)
    }

    /// Another transaction that holds `table` in a strong mode that conflicts with `lock`.
    pub async fn rival_for(&self, table: u64, lock: TableLock) -> Result<Option<Xid>> {
        Ok(self.read_table_cell(table, |held| held.conflicts_with(lock.into())).await?.err())
    }

    /// Waits until that rival has let go, as one that has wanted the lock `since` then, but takes none.
    pub async fn outwait(
        &self,
        table: u64,
        lock: TableLock,
        rival: Xid,
        since: Instant,
    ) -> Result<()> {
        let (connection, mut awaited) = (self.connection(), Awaited::default());
        while self.rival_for(table, lock).await? == Some(rival) {
            connection.announce_wait(TABLE_LOCKS, &table.to_be_bytes(), lock.into(), since);
            connection.await_release(rival, &mut awaited, since).await?;
        }
        Ok(())
    }

    /// Waits for the transactions that now hold `table` in a weak mode that conflicts with `lock`,
    /// and keeps nobody out: for `CREATE INDEX CONCURRENTLY`.
    pub async fn wait_for_users(&self, table: u64, lock: TableLock) -> Result<()> {
        self.outwait_users(table, lock.into(), Wait::Block, baton_host::now()).await
    }

    /// One round is enough: a later user sees the cell, and a member that this node has not heard
    /// of cannot have read the cell before this node wrote it (rule 6).
    async fn outwait_users(
        &self,
        table: u64,
        mode: Mode,
        wait: Wait,
        since: Instant,
    ) -> Result<()> {
        let (connection, node) = (self.connection(), self.node());
        connection.0.leaves.borrow_mut().loosen();
        let view = node.life.view();
        let asking =
            try_join_all(view.lives().map(|life| node.ask(life, Question::Users(table, mode))));
        let mut users = Vec::new();
        for answer in connection.interruptible(asking).await??.into_iter().flatten() {
            let Answer::Users(some) = answer else { unreachable!("asked for users: {answer:?}") };
            users.extend(some.into_iter().filter(|user| user.session != connection.0.session.id));
        }
        // All work on the table stands still meanwhile, so a round trip for each user would be seconds under load.
        let at_once = if planted!("users-are-outwaited-in-turn") { 1 } else { users.len().max(1) };
        let outwait = |&user: &User| node.ask(user.life, Question::Outwait(user));
        let mut ends = stream::iter(&users).map(outwait).buffered(at_once);
        for &user in &users {
            if wait != Wait::Block {
                node.refusals.note_user(user);
                return Err(Error::LockNotAvailable);
            }
            connection.announce_wait(TABLE_LOCKS, &table.to_be_bytes(), mode, since);
            connection.wait_for(Party::TableUser(user), since, ends.try_next()).await?;
        }
        Ok(())
    }

    /// Gives `table` a new version, which others see once this transaction commits.
    pub async fn change_schema(&self, table: u64) -> Result<SchemaVersion> {
        let version = SchemaVersion(self.node().unique_number());
        self.put(TABLE_LOCKS, &table.to_be_bytes(), &version.0.to_le_bytes()).await?;
        self.forget_schema_versions();
        Ok(version)
    }

    /// After this, a weak lock that is held already reads its version again, and so sees a change
    /// that was made under a lock that doesn't conflict with it.
    pub fn forget_schema_version(&self, table: u64) {
        let mut uses = self.connection().0.session.tables.lock();
        uses.iter_mut().filter(|used| used.table == table).for_each(|used| used.version = None);
    }

    /// Once a table is unlocked, its trees may be replaced, and the old ones would then never show
    /// a change. So a serializable transaction checks the table's version along with its reads.
    pub(crate) fn unlock_tables_since(&self, serial: u64) {
        let tables = &self.connection().0.session.tables;
        if self.snapshot_if_taken().is_some() {
            for used in tables.lock().iter().filter(|used| used.serial >= serial) {
                let cell = || Span::point(TABLE_LOCKS, &used.table.to_be_bytes());
                self.note_read(Sight::Snapshot, cell);
            }
        }
        tables.update(|uses| uses.retain(|used| used.serial < serial));
    }

    /// Gives up its weak locks as soon as a question has aborted it. Poll this only while it waits for
    /// its client, who may never come back. Whatever it is asked to do next then fails.
    pub async fn unlock_tables_once_aborted(&self) {
        let writer = self.xid_if_assigned().and_then(|_| self.writer().ok());
        let Some(writer) = writer else { return };
        writer
            .progress
            .until(|now| (now.phase == Phase::Ended(Verdict::Aborted)).then_some(()))
            .await;
        let tables = &self.connection().0.session.tables;
        tables.update(|uses| uses.retain(|used| used.transaction != self.0.serial));
    }

    /// [`Self::forget_schema_version`] for every table. Call it as each statement starts.
    pub fn forget_schema_versions(&self) {
        self.connection().0.session.tables.lock().iter_mut().for_each(|used| used.version = None);
    }
}

impl SchemaVersion {
    fn decode(value: &[u8]) -> Result<Self> {
        let bytes = value.try_into().map_err(|_| Error::malformed("schema version"))?;
        Ok(Self(u64::from_le_bytes(bytes)))
    }
}
