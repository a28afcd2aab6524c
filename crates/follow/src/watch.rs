//! What the resident does beside applying: it reports the lag and any DDL, and listens for a visitor.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use baton_pgoutput::Lsn;
use tokio::time::{Instant, sleep};

use crate::apply::Standing;
use crate::client::{Connection, Purpose};
use crate::progress::{Commit, Progress};
use crate::promotion::Keeper;
use crate::schema::Outline;
use crate::sql::parse;
use crate::turn::Turns;
use crate::{Follower, Result, schema, source};

const LISTENING: Duration = Duration::from_millis(100);
const REPORTING: Duration = Duration::from_secs(10);
/// The catalogs are read for at most this share of the time, however large they are.
const SHARE_FOR_CATALOGS: u32 = 100;

/// Ends when a visitor knocks.
pub async fn watch(
    follower: &Follower,
    progress: &Progress,
    standing: &Standing,
    turns: &mut Turns,
) -> Result<()> {
    standing.started.notified().await;
    let mut keeper = Keeper::default();
    keeper.refresh(follower, progress).await;
    follower.say(format_args!("following from {}", progress.position));
    let listen = async {
        let (mut since, mut before) = (Instant::now(), 0);
        while !turns.is_wanted().await? {
            sleep(LISTENING).await;
            if since.elapsed() >= REPORTING {
                source::require_publication(&mut turns.source, progress).await?;
                let count = standing.transactions.get();
                let rate = (count - before) as f64 / since.elapsed().as_secs_f64();
                follower.say(lag(&mut turns.source, standing, rate).await?);
                (since, before) = (Instant::now(), count);
            }
        }
        Ok(())
    };
    tokio::select! {
        ending = listen => ending,
        never = keeper.run(follower, progress) => match never {},
        never = note_ddl(follower) => match never {},
    }
}

async fn lag(source: &mut Connection, standing: &Standing, rate: f64) -> Result<String> {
    let sql =
        "SELECT pg_current_wal_flush_lsn(), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint";
    let [end, now] = source.one(sql).await?;
    let left = end.parse::<Lsn>()?.0.saturating_sub(standing.position().0).div_ceil(1000);
    let mut line =
        format!("{left} kB of the source's log behind; applying {rate:.0} transactions a second");
    if let Some(Commit { time, .. }) = standing.last.get() {
        let age = (parse::<i64>(&now)? - time.unix_micros()).max(0) as f64 / 1e6;
        line += &format!("; the last committed there {age:.2} s ago");
    }
    if let count @ 1.. = standing.uncommitted.get() {
        line += &format!("; {count} rows into a large one");
    }
    Ok(line)
}

/// Says once what would keep the move from being finished, or make that slow. It is no reason to stop, since the
/// operator may be half way through a migration.
async fn note_ddl(follower: &Follower) -> Infallible {
    let mut compared = (None, Vec::new());
    let mut look = async || {
        let mut source = follower.source.connect(Purpose::Reading).await?;
        let mut target = follower.target.connect(Purpose::Reading).await?;
        let outlines = Some([Outline::read(&mut source).await?, Outline::read(&mut target).await?]);
        // To compare expressions leaves dead rows in PostgreSQL's catalogs.
        if outlines != compared.0 {
            compared = (outlines, schema::new_differences(&mut source, &mut target).await?);
        }
        let mut notes = compared.1.clone();
        for table in schema::altered_tables(&mut source, &mut target).await? {
            notes.push(format!(
                "{} is new, altered or rewritten, or is otherwise in doubt: run --compare",
                table.name
            ));
        }
        Result::Ok(BTreeSet::from_iter(notes))
    };
    let (mut noted, mut pause) = (BTreeSet::new(), REPORTING);
    loop {
        sleep(pause).await;
        let began = Instant::now();
        match look().await {
            Ok(notes) => {
                notes.difference(&noted).for_each(|it| follower.say(format_args!("note: {it}")));
                (noted, pause) = (notes, REPORTING.max(began.elapsed() * SHARE_FOR_CATALOGS));
            }
            Err(failure) if failure.is_passing() => {}
            Err(failure) => {
                follower.say(format_args!("note: the schemas can't be compared: {failure}"))
            }
        }
    }
}
