//! Clients that keep things of their own for a while: temporary tables, and copies of a database.

use std::rc::Rc;

use baton_host::timeout;
use baton_simhost::random::one_in;

use super::connection::{Connection, Protocol};
use super::session::Session;
use super::{Query, connect};
use crate::checks::{Checker, LONGEST_STALL};
use crate::cluster::Cluster;

/// The temporary table hides this one, which takes no row.
pub(super) const SCHEMA: &[&str] = &["CREATE TABLE notes (n int CHECK (false))"];

/// Its table must have just the rows that it has committed, for as long as its connection lasts.
pub async fn keep_notes(cluster: Rc<Cluster>) {
    while cluster.pace.turn().await {
        take_notes(&cluster, &mut connect(&cluster, None).await).await;
    }
}

async fn take_notes(cluster: &Cluster, session: &mut Session) -> Option<()> {
    session.query(&Query::new("CREATE TEMP TABLE notes (n int PRIMARY KEY)"), &[]).await.ok()?;
    let mut kept = 0;
    while session.is_open() && cluster.pace.turn().await && !one_in(40) {
        let add = Query::new("INSERT INTO notes SELECT count(*) FROM notes RETURNING n");
        if let Ok(rows) = session.query(&add, &[]).await {
            if rows != [[kept.to_string()]] {
                cluster.report(
                    Checker::Durability.violation(format!("{rows:?} of {kept} temporary rows")),
                );
            }
            kept += 1;
        }
    }
    session
        .query(&Query::new(if one_in(2) { "DISCARD TEMP" } else { "SELECT" }), &[])
        .await
        .ok()
        .map(drop)
}

/// Runs one string in a session of its own.
async fn run_in(cluster: &Cluster, database: &str, sql: &str) -> Option<Vec<Vec<String>>> {
    let address = cluster.sql_address(cluster.any_entrance());
    let run = async {
        let mut connection =
            Connection::open(address, Protocol::Simple, Some(("database", database))).await?;
        connection.query(&Query::new(sql)).await
    };
    timeout(LONGEST_STALL, run).await.ok()?.ok()
}

/// Adds rows to `template1`, and copies it again and again. A copy must have all that it had by then.
pub async fn copy_databases(cluster: Rc<Cluster>) {
    const GROW: &str = "CREATE TABLE IF NOT EXISTS kept (n int PRIMARY KEY, drawn serial UNIQUE);
        INSERT INTO kept SELECT count(*) + 1 FROM kept RETURNING n";
    while cluster.pace.turn().await {
        let Some(grown) = run_in(&cluster, "template1", GROW).await else { continue };
        let mut session = connect(&cluster, None).await;
        // A client that has hung up may still have a session in either, or be making the copy.
        let excused = ["55006", "42P04"];
        if session
            .query(&Query::new("DROP DATABASE IF EXISTS copy (FORCE)"), &excused)
            .await
            .is_ok()
            && session.query(&Query::new("CREATE DATABASE copy"), &excused).await.is_ok()
        {
            let audit = format!(
                "SELECT count(*) FROM kept HAVING count(*) < greatest(max(n), {})",
                grown[0][0]
            );
            if let Some(wrong) =
                run_in(&cluster, "copy", &audit).await.filter(|rows| !rows.is_empty())
            {
                cluster.report(
                    Checker::Durability
                        .violation(format!("a copy has {wrong:?} of {grown:?} rows")),
                );
            }
        }
    }
}
