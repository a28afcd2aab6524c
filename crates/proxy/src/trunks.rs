//! The trunks to one node. Each of the proxy's workers has its own, which it reads itself.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use baton_continuity::{Blob, Claim, FromProxy, Hello};
use baton_host::{Instant, Silence, Task, TcpStream, now, rare, timeout};
use baton_membership::Congestion;
use baton_pgwire::{Certificate, LOOK, Pacer, Trunk, is_dead_alone, is_silent_alone};
use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::Shared;
use crate::link::{Link, PATIENCE};
use crate::nodes::Node;
use crate::trust::Trust;

/// In a small cluster each of a node's workers gets a trunk to read, so that it needn't be handed its requests
/// by another. In a large one those would have too little traffic to share packets, so a worker keeps to so many
/// in all, or to one for each node (journal/trunks.md).
const TRUNKS_A_WORKER: usize = 16;
/// Its node gives a trunk up after as long. TCP would go on sending for a quarter of an hour.
const LONGEST_IGNORED: Duration = Duration::from_secs(30);
/// A trunk that is silent for this long has missed a keepalive.
const OVERDUE: Duration = Duration::from_millis(1500);
/// A longer gap between a node's beats may be a cut.
const LONGEST_GAP: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Trunks {
    /// For each of the proxy's workers. There are none if the node takes no trunks.
    slots: SetOnce<Vec<Vec<Slot>>>,
    members: AtomicUsize,
    /// A bit for each trunk, which is set if a session has been within a transaction since its last ping.
    hurried: Arc<AtomicU64>,
    beats: Arc<Mutex<Beats>>,
    /// A new trunk has had no answer, and not all have been made since.
    is_out_of_reach: AtomicBool,
}

/// The latest run of a node's beats that has had no long gap. They come on a connection of their own.
#[derive(Default)]
struct Beats {
    first: Instant,
    last: Instant,
}

impl Beats {
    fn hear(&mut self, now: Instant) {
        if now > self.last + LONGEST_GAP {
            self.first = now;
        }
        self.last = now;
    }

    fn time_heard(&self, now: Instant) -> Duration {
        if now > self.last + LONGEST_GAP { Duration::ZERO } else { self.last - self.first }
    }
}

#[derive(Default)]
struct Slot {
    line: Mutex<Option<Line>>,
    dialling: tokio::sync::Mutex<()>,
}

/// A trunk that new channels may take. It is retired on drop, and lasts while it has any.
struct Line {
    trunk: Arc<Trunk>,
    is_verified: bool,
    /// What it was made with. The log-ins after a renewal must go by the new ones.
    trust: Trust,
    certificate: Option<Certificate>,
}

impl Trunks {
    /// Call this at each of the node's views, with the number of its workers if it has offered trunks.
    pub fn hear(&self, workers: Option<u16>, members: usize) {
        let own = baton_host::workers_for_clients();
        let slots = |workers: u16| {
            let most = usize::from(workers).div_ceil(own.len()).clamp(1, TRUNKS_A_WORKER);
            let slots =
                |worker| (0..if own.contains(&worker) { most } else { 0 }).map(|_| Slot::default());
            Vec::from_iter((0..own.end).map(|worker| slots(worker).collect()))
        };
        self.members.store(members, Relaxed);
        let _or_known = self.slots.set(workers.map(slots).unwrap_or_default());
    }

    pub fn hear_beat(&self) {
        self.beats.lock().hear(now());
    }

    /// Those of a worker's slots that take new channels.
    fn in_use<'s>(&self, slots: &'s [Slot]) -> &'s [Slot] {
        let most = TRUNKS_A_WORKER / self.members.load(Relaxed).clamp(1, TRUNKS_A_WORKER);
        &slots[..most.min(slots.len())]
    }

    pub async fn are_offered(&self) -> bool {
        !self.slots.wait().await.is_empty()
    }

    pub fn are_out_of_reach(&self) -> bool {
        self.is_out_of_reach.load(Relaxed)
    }

    pub fn are_lacking(&self) -> bool {
        self.slots.get().is_some_and(Vec::is_empty)
    }

    fn all_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.get().into_iter().flatten().flatten()
    }

    /// Those that take new channels.
    pub fn all(&self) -> Vec<Arc<Trunk>> {
        self.all_slots().filter_map(Slot::trunk).filter(|it| !it.is_retired()).collect()
    }

    pub fn retire(&self) {
        self.all_slots().for_each(|slot| *slot.line.lock() = None);
    }

    /// Keeps the trunks from being paced for a while, since others may be waiting for each message of a session.
    pub fn hurry(&self) {
        if self.hurried.load(Relaxed) != u64::MAX {
            self.hurried.store(u64::MAX, Relaxed);
        }
    }
}

impl Slot {
    fn trunk(&self) -> Option<Arc<Trunk>> {
        self.line.lock().as_ref().map(|line| line.trunk.clone())
    }

    /// Its trunk and whether that is verified, unless a new connection would do better.
    fn sound(&self, shared: &Shared) -> Option<(Arc<Trunk>, bool)> {
        let mut line = self.line.lock();
        line.take_if(|line| {
            line.trunk.is_retired()
                || !line.trust.is_same(&shared.trust)
                || line.certificate != shared.reception.tls().map(|it| it.current())
                || line.trunk.is_ignored()
        });
        line.as_ref().map(|line| (line.trunk.clone(), line.is_verified))
    }

    async fn sound_in_time(
        &self,
        shared: &Shared,
        node: &Node,
        worker: usize,
    ) -> io::Result<(Arc<Trunk>, bool)> {
        let made =
            async { timeout(PATIENCE, self.sound_or_new(shared, node, worker)).await? }.await;
        if made.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::TimedOut) {
            node.trunks.is_out_of_reach.store(true, Relaxed);
        }
        made
    }

    async fn sound_or_new(
        &self,
        shared: &Shared,
        node: &Node,
        worker: usize,
    ) -> io::Result<(Arc<Trunk>, bool)> {
        let _turn = self.dialling.lock().await;
        if let Some(sound) = self.sound(shared) {
            return Ok(sound);
        }
        let place = node.trunks.all_slots().position(|slot| std::ptr::eq(slot, self));
        let line = dial(shared, node, worker, pacer(node, place.unwrap_or(0))).await?;
        let made = (line.trunk.clone(), line.is_verified);
        *self.line.lock() = Some(line);
        Ok(made)
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.trunk.retire();
    }
}

/// A new channel to a node that [offers](Trunks::are_offered) trunks.
pub async fn open(shared: &Shared, node: &Node) -> io::Result<Link> {
    let worker = baton_host::worker();
    let slots = node.trunks.in_use(&node.trunks.slots.wait().await[worker]);
    let slot = slots.iter().min_by_key(|it| it.trunk().map_or(0, |trunk| trunk.channels()));
    let slot = slot.expect("each worker has one");
    let (trunk, is_verified) = match slot.sound(shared) {
        Some(sound) => sound,
        None => Box::pin(slot.sound_in_time(shared, node, worker)).await?,
    };
    let (channel, ride) =
        trunk.open_with_ride().ok_or_else(|| io::Error::other("its trunk has ended"))?;
    Ok(Link::on_trunk(channel, Some(ride), is_verified))
}

/// Makes all of a node's trunks, so that the sessions of a lost node need wait for no handshake.
pub async fn restock(shared: &Shared, node: &Node) -> io::Result<()> {
    for (worker, slots) in node.trunks.slots.wait().await.iter().enumerate() {
        for slot in node.trunks.in_use(slots) {
            slot.sound_in_time(shared, node, worker).await?;
        }
    }
    node.trunks.is_out_of_reach.store(false, Relaxed);
    Ok(())
}

async fn dial(shared: &Shared, node: &Node, worker: usize, pacer: Pacer) -> io::Result<Line> {
    let (trust, certificate) =
        (shared.trust.as_now(), shared.reception.tls().map(|it| it.current()));
    let mut link = Link::dial(&node.address, &trust.showing(certificate.as_ref())).await?;
    link.greet(&Hello::Trunk(shared.key.public()), &[]).await?;
    let (proof, mut bytes) = (link.answer_challenge(&shared.key).await?, Vec::new());
    let claim = Claim { ticket: Blob(&[]), proof: Blob(&proof) };
    baton_continuity::encode(&FromProxy::Claim(claim), &mut bytes);
    link.send(&bytes).await?;
    let Link { socket, stream, input, uses_tls, is_verified, .. } = link;
    // Otherwise a client could wait for long on a trunk that has nothing to send, and so misses nothing.
    socket.hasten_keepalive(true);
    let streams = (uses_tls.then_some(stream), input);
    let (trunk, intake) = Trunk::new(socket, streams, shared.loans.clone(), Some(pacer));
    rare!("proxy: a trunk is made");
    let line = Line { trunk: trunk.clone(), is_verified, trust, certificate };
    let beats = node.trunks.beats.clone();
    trunk.mind(move |trunk, ignored| may_stay(trunk, ignored, &beats));
    baton_host::spawn_on(worker, async move || {
        let unneeded = async {
            trunk.until_unneeded().await;
            let _or_stuck = timeout(PATIENCE, trunk.flush()).await;
        };
        select(pin!(trunk.run(intake, drop)), pin!(unneeded)).await;
    });
    Ok(line)
}

/// Those who have yet to hear from the node get as long as a new connection would. Sessions stay for longer,
/// since a cut may heal, unless the node's beats show that this trunk alone is dead.
fn may_stay(trunk: &Trunk, ignored: Duration, beats: &Mutex<Beats>) -> bool {
    // Acknowledgements still come if only large packets are lost.
    let (silence, heard) = (trunk.silence().max(ignored), beats.lock().time_heard(now()));
    if !ignored.is_zero() && is_dead_alone(silence, heard) {
        rare!("proxy: a trunk alone is dead");
        return false;
    } else if !ignored.is_zero() && is_dead_alone(silence.min(heard), heard) {
        // A cut has healed, and TCP has backed off. The others may yet keep their transactions.
        rare!("proxy: a trunk lags behind a healed cut");
        trunk.retire();
        trunk.close_waiting();
    } else if silence >= OVERDUE && is_silent_alone(silence, heard) {
        // A few lost keepalives must not decide.
        trunk.ping();
    }
    if ignored >= PATIENCE {
        rare!("proxy: a trunk is ignored");
        trunk.retire();
        trunk.close_unanswered();
    }
    ignored < LONGEST_IGNORED
}

/// Ends a session's own connection by the rules of a trunk, for as long as the task is kept.
pub fn mind_own(node: &Node, socket: TcpStream) -> Task<()> {
    let beats = node.trunks.beats.clone();
    socket.hasten_keepalive(true);
    baton_host::spawn_task(async move {
        let (mut ignored, mut is_dead) = (Duration::ZERO, false);
        while !is_dead && ignored < LONGEST_IGNORED {
            baton_host::sleep(LOOK).await;
            let Silence { lasted, is_ignoring } = socket.silence();
            ignored = if is_ignoring { ignored + LOOK } else { Duration::ZERO };
            let heard = beats.lock().time_heard(now());
            is_dead = is_ignoring && is_dead_alone(lasted.max(ignored).min(heard), heard);
        }
        socket.reset_on_close(true);
        socket.close();
    })
}

/// Paces a trunk as nodes pace their links, unless it carries transactions that are sent step by step.
fn pacer(node: &Node, place: usize) -> Pacer {
    let (mut congestion, life) = (Congestion::default(), node.life);
    let (hurried, bit) = (node.trunks.hurried.clone(), 1 << (place % u64::BITS as usize));
    Box::new(move |round_trip| {
        congestion.hear(life, round_trip);
        let is_hurried = hurried.fetch_and(!bit, Relaxed) & bit != 0;
        if is_hurried { Duration::ZERO } else { congestion.pace() }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_cut_a_trunk_has_time_for_two_more_tries() {
        let (mut beats, cut_at) = (Beats::default(), Instant::default() + Duration::from_secs(9));
        beats.hear(cut_at);
        for tenths in 1..500 {
            let silence = Duration::from_millis(100) * tenths;
            if tenths >= 60 {
                beats.hear(cut_at + silence);
            }
            let is_dead = is_dead_alone(silence, beats.time_heard(cut_at + silence));
            assert_eq!(is_dead, tenths >= 4 * 60, "{silence:?}");
        }
    }
}
