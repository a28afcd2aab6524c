//! The `--http` port: `/health` and `/metrics`.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use baton_host::TcpListener;
use baton_http::{Exposition, Request, Response};

use crate::Shared;

#[derive(Default)]
pub struct Counts {
    pub moves: Count,
    pub losses: Count,
    pub resets: Count,
}

#[derive(Default)]
pub struct Count(AtomicU64);

impl Count {
    pub fn add(&self, more: u64) {
        self.0.fetch_add(more, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub async fn serve(shared: Arc<Shared>, listener: TcpListener) {
    let answer = move |stream, _| {
        let shared = shared.clone();
        baton_http::exchange(stream, async move |request| respond(&shared, request))
    };
    baton_http::serve(listener, answer).await;
}

fn respond(shared: &Shared, request: &Request) -> Response {
    let unwell = |why| Response::text("503 Service Unavailable", why);
    match request.path.as_str() {
        "/health" if shared.clients.drain().is_some() => unwell("this proxy is stopping"),
        "/health" if !shared.nodes.has_open() => unwell("no node takes sessions"),
        "/health" | "/live" => Response::text("200 OK", "ok"),
        "/metrics" => Response::metrics(metrics(shared)),
        _ => Response::text("404 Not Found", "try /health or /metrics"),
    }
}

fn metrics(shared: &Shared) -> String {
    let (Shared { counts, budget, targets, .. }, nodes) = (shared, shared.nodes.all());
    let open = nodes.iter().filter(|node| node.is_open()).count();
    let spares: usize = nodes.iter().map(|node| node.spares.len()).sum();
    let trunks: usize = nodes.iter().map(|node| node.trunks.all().len()).sum();
    let mut text = Exposition::default();
    for (name, help, value) in [
        ("proxy_sessions", "Connected clients", targets.len() as u64),
        ("proxy_nodes", "Nodes that take sessions", open as u64),
        ("proxy_trunks", "Connections to nodes that sessions share", trunks as u64),
        ("proxy_spare_connections", "Connections for a failover to nodes of 0.8.0", spares as u64),
        ("proxy_kept_bytes", "The part of --memory that is in use", budget.used() as u64),
        ("proxy_moves_total", "Sessions that left a node by plan", counts.moves.get()),
        ("proxy_losses_total", "Sessions that lost their node", counts.losses.get()),
        ("proxy_resets_total", "Clients that were reset, with no outcome", counts.resets.get()),
        ("resident_bytes", "The memory of this process", baton_host::resident_bytes().unwrap_or(0)),
    ] {
        text.figure(name, help, value);
    }
    let sessions =
        nodes.iter().map(|node| (vec![("node", node.id.to_string())], node.sessions() as u64));
    text.family("proxy_node_sessions", "This proxy's sessions on each node", sessions);
    text.into()
}
