//! The cut-over.
//!
//! The source's writers must have stopped. Nothing can prove that they won't start again, but whatever they write
//! while this runs is noticed, and the move then stays as it was.

use std::time::Duration;

use tokio::time::Instant;

use crate::apply::{Standing, apply};
use crate::catalog::{self, Listed};
use crate::client::{Connection, Purpose};
use crate::compare::Moment;
use crate::failure::stop;
use crate::progress::{Phase, Progress};
use crate::schema::{self, Stage};
use crate::source::{self, Snapshot};
use crate::sql::{IS_USERS, Name, list, literal};
use crate::{Follower, Goal, Result, back};

/// The source is watched for at least this long.
const QUIET: Duration = Duration::from_millis(500);

/// The statements that give the target's sequences the source's values.
async fn sequences(source: &mut Connection) -> Result<Vec<String>> {
    let sql = format!(
        "SELECT n.nspname, c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
         WHERE c.relkind = 'S' AND {IS_USERS} ORDER BY c.oid"
    );
    let names = source.rows(&sql).await?.into_iter().map(|[schema, name]| Name { schema, name });
    let read =
        names.map(|name| format!("SELECT {}, last_value, is_called FROM {name}", literal(&name)));
    let set = |[name, value, is_called]: [String; 3]| {
        let name = literal(name);
        format!("SELECT setval(to_regclass({name}), {}, {})", literal(value), literal(is_called))
    };
    Ok(source.rows(&list(read, ";")).await?.into_iter().map(set).collect())
}

/// Finds what the stream can't show: DDL, and the rows that DDL has changed.
async fn differences(follower: &Follower, source: &mut Connection) -> Result<Vec<String>> {
    let Goal::Finish { compares, accepts_schema, .. } = follower.options.goal else {
        unreachable!("it is finishing")
    };
    let mut target = follower.target.connect(Purpose::Reading).await?;
    if !accepts_schema {
        let differences = schema::new_differences(source, &mut target).await?;
        if !differences.is_empty() {
            stop!(
                "the schemas differ. Mend the target, or add --accept-schema:\n- {}",
                list(differences, "\n- ")
            );
        }
    }
    let mut altered = schema::altered_tables(source, &mut target).await?;
    // The target may print a text otherwise once it has read it as its own type.
    let stand_ins = catalog::stand_ins(&mut target).await?;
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
    verdict.record(&mut target).await.map(|()| verdict.differences)
}

/// Returns once all is applied and alike, with the statements that set the sequences.
async fn verify(
    follower: &Follower,
    progress: &Progress,
    standing: &Standing,
    source: &mut Connection,
) -> Result<Vec<String>> {
    let (start, began, drawn) =
        (source::mark(source).await?, Instant::now(), sequences(source).await?);
    standing.started.notified().await;
    standing.reach(start).await;
    let differences = differences(follower, source).await?;
    tokio::time::sleep_until(began + QUIET).await;
    let writers = "SELECT 'process ' || pid FROM pg_stat_activity
        WHERE datname = current_database() AND backend_xid IS NOT NULL AND backend_type <> 'autovacuum worker'
        UNION ALL SELECT 'the prepared transaction ' || gid FROM pg_prepared_xacts WHERE database = current_database()";
    let writers = source.rows::<1>(writers).await?.concat();
    standing.reach(source::mark(source).await?).await;
    let evidence = if standing.last.get().is_some_and(|last| last.end > start) {
        "transactions are committing".into()
    } else if sequences(source).await? != drawn {
        "sequences are being drawn from".into()
    } else {
        list(writers.iter().map(|writer| format!("{writer} has uncommitted writes")), ", ")
    };
    if !evidence.is_empty() {
        stop!(
            "the source is still in use: {evidence}. Stop its clients, and run this command again"
        );
    }
    if !differences.is_empty() {
        stop!("rows differ, so the move is not finished:\n- {}", list(differences, "\n- "));
    }
    source::require_publication(source, progress).await.map(|()| drawn)
}

pub async fn finish(
    follower: &Follower,
    progress: &mut Progress,
    source: &mut Connection,
) -> Result<()> {
    let standing = Standing::new(progress);
    let sequences = tokio::select! {
        verified = verify(follower, progress, &standing, source) => verified?,
        ending = apply(follower, progress, &standing, None) => return ending,
    };
    let mut target = follower.writer(None).await?;
    if target.is_baton {
        match follower.options.goal {
            Goal::Finish { keeps_way_back: true, .. } => {
                back::prepare(&follower.reversed()?, progress).await?
            }
            _ => source::release(&follower.reversed()?, progress).await?,
        }
    }
    target.run("BEGIN").await?;
    (progress.position, progress.phase) = (progress.lock(&mut target).await?, Phase::Finished);
    target.run(&list(&sequences, ";")).await.map_err(|it| it.during("setting the sequences"))?;
    for step in schema::steps_left(&mut target, Stage::Last).await? {
        schema::run_step(&mut target, &step).await?;
    }
    progress.store(&mut target).await?;
    target.run("COMMIT").await?;
    let (count, sequences) = (standing.transactions.get(), sequences.len());
    follower
        .say(format_args!("applied the last {count} transactions, and set {sequences} sequences"));
    Ok(())
}

/// What follows once the target has the cut-over, and may be done again.
pub async fn tidy(follower: &Follower, progress: &Progress, source: &mut Connection) -> Result<()> {
    source::release(follower, progress).await?;
    let sql = "SELECT FROM pg_stat_activity WHERE datname = current_database()
        AND backend_type = 'client backend' AND application_name <> 'baton follow'";
    if let count @ 1.. = source.run(sql).await? {
        follower.say(format_args!("note: {count} sessions are still connected to the source, and what they write stays there"));
    }
    let is_baton = follower.target.connect(Purpose::Reading).await?.is_baton;
    if is_baton && back::open(&follower.reversed()?, progress).await? {
        follower.say(format_args!(
            "note: the target keeps its changes in the slot {}, which slows its writers. \
             To carry them back, run this command with --from and --to swapped. To stop that, add --abandon there",
            progress.name()
        ));
    }
    Ok(())
}
