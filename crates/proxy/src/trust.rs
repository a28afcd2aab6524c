//! TLS towards the nodes, and whom the proxy takes for one.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use baton_host::TcpStream;
use baton_pgwire::{Authorities, Certificate, LineError};
use parking_lot::RwLock;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::ServerName;

/// Clones share their authorities, and so see them renewed.
#[derive(Clone)]
pub struct Trust {
    connector: Arc<RwLock<TlsConnector>>,
    level: Level,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Verified,
    Local,
    Encrypted,
    Any,
}

pub(crate) fn is_local(node: SocketAddr) -> bool {
    let ip = node.ip().to_canonical();
    ip.is_loopback() || ip.is_unspecified()
}

impl Trust {
    /// A node must show a certificate for its address from one of these authorities, in PEM.
    pub fn in_authorities(pem: &[u8]) -> Result<Self, LineError> {
        Ok(Self::new(Some(baton_pgwire::authorities(pem)?), Level::Verified))
    }

    /// A node must be on this machine, where nobody can stand between it and the proxy.
    pub fn in_this_machine() -> Self {
        Self::new(None, Level::Local)
    }

    /// A node on another machine must use TLS, with any certificate, as by `sslmode=require`.
    pub fn in_any_certificate() -> Self {
        Self::new(None, Level::Encrypted)
    }

    /// A node need not use TLS. This is for the simulator, which can't repeat a handshake exactly.
    pub fn in_the_network() -> Self {
        Self::new(None, Level::Any)
    }

    fn new(authorities: Option<Authorities>, level: Level) -> Self {
        let mut config = baton_pgwire::tls_client(authorities);
        config.resumption = Resumption::disabled();
        Self { connector: Arc::new(RwLock::new(Arc::new(config).into())), level }
    }

    /// Goes by the authorities of `renewed` for the connections that are made from now on.
    pub fn renew(&self, renewed: &Self) {
        let connector = renewed.connector.read().clone();
        // The old lists may be long, and are freed only after the lock.
        let old = std::mem::replace(&mut *self.connector.write(), connector);
        drop(old);
    }

    /// A copy that is never renewed.
    pub(crate) fn as_now(&self) -> Self {
        Self { connector: Arc::new(RwLock::new(self.connector.read().clone())), level: self.level }
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        let config = |it: &Self| it.connector.read().config().clone();
        Arc::ptr_eq(&config(self), &config(other))
    }

    /// The same for one connection, on which the proxy shows its certificate if the node asks. That costs
    /// a signature, so it is only for log-ins, and not for the sessions that a lost node leaves.
    pub(crate) fn showing(&self, own: Option<&Certificate>) -> Self {
        let Some(own) = own else { return self.clone() };
        let mut config = ClientConfig::clone(self.connector.read().config());
        own.show_in(&mut config);
        Self { connector: Arc::new(RwLock::new(Arc::new(config).into())), level: self.level }
    }

    /// Fails if a node at this address could not be told from a false one, and must be.
    pub fn admit(&self, node: SocketAddr) -> io::Result<()> {
        if self.level == Level::Local && !is_local(node) {
            let cure = "give --node-ca the authority that signs the nodes' certificates, or give \
                        --allow-unverified-nodes to trust the network";
            let message = format!("the node at {node} cannot be told from a false one: {cure}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }

    pub(crate) fn verifies(&self) -> bool {
        self.level == Level::Verified
    }

    pub(crate) fn allows_plain(&self, node: SocketAddr) -> bool {
        self.level == Level::Any || !self.verifies() && is_local(node)
    }

    /// Also returns the `tls-server-end-point` of the node's certificate.
    pub(crate) async fn connect(
        &self,
        address: &str,
        socket: TcpStream,
    ) -> io::Result<(TlsStream<TcpStream>, Vec<u8>)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let connector = self.connector.read().clone();
        let stream = connector.connect(name.map_err(io::Error::other)?, socket).await?;
        let own = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let end_point = own.and_then(|own| baton_pgwire::end_point_of(own));
        Ok((stream, end_point.map_or(Vec::new(), |digest| digest.as_ref().into())))
    }
}
