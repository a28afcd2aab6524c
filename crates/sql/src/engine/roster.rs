//! Knows of the sessions that are between two nodes, also if their last node has died. From level 2.
//!
//! Each node tells the oldest members, the *keepers*, when a session behind a proxy comes and goes. One that
//! has lost its node stays with them for [`MOVING_TIME`], since its proxy may be gone too.
//!
//! From level 3 they also say when a session on the [roll](super::roll) is *overdue*.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_host::Instant;
use baton_model::{Evicted, HashMap, Level, LifeId, View, ViewNumber};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::peers::{Answer, Peers, Question};
use super::registry::MOVING_TIME;
use super::{Activity, Phase, Which};

const KEEPERS: usize = 3;
/// How long a session behind a proxy may be on no node. A proxy holds its client for half of that.
pub(super) const ABSENCE: Duration = Duration::from_secs(60);

/// Sessions go by their [origin](Activity::origin).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Whereabouts {
    Seated(Box<Activity>),
    /// It may be resumed.
    Left(u64),
    Ended(u64),
    /// Its proxy has closed its connection, and so has died unless it resumes it at once. From level 3.
    Dropped(u64),
}

#[derive(Default)]
pub(super) struct Roster {
    own: Mutex<Own>,
    kept: Mutex<Kept>,
}

/// This life's sessions, and the keepers that have been told of them.
#[derive(Default)]
struct Own {
    sessions: BTreeMap<u64, Box<Activity>>,
    keepers: Vec<LifeId>,
}

#[derive(Default)]
struct Kept {
    seated: BTreeMap<LifeId, BTreeMap<u64, Box<Activity>>>,
    /// A session stays here though it is seated again, since a reader may have missed it on both nodes.
    absent: BTreeMap<(u64, i32), (Instant, Box<Activity>)>,
    /// When each of those lost its seat, oldest first.
    since: VecDeque<(Instant, (u64, i32))>,
    /// Until when each session that has lost its seat is waited for.
    due: HashMap<u64, Instant>,
    /// The same for those that had lost theirs before this life became a keeper.
    others_due: Option<Instant>,
}

fn keepers(view: &View) -> impl Iterator<Item = LifeId> {
    view.lives().take(if view.level < Level::SECOND { 0 } else { KEEPERS })
}

impl Kept {
    fn hear(&mut self, from: LifeId, news: Whereabouts) {
        let seated = self.seated.entry(from).or_default();
        match news {
            Whereabouts::Seated(session) => {
                self.due.remove(&session.origin);
                seated.insert(session.origin, session);
            }
            Whereabouts::Left(origin) => {
                seated.remove(&origin).into_iter().for_each(|it| self.note_absent(it, ABSENCE))
            }
            Whereabouts::Dropped(origin) => {
                seated.remove(&origin).into_iter().for_each(|it| self.note_absent(it, MOVING_TIME))
            }
            Whereabouts::Ended(origin) => {
                seated.remove(&origin);
                self.due.remove(&origin);
                self.absent
                    .extract_if((origin, 0)..=(origin, i32::MAX), |_, _| true)
                    .for_each(drop);
            }
        }
    }

    fn note_absent(&mut self, session: Box<Activity>, patience: Duration) {
        let (now, key) = (baton_host::now(), (session.origin, session.pid));
        self.since.push_back((now, key));
        self.due.insert(session.origin, now + patience);
        self.absent.insert(key, (now, session));
    }

    /// `None` if it has not heard of the session, and may have missed it.
    fn is_overdue(&self, origin: u64) -> Option<bool> {
        let now = baton_host::now();
        match self.due.get(&origin) {
            _ if self.seated.values().any(|it| it.contains_key(&origin)) => Some(false),
            Some(&due) => Some(due <= now),
            None => self.others_due.filter(|&due| due <= now).map(|_| true),
        }
    }

    fn catch_up(&mut self, view: &View) {
        let dead = Vec::from_iter(self.seated.extract_if(.., |&life, _| view.fences(life)));
        for (_, sessions) in dead {
            sessions.into_values().for_each(|it| self.note_absent(it, ABSENCE));
        }
        while let Some((at, key)) = self.since.pop_front_if(|it| it.0.elapsed() >= MOVING_TIME) {
            if self.absent.get(&key).is_some_and(|it| it.0 == at) {
                self.absent.remove(&key);
            }
        }
    }
}

impl Whereabouts {
    /// Without what the session is doing, which the keepers would never hear the end of.
    pub fn seated(activity: &Activity) -> Self {
        let (query, transaction_started, query_started, exported) = Default::default();
        let (phase, rest) =
            (Phase::Idle, Activity { detail: Default::default(), ..activity.clone() });
        Self::Seated(
            Activity { phase, query, transaction_started, query_started, exported, ..rest }.into(),
        )
    }
}

impl Peers {
    pub fn tell_keepers(&self, news: Whereabouts) {
        let mut own = self.roster.own.lock();
        match &news {
            Whereabouts::Seated(session) => own.sessions.insert(session.origin, session.clone()),
            Whereabouts::Left(origin)
            | Whereabouts::Ended(origin)
            | Whereabouts::Dropped(origin) => own.sessions.remove(origin),
        };
        own.keepers.iter().for_each(|&keeper| self.tell(keeper, news.clone()));
    }

    pub(super) fn hear(&self, from: LifeId, news: Whereabouts) {
        let (view, mut kept) = (self.life.view(), self.roster.kept.lock());
        kept.hear(from, news);
        kept.catch_up(&view);
    }

    /// Dates the absence of each dead life's sessions, and tells each new keeper of this life's.
    pub(super) fn update_roster(&self, view: &View) {
        {
            let (mut kept, now) = (self.roster.kept.lock(), baton_host::now());
            kept.catch_up(view);
            kept.due.retain(|_, due| now < *due + ABSENCE);
            if keepers(view).any(|it| it == self.life.id()) {
                kept.others_due.get_or_insert(now + ABSENCE);
            }
        }
        let mut own = self.roster.own.lock();
        for keeper in keepers(view).filter(|it| !own.keepers.contains(it)) {
            own.sessions.values().for_each(|it| self.tell(keeper, Whereabouts::Seated(it.clone())));
        }
        own.keepers = keepers(view).collect();
    }

    /// The sessions that have lately lost a node, each perhaps several times.
    pub async fn absent(self: &Arc<Self>, which: Which) -> Result<Vec<Activity>, Evicted> {
        let view = self.life.view();
        let asking = keepers(&view).map(|it| self.ask(it, Question::Absent(which, view.number)));
        let answers = self.life.until_ended(join_all(asking)).await?;
        Ok(answers.into_iter().flatten().flat_map(Answer::into_sessions).collect())
    }

    /// Says of each of these origins whether its session has been waited for long enough. `None` if no keeper has
    /// heard of it, as after a restart of all nodes.
    pub async fn overdue(
        self: &Arc<Self>,
        origins: Vec<u64>,
    ) -> Result<Vec<Option<bool>>, Evicted> {
        let view = self.life.view();
        let asking = keepers(&view).map(|it| self.ask(it, Question::Overdue(origins.clone())));
        let answers = self.life.until_ended(join_all(asking)).await?.into_iter();
        let opinions = Vec::from_iter(answers.filter_map(|answer| match answer? {
            Answer::Overdue(opinions) => Some(opinions),
            _ => None,
        }));
        let agreed = |at: usize| opinions.iter().filter_map(|it| it[at]).min();
        Ok((0..origins.len()).map(agreed).collect())
    }

    pub(super) fn judge_absences(&self, origins: &[u64]) -> Answer {
        let (view, mut kept) = (self.life.view(), self.roster.kept.lock());
        kept.catch_up(&view);
        Answer::Overdue(origins.iter().map(|&origin| kept.is_overdue(origin)).collect())
    }

    pub(super) async fn list_absent(&self, which: Which, askers: ViewNumber) -> Answer {
        let Ok(view) = self.life.wait_for_view(|view| view.number >= askers).await else {
            return Answer::Gone;
        };
        let mut kept = self.roster.kept.lock();
        kept.catch_up(&view);
        let wanted = kept.absent.values().map(|it| &it.1).filter(|it| which.includes(it));
        Answer::Activity(wanted.map(|it| (**it).clone()).collect())
    }
}
