//! Questions that a session puts to every member, for the views of the whole cluster.
//!
//! A member answers on the thread that read the question. One that is evicted first is left out.

use std::sync::{Arc, Weak};

use baton_cache::Cache;
use baton_host::Instant;
use baton_membership::{Channel, Life};
use baton_model::{BlockId, Evicted, HashMap, Level, LifeId, Member, ViewNumber};
use baton_transactions::{Database, HotRow, Xid};
use baton_values::Oid;
use futures::StreamExt;
use futures::future::{Either, join_all, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::cancels::names_of_cancel;
use super::pids::Lane;
use super::placement::{Advice, Crowd, Placement, Report};
use super::registry::{Detail, MOVING_TIME, Presence};
use super::roster::{Roster, Whereabouts};
use super::{
    Activity, Costs, DatabaseUsage, Engine, Handle, Registry, Signal, StatementKind,
    StatementTable, UsageTable, WaitTable, Waits, Which, Worker,
};
use crate::CancelKey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Statistics,
    Recoveries,
    Activity(Which),
    OpenTransactions,
    HotBlocks,
    HotRows,
    Waits,
    Checkpoint,
    /// The asker has checked that it may.
    Interrupt {
        pid: i32,
        terminate: bool,
    },
    Cancel {
        pid: i32,
        secret: i32,
    },
    /// End this session of yours, and say whether it may be resumed. With a `pid` of zero, which no
    /// session has, it only tells that the one which began on this connection is back on some node.
    Release {
        pid: i32,
        connection: u64,
    },
    Crowd,
    Statements,
    ForgetStatements(StatementKind),
    /// Each names a database.
    Usage(Oid),
    ForgetUsage(Oid),
    /// The sessions that have lately lost a node, by this view or a later one. From level 2.
    Absent(Which, ViewNumber),
    /// As `Activity`, with guests and each one's [`Detail`]. From level 3.
    Sessions(Which),
    /// For a keeper, of these origins. From level 3.
    Overdue(Vec<u64>),
    /// It takes the place of `Crowd` from level 3.
    Report,
    /// From level 3.
    Databases,
    /// From level 3.
    Unforwarded,
    /// End the resumptions of this session that are still arriving. From level 4.
    DismissCandidates {
        pid: i32,
        origin: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Statistics(baton_cache::Statistics),
    Recoveries(Vec<baton_cache::RecoveryReport>),
    Activity(Vec<Activity>),
    OpenTransactions(Vec<(Xid, u64)>),
    HotBlocks(Vec<(BlockId, [f32; 1])>),
    HotRows(Vec<HotRow>),
    Waits(Box<Waits>),
    Done,
    Failed(String),
    /// The session to interrupt is not here, or the one to release is over.
    Gone,
    Crowd(Crowd),
    /// Some block servers are away, so the question may be asked again.
    Outage,
    Statements(Costs),
    Usage(Vec<(Oid, baton_query::Usage)>),
    Sessions(Vec<(Activity, Detail)>),
    /// `None` for a session that the keeper may have missed.
    Overdue(Vec<Option<bool>>),
    Report(Report),
    Databases(Vec<(Oid, DatabaseUsage)>),
    Unforwarded(Vec<super::statements::Unforwarded>),
}

impl Answer {
    pub fn into_sessions(self) -> Vec<Activity> {
        match self {
            Self::Activity(sessions) => sessions,
            Self::Sessions(sessions) => {
                sessions.into_iter().map(|(rest, detail)| Activity { detail, ..rest }).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Clients decide how many sessions and locks there are, and very long messages would hold up
    /// all others on their link.
    fn fitted(self) -> Self {
        const ENVELOPE: usize = 4096;
        let mut encoded = Vec::new();
        baton_wire::encode(&self, &mut encoded);
        match encoded.len() {
            length if length + ENVELOPE <= baton_wire::MAX_FRAME => self,
            length => {
                Self::Failed(format!("its list has {length} bytes, which is too long to send"))
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Ask(u64, Question),
    Answer(u64, Answer),
    /// From level 2.
    Tell(Whereabouts),
    /// To the oldest member, which answers with the next. Both are from level 3.
    WantAdvice,
    Advice(Advice),
}

pub(crate) struct Peers {
    pub(super) life: Arc<Life>,
    pub(super) engine: Weak<Engine>,
    pub(super) placement: Placement,
    pub(super) roster: Roster,
    /// Set once storage is known to say that somebody has listed the sessions.
    pub(super) noted_listing: tokio::sync::OnceCell<()>,
    pub(super) lacks_entries: tokio::sync::Notify,
    pub(super) roll_key: baton_wire::Secret,
    /// Seals the settings that a session's role could not give itself on its next node.
    pub voucher_key: baton_wire::Secret,
    pub(super) cache: Cache,
    pub(super) database: Database,
    pub(super) sessions: Arc<Registry>,
    pub(super) waits: Arc<WaitTable>,
    statements: Arc<StatementTable>,
    usage: Arc<UsageTable>,
    workers: Arc<[Worker]>,
    asked: Mutex<Asked>,
    /// How many lives have ended, and when this one learned of the last.
    deaths: Mutex<(usize, Instant)>,
}

#[derive(Default)]
struct Asked {
    last: u64,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
}

pub(super) fn ended_lives(view: &baton_model::View) -> usize {
    view.last_life.0 as usize - view.members.len()
}

impl Peers {
    pub fn start(
        life: &Arc<Life>,
        cache: &Cache,
        database: &Database,
        engine: &Arc<Engine>,
    ) -> Arc<Self> {
        let (cache, sessions, asked) = (cache.clone(), engine.sessions.clone(), Mutex::default());
        let peers = Arc::new(Self {
            life: life.clone(),
            engine: Arc::downgrade(engine),
            placement: Placement::default(),
            roster: Roster::default(),
            noted_listing: Default::default(),
            lacks_entries: Default::default(),
            roll_key: life.secret().for_purpose("roll"),
            voucher_key: life.secret().for_purpose("settings"),
            cache,
            database: database.clone(),
            sessions,
            waits: engine.waits.clone(),
            statements: engine.statements.clone(),
            usage: engine.usage.clone(),
            workers: engine.workers.clone(),
            asked,
            deaths: Mutex::default(),
        });
        let handler = peers.clone();
        life.on_message(Channel::Sql, move |from, bytes| {
            if let Some(message) = handler.life.decode(from, bytes) {
                handler.receive(from, message);
            }
        });
        peers
    }

    /// Each member's answer, this node's included, in order of node ID.
    pub async fn ask_all(
        self: &Arc<Self>,
        question: Question,
    ) -> Result<Vec<(Member, Answer)>, Evicted> {
        let mut members = self.life.view().members.clone();
        members.sort_by_key(|member| member.node);
        let answers =
            join_all(members.iter().map(|member| self.ask(member.life, question.clone())));
        let answers = self.life.until_ended(answers).await?;
        Ok(members
            .into_iter()
            .zip(answers)
            .filter_map(|(by, answer)| Some((by, answer?)))
            .collect())
    }

    /// It waits only for the session's node, so that a slow bystander holds up nothing.
    pub async fn cancel(self: &Arc<Self>, CancelKey { pid, secret }: CancelKey) {
        let view = self.life.view();
        let may_have_it =
            |it: &&Member| view.level >= Level::THIRD || Lane::of(it, view.level).has(pid);
        let asking = view.members.iter().filter(may_have_it);
        let asking = asking.map(|it| self.ask(it.life, Question::Cancel { pid, secret }));
        let is_found = FuturesUnordered::from_iter(asking)
            .any(|answer| std::future::ready(matches!(answer, Some(Answer::Done))));
        let _evicted = self.life.until_ended(is_found).await;
    }

    /// Whether a life has ended so lately that its proxied sessions may be on no node yet.
    pub fn has_recent_death(&self) -> bool {
        let mut deaths = self.deaths.lock();
        let count = ended_lives(&self.life.view());
        if count > deaths.0 {
            *deaths = (count, baton_host::now());
        }
        count > 0 && deaths.1.elapsed() < MOVING_TIME
    }

    /// Notes the time of each death for [`Self::has_recent_death`], and keeps the roster.
    pub(super) async fn follow_views(self: Arc<Self>) {
        self.life.spawn(self.clone().enrol_latecomers());
        let (mut seen, mut had_roll) = (None, self.has_roll());
        while let Ok(view) = self.life.wait_for_view(|view| Some(view.number) != seen).await {
            seen = Some(view.number);
            if !std::mem::replace(&mut had_roll, self.has_roll()) && had_roll {
                self.life.spawn(self.clone().enrol_all());
            }
            self.has_recent_death();
            self.update_roster(&view);
        }
    }

    /// Waits until a session has ended, or its life is fenced. Says whether it may be resumed.
    pub async fn release(
        self: &Arc<Self>,
        life: LifeId,
        pid: i32,
        connection: u64,
        origin: u64,
        askers_connection: u64,
    ) -> baton_transactions::Result<bool> {
        // If storage has lost the session's history, its numbers come again, and may be the asker's own.
        if (life, connection) == (self.life.id(), askers_connection) {
            return Ok(!self.database.has_stored_ending(origin).await?);
        }
        // Such a life is of a history that storage has lost, and its number may never come again.
        if life > self.life.view().last_life && life > self.life.last_admitted().await? {
            return Ok(true);
        }
        self.life.wait_for_view(|view| life <= view.last_life).await?;
        let answer = self.life.until_ended(self.ask(life, Question::Release { pid, connection }));
        let is_buried = matches!(answer.await?, Some(Answer::Gone));
        Ok(!is_buried && !self.database.has_stored_ending(origin).await?)
    }

    /// A proxy that keeps its rules leaves no other seat, but any client can show one ticket again and again.
    /// Of two seats, at least one finds the other.
    pub fn release_other_seats(self: &Arc<Self>, session: &Arc<Handle>, own: u64) {
        let (peers, session) = (self.clone(), session.clone());
        self.life.spawn(async move {
            let (pid, origin) = (session.key.pid, session.activity.lock().origin);
            let clear = async |member| {
                let found = peers.ask(member, Question::Sessions(Which::Pid(pid))).await;
                let mut seats = found.map(Answer::into_sessions).unwrap_or_default();
                seats.retain(|it| it.origin == origin);
                // A candidate may be its heir, which has run nothing yet, and is resumed once more.
                if seats.iter().any(|it| it.detail.presence == Presence::Arriving)
                    && peers.life.view().level >= Level::FOURTH
                    && !session.has(Signal::Release)
                {
                    baton_host::observe!("written-at", Level::FOURTH.0.into());
                    peers.ask(member, Question::DismissCandidates { pid, origin }).await;
                }
                // A seat that was found while this one lasted can't be its heir.
                seats.retain(|it| it.detail.presence == Presence::Seated && !session.has_ended());
                let others = seats.iter().filter_map(Activity::connection).filter(|&it| it != own);
                join_all(others.map(|connection| {
                    baton_host::rare!("proxy: a second seat is released");
                    peers.ask(member, Question::Release { pid, connection })
                }))
                .await;
            };
            join_all(peers.life.view().lives().map(clear)).await;
        });
    }

    /// For whoever is waiting to drop the session's temporary objects.
    pub fn announce_return(self: &Arc<Self>, origin: u64) {
        let peers = self.clone();
        self.life.spawn(async move {
            let _evicted = peers.ask_all(Question::Release { pid: 0, connection: origin }).await;
        });
    }

    pub(super) fn tell(&self, member: LifeId, news: Whereabouts) {
        if member == self.life.id() {
            self.hear(member, news);
        } else {
            self.send(member, &Message::Tell(news));
        }
    }

    pub(super) fn send(&self, member: LifeId, message: &Message) {
        self.life.send(member, Channel::Sql, message);
    }

    pub(super) async fn ask(
        self: &Arc<Self>,
        member: LifeId,
        question: Question,
    ) -> Option<Answer> {
        if member == self.life.id() {
            return Some(self.answer(question).await);
        }
        let (sender, answer) = oneshot::channel();
        let number = {
            let asked = &mut *self.asked.lock();
            asked.waiting.retain(|_, asker| !asker.is_closed());
            asked.last += 1;
            asked.waiting.insert(asked.last, sender);
            asked.last
        };
        self.send(member, &Message::Ask(number, question));
        let evicted = std::pin::pin!(self.life.wait_for_view(|view| !view.has(member)));
        match select(answer, evicted).await {
            Either::Left((answer, _)) => answer.ok(),
            Either::Right(_) => None,
        }
    }

    fn receive(self: &Arc<Self>, from: LifeId, message: Message) {
        match message {
            Message::Ask(number, question) => {
                let peers = self.clone();
                self.life.spawn(async move {
                    let answer = Message::Answer(number, peers.answer(question).await.fitted());
                    peers.send(from, &answer);
                });
            }
            Message::Tell(news) => self.hear(from, news),
            Message::WantAdvice => self.keep_planning(),
            Message::Advice(advice) => self.hear_advice(advice),
            Message::Answer(number, answer) => {
                if let Some(asker) = self.asked.lock().waiting.remove(&number) {
                    let _ = asker.send(answer);
                }
            }
        }
    }

    async fn interrupt(self: &Arc<Self>, pid: i32, terminate: bool) -> Answer {
        let mut found = self.sessions.find(pid);
        // One that is arriving has no statement yet, and would forget the cancel.
        found.retain(|it| terminate || !it.is_arriving());
        let cancelled = found.iter().filter(|_| !terminate).flat_map(|it| names_of_cancel(it));
        let cancelled = Vec::from_iter(cancelled);
        for session in &found {
            if terminate { session.send(Signal::Terminate) } else { session.cancel() }
        }
        // A proxy may never hear of the end, and bring the session back once this life is gone.
        let stored = match found.iter().find(|it| terminate && it.is_resumable()) {
            Some(session) => {
                let origin = session.activity.lock().origin;
                self.end_for_good(vec![(pid, origin)]).await
            }
            None if found.is_empty() => return Answer::Gone,
            None if cancelled.is_empty() => return Answer::Done,
            None => self.store_cancel(cancelled).await,
        };
        match stored {
            Ok(()) => Answer::Done,
            Err(error) => Answer::Failed(error.to_string()),
        }
    }

    async fn answer(self: &Arc<Self>, question: Question) -> Answer {
        match question {
            Question::Statistics => Answer::Statistics(self.cache.statistics()),
            Question::Recoveries => Answer::Recoveries(self.cache.recoveries()),
            Question::Activity(which) => {
                let mut sessions = self.sessions.report(which, self.database.horizon());
                sessions.retain(|it| it.detail.presence != Presence::Guest);
                Answer::Activity(sessions)
            }
            Question::Sessions(which) => {
                let sessions = self.sessions.report(which, self.database.horizon()).into_iter();
                Answer::Sessions(
                    sessions.map(|it| (it.detail, it)).map(|it| (it.1, it.0)).collect(),
                )
            }
            Question::Overdue(origins) => self.judge_absences(&origins),
            Question::Absent(which, view) => self.list_absent(which, view).await,
            Question::OpenTransactions => {
                Answer::OpenTransactions(self.database.open_transactions())
            }
            Question::Crowd => Answer::Crowd(self.report().crowd),
            Question::Report => Answer::Report(self.report()),
            Question::HotBlocks => Answer::HotBlocks(self.cache.hot_blocks()),
            Question::HotRows => Answer::HotRows(self.database.hot_rows()),
            Question::Waits => Answer::Waits(self.waits.total().into()),
            Question::Statements => Answer::Statements(self.statements.total()),
            Question::Unforwarded => Answer::Unforwarded(self.statements.unforwarded()),
            Question::ForgetStatements(which) => {
                self.statements.forget(which);
                Answer::Done
            }
            Question::Usage(database) => Answer::Usage(self.usage.total(database)),
            Question::Databases => Answer::Databases(self.usage.of_databases(&self.workers)),
            Question::ForgetUsage(database) => {
                self.usage.forget(database);
                self.workers
                    .iter()
                    .for_each(|it| _ = it.statistics.lock().endings.remove(&database));
                Answer::Done
            }
            Question::Checkpoint => match self.cache.checkpoint().await {
                Ok(()) => Answer::Done,
                Err(baton_cache::CacheError::Outage) => Answer::Outage,
                Err(error) => Answer::Failed(error.to_string()),
            },
            Question::Interrupt { pid, terminate } => {
                Box::pin(self.interrupt(pid, terminate)).await
            }
            Question::Release { pid: 0, connection } => {
                self.sessions.note_return(connection);
                Answer::Done
            }
            Question::Release { pid, connection } => {
                if self.sessions.release(pid, connection).await {
                    Answer::Done
                } else {
                    Answer::Gone
                }
            }
            Question::DismissCandidates { pid, origin } => {
                self.sessions.find(pid).iter().for_each(|it| it.dismiss_if_arriving(origin));
                Answer::Done
            }
            Question::Cancel { pid, secret } => {
                match self.sessions.cancel(CancelKey { pid, secret }) {
                    true => Answer::Done,
                    false => Answer::Gone,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_no_frame_could_hold_becomes_a_failure() {
        let open = |count| Answer::OpenTransactions(vec![(Xid(u64::MAX), u64::MAX); count]);
        assert!(matches!(open(1_000_000).fitted(), Answer::OpenTransactions(_)));
        assert!(matches!(open(4_000_000).fitted(), Answer::Failed(_)));
    }
}
