//! What the cluster page shows: the view, each member's report, and the state of storage.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_host::timeout;
use baton_model::{LifeId, Member, NodeId, ViewNumber};
use baton_sql::Recovery;
use baton_storage::{Mirror, NEARLY_FULL, Room, Spread};
use futures::future::{join_all, join4};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::changes::{Absence, Change, Departure};
use crate::node::State;
use crate::operator;

/// A member that takes longer to report is shown as silent.
const REPORT_TIME: Duration = Duration::from_millis(400);
/// A wait for a lock that has lasted this long needs attention.
const LONG_WAIT: Duration = Duration::from_secs(3);

/// A node's figures. The counts of its cache start from zero with each life.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    /// When the figures were taken, so that an answer that travels slowly distorts no rate.
    pub uptime_ms: f64,
    pub can_commit: bool,
    pub is_sick: bool,
    pub long_waits: usize,
    pub life: Option<LifeId>,
    pub view: ViewNumber,
    pub members: usize,
    pub tables_to_upgrade: usize,
    pub sql: baton_sql::Statistics,
    pub cache: baton_cache::Statistics,
    pub transactions: baton_transactions::Statistics,
    pub recoveries: Vec<baton_cache::RecoveryReport>,
    pub changes: VecDeque<Change>,
    pub departures: BTreeMap<NodeId, Departure>,
}

/// A second message, which follows each report. A node of level 1 neither sends nor reads it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Supplement {
    absences: VecDeque<Absence>,
    latency_micros: [u64; 32],
    lacks_room: bool,
}

impl Supplement {
    pub fn of(state: &State, report: &Report) -> Self {
        let absences = state.changes.lock().absences.clone();
        Self { absences, latency_micros: report.sql.latency_micros, lacks_room: state.lacks_room() }
    }
}

impl Report {
    /// The work for the last view that lost a member, and for those after it. A life that has seen no
    /// loss begins with its first view, in which it may have replayed the logs of a cold start.
    pub fn since_last_loss(&self) -> &[baton_cache::RecoveryReport] {
        let is_loss = |view| self.changes.iter().any(|it| it.view == view && !it.gone.is_empty());
        &self.recoveries[self.recoveries.iter().rposition(|it| is_loss(it.view)).unwrap_or(0)..]
    }

    pub fn of(state: &State) -> Self {
        let (parts, view) = (state.current(), state.view());
        let parts = parts.as_ref();
        let (changes, departures) = {
            let changes = state.changes.lock();
            (changes.recent.clone(), changes.departures.clone())
        };
        Self {
            uptime_ms: state.started.elapsed().as_secs_f64() * 1e3,
            can_commit: state.can_commit(),
            is_sick: state.sickness().is_some(),
            long_waits: parts.map_or(0, |parts| parts.database.waiting_for(LONG_WAIT)),
            life: parts.map(|parts| parts.life.id()),
            view: view.number,
            members: view.members.len(),
            tables_to_upgrade: state.engine.tables_to_upgrade(),
            sql: state.engine.statistics(),
            cache: parts.map(|parts| parts.cache.statistics()).unwrap_or_default(),
            transactions: parts.map(|parts| parts.database.statistics()).unwrap_or_default(),
            recoveries: parts.map(|parts| parts.cache.recoveries()).unwrap_or_default(),
            changes,
            departures,
        }
    }
}

/// `page/types.d.ts` describes it.
pub(crate) async fn describe(state: &State) -> Value {
    let view = state.view();
    let ask = async |member: &Member| {
        let report = operator::report(state.membership().storage(), &member.peer, &state.secret);
        timeout(REPORT_TIME, report).await.ok().and_then(Result::ok)
    };
    let reports = join_all(view.members.iter().map(ask));
    let (reports, mirrors, spread, slots) =
        join4(reports, state.mirrors(), state.spread(), state.engine.slot_lags()).await;
    let recoveries =
        Recovery::from_parts(reports.iter().flatten().flat_map(|(it, _)| it.recoveries.clone()));
    let nodes = Vec::from_iter(view.members.iter().zip(reports).map(|(member, answer)| {
        let (report, supplement) = answer.unzip();
        let buckets = view.buckets.iter().filter(|bucket| bucket.master == member.life).count();
        json!({
            "id": member.node, "life": member.life, "sql": member.sql, "buckets": buckets,
            "report": report, "supplement": supplement,
        })
    }));
    let storage = mirrors.iter().map(|Mirror { address, state, disk_use, room, uptime, .. }| {
        json!({
            "address": address, "state": state.to_string(), "percent": state.percent(),
            "log_bytes": disk_use.map(|it| it.log_bytes), "room": room,
            "percent_full": room.map(Room::percent_full), "uptime_s": uptime.map(|time| time.as_secs()),
        })
    });
    let storage: Vec<_> = storage.collect();
    let sick = state.sick_nodes().into_iter();
    let sick: Vec<_> = sick.map(|(id, why)| json!({ "id": id, "why": why.to_string() })).collect();
    let now = baton_host::wall_clock().duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
    json!({
        "now_us": now.as_micros() as u64, "nearly_full": NEARLY_FULL,
        "view": view.number, "unretired": view.unretired, "nodes": nodes, "storage": storage,
        "sick": sick, "slots": slots, "blocks": spread.as_ref().map(describe_spread), "recoveries": recoveries,
    })
}

/// For the page, and for `baton status --json`.
pub fn describe_spread(spread: &Spread) -> Value {
    let servers = spread.servers.iter().map(|it| {
        json!({
            "id": it.id.0 + 1, "addr": it.address, "zone": it.zone, "state": it.state.to_string(),
            "slices": it.slices, "percent_full": it.percent_full(),
            "block_bytes": it.condition.map(|it| it.block_bytes),
            "free_bytes": it.condition.map(|it| it.free_bytes),
            "levels": it.condition.map(|it| it.levels),
        })
    });
    json!({
        "copies": spread.copies, "awaited_servers": spread.awaited, "servers": Vec::from_iter(servers),
        "short_slices": spread.short, "unavailable_slices": spread.unavailable,
        "slices_moving": spread.moving, "is_known": spread.is_known,
    })
}
