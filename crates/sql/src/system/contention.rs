//! The views of what transactions fight over: locks, waits, and the hottest blocks and rows.
//!
//! None takes a lock on a table, so they answer however long its queue is. A row's key is data, and
//! is shown only to a role that may read its table.

use std::collections::BTreeMap;

use baton_catalog::{DIRECTORY_LOCK, OrSqlError, Pace, Privileges, Rows, Table, to_sql_error};
use baton_model::HashMap;
use baton_transactions::{AdvisoryKey, Error, Lock, LockWait, Lockable, Sight, TreeId, Xid};
use baton_values::{Oid, Result, Value, to_text};
use futures::future::try_join_all;

use super::Source;

use super::table::{Output, class, row, set};
use crate::engine::{Activity, Answer, Question};
use crate::environment::Environment;

/// PostgreSQL's name for what a waiter waits for.
pub(super) fn event(env: &Environment, wait: &LockWait) -> &'static str {
    if wait.row_holder().is_some() { "transactionid" } else { kind(env, &wait.lock) }
}

fn kind(env: &Environment, lock: &Lock) -> &'static str {
    match lock.on {
        Lockable::Table(oid) if catalog_of(env, oid).is_some() => "object",
        Lockable::Table(_) => "relation",
        Lockable::Advisory(_, _) => "advisory",
        Lockable::Row(..) => "tuple",
    }
}

/// The catalog that lists a locked thing, unless that is a relation.
fn catalog_of(env: &Environment, lock: u64) -> Option<&'static str> {
    let (directory, oid) = (env.access.directory(), lock as Oid);
    let catalogs = [
        ("pg_proc", env.access.is_lock_of_routines(lock)),
        ("pg_database", oid == DIRECTORY_LOCK || directory.find_database(oid).is_some()),
        ("pg_roles", directory.role(oid).is_some()),
        ("pg_namespace", directory.schemas.iter().any(|schema| schema.oid == oid)),
        ("pg_type", directory.has(oid)),
    ];
    catalogs.into_iter().find_map(|(name, lists)| lists.then_some(name))
}

/// A session, with its open transactions and the table and advisory locks that it holds.
pub(super) struct Holder {
    pub session: Activity,
    pub xids: Vec<Xid>,
    pub held: Vec<Lock>,
}

/// The IDs under which each connection of the cluster writes or holds locks.
pub(super) async fn open_transactions(env: &Environment) -> Result<HashMap<u64, Vec<Xid>>> {
    let mut xids: HashMap<_, Vec<_>> = HashMap::default();
    for (_, answer) in env.ask_all(Question::OpenTransactions).await? {
        let Answer::OpenTransactions(open) = answer else { continue };
        open.into_iter().for_each(|(xid, by)| xids.entry(by).or_default().push(xid));
    }
    Ok(xids)
}

/// A transaction is named by its session and its start, which it keeps if it is forwarded. As in
/// PostgreSQL, zero stands for none.
fn virtual_xid(session: &Activity) -> String {
    let local = session.transaction_started.map_or(0, |start| (start as u32).max(1));
    format!("{}/{local}", session.pid)
}

pub(super) async fn holders(env: &Environment) -> Result<Vec<Holder>> {
    let (mut stored, mut pace) = (HashMap::<_, Vec<_>>::default(), Pace::start());
    for (xid, lock) in env.connection.stored_locks().await.or_sql()? {
        stored.entry(xid).or_default().push(lock);
        pace.step(&env.connection).await?;
    }
    let mut xids = open_transactions(env).await?;
    let mut holder = |session: Activity| {
        let seen = session.locks.as_ref()?;
        let mut xids = xids.remove(&seen.connection).unwrap_or_default();
        xids.extend(session.detail.xid.filter(|it| !xids.contains(it)));
        let strong = xids.iter().filter_map(|xid| stored.get(xid)).flatten().cloned();
        // A strong lock is in its cell before its owner has outwaited the table's users.
        let is_held = |lock: &Lock| seen.wait.as_ref().is_none_or(|it| it.lock != *lock);
        let held = seen.weak.iter().cloned().chain(strong).filter(is_held).collect();
        Some(Holder { session, xids, held })
    };
    let mut holders = Vec::new();
    for session in env.present_sessions().await? {
        holders.extend(holder(session));
        pace.step(&env.connection).await?;
    }
    Ok(holders)
}

impl Source<'_> {
    pub(super) async fn locks(&self, out: &mut Output) -> Result<()> {
        let mut pace = Pace::start();
        for Holder { session, xids, held } in holders(self.env).await? {
            let own = virtual_xid(&session);
            let start = |out: &mut Output, granted: bool| {
                row!(out, pid = session.pid, node_id = session.node_of_locks());
                set!(out, virtualtransaction = &own, granted = granted);
            };
            if session.transaction_started.is_some() {
                start(out, true);
                set!(out, locktype = "virtualxid", virtualxid = &own);
                set!(out, mode = "ExclusiveLock", fastpath = true);
                self.after_lock(out, &mut pace).await?;
            }
            for lock in &held {
                start(out, true);
                self.describe_lock(out, lock, session.database);
                self.after_lock(out, &mut pace).await?;
            }
            for xid in xids {
                start(out, true);
                set!(out, locktype = "transactionid", transactionid = Value::Xid8(xid.0));
                set!(out, mode = "ExclusiveLock");
                self.after_lock(out, &mut pace).await?;
            }
            let Some(wait) = session.lock_wait() else { continue };
            start(out, false);
            set!(
                out,
                waitstart =
                    Value::Timestamp(self.env.service.time() - wait.waited.as_micros() as i64)
            );
            match wait.row_holder() {
                Some(xid) => {
                    set!(out, locktype = "transactionid", transactionid = Value::Xid8(xid.0));
                    set!(out, mode = "ShareLock");
                }
                None => self.describe_lock(out, &wait.lock, session.database),
            }
        }
        Ok(())
    }

    /// Clients decide how many locks there are.
    async fn after_lock(&self, out: &Output, pace: &mut Pace) -> Result<()> {
        baton_values::check_room(size_of_val(&out.rows[..]))?;
        pace.step(&self.env.connection).await
    }

    fn describe_lock(&self, out: &mut Output, lock: &Lock, database: Oid) {
        set!(out, locktype = kind(self.env, lock), mode = lock.mode(), database = database);
        match lock.on {
            Lockable::Table(oid) => match (oid as Oid, catalog_of(self.env, oid)) {
                (oid, None) => set!(out, relation = oid),
                (DIRECTORY_LOCK, Some(catalog)) => {
                    set!(out, classid = class(catalog), objid = database, objsubid = 0)
                }
                (oid, Some(it)) => set!(out, classid = class(it), objid = oid, objsubid = 0),
            },
            Lockable::Advisory(_, AdvisoryKey::One(key)) => {
                set!(out, classid = (key >> 32) as u32, objid = key as u32, objsubid = 1)
            }
            Lockable::Advisory(_, AdvisoryKey::Two(high, low)) => {
                set!(out, classid = high as u32, objid = low as u32, objsubid = 2)
            }
            Lockable::Row(tree, _) => {
                let owner = self.owner_of(tree);
                set!(out, relation = owner.map(|(table, index)| index.unwrap_or(table.oid)));
            }
        }
    }

    pub(super) async fn lock_waits(&self, out: &mut Output) -> Result<()> {
        let sessions = self.env.present_sessions().await?;
        let waits = sessions.iter().filter_map(|it| Some((it, it.lock_wait()?)));
        let blockers = waits.clone().map(|(_, wait)| self.env.connection.blocker(wait));
        let blockers = try_join_all(blockers).await.or_sql()?;
        let by_connection: HashMap<u64, &Activity> =
            sessions.iter().filter_map(|it| Some((it.locks.as_ref()?.connection, it))).collect();
        for ((waiter, wait), blocker) in waits.zip(blockers) {
            let blocker = blocker.and_then(|connection| by_connection.get(&connection));
            row!(
                out,
                pid = waiter.pid,
                node_id = waiter.node_of_locks(),
                locktype = kind(self.env, &wait.lock),
                mode = wait.lock.mode(),
                waited_ms = wait.waited.as_secs_f64() * 1e3,
                blocking_pid = blocker.map(|it| it.pid),
                blocking_node_id = blocker.map(|it| it.node_of_locks()),
            );
            match &wait.lock.on {
                Lockable::Table(_) if waiter.database != self.env.access.database() => {}
                Lockable::Table(oid) => set!(out, table_name = self.spell(*oid as Oid)),
                Lockable::Advisory(_, AdvisoryKey::One(key)) => set!(out, key = key.to_string()),
                Lockable::Advisory(_, AdvisoryKey::Two(a, b)) => {
                    set!(out, key = format!("{a}, {b}"))
                }
                Lockable::Row(tree, key) => self.describe_row(out, *tree, key).await?,
            }
        }
        Ok(())
    }

    pub(super) async fn hot_blocks(&self, out: &mut Output) -> Result<()> {
        let mut blocks = Totals::default();
        for (_, answer) in self.env.ask_all(Question::HotBlocks).await? {
            let Answer::HotBlocks(hot) = answer else { continue };
            hot.into_iter().for_each(|(block, transfers)| blocks.add(block, transfers));
        }
        let forest = self.env.service.database.forest();
        for (block, nodes, [transfers]) in blocks.hottest() {
            row!(out, block = block.0, nodes = nodes, transfers_per_s = transfers);
            let place = self.env.connection.interruptible(forest.place_of(block)).await.or_sql()?;
            if let Some((tree, level)) = place.map_err(|it| to_sql_error(Error::from(it)))? {
                set!(out, level = i32::from(level));
                self.describe_tree(out, tree);
            }
        }
        Ok(())
    }

    pub(super) async fn hot_rows(&self, out: &mut Output) -> Result<()> {
        let mut rows = Totals::default();
        for (_, answer) in self.env.ask_all(Question::HotRows).await? {
            let Answer::HotRows(hot) = answer else { continue };
            for row in hot.into_iter().filter(|row| self.owner_of(row.tree).is_some()) {
                rows.add((row.tree, row.key), [row.locks_per_second, row.waits_per_second]);
            }
        }
        for ((tree, key), nodes, [locks, waits]) in rows.hottest() {
            row!(out, nodes = nodes, locks_per_s = locks, waits_per_s = waits);
            self.describe_row(out, tree, &key).await?;
        }
        Ok(())
    }

    /// The table that a tree belongs to, and the index if it holds one and not the rows.
    fn owner_of(&self, tree: TreeId) -> Option<(&Table, Option<Oid>)> {
        self.listing.tables().find_map(|table| match table.tree.id == tree {
            true => Some((&**table, None)),
            false => {
                Some((&**table, Some(table.indexes.iter().find(|it| it.tree.id == tree)?.oid)))
            }
        })
    }

    fn spell(&self, oid: Oid) -> Option<String> {
        self.listing.spell(&self.names, oid)
    }

    /// Returns the table if the tree holds its rows.
    fn describe_tree(&self, out: &mut Output, tree: TreeId) -> Option<&Table> {
        let (table, index) = self.owner_of(tree)?;
        set!(out, table_name = self.spell(table.oid));
        set!(out, index_name = index.and_then(|index| self.spell(index)));
        index.is_none().then_some(table)
    }

    /// A key's bytes don't tell its values, so they are read from the row, if that exists.
    async fn describe_row(&self, out: &mut Output, tree: TreeId, key: &[u8]) -> Result<()> {
        let directory = self.env.access.directory();
        let may_use = |schema| self.env.access.require_on_schema(schema, Privileges::USAGE).is_ok();
        let table = self.describe_tree(out, tree).filter(|it| {
            self.may_any(Privileges::SELECT, it)
                && !directory.restricts(self.env.access.role(), it)
                && directory.schema(it.schema).is_some_and(may_use)
        });
        let table = table.and_then(|it| self.listing.whole(it.oid)?.table(it.oid));
        let Some((table, columns)) =
            table.and_then(|it| Some((it, it.clustered()?.key_columns()?)))
        else {
            return Ok(());
        };
        let (statement, wanted) = (self.env.statement(), columns.iter().copied().collect());
        let row = Rows::new(table, &statement).get(key, Sight::Latest, wanted).await?;
        let spell = |row: Vec<Value>| {
            let values =
                columns.iter().map(|&at| to_text(self.env, table.columns[at].ty, &row[at]));
            values.collect::<Vec<_>>().join(", ")
        };
        set!(out, key = row.map(spell));
        Ok(())
    }
}

/// Each thing's rates over all nodes, with how many reported it.
struct Totals<K, const N: usize>(BTreeMap<K, (i32, [f64; N])>);

impl<K, const N: usize> Default for Totals<K, N> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, const N: usize> Totals<K, N> {
    const SHOWN: usize = 100;

    fn add(&mut self, key: K, rates: [f32; N]) {
        let (nodes, sums) = self.0.entry(key).or_insert((0, [0.0; N]));
        *nodes += 1;
        sums.iter_mut().zip(rates).for_each(|(sum, rate)| *sum += f64::from(rate));
    }

    fn hottest(self) -> Vec<(K, i32, [f64; N])> {
        let rounded = |(key, (nodes, sums)): (K, (i32, [f64; N]))| {
            (key, nodes, sums.map(|sum| (sum * 10.0).round() / 10.0))
        };
        let mut all: Vec<_> = self.0.into_iter().map(rounded).collect();
        all.sort_by(|a, b| b.2.iter().sum::<f64>().total_cmp(&a.2.iter().sum()));
        all.truncate(Self::SHOWN);
        all
    }
}
