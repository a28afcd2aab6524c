//! The PostgreSQL protocol, version 3.0: listening, TLS, log-in, and the framing of messages.
//!
//! Once a client has logged in, `baton-sql`'s session leads the conversation, and this crate only
//! decodes and encodes for it. A connection stays on one worker. A whole pipeline arrives with
//! one read, its values are slices of that buffer, and its replies leave with one write.
//!
//! A stranger costs bounded memory and time, and every refusal that another node might not repeat
//! is `57P03`, the one code on which all drivers try the next host. See `docs/clients.md`.

mod admission;
mod authorities;
mod brake;
mod connection;
pub mod decode;
pub mod encode;
mod handshake;
mod login;
mod opening;
mod proxies;
mod rules;
mod scram;
pub mod scram_client;
mod sections;
mod tls;
mod tls_client;
mod trunk;
mod watch;
mod watchers;

use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpListener, TcpStream};
use baton_sql::Engine;
pub use baton_sql::SESSION_CRATES;

use crate::admission::Door;
pub use crate::admission::Pass;
pub use crate::authorities::{Authorities, ClientAuthorities, authorities};
pub use crate::connection::{Connection, Stream};
use crate::login::{Caller, Login};
pub use crate::opening::{Arrival, NoSession, Reception, Startup};
pub use crate::rules::LoginRules;
pub use crate::tls::{Certificate, ProxyCertificates, Tls, TlsError, end_point_of};
pub use crate::tls_client::tls_client;
pub use crate::trunk::{LOOK, Loans, Pacer, Ride, Trunk, is_dead_alone, is_silent_alone};

/// How many connections are accepted before the sessions that are running get a turn.
const ACCEPTS_PER_TURN: usize = 8;

/// What is wrong with a file of rules or of certificates.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {fault}")]
pub struct LineError {
    line: usize,
    fault: String,
}

impl LineError {
    fn new(line: usize, fault: impl Into<String>) -> Self {
        Self { line, fault: fault.into() }
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    /// The most sessions at once. More are refused with `57P03`.
    pub max_connections: usize,
    /// The most connections that have yet to log in. More wait in the kernel's queue.
    pub max_strangers: usize,
    pub login_timeout: Duration,
    pub tls: Option<Tls>,
    /// Whether a client may log in without TLS although it is on offer.
    pub allow_plain: bool,
    /// Makes up salts for users who don't exist. The database keeps the first that it is given. Until then
    /// every node needs the same secret one, or comparing two nodes' salts would show which users exist.
    pub decoy_key: String,
    /// Seals the tickets by which proxies resume sessions. Every node needs the same secret one, and
    /// with none a node takes only its own.
    pub ticket_key: Option<baton_wire::Secret>,
    pub proxies: ProxyCertificates,
    pub authorities: ClientAuthorities,
    pub rules: LoginRules,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            max_connections: 20_000,
            max_strangers: 4096,
            login_timeout: Duration::from_secs(60),
            tls: None,
            allow_plain: false,
            decoy_key: String::new(),
            ticket_key: None,
            proxies: ProxyCertificates::default(),
            authorities: ClientAuthorities::default(),
            rules: LoginRules::default(),
        }
    }
}

impl Config {
    /// Lowers the limits, so that clients leave the process enough of its `files` to reach storage
    /// and the other nodes.
    pub fn fit_to_files(&mut self, files: usize) {
        let for_clients = files.saturating_sub((files / 8).clamp(512, 16_384));
        self.max_strangers = self.max_strangers.min(for_clients / 8);
        self.max_connections = self.max_connections.min(for_clients - self.max_strangers);
    }
}

/// Accepts clients until the future is dropped. Their sessions outlive it.
pub async fn serve(listener: TcpListener, engine: Arc<Engine>, config: Config) {
    let login = Arc::new(Login::new(engine, config.clone()));
    admit_all(listener, &config, move |socket, pass| converse(socket, pass, login)).await;
}

/// Accepts connections until the future is dropped, and has each served on a worker.
pub async fn admit_all<F: Future<Output = ()> + 'static>(
    listener: TcpListener,
    config: &Config,
    serve: impl FnOnce(TcpStream, Pass) -> F + Clone + Send + 'static,
) {
    let door = Arc::new(Door::new(config));
    loop {
        for _ in 0..ACCEPTS_PER_TURN {
            let ((socket, pass), serve) = (door.admit(&listener).await, serve.clone());
            baton_host::spawn_on(pass.worker(), move || serve(socket, pass));
        }
        baton_host::yield_now().await;
    }
}

async fn converse(socket: TcpStream, mut pass: Pass, login: Arc<Login>) {
    socket.confine();
    // Boxed, so that an idle session doesn't keep the memory of its log-in.
    let logged_in =
        baton_host::contain(Box::pin(login.run(socket.clone(), &mut pass)).as_mut()).await;
    let Ok(Some((connection, caller))) = logged_in else { return };
    let Login { engine, watchers, .. } = &*login;
    let session = match caller {
        Caller::Client(session) => session,
        Caller::Watcher(key, is_third) => {
            let stream = connection.into_stream().0;
            pass.count_as_idle();
            return Box::pin(watchers.serve(engine, key, is_third, &socket, stream)).await;
        }
        Caller::Trunk(caller) => return trunk::accept(socket, connection, caller, pass, login),
    };
    // It is asked for now, so that it also holds if the process is killed during a commit.
    socket.reset_on_close(true);
    let proxy = connection.proxied.as_ref().map(|proxied| proxied.key);
    let _listed = proxy.map(|key| watchers.enlist(key, session.number(), socket.clone()));
    let _awaited = proxy.map(|_| engine.delay_exit());
    let connection = watch::serve(session, connection, &socket, engine, &pass).await;
    if connection.proxied.is_some() {
        socket.reset_on_close(false);
        Box::pin(connection.part_from_proxy(!engine.is_serving())).await;
    } else if connection.is_broken_off {
        Box::pin(connection.await_path(&socket)).await;
    } else {
        socket.reset_on_close(false);
        Box::pin(connection.close()).await;
    }
}
