//! Reads the slot, hands on batches, and tells the source what the target has committed.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use baton_pgoutput::{Frame, Lsn, Message, Time};
use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, MissedTickBehavior};

use super::Standing;
use super::batch::{Batch, Cutter};
use super::replay::Replay;
use crate::client::{Connection, Purpose, refusal};
use crate::failure::stop;
use crate::progress::Progress;
use crate::sql::{Name, parse};
use crate::{Failure, Follower, Result, source};

/// A batch is cut this often if the target is ready for one. Otherwise it grows.
const TICK: Duration = Duration::from_millis(20);
/// PostgreSQL sends each message by itself. That takes most of its time, unless we stop reading for long enough
/// that its kernel collects them (journal/following.md).
const REST: Duration = Duration::from_millis(20);
/// How often the source hears from us, and a position is stored that no change has led to.
const REPORT: Duration = Duration::from_secs(1);
/// The source is asked to answer each report, but may be going through a long transaction that isn't ours.
const SILENCE: Duration = Duration::from_secs(120);
/// How long the slot's last reader may take to let go of it.
const RELEASE: Duration = Duration::from_secs(3);

pub struct Stream {
    connection: Connection,
    cutter: Cutter,
    /// Set once all has been read that had come.
    rests_until: Option<Instant>,
}

impl Stream {
    pub async fn open(follower: &Follower, progress: &Progress, limit: Lsn) -> Result<Self> {
        let (mut source, mut target, mut connection) = futures::try_join!(
            follower.source.connect(Purpose::Reading),
            follower.target.connect(Purpose::Reading),
            follower.source.connect(Purpose::Replication)
        )?;
        let types = source.rows("SELECT oid, typname FROM pg_type WHERE oid < 10000").await?;
        let types = types
            .into_iter()
            .map(|[oid, name]| Ok((parse(&oid)?, Name { schema: "pg_catalog".into(), name })));
        let copied = target.rows("SELECT source_oid, copied_at FROM baton_follow.tables").await?;
        let copied = copied.into_iter().map(|[oid, at]| Ok((parse(&oid)?, Lsn(parse(&at)?))));
        let (types, copied) =
            (types.collect::<Result<_>>()?, copied.collect::<Result<BTreeMap<_, _>>>()?);

        let (name, position, began) = (progress.name(), progress.position, Instant::now());
        // It starts at what the slot has confirmed.
        let command = format!(
            "START_REPLICATION SLOT {name} LOGICAL 0/0 (proto_version '1', publication_names '{name}')"
        );
        let started = loop {
            match connection.start_copy(&command).await {
                Err(failure) if failure.has_code(&["55006"]) && began.elapsed() < RELEASE => {
                    tokio::time::sleep(TICK).await
                }
                ending => break ending,
            }
        };
        if started.as_ref().is_err_and(Failure::is_passing) {
            return Err(started.unwrap_err());
        }
        let last_copy = copied.values().copied().max().unwrap_or_default();
        let confirmed = source::require_no_gap(&mut source, progress, last_copy).await?;
        let mut cutter = Cutter::new(types, copied, position, limit);
        cutter.replay = Replay::new(confirmed, position, progress.last_commit(&mut target).await?);
        cutter.heeds_repeats = !source.is_baton;
        started.map(|()| Self { connection, cutter, rests_until: None })
    }

    /// Ends once it has handed on everything before the limit.
    pub async fn run(mut self, batches: Sender<Batch>, standing: &Standing) -> Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut reported, mut heard) = (Instant::now(), Instant::now());
        let mut is_proved = false;
        loop {
            if !is_proved && self.cutter.replay.is_none() {
                is_proved = true;
                standing.started.notify_one();
            }
            if self.cutter.is_at_limit() {
                self.cutter.cut();
                if self.cutter.full.is_empty() {
                    return Ok(());
                }
            }
            let is_reading = self.cutter.full.is_empty();
            tokio::select! {
                biased;
                now = ticks.tick() => {
                    let is_due = standing.is_awaited.get() || !is_proved || now > reported + REPORT;
                    if batches.capacity() > 0 && is_reading && (is_due || self.cutter.has_changes()) {
                        self.cutter.cut();
                    }
                    if is_due {
                        reported = now;
                        self.report(*standing.position.borrow(), is_reading);
                        self.connection.send().await?;
                    }
                    if now > heard + SILENCE && is_reading {
                        return Err(Failure::passing("the source's stream is silent"));
                    }
                }
                Ok(room) = batches.reserve(), if !is_reading => {
                    room.send(self.cutter.full.pop_front().expect("there is one"));
                    heard = Instant::now();
                }
                message = self.receive(), if is_reading => {
                    heard = Instant::now();
                    self.take(message?, standing)?;
                    while self.cutter.full.is_empty() && !self.cutter.is_at_limit() && let Some(message) = self.connection.at_hand() {
                        self.take(message, standing)?;
                    }
                    // The batches that are under way need their turn, however fast the source sends.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Nothing is lost if this is dropped.
    async fn receive(&mut self) -> Result<(u8, Bytes)> {
        if self.rests_until.is_none() && !self.connection.is_baton {
            match self.connection.receive().now_or_never() {
                Some(message) => return message,
                None => self.rests_until = Some(Instant::now() + REST),
            }
        }
        if let Some(end) = self.rests_until {
            tokio::time::sleep_until(end).await;
        }
        self.connection.receive().await.inspect(|_| self.rests_until = None)
    }

    fn report(&mut self, stored: Lsn, wants_reply: bool) {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let time = Time::from_unix_micros(now.as_micros() as i64);
        // What the slot has confirmed counts as proved. Zero confirms nothing.
        let stored = if self.cutter.replay.is_some() { Lsn(0) } else { stored };
        let status = Frame::Status {
            written: self.cutter.position,
            flushed: stored,
            applied: stored,
            time,
            wants_reply,
        };
        self.connection.put(b'd', |out| status.encode(out));
    }

    fn take(&mut self, (tag, body): (u8, Bytes), standing: &Standing) -> Result<()> {
        match tag {
            b'd' => match Frame::decode(body)? {
                // A change must not keep the whole buffer that it came in.
                Frame::Data { message, .. } => self
                    .cutter
                    .take(Message::decode(Bytes::copy_from_slice(&message))?, message.len()),
                Frame::Keepalive { end, wants_reply, .. } => {
                    self.cutter.pass(end)?;
                    if wants_reply {
                        self.report(*standing.position.borrow(), false);
                    }
                    Ok(())
                }
                Frame::Status { .. } => stop!("the source has sent what only a subscriber may"),
            },
            b'E' => Err(self.connection.refusal(&body)),
            // Release 18 only warns that the publication is missing, and passes over its changes.
            b'N' if refusal(&body).has_code(&["55000"]) => {
                Err(self.connection.refusal(&body).during("there is a gap"))
            }
            b'c' | b'C' => Err(Failure::passing("the source has ended its stream")),
            _ => Ok(()),
        }
    }
}
