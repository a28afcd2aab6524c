//! Who came and went, as far as this process knows.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, UNIX_EPOCH};

use baton_membership::{EndReason, Membership};
use baton_model::{LifeId, Member, NodeId, View, ViewNumber};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::node::State;
use crate::operator;

const CHANGES_KEPT: usize = 32;
/// How long a member has to tell a newcomer of the nodes that are out.
const TELLING_TIME: Duration = Duration::from_secs(5);

/// How a view's members differ from those of the last view that this process adopted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Change {
    pub view: ViewNumber,
    members: usize,
    joined: Vec<NodeId>,
    pub gone: Vec<NodeId>,
    /// How long ago the first of those was last heard.
    silence_ms: Option<f64>,
}

/// A node that has been a member, and has not come back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Departure {
    /// The life that ended.
    life: LifeId,
    sql: String,
}

/// A life that this process gave up by itself. No view shows that until the others act on it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Absence {
    /// The last view before it.
    view: ViewNumber,
    began_us: u64,
    why: String,
}

#[derive(Default)]
pub(crate) struct Changes {
    members: Vec<Member>,
    pub recent: VecDeque<Change>,
    pub departures: BTreeMap<NodeId, Departure>,
    pub absences: VecDeque<Absence>,
}

impl Changes {
    /// For a process that has found this view. Its members may all be dead.
    pub fn after(view: &View) -> Self {
        Self { members: view.members.clone(), ..Self::default() }
    }

    /// `view` is the last of that `life`.
    pub fn note_end(
        &mut self,
        view: &View,
        life: LifeId,
        why: &EndReason,
        membership: &Membership,
    ) {
        let why = match why {
            EndReason::Evicted => return,
            EndReason::Minority => format!("{why}{}", unheard(view, life, membership)),
            _ => why.to_string(),
        };
        let now = baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let absence = Absence { view: view.number, began_us: now.as_micros() as u64, why };
        remember(&mut self.absences, absence);
    }

    fn note_departures(&mut self, departures: impl IntoIterator<Item = (NodeId, Departure)>) {
        for (node, departure) in departures {
            if self.departures.get(&node).is_none_or(|known| known.life < departure.life) {
                self.departures.insert(node, departure);
            }
        }
        self.departures.retain(|&node, _| self.members.iter().all(|member| member.node != node));
    }

    /// `life` is the one that adopts the view. In its first view, it can't tell who has just gone.
    pub fn adopt(&mut self, life: LifeId, view: &View, membership: &Membership) {
        let before = std::mem::replace(&mut self.members, view.members.clone());
        let departure = |it: &Member| (it.node, Departure { life: it.life, sql: it.sql.clone() });
        self.note_departures(before.iter().map(departure));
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
            remember(&mut self.recent, change);
        }
    }
}

/// Names the other members that have been silent for at least half as long as any.
fn unheard(view: &View, life: LifeId, membership: &Membership) -> String {
    let others = view.members.iter().filter(|it| it.life != life);
    let silences = BTreeMap::from_iter(others.map(|it| (it.node, membership.silence_of(it))));
    let least = silences.values().flatten().max().map_or(Duration::ZERO, |it| *it / 2);
    let silent = silences.iter().filter(|(_, silence)| silence.is_none_or(|it| it >= least));
    match &Vec::from_iter(silent.map(|(node, _)| node.to_string()))[..] {
        [] => String::new(),
        [node] => format!(", since node {node} was silent"),
        nodes => format!(", since nodes {} were silent", nodes.join(", ")),
    }
}

fn remember<T>(recent: &mut VecDeque<T>, item: T) {
    recent.drain(..recent.len().saturating_sub(CHANGES_KEPT - 1));
    recent.push_back(item);
}

/// Learns from the members which nodes are out, so that restarts in turn forget none.
pub(crate) async fn inherit_departures(state: &State) {
    let ask = async |member: &Member| {
        let report = operator::report(state.membership().storage(), &member.peer, &state.secret);
        if let Ok(Ok((report, _))) = baton_host::timeout(TELLING_TIME, report).await {
            state.changes.lock().note_departures(report.departures);
        }
    };
    join_all(state.view().members.iter().map(ask)).await;
}
