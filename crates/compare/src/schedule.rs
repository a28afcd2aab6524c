//! Plays one interleaving of several sessions' statements on both servers, and judges the result.
//!
//! PostgreSQL goes first. It grants a lock before the releasing statement returns, so after each
//! step it is known for certain who still waits. Baton must then answer the same steps in the same
//! way, and leave the same ones waiting. No verdict rests on how long anything takes.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::future::try_join_all;
use itertools::Itertools;
use tokio_postgres::Config;

use crate::client::{Answer, Connection};
use crate::generate::Statement;

/// How long a step that should end may take.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long Baton may go on naming a blocker that has let go.
const LAG: Duration = Duration::from_millis(200);
const POLL: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct Step {
    pub session: usize,
    pub sql: String,
    pub pace: Pace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// It is sent when its session is free.
    InTurn,
    /// Also, nothing else is sent until it ends, as a timeout will make it.
    ToItsEnd,
    /// It is left out if its session is waiting.
    IfFree,
}

#[derive(Clone, Default)]
pub struct Schedule {
    pub name: String,
    pub setup: Vec<String>,
    /// More of it for PostgreSQL alone, which makes that keep a rule of Baton's own.
    pub postgres_setup: Option<&'static str>,
    pub steps: Vec<Step>,
}

/// What a step did, and how the sessions stood after it.
#[derive(Clone, Default)]
struct Moment {
    was_sent: bool,
    /// For each waiting session, those that it waits for.
    waits: BTreeMap<usize, Vec<usize>>,
}

#[derive(Default)]
struct Transcript {
    moments: Vec<Moment>,
    /// By step.
    answers: BTreeMap<usize, Answer>,
    /// The tables at the end, unless some session was still waiting.
    tables: Vec<Answer>,
}

pub enum Verdict {
    Same,
    /// Other transactions got `40001`, and the rest match a serial order.
    Serializable,
    Different(String),
}

/// A server, with a connection for each session and one to watch them from.
pub struct Stage {
    schema: String,
    watcher: Connection,
    sessions: Vec<Connection>,
    pids: Vec<String>,
}

type Pending<'a> = (usize, Pin<Box<dyn Future<Output = anyhow::Result<Answer>> + 'a>>);

impl Stage {
    /// The sessions are dealt out to `nodes`.
    pub async fn new(nodes: &[Config], schema: &str, sessions: usize) -> anyhow::Result<Stage> {
        let watcher = Connection::open(&nodes[0], schema).await?;
        let places = nodes.iter().cycle().take(sessions);
        let sessions = try_join_all(places.map(|node| Connection::join(node, schema))).await?;
        let pids = try_join_all(sessions.iter().map(|each| each.must("SELECT pg_backend_pid()")));
        let pids = pids.await?.concat().concat();
        Ok(Stage { schema: schema.into(), watcher, sessions, pids })
    }

    pub async fn close(self) -> anyhow::Result<()> {
        self.watcher.close(&self.schema).await
    }

    async fn blockers(&self, session: usize) -> anyhow::Result<Vec<usize>> {
        let sql = format!("SELECT unnest(pg_blocking_pids({}))", self.pids[session]);
        let pids = self.watcher.must(&sql).await?.concat();
        Ok(self.pids.iter().positions(|pid| pids.contains(pid)).collect())
    }

    /// Gives the session's answer, or else those that it waits for. `expected` are the ones that it
    /// should wait for, where that is known.
    async fn settle(
        &self,
        session: usize,
        pending: &mut Pending<'_>,
        expected: Option<&[usize]>,
    ) -> anyhow::Result<Result<Answer, Vec<usize>>> {
        let start = Instant::now();
        loop {
            if let Ok(answer) = tokio::time::timeout(POLL, &mut pending.1).await {
                return answer.map(Ok);
            }
            let (blockers, waited) = (self.blockers(session).await?, start.elapsed());
            let is_settled = match expected {
                None => true,
                Some([]) => waited > PATIENCE,
                Some(expected) => waited > LAG || blockers.iter().any(|by| expected.contains(by)),
            };
            match blockers.is_empty() {
                false if is_settled => return Ok(Err(blockers)),
                true if waited > PATIENCE => bail!("step {} neither ends nor waits", pending.0),
                _ => {}
            }
        }
    }

    async fn play(
        &self,
        schedule: &Schedule,
        guide: Option<&Transcript>,
    ) -> anyhow::Result<Transcript> {
        let setup = schedule.setup.iter().map(String::as_str);
        for sql in setup.chain(schedule.postgres_setup.filter(|_| guide.is_none())) {
            self.watcher.must(sql).await?;
        }
        let (mut transcript, mut pending) = (Transcript::default(), BTreeMap::<_, Pending>::new());
        for (at, step) in schedule.steps.iter().enumerate() {
            let guide = guide.map(|guide| &guide.moments[at]);
            let is_free = !pending.contains_key(&step.session);
            let was_sent =
                step.pace != Pace::IfFree || is_free && guide.is_none_or(|guide| guide.was_sent);
            if was_sent {
                if let Some((earlier, answer)) = pending.remove(&step.session) {
                    let answer = tokio::time::timeout(PATIENCE, answer).await;
                    transcript.answers.insert(earlier, answer.context("a wait never ends")??);
                }
                let (connection, sql) = (&self.sessions[step.session], step.sql.clone());
                let answer = async { connection.ask(&Statement::plain(sql)).await };
                pending.insert(step.session, (at, Box::pin(answer)));
            }
            // An answer may free the others, so they are all looked at again.
            let (mut waits, mut sessions) =
                (BTreeMap::new(), pending.keys().copied().collect_vec());
            sessions.sort_by_key(|session| *session != step.session);
            while let Some(&session) = sessions.iter().find(|each| !waits.contains_key(*each)) {
                let expected = match guide {
                    _ if step.pace == Pace::ToItsEnd && session == step.session => Some(&[][..]),
                    Some(guide) => Some(guide.waits.get(&session).map_or(&[][..], Vec::as_slice)),
                    None => None,
                };
                let awaited = pending.get_mut(&session).expect("it is pending");
                match self.settle(session, awaited, expected).await? {
                    Err(blockers) => drop(waits.insert(session, blockers)),
                    Ok(answer) => {
                        // PostgreSQL sends an error before it releases that transaction's locks.
                        if guide.is_none() && !matches!(answer, Answer::Success(_)) {
                            self.sessions[session].ask(&Statement::plain(String::new())).await?;
                        }
                        transcript.answers.insert(awaited.0, answer);
                        pending.remove(&session);
                        sessions.retain(|other| *other != session);
                        waits.clear();
                    }
                }
            }
            transcript.moments.push(Moment { was_sent, waits });
        }
        let is_finished = pending.is_empty();
        for (session, (_, mut answer)) in pending {
            while tokio::time::timeout(POLL, &mut answer).await.is_err() {
                let cancel = format!("SELECT pg_cancel_backend({})", self.pids[session]);
                self.watcher.must(&cancel).await?;
            }
        }
        let tables = self.clear().await?;
        Ok(Transcript { tables: if is_finished { tables } else { Vec::new() }, ..transcript })
    }

    /// Ends what the sessions have open, and reads and drops every table.
    async fn clear(&self) -> anyhow::Result<Vec<Answer>> {
        let schema = &self.schema;
        let reset = format!("ROLLBACK; RESET ALL; SET search_path = {schema}");
        for session in &self.sessions {
            // A cancel that came too late for its statement may strike the next.
            session.ask(&Statement::plain(reset.clone())).await?;
            session.must(&format!("{reset}; SELECT pg_advisory_unlock_all()")).await?;
        }
        let names = format!("SELECT tablename FROM pg_tables WHERE schemaname = '{schema}'");
        let mut tables = Vec::new();
        for name in self.watcher.must(&names).await?.concat().iter().sorted() {
            tables.push(self.watcher.ask(&Statement::plain(format!("TABLE {name}"))).await?);
        }
        self.watcher.empty(schema).await?;
        Ok(tables)
    }
}

impl Transcript {
    fn describe(&self, at: usize) -> String {
        let answer = match self.answers.get(&at) {
            Some(Answer::Success(success)) => format!("{} {:?}", success.count, success.rows),
            Some(error) => error.to_string(),
            None => "no answer".into(),
        };
        format!("{answer}; then {:?} wait", self.moments[at].waits.keys())
    }

    fn agrees(&self, other: &Transcript, at: usize) -> bool {
        self.answers.get(&at) == other.answers.get(&at)
            && self.moments[at].waits.keys().eq(other.moments[at].waits.keys())
    }
}

/// Whether the sessions that met no error got what they would get one after another, in some order.
async fn has_serial_order(
    postgres: &Stage,
    schedule: &Schedule,
    actual: &Transcript,
) -> anyhow::Result<bool> {
    let sent = actual.answers.iter().into_group_map_by(|(at, _)| schedule.steps[**at].session);
    let has_committed = |steps: &&Vec<(&usize, &Answer)>| {
        steps.iter().all(|(_, answer)| matches!(answer, Answer::Success(_)))
    };
    let committed = sent.values().filter(has_committed).sorted_by_key(|steps| steps[0].0);
    for order in committed.clone().permutations(committed.count()) {
        let order = order.into_iter().flatten().collect_vec();
        let steps = order.iter().map(|(at, _)| schedule.steps[**at].clone()).collect();
        let serial = postgres.play(&Schedule { steps, ..schedule.clone() }, None).await?;
        if serial.answers.values().eq(order.iter().map(|(_, answer)| *answer))
            && (actual.tables.is_empty() || serial.tables == actual.tables)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub async fn judge(
    schedule: &Schedule,
    baton: &Stage,
    postgres: &Stage,
) -> anyhow::Result<Verdict> {
    let name = &schedule.name;
    let expected = postgres.play(schedule, None).await.context(format!("{name} in PostgreSQL"))?;
    let actual = baton.play(schedule, Some(&expected)).await.context(format!("{name} in Baton"))?;
    let first = (0..schedule.steps.len()).find(|at| !actual.agrees(&expected, *at));
    if first.is_none() && actual.tables == expected.tables {
        return Ok(Verdict::Same);
    }
    let is_serializable =
        schedule.steps.iter().any(|step| step.sql.to_lowercase().contains("serializable"));
    let has_40001 = |side: &Transcript| side.answers.values().any(|each| each.state() == "40001");
    if is_serializable
        && (has_40001(&actual) || has_40001(&expected))
        && has_serial_order(postgres, schedule, &actual).await?
    {
        return Ok(Verdict::Serializable);
    }
    let mut report = format!("{name}\n");
    for (at, step) in schedule.steps.iter().enumerate() {
        if expected.moments[at].was_sent {
            report += &format!("  {}: {}\n", step.session, step.sql);
        }
        if !actual.agrees(&expected, at) {
            report += &format!("       PostgreSQL: {}\n", expected.describe(at));
            report += &format!("       Baton:      {}\n", actual.describe(at));
            // What a waiting step got is explained by those that follow.
            if !actual.moments[at].waits.keys().eq(expected.moments[at].waits.keys())
                || actual.moments[at].waits.is_empty()
            {
                break;
            }
        }
    }
    Ok(Verdict::Different(report + if first.is_none() { "  The tables differ.\n" } else { "" }))
}

/// Counts verdicts, and prints each difference.
#[derive(Default)]
pub struct Score {
    same: usize,
    serializable: usize,
    pub different: usize,
}

impl Score {
    pub fn add(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Same => self.same += 1,
            Verdict::Serializable => self.serializable += 1,
            Verdict::Different(report) => {
                println!("{report}");
                self.different += 1;
            }
        }
    }

    /// Prints the score of so many `things`, and fails if any differed.
    pub fn conclude(&self, count: u64, things: &str) -> anyhow::Result<()> {
        println!("{count} {things}: {self}");
        anyhow::ensure!(self.different == 0, "the {things} differ");
        Ok(())
    }
}

impl std::fmt::Display for Score {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Score { same, serializable, different } = self;
        write!(
            f,
            "{same} as in PostgreSQL, {serializable} serializable with 40001 elsewhere, \
             {different} different"
        )
    }
}
