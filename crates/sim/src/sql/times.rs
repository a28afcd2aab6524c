//! Clocks that disagree and jump, and clients that rely on the order of `clock_timestamp()` (rule 27).

use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use baton_host::{sleep, wall_clock};
use baton_simhost::random::{below, millis, one_in, pick};

use super::session::{Session, number};
use super::{Query, connect};
use crate::checks::{Checker, Verdict, require};
use crate::cluster::Cluster;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE visits (id int PRIMARY KEY, at timestamptz, before timestamptz)",
    "INSERT INTO visits VALUES (0, 'epoch', 'epoch'), (1, 'epoch', 'epoch')",
];

/// How far a sound mirror's clock may be ahead, in milliseconds. A wild clock may be a day ahead.
const SOUND_LEAD: u64 = 5000;
const DAY: u64 = 86_400_000;

/// Keeps setting the clocks of the nodes and the mirrors, forward and back. Only the third mirror's is wild.
pub async fn set_clocks(cluster: Rc<Cluster>) {
    while cluster.pace.turn().await {
        pick(&cluster.machines()).skew_wall_clock(millis(0..DAY));
        for (seat, mirror) in cluster.mirrors().into_iter().enumerate() {
            mirror.skew_wall_clock(millis(0..if seat == 2 { DAY } else { SOUND_LEAD }));
        }
        sleep(millis(1..400)).await;
    }
}

/// Puts the time in a row, or only reads it, again and again.
pub async fn tell_times(cluster: Rc<Cluster>) {
    while cluster.pace.turn().await {
        let (mut session, mut last) = (connect(&cluster, None).await, 0);
        while session.is_open() && !one_in(100) && cluster.pace.turn().await {
            if let Err(violation) = visit(&mut session, &mut last).await {
                cluster.report(violation);
            }
        }
    }
}

async fn visit(session: &mut Session, last: &mut u64) -> Verdict {
    let [began, at, before, read] = ["now()", "at", "before", "clock_timestamp()"]
        .map(|time| format!("(extract(epoch FROM {time}) * 1000000)::bigint"));
    let sql = match below(3) {
        0 => format!("SELECT {began}, {read}, 0 WHERE $1::int >= 0"),
        1 => format!("SELECT {began}, {read}, {at} FROM visits WHERE id = $1"),
        _ => format!(
            "UPDATE visits SET before = at, at = clock_timestamp() WHERE id = $1
            RETURNING {began}, {at}, {before}"
        ),
    };
    let Ok(rows) = session.query(&Query::new(sql).bind(below(2)), &[]).await else { return Ok(()) };
    let [began, read, seen] = [0, 1, 2].map(|column| number(&rows[0][column]));
    let earlier = std::mem::replace(last, read);
    let rule = Checker::Rule(27);
    require!(rule, earlier <= began && began <= read, "a session read {earlier}, {began}, {read}");
    require!(rule, seen < read, "the time is {read} after a commit at {seen}");
    let bound = wall_clock() + Duration::from_millis(SOUND_LEAD + 200);
    require!(rule, UNIX_EPOCH + Duration::from_micros(read) < bound, "the time {read} is wild");
    Ok(())
}
