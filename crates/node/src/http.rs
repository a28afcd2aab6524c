//! The `--http` port: `/health`, `/metrics` and the cluster page. A connection carries one request.
//!
//! The page's figures need the page key, which is derived from the cluster's secret and opens
//! nothing else. A node that has a certificate speaks both HTTP and HTTPS here. It gives the page
//! over HTTPS alone, so that the key never travels in the clear.

use std::io::{self, Cursor};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, Task, TcpListener, TcpStream, timeout};
use baton_pgwire::Tls;
use baton_wire::{Lobby, Secret, Stranger};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, oneshot};

use crate::cluster::{self, Report};
use crate::metrics;
use crate::node::State;

const PAGE_KEY: &str = "cluster page";
const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html", include_str!("../page/index.html")),
    ("/page.css", "text/css", include_str!("../page/page.css")),
    ("/page.js", "text/javascript", include_str!("../page/page.js")),
    ("/charts.js", "text/javascript", include_str!("../page/charts.js")),
    ("/absent.js", "text/javascript", include_str!("../page/absent.js")),
    ("/draw.js", "text/javascript", include_str!("../page/draw.js")),
    ("/recoveries.js", "text/javascript", include_str!("../page/recoveries.js")),
];

const LONGEST_REQUEST: usize = 8 << 10;
const REQUEST_TIME: Duration = Duration::from_secs(3);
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
}

/// The last answer to `/metrics`.
#[derive(Default)]
struct Metrics {
    text: String,
    counted_at: Instant,
    rests_until: Instant,
}

struct Request {
    is_get: bool,
    path: String,
    host: String,
    bearer: String,
}

struct Response {
    status: &'static str,
    content_type: &'static str,
    location: Option<String>,
    body: String,
}

impl Response {
    fn text(status: &'static str, line: &str) -> Self {
        Self { status, ..Self::ok("text/plain", format!("{line}\n")) }
    }

    fn json(value: &serde_json::Value) -> Self {
        Self::ok("application/json", value.to_string())
    }

    fn ok(content_type: &'static str, body: String) -> Self {
        Self { status: "200 OK", content_type, location: None, body }
    }

    fn encode(self) -> String {
        let Self { status, content_type, location, body } = self;
        let location = location.map(|to| format!("Location: {to}\r\n")).unwrap_or_default();
        let length = body.len();
        format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}; charset=utf-8\r\n{location}\
             Content-Length: {length}\r\nCache-Control: no-store\r\nConnection: close\r\n\
             X-Content-Type-Options: nosniff\r\nContent-Security-Policy: default-src 'self'; \
             img-src data:; frame-ancestors 'none'\r\n\r\n{body}"
        )
    }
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
    let server = Arc::new(Server { state, tls, metrics: Mutex::default() });
    let lobby = Lobby::new("http");
    loop {
        let ((stream, stranger), server) = (lobby.admit(&listener).await, server.clone());
        baton_host::spawn(async move {
            // A caller that fails or dawdles is simply dropped.
            let _ = timeout(REQUEST_TIME, server.greet(stream, &stranger)).await;
        });
    }
}

impl Server {
    async fn greet(&self, mut stream: TcpStream, caller: &Stranger) -> io::Result<()> {
        let first = stream.read_u8().await?;
        let stream = tokio::io::join(Cursor::new([first]).chain(stream.clone()), stream);
        match &self.tls {
            Some(tls) if first == TLS_HELLO => {
                let certificate = tls.current().for_protocol(b"http/1.1");
                self.exchange(certificate.accept(stream).await?, caller, true).await
            }
            tls => self.exchange(stream, caller, tls.is_none()).await,
        }
    }

    async fn exchange(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        caller: &Stranger,
        is_private: bool,
    ) -> io::Result<()> {
        let response = match read_request(&mut stream).await? {
            Some(request) => self.respond(&request, caller, is_private).await,
            None => Response::text("400 Bad Request", "the request is malformed or too long"),
        };
        stream.write_all(response.encode().as_bytes()).await?;
        stream.shutdown().await
    }

    async fn respond(&self, request: &Request, caller: &Stranger, is_private: bool) -> Response {
        let state = &self.state;
        match request.path.as_str() {
            _ if !request.is_get => Response::text("405 Method Not Allowed", "only GET is served"),
            "/health" => self.health(),
            "/ready" if state.can_commit() => Response::text("200 OK", "ok"),
            // HAProxy takes only this code to mean "no new clients, but keep the present ones".
            "/ready" => Response::text("404 Not Found", "this node cannot commit now"),
            "/metrics" => Response::ok("text/plain; version=0.0.4", self.metrics().await),
            _ if !is_private => Response {
                location: Some(format!("https://{}/", request.host)),
                ..Response::text("307 Temporary Redirect", "the cluster page needs HTTPS")
            },
            "/cluster.json" | "/hot-rows.json"
                if !state.secret.is_token(PAGE_KEY, &request.bearer) =>
            {
                caller.log_refusal("it lacks the page key");
                Response::text("403 Forbidden", "`baton page-key` prints the key")
            }
            "/cluster.json" => Response::json(&cluster::describe(state).await),
            "/hot-rows.json" => Response::json(&cluster::hot_rows(state).await),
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
    /// count up for a second, so a queue of them would outlast [`REQUEST_TIME`].
    async fn metrics(&self) -> String {
        let asked_at = baton_host::now();
        let mut last = self.metrics.lock().await;
        if last.counted_at > asked_at {
            return last.text.clone();
        }
        baton_host::sleep_until(last.rests_until).await;
        let (mirrors, spread) = futures::join!(self.state.mirrors(), self.state.spread());
        let started = baton_host::now();
        let text = metrics::render(
            &Report::of(&self.state),
            &self.state.engine.waits(),
            &mirrors,
            spread.as_ref(),
        );
        let rest = (9 * started.elapsed()).clamp(*METRICS_REST.start(), *METRICS_REST.end());
        *last = Metrics { text, counted_at: started, rests_until: baton_host::now() + rest };
        last.text.clone()
    }
}

async fn read_request(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Request>> {
    let (mut buffer, mut length) = (vec![0; LONGEST_REQUEST], 0);
    loop {
        let count = stream.read(&mut buffer[length..]).await?;
        length += count;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&buffer[..length]) {
            Ok(httparse::Status::Complete(_)) => {}
            Ok(httparse::Status::Partial) if count > 0 && length < buffer.len() => continue,
            _ => return Ok(None),
        }
        let header = |name: &str| {
            let found = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
            String::from_utf8_lossy(found.map_or(&[], |header| header.value))
        };
        let target = request.path.unwrap_or_default();
        return Ok(Some(Request {
            is_get: request.method == Some("GET"),
            path: target.split_once('?').map_or(target, |(path, _)| path).into(),
            host: header("host").into(),
            bearer: header("authorization").strip_prefix("Bearer ").unwrap_or_default().into(),
        }));
    }
}
