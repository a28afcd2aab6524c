//! One address for clients, whose connections outlast their nodes. See `docs/proxy.md`.
//!
//! The proxy runs no SQL, and holds neither the cluster's secret nor any password. Each client has
//! one link to a node, which keeps the proxy told of all that another node would need to carry
//! on. `baton-continuity` has that protocol and its rules.
//!
//! - `session` keeps those rules for one client, without I/O, and `relay` is the task around it.
//! - `watch` listens to the nodes, `paths` tests the quiet ones, and `nodes` decides from that where sessions belong.
//! - A `link` is a channel of one of the node's `trunks`. A node of 0.8.0 has none, and gets `spares` instead.

mod budget;
mod cancel;
mod clients;
mod http;
mod link;
mod login;
mod nodes;
mod paths;
mod pipe;
mod plain;
mod relay;
mod resets;
mod seating;
mod session;
mod shares;
mod spares;
mod trunks;
mod trust;
mod watch;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::ProxyKey;
use baton_host::{Task, TcpListener, spawn_task, timeout};
use baton_pgwire::{Loans, Reception};
use futures::future::{Either, join_all, select};

use crate::budget::Budget;
use crate::nodes::{Node, Nodes};
pub use crate::trust::Trust;

/// The default of [`Config::hold_time`].
pub const HOLD_SECONDS: u64 = 30;
/// For [`Config::clients`]. A proxy's sessions take little memory, and are spread over several nodes.
pub const MOST_CLIENTS: usize = 100_000;
/// How long a proxy that stops waits for its last words to its nodes to leave.
const FLUSH_TIME: Duration = Duration::from_millis(100);

pub struct Config {
    /// The SQL addresses of some nodes, from which the proxy learns of the rest.
    pub nodes: Vec<String>,
    pub trust: Trust,
    pub clients: baton_pgwire::Config,
    /// How long a client may wait while no node takes its session.
    pub hold_time: Duration,
    /// For the large requests and the state that sessions keep for a failover, all together.
    pub memory_bytes: usize,
    /// How many files the process may open.
    pub files: usize,
    /// It never gathers sessions on one node, so that a node's death meets only an even share of the sessions. That is
    /// off by default, since it can cost over half of the rate (journal/gathering.md).
    pub spreads_sessions: bool,
}

impl Config {
    /// Lowers the limits on clients, and returns the files for spares or trunks, and those for sessions.
    /// A stranger may take two.
    fn share_out_files(&mut self) -> (usize, usize) {
        /// For a watcher on each node, and the `--http` port.
        const RESERVE: usize = 256;
        let (clients, spares) = (&mut self.clients, self.files / 32);
        let files = self.files.saturating_sub(RESERVE + spares);
        clients.max_strangers = clients.max_strangers.min(files / 64);
        let for_sessions = files - 2 * clients.max_strangers;
        clients.max_connections = clients.max_connections.min(for_sessions);
        (spares, for_sessions)
    }
}

/// What the proxy's tasks share.
struct Shared {
    key: ProxyKey,
    trust: Trust,
    reception: Reception,
    hold_time: Duration,
    spreads_sessions: bool,
    budget: Arc<Budget>,
    loans: Loans,
    most_spares: usize,
    /// For sessions, which take a second one on a node without trunks.
    most_files: usize,
    nodes: Nodes,
    clients: clients::Clients,
    targets: cancel::Targets,
    counts: http::Counts,
    refusal: tokio::sync::SetOnce<String>,
}

impl Shared {
    /// Whether one more session would have the files that it needs.
    fn has_files(&self) -> bool {
        let nodes = self.nodes.all();
        let untrunked = nodes.iter().filter(|it| it.trunks.are_lacking()).map(|it| it.sessions());
        self.targets.len() + untrunked.sum::<usize>() < self.most_files
    }

    /// Gives up on `work` if `node` is lost, since a frozen one would keep it waiting.
    async fn unless_lost<T>(
        &self,
        node: &Node,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        match select(pin!(work), pin!(self.nodes.until_lost(node))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(io::Error::other("it was lost")),
        }
    }
}

/// Dropping it stops the proxy from taking new clients.
pub struct Proxy {
    shared: Arc<Shared>,
    accepting: Task<()>,
    _tasks: Vec<Task<()>>,
}

impl Proxy {
    pub fn start(listener: TcpListener, http: Option<TcpListener>, mut config: Config) -> Self {
        let (most_spares, most_files) = config.share_out_files();
        let Config { nodes: named, trust, clients: mut admission, hold_time, memory_bytes, .. } =
            config;
        admission.login_timeout += hold_time;
        let (nodes, clients, targets, counts, refusal) = Default::default();
        let shared = Arc::new(Shared {
            key: ProxyKey::generate(),
            trust,
            reception: Reception::new(admission.clone()),
            hold_time,
            spreads_sessions: config.spreads_sessions,
            budget: Budget::new(memory_bytes),
            loans: Loans::default(),
            most_spares,
            most_files,
            nodes,
            clients,
            targets,
            counts,
            refusal,
        });
        let mut tasks = vec![
            spawn_task(watch::all(shared.clone(), named)),
            spawn_task(watch::review(shared.clone())),
        ];
        tasks.extend(http.map(|listener| spawn_task(http::serve(shared.clone(), listener))));
        let server = shared.clone();
        let serve = move |socket, pass| relay::serve(server, socket, pass);
        let accepting =
            spawn_task(async move { baton_pgwire::admit_all(listener, &admission, serve).await });
        Self { shared, accepting, _tasks: tasks }
    }

    /// Waits until a node says that this program is too old or too new, while no other takes sessions.
    pub async fn refusal(&self) -> String {
        self.shared.refusal.wait().await.clone()
    }

    /// Takes no more clients, and closes each connection once it is between transactions. Says
    /// whether all were closed within `limit`.
    pub async fn stop(self, limit: Duration) -> bool {
        drop(self.accepting);
        let dismissed = self.shared.clients.dismiss(baton_sql::Drain::begin(limit));
        let are_closed = timeout(limit, dismissed).await.is_ok();
        let trunks = Vec::from_iter(self.shared.nodes.all().iter().flat_map(|it| it.trunks.all()));
        let _or_stuck = timeout(FLUSH_TIME, join_all(trunks.iter().map(|it| it.flush()))).await;
        are_closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_thousand_files_are_enough_for_eighteen_thousand_sessions() {
        let (nodes, clients, hold_time, memory_bytes, spreads_sessions) = Default::default();
        let (trust, files) = (Trust::in_the_network(), 20_000);
        let mut config =
            Config { nodes, trust, clients, hold_time, memory_bytes, files, spreads_sessions };
        let (spares, for_sessions) = config.share_out_files();
        let baton_pgwire::Config { max_connections, max_strangers, .. } = config.clients;
        assert!(max_connections >= 18_000 && max_connections <= for_sessions);
        assert!(for_sessions + 2 * max_strangers + spares < files);
    }
}
