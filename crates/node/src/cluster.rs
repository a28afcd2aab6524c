//! What the cluster page shows: the view, each member's report, and who came and went.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_host::timeout;
use baton_membership::Membership;
use baton_model::{LifeId, Member, NodeId, View, ViewNumber};
use baton_sql::Recovery;
use baton_storage::{Mirror, Spread};
use futures::future::{join_all, join3};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::node::State;
use crate::operator;

/// A member that takes longer to report is shown as silent.
const REPORT_TIME: Duration = Duration::from_millis(400);
const CHANGES_KEPT: usize = 32;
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

/// How a view's members differ from those of the last view that this process adopted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Change {
    view: ViewNumber,
    members: usize,
    joined: Vec<NodeId>,
    gone: Vec<NodeId>,
    /// How long ago the first of those was last heard.
    silence_ms: Option<f64>,
}

/// A node that this process has seen as a member, and that has not come back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Departure {
    /// The life that ended.
    life: LifeId,
    sql: String,
}

#[derive(Default)]
pub(crate) struct Changes {
    members: Vec<Member>,
    recent: VecDeque<Change>,
    departures: BTreeMap<NodeId, Departure>,
}

impl Changes {
    /// `life` is the one that adopts the view. In its first view, it can't tell who has just gone.
    pub fn adopt(&mut self, life: LifeId, view: &View, membership: &Membership) {
        let before = std::mem::replace(&mut self.members, view.members.clone());
        let departure = |it: &Member| (it.node, Departure { life: it.life, sql: it.sql.clone() });
        self.departures.extend(before.iter().map(departure));
        self.departures.retain(|&node, _| view.members.iter().all(|member| member.node != node));
        let was_there = before.iter().any(|member| member.life == life);
        let gone = before.iter().filter(|member| was_there && !view.has(member.life));
        let joined = view.members.iter().filter(|member| match was_there {
            true => !before.contains(member),
            false => member.admitted == view.number,
        });
        let silence = gone.clone().filter_map(|member| membership.silence_of(member)).max();
        let change = Change {
            silence_ms: silence.map(|time| time.as_secs_f64() * 1e3),
            view: view.number,
            members: view.members.len(),
            joined: joined.map(|member| member.node).collect(),
            gone: gone.map(|member| member.node).collect(),
        };
        if !(change.joined.is_empty() && change.gone.is_empty()) {
            self.recent.drain(..self.recent.len().saturating_sub(CHANGES_KEPT - 1));
            self.recent.push_back(change);
        }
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
    let (reports, mirrors, spread) =
        join3(join_all(view.members.iter().map(ask)), state.mirrors(), state.spread()).await;
    let recoveries =
        Recovery::from_parts(reports.iter().flatten().flat_map(|it| it.recoveries.clone()));
    let nodes = Vec::from_iter(view.members.iter().zip(reports).map(|(member, report)| {
        let buckets = view.buckets.iter().filter(|bucket| bucket.master == member.life).count();
        json!({
            "id": member.node, "life": member.life, "sql": member.sql, "buckets": buckets,
            "report": report,
        })
    }));
    let storage = mirrors.iter().map(|Mirror { address, state, disk_use, uptime, .. }| {
        json!({
            "address": address, "state": state.to_string(), "percent": state.percent(),
            "disk_use": disk_use, "uptime_s": uptime.map(|time| time.as_secs()),
        })
    });
    let storage: Vec<_> = storage.collect();
    let sick = state.sick_nodes().into_iter();
    let sick: Vec<_> = sick.map(|(id, why)| json!({ "id": id, "why": why.to_string() })).collect();
    json!({
        "view": view.number, "unretired": view.unretired, "nodes": nodes, "storage": storage,
        "sick": sick, "blocks": spread.as_ref().map(describe_spread), "recoveries": recoveries,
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
        "slices_moving": spread.moving,
    })
}

/// Each is null if it can't be read now. They need locks and blocks, so the page asks for them apart.
pub(crate) async fn busiest(state: &State) -> Value {
    let uses = ["seq_tup_read", "idx_tup_fetch", "n_tup_ins", "n_tup_upd", "n_tup_del"];
    let leading = async |view, by| baton_sql::leading_rows(&state.engine, view, by).await.ok();
    json!({
        "rows": leading("baton_hot_rows", &[]).await,
        "statements": leading("pg_stat_statements", &["total_exec_time"]).await,
        "tables": leading("pg_stat_user_tables", &uses).await,
    })
}
