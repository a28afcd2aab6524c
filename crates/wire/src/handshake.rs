//! Opens a connection. Each side sends a hello, and then a proof of the secret over both hellos:
//! first the dialer, so that a stranger who connects learns nothing to guess the secret from.
//!
//! A hello is `baton` and the protocol's name (16 bytes, padded with zeros), the protocol's version
//! (4, little-endian), whether the sender wants encryption (1), and a nonce (32). The keys come from
//! the secret and both hellos, so each direction of each connection has its own.

use std::io::ErrorKind;
use std::time::Duration;

use baton_host::TcpStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::Guard;
use crate::secret::PROOF;
use crate::{Receiver, Secret, Sender, WireError};

/// The longest that connecting or accepting may take.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(3);

const NAME: usize = 16;
const WANTS_ENCRYPTION: usize = NAME + 4;
const HELLO: usize = WANTS_ENCRYPTION + 1 + 32;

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

/// Connects to `address`, which is `host:port`.
pub async fn connect(
    address: &str,
    secret: &Secret,
    protocol: Protocol,
) -> Result<(Sender, Receiver), WireError> {
    in_time(async {
        let mut addresses = baton_host::resolve(address).await?.into_iter().peekable();
        let stream = loop {
            let next = addresses.next().expect("a name resolves to at least one address");
            match baton_host::connect(next).await {
                Err(_) if addresses.peek().is_some() => {}
                result => break result?,
            }
        };
        shake(stream, secret, protocol, Side::Dialer).await
    })
    .await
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
    let ours = hello(protocol, secret.encrypt_loopback || !is_local);
    stream.write_all(&ours).await?;
    let theirs = read_hello(&mut stream, &ours, protocol).await?;

    let (hellos, us, them) = match side {
        Side::Dialer => ([ours, theirs].concat(), "dialer", "listener"),
        Side::Listener => ([theirs, ours].concat(), "listener", "dialer"),
    };
    let proof = secret.derive(us, &hellos);
    if side == Side::Dialer {
        stream.write_all(&proof).await?;
    }
    let is_proved = secret.is_proof(them, &hellos, &read(&mut stream).await?);
    if side == Side::Listener {
        // A false proof tells the dialer what is wrong, where closing would look like an outage.
        stream.write_all(&if is_proved { proof } else { [0; PROOF] }).await?;
    }
    if !is_proved {
        return Err(WireError::WrongSecret);
    }

    let guard = |side: &str| match ours[WANTS_ENCRYPTION] | theirs[WANTS_ENCRYPTION] {
        0 => Guard::Checksum,
        _ => Guard::cipher(&secret.derive(&format!("{side}'s key"), &hellos)),
    };
    let sender = Sender::new(stream.clone(), guard(us));
    Ok((sender.clone(), Receiver::new(stream, guard(them), sender)))
}

fn hello(protocol: Protocol, wants_encryption: bool) -> [u8; HELLO] {
    let mut hello = [0; HELLO];
    let name = format!("baton{}", protocol.name);
    hello[..NAME][..name.len()].copy_from_slice(name.as_bytes());
    hello[NAME..WANTS_ENCRYPTION].copy_from_slice(&protocol.version.to_le_bytes());
    hello[WANTS_ENCRYPTION] = wants_encryption.into();
    baton_host::fill_random(&mut hello[WANTS_ENCRYPTION + 1..]);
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
