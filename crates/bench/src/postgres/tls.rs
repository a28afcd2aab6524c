//! TLS as libpq's `sslmode=require` has it: encrypted, with the certificate unchecked.

use std::io;
use std::sync::{Arc, LazyLock};

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;

use super::Failure;

static CONNECTOR: LazyLock<TlsConnector> =
    LazyLock::new(|| Arc::new(baton_pgwire::tls_client(None)).into());

pub async fn start(mut socket: TcpStream, host: &str) -> Result<TlsStream<TcpStream>, Failure> {
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        return Err(Failure::Unexpected("the server does not offer TLS".into()));
    }
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(CONNECTOR.connect(name, socket).await?)
}
