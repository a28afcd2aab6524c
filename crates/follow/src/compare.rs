//! Compares the rows of both sides, each at a snapshot.
//!
//! Both send their rows as text, so no function of either server's is trusted. Each row's hash is added to the bucket
//! of its key. If buckets differ, a second reading keeps the rows of a few of them, to name some keys.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use futures::future::try_join_all;

use crate::catalog::{self, Listed};
use crate::client::{Connection, Purpose, Side};
use crate::rights::{Owner, UNSELECT};
use crate::source::Snapshot;
use crate::sql::{abridged, list, literal};
use crate::table::{Shapes, Table};
use crate::{Failure, Follower, Result, schema};

const BUCKETS: usize = 1 << 16;
/// How many rows the second reading keeps, and how many keys are named.
const KEPT: usize = 200_000;
const NAMED: usize = 5;

/// The source's and the target's, which show the same transactions.
pub struct Moment([Snapshot; 2]);

#[derive(Default)]
pub struct Verdict {
    pub tables: usize,
    pub rows: u64,
    pub differences: Vec<String>,
    /// Records that the equal tables are so in their present storage, and that the others are in doubt.
    statements: Vec<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Bucket {
    rows: u64,
    sum: u64,
}

/// One table's rows, with the key's columns first.
struct Reading<'a> {
    table: &'a Table,
    owners: [&'a Owner; 2],
    columns: Vec<usize>,
    key_width: usize,
    hasher: RandomState,
}

impl Verdict {
    pub async fn record(&self, target: &mut Connection) -> Result<()> {
        target.run(&list(&self.statements, ";")).await.map(drop)
    }
}

impl<'a> Reading<'a> {
    fn new(table: &'a Table, owners: [&'a Owner; 2]) -> Self {
        let others = (0..table.columns.len()).filter(|at| !table.key.contains(at));
        let columns = table.key.iter().copied().chain(others).collect();
        let key_width = if table.key.is_empty() { table.columns.len() } else { table.key.len() };
        Self { table, owners, columns, key_width, hasher: RandomState::new() }
    }

    /// Gives `take` each row's bucket, key and hash.
    async fn each(
        &self,
        server: &mut Connection,
        mut take: impl FnMut(usize, &[u8], u64),
    ) -> Result<()> {
        let owner = self.owners[usize::from(server.side == Side::Target)];
        self.table.start_reading(server, owner, &self.columns, None).await?;
        while let Some(line) = server.line().await? {
            let length: usize = line
                .split_inclusive(|byte| *byte == b'\t')
                .take(self.key_width)
                .map(<[u8]>::len)
                .sum();
            let key = &line[..length.saturating_sub(1)];
            take(
                self.hasher.hash_one(key) as usize % BUCKETS,
                key,
                self.hasher.hash_one(&line[..]),
            );
        }
        server.run(UNSELECT).await.map(drop)
    }

    async fn buckets(&self, server: &mut Connection) -> Result<Vec<Bucket>> {
        let mut buckets = vec![Bucket::default(); BUCKETS];
        let add = |at: usize, _: &[u8], hash| {
            let Bucket { rows, sum } = buckets[at];
            buckets[at] = Bucket { rows: rows + 1, sum: sum.wrapping_add(hash) };
        };
        self.each(server, add).await.map(|()| buckets)
    }

    async fn examples(
        &self,
        servers: [&mut Connection; 2],
        buckets: &[Vec<Bucket>; 2],
    ) -> Result<Vec<String>> {
        let (mut is_chosen, mut kept) = (vec![false; BUCKETS], 0);
        for at in (0..BUCKETS).filter(|at| buckets[0][*at] != buckets[1][*at]).take(NAMED) {
            is_chosen[at] = kept < KEPT;
            kept += buckets[0][at].rows.max(buckets[1][at].rows) as usize;
        }
        let mut keys = BTreeMap::<u64, (String, [Bucket; 2])>::new();
        for (side, server) in servers.into_iter().enumerate() {
            let keep = |at: usize, key: &[u8], hash| {
                if is_chosen[at] {
                    let shown = || {
                        (
                            abridged(&String::from_utf8_lossy(key).replace('\t', ", ")),
                            Default::default(),
                        )
                    };
                    let own =
                        &mut keys.entry(self.hasher.hash_one(key)).or_insert_with(shown).1[side];
                    *own = Bucket { rows: own.rows + 1, sum: own.sum.wrapping_add(hash) };
                }
            };
            self.each(server, keep).await?;
        }
        let examples = keys.into_values().filter(|(_, [ours, theirs])| ours != theirs).map(
            |(key, [ours, theirs])| match (ours.rows, theirs.rows) {
                (_, 0) => format!("({key}) is only on the source"),
                (0, _) => format!("({key}) is only on the target"),
                (1, 1) => format!("({key}) has other values"),
                (ours, theirs) => format!("({key}) is there {ours} and {theirs} times"),
            },
        );
        Ok(examples.take(NAMED).collect())
    }
}

impl Moment {
    /// Nothing may have been applied since the source's snapshot.
    pub async fn new(follower: &Follower, source: Snapshot) -> Result<Self> {
        Ok(Self([source, Snapshot::take(follower.target.connect(Purpose::Reading).await?).await?]))
    }

    async fn enter(&self, follower: &Follower) -> Result<[Connection; 2]> {
        let (mut source, mut target) = futures::try_join!(
            follower.source.connect(Purpose::Reading),
            follower.target.connect(Purpose::Reading)
        )?;
        futures::try_join!(self.0[0].enter(&mut source), self.0[1].enter(&mut target))?;
        Ok([source, target])
    }

    pub async fn schemas(&self, follower: &Follower) -> Result<Vec<String>> {
        let [mut source, mut target] = self.enter(follower).await?;
        schema::new_differences(&mut source, &mut target).await
    }

    pub async fn rows(
        &self,
        follower: &Follower,
        is_wanted: impl Fn(&Listed) -> bool,
    ) -> Result<Verdict> {
        let [mut source, mut target] = self.enter(follower).await?;
        let mut shapes = Shapes::read(&mut source, &mut target).await?;
        shapes.admit(&catalog::stand_ins(&mut target).await?);
        shapes.target.values_mut().for_each(|shape| shape.hazards.clear());
        let versions = catalog::versions(&mut target).await?;
        let tables =
            Vec::from_iter(catalog::tables(&mut source).await?.into_iter().filter(is_wanted));
        let (left, verdict) = (RefCell::new(tables.iter()), RefCell::new(Verdict::default()));
        let next = || left.borrow_mut().next();
        let work = async |_| {
            let [mut source, mut target] = self.enter(follower).await?;
            while let Some(table) = next() {
                let ending = compare(&mut source, &mut target, &shapes, table).await;
                let (rows, difference) =
                    ending.map_err(|it| it.during(format_args!("comparing {}", table.name)))?;
                // Its lock would hold up the source's DDL, and everything behind that.
                source.run("ROLLBACK").await?;
                self.0[0].enter(&mut source).await?;
                let Verdict { tables, rows: all, differences, statements } =
                    &mut *verdict.borrow_mut();
                (*tables, *all) = (*tables + 1, *all + rows);
                statements.push(format!(
                    "UPDATE baton_follow.tables SET storage = {}, target_version = {} WHERE source_oid = {}",
                    literal(if difference.is_none() { &table.storage } else { "" }),
                    literal(versions.get(&table.name).map_or("", String::as_str)),
                    table.oid
                ));
                differences.extend(difference);
            }
            Result::Ok(())
        };
        try_join_all((0..follower.options.jobs.min(tables.len())).map(work)).await?;
        Ok(verdict.take())
    }
}

/// Returns the source's count of rows, and how the tables differ.
async fn compare(
    source: &mut Connection,
    target: &mut Connection,
    shapes: &Shapes,
    listed: &Listed,
) -> Result<(u64, Option<String>)> {
    if !listed.hold(source).await? {
        return Err(Failure::passing("the source has truncated or altered it since the snapshot"));
    }
    let table = match shapes.table(listed) {
        Ok(table) => table,
        Err(difference) => return Ok((0, Some(difference.to_string()))),
    };
    let reading = Reading::new(&table, shapes.owners(&table));
    let buckets: [_; 2] =
        futures::try_join!(reading.buckets(source), reading.buckets(target))?.into();
    let [ours, theirs] = buckets.each_ref().map(|all| all.iter().map(|it| it.rows).sum::<u64>());
    if buckets[0] == buckets[1] {
        return Ok((ours, None));
    }
    let examples = list(reading.examples([source, target], &buckets).await?, "; ");
    Ok((
        ours,
        Some(format!(
            "{} has {ours} rows on the source, and {theirs} on the target: {examples}",
            listed.name
        )),
    ))
}
