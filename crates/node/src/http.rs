//! The `--http` port: probes, `/metrics` and the cluster page. A connection carries one request.
//!
//! The page's figures need the page key, which is derived from the cluster's secret and opens
//! nothing else. A node that has a certificate speaks both HTTP and HTTPS here. It gives the page
//! over HTTPS alone, so that the key never travels in the clear.

use std::io::{self, Cursor};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, Task, TcpListener, TcpStream};
use baton_http::{Request, Response};
use baton_membership::Sickness;
use baton_pgwire::Tls;
use baton_wire::{Secret, Stranger};
use tokio::io::AsyncReadExt;
use tokio::sync::{Mutex, oneshot};

use crate::busiest::Busiest;
use crate::cluster::{self, Report};
use crate::metrics;
use crate::node::State;

const PAGE_KEY: &str = "cluster page";
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html", include_str!("../page/index.html")),
    ("/page.css", "text/css", include_str!("../page/page.css")),
    ("/page.js", "text/javascript", include_str!("../page/page.js")),
    ("/charts.js", "text/javascript", include_str!("../page/charts.js")),
    ("/absent.js", "text/javascript", include_str!("../page/absent.js")),
    ("/busiest.js", "text/javascript", include_str!("../page/busiest.js")),
    ("/draw.js", "text/javascript", include_str!("../page/draw.js")),
    ("/recoveries.js", "text/javascript", include_str!("../page/recoveries.js")),
];

/// The first byte of a TLS handshake, with which no HTTP method begins.
const TLS_HELLO: u8 = 22;
/// Anyone may ask for metrics, which take a count of the cache and a call to each mirror. So the next
/// caller waits nine times as long as the count took, within these bounds.
const METRICS_REST: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(1);

/// The key that opens the cluster page.
pub fn page_key(secret: &Secret) -> String {
    secret.token(PAGE_KEY)
}

struct Server {
    state: Arc<State>,
    tls: Option<Tls>,
    metrics: Mutex<Metrics>,
    busiest: Busiest,
}

/// The last answer to `/metrics`.
#[derive(Default)]
struct Metrics {
    text: String,
    counted_at: Instant,
    rests_until: Instant,
}

/// Serves until the task is dropped. The port has a thread of its own, so that it can still say
/// what is wrong when a worker is stuck.
pub(crate) fn start(listener: TcpListener, state: Arc<State>, tls: Option<Tls>) -> Task<()> {
    let (mut running, stopped) = oneshot::channel::<()>();
    baton_host::spawn_thread("http", move || async move {
        let _serving = baton_host::spawn_task(serve(listener, state, tls));
        running.closed().await;
    });
    baton_host::spawn_task(async move { drop(stopped.await) })
}

async fn serve(listener: TcpListener, state: Arc<State>, tls: Option<Tls>) {
    let server =
        Arc::new(Server { state, tls, metrics: Mutex::default(), busiest: Busiest::default() });
    baton_http::serve(listener, |stream, caller| server.clone().greet(stream, caller)).await;
}

fn json(value: &serde_json::Value) -> Response {
    Response::ok("application/json", value.to_string())
}

impl Server {
    async fn greet(
        self: Arc<Self>,
        mut stream: TcpStream,
        caller: Arc<Stranger>,
    ) -> io::Result<()> {
        let first = stream.read_u8().await?;
        let stream = tokio::io::join(Cursor::new([first]).chain(stream.clone()), stream);
        let is_private = self.tls.is_none() || first == TLS_HELLO;
        let respond = async |request: &Request| self.respond(request, &caller, is_private).await;
        match &self.tls {
            Some(tls) if first == TLS_HELLO => {
                let certificate = tls.current().for_protocol(b"http/1.1");
                baton_http::exchange(certificate.accept(stream).await?, respond).await
            }
            _ => baton_http::exchange(stream, respond).await,
        }
    }

    async fn respond(&self, request: &Request, caller: &Stranger, is_private: bool) -> Response {
        let state = &self.state;
        match request.path.as_str() {
            "/health" => self.health(),
            "/live" => match state.sickness() {
                // Any other trouble passes by itself, or lies outside this process.
                Some(stuck @ Sickness::StuckWorker(_)) => {
                    Response::text("503 Service Unavailable", &stuck.to_string())
                }
                _ => Response::text("200 OK", "ok"),
            },
            "/ready" if state.can_commit() => Response::text("200 OK", "ok"),
            // HAProxy takes only this code to mean "no new clients, but keep the present ones".
            "/ready" => Response::text("404 Not Found", "this node cannot commit now"),
            "/metrics" => Response::metrics(self.metrics().await),
            _ if !is_private => {
                let to = format!("https://{}/", request.host);
                Response::redirect(to, "the cluster page needs HTTPS")
            }
            "/cluster.json" | "/busiest.json"
                if !state.secret.is_token(PAGE_KEY, &request.bearer) =>
            {
                caller.log_refusal("it lacks the page key");
                Response::text("403 Forbidden", "`baton page-key` prints the key")
            }
            "/cluster.json" => json(&cluster::describe(state).await),
            "/busiest.json" => json(&self.busiest.describe(state).await),
            path => match FILES.iter().find(|file| file.0 == path) {
                Some(&(_, content_type, text)) => Response::ok(content_type, text.into()),
                None => Response::text("404 Not Found", "try /, /health or /metrics"),
            },
        }
    }

    fn health(&self) -> Response {
        let mut response = match self.state.can_commit() {
            true => Response::text("200 OK", "ok"),
            false => Response::text("503 Service Unavailable", "this node cannot commit now"),
        };
        for (node, sickness) in self.state.sick_nodes() {
            response.body += &format!("node {node} is sick: {sickness}\n");
        }
        response
    }

    /// All who are waiting when the figures are counted get the same answer. A silent mirror holds each
    /// count up for a second, so a queue of them would outlast [`baton_http::REQUEST_TIME`].
    async fn metrics(&self) -> String {
        let asked_at = baton_host::now();
        let mut last = self.metrics.lock().await;
        if last.counted_at > asked_at {
            return last.text.clone();
        }
        baton_host::sleep_until(last.rests_until).await;
        let (mirrors, spread, slots) = futures::join!(
            self.state.mirrors(),
            self.state.spread(),
            self.state.engine.slot_lags()
        );
        let started = baton_host::now();
        let text = metrics::render(
            &Report::of(&self.state),
            self.state.lacks_room(),
            self.state.current().map_or(0, |it| it.cache.shadows()),
            &self.state.engine.waits(),
            &mirrors,
            spread.as_ref(),
            (&slots, self.state.engine.unsealed()),
        );
        let rest = (9 * started.elapsed()).clamp(*METRICS_REST.start(), *METRICS_REST.end());
        *last = Metrics { text, counted_at: started, rests_until: baton_host::now() + rest };
        last.text.clone()
    }
}
