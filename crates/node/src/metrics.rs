//! A node's figures in Prometheus's text format.

use std::time::Duration;

use baton_host::WorkerTimes;
use baton_http::Exposition;
use baton_model::waits::Cause;
use baton_sql::Waits;
use baton_storage::{BlockServerState, BlockServerStatus, Mirror, MirrorState, Spread};

use crate::cluster::Report;

/// A transaction that has waited this long in all counts as slow.
const SLOW: Duration = Duration::from_millis(64);

pub(crate) fn render(
    report: &Report,
    waits: &Waits,
    mirrors: &[Mirror],
    spread: Option<&Spread>,
) -> String {
    let Report { sql, cache, transactions, .. } = report;
    let figures = [
        ("can_commit", "1 while this node can commit", report.can_commit.into()),
        ("sick", "1 while this node is sick, and /health says why", report.is_sick.into()),
        ("view", "The number of the newest view", report.view.0.into()),
        ("members", "The nodes in the newest view", report.members as u64),
        ("life", "This node's life, or 0", report.life.unwrap_or_default().0.into()),
        ("resident_bytes", "The memory of this process", cache.resident_bytes.unwrap_or(0)),
        ("sessions", "Connected clients", sql.sessions),
        ("commits_total", "Transactions committed", sql.commits),
        ("rollbacks_total", "Transactions rolled back", sql.rollbacks),
        ("locks_mastered", "Locks whose master is this node", cache.locks_mastered),
        ("locks_held", "Locks that this node holds", cache.locks_held),
        ("cached_blocks", "Blocks in the cache", cache.cached_blocks),
        ("dirty_blocks", "Cached blocks that are newer than storage", cache.dirty_blocks),
        ("past_images", "Copies kept of blocks that were handed on", cache.past_images),
        ("blocks_sent_total", "Blocks sent to other nodes", cache.blocks_sent),
        ("blocks_received_total", "Blocks received from other nodes", cache.blocks_received),
        ("blocks_read_total", "Blocks read from storage", cache.blocks_read),
        ("blocks_written_total", "Blocks written to storage", cache.blocks_written),
        ("log_bytes_total", "Bytes appended to the log", cache.log_bytes),
        ("log_flushes_total", "Appends to the log", cache.log_flushes),
        ("ticks_total", "Round trips to the clock", transactions.ticks),
        ("questions_total", "Questions to other nodes about transactions", transactions.questions),
        ("lock_waits_total", "Waits for row, table and advisory locks", transactions.lock_waits),
        ("deadlocks_total", "Deadlocks broken by this node", transactions.deadlocks),
        ("errands_total", "Transactions sent to the home of a hot leaf", transactions.errands),
        ("posts_total", "Changes sent to the home of a hot leaf", transactions.posts),
        ("refused_posts_total", "Those that the home refused", transactions.refused_posts),
        ("additions_total", "Updates that were made as additions", transactions.additions),
        ("fold_rounds_total", "Snapshots taken to fold additions", transactions.fold_rounds),
        ("refetches_total", "Leaves that a pipeline had to fetch again", transactions.refetches),
    ];
    let mut text = Exposition::default();
    for (name, help, value) in figures {
        text.figure(name, help, value);
    }

    let name = "blocks_sent_to_total";
    text.family(name, "counter", "Blocks sent to each of the present members");
    for (node, blocks) in &cache.blocks_sent_to {
        text.sample(name, &format!("{{node=\"{node}\"}}"), *blocks as f64);
    }

    let name = "worker_seconds_total";
    text.family(name, "counter", "Each worker's time at work, and polling for work in vain");
    for worker in 0..baton_host::workers() {
        let WorkerTimes { working, polling } = baton_host::worker_times(worker);
        for (state, time) in [("working", working), ("polling", polling)] {
            let labels = format!("{{worker=\"{worker}\",state=\"{state}\"}}");
            text.sample(name, &labels, time.as_secs_f64());
        }
    }

    let label = |mirror: &Mirror| format!("{{address={:?}}}", mirror.address);
    let name = "storage_in_sync";
    text.family(name, "gauge", "1 while this node reaches the storage server, and that is in sync");
    for mirror in mirrors {
        text.sample(name, &label(mirror), (mirror.state == MirrorState::InSync).into());
    }
    // A set that has begun to grow lacks its third mirror, whose address this node wasn't given.
    if mirrors.len() == 2 {
        text.sample(name, "{address=\"unknown\"}", 0.0);
    }
    let name = "storage_bytes";
    text.family(name, "gauge", "The size of a storage server's blocks and logs");
    for (mirror, used) in mirrors.iter().filter_map(|it| Some((it, it.disk_use?))) {
        text.sample(name, &label(mirror), (used.block_bytes + used.log_bytes) as f64);
    }
    spread.inspect(|spread| block_servers(&mut text, spread));

    let name = "transaction_seconds";
    text.family(name, "histogram", "The time from a transaction's start to its commit");
    let mut count = 0;
    for (bucket, &within) in sql.latency.iter().enumerate() {
        count += within;
        // Bucket `i` ends at 2^(i + 1) microseconds, and the last has no end.
        let is_last = bucket + 1 == sql.latency.len();
        let end = if is_last { "+Inf".into() } else { ((2u64 << bucket) as f64 / 1e6).to_string() };
        text.sample(name, &format!("_bucket{{le=\"{end}\"}}"), count as f64);
    }
    text.sample(name, "_sum", sql.busy.as_secs_f64());
    text.sample(name, "_count", count as f64);

    for (name, help, least) in [
        ("wait_seconds_total", "What transactions have waited for", Duration::ZERO),
        ("slow_wait_seconds_total", "The same for those that waited 64 ms or more", SLOW),
    ] {
        text.family(name, "counter", help);
        for (cause, label) in Cause::ALL {
            let classes = waits.classes().filter(|&(_, from, _)| from >= least);
            let micros: u64 = classes.map(|(.., class)| class.micros[cause as usize]).sum();
            text.sample(name, &format!("{{cause=\"{label}\"}}"), micros as f64 / 1e6);
        }
    }

    if let steps @ [first, ..] = report.since_last_loss() {
        let name = "last_recovery_seconds";
        text.family(name, "gauge", "When each phase ended, from the view that lost a member");
        for (index, phase) in ["remaster", "scan", "replay"].into_iter().enumerate() {
            // A later view takes over the phases that it finds unfinished.
            let end = steps.iter().find_map(|step| {
                let late = step.started_us.saturating_sub(first.started_us) as f64 / 1e6;
                Some(late + [step.remaster_ms, step.scan_ms, step.replay_ms][index]? / 1e3)
            });
            if let Some(seconds) = end {
                text.sample(name, &format!("{{phase=\"{phase}\"}}"), seconds);
            }
        }
    }
    text.into()
}

fn block_servers(text: &mut Exposition, spread: &Spread) {
    type Figure = fn(&BlockServerStatus) -> Option<u64>;
    let figures: [(_, _, Figure); 4] = [
        (
            "block_server_in_sync",
            "1 while the root hears the block server, and that is in sync",
            |it| Some((it.state == BlockServerState::InSync).into()),
        ),
        ("block_server_slices", "The slices that it holds", |it| Some(it.slices as u64)),
        ("block_server_bytes", "The size of its blocks", |it| Some(it.condition?.block_bytes)),
        ("block_server_free_bytes", "The room on its disk", |it| Some(it.condition?.free_bytes)),
    ];
    for (name, help, figure) in figures {
        text.family(name, "gauge", help);
        for (server, value) in spread.servers.iter().filter_map(|it| Some((it, figure(it)?))) {
            let BlockServerStatus { id, address, zone, .. } = server;
            let labels = format!("{{id=\"{}\",address={address:?},zone={zone:?}}}", id.0 + 1);
            text.sample(name, &labels, value as f64);
        }
    }
    for (name, help, count) in [
        ("slices_short", "Slices that are short of copies", spread.short.len()),
        ("slices_unavailable", "Those that have no majority", spread.unavailable.len()),
        ("slices_moving", "Slices that are on their way to another server", spread.moving),
    ] {
        text.family(name, "gauge", help);
        text.sample(name, "", count as f64);
    }
}
