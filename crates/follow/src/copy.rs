//! The first copy.
//!
//! Tables are copied in ranges of their blocks, side by side, at one snapshot of the source. A range is one
//! transaction on the target, which records it, so it can be tried again after a lost connection. A finished table is
//! recorded with its snapshot's position. A new run empties the others, and copies them at a newer snapshot.
//!
//! The record goes by the source's OIDs, and the target is written by name. So a table counts as finished only
//! while the source has it under the name that it was copied to, and each name has one such OID.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_pgoutput::{Lsn, Oid};
use futures::future::try_join_all;

use crate::catalog::{self, Listed, Shape};
use crate::client::{Connection, Purpose};
use crate::failure::stop;
use crate::pairs::{MEND, Pairs};
use crate::progress::{Phase, Progress};
use crate::rights::{LEAVE, Owner, UNSELECT, WRAPPERS};
use crate::source::{self, Snapshot};
use crate::sql::{Name, list, literal, parse, quote};
use crate::table::{Action, Shapes, Table};
use crate::{Failure, Follower, Outage, Result};

/// 16 MiB, in PostgreSQL's usual blocks.
const RANGE_BLOCKS: u64 = 2048;
const UNDEFINED_COLUMN: &str = "42703";
const MESSAGE_BYTES: usize = 64 << 10;

struct Job {
    listed: Listed,
    table: Table,
    /// Who runs its code on the source.
    owner: Owner,
    /// Of the target's table.
    version: String,
    ranges: u64,
    ranges_left: Cell<u64>,
}

#[derive(Default)]
struct Sessions {
    source: Option<Connection>,
    target: Option<Connection>,
}

struct Copy<'a> {
    follower: &'a Follower,
    progress: &'a Progress,
    snapshot: Snapshot,
    position: Lsn,
    rows: Cell<u64>,
    ranges: Cell<u64>,
}

/// The latest position at which a table was copied.
pub async fn last_position(follower: &Follower) -> Result<Lsn> {
    let sql = "SELECT coalesce(max(copied_at), 0) FROM baton_follow.tables";
    let [last] = follower.target.connect(Purpose::Reading).await?.one(sql).await?;
    parse(&last).map(Lsn)
}

/// Makes the slot, or else finds it sound.
async fn snapshot(
    follower: &Follower,
    progress: &mut Progress,
    source: &mut Connection,
) -> Result<(Snapshot, Lsn)> {
    if progress.position != Lsn::default() {
        source::require_no_gap(source, progress, last_position(follower).await?).await?;
        let (snapshot, position) = Snapshot::of_slot(follower, None).await?;
        return source::note_copy(source, progress, position).await.map(|()| (snapshot, position));
    }
    source::release(follower, progress.id).await?;
    let version = source::version(source).await?;
    source::run_own_ddl(source, &source::create_publication(&progress.name(), version)).await?;
    progress.publication = source::publication(source, progress.id).await?;
    let (snapshot, position) = Snapshot::of_slot(follower, Some(&progress.name())).await?;
    progress.position = position;
    Ok((snapshot, position))
}

/// Empties the tables whose copy was left unfinished, or that the source has since dropped or renamed. Returns
/// the others.
async fn clear(target: &mut Connection, listed: &[Listed]) -> Result<BTreeSet<Oid>> {
    let names = BTreeMap::from_iter(listed.iter().map(|it| (it.oid, &it.name)));
    let (mut finished, mut stale) = (BTreeSet::new(), BTreeSet::new());
    let sql = "SELECT source_oid, schema_name, table_name, copied_at FROM baton_follow.tables";
    for [oid, schema, name, copied_at] in target.rows(sql).await? {
        let (oid, name) = (parse(&oid)?, Name { schema, name });
        if !copied_at.is_empty() && names.get(&oid) == Some(&&name) {
            finished.insert(oid);
            continue;
        }
        // The target's table may have been renamed too.
        stale.extend(names.get(&oid).copied().cloned().into_iter().chain([name]));
        target.run(&format!("DELETE FROM baton_follow.tables WHERE source_oid = {oid}")).await?;
    }
    finished.iter().for_each(|oid| _ = stale.remove(names[oid]));
    let present = catalog::versions(target).await?;
    for name in stale.iter().filter(|it| present.contains_key(it)) {
        if !catalog::is_empty(target, name).await? {
            let sql =
                format!("SELECT FROM pg_constraint WHERE confrelid = {}::regclass", literal(name));
            let owner = Shape::read(target, name).await?.unwrap_or_default().owner;
            let emptying = match target.run(&sql).await? {
                0 => format!("TRUNCATE ONLY {name}"),
                _ => owner.emptying(name),
            };
            target.run(&emptying).await?;
        }
    }
    Ok(finished)
}

async fn job(
    source: &mut Connection,
    target: &mut Connection,
    shapes: &Shapes,
    version: String,
    listed: Listed,
) -> Result<Job> {
    let (table, Listed { oid, name, .. }) = (shapes.table(&listed)?, &listed);
    if !catalog::is_empty(target, name).await? {
        stop!("{name} has yet to be copied, and has rows on the target");
    }
    let (pairing, owner) = (shapes.pairing(name), shapes.owners(&table)[0].clone());
    let (schema, name) = (literal(&name.schema), literal(&name.name));
    target
        .run(&format!("INSERT INTO baton_follow.tables VALUES ({oid}, {schema}, {name}, NULL, NULL, {pairing})"))
        .await?;
    // Baton's rows have no addresses to split a table by.
    if source.is_baton {
        return Ok(Job { listed, table, owner, version, ranges: 1, ranges_left: 1.into() });
    }
    let sql =
        format!("SELECT coalesce(pg_relation_size({oid}), 0) / current_setting('block_size')::int");
    let ranges = parse::<u64>(&source.one::<1>(&sql).await?[0])?.div_ceil(RANGE_BLOCKS).max(1);
    Ok(Job { listed, table, owner, version, ranges, ranges_left: ranges.into() })
}

pub async fn copy(follower: &Follower, progress: &mut Progress) -> Result<()> {
    let mut source = follower.source.connect(Purpose::Reading).await?;
    let (snapshot, position) = snapshot(follower, progress, &mut source).await?;
    snapshot.enter(&mut source).await?;
    let (mut target, mut jobs) = (follower.writer(None).await?, Vec::new());
    target.run("BEGIN").await?;
    progress.store(&mut target).await?;
    let listed = catalog::tables(&mut source).await?;
    let finished = clear(&mut target, &listed).await?;
    target.run("COMMIT; BEGIN").await?;
    progress.store(&mut target).await?;
    let mut versions = catalog::versions(&mut target).await?;
    let shapes = Shapes::read(&mut source, &mut target).await?;
    for listed in listed.into_iter().filter(|it| !finished.contains(&it.oid)) {
        let version = versions.remove(&listed.name).unwrap_or_default();
        jobs.push(job(&mut source, &mut target, &shapes, version, listed).await?);
    }
    target.run("COMMIT").await?;
    drop((source, target));
    follower.say(format_args!(
        "copying {} tables, after {} that are done",
        jobs.len(),
        finished.len()
    ));

    let copy = Copy { follower, progress, snapshot, position, rows: 0.into(), ranges: 0.into() };
    let ranges = RefCell::new(
        jobs.iter().flat_map(|job| (0..job.ranges).map(move |range| (job, range))).enumerate(),
    );
    let next = || ranges.borrow_mut().next();
    let work = async |_| {
        let mut sessions = Sessions::default();
        while let Some((number, (job, range))) = next() {
            if copy.range(&mut sessions, number, job, range).await? {
                copy.ranges.update(|count| count + 1);
                job.ranges_left.update(|count| count - 1);
            }
            let mut outage = Outage::default();
            while job.ranges_left.get() == 0
                && let Err(failure) = copy.record(&mut sessions.target, job).await
            {
                outage.wait_out(follower, failure).await?;
            }
        }
        Result::Ok(())
    };
    let show = async {
        let all: u64 = jobs.iter().map(|job| job.ranges).sum();
        loop {
            tokio::time::sleep(Duration::from_secs(10)).await;
            follower.say(format_args!(
                "copied {} rows, about {}%",
                copy.rows.get(),
                copy.ranges.get() * 100 / all.max(1)
            ));
        }
    };
    tokio::select! {
        ending = try_join_all((0..follower.options.jobs).map(work)) => drop(ending?),
        () = show => {}
    }
    follower.say(format_args!("copied {} rows", copy.rows.get()));
    drop(copy);
    let altered =
        list(jobs.iter().filter(|job| job.ranges_left.get() > 0).map(|job| &job.table.name), ", ");
    if !altered.is_empty() {
        return Err(Failure::passing(format!(
            "DDL has truncated or altered {altered} during the copy"
        )));
    }

    let mut target = follower.writer(None).await?;
    // This row stands for the tables that had been dropped by then, whose changes aren't wanted.
    let others = format!("INSERT INTO baton_follow.tables VALUES (0, '', '', {})", position.0);
    target.run(&format!("BEGIN; DELETE FROM baton_follow.ranges; {others}")).await?;
    progress.phase = Phase::Building;
    progress.store(&mut target).await?;
    target.run("COMMIT").await.map(drop)
}

/// What runs before the `COPY`, where that puts the rows, and what runs afterwards.
fn way_in(table: &Table) -> (String, String, String) {
    if !table.owner.needs_wrapping {
        let destination = format!("{} ({})", table.name, table.written_names());
        return (list(table.owner.enter(), ";"), destination, list(LEAVE, ";"));
    }
    let (rows, columns) =
        ("pg_temp.baton_rows", list(table.written().map(|at| format!("c{at} text")), ", "));
    let insert = table.owner.wrap(&table.sql(&Action::Insert, &format!("{rows} v")), "NULL");
    let before =
        format!("{WRAPPERS}; CREATE TABLE {rows} ({columns}); GRANT SELECT ON {rows} TO PUBLIC");
    (before, rows.into(), format!("{insert} LIMIT 1; DROP TABLE {rows}"))
}

/// Copies the rows that meet the condition, in the open transactions, and counts them.
async fn carry(
    source: &mut Connection,
    target: &mut Connection,
    table: &Table,
    owner: &Owner,
    condition: Option<&str>,
) -> Result<u64> {
    table.start_reading(source, owner, &Vec::from_iter(table.written()), condition).await?;
    let (before, destination, after) = way_in(table);
    target.run(&before).await?;
    target.start_copy(&format!("COPY {destination} FROM STDIN")).await?;
    let (mut lines, mut rows) = (Vec::with_capacity(2 * MESSAGE_BYTES), 0);
    loop {
        let line = source.line().await?;
        lines.extend_from_slice(line.as_deref().unwrap_or_default());
        if lines.len() >= MESSAGE_BYTES || line.is_none() {
            for part in lines.chunks(2 * MESSAGE_BYTES) {
                target.put(b'd', |out| out.extend_from_slice(part));
                target.send().await?;
            }
            lines.clear();
        }
        if line.is_none() {
            break;
        }
        rows += 1;
    }
    source.run(UNSELECT).await?;
    let taken = target.end_copy().await.map_err(|it| table.owner.explain(it))?;
    if taken != rows {
        stop!("the source has sent {rows} rows, and the target has taken {taken}");
    }
    target.run(&after).await.map(|_| rows).map_err(|it| table.owner.explain(it))
}

/// Replaces the rows of a table whose changes the stream can't give, in one transaction of the target's.
pub async fn again(follower: &Follower, progress: &Progress, oid: Oid) -> Result<()> {
    let mut source = follower.source.connect(Purpose::Reading).await?;
    let (snapshot, position) = Snapshot::of_slot(follower, None).await?;
    source::note_copy(&mut source, progress, position).await?;
    snapshot.enter(&mut source).await?;
    let listed = catalog::tables(&mut source).await?.into_iter().find(|it| it.oid == oid);
    let Some(listed) = listed else { return Ok(()) };
    if !listed.hold(&mut source).await? {
        return Ok(());
    }
    let (name, mut target) = (&listed.name, follower.writer(None).await?);
    let version = catalog::lock_for_writing(&mut target, "BEGIN", &[name]).await?.concat();
    let mut shapes = Shapes::read(&mut source, &mut target).await?;
    shapes.admit(&catalog::stand_ins(&mut target).await?);
    let (table, theirs) = (shapes.table(&listed)?, &shapes.target[name]);
    let sql = format!(
        "SELECT source_oid, target_oid, columns FROM baton_follow.tables WHERE source_oid = {oid} OR target_oid = {}",
        theirs.oid
    );
    for [source_oid, target_oid, recorded] in target.rows(&sql).await? {
        let is_ours = target_oid == theirs.oid.to_string();
        if source_oid != oid.to_string()
            || !is_ours && catalog::name_of(&mut target, &target_oid).await?.is_some()
        {
            stop!("{name} is another table on the source than on the target. {MEND}");
        }
        let recorded: Pairs = if is_ours { parse(&recorded)? } else { Pairs::default() };
        let pairs = Pairs::by_name(&shapes.source[name], theirs).all;
        if let Some(pair) =
            pairs.iter().find(|it| recorded.contradict(it.number, it.counterpart, theirs))
        {
            stop!(
                "{name} differs: {} is another column on the source than on the target. {MEND}",
                quote(&pair.name)
            );
        }
    }
    target.run(&table.owner.emptying(name)).await?;
    let rows = carry(&mut source, &mut target, &table, shapes.owners(&table)[0], None).await;
    let rows = rows.map_err(|it| it.during(format_args!("copying {name}")))?;
    let [schema, own, storage, version] =
        [&name.schema, &name.name, &listed.storage, &version].map(literal);
    let record = format!(
        "DELETE FROM baton_follow.tables WHERE source_oid = {oid};
         INSERT INTO baton_follow.tables VALUES ({oid}, {schema}, {own}, {}, {storage}, {}, {version})",
        position.0,
        shapes.pairing(name)
    );
    target.run(&record).await?;
    progress.commit(&mut target).await?;
    follower.conclude(format_args!("copied {rows} rows"))
}

impl Copy<'_> {
    /// False if the table can't be read at the snapshot any more, or has been altered on the target. The other tables need not suffer for that.
    async fn range(
        &self,
        sessions: &mut Sessions,
        number: usize,
        job: &Job,
        range: u64,
    ) -> Result<bool> {
        let mut outage = Outage::default();
        loop {
            // The snapshot doesn't outlast the source, so only the target's failures are waited out.
            let mut source = match sessions.source.take() {
                Some(kept) => kept,
                None => self.follower.source.connect(Purpose::Reading).await?,
            };
            self.snapshot.enter(&mut source).await?;
            if !job.listed.hold(&mut source).await? {
                return Ok(false);
            }
            let attempt = async {
                let mut target = self.follower.writer(sessions.target.take()).await?;
                if catalog::lock_for_writing(&mut target, "BEGIN", &[&job.table.name]).await?
                    != [&*job.version]
                    || !job.table.owner.is_still_trusted(&mut target).await?
                {
                    return Ok(None);
                }
                self.transfer(&mut source, &mut target, number, job, range).await?;
                source.run("ROLLBACK").await.map(|_| Some(target))
            };
            match attempt.await {
                Ok(None) => return Ok(false),
                Ok(Some(target)) => {
                    *sessions = Sessions { source: Some(source), target: Some(target) };
                    return Ok(true);
                }
                Err(failure) if failure.has_code(&[UNDEFINED_COLUMN]) => return Ok(false),
                Err(failure) if failure.is_passing() => {
                    outage.wait_out(self.follower, failure).await?
                }
                Err(failure) => {
                    return Err(failure.during(format_args!("copying {}", job.table.name)));
                }
            }
        }
    }

    async fn transfer(
        &self,
        source: &mut Connection,
        target: &mut Connection,
        number: usize,
        job: &Job,
        range: u64,
    ) -> Result<()> {
        let record = format!(
            "INSERT INTO baton_follow.ranges VALUES ({}, {number}) ON CONFLICT DO NOTHING",
            self.progress.epoch
        );
        if target.run(&record).await? == 0 {
            return target.run("ROLLBACK").await.map(drop);
        }
        let bound = |operator, range| {
            format!("ctid OPERATOR(pg_catalog.{operator}) '({},0)'", range * RANGE_BLOCKS)
        };
        let bounds = [
            (range > 0).then(|| bound(">=", range)),
            (range + 1 < job.ranges).then(|| bound("<", range + 1)),
        ];
        let blocks = Some(list(bounds.iter().flatten(), " AND ")).filter(|it| !it.is_empty());
        let rows = carry(source, target, &job.table, &job.owner, blocks.as_deref()).await?;
        self.progress.commit(target).await?;
        self.rows.update(|count| count + rows);
        Ok(())
    }

    async fn record(&self, kept: &mut Option<Connection>, job: &Job) -> Result<()> {
        let (mut target, Listed { oid, storage, .. }) =
            (self.follower.writer(kept.take()).await?, &job.listed);
        let (position, storage) = (self.position.0, literal(storage));
        target.run(&format!("BEGIN; UPDATE baton_follow.tables SET copied_at = {position}, storage = {storage} WHERE source_oid = {oid}")).await?;
        self.progress.commit(&mut target).await?;
        *kept = Some(target);
        Ok(())
    }
}
