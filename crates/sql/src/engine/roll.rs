//! Keeps each session behind a proxy on the stored *roll*, from its log-in to its end. From level 3.
//!
//! So it is listed while it is on no node, whichever nodes have died, and nobody else gets its process ID.
//! A move changes nothing here. The rule is that **a session which a listing has left out never goes on:**
//!
//! - One that ends is struck off before its node stops listing it, and is not resumed without its entry.
//! - One that has no entry, as after a log-in on a full disk, is resumed only while the keepers list it,
//!   or if nobody has ever listed the sessions.
//! - One that is [overdue](super::roster) *lapses*: whoever would leave it out first stores its ending. Until
//!   somebody does, it may still come back. So time decides only how long it is waited for.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{planted, sleep, timeout};
use baton_model::{Level, NodeId};
use baton_transactions::{Error, Result, RollChange};
use baton_values::Oid;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::peers::Question;
use super::pids::Lane;
use super::{Activity, Handle, Peers, Whereabouts, Which};

/// How long a session's start or end waits for its entry, which is then seen to in the background.
const PATIENCE: Duration = Duration::from_secs(1);
/// An entry is rewritten no more often, however often its session changes its `application_name`.
const REWRITE_PERIOD: Duration = Duration::from_secs(1);
/// No session has this origin. Its ending stands for those of all that have no entry, and that the keepers lack.
const THE_UNKNOWN: u64 = u64::MAX;

#[derive(PartialEq, Serialize, Deserialize)]
struct RollEntry {
    /// A copy of the database has the original's entries, but none of its sessions.
    cluster: u64,
    pid: i32,
    origin: u64,
    role: Oid,
    database: Oid,
    client: Option<SocketAddr>,
    connected: i64,
    /// Sealed with `origin`, so that no backup shows it, or that two sessions have the same.
    application: Vec<u8>,
}

/// How far one node has seen to a session's entry.
#[derive(Default)]
pub(crate) struct Enrolment {
    is_stored: AtomicBool,
    is_struck_off: AtomicBool,
    is_being_rewritten: AtomicBool,
}

impl Enrolment {
    pub fn is_stored(&self) -> bool {
        self.is_stored.load(SeqCst)
    }
}

impl Peers {
    pub fn has_roll(&self) -> bool {
        self.life.view().level >= Level::THIRD
    }

    fn entry_of(&self, session: &Handle) -> RollEntry {
        let activity = session.activity.lock();
        let Activity { pid, origin, role, database, client, connected, .. } = *activity;
        let (cluster, application) =
            (self.life.database(), self.roll_key.seal(&(origin, &activity.application)));
        RollEntry { cluster, pid, origin, role, database, client, connected, application }
    }

    /// It has no `application_name` if that was sealed with a secret that has been given up.
    fn row_of(&self, entry: RollEntry) -> Activity {
        let RollEntry { pid, origin, role, database, client, connected, mut application, .. } =
            entry;
        let application = self.roll_key.open::<(u64, String)>(&mut application);
        Activity {
            pid,
            node: NodeId::default(),
            origin,
            role,
            database,
            client,
            connected,
            phase_started: connected,
            application: application.map(|(_, name)| name).unwrap_or_default(),
            ..Activity::default()
        }
    }

    fn decode_entry(&self, stored: &[u8]) -> Option<RollEntry> {
        baton_wire::decode(stored).ok().filter(|it: &RollEntry| it.cluster == self.life.database())
    }

    /// As rows of sessions that are on no node.
    pub async fn enrolled(&self, which: Which) -> Result<Vec<Activity>> {
        let pids = match which {
            _ if !self.has_roll() || planted!("roll-is-not-read") => return Ok(Vec::new()),
            Which::Pid(..=0) => return Ok(Vec::new()),
            Which::Pid(pid) => pid..=pid,
            _ => 0..=i32::MAX,
        };
        let stored = self.database.read_roll(pids).await?;
        let entries = stored.iter().filter_map(|it| self.decode_entry(it));
        Ok(entries.map(|it| self.row_of(it)).filter(|it| which.includes(it)).collect())
    }

    /// One that no session has, on this node or any other.
    pub async fn new_pid(self: &Arc<Self>) -> i32 {
        loop {
            let pid = self.sessions.next_pid(Lane::of(self.life.member(), self.life.view().level));
            // An operator must get in though the roll is damaged.
            if self.enrolled(Which::Pid(pid)).await.unwrap_or_default().is_empty()
                && !Box::pin(self.was_issued_elsewhere(pid)).await
            {
                return pid;
            }
        }
    }

    async fn was_issued_elsewhere(self: &Arc<Self>, pid: i32) -> bool {
        let view = self.life.view();
        let is_asked = self.has_roll();
        for member in
            view.members.iter().filter(|it| is_asked && Lane::may_have_issued(it.node, pid))
        {
            let answer = self.ask(member.life, Question::Sessions(Which::Pid(pid))).await;
            if answer.is_some_and(|it| !it.into_sessions().is_empty()) {
                return true;
            }
        }
        false
    }

    /// Runs `work` to its end, though its caller may stop waiting.
    pub(super) async fn to_the_end(
        self: &Arc<Self>,
        work: impl AsyncFnOnce(&Self) -> Result<()> + 'static,
    ) -> Result<()> {
        let (peers, (done, ended)) = (self.clone(), oneshot::channel());
        self.life.spawn(async move { drop(done.send(work(&peers).await)) });
        ended.await.unwrap_or(Err(Error::Evicted))
    }

    /// Runs `work` to its end, but waits only so long for it.
    pub async fn soon(self: &Arc<Self>, work: impl AsyncFnOnce(&Self) -> Result<()> + 'static) {
        if let Ok(Err(error)) = timeout(PATIENCE, self.to_the_end(work)).await {
            tracing::debug!(%error, "a write for a session has failed");
        }
    }

    /// Call this before the session's proxy is given its ticket. On a full disk it has no entry until there is room.
    pub async fn enrol(self: &Arc<Self>, session: &Arc<Handle>) {
        if !self.has_roll() {
            return;
        } else if self.database.lacks_room() {
            return self.lacks_entries.notify_one();
        }
        let session = session.clone();
        self.soon(async move |peers| {
            peers
                .store_entry(&session, true)
                .await
                .inspect_err(|_| peers.lacks_entries.notify_one())
        })
        .await;
    }

    async fn store_entry(&self, session: &Handle, may_add: bool) -> Result<()> {
        let (entry, is_ours) = (self.entry_of(session), std::cell::Cell::new(false));
        let change = |stored: Option<&[u8]>| {
            let stored = stored.and_then(|it| self.decode_entry(it));
            is_ours.set(stored.as_ref().map_or(may_add, |it| it.origin == entry.origin));
            let is_over = session.enrolment.is_struck_off.load(SeqCst);
            if !is_ours.get() || is_over || stored.as_ref() == Some(&entry) {
                return RollChange::Keep;
            }
            let mut encoded = Vec::new();
            baton_wire::encode(&entry, &mut encoded);
            RollChange::Put(encoded)
        };
        self.database.change_roll(entry.pid, change).await?;
        session.enrolment.is_stored.fetch_or(is_ours.get(), SeqCst);
        Ok(())
    }

    /// For a session that is being resumed, and that may or may not have been told that it `was_enrolled`.
    /// Says whether it may go on.
    pub async fn answer_roll(
        self: &Arc<Self>,
        session: &Handle,
        was_enrolled: bool,
    ) -> Result<bool> {
        let origin = session.activity.lock().origin;
        let Some(entry) = self.enrolled(Which::Pid(session.key.pid)).await?.pop() else {
            return Ok(planted!("roll-is-not-read")
                || !was_enrolled && self.has_stayed_listed(session.key.pid, origin).await?);
        };
        let is_own = entry.origin == origin;
        if is_own {
            session.enrolment.is_stored.store(true, SeqCst);
            session.activity.lock().application = entry.application;
        }
        Ok(is_own)
    }

    /// Call this before a listing, which may leave out a session that has no entry. Only the first one writes.
    pub async fn note_listing(self: &Arc<Self>) -> Result<()> {
        if !self.has_roll() || self.noted_listing.initialized() {
            return Ok(());
        }
        // The note can be read here before it is durable, so a second listing waits for the first one's write.
        let noting = self.to_the_end(async |peers| {
            let note = async || match peers.database.has_stored_ending(THE_UNKNOWN).await? {
                true => Ok(()),
                false => peers.database.store_endings(&[THE_UNKNOWN]).await,
            };
            peers.noted_listing.get_or_try_init(note).await.copied()
        });
        if planted!("listing-does-not-wait-for-its-note") {
            return timeout(PATIENCE, noting).await.unwrap_or(Ok(()));
        }
        noting.await
    }

    /// For a session with no entry, which only the keepers have listed since it lost its node.
    async fn has_stayed_listed(self: &Arc<Self>, pid: i32, origin: u64) -> Result<bool> {
        // It is listed here before it looks for the first listing's note. So one of the two finds the other.
        if !self.has_roll()
            || planted!("session-without-an-entry-always-comes-back")
            || !self.database.has_stored_ending(THE_UNKNOWN).await?
        {
            return Ok(true);
        }
        // They may have yet to hear that it has left its last node.
        for _ in 0..10 {
            if self.absent(Which::Pid(pid)).await?.iter().any(|it| it.origin == origin) {
                return Ok(true);
            }
            sleep(PATIENCE / 10).await;
        }
        Ok(false)
    }

    /// Tries again for the sessions whose entries could not be stored.
    pub(super) async fn enrol_latecomers(self: Arc<Self>) {
        while !planted!("full-disk-leaves-a-session-off-the-roll") {
            self.lacks_entries.notified().await;
            sleep(PATIENCE).await;
            while self.database.lacks_room() {
                sleep(PATIENCE).await;
            }
            self.clone().enrol_all().await;
        }
    }

    /// Enrols the sessions that have no entry, such as those that began before the cluster had a roll.
    pub(super) async fn enrol_all(self: Arc<Self>) {
        let mut sessions = self.sessions.all();
        sessions.retain(|it| it.is_resumable() && !it.is_arriving() && !it.enrolment.is_stored());
        futures::future::join_all(sessions.iter().map(|it| self.enrol(it))).await;
    }

    /// Call this when a session's `application_name` has changed.
    pub fn rewrite_entry(self: &Arc<Self>, session: &Arc<Handle>) {
        let Enrolment { is_being_rewritten, .. } = &session.enrolment;
        if !session.enrolment.is_stored() || is_being_rewritten.swap(true, SeqCst) {
            return;
        }
        let (peers, session) = (self.clone(), session.clone());
        self.life.spawn(async move {
            let name = peers.entry_of(&session).application;
            let _keeps_its_old_name = peers.store_entry(&session, false).await;
            sleep(REWRITE_PERIOD).await;
            session.enrolment.is_being_rewritten.store(false, SeqCst);
            if peers.entry_of(&session).application != name {
                peers.rewrite_entry(&session);
            }
        });
    }

    async fn remove_entry(&self, pid: i32, origin: u64) -> Result<()> {
        let change = |stored: Option<&[u8]>| match stored.and_then(|it| self.decode_entry(it)) {
            Some(other) if other.origin != origin => RollChange::Keep,
            _ => RollChange::Remove,
        };
        self.database.change_roll(pid, change).await
    }

    /// For a session that is over, while it is still listed here.
    pub async fn strike_off(self: &Arc<Self>, session: &Handle) {
        session.enrolment.is_struck_off.store(true, SeqCst);
        let (pid, origin) = (session.key.pid, session.activity.lock().origin);
        if self.has_roll() {
            self.soon(async move |peers| peers.remove_entry(pid, origin).await).await;
        }
    }

    /// Keeps sessions, given by their process IDs and origins, from ever being resumed. One that is on
    /// a node goes on there until it is signalled.
    pub async fn end_for_good(self: &Arc<Self>, sessions: Vec<(i32, u64)>) -> Result<()> {
        // The asker may be such a session, or be cancelled, and so stop waiting.
        self.to_the_end(async move |peers| {
            peers.database.store_endings(&Vec::from_iter(sessions.iter().map(|it| it.1))).await?;
            sessions.iter().for_each(|it| peers.tell_keepers(Whereabouts::Ended(it.1)));
            let enrolled = sessions.iter().filter(|_| peers.has_roll());
            try_join_all(enrolled.map(|&(pid, origin)| peers.remove_entry(pid, origin))).await?;
            Ok(())
        })
        .await
    }
}
