//! `START_REPLICATION`: sends a slot's stream, and stores what the consumer confirms.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_host::{Instant, now};
use baton_model::{HashMap, HashSet};
use baton_pgoutput::{Frame, Lsn, Options, Time};
use baton_transactions::feed::{Claim, Cursor, Position};
use baton_values::{Oid, Result, sql_error};
use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{Either, select};
use tokio::sync::Notify;

use crate::environment::Environment;
use crate::replication::{Plugin, no_publication, refusal, require_right};
use crate::runner::{Outcome, Runner, Stop, terminated};
use crate::session::Conversation;
use crate::session::parting::{check_signal, leaving};
use crate::{Client, Reply, Request};

/// A confirmation is a commit, so those that follow each other more closely share one.
const CONFIRMATION_SPACING: Duration = Duration::from_millis(200);
/// How often the role, the publications and the slot are looked at again.
const CHECK_PERIOD: Duration = Duration::from_secs(1);
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(10);
/// The kinds of message that a consumer sends, with their lengths.
const FROM_CONSUMER: [(u8, usize); 2] = [(b'r', 34), (b'h', 25)];
const FLUSH_BYTES: usize = 128 << 10;
/// It takes this many items between two looks at its client, even if none is to be sent.
const ITEMS_PER_TURN: usize = 2048;

/// What the consumer has confirmed. It is stored beside the sending, which waits for no commit.
#[derive(Default)]
struct Confirmations {
    highest: Cell<Position>,
    stored: Cell<Position>,
    has_risen: Notify,
}

impl Confirmations {
    fn hear(&self, position: Position) {
        if position > self.highest.get() {
            self.highest.set(position);
            self.has_risen.notify_one();
        }
    }

    async fn store(&self, env: &Environment, claim: &Claim) -> Result<()> {
        let highest = self.highest.get();
        if highest > self.stored.get() {
            env.on_feed(claim.confirm(highest)).await?.map_err(|it| refusal(claim.name(), it))?;
            self.stored.set(highest);
        }
        Ok(())
    }

    /// It ends only with an error.
    async fn keep_storing(&self, env: &Environment, claim: &Claim) -> Outcome {
        loop {
            baton_host::sleep(CONFIRMATION_SPACING).await;
            self.has_risen.notified().await;
            self.store(env, claim).await?;
        }
    }
}

struct Sender<'s> {
    env: &'s Environment,
    runner: &'s Runner,
    claim: &'s Claim,
    cursor: Cursor<'s>,
    plugin: Plugin,
    /// Whether each table that it has looked up since the last fetch has row security.
    secured: HashMap<Oid, bool>,
    confirmations: &'s Confirmations,
    /// What the last keepalive said, and when.
    told: (Position, Instant),
    checked_at: Instant,
    /// The start of a message from the consumer.
    heard: BytesMut,
    heard_at: Instant,
    /// Whether the consumer has been asked for a reply since then.
    has_asked: bool,
    owes_reply: bool,
    /// The cursor has had all that there was.
    is_caught_up: bool,
    frame: Vec<u8>,
}

/// Fails unless the role may still read these publications. A transaction must be open.
async fn check(env: &Environment, plugin: &mut Plugin) -> Result<()> {
    require_right(env)?;
    let (all, directory) = (env.access.publications().await?, env.access.directory());
    let role = directory.role(env.access.role());
    plugin.bypasses_policies = role.is_some_and(|role| role.superuser || role.bypasses_policies);
    let existing = HashSet::from_iter(all.iter().map(|it| &it.name));
    let missing = plugin.publications.iter().find(|name| !existing.contains(name));
    missing.map_or(Ok(()), |name| Err(no_publication(name)))
}

fn send(client: &mut dyn Client, frame: &Frame, room: &mut Vec<u8>) {
    frame.encode(room);
    if room.len() > FLUSH_BYTES {
        let huge = Bytes::from(std::mem::take(room));
        client.reply_from(&huge, Reply::CopyData(&huge));
    } else {
        client.reply(Reply::CopyData(room));
        room.clear();
    }
}

impl Sender<'_> {
    fn time(&self) -> Time {
        Time(self.env.service.time())
    }

    fn patience(&self) -> Option<Duration> {
        self.env.session.settings.borrow().current.sender_timeout
    }

    /// The messages of a copy come as one run of bytes, without their bounds.
    fn hear(&mut self, data: &[u8]) -> Result<()> {
        (self.heard_at, self.has_asked) = (now(), false);
        self.heard.extend_from_slice(data);
        let unexpected = || sql_error!(PROTOCOL_VIOLATION, "expected the status of a consumer");
        while let Some(&kind) = self.heard.first() {
            let (_, length) =
                *FROM_CONSUMER.iter().find(|it| it.0 == kind).ok_or_else(unexpected)?;
            if self.heard.len() < length {
                break;
            }
            // The other kind tells of a standby's snapshots, which mean nothing here.
            if let Ok(Frame::Status { flushed, wants_reply, .. }) =
                Frame::decode(self.heard.split_to(length).freeze())
            {
                self.confirmations.hear(flushed.0);
                self.owes_reply |= wants_reply;
            }
        }
        Ok(())
    }

    /// A table may have got row security after it was written, even in the same transaction. This look comes
    /// after the fetch, and so after the commit of all that is about to be sent.
    async fn look_up(&mut self, table: Oid) -> Outcome {
        if !self.secured.contains_key(&table) {
            self.runner.block.enter()?;
            self.secured.insert(table, self.env.access.is_secured_now(table).await?);
            self.runner.block.forget_transaction();
        }
        self.plugin.set_secured(table, self.secured[&table]);
        Ok(())
    }

    async fn fill(&mut self) -> Result<bool> {
        if !self.cursor.has_more_at_hand() {
            self.secured.clear();
        }
        self.env.on_feed(self.cursor.fill()).await?.map_err(|it| refusal(self.claim.name(), it))
    }

    /// Buffers some more of the stream, or a keepalive if one is due.
    async fn produce(&mut self, client: &mut dyn Client) -> Outcome {
        let time = self.time();
        self.is_caught_up = false;
        for _ in 0..ITEMS_PER_TURN {
            if let Some(item) = self.cursor.take().or_sql()? {
                let described = self.plugin.take(item, &mut |at, message| {
                    let frame = Frame::Data { start: Lsn(at), end: Lsn(at), time, message };
                    send(client, &frame, &mut self.frame);
                })?;
                if let Some(table) = described {
                    self.look_up(table).await?;
                }
            } else if client.buffered() > 0 && !self.cursor.has_more_at_hand() {
                break;
            } else if !self.fill().await? {
                self.is_caught_up = true;
                break;
            }
            if client.buffered() >= FLUSH_BYTES {
                break;
            }
        }
        let passed = self.cursor.passed();
        let wants_reply =
            !self.has_asked && self.patience().is_some_and(|it| self.heard_at.elapsed() >= it / 2);
        let is_news =
            passed > self.told.0 && (self.is_caught_up || self.told.1.elapsed() >= CHECK_PERIOD);
        if std::mem::take(&mut self.owes_reply)
            || wants_reply
            || is_news
            || self.told.1.elapsed() >= KEEPALIVE_PERIOD
        {
            send(
                client,
                &Frame::Keepalive { end: Lsn(passed), time, wants_reply },
                &mut self.frame,
            );
            (self.told, self.has_asked) = ((passed, now()), self.has_asked || wants_reply);
        }
        Ok(())
    }
}

impl Conversation<'_> {
    pub(super) async fn stream(&mut self, slot: &str, from: Lsn, options: &Options) -> Outcome {
        let Runner { env, block } = self.runner;
        let (mut plugin, claim) = (Plugin::new(options)?, env.claim_slot(slot).await?);
        check(env, &mut plugin).await?;
        let cursor = env.on_feed(claim.read_from(from.0)).await?.map_err(|it| refusal(slot, it))?;
        block.forget_transaction();
        // No timeout of statements counts from here on.
        env.connection.start_request(None);
        self.link.reply(Reply::CopyBoth);
        self.link.flush().await?;
        let confirmations = Confirmations::default();
        let mut sender = Sender {
            env,
            runner: self.runner,
            claim: &claim,
            cursor,
            plugin,
            secured: HashMap::default(),
            confirmations: &confirmations,
            told: (0, now()),
            checked_at: now(),
            heard: BytesMut::new(),
            heard_at: now(),
            has_asked: false,
            owes_reply: false,
            is_caught_up: false,
            frame: Vec::new(),
        };
        let sent = {
            let sending = pin!(self.keep_sending(&mut sender));
            let (Either::Left((sent, _)) | Either::Right((sent, _))) =
                select(pin!(confirmations.keep_storing(env, &claim)), sending).await;
            sent
        };
        // A consumer that hangs up right behind its last confirmation relies on that too.
        while let Some(Request::CopyData(status)) =
            self.link.requests.pop_front_if(|it| matches!(it, Request::CopyData(_)))
        {
            let _over_anyway = sender.hear(&status);
        }
        let stored = confirmations.store(env, &claim).await;
        sent.and(Ok(stored?))?;
        self.link.reply(Reply::CopyDone);
        self.link.reply(Reply::CommandComplete("COPY 0"));
        Ok(())
    }

    /// Returns when the consumer has ended the copy.
    async fn keep_sending(&mut self, sender: &mut Sender<'_>) -> Outcome {
        let (Runner { env, block }, mut is_flushed) = (self.runner, true);
        loop {
            while let Some(request) = self.link.requests.pop_front() {
                match request {
                    Request::CopyData(message) => sender.hear(&message)?,
                    Request::CopyDone => return Ok(()),
                    Request::Flush | Request::Sync => {}
                    _ => {
                        let message = "a consumer may send only its status while it gets a stream";
                        return Err(Stop::Fatal(sql_error!(PROTOCOL_VIOLATION, "{message}")));
                    }
                }
            }
            if sender.patience().is_some_and(|most| sender.heard_at.elapsed() > most) {
                return Err(Stop::Fatal(terminated(
                    "its consumer has been silent for wal_sender_timeout",
                )));
            }
            if sender.checked_at.elapsed() >= CHECK_PERIOD {
                block.enter()?;
                env.access.refresh().await?;
                check(env, &mut sender.plugin).await?;
                block.forget_transaction();
                sender.checked_at = now();
            }
            if is_flushed {
                sender.produce(self.link.client).await?;
            }
            baton_host::yield_now().await;
            is_flushed = self.await_turn(sender).await?;
        }
    }

    /// Sends and receives until the sender has something to do. Says whether all has been sent.
    async fn await_turn(&mut self, sender: &Sender<'_>) -> Outcome<bool> {
        let env = &self.runner.env;
        let (mut duty, mut more) = (
            baton_host::sleep_until(sender.checked_at + CHECK_PERIOD),
            pin!(sender.cursor.until_more()),
        );
        let turn = poll_fn(|cx| {
            env.local.handle.waker.register(cx.waker());
            check_signal(env)?;
            if self.is_dismissed() {
                return Poll::Ready(Err(Stop::Fatal(leaving())));
            }
            let has_heard = self.link.poll_receive(cx)?.is_ready();
            let is_flushed = self.link.client.poll_flush(cx)?.is_ready();
            let may_go_on = is_flushed && (!sender.is_caught_up || more.poll_unpin(cx).is_ready());
            match has_heard || may_go_on || duty.poll_unpin(cx).is_ready() {
                true => Poll::Ready(Ok(is_flushed)),
                false => Poll::Pending,
            }
        });
        let is_flushed = env.connection.interruptible(turn).await.or_sql()??;
        env.connection.check().or_sql()?;
        Ok(is_flushed)
    }
}
