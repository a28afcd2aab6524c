//! Connects, logs in, and gives the session the settings that text forms depend on.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::pki_types::ServerName;

use super::address::{Address, Binding, SslMode};
use super::{Connection, Stream};
use crate::failure::stop;
use crate::{Failure, Result};

/// The program's own rules for a client's TLS.
#[derive(Clone, Copy)]
pub struct Tls {
    /// Takes a file of authorities, or says what is wrong with it. With none, any certificate will do.
    pub client: fn(Option<&[u8]>) -> std::result::Result<ClientConfig, String>,
    /// A certificate's `tls-server-end-point` channel binding.
    pub end_point: fn(&[u8]) -> Option<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Source,
    Target,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Reading,
    /// A new follower ends these.
    Writing,
    Replication,
}

pub struct Server {
    pub address: Address,
    pub side: Side,
    tls: Tls,
    connector: TlsConnector,
    /// All sessions go to the host that last answered, so that they share its cache.
    host: Cell<usize>,
}

/// The `application_name` of the sessions that are for [`Purpose::Writing`].
pub const WRITER: &str = "baton follow, writing";

/// No default of a role's or a database's may change a value's text, hide a row or end long work. With no
/// schema of users' on the path, both sides print names alike, and nobody can put an object in a built-in's place.
const SETTINGS: &str = "SET search_path = pg_catalog, pg_temp; SET baton.run_code_as = '';
    SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET TimeZone = UTC;
    SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C'; SET xmloption = content;
    SET standard_conforming_strings = on; SET array_nulls = on; SET row_security = off;
    SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET client_min_messages = warning; SET check_function_bodies = off; SET jit = off;
    SET tcp_keepalives_idle = 15; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
    SELECT set_config(name, CASE name WHEN 'enable_tidscan' THEN '1' ELSE '0' END, false) FROM pg_settings
    WHERE name IN ('transaction_timeout', 'idle_session_timeout', 'quote_all_identifiers', 'enable_tidscan');";

/// Keeps an owner from putting a view in the place of what we read, in the releases of PostgreSQL that can.
const NO_VIEWS: &str = "SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings
    WHERE name = 'restrict_nonsystem_relation_kind';";

impl std::fmt::Display for Side {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if *self == Self::Source { "the source" } else { "the target" })
    }
}

impl Server {
    pub fn new(address: Address, side: Side, tls: Tls) -> Result<Rc<Self>> {
        let file = address.authorities.as_deref();
        let pem = file.map(std::fs::read).transpose().map_err(|error| error.to_string());
        let connector = match pem.and_then(|pem| (tls.client)(pem.as_deref())) {
            Ok(config) => Arc::new(config).into(),
            Err(fault) => stop!("cannot use the sslrootcert of {side}: {fault}"),
        };
        Ok(Rc::new(Self { address, side, tls, connector, host: Cell::new(0) }))
    }

    pub async fn connect(self: &Rc<Self>, purpose: Purpose) -> Result<Connection> {
        let (count, mut host) = (self.address.hosts.len(), self.host.get());
        let mut tries = 1;
        let mut connection = loop {
            match self.log_in(host, purpose).await {
                Err(failure) if failure.is_passing() && tries < count => {}
                ending => break ending?,
            }
            (host, tries) = ((host + 1) % count, tries + 1);
        };
        self.host.set(host);
        connection.peer = Some((self.clone(), host));
        let mut settings = SETTINGS.to_owned();
        if purpose == Purpose::Reading && !connection.is_baton {
            settings += NO_VIEWS;
        }
        if self.side == Side::Target {
            settings += "SET session_replication_role = replica; SET synchronous_commit = on;";
        }
        connection.run(&settings).await?;
        Ok(connection)
    }

    /// Whether the host's program still runs, which TCP can't tell.
    pub(super) async fn answers(&self, host: usize) -> bool {
        self.log_in(host, Purpose::Reading).await.map_or_else(|it| it.has_answered(), |_| true)
    }

    async fn log_in(&self, host: usize, purpose: Purpose) -> Result<Connection> {
        let (name, port) = &self.address.hosts[host];
        let attempt = async {
            let (stream, certificate) = self.open(name, *port).await.map_err(|error| {
                // That is how a refused certificate is reported.
                match error.kind() {
                    io::ErrorKind::InvalidData => Failure::lasting(error),
                    _ => Failure::passing(error),
                }
            })?;
            let mut connection = Connection::over(stream, self.side);
            let mut parameters = vec![
                ("user", &*self.address.user),
                ("database", &*self.address.database),
                ("client_encoding", "UTF8"),
                (
                    "application_name",
                    if purpose == Purpose::Writing { WRITER } else { "baton follow" },
                ),
            ];
            parameters
                .extend((purpose == Purpose::Replication).then_some(("replication", "database")));
            frontend::startup_message(parameters, &mut connection.outgoing)
                .map_err(Failure::lasting)?;
            self.authenticate(&mut connection, certificate).await.map(|()| connection)
        };
        let ending = tokio::time::timeout(self.address.connect_timeout, attempt).await;
        let ending = ending.unwrap_or_else(|_| Err(Failure::passing("it does not answer")));
        ending.map_err(|it| it.during(format_args!("connecting to {} at {name}:{port}", self.side)))
    }

    /// Gives the server's certificate too, if the stream is encrypted.
    async fn open(&self, name: &str, port: u16) -> io::Result<(Box<dyn Stream>, Option<Vec<u8>>)> {
        if name.starts_with('/') {
            return Ok((
                Box::new(UnixStream::connect(format!("{name}/.s.PGSQL.{port}")).await?),
                None,
            ));
        }
        let mut socket = TcpStream::connect((name, port)).await?;
        socket.set_nodelay(true)?;
        let [idle, interval] = [15, 5].map(Duration::from_secs);
        let keepalive = TcpKeepalive::new().with_time(idle).with_interval(interval).with_retries(3);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        if self.address.ssl_mode == SslMode::Disable {
            return Ok((Box::new(socket), None));
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        let refuse = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if self.address.ssl_mode == SslMode::Prefer => {
                return Ok((Box::new(socket), None));
            }
            b'N' => return Err(refuse("it does not offer TLS")),
            b'E' => return Err(io::Error::other("it takes no connection now")),
            _ => return Err(refuse("it does not speak PostgreSQL's protocol")),
        }
        let name = ServerName::try_from(name.to_owned())
            .map_err(|_| refuse("no certificate can have that name"))?;
        let stream = self.connector.connect(name, socket).await?;
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = shown.map(|it| it.to_vec());
        Ok((Box::new(stream), certificate))
    }

    async fn authenticate(
        &self,
        connection: &mut Connection,
        certificate: Option<Vec<u8>>,
    ) -> Result<()> {
        let Address { user, password, binding, .. } = &self.address;
        let password = || match password {
            Some(password) => Ok(password.as_bytes()),
            None => stop!("it asks for a password, and none was given"),
        };
        let must_bind = *binding == Binding::Require;
        let (mut exchange, mut is_proved) = (None::<ScramSha256>, false);
        loop {
            let (tag, mut body) = connection.receive().await?;
            let out = &mut connection.outgoing;
            let request = if tag == b'R' { body.try_get_u32().ok() } else { None };
            let sent = match (tag, request, &mut exchange) {
                (b'E', ..) => return Err(super::refusal(&body)),
                (b'Z', _, begun) if !is_proved && (must_bind || begun.is_some()) => {
                    stop!("it did not prove that it knows the password")
                }
                (b'Z', ..) => return Ok(()),
                (b'R', Some(0), _) => Ok(()),
                (b'R', Some(3), None) if certificate.is_some() && !must_bind => {
                    frontend::password_message(password()?, out)
                }
                (b'R', Some(5), None) if !must_bind && let Ok(salt) = body[..].try_into() => {
                    frontend::password_message(
                        md5_hash(user.as_bytes(), password()?, salt).as_bytes(),
                        out,
                    )
                }
                (b'R', Some(10), None) => {
                    let is_offered =
                        body.split(|byte| *byte == 0).any(|it| it == SCRAM_SHA_256_PLUS.as_bytes());
                    let shown = certificate.as_deref().filter(|_| *binding != Binding::Disable);
                    let (mechanism, bound) = match shown.and_then(self.tls.end_point) {
                        Some(hash) if is_offered => {
                            (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash))
                        }
                        _ if must_bind => stop!("it does not offer channel binding"),
                        Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                        None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
                    };
                    let begun = exchange.insert(ScramSha256::new(password()?, bound));
                    frontend::sasl_initial_response(mechanism, begun.message(), out)
                }
                (b'R', Some(11), Some(exchange)) => exchange
                    .update(&body)
                    .and_then(|()| frontend::sasl_response(exchange.message(), out)),
                (b'R', Some(12), Some(exchange)) => {
                    exchange.finish(&body).map(|()| is_proved = true)
                }
                (b'R', ..) => stop!(
                    "it asks for a log-in other than SCRAM, or without channel_binding=require MD5 or a password over TLS"
                ),
                _ => Ok(()),
            };
            sent.map_err(Failure::lasting)?;
        }
    }
}
