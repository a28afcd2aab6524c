//! The `--http` port: `/health`, `/metrics` and the cluster page. A connection carries one request.
//!
//! The page's figures need the page key. It is derived from the cluster's secret and opens nothing
//! else, so the secret itself never travels over plain HTTP.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpListener, TcpStream, timeout};
use baton_model::Member;
use baton_wire::{Lobby, Secret};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::State;
use crate::operator::{self, Report};
use crate::metrics;

const PAGE: &str = include_str!("page.html");
const PAGE_KEY: &str = "cluster page";

const LONGEST_REQUEST: usize = 8 << 10;
const REQUEST_TIME: Duration = Duration::from_secs(3);
/// A member that takes longer to report is shown as silent.
const REPORT_TIME: Duration = Duration::from_millis(400);

/// The key that opens the cluster page.
pub fn page_key(secret: &Secret) -> String {
    secret.token(PAGE_KEY)
}

struct Request {
    is_get: bool,
    path: String,
    bearer: String,
}

struct Response {
    status: &'static str,
    content_type: &'static str,
    body: String,
}

impl Response {
    fn text(status: &'static str, line: &str) -> Self {
        Self { status, content_type: "text/plain", body: format!("{line}\n") }
    }

    fn ok(content_type: &'static str, body: String) -> Self {
        Self { status: "200 OK", content_type, body }
    }
}

pub(crate) async fn serve(listener: TcpListener, state: Arc<State>) {
    let lobby = Lobby::new("http");
    loop {
        let ((stream, place), state) = (lobby.admit(&listener).await, state.clone());
        baton_host::spawn(async move {
            // A caller that fails or dawdles is simply dropped.
            let _ = timeout(REQUEST_TIME, exchange(stream, &state)).await;
            drop(place);
        });
    }
}

async fn exchange(mut stream: TcpStream, state: &State) -> io::Result<()> {
    let Response { status, content_type, body } = match read_request(&mut stream).await? {
        Some(request) => respond(&request, state).await,
        None => Response::text("400 Bad Request", "the request is malformed or too long"),
    };
    let length = body.len();
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}; charset=utf-8\r\n\
         Content-Length: {length}\r\nCache-Control: no-store\r\nConnection: close\r\n\
         Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; \
         script-src 'unsafe-inline'; style-src 'unsafe-inline'; frame-ancestors 'none'\r\n\r\n{body}"
    );
    stream.write_all(response.as_bytes()).await
}

async fn read_request(stream: &mut TcpStream) -> io::Result<Option<Request>> {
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
        let mut headers = request.headers.iter();
        let credentials = headers.find(|header| header.name.eq_ignore_ascii_case("authorization"));
        let bearer = credentials.and_then(|header| header.value.strip_prefix(b"Bearer "));
        let target = request.path.unwrap_or_default();
        return Ok(Some(Request {
            is_get: request.method == Some("GET"),
            path: target.split_once('?').map_or(target, |(path, _)| path).into(),
            bearer: String::from_utf8_lossy(bearer.unwrap_or_default()).into(),
        }));
    }
}

async fn respond(request: &Request, state: &State) -> Response {
    match request.path.as_str() {
        _ if !request.is_get => Response::text("405 Method Not Allowed", "only GET is served"),
        "/health" if state.can_commit() => Response::text("200 OK", "ok"),
        "/health" => Response::text("503 Service Unavailable", "this node cannot commit now"),
        "/metrics" => {
            Response::ok("text/plain; version=0.0.4", metrics::render(&Report::of(state)))
        }
        "/" => Response::ok("text/html", PAGE.into()),
        "/cluster.json" if state.secret.is_token(PAGE_KEY, &request.bearer) => {
            Response::ok("application/json", cluster(state).await.to_string())
        }
        "/cluster.json" => Response::text("403 Forbidden", "`baton page-key` prints the key"),
        _ => Response::text("404 Not Found", "try /, /health or /metrics"),
    }
}

/// The view, with the report of each member that answers.
async fn cluster(state: &State) -> Value {
    let view = state.membership.get().map(|membership| membership.view()).unwrap_or_default();
    let describe = async |member: &Member| {
        let report = timeout(REPORT_TIME, operator::report(&member.peer, &state.secret)).await;
        let buckets = view.buckets.iter().filter(|bucket| bucket.master == member.life).count();
        let report = report.ok().and_then(Result::ok);
        json!({
            "id": member.node, "life": member.life, "sql": member.sql, "buckets": buckets,
            "report": report,
        })
    };
    let nodes = futures::future::join_all(view.members.iter().map(describe)).await;
    json!({ "view": view.number, "unretired": view.unretired, "nodes": nodes })
}
