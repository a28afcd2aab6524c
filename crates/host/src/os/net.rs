//! Real sockets. Each is watched by the event loop of the thread that last waited on it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{self, IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};

use crate::platform::{Datagrams, Listener, Stream};
use crate::{Keepalive, Silence};

const BACKLOG: i32 = 8192;
const LARGEST_READ: usize = 64 << 10;
/// The default holds less than a tenth of a second of a large cluster's heartbeats. The kernel may
/// grant less than this.
const DATAGRAM_BUFFER: usize = 1 << 20;
/// Frees the connections of a peer whose machine has vanished.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

/// Tells threads apart, more cheaply than a `ThreadId`.
fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

/// A socket's registration with an event loop, for one direction.
struct Watch<F: AsRawFd>(Mutex<Option<(usize, AsyncFd<F>)>>);

impl<F: AsRawFd> Watch<F> {
    fn new() -> Self {
        Self(Mutex::new(None))
    }

    #[expect(deprecated, reason = "sound here: each `F` owns its descriptor and never swaps it")]
    fn with<T>(
        &self,
        interest: Interest,
        descriptor: impl FnOnce() -> io::Result<F>,
        call: impl FnOnce(&AsyncFd<F>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut slot = self.0.lock();
        let thread = this_thread();
        slot.take_if(|(owner, _)| *owner != thread);
        let (_, watched) = match &mut *slot {
            Some(registration) => registration,
            None => slot.insert((thread, AsyncFd::with_interest(descriptor()?, interest)?)),
        };
        call(watched)
    }
}

/// A socket that is read without blocking.
struct Readable<S: AsRawFd> {
    socket: Arc<S>,
    watch: Watch<Arc<S>>,
    /// One thread does all the waiting, so `watch` serves for writing too.
    is_confined: AtomicBool,
}

impl<S: AsRawFd> Readable<S> {
    fn new(socket: S) -> Self {
        Self { socket: Arc::new(socket), watch: Watch::new(), is_confined: false.into() }
    }

    fn watched<T>(
        &self,
        call: impl FnOnce(&AsyncFd<Arc<S>>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let interest = match self.is_confined.load(Relaxed) {
            true => Interest::READABLE | Interest::WRITABLE,
            false => Interest::READABLE,
        };
        self.watch.with(interest, || Ok(self.socket.clone()), call)
    }

    /// `read` also says whether it emptied the socket, which saves a call that would find nothing.
    fn poll<T>(
        &self,
        cx: &mut Context<'_>,
        mut read: impl FnMut(&S) -> io::Result<(T, bool)>,
    ) -> Poll<io::Result<T>> {
        let poll = |watched: &AsyncFd<Arc<S>>| loop {
            let mut guard = ready!(watched.poll_read_ready(cx))?;
            if let Ok(result) = guard.try_io(|_| read(&self.socket)) {
                let (output, emptied) = result?;
                if emptied {
                    guard.clear_ready();
                }
                return Poll::Ready(Ok(output));
            }
        };
        self.watched(poll)
    }
}

/// Where BBR is the default, it paces bursts and nearly stops a connection for 200 ms in every ten
/// seconds. Reno is the one algorithm that Linux lets every program choose instead. Some sandboxes
/// refuse even that, and their default costs only time.
fn tcp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    let _refused = socket.set_tcp_congestion(b"reno");
    Ok(socket)
}

struct OsListener {
    readable: Readable<net::TcpListener>,
    local: SocketAddr,
}

pub fn listen(address: SocketAddr) -> io::Result<Box<dyn Listener>> {
    let socket = tcp_socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    let socket = net::TcpListener::from(socket);
    Ok(Box::new(OsListener { local: socket.local_addr()?, readable: Readable::new(socket) }))
}

impl Listener for OsListener {
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Arc<dyn Stream>>> {
        let accepted = self.readable.poll(cx, |listener| Ok((listener.accept()?, false)));
        let (socket, peer) = ready!(accepted)?;
        Poll::Ready(stream(socket, peer))
    }

    fn local_addr(&self) -> SocketAddr {
        self.local
    }
}

struct OsStream {
    readable: Readable<net::TcpStream>,
    /// Watches a duplicate descriptor, which is made only once a write has had to wait.
    writable: Watch<OwnedFd>,
    local: SocketAddr,
    peer: SocketAddr,
    probes: Mutex<Probes>,
}

#[derive(Default)]
struct Probes {
    wanted: Option<Keepalive>,
    is_hastened: bool,
}

impl OsStream {
    fn change_probes(&self, change: impl FnOnce(&mut Probes)) {
        let mut probes = self.probes.lock();
        change(&mut probes);
        let Some(wanted) = probes.wanted else { return };
        let Keepalive { idle, interval, count, user_timeout } =
            if probes.is_hastened { wanted.hastened() } else { wanted };
        let socket = SockRef::from(&*self.readable.socket);
        let times = TcpKeepalive::new().with_time(idle).with_interval(interval).with_retries(count);
        let longest = Duration::from_millis(i32::MAX as u64);
        // These fail only for values beyond the kernel's bounds.
        let _ = socket.set_tcp_keepalive(&times);
        let _ = socket.set_tcp_user_timeout(user_timeout.map(|limit| limit.min(longest)));
    }
}

pub async fn connect(address: SocketAddr) -> io::Result<Arc<dyn Stream>> {
    let socket = tokio::net::TcpSocket::from_std_stream(tcp_socket(address)?.into());
    let socket = socket.connect(address).await?.into_std()?;
    // When nobody listens on a local port, the kernel may give that very port to the caller, who
    // is then connected to itself. A reset frees the port at once for the server that is to have it.
    if socket.local_addr()? == socket.peer_addr()? {
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    stream(socket, address)
}

fn stream(socket: net::TcpStream, peer: SocketAddr) -> io::Result<Arc<dyn Stream>> {
    socket.set_nonblocking(true)?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    let local = socket.local_addr()?;
    let (readable, writable) = (Readable::new(socket), Watch::new());
    Ok(Arc::new(OsStream { readable, writable, local, peer, probes: Mutex::default() }))
}

impl Stream for OsStream {
    fn poll_read(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.readable.poll(cx, |mut socket| {
            // The room must be zeroed first, so a huge buffer is filled a part at a time.
            let room = buffer.initialize_unfilled_to(buffer.remaining().min(LARGEST_READ));
            let count = socket.read(room)?;
            let emptied = 0 < count && count < room.len();
            buffer.advance(count);
            Ok(((), emptied))
        })
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.readable.socket).write(bytes)
    }

    fn poll_writable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        fn poll(watched: &AsyncFd<impl AsRawFd>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            watched.poll_write_ready(cx).map_ok(|mut guard| guard.clear_ready())
        }
        if self.readable.is_confined.load(Relaxed) {
            return self.readable.watched(|watched| poll(watched, cx));
        }
        let duplicate = || self.readable.socket.as_fd().try_clone_to_owned();
        self.writable.with(Interest::WRITABLE, duplicate, |watched| poll(watched, cx))
    }

    fn confine(&self, is_confined: bool) {
        self.readable.is_confined.store(is_confined, Relaxed);
    }

    fn gather_small_writes(&self) {
        // It fails only if the connection has, which its reader finds out.
        let _ = self.readable.socket.set_nodelay(false);
    }

    fn set_keepalive(&self, keepalive: Keepalive) {
        self.change_probes(|probes| probes.wanted = Some(keepalive));
    }

    fn hasten_keepalive(&self, is_hastened: bool) {
        self.change_probes(|probes| probes.is_hastened = is_hastened);
    }

    #[allow(unsafe_code, reason = "no library wraps this call")]
    fn silence(&self) -> Silence {
        let socket = self.readable.socket.as_raw_fd();
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: The struct has only integers. The descriptor is open, and the kernel writes at most
        // `size` bytes, or nothing if it fails.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let into = (&raw mut info).cast();
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut size);
            info
        };
        // A packet with data and no new acknowledgement counts only as data.
        let millis = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
        Silence {
            lasted: Duration::from_millis(millis.into()),
            is_ignoring: info.tcpi_probes.max(info.tcpi_retransmits) >= 2,
        }
    }

    fn reset_on_close(&self, resets: bool) {
        // This fails only for what is no socket.
        let _ = SockRef::from(&*self.readable.socket).set_linger(resets.then_some(Duration::ZERO));
    }

    #[allow(unsafe_code, reason = "no library wraps this call")]
    fn has_unacknowledged(&self) -> bool {
        let (socket, mut bytes): (_, libc::c_int) = (&self.readable.socket, 0);
        // SAFETY: The descriptor is open, and the kernel writes one `int`, or nothing if it fails.
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        // A connection that has ended keeps its count, and has no peer.
        bytes > 0 && socket.peer_addr().is_ok()
    }

    fn shutdown(&self, how: Shutdown) {
        // This fails only if the connection has ended already.
        let _ = self.readable.socket.shutdown(how);
    }

    fn local_addr(&self) -> SocketAddr {
        self.local
    }

    fn peer_addr(&self) -> SocketAddr {
        self.peer
    }
}

struct OsDatagrams {
    readable: Readable<net::UdpSocket>,
    local: SocketAddr,
}

pub fn bind_udp(address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
    let socket = net::UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(DATAGRAM_BUFFER)?;
    socket.set_nonblocking(true)?;
    Ok(Box::new(OsDatagrams { local: socket.local_addr()?, readable: Readable::new(socket) }))
}

impl Datagrams for OsDatagrams {
    fn send_to(&self, bytes: &[u8], to: SocketAddr) {
        // Datagrams to machines that are off wait seconds for ARP, and fill this socket's buffer
        // meanwhile. A fresh socket has a buffer of its own. It also reaches a peer that listens in
        // the other family of addresses, as one may whose name has both.
        let _ = self.readable.socket.send_to(bytes, to).or_else(|_| {
            let from = match (self.local.ip(), to) {
                (IpAddr::V4(_), SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
                (IpAddr::V6(_), SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
                (own, _) => own,
            };
            net::UdpSocket::bind((from, 0))?.send_to(bytes, to)
        });
    }

    fn poll_recv_from(
        &self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        self.readable.poll(cx, |socket| Ok((socket.recv_from(buffer)?, false)))
    }

    fn try_recv_from(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.readable.socket.recv_from(buffer).ok()
    }

    fn local_addr(&self) -> SocketAddr {
        self.local
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hastened_keepalive_is_answered_by_a_peer_that_does_nothing() {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, seconds) = (listener.local_addr().unwrap(), Duration::from_secs);
        let usual =
            Keepalive { idle: seconds(100), interval: seconds(5), count: 3, user_timeout: None };
        let [hastened, restored] = [true, false].map(|stays| {
            let socket = stream(net::TcpStream::connect(address).unwrap(), address).unwrap();
            socket.hasten_keepalive(true);
            socket.set_keepalive(usual);
            socket.hasten_keepalive(stays);
            socket
        });
        std::thread::sleep(seconds(3));
        let (hastened, restored) = (hastened.silence(), restored.silence());
        assert!(hastened.lasted + seconds(1) / 2 < restored.lasted, "{hastened:?}, {restored:?}");
        assert!(!hastened.is_ignoring);
    }

    #[test]
    fn a_datagram_that_its_socket_refuses_leaves_by_another() {
        let bind = || net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (socket, receiver) = (bind(), bind());
        // It then takes no datagram, as if its buffer were full, though the call reports no peer.
        let _ = SockRef::from(&socket).shutdown(net::Shutdown::Write);
        let (local, to) = (socket.local_addr().unwrap(), receiver.local_addr().unwrap());
        assert!(socket.send_to(b"lost", to).is_err());
        crate::run(1, async {
            OsDatagrams { local, readable: Readable::new(socket) }.send_to(b"beat", to)
        });
        receiver.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 4);
    }

    #[test]
    fn a_datagram_reaches_the_other_family_of_addresses() {
        for (from, to) in [("127.0.0.1:0", "[::1]:0"), ("[::1]:0", "127.0.0.1:0")] {
            let receiver = net::UdpSocket::bind(to).unwrap();
            let (from, to) = (from.parse().unwrap(), receiver.local_addr().unwrap());
            crate::run(1, async move { bind_udp(from).unwrap().send_to(b"beat", to) });
            receiver.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
            assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 4);
        }
    }
}
