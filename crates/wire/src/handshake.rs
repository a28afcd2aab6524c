//! Opens a connection. Each side sends a hello, and then a proof of the secret over both hellos:
//! first the dialer, so that a stranger who connects learns nothing to guess the secret from.
//!
//! A hello is `baton` and the protocol's name (16 bytes, padded with zeros), the protocol's version
//! (4, little-endian), flags (1), and a nonce (32). The keys come from the secret and both hellos,
//! so each direction of each connection has its own.
//!
//! A dialer may ask for an echo instead of a conversation. After the proofs it sends more bytes than
//! one packet holds, the listener sends them back, and the connection ends.

use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use baton_host::TcpStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::Guard;
use crate::secret::PROOF;
use crate::{Receiver, Secret, Sender, WireError};

/// The longest that connecting or accepting may take.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(3);

const NAME: usize = 16;
const FLAGS: usize = NAME + 4;
const HELLO: usize = FLAGS + 1 + 32;
const WANTS_ENCRYPTION: u8 = 1;
const WANTS_ECHO: u8 = 2;
/// More than a jumbo frame holds, and little enough for TCP to send without waiting for an answer.
const ECHO: usize = 12 << 10;

/// What a connection is for. Both sides must agree on it exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    /// At most 11 bytes.
    pub name: &'static str,
    pub version: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Dialer,
    Listener,
}

impl Side {
    /// Its own name, and the other side's.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Dialer => ("dialer", "listener"),
            Self::Listener => ("listener", "dialer"),
        }
    }
}

/// What a new connection has shown of the path to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Works,
    /// The handshake's small packets passed, and full ones did not.
    LosesLargePackets,
    Closed,
}

/// Connects to `address`, which is `host:port`.
pub async fn connect(
    address: &str,
    secret: &Secret,
    protocol: Protocol,
) -> Result<(Sender, Receiver), WireError> {
    in_time(async {
        shake(baton_host::connect_any(address).await?, secret, protocol, Side::Dialer).await
    })
    .await
}

/// Sends full packets to `address` and back. The handshake gets twice `patience`. The echo gets
/// `patience` and a multiple of what the handshake took, so that a slow path is not called broken.
pub async fn test_path(
    address: &str,
    secret: &Secret,
    protocol: Protocol,
    patience: Duration,
) -> Path {
    let started = baton_host::now();
    let open = async {
        let mut stream = baton_host::connect_any(address).await?;
        prove(&mut stream, secret, protocol, Side::Dialer, WANTS_ECHO).await.map(|_| stream)
    };
    let Ok(Ok(mut stream)) = baton_host::timeout(2 * patience, open).await else {
        return Path::Closed;
    };
    let mut echo = pin!(async {
        let mut bytes = vec![0; ECHO];
        stream.write_all(&bytes).await?;
        stream.read_exact(&mut bytes).await
    });
    // The wait is made in steps, so that a pause of this process uses up only one of them.
    const STEPS: u32 = 6;
    let step = (patience + 3 * started.elapsed()) / STEPS;
    for _ in 0..STEPS {
        if let Ok(result) = baton_host::timeout(step, &mut echo).await {
            return result.map_or(Path::Closed, |_| Path::Works);
        }
    }
    Path::LosesLargePackets
}

/// Answers the handshake on a stream from a listener.
pub async fn accept(
    stream: TcpStream,
    secret: &Secret,
    protocol: Protocol,
) -> Result<(Sender, Receiver), WireError> {
    in_time(shake(stream, secret, protocol, Side::Listener)).await
}

async fn in_time<T>(work: impl Future<Output = Result<T, WireError>>) -> Result<T, WireError> {
    baton_host::timeout(HANDSHAKE_TIME, work).await.unwrap_or(Err(WireError::Timeout))
}

async fn shake(
    mut stream: TcpStream,
    secret: &Secret,
    protocol: Protocol,
    side: Side,
) -> Result<(Sender, Receiver), WireError> {
    let is_local = stream.peer_addr().ip().to_canonical().is_loopback();
    let flags = if secret.encrypt_loopback || !is_local { WANTS_ENCRYPTION } else { 0 };
    let hellos = prove(&mut stream, secret, protocol, side, flags).await?;
    let flags = hellos[FLAGS] | hellos[HELLO + FLAGS];
    if flags & WANTS_ECHO != 0 {
        let mut bytes = vec![0; ECHO];
        stream.read_exact(&mut bytes).await?;
        stream.write_all(&bytes).await?;
        return Err(WireError::Closed);
    }

    let guard = |side: &str| match flags & WANTS_ENCRYPTION {
        0 => Guard::Checksum,
        _ => Guard::cipher(&secret.derive(&format!("{side}'s key"), &hellos)),
    };
    let (us, them) = side.names();
    let sender = Sender::new(stream.clone(), guard(us));
    Ok((sender.clone(), Receiver::new(stream, guard(them), sender)))
}

/// Exchanges hellos and proofs. Returns both hellos, the dialer's first.
async fn prove(
    stream: &mut TcpStream,
    secret: &Secret,
    protocol: Protocol,
    side: Side,
    flags: u8,
) -> Result<Vec<u8>, WireError> {
    let ours = hello(protocol, flags);
    stream.write_all(&ours).await?;
    let theirs = read_hello(stream, &ours, protocol).await?;

    let hellos = if side == Side::Dialer { [ours, theirs] } else { [theirs, ours] }.concat();
    let (us, them) = side.names();
    let proof = secret.derive(us, &hellos);
    if side == Side::Dialer {
        stream.write_all(&proof).await?;
    }
    let is_proved = secret.is_proof(them, &hellos, &read(stream).await?);
    if side == Side::Listener {
        // A false proof tells the dialer what is wrong, where closing would look like an outage.
        stream.write_all(&if is_proved { proof } else { [0; PROOF] }).await?;
    }
    if is_proved { Ok(hellos) } else { Err(WireError::WrongSecret) }
}

fn hello(protocol: Protocol, flags: u8) -> [u8; HELLO] {
    let mut hello = [0; HELLO];
    let name = format!("baton{}", protocol.name);
    hello[..NAME][..name.len()].copy_from_slice(name.as_bytes());
    hello[NAME..FLAGS].copy_from_slice(&protocol.version.to_le_bytes());
    hello[FLAGS] = flags;
    baton_host::fill_random(&mut hello[FLAGS + 1..]);
    hello
}

async fn read_hello(
    stream: &mut TcpStream,
    ours: &[u8; HELLO],
    protocol: Protocol,
) -> Result<[u8; HELLO], WireError> {
    let theirs: [u8; HELLO] = read(stream).await?;
    let version = u32::from_le_bytes(*theirs[NAME..].first_chunk().expect("a hello has a version"));
    if theirs[..NAME] != ours[..NAME] {
        return Err(WireError::WrongProtocol { expected: protocol.name });
    }
    if version != protocol.version {
        let (protocol, ours) = (protocol.name, protocol.version);
        return Err(WireError::WrongVersion { protocol, ours, theirs: version });
    }
    Ok(theirs)
}

async fn read<const N: usize>(stream: &mut TcpStream) -> Result<[u8; N], WireError> {
    let mut bytes = [0; N];
    match stream.read_exact(&mut bytes).await {
        Ok(_) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(WireError::Closed),
        Err(error) => Err(error.into()),
    }
}
