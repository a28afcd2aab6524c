//! The views of what is running: the members, their recoveries, and the sessions.

use baton_catalog::Predefined;
use baton_model::waits::Cause;
use baton_values::{Result, Value, timestamp_from_unix_micros};

use super::Recovery;
use super::table::{Output, row, set};
use crate::engine::{Activity, Answer, Phase, Presence, Question, add_costs};
use crate::environment::Environment;

const HIDDEN: &str = "<insufficient privilege>";

/// Each node writes its blocks in the background, all the time, so there is no checkpoint to count.
pub async fn writer(env: &Environment, out: &mut Output) -> Result<()> {
    let (mut written, mut taken) = (0, 0);
    for (_, answer) in env.ask_all(Question::Statistics).await? {
        let Answer::Statistics(node) = answer else { continue };
        written += node.blocks_written;
        taken += node.blocks_read + node.blocks_received;
    }
    row!(
        out,
        buffers_clean = written,
        buffers_alloc = taken,
        stats_reset = Value::Timestamp(env.service.attached_at)
    );
    Ok(())
}

pub async fn nodes(env: &Environment, out: &mut Output) -> Result<()> {
    for (member, answer) in env.ask_all(Question::Statistics).await? {
        let Answer::Statistics(node) = answer else { continue };
        row!(
            out,
            id = i32::from(member.node.0),
            life = member.life.0,
            address = member.sql,
            buckets = node.buckets_mastered,
            locks_mastered = node.locks_mastered,
            locks_held = node.locks_held,
            lock_bytes = node.lock_bytes,
            cached_blocks = node.cached_blocks,
            dirty_blocks = node.dirty_blocks,
            past_images = node.past_images,
            blocks_sent = node.blocks_sent,
            blocks_received = node.blocks_received,
            blocks_read = node.blocks_read,
            blocks_written = node.blocks_written,
            log_bytes = node.log_bytes,
            log_flushes = node.log_flushes,
            resident_bytes = node.resident_bytes,
        );
    }
    Ok(())
}

pub async fn waits(env: &Environment, out: &mut Output) -> Result<()> {
    for (member, answer) in env.ask_all(Question::Waits).await? {
        let Answer::Waits(waits) = answer else { continue };
        for (is_errand, least, class) in waits.classes() {
            for ((_, cause), micros) in Cause::ALL.into_iter().zip(class.micros) {
                row!(out, node_id = i32::from(member.node.0), is_errand = is_errand);
                set!(
                    out,
                    at_least_ms = least.as_millis() as u64,
                    transactions = class.transactions
                );
                set!(out, cause = cause, waited_ms = micros as f64 / 1000.0);
            }
        }
    }
    Ok(())
}

pub async fn recoveries(env: &Environment, out: &mut Output) -> Result<()> {
    let parts = env.ask_all(Question::Recoveries).await?.into_iter().flat_map(|(_, answer)| {
        if let Answer::Recoveries(parts) = answer { parts } else { Vec::new() }
    });
    for Recovery { whole, .. } in Recovery::from_parts(parts) {
        row!(
            out,
            view = whole.view.0,
            started = Value::Timestamp(timestamp_from_unix_micros(whole.started_us as i64)),
            locks_total = whole.locks_total,
            locks_touched = whole.locks_touched,
            log_bytes = whole.log_bytes,
            blocks_logged = whole.blocks_logged,
            blocks_replayed = whole.blocks_replayed,
            blocks_from_past_image = whole.blocks_from_past_image,
            remaster_ms = whole.remaster_ms,
            scan_ms = whole.scan_ms,
            replay_ms = whole.replay_ms,
        );
    }
    Ok(())
}

/// A statement's text is shown only to those with its role's rights.
pub async fn statements(env: &Environment, out: &mut Output) -> Result<()> {
    let lists =
        env.ask_all(Question::Statements).await?.into_iter().map(|(_, answer)| {
            if let Answer::Statements(costs) = answer { costs } else { Vec::new() }
        });
    let (directory, sees_all) = (env.access.directory(), env.has_power(Predefined::ReadAllStats));
    for (kind, (text, cost)) in add_costs(lists) {
        row!(out, userid = kind.role, dbid = kind.database, calls = cost.calls, rows = cost.rows);
        set!(
            out,
            total_exec_time = cost.total,
            min_exec_time = cost.least,
            max_exec_time = cost.most
        );
        set!(out, mean_exec_time = cost.mean(), stddev_exec_time = cost.deviation());
        match sees_all || directory.acts_as(env.access.role(), kind.role) {
            true => set!(out, queryid = kind.id as i64, query = &*text),
            false => set!(out, query = HIDDEN),
        }
    }
    Ok(())
}

/// The most frequent come first.
pub async fn unforwarded(env: &Environment, out: &mut Output) -> Result<()> {
    let mut counts = Vec::new();
    for (_, answer) in env.ask_all(Question::Unforwarded).await? {
        let Answer::Unforwarded(more) = answer else { continue };
        counts.extend(more);
    }
    let mut sums = std::collections::BTreeMap::new();
    for count in counts {
        sums.entry((count.kind, count.reason)).or_insert((count.text, 0)).1 += count.transactions;
    }
    let (mut sums, directory) = (Vec::from_iter(sums), env.access.directory());
    sums.sort_by_key(|(_, (_, transactions))| std::cmp::Reverse(*transactions));
    for ((kind, reason), (text, transactions)) in sums {
        let query = if directory.acts_as(env.access.role(), kind.role) { &text } else { HIDDEN };
        row!(out, userid = kind.role, dbid = kind.database, query = query, reason = reason);
        set!(out, transactions = transactions);
    }
    Ok(())
}

/// Below level 3, other nodes send no details. It errs on the side of showing an ID and a snapshot.
async fn estimate_details(env: &Environment, sessions: &mut [Activity]) -> Result<()> {
    let xids = super::contention::open_transactions(env).await?;
    for session in sessions.iter_mut().filter(|it| it.transaction_started.is_some()) {
        if session.node != env.service.life.node() {
            let own = session.connection().and_then(|it| xids.get(&it));
            session.detail.xid = own.and_then(|it| it.iter().max().copied());
            session.detail.snapshot = Some(env.service.database.horizon());
        }
    }
    Ok(())
}

/// The sessions of all nodes. What one is doing is shown only to those with its role's rights.
pub async fn activity(env: &Environment, out: &mut Output) -> Result<()> {
    let (directory, sees_all) = (env.access.directory(), env.has_power(Predefined::ReadAllStats));
    let mut sessions = env.listed_sessions().await?;
    if !env.service.peers.has_roll() {
        estimate_details(env, &mut sessions).await?;
    }
    for session in sessions {
        let database = directory.find_database(session.database);
        row!(out, datid = database.map(|it| it.oid), datname = database.map(|it| &it.name));
        let has_node = session.detail.presence != Presence::Absent;
        set!(out, node_id = has_node.then_some(i32::from(session.node.0)));
        set!(out, backend_xid = session.detail.xid.map(|it| it.0 as u32));
        set!(out, backend_xmin = session.detail.snapshot.map(|it| it.0 as u32));
        set!(out, pid = session.pid, application_name = &session.application);
        set!(
            out,
            usesysid = session.role,
            usename = directory.role(session.role).map(|it| &it.name)
        );
        if !sees_all && !directory.acts_as(env.access.role(), session.role) {
            set!(out, query = HIDDEN);
            continue;
        }
        let state = match session.phase {
            Phase::Idle => "idle",
            Phase::Active => "active",
            Phase::IdleInTransaction => "idle in transaction",
            Phase::IdleInFailedTransaction => "idle in transaction (aborted)",
        };
        set!(
            out,
            client_addr = session.client.map(|client| Value::from(client.ip())),
            client_port = session.client.map(|client| i32::from(client.port())),
            backend_type = "client backend",
            backend_start = Value::Timestamp(session.connected),
            xact_start = session.transaction_started.map(Value::Timestamp),
            query_start = session.query_started.map(Value::Timestamp),
            state_change = Value::Timestamp(session.phase_started),
            state = state,
            query = session.query.as_deref().unwrap_or_default(),
            wait_event_type = session.lock_wait().map(|_| "Lock"),
            wait_event = session.lock_wait().map(|wait| super::contention::event(env, wait)),
        );
    }
    Ok(())
}

/// No session uses it.
pub async fn gssapi(env: &Environment, out: &mut Output) -> Result<()> {
    for session in env.listed_sessions().await? {
        row!(out, pid = session.pid);
    }
    Ok(())
}
