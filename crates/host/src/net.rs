//! TCP and UDP.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::select_ok;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::platform::{Datagrams, Listener, Stream, with};

/// The head start that each address of a name has over the next.
const HEAD_START: Duration = Duration::from_millis(50);

/// Looks up `host:port`. The result is never empty.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => with(|platform| platform.resolve(address)).await,
    }
}

/// Listens on `address`. Port 0 picks a free port.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    with(|platform| platform.listen(address)).map(TcpListener)
}

/// Listens on the first address of `host:port` that this machine has.
pub async fn listen_any(address: &str) -> io::Result<TcpListener> {
    let mut addresses = resolve(address).await?.into_iter().peekable();
    loop {
        match listen(addresses.next().expect("a name has an address")) {
            // Callers would reach whoever has the port, so another address is no way out.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(error),
            Err(_) if addresses.peek().is_some() => {}
            result => return result,
        }
    }
}

/// Connects to whichever address of `host:port` answers first, so that one which loses packets
/// does not hide the others. It needs a timeout, as [`connect`] does.
pub async fn connect_any(address: &str) -> io::Result<TcpStream> {
    let attempts = (0..).zip(resolve(address).await?).map(|(turn, address)| {
        Box::pin(async move {
            if turn > 0 {
                crate::sleep(HEAD_START * turn).await;
            }
            connect(address).await
        })
    });
    select_ok(attempts).await.map(|(stream, _)| stream)
}

/// Connects to `address`. This can take minutes when packets are lost: put a timeout on it.
pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    with(|platform| platform.connect(address)).await.map(TcpStream)
}

pub fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    with(|platform| platform.bind_udp(address)).map(UdpSocket)
}

pub struct TcpListener(Box<dyn Listener>);

impl TcpListener {
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let stream = TcpStream(poll_fn(|cx| self.0.poll_accept(cx)).await?);
        let peer = stream.peer_addr();
        Ok((stream, peer))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }
}

/// When a silent peer is given up for gone, which fails the connection's reads and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepalive {
    /// The silence before the first probe.
    pub idle: Duration,
    pub interval: Duration,
    /// How many probes may go unanswered.
    pub count: u32,
    /// How long the peer may leave data or probes unacknowledged. It overrides `count`.
    pub user_timeout: Option<Duration>,
}

impl Keepalive {
    /// With as many probes as the kernel allows, up to one a second, and no less patience.
    pub(crate) fn hastened(self) -> Self {
        const MOST_PROBES: u64 = 127;
        const LONGEST_INTERVAL: u64 = 32_767;
        let patience = (self.idle + self.interval * self.count).as_secs().saturating_sub(1).max(1);
        let interval = patience.div_ceil(MOST_PROBES);
        Self {
            idle: Duration::from_secs(1),
            interval: Duration::from_secs(interval.min(LONGEST_INTERVAL)),
            count: patience.div_ceil(interval) as u32,
            ..self
        }
    }
}

/// What the kernel knows of the machine at the other end of a connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Silence {
    /// The time since that last acknowledged anything.
    pub lasted: Duration,
    /// It has been asked to at least twice since.
    pub is_ignoring: bool,
}

/// A connection, with Nagle's algorithm off.
///
/// Clones share the connection, which closes when the last is dropped. Any thread may use it, and
/// it follows its reader from worker to worker. At most one task may wait to read, and one to
/// write.
#[derive(Clone)]
pub struct TcpStream(Arc<dyn Stream>);

impl TcpStream {
    /// One that is carried by another connection, and behaves as if it had its own.
    pub fn carried(stream: impl Stream + 'static) -> Self {
        Self(Arc::new(stream))
    }

    /// Writes what fits, from any thread. Fails with `WouldBlock` if nothing does.
    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    /// Waits until [`Self::try_write`] is worth trying again. It may return early.
    pub async fn writable(&self) -> io::Result<()> {
        poll_fn(|cx| self.0.poll_writable(cx)).await
    }

    pub fn set_keepalive(&self, keepalive: Keepalive) {
        self.0.set_keepalive(keepalive);
    }

    /// Whether the [keepalive](Self::set_keepalive) probes every second. It gives up no sooner for that.
    /// A machine that has forgotten the connection answers a probe with a reset.
    pub fn hasten_keepalive(&self, is_hastened: bool) {
        self.0.hasten_keepalive(is_hastened);
    }

    pub fn silence(&self) -> Silence {
        self.0.silence()
    }

    /// Turns on Nagle's algorithm: less than a full packet is held back until the last such one has been
    /// acknowledged.
    pub fn gather_small_writes(&self) {
        self.0.gather_small_writes();
    }

    /// Whether dropping the last clone, or the death of the process, resets the connection. What
    /// has not been sent by then is lost.
    pub fn reset_on_close(&self, resets: bool) {
        self.0.reset_on_close(resets);
    }

    /// Whether the kernel is still trying to deliver something that has been written.
    pub fn has_unacknowledged(&self) -> bool {
        self.0.has_unacknowledged()
    }

    /// Promises that only this worker will wait on the connection, which then never needs a second
    /// file. Call this before the first read.
    pub fn confine(&self) {
        self.0.confine(true);
    }

    /// Takes that promise back. Call this while no task waits to write.
    pub fn unconfine(&self) {
        self.0.confine(false);
    }

    /// Ends both directions for all clones. What was already written is still sent.
    pub fn close(&self) {
        self.0.shutdown(std::net::Shutdown::Both);
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }

    pub fn peer_addr(&self) -> SocketAddr {
        self.0.peer_addr()
    }
}

impl std::fmt::Debug for TcpStream {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "TcpStream({} -> {})", self.local_addr(), self.peer_addr())
    }
}

impl AsyncRead for TcpStream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.poll_read(cx, buffer)
    }
}

impl AsyncWrite for TcpStream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            match self.0.try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    ready!(self.0.poll_writable(cx))?;
                }
                result => return Poll::Ready(result),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.shutdown(std::net::Shutdown::Write);
        Poll::Ready(Ok(()))
    }
}

/// A UDP socket. Any thread may send. One task at a time may receive.
pub struct UdpSocket(Box<dyn Datagrams>);

impl UdpSocket {
    /// Never waits. A datagram that cannot be sent is lost, as it might be on the way.
    pub fn send_to(&self, bytes: &[u8], to: SocketAddr) {
        self.0.send_to(bytes, to);
    }

    pub async fn recv_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        poll_fn(|cx| self.0.poll_recv_from(cx, buffer)).await
    }

    /// Takes a datagram that has already arrived, even if this loop has not yet noticed it.
    pub fn try_recv_from(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.0.try_recv_from(buffer)
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr()
    }
}
