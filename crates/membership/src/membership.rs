//! A process's handle on the cluster, which outlasts its lives.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use baton_host::{TcpListener, UdpSocket};
use baton_model::{Member, NodeId, View};
use baton_storage::{ConnectError, Storage};
use baton_wire::{Receiver, Secret, Sender};
use tokio::sync::{Mutex, Notify, mpsc, oneshot, watch};

use crate::peers::Peers;
use crate::protocol::Event;
use crate::{Life, Sickness, Timing, driver, port};

/// Operators' connections that may wait to be served. More are closed.
const WAITING_OPERATORS: usize = 16;

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// The address of storage.
    pub storage: String,
    /// Where other nodes reach this one, over TCP and UDP. Port 0 picks a free port.
    pub peer: String,
    /// What they are told instead, if they reach that port by another address.
    pub advertised_peer: Option<String>,
    /// Where clients reach this node. Membership only publishes it.
    pub sql: String,
    pub secret: Secret,
    pub timing: Timing,
    /// How many buckets the database gets, if this process writes its first view.
    pub buckets: usize,
    /// About how many locks one view may move to a newcomer.
    pub handover_locks: usize,
    /// How many members each one beats to while the cluster rests.
    pub watchers: usize,
}

impl Config {
    pub fn new(node: NodeId, storage: &str, peer: &str, secret: Secret) -> Self {
        let (storage, peer) = (storage.into(), peer.into());
        let (sql, timing) = Default::default();
        Self {
            node,
            storage,
            peer,
            advertised_peer: None,
            sql,
            secret,
            timing,
            buckets: 4096,
            handover_locks: 128 << 10,
            watchers: 7,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {cause}; choose another --peer address")]
    Listen { address: String, cause: io::Error },
    #[error(
        "other nodes cannot reach {0}; give --peer an address of this machine, or add --advertise-peer"
    )]
    Unspecified(String),
    #[error(transparent)]
    Storage(#[from] ConnectError),
}

/// What the heartbeat thread, the lives and the [`Membership`] share.
pub(crate) struct Shared {
    pub config: Config,
    pub events: mpsc::UnboundedSender<Event>,
    /// The newest view that storage has shown.
    pub view: watch::Sender<Arc<View>>,
    pub life: watch::Sender<Option<Arc<Life>>>,
    pub healthy: AtomicBool,
    pub cut_off: watch::Sender<bool>,
    pub sickness: parking_lot::Mutex<Option<Sickness>>,
    pub peers: parking_lot::Mutex<Peers>,
    /// What the links have brought since the watchdog last looked.
    pub bytes_received: AtomicUsize,
    /// Whether a message has been sent to a member since the watchdog last looked.
    pub has_sent: AtomicBool,
    pub is_resting: AtomicBool,
    pub rest_ended: Notify,
    pub operators: mpsc::Sender<(Sender, Receiver)>,
}

impl Shared {
    pub fn tell(&self, event: Event) {
        // The heartbeat thread ends only with the process.
        let _ = self.events.send(event);
    }

    /// Keeps the cluster from resting, so that a cut link is noticed while messages wait on it.
    pub fn note_message(&self) {
        // Every worker passes here, and a load leaves the cache line shared.
        if !self.has_sent.load(Ordering::Relaxed) {
            self.has_sent.store(true, Ordering::Relaxed);
        }
    }
}

/// Its heartbeat thread runs until the process ends.
pub struct Membership {
    shared: Arc<Shared>,
    storage: Storage,
    operators: Mutex<mpsc::Receiver<(Sender, Receiver)>>,
}

impl Membership {
    /// Takes the peer port, and waits for as long as storage is down.
    pub async fn start(mut config: Config) -> Result<Self, StartError> {
        let (listener, socket) = bind(&mut config).await?;
        let (events, inbox) = mpsc::unbounded_channel();
        let (operators, waiting) = mpsc::channel(WAITING_OPERATORS);
        let (view, life, healthy, cut_off, sickness, peers, bytes_received) = Default::default();
        let (has_sent, is_resting, rest_ended) = Default::default();
        let shared = Arc::new(Shared {
            config,
            events,
            view,
            life,
            healthy,
            cut_off,
            sickness,
            peers,
            bytes_received,
            has_sent,
            is_resting,
            rest_ended,
            operators,
        });

        let (report, connected) = oneshot::channel();
        let for_thread = shared.clone();
        baton_host::spawn_thread("heartbeat", move || async move {
            let result = connect_to_storage(&for_thread.config).await;
            let storage = result.as_ref().ok().cloned();
            if let (Ok(()), Some(storage)) = (report.send(result), storage) {
                let secret = for_thread.config.secret.clone();
                baton_host::spawn(crate::whereabouts::follow_storage(storage.clone(), secret));
                baton_host::spawn(port::serve(listener, for_thread.clone(), storage.clone()));
                driver::run(for_thread, storage, socket, inbox).await;
            }
        });
        let storage = connected.await.expect("the heartbeat thread reports")?;
        Ok(Self { shared, storage, operators: Mutex::new(waiting) })
    }

    /// Waits until this process has a life that has not ended. Register its handlers, and then
    /// start it: the other members are waiting.
    pub async fn join(&self) -> Arc<Life> {
        let mut lives = self.shared.life.subscribe();
        loop {
            let life = lives.borrow_and_update().clone();
            match life {
                None => self.shared.tell(Event::Join),
                Some(life) if !life.is_ended() => return life,
                // The heartbeat thread has yet to hear of its end.
                Some(_) => {}
            }
            lives.changed().await.expect("`self` holds the sender");
        }
    }

    /// The newest view that this process has seen, member or not.
    pub fn view(&self) -> Arc<View> {
        self.shared.view.borrow().clone()
    }

    /// Whether this process is a member that reaches storage and half of the nodes.
    pub fn is_healthy(&self) -> bool {
        self.shared.healthy.load(Ordering::Relaxed)
    }

    /// The time since a member's last heartbeat, if one ever came.
    pub fn silence_of(&self, member: &Member) -> Option<Duration> {
        self.shared.peers.lock().silence_of(member)
    }

    /// What ails this process, or has made it step out of the cluster.
    pub fn sickness(&self) -> Option<Sickness> {
        *self.shared.sickness.lock()
    }

    /// The running nodes that are sick, this one included.
    pub fn sick_nodes(&self) -> BTreeMap<NodeId, Sickness> {
        let Config { node, timing, .. } = self.shared.config;
        let mut sick = self.shared.peers.lock().sick(timing.give_up());
        sick.extend(self.sickness().map(|sickness| (node, sickness)));
        sick
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// The next connection made by [`crate::connect_operator`].
    pub async fn next_operator(&self) -> (Sender, Receiver) {
        self.operators.lock().await.recv().await.expect("`self` holds the sender")
    }
}

/// Leaves the address that other nodes are to use in [`Config::peer`].
async fn bind(config: &mut Config) -> Result<(TcpListener, UdpSocket), StartError> {
    let Config { peer, advertised_peer, .. } = config;
    let failed = |cause| StartError::Listen { address: peer.clone(), cause };
    let listener = baton_host::listen_any(peer).await.map_err(failed)?;
    if listener.local_addr().ip().is_unspecified() && advertised_peer.is_none() {
        return Err(StartError::Unspecified(peer.clone()));
    }
    let socket = baton_host::bind_udp(listener.local_addr()).map_err(failed)?;
    if let Some(advertised) = advertised_peer {
        peer.clone_from(advertised);
    } else if peer.ends_with(":0") {
        *peer = listener.local_addr().to_string();
    }
    Ok((listener, socket))
}

async fn connect_to_storage(config: &Config) -> Result<Storage, ConnectError> {
    let mut has_said = false;
    loop {
        match Storage::connect(&config.storage, &config.secret).await {
            Err(error) if !error.is_permanent() => {
                if !std::mem::replace(&mut has_said, true) {
                    tracing::info!(%error, "waiting for storage");
                }
                baton_host::sleep(config.timing.beat()).await;
            }
            Ok(storage) => {
                storage.dial_block_servers().await;
                return Ok(storage);
            }
            refused => return refused,
        }
    }
}

impl Life {
    /// The cluster's, as this node was given it.
    pub fn secret(&self) -> &Secret {
        &self.shared().config.secret
    }
}
