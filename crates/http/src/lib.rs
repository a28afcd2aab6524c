//! The little of HTTP that an `--http` port needs: one `GET` for each connection, within bounds.

mod exposition;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpListener, TcpStream, timeout};
use baton_wire::{Lobby, Stranger};
pub use exposition::{Exposition, Labels};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LONGEST_REQUEST: usize = 8 << 10;
pub const REQUEST_TIME: Duration = Duration::from_secs(3);

pub struct Request {
    is_get: bool,
    pub path: String,
    pub host: String,
    pub bearer: String,
}

pub struct Response {
    status: &'static str,
    content_type: &'static str,
    location: Option<String>,
    pub body: String,
}

impl Response {
    pub fn text(status: &'static str, line: &str) -> Self {
        Self { status, ..Self::ok("text/plain", format!("{line}\n")) }
    }

    pub fn metrics(text: String) -> Self {
        Self::ok("application/openmetrics-text; version=1.0.0", text)
    }

    pub fn redirect(to: String, why: &str) -> Self {
        Self { location: Some(to), ..Self::text("307 Temporary Redirect", why) }
    }

    pub fn ok(content_type: &'static str, body: String) -> Self {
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

/// Has `answer` see to each caller, on this thread, until the future is dropped.
pub async fn serve<F: Future<Output = io::Result<()>> + 'static>(
    listener: TcpListener,
    answer: impl Fn(TcpStream, Arc<Stranger>) -> F,
) {
    let lobby = Lobby::new("http");
    loop {
        let (stream, stranger) = lobby.admit(&listener).await;
        let stranger = Arc::new(stranger);
        let answering = answer(stream, stranger.clone());
        baton_host::spawn(async move {
            // A caller that fails or dawdles is simply dropped.
            let _ = timeout(REQUEST_TIME, answering).await;
            drop(stranger);
        });
    }
}

/// Reads one request, and sends the response to it.
pub async fn exchange(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    respond: impl AsyncFnOnce(&Request) -> Response,
) -> io::Result<()> {
    let response = match read_request(&mut stream).await? {
        Some(request) if request.is_get => respond(&request).await,
        Some(_) => Response::text("405 Method Not Allowed", "only GET is served"),
        None => Response::text("400 Bad Request", "the request is malformed or too long"),
    };
    stream.write_all(response.encode().as_bytes()).await?;
    stream.shutdown().await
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
