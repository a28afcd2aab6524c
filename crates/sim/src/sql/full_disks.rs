//! Storage's disks fill up while the clients go on, and an operator frees them by SQL alone.

use std::rc::Rc;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::Machine;
use baton_simhost::random::{below, millis};

use super::session::DISK_FULL;
use super::{Query, Session, persist};
use crate::checks::{Checker, Verdict, require};
use crate::cluster::Cluster;
use crate::run::step;

const TABLES: [&str; 4] = ["deleted", "truncated", "dropped", "kept"];
const WAYS_OUT: [&str; 3] =
    ["DELETE FROM deleted", "TRUNCATE truncated", "DROP TABLE IF EXISTS dropped"];
const GROW: &str = "INSERT INTO filler SELECT repeat('x', 100) FROM generate_series(1, 20)";
const LONGEST_INSERT: Duration = Duration::from_secs(5);
/// One piece of the ballast, which is what a write that can't be refused is given.
const MUCH: u64 = 512 << 10;

pub async fn fill_and_free_disks(cluster: &Rc<Cluster>) -> Verdict {
    let rows = cluster.scenario.block_size / 2;
    let run = async |node, sql: &str| step(sql, answer(cluster, node, sql)).await;
    for name in TABLES {
        let sql = format!("CREATE TABLE IF NOT EXISTS {name} AS SELECT generate_series(1, {rows})");
        run(0, &sql).await?;
    }
    run(0, "CREATE TABLE IF NOT EXISTS filler (pad text)").await?;
    let leave_room = |bytes| {
        cluster.storage_machines().into_iter().for_each(|it| it.disk().set_room(bytes));
    };
    cluster.disk_has_been_full.set(true);
    for way_out in WAYS_OUT {
        let node = below(cluster.scenario.nodes);
        leave_room(Some(0));
        let mut had = holdings(cluster);
        step("filling the disks", fill(cluster, node, &mut had)).await??;
        for _ in 0..5 {
            cluster.pace.rush(40).await;
            sleep(millis(0..400)).await;
        }
        for reader in 0..cluster.scenario.nodes {
            let count = run(reader, "SELECT count(*) FROM kept").await?;
            let is_right = count == Some(vec![rows.to_string()]);
            require!(Checker::Availability, is_right, "a read on a full disk gives {count:?}");
        }
        step("filling the disks", fill(cluster, node, &mut had)).await??;
        let is_done = run(node, way_out).await?.is_some();
        require!(Checker::Availability, is_done, "a full disk refuses {way_out}");
    }
    leave_room(None);
    // Nodes find the room by themselves within this time.
    sleep(Duration::from_secs(2)).await;
    require!(Checker::Progress, run(0, GROW).await?.is_some(), "the new room is not used");
    Ok(())
}

/// A server that lacks room deletes its journal's spare segments, which may free thousands of blocks.
/// So may its next reservation, if the ballast still has the room that the staging file has since taken.
/// Whatever has filled its disk takes that room too, so only the database's own free blocks are left to fill.
async fn fill(cluster: &Rc<Cluster>, node: usize, had: &mut Vec<Holding>) -> Verdict {
    loop {
        let before = std::mem::replace(had, holdings(cluster));
        for (at, machine) in cluster.storage_machines().into_iter().enumerate() {
            if had[at].segments < before[at].segments || had[at].bytes + MUCH < before[at].bytes {
                tracing::info!("the room that a server has freed is taken too");
                machine.disk().set_room(Some(0));
            }
        }
        let inserted = timeout(LONGEST_INSERT, answer(cluster, node, GROW)).await;
        require!(Checker::Progress, inserted.is_ok(), "an insert is stuck on a filling disk");
        if matches!(inserted, Ok(None)) {
            return Ok(());
        }
    }
}

/// What a server has in its journal, its ballast and its staging file.
struct Holding {
    segments: usize,
    bytes: u64,
}

fn holdings(cluster: &Cluster) -> Vec<Holding> {
    let of = |server: Machine| {
        let files = server.disk().files();
        let sizes = |start| files.iter().filter(move |it| it.0.starts_with(start)).map(|it| it.1);
        let bytes =
            ["/data/journal", "/data/ballast", "/data/staging"].into_iter().flat_map(sizes).sum();
        Holding { segments: sizes("/data/journal").count(), bytes }
    };
    cluster.storage_machines().into_iter().map(of).collect()
}

/// The values that a statement returns on a new connection, or none if it is refused for lack of room.
async fn answer(cluster: &Rc<Cluster>, node: usize, sql: &str) -> Option<Vec<String>> {
    let ask = async |session: &mut Session| match session.query(&Query::new(sql), &[]).await {
        Ok(rows) => Some(Some(rows.concat())),
        Err(failure) => (failure.code() == Some(DISK_FULL)).then_some(None),
    };
    persist(cluster, Some(node), ask).await
}
