//! The publication and the slot on the source, and the proof that its stream has no gap.

use std::fmt::Display;
use std::time::Duration;

use baton_pgoutput::Lsn;

use crate::client::{Connection, Purpose};
use crate::failure::stop;
use crate::progress::{Progress, name_of};
use crate::rights::AS_NOBODY;
use crate::sql::{literal, parse};
use crate::{Failure, Follower, Result};

const START_ANEW: &str = "Run this command with --abandon, and start again with an empty database";

/// A moment of a database that other sessions can read at, for as long as this is kept.
pub struct Snapshot {
    name: String,
    /// The transaction that has exported it is open here.
    _holder: Connection,
}

impl Snapshot {
    pub async fn take(mut holder: Connection) -> Result<Self> {
        let [name] = holder
            .one("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
            .await?;
        Ok(Self { name, _holder: holder })
    }

    /// One that shows exactly the transactions that committed before the position. The slot that it takes to
    /// get one is temporary, unless it is given a name.
    pub async fn of_slot(follower: &Follower, name: Option<&str>) -> Result<(Self, Lsn)> {
        let mut holder = follower.source.connect(Purpose::Replication).await?;
        let [process] = holder.one("SELECT pg_backend_pid()").await?;
        let slot = name.map_or(format!("baton_snapshot_{process} TEMPORARY"), str::to_owned);
        let command = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput EXPORT_SNAPSHOT");
        let explain = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            follower.say("waiting for the transactions that are open on the source to end");
            std::future::pending().await
        };
        let [_, position, name, _] = tokio::select! {
            row = holder.one(&command) => row?,
            never = explain => never,
        };
        Ok((Self { name, _holder: holder }, position.parse()?))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Begins a transaction that reads at it.
    pub async fn enter(&self, session: &mut Connection) -> Result<()> {
        // PostgreSQL makes temporary objects for us.
        let (name, mode) = (literal(&self.name), if session.is_baton { "READ ONLY" } else { "" });
        let sql = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ {mode}; SET TRANSACTION SNAPSHOT {name}; {AS_NOBODY}"
        );
        // It is refused only if its holder has gone.
        session.run(&sql).await.map(drop).map_err(Failure::passing)
    }
}

/// Names the database and its history. A standby that takes over, or a restored backup, has another timeline.
pub async fn identity(follower: &Follower) -> Result<String> {
    let mut source = follower.source.connect(Purpose::Replication).await?;
    let [system, timeline, _, _] = source.one("IDENTIFY_SYSTEM").await?;
    let [database] =
        source.one("SELECT oid FROM pg_database WHERE datname = current_database()").await?;
    Ok(format!("system {system}, database {database}, timeline {timeline}"))
}

pub fn create_publication(name: &str, version: u32) -> String {
    // Otherwise release 18 refuses to update a table whose identity has a generated column.
    let options = if version >= 18 { "WITH (publish_generated_columns = stored)" } else { "" };
    format!("CREATE PUBLICATION {name} FOR ALL TABLES {options}")
}

/// Runs DDL of our own, which is none of the event triggers' business, if the role may say so.
pub async fn run_own_ddl(source: &mut Connection, sql: &str) -> Result<()> {
    let as_replica = "SELECT set_config('session_replication_role', 'replica', false) WHERE current_setting('is_superuser') = 'on'";
    source.run(as_replica).await?;
    source.run(sql).await.map(drop)
}

pub async fn version(source: &mut Connection) -> Result<u32> {
    let [number] = source.one("SHOW server_version_num").await?;
    Ok(parse::<u32>(&number)? / 10_000)
}

/// A text that differs once the publication has been altered or dropped.
pub async fn publication(source: &mut Connection, id: i32) -> Result<String> {
    let revision = if source.is_baton { "baton_revision(oid)" } else { "xmin" };
    let sql = format!(
        "SELECT oid || ' ' || {revision} FROM pg_publication WHERE pubname = '{}'",
        name_of(id)
    );
    Ok(source.rows(&sql).await?.pop().map(|[version]| version).unwrap_or_default())
}

pub fn gap(cause: impl Display) -> Failure {
    Failure::lasting(format!("there is a gap: {cause}. {START_ANEW}"))
}

/// Writes into the source's history that tables may be copied at this position. The stream can't vouch for a
/// copy that is ahead of the slot, but a source that goes back to before it loses this note too.
pub async fn note_copy(source: &mut Connection, progress: &Progress, position: Lsn) -> Result<()> {
    let note = format!("COMMENT ON PUBLICATION {} IS '{position}'", progress.name());
    run_own_ddl(source, &format!("BEGIN; SET LOCAL synchronous_commit = local; {note}; COMMIT"))
        .await
}

async fn noted_copy(source: &mut Connection, progress: &Progress) -> Result<Lsn> {
    let sql = format!(
        "SELECT description FROM pg_publication p JOIN pg_description ON objoid = p.oid
         WHERE classoid = 'pg_publication'::regclass AND pubname = '{}'",
        progress.name()
    );
    Ok(source.rows::<1>(&sql).await?.concat().concat().parse().unwrap_or_default())
}

/// Fails unless the slot has all that the target lacks. That holds from then on if we are reading the slot,
/// since nobody else can move it, and we confirm no more than the progress row has. `last_copy` is the latest
/// position at which a table was copied. Returns what the slot has confirmed.
pub async fn require_no_gap(
    source: &mut Connection,
    progress: &Progress,
    last_copy: Lsn,
) -> Result<Lsn> {
    let (name, position) = (progress.name(), progress.position);
    let sql = format!(
        "SELECT confirmed_flush_lsn, wal_status, pg_current_wal_insert_lsn()
         FROM pg_replication_slots WHERE slot_name = '{name}' AND database = current_database()"
    );
    let cause = match source.rows(&sql).await?.pop() {
        None => format!("the slot {name} has been dropped"),
        Some([_, status, _]) if status == "lost" => {
            format!(
                "the source has given up the slot {name}, as it does past max_slot_wal_keep_size"
            )
        }
        Some([confirmed, ..]) if confirmed.parse::<Lsn>()? > position => {
            format!("the slot {name} has moved on to {confirmed}, and the target is at {position}")
        }
        Some([.., end]) if end.parse::<Lsn>()? < position => {
            format!("the source's log has gone back to {end}, and the target is at {position}")
        }
        Some([confirmed, ..]) => {
            require_publication(source, progress).await?;
            let confirmed = confirmed.parse()?;
            if last_copy <= confirmed || last_copy <= noted_copy(source, progress).await? {
                return Ok(confirmed);
            }
            format!(
                "the source's log has gone back to before {last_copy}, where a table was copied"
            )
        }
    };
    Err(gap(cause))
}

pub async fn require_publication(source: &mut Connection, progress: &Progress) -> Result<()> {
    if publication(source, progress.id).await? != progress.publication {
        stop!(
            "there may be a gap: the publication {} has been altered or dropped. {START_ANEW}",
            progress.name()
        );
    }
    Ok(())
}

/// A position that every commit so far lies before, also those that didn't wait for the disk.
pub async fn mark(source: &mut Connection) -> Result<Lsn> {
    let flush = "BEGIN; SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'baton_follow', ''); COMMIT";
    source.run(flush).await?;
    let [position] = source.one("SELECT pg_current_wal_flush_lsn()").await?;
    Ok(position.parse()?)
}

/// What the move's slot has confirmed, if this database has it. Slots' names are shared by a whole cluster.
pub async fn slot(source: &mut Connection, id: i32) -> Result<Option<String>> {
    let sql = format!(
        "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}' AND database = current_database()",
        name_of(id)
    );
    Ok(source.rows(&sql).await?.pop().map(|[position]| position))
}

/// The source may be slow to notice that the slot's last reader has gone. A role that may not end it must wait.
pub async fn end_reader(source: &mut Connection, id: i32) -> Result<()> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = '{}'",
        name_of(id)
    );
    match source.run(&sql).await {
        Err(failure) if !failure.has_code(&["42501"]) => Err(failure),
        _ => Ok(()),
    }
}

/// Removes the move's slot and publication, if they are there.
pub async fn release(follower: &Follower, id: i32) -> Result<()> {
    let (mut source, name) = (follower.source.connect(Purpose::Replication).await?, name_of(id));
    if slot(&mut source, id).await?.is_some()
        && let Err(failure) = source.run(&format!("DROP_REPLICATION_SLOT {name} WAIT")).await
        && !failure.has_code(&["42704"])
    {
        return Err(failure);
    }
    if publication(&mut source, id).await?.is_empty() {
        return Ok(());
    }
    run_own_ddl(&mut source, &format!("DROP PUBLICATION IF EXISTS {name}")).await
}

/// Whether two identities differ in no more than their timelines.
pub fn is_same_database(one: &str, other: &str) -> bool {
    one.rsplit_once(',').map(|it| it.0) == other.rsplit_once(',').map(|it| it.0)
}
