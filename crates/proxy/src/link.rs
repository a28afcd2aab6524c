//! A connection to a node or a channel of a trunk, until a session takes it over.

use std::io;
use std::time::Duration;

use baton_continuity::{FromNode, Hello, KIND, MAX_MESSAGE_BYTES, OPTION, ProxyKey};
use baton_host::{Keepalive, TcpStream, timeout};
use baton_pgwire::{Ride, Stream, decode};
use baton_values::SqlState;
use bytes::{Bytes, BytesMut};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::nodes::Node;
use crate::trust::{Trust, is_local};
use crate::{Shared, trunks};

/// After this, another node is tried. A node that is flooded with log-ins takes a while.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// The kind of error that says that the proxy is too old or too new for the node.
pub const WRONG_LEVEL: io::ErrorKind = io::ErrorKind::Unsupported;
/// Finds a connection whose reset was lost.
const KEEPALIVE: Keepalive = Keepalive {
    idle: Duration::from_secs(5),
    interval: Duration::from_secs(5),
    count: 5,
    user_timeout: None,
};

pub struct Link {
    pub socket: TcpStream,
    /// It is over `socket`.
    pub stream: Box<dyn Stream>,
    pub uses_tls: bool,
    pub input: BytesMut,
    /// The `tls-server-end-point` of the node's certificate, or nothing. `None` on a trunk, which has proved
    /// the proxy's key for all of its channels.
    pub end_point: Option<Vec<u8>>,
    /// Whether nobody can have stood in for the node.
    pub is_verified: bool,
    /// Only a channel has one.
    pub ride: Option<Ride>,
}

impl Link {
    /// A channel if the node takes trunks, and else a connection that is made with `trust`.
    pub async fn open(
        shared: &Shared,
        node: &Node,
        trust: impl FnOnce() -> Trust,
    ) -> io::Result<Self> {
        match node.trunks.are_offered().await {
            true => trunks::open(shared, node).await,
            false => Box::pin(Self::dial(&node.address, &trust())).await,
        }
    }

    pub fn on_trunk(channel: TcpStream, ride: Option<Ride>, is_verified: bool) -> Self {
        Self { end_point: None, ride, ..Self::plain(channel, is_verified) }
    }

    fn plain(socket: TcpStream, is_verified: bool) -> Self {
        let (stream, input, end_point) = (Box::new(socket.clone()), BytesMut::new(), Some(vec![]));
        Self { socket, stream, uses_tls: false, input, end_point, is_verified, ride: None }
    }

    pub async fn dial(address: &str, trust: &Trust) -> io::Result<Self> {
        timeout(PATIENCE, Self::secure(address, trust)).await?
    }

    async fn secure(address: &str, trust: &Trust) -> io::Result<Self> {
        let (mut socket, mut input) = (baton_host::connect_any(address).await?, BytesMut::new());
        socket.set_keepalive(KEEPALIVE);
        let node = socket.peer_addr();
        trust.admit(node)?;
        frontend::ssl_request(&mut input);
        socket.write_all_buf(&mut input).await?;
        match socket.read_u8().await? {
            b'S' => {
                let (stream, end_point) = trust.connect(address, socket.clone()).await?;
                let (stream, end_point) = (Box::new(stream), Some(end_point));
                // Even a local address may be a tunnel's, behind which anybody can show a certificate.
                let is_verified = trust.verifies();
                Ok(Self {
                    socket,
                    stream,
                    uses_tls: true,
                    input,
                    end_point,
                    is_verified,
                    ride: None,
                })
            }
            b'N' if trust.allows_plain(node) => Ok(Self::plain(socket, is_local(node))),
            b'N' => Err(io::Error::other("it does not offer TLS")),
            _ => Err(not_a_node()),
        }
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    pub async fn greet(
        &mut self,
        hello: &Hello,
        parameters: &[(String, String)],
    ) -> io::Result<()> {
        let (hello, mut packet) = (hello.to_string(), BytesMut::new());
        let parameters = parameters.iter().map(|(name, value)| (&name[..], &value[..]));
        frontend::startup_message(parameters.chain([(OPTION, &hello[..])]), &mut packet)?;
        self.send(&packet).await
    }

    /// Reads at least one more byte into `input`.
    pub async fn fill(&mut self) -> io::Result<()> {
        self.input.reserve(1024);
        match self.stream.read_buf(&mut self.input).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// The type and the body of the next message.
    pub async fn receive(&mut self) -> io::Result<(u8, Bytes)> {
        loop {
            match decode::frame(&mut self.input, |_| Ok(MAX_MESSAGE_BYTES)) {
                Ok(Some((kind, body))) => return Ok((kind, body.0)),
                Ok(None) => self.fill().await?,
                Err(_) => return Err(not_a_node()),
            }
        }
    }

    /// Waits for the node's challenge, and returns the proof for a claim.
    pub async fn answer_challenge(&mut self, key: &ProxyKey) -> io::Result<Vec<u8>> {
        let Some(end_point) = self.end_point.clone() else { return Ok(Vec::new()) };
        let challenge = self.expect(|message| match message {
            FromNode::Challenge(challenge) => Some(challenge),
            _ => None,
        });
        Ok(key.prove(challenge.await?, &end_point))
    }

    /// Gives `take` the next message, which must be one for the proxy that `take` expects.
    pub async fn expect<T>(
        &mut self,
        take: impl FnOnce(FromNode<'_>) -> Option<T>,
    ) -> io::Result<T> {
        match self.receive().await? {
            (KIND, body) => baton_continuity::decode(&body).and_then(take).ok_or_else(not_a_node),
            (b'E', body) => {
                let is_final = error_field(&body, b'C') == SqlState::FEATURE_NOT_SUPPORTED.code();
                let kind = if is_final { WRONG_LEVEL } else { io::ErrorKind::Other };
                Err(io::Error::new(kind, error_field(&body, b'M')))
            }
            _ => Err(not_a_node()),
        }
    }
}

/// One field of an `ErrorResponse`.
pub fn error_field(body: &[u8], code: u8) -> String {
    let field = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[code]));
    String::from_utf8_lossy(field.unwrap_or_default()).into()
}

pub fn not_a_node() -> io::Error {
    io::Error::other("it does not answer as the --sql port of a node of this release does")
}
