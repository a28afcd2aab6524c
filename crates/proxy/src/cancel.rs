//! Cancel requests. A client keeps the key that its first node gave it, and each later node has its own.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use baton_host::{timeout, until};
use baton_pgwire::Ride;
use baton_sql::CancelKey;
use bytes::BytesMut;
use parking_lot::Mutex;
use postgres_protocol::message::frontend;
use tokio::sync::Notify;

use crate::Shared;
use crate::link::{Link, PATIENCE};
use crate::nodes::Node;

/// The sessions, by their clients' keys.
#[derive(Default)]
pub struct Targets(Mutex<BTreeMap<(i32, i32), Arc<Target>>>);

#[derive(Default)]
struct Target {
    is_cancelled: AtomicBool,
    seat: Mutex<Option<Seat>>,
    seated: Notify,
}

type Seat = (Arc<Node>, Option<Ride>, CancelKey);

/// A session's entry among the targets, removed on drop.
pub struct Listing<'t> {
    targets: &'t Targets,
    key: CancelKey,
    target: Arc<Target>,
}

impl Targets {
    pub fn add(&self, key: CancelKey, node: &Arc<Node>, ride: Option<Ride>) -> Listing<'_> {
        let listing = Listing { targets: self, key, target: Arc::default() };
        listing.seat(node, ride, key);
        self.0.lock().insert((key.pid, key.secret), listing.target.clone());
        listing
    }

    pub fn len(&self) -> usize {
        self.0.lock().len()
    }
}

impl Listing<'_> {
    pub fn seat(&self, node: &Arc<Node>, ride: Option<Ride>, key: CancelKey) {
        *self.target.seat.lock() = Some((node.clone(), ride, key));
        self.target.seated.notify_waiters();
    }

    pub fn unseat(&self) {
        self.target.seat.lock().take();
    }

    /// Whether a cancel has come since the last call.
    pub fn take_cancel(&self) -> bool {
        self.target.is_cancelled.load(SeqCst) && self.target.is_cancelled.swap(false, SeqCst)
    }
}

impl Drop for Listing<'_> {
    fn drop(&mut self) {
        self.targets.0.lock().remove(&(self.key.pid, self.key.secret));
    }
}

/// A client takes the end of its cancel request to mean that its next statement is safe, so this
/// waits until the session's node has seen to it, or is lost.
pub async fn pass_on(shared: &Shared, key: CancelKey) {
    let target = shared.targets.0.lock().get(&(key.pid, key.secret)).cloned();
    let deliver = async {
        let Some(target) = target else {
            // It may be for a session of another proxy that shares this one's name. On a trunk, it would be
            // only for that node's own.
            let node = shared.nodes.place(None).await.node.clone();
            let link = Box::pin(Link::dial(&node.address, &shared.trust));
            return shared.unless_lost(&node, send(link, key)).await;
        };
        target.is_cancelled.store(true, SeqCst);
        let (node, ride, key) = until(&target.seated, || target.seat.lock().clone()).await;
        // If the session's own trunk loses it, the session is resumed with it.
        let link = async {
            match ride.and_then(|it| it.open_beside()) {
                Some(channel) => Ok(Link::on_trunk(channel, None, false)),
                None => Link::open(shared, &node, || shared.trust.clone()).await,
            }
        };
        shared.unless_lost(&node, send(link, key)).await
    };
    if let Ok(Err(error)) = timeout(PATIENCE, deliver).await {
        tracing::debug!(%error, "cannot pass on a cancel");
    }
}

async fn send(link: impl Future<Output = io::Result<Link>>, key: CancelKey) -> io::Result<()> {
    let (mut link, mut request) = (link.await?, BytesMut::new());
    frontend::cancel_request(key.pid, key.secret, &mut request);
    link.send(&request).await?;
    let _closed = link.fill().await;
    Ok(())
}
