//! A node's figures in Prometheus's text format.

use std::time::Duration;

use baton_host::WorkerTimes;
use baton_http::{Exposition, Labels};
use baton_model::waits::Cause;
use baton_sql::{SlotLag, Waits};
use baton_storage::{BlockServerState, BlockServerStatus, Mirror, MirrorState, Room, Spread};
use baton_transactions::feed::Unsealed;

use crate::cluster::Report;

/// A transaction that has waited this long in all counts as slow.
const SLOW: Duration = Duration::from_millis(64);

pub(crate) fn render(
    report: &Report,
    lacks_room: bool,
    shadows: usize,
    waits: &Waits,
    mirrors: &[Mirror],
    spread: Option<&Spread>,
    (slots, unsealed): (&[SlotLag], Unsealed),
) -> String {
    let mut text = Exposition::default();
    figures(&mut text, report);
    text.figure("storage_full", "1 while storage refuses this node new blocks", lacks_room.into());
    text.figure(
        "standby_blocks",
        "Cached blocks that it keeps to take over from another node",
        shadows as u64,
    );
    workers(&mut text);
    storage(&mut text, mirrors);
    spread.inspect(|spread| block_servers(&mut text, spread));
    lags(&mut text, slots);
    backlog(&mut text, unsealed);
    latencies(&mut text, report, waits);
    last_recovery(&mut text, report);
    text.into()
}

fn figures(text: &mut Exposition, report: &Report) {
    let Report { sql, cache, transactions, .. } = report;
    let figures = [
        ("can_commit", "1 while this node can commit", report.can_commit.into()),
        ("sick", "1 while this node is sick, and /health says why", report.is_sick.into()),
        ("view", "The number of the newest view", report.view.0.into()),
        ("members", "The nodes in the newest view", report.members as u64),
        ("life", "This node's life, or 0", report.life.unwrap_or_default().0.into()),
        ("resident_bytes", "The memory of this process", cache.resident_bytes.unwrap_or(0)),
        (
            "tables_to_upgrade",
            "Tables that an upgrade has yet to check",
            report.tables_to_upgrade as u64,
        ),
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
        ("second_ticks_total", "Those that replaced one out of order", transactions.second_ticks),
        ("questions_total", "Questions to other nodes about transactions", transactions.questions),
        ("lock_waits_total", "Waits for row, table and advisory locks", transactions.lock_waits),
        ("long_lock_waits", "Those that have now lasted 3 s", report.long_waits as u64),
        ("deadlocks_total", "Deadlocks broken by this node", transactions.deadlocks),
        ("errands_total", "Transactions sent to the home of a hot leaf", transactions.errands),
        ("posts_total", "Changes sent to the home of a hot leaf", transactions.posts),
        ("refused_posts_total", "Those that the home refused", transactions.refused_posts),
        ("additions_total", "Updates that were made as additions", transactions.additions),
        ("fold_rounds_total", "Rounds of questions to fold additions", transactions.fold_rounds),
        ("refetches_total", "Leaves that a pipeline had to fetch again", transactions.refetches),
    ];
    for (name, help, value) in figures {
        text.figure(name, help, value);
    }

    let sent = cache.blocks_sent_to.iter().map(|(node, blocks)| (label("node", node), *blocks));
    text.family("blocks_sent_to_total", "Blocks sent to each of the present members", sent);
}

fn workers(text: &mut Exposition) {
    let times = (0..baton_host::workers()).flat_map(|worker| {
        let WorkerTimes { working, polling } = baton_host::worker_times(worker);
        [("working", working), ("polling", polling)].map(|(state, time)| {
            ([label("worker", worker), label("state", state)].concat(), time.as_secs_f64())
        })
    });
    text.family(
        "worker_seconds_total",
        "Each worker's time at work, and polling for work in vain",
        times,
    );
}

fn storage(text: &mut Exposition, mirrors: &[Mirror]) {
    let in_sync = mirrors.iter().map(|it| (&*it.address, it.state == MirrorState::InSync));
    // A set that has begun to grow lacks its third mirror, whose address this node wasn't given.
    let in_sync = in_sync.chain((mirrors.len() == 2).then_some(("unknown", false)));
    text.family(
        "storage_in_sync",
        "1 while this node reaches the storage server, and that is in sync",
        in_sync.map(|(address, is_in_sync)| (label("address", address), u64::from(is_in_sync))),
    );
    let each = |figure: fn(Room) -> u64| {
        mirrors.iter().filter_map(move |it| Some((label("address", &it.address), figure(it.room?))))
    };
    text.family("storage_bytes", "What a storage server's folder takes", each(|it| it.used_bytes));
    text.family("storage_free_bytes", "The room left on its disk", each(|it| it.free_bytes));
}

fn lags(text: &mut Exposition, slots: &[SlotLag]) {
    type Figure = fn(&SlotLag) -> Option<u64>;
    let figures: [(_, _, Figure); 3] = [
        ("slot_lost", "1 if the replication slot is lost", |it| Some(it.is_lost.into())),
        ("slot_lag_bytes", "How much of the change feed it has not confirmed", |it| Some(it.bytes)),
        ("slot_max_lag_bytes", "The lag at which it will be lost", |it| it.most_bytes),
    ];
    for (name, help, figure) in figures.into_iter().filter(|_| !slots.is_empty()) {
        let samples = slots.iter().filter_map(|it| Some((label("slot", &it.name), figure(it)?)));
        text.family(name, help, samples);
    }
}

fn backlog(text: &mut Exposition, Unsealed { bytes, age }: Unsealed) {
    text.figure("feed_backlog_bytes", "This node's changes that are not in the stream yet", bytes);
    let age = [(Vec::new(), age.as_secs_f64())];
    text.family("feed_backlog_seconds", "How long ago the oldest of them committed", age);
}

fn latencies(text: &mut Exposition, Report { sql, .. }: &Report, waits: &Waits) {
    // Bucket `i` ends at 2^(i + 1) microseconds, and the last has no end.
    let ends = (1..sql.latency.len()).map(|power| (1u64 << power) as f64 / 1e6);
    text.histogram(
        "transaction_seconds",
        "The time from a transaction's start to its commit",
        sql.busy.as_secs_f64(),
        ends.chain([f64::INFINITY]).zip(sql.latency).collect(),
    );

    for (name, help, least) in [
        ("wait_seconds_total", "What transactions have waited for", Duration::ZERO),
        ("slow_wait_seconds_total", "The same for those that waited 64 ms or more", SLOW),
    ] {
        let seconds = Cause::ALL.map(|(cause, name)| {
            let classes = waits.classes().filter(|&(_, from, _)| from >= least);
            let micros: u64 = classes.map(|(.., class)| class.micros[cause as usize]).sum();
            (label("cause", name), micros as f64 / 1e6)
        });
        text.family(name, help, seconds);
    }
}

fn last_recovery(text: &mut Exposition, report: &Report) {
    let steps @ [first, ..] = report.since_last_loss() else { return };
    let ends =
        ["remaster", "scan", "replay"].into_iter().enumerate().filter_map(|(index, phase)| {
            // A later view takes over the phases that it finds unfinished.
            steps.iter().find_map(|step| {
                let late = step.started_us.saturating_sub(first.started_us) as f64 / 1e6;
                let end = [step.remaster_ms, step.scan_ms, step.replay_ms][index]? / 1e3;
                Some((label("phase", phase), late + end))
            })
        });
    text.family(
        "last_recovery_seconds",
        "When each phase ended, from the view that lost a member",
        ends,
    );
}

fn label(name: &'static str, value: impl ToString) -> Labels {
    vec![(name, value.to_string())]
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
        let samples = spread.servers.iter().filter_map(
            |it @ BlockServerStatus { id, address, zone, .. }| {
                let labels =
                    [label("id", id.0 + 1), label("address", address), label("zone", zone)];
                Some((labels.concat(), figure(it)?))
            },
        );
        text.family(name, help, samples);
    }
    for (name, help, count) in [
        ("slices_short", "Slices that are short of copies", spread.short.len()),
        ("slices_unavailable", "Those that have no majority", spread.unavailable.len()),
        ("slices_moving", "Slices that are on their way to another server", spread.moving),
    ] {
        text.figure(name, help, count as u64);
    }
}
