//! The cut-over.
//!
//! The source's writers must have stopped. Nothing can prove that they won't start again, but whatever they write
//! before the target commits the cut-over is noticed, and the move then stays as it was. What they commit later
//! keeps the slot from being dropped.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use baton_pgoutput::Lsn;
use tokio::time::Instant;

use crate::apply::{Standing, apply, unapplied};
use crate::catalog::{self, Listed};
use crate::client::{Connection, Purpose};
use crate::compare::Moment;
use crate::failure::stop;
use crate::progress::{Phase, Progress, name_of};
use crate::schema::{self, Firings, Outline};
use crate::sequences::Sequences;
use crate::source::{self, Snapshot};
use crate::sql::{list, literal, parse};
use crate::{Follower, Goal, Result, back};

/// The source is watched for at least this long.
const QUIET: Duration = Duration::from_millis(500);
/// Unless its database is closed to new connections, its last write must also be this old.
const QUIET_IF_OPEN: Duration = Duration::from_secs(2);

/// The source's other sessions, but for readers of slots. A role may not be allowed to see their kinds.
const CLIENTS: &str = "pg_stat_activity WHERE datname = current_database() AND usename IS NOT NULL
    AND coalesce(backend_type, 'client backend') = 'client backend'
    AND pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE active)
    AND NOT (application_name IN ('baton follow', 'baton follow, writing') AND usename = current_user)";

/// The source, as it must stay from the start of the cut-over to its commit.
struct Stillness {
    start: Lsn,
    sequences: Sequences,
    outline: Outline,
    tables: BTreeSet<String>,
}

/// A text for each table that DDL would change.
async fn storage(source: &mut Connection) -> Result<BTreeSet<String>> {
    Ok(catalog::tables(source)
        .await?
        .into_iter()
        .map(|it| format!("{} {}", it.oid, it.storage))
        .collect())
}

/// When the last write that the target has was committed, in SQL. It is null if there was none since the copy.
async fn last_write(target: &mut Connection) -> Result<String> {
    let [time] = target.one("SELECT committed_at FROM baton_follow.progress").await?;
    Ok(format!("nullif({}, '')::timestamptz", literal(time)))
}

fn in_use(evidence: &str) -> Result<()> {
    stop!("the source is still in use: {evidence}. Stop its clients, and run this command again")
}

impl Stillness {
    async fn read(source: &mut Connection, outline: Outline) -> Result<Self> {
        Ok(Self {
            start: source::mark(source).await?,
            sequences: Sequences::read(source).await?,
            outline,
            tables: storage(source).await?,
        })
    }

    async fn require_no_ddl(&self, source: &mut Connection) -> Result<()> {
        if Outline::read(source).await? != self.outline || storage(source).await? != self.tables {
            return in_use("its schema is being changed");
        }
        Ok(())
    }

    async fn require_no_writes(
        &self,
        standing: &Standing,
        source: &mut Connection,
        last_write: &str,
    ) -> Result<()> {
        // A client that writes slowly or seldom shows only by being there. The operator's own session may stay.
        let sql = format!(
            "SELECT 'process ' || pid || ' has uncommitted writes' FROM pg_stat_activity
             WHERE datname = current_database() AND backend_xid IS NOT NULL AND backend_type <> 'autovacuum worker';
             SELECT 'the prepared transaction ' || gid || ' has uncommitted writes' FROM pg_prepared_xacts WHERE database = current_database();
             SELECT 'process ' || pid || ' has been connected since before the last write' FROM {CLIENTS}
                 AND coalesce(backend_start, '-infinity') <= {last_write} AND coalesce(query, '') !~* 'pg_terminate_backend'"
        );
        let sessions = source.rows::<1>(&sql).await?.concat();
        let is_drawn_from = Sequences::read(source).await? != self.sequences;
        standing.reach(source::mark(source).await?).await;
        if standing.last.get().is_some_and(|last| last.end > self.start) {
            in_use("transactions are committing")
        } else if is_drawn_from {
            in_use("sequences are being drawn from")
        } else if !sessions.is_empty() {
            in_use(&list(sessions.iter().take(10), ", "))
        } else {
            Ok(())
        }
    }
}

/// Returns the source's, unless the target's differs in ways that aren't accepted.
async fn common_outline(
    follower: &Follower,
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Outline> {
    let accepts_schema = matches!(follower.options.goal, Goal::Finish { accepts_schema: true, .. });
    let outline = Outline::read(source).await?;
    let (accepted, new) = outline.sorted_differences(source, target).await?;
    if !new.is_empty() && !accepts_schema {
        stop!(
            "the schemas differ. Mend the target, or add --accept-schema:\n- {}",
            list(new, "\n- ")
        );
    }
    schema::note_accepted(follower, accepted.iter().chain(&new));
    Ok(outline)
}

/// Finds what the stream can't show, which is the rows that DDL has changed.
async fn differences(
    follower: &Follower,
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<String>> {
    let compares = matches!(follower.options.goal, Goal::Finish { compares: true, .. });
    let mut altered = schema::altered_tables(source, target).await?;
    // The target may print a text otherwise once it has read it as its own type.
    let stand_ins = catalog::stand_ins(target).await?;
    let escapes = |it: &Listed| it.escapes_stream || stand_ins.iter().any(|(of, _)| *of == it.name);
    altered.retain(|it| !escapes(it));
    altered.extend(catalog::tables(source).await?.into_iter().filter(escapes));
    let is_doubtful = |table: &Listed| compares || altered.iter().any(|it| it.oid == table.oid);
    if !compares && altered.is_empty() {
        return Ok(Vec::new());
    } else if !compares {
        let names = list(altered.iter().map(|it| &it.name), ", ");
        follower.say(format_args!("comparing what the stream can't vouch for: {names}"));
    }
    let snapshot = Snapshot::take(follower.source.connect(Purpose::Reading).await?).await?;
    let verdict = Moment::new(follower, snapshot).await?.rows(follower, is_doubtful).await?;
    verdict.record(target).await.map(|()| verdict.differences)
}

/// The statements that set the target's sequences.
async fn sequence_setting(
    follower: &Follower,
    target: &mut Connection,
    sequences: &Sequences,
) -> Result<Vec<String>> {
    let setting = sequences.setting(target).await?;
    if !setting.missing.is_empty() {
        let fault = format!(
            "the target has nothing in place of the sequence {}",
            list(&setting.missing, ", or of ")
        );
        match follower.options.goal {
            Goal::Finish { accepts_schema: true, .. } => {
                follower.say(format_args!("note: {fault}"))
            }
            _ => stop!(
                "{fault}, so its numbers could be given out again. Mend the target, or add --accept-schema"
            ),
        }
    }
    Ok(setting.statements)
}

/// Returns once all is applied and alike, and the way back is prepared, with the statements that set the sequences.
async fn verify(
    follower: &Follower,
    progress: &Progress,
    standing: &Standing,
    source: &mut Connection,
    way_back: &Cell<Option<i32>>,
) -> Result<Vec<String>> {
    standing.started.notified().await;
    standing.reach(source::mark(source).await?).await;
    let mut target = follower.target.connect(Purpose::Reading).await?;
    // This comes first, since it can fire an event trigger that draws from a sequence.
    let outline = common_outline(follower, source, &mut target).await?;
    let (began, still) = (Instant::now(), Stillness::read(source, outline).await?);
    standing.reach(still.start).await;
    let differences = differences(follower, source, &mut target).await?;
    let sequences = sequence_setting(follower, &mut target, &still.sequences).await?;

    let last_write = last_write(&mut target).await?;
    let sql = format!(
        "SELECT greatest(0, extract(epoch FROM clock_timestamp() - coalesce({last_write}, now() - interval '1 hour')))
             + CASE datconnlimit WHEN 0 THEN 3600 ELSE 0 END FROM pg_database WHERE datname = current_database()"
    );
    let age = Duration::from_secs_f64(parse(&source.one::<1>(&sql).await?[0])?);
    tokio::time::sleep_until(
        (began + QUIET).max(Instant::now() + QUIET_IF_OPEN.saturating_sub(age)),
    )
    .await;
    still.require_no_writes(standing, source, &last_write).await?;
    if !differences.is_empty() {
        stop!("rows differ, so the move is not finished:\n- {}", list(differences, "\n- "));
    }

    let back = follower.reversed()?;
    if target.is_baton {
        source::release(&back, progress.way_back(&mut target).await?).await?;
        if let Goal::Finish { keeps_way_back: true, .. } = follower.options.goal {
            let id = progress.new_way_back(&mut target).await?;
            way_back.set(Some(id));
            back::prepare(&back, id).await?;
        }
    }
    still.require_no_ddl(source).await?;
    source::require_publication(source, progress).await?;
    still.require_no_writes(standing, source, &last_write).await.map(|()| sequences)
}

pub async fn finish(
    follower: &Follower,
    progress: &mut Progress,
    source: &mut Connection,
) -> Result<()> {
    let (standing, way_back) = (Standing::new(progress), Cell::new(None));
    let verified = tokio::select! {
        verified = verify(follower, progress, &standing, source, &way_back) => verified,
        ending = apply(follower, progress, &standing, None) => Err(ending.expect_err("it has no limit")),
    };
    if let (Err(_), Some(id)) = (&verified, way_back.get()) {
        source::release(&follower.reversed()?, id).await?;
    }
    let sequences = verified?;
    let (firings, mut target) = (Firings::read(source).await?, follower.writer(None).await?);
    target.run("BEGIN").await?;
    (progress.position, progress.phase) = (progress.lock(&mut target).await?, Phase::Finished);
    target.run(&list(&sequences, ";")).await.map_err(|it| it.during("setting the sequences"))?;
    let enabling = list(firings.enabling(&Firings::read(&mut target).await?), ";");
    target.run(&enabling).await.map_err(|it| it.during("enabling the triggers"))?;
    target.run("DELETE FROM baton_follow.steps").await?;
    progress.store(&mut target).await?;
    target.run("COMMIT").await?;
    let (count, sequences) = (standing.transactions.get(), sequences.len());
    follower
        .say(format_args!("applied the last {count} transactions, and set {sequences} sequences"));
    Ok(())
}

/// What follows once the target has the cut-over, and may be done again.
pub async fn tidy(follower: &Follower, progress: &Progress, source: &mut Connection) -> Result<()> {
    let late = match source::slot(source, progress.id).await? {
        Some(_) => {
            source::end_reader(source, progress.id).await?;
            unapplied(follower, progress, source::mark(source).await?).await?
        }
        None => BTreeSet::new(),
    };
    if late.is_empty() {
        source::release(follower, progress.id).await?;
    }
    if let count @ 1.. = source.run(&format!("SELECT FROM {CLIENTS}")).await? {
        follower.say(format_args!("note: {count} sessions are still connected to the source, and what they write stays there"));
    }
    let mut target = follower.target.connect(Purpose::Reading).await?;
    let way_back = progress.way_back(&mut target).await?;
    if target.is_baton && back::open(&follower.reversed()?, way_back, &late).await? {
        follower.say(format_args!(
            "note: the target keeps its changes in the slot {}, which slows its writers. \
             To carry them back, run this command with --from and --to swapped. To stop that, add --abandon there",
            name_of(way_back)
        ));
    }
    if !late.is_empty() {
        stop!(
            "the cut-over is made, but the source has since committed changes of {} that the target lacks. \
             The slot {} keeps them. Carry them over by hand, and then run this command with --abandon",
            list(late, ", "),
            progress.name()
        );
    }
    Ok(())
}
