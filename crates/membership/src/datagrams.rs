//! Heartbeats on the wire: one encrypted UDP datagram each, which begins with the protocol's version,
//! the sender's levels and the database's ID.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, UdpSocket};
use baton_model::HashMap;
use baton_wire::Secret;

use crate::acquaintances::Acquaintances;
use crate::protocol::Heartbeat;

const VERSION: u32 = baton_storage::peer_protocol(baton_model::Levels::SUPPORTED).version;

/// Ample for the heartbeat of the largest cluster.
const LONGEST: usize = 8 << 10;
/// A host name is looked up again this often, in case it has moved.
const LOOK_UP_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Datagrams {
    socket: UdpSocket,
    secret: Secret,
    senders: Acquaintances,
    buffer: Vec<u8>,
    names: HashMap<String, Rc<Name>>,
}

#[derive(Default)]
struct Name {
    addresses: RefCell<Vec<SocketAddr>>,
    look_up_at: Cell<Instant>,
}

impl Datagrams {
    pub fn new(socket: UdpSocket, secret: Secret, senders: Acquaintances) -> Self {
        Self { socket, secret, senders, buffer: vec![0; LONGEST], names: HashMap::default() }
    }

    pub fn send(&mut self, heartbeat: &Heartbeat, to: impl IntoIterator<Item = String>) {
        let datagram =
            self.secret.seal(&(VERSION, self.senders.levels(), self.senders.database, heartbeat));
        for peer in to {
            if let Ok(address) = peer.parse() {
                self.socket.send_to(&datagram, address);
                continue;
            }
            // The peer listens on only one address of its name, and nothing says which.
            let name = self.look_up(peer);
            name.addresses.borrow().iter().for_each(|&to| self.socket.send_to(&datagram, to));
        }
    }

    pub async fn recv(&mut self) -> Heartbeat {
        loop {
            let received = self.socket.recv_from(&mut self.buffer).await;
            match received.ok().and_then(|(length, _)| self.verify(length)) {
                Some(heartbeat) => return heartbeat,
                // A stranger's flood must not keep this node's own heartbeats from going out.
                None => baton_host::yield_now().await,
            }
        }
    }

    pub fn try_recv(&mut self) -> Option<Heartbeat> {
        let (length, _) = self.socket.try_recv_from(&mut self.buffer)?;
        self.verify(length)
    }

    fn verify(&mut self, length: usize) -> Option<Heartbeat> {
        let (version, levels, database, heartbeat): (u32, _, _, Heartbeat) =
            self.secret.open(&mut self.buffer[..length])?;
        (version == VERSION
            && self.senders.levels().meet(levels)
            && self.senders.recognize(database, heartbeat.opinion.token))
        .then_some(heartbeat)
    }

    /// The last known addresses of a host name. A slow name server never delays a heartbeat.
    fn look_up(&mut self, peer: String) -> Rc<Name> {
        let name = self.names.entry_ref(&peer).or_default().clone();
        let (known, now) = (name.clone(), baton_host::now());
        if now >= name.look_up_at.get() {
            name.look_up_at.set(now + LOOK_UP_AFTER);
            baton_host::spawn(async move {
                if let Ok(addresses) = baton_host::resolve(&peer).await {
                    name.addresses.replace(addresses);
                }
            });
        }
        known
    }
}
