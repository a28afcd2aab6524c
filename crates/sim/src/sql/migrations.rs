//! Migrations that change rows and definitions together, beside a report that must see all of each
//! or none. Every coin shows the side that `toss` names, and a migration turns them all over.

use std::rc::Rc;

use baton_simhost::random::{below, pick};

use super::{Failure, Query, connect};
use crate::checks::Checker;
use crate::cluster::Cluster;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE toss (id int PRIMARY KEY, side int)",
    "CREATE TABLE coins (id int PRIMARY KEY, side int)",
    "CREATE INDEX coins_by_side ON coins (side)",
    "WITH first AS (INSERT INTO toss VALUES (1, 0))
        INSERT INTO coins SELECT id, 0 FROM generate_series(1, 20) id",
];

const TURN: &str = "UPDATE coins SET side = 1 - side";
const CHANGES: &[&[&str]] = &[
    &[TURN, "REINDEX TABLE coins"],
    &[TURN, "DROP INDEX coins_by_side", "CREATE INDEX coins_by_side ON coins (side)"],
    &[TURN, "ALTER TABLE coins ALTER side TYPE int USING side + 0"],
    &["ALTER TABLE coins ALTER side TYPE int USING 1 - side"],
    &["TRUNCATE coins", "INSERT INTO coins SELECT n, side FROM toss, generate_series(1, 20) n"],
];

/// Returns a row unless the table and its index both show twenty coins on the right side.
const AUDIT: &str = "SELECT side FROM toss
    WHERE (SELECT count(*) FROM coins WHERE coins.side = toss.side) <> 20
       OR (SELECT count(*) FROM coins WHERE coins.side + 0 = toss.side) <> 20";

pub(super) async fn migrate(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    let (mut migration, mut report) = (connect(cluster, None).await, connect(cluster, None).await);
    let begin = || {
        let level = pick(&["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]);
        format!("BEGIN ISOLATION LEVEL {level}")
    };
    let first = begin();
    let steps =
        [&[&*first, "UPDATE toss SET side = 1 - side"][..], pick(CHANGES), &["COMMIT"]].concat();
    // The report's snapshot comes before one of the steps, or after the last.
    let (before, after) = steps.split_at(steps.len() - below(steps.len()));
    for sql in before {
        migration.query(&Query::new(*sql), &[]).await?;
    }
    report.query(&Query::new(begin()), &[]).await?;
    report.query(&Query::new("SELECT 1"), &[]).await?;
    for sql in after {
        migration.query(&Query::new(*sql), &[]).await?;
    }
    if !report.query(&Query::new(AUDIT), &[]).await?.is_empty() {
        let detail = format!("a report that began after {before:?} saw part of {steps:?}");
        cluster.report(Checker::Atomicity.violation(detail));
    }
    Ok(())
}
