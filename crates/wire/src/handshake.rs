//! Opens a connection. Each side sends a hello, and then a proof of the secret over both hellos:
//! first the dialer, so that a stranger who connects learns nothing to guess the secret from.
//!
//! A hello is `baton` and the protocol's name (16 bytes, padded with zeros), the protocol's version
//! (4, little-endian), flags (1), the oldest and the newest level that its sender can work at (4 each),
//! and a nonce (24). Its length and its first two fields never change, so that any two releases can
//! tell each other apart. [`crate::noise`] makes the proofs and the keys.
//!
//! A dialer may ask for an echo instead of a conversation. After the proofs it sends more bytes than
//! one packet holds, the listener sends them back, and the connection ends.

use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use baton_host::TcpStream;
use baton_model::{Level, Levels};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::Guard;
use crate::noise::{Exchange, PROOF};
use crate::{Receiver, Secret, Sender, WireError};

/// The longest that connecting or accepting may take.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(3);

const NAME: usize = 16;
const FLAGS: usize = NAME + 4;
const LEVELS: [usize; 2] = [FLAGS + 1, FLAGS + 5];
const NONCE: usize = FLAGS + 9;
const HELLO: usize = NONCE + 24;
const WANTS_ENCRYPTION: u8 = 1;
const WANTS_ECHO: u8 = 2;
/// More than a jumbo frame holds, and little enough for TCP to send without waiting for an answer.
const ECHO: usize = 12 << 10;

/// What a connection is for. Both sides must have the same name and version, and a level in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    /// At most 11 bytes.
    pub name: &'static str,
    /// It rises only with a change that no level can bridge, so that all processes must stop for it.
    pub version: u32,
    pub levels: Levels,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Dialer,
    Listener,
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
    let (flags, levels, [sending, receiving]) =
        prove(&mut stream, secret, protocol, side, flags).await?;
    if flags & WANTS_ECHO != 0 {
        let mut bytes = vec![0; ECHO];
        stream.read_exact(&mut bytes).await?;
        stream.write_all(&bytes).await?;
        return Err(WireError::Closed);
    }

    let guard = |key| match flags & WANTS_ENCRYPTION {
        0 => Guard::Checksum,
        _ => Guard::cipher(key),
    };
    let sender = Sender::new(stream.clone(), guard(&sending));
    Ok((sender.clone(), Receiver::new(stream, guard(&receiving), sender, levels)))
}

/// Exchanges hellos and proofs. Returns the flags that either side has set, the other side's levels, and
/// the keys for sending and for receiving.
async fn prove(
    stream: &mut TcpStream,
    secret: &Secret,
    protocol: Protocol,
    side: Side,
    flags: u8,
) -> Result<(u8, Levels, [[u8; 32]; 2]), WireError> {
    let ours = hello(protocol, flags);
    stream.write_all(&ours).await?;
    let theirs = read_hello(stream, &ours, protocol).await?;

    let exchange = match side {
        Side::Dialer => prove_first(stream, secret, &[ours, theirs].concat()).await?,
        Side::Listener => prove_second(stream, secret, &[theirs, ours].concat()).await?,
    };
    // A process may exit for this, so it is believed only of one that has proved the secret.
    let [oldest, newest] = LEVELS.map(|at| Level(number_at(&theirs, at)));
    let levels = Levels { oldest, newest };
    protocol.levels.require_any(levels, "the other side")?;
    Ok((flags | theirs[FLAGS], levels, exchange.keys()))
}

async fn prove_first(
    stream: &mut TcpStream,
    secret: &Secret,
    hellos: &[u8],
) -> Result<Exchange, WireError> {
    let mut exchange = Exchange::new(&secret.own, hellos, true);
    stream.write_all(&exchange.prove()).await?;
    exchange.verify(&read(stream).await?).map(|()| exchange)
}

/// Proves whichever of the accepted secrets the dialer has proved.
async fn prove_second(
    stream: &mut TcpStream,
    secret: &Secret,
    hellos: &[u8],
) -> Result<Exchange, WireError> {
    let proof = read(stream).await?;
    let mut matched = secret.accepted().find_map(|key| {
        let mut exchange = Exchange::new(key, hellos, false);
        exchange.verify(&proof).is_ok().then_some(exchange)
    });
    // A false proof tells the dialer what is wrong, where closing would look like an outage.
    stream.write_all(&matched.as_mut().map_or([0; PROOF], Exchange::prove)).await?;
    matched.ok_or(WireError::WrongSecret)
}

fn hello(protocol: Protocol, flags: u8) -> [u8; HELLO] {
    let mut hello = [0; HELLO];
    let name = format!("baton{}", protocol.name);
    hello[..NAME][..name.len()].copy_from_slice(name.as_bytes());
    hello[NAME..FLAGS].copy_from_slice(&protocol.version.to_le_bytes());
    hello[FLAGS] = flags;
    for (at, level) in LEVELS.into_iter().zip([protocol.levels.oldest, protocol.levels.newest]) {
        hello[at..][..4].copy_from_slice(&level.0.to_le_bytes());
    }
    baton_host::fill_random(&mut hello[NONCE..]);
    hello
}

async fn read_hello(
    stream: &mut TcpStream,
    ours: &[u8; HELLO],
    protocol: Protocol,
) -> Result<[u8; HELLO], WireError> {
    let theirs: [u8; HELLO] = read(stream).await?;
    let version = number_at(&theirs, NAME);
    if theirs[..NAME] != ours[..NAME] {
        return Err(WireError::WrongProtocol { expected: protocol.name });
    }
    if version != protocol.version {
        let (protocol, ours) = (protocol.name, protocol.version);
        return Err(WireError::WrongVersion { protocol, ours, theirs: version });
    }
    Ok(theirs)
}

fn number_at(hello: &[u8; HELLO], at: usize) -> u32 {
    u32::from_le_bytes(*hello[at..].first_chunk().expect("it lies before the nonce"))
}

async fn read<const N: usize>(stream: &mut TcpStream) -> Result<[u8; N], WireError> {
    let mut bytes = [0; N];
    match stream.read_exact(&mut bytes).await {
        Ok(_) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(WireError::Closed),
        Err(error) => Err(error.into()),
    }
}
