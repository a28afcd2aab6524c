//! What precedes a log-in, on a node and on a proxy alike: TLS, and the first packet behind it.

use std::time::Duration;

use baton_host::TcpStream;
use baton_sql::{CancelKey, Disconnected};
use baton_values::{SqlError, SqlState, sql_error};
use ring::digest::Digest;

use crate::admission::Pass;
use crate::authorities::Shown;
use crate::connection::Connection;
use crate::decode::{self, Body, Opening, violation};
use crate::handshake::Handshakes;
use crate::rules::LONGEST_NAME;
use crate::trunk::Trunked;
use crate::{Certificate, Config, encode};

/// The prefix of startup parameters that ask for extensions of the protocol.
const PROTOCOL_OPTION: &str = "_pq_.";

/// By this one a proxy says that its client uses TLS. The value is `=` and the certified name, or
/// else why a certificate was doubted, or empty.
const CLIENT_OPTION: &str = "_pq_.baton_tls";

pub struct Reception {
    config: Config,
    handshakes: Handshakes,
}

/// What a caller has come for.
pub enum Arrival {
    Startup(Startup),
    Cancel(CancelKey),
}

pub struct Startup {
    minor_version: u16,
    pub parameters: Vec<(String, String)>,
    /// The one that the caller was shown, if it uses TLS.
    pub certificate: Option<Certificate>,
    pub(crate) judged: Shown,
    /// The `tls-server-end-point` of the caller's own certificate.
    pub(crate) shown: Option<Box<Digest>>,
    /// Whether that is one of a proxy that the operator has listed.
    pub(crate) is_listed_proxy: bool,
}

/// Why a connection gets no session.
pub enum NoSession {
    /// Nothing more is to be said.
    Over,
    Refused(SqlError),
}

impl From<Disconnected> for NoSession {
    fn from(_: Disconnected) -> Self {
        Self::Over
    }
}

impl From<SqlError> for NoSession {
    /// Trouble in the cluster may not affect another node. A database's limit on connections does.
    fn from(mut error: SqlError) -> Self {
        if error.state.is_trouble_of_cluster() && error.state != SqlState::TOO_MANY_CONNECTIONS {
            error.state = SqlState::CANNOT_CONNECT_NOW;
        }
        Self::Refused(error)
    }
}

impl Reception {
    pub fn new(config: Config) -> Self {
        Self { config, handshakes: Handshakes::new() }
    }

    pub fn tls(&self) -> Option<&crate::Tls> {
        self.config.tls.as_ref()
    }

    pub(crate) fn login_timeout(&self) -> Duration {
        self.config.login_timeout
    }

    /// Finds what the caller has come for, and has `log_in` see to it, all within the time for a
    /// log-in. If that makes no session, the caller is told why, and its connection is closed.
    pub async fn run<T>(
        &self,
        socket: &TcpStream,
        pass: &mut Pass,
        log_in: impl AsyncFnOnce(&mut Connection, Arrival, &mut Pass) -> Result<T, NoSession>,
    ) -> Option<(Connection, T)> {
        self.run_watched(socket, pass, log_in, |_| {}, |_| {}).await
    }

    /// [`run`](Self::run), which tells of the startup packet and of any refusal of it, whoever makes that.
    pub(crate) async fn run_watched<T>(
        &self,
        socket: &TcpStream,
        pass: &mut Pass,
        log_in: impl AsyncFnOnce(&mut Connection, Arrival, &mut Pass) -> Result<T, NoSession>,
        on_startup: impl FnOnce(&Startup),
        on_refusal: impl FnOnce(&SqlError),
    ) -> Option<(Connection, T)> {
        let mut connection = Connection::new(socket.clone());
        let mut is_log_in = false;
        let attempt = async {
            let arrival = self.greet(&mut connection, socket, pass.trunk()).await?;
            if let Arrival::Startup(startup) = &arrival {
                is_log_in = true;
                on_startup(startup);
                self.require_tls(startup)?;
            }
            log_in(&mut connection, arrival, pass).await
        };
        match baton_host::timeout(self.config.login_timeout, attempt).await.ok()? {
            Ok(session) => return Some((connection, session)),
            Err(NoSession::Over) => {
                pass.leave_unseated();
                connection.close().await;
            }
            Err(NoSession::Refused(error)) => {
                if is_log_in {
                    on_refusal(&error);
                }
                pass.log_refusal(&error);
                pass.end_turn();
                connection.refuse(error).await;
            }
        }
        None
    }

    fn require_tls(&self, startup: &Startup) -> Result<(), SqlError> {
        if self.config.tls.is_some() && startup.certificate.is_none() && !self.config.allow_plain {
            let error = sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS");
            return Err(error.with_hint("Connect with sslmode=require."));
        }
        Ok(())
    }

    async fn greet(
        &self,
        connection: &mut Connection,
        socket: &TcpStream,
        trunk: Option<Trunked>,
    ) -> Result<Arrival, NoSession> {
        let current = || self.config.tls.as_ref().map(|tls| tls.current());
        // A channel has the encryption of its trunk.
        let (mut asked_for_gss, mut asked_for_tls) = (trunk.is_some(), trunk.is_some());
        let mut tls = trunk.filter(|it| it.uses_tls).and_then(|_| current());
        let Config { authorities, rules, proxies, .. } = &self.config;
        let mut shown = Vec::new();
        let (minor_version, parameters) = loop {
            match connection.receive(decode::opening).await?? {
                Opening::Goodbye => return Err(NoSession::Over),
                Opening::Startup { minor_version, parameters } => {
                    break (minor_version, parameters);
                }
                Opening::Cancel(key) => return Ok(Arrival::Cancel(key)),
                Opening::Gss if !asked_for_gss && tls.is_none() => {
                    asked_for_gss = true;
                    answer(connection, b'N').await?;
                }
                Opening::Tls if !asked_for_tls => {
                    (asked_for_tls, tls) = (true, current());
                    answer(connection, if tls.is_some() { b'S' } else { b'N' }).await?;
                    if let Some(tls) = &tls {
                        let asks = authorities.are_set() || rules.are_set();
                        let config = if asks { &tls.asking } else { &tls.config };
                        let stream = self.handshakes.accept(config.clone(), socket.clone());
                        let stream = stream.await.map_err(|_| Disconnected)?;
                        shown = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
                        *connection = Connection::new(stream);
                    }
                }
                Opening::Gss | Opening::Tls => Err(violation("encryption was asked for twice"))?,
            }
        };
        let end_point = shown.first().and_then(|own| crate::end_point_of(own));
        let end_point = trunk.map_or(end_point, |it| it.shown);
        Ok(Arrival::Startup(Startup {
            minor_version,
            parameters,
            certificate: tls,
            judged: authorities.judge(shown, &self.handshakes).await,
            shown: end_point.map(Box::new),
            is_listed_proxy: end_point.is_some_and(|it| proxies.has(it.as_ref())),
        }))
    }
}

impl Startup {
    /// Takes out the extensions of the protocol that are left among the parameters, and tells the
    /// caller if it can't have all that it asked for.
    pub fn negotiate(&mut self, connection: &mut Connection) {
        let is_option = |(name, _): &mut (String, String)| name.starts_with(PROTOCOL_OPTION);
        let options: Vec<_> = self.parameters.extract_if(.., is_option).map(|it| it.0).collect();
        if self.minor_version > 0 || !options.is_empty() {
            encode::negotiate_version(&mut connection.output, &options);
        }
    }

    /// For a proxy that has [negotiated](Self::negotiate): adds what it knows of its client's TLS.
    pub fn vouch_for_tls(&mut self) {
        let word = match &self.judged {
            Shown::Nothing => String::new(),
            Shown::Doubted(cause) => cause.clone(),
            Shown::Certified(name) => format!("={name}"),
        };
        self.parameters.extend(self.certificate.as_ref().map(|_| (CLIENT_OPTION.into(), word)));
    }

    /// Takes out what a proxy has added. `None` if its client uses no TLS.
    pub(crate) fn take_word_on_tls(&mut self) -> Option<Shown> {
        let (_, value) =
            self.parameters.extract_if(.., |(name, _)| name == CLIENT_OPTION).last()?;
        Some(match value.strip_prefix('=') {
            Some(name) => Shown::Certified(name.into()),
            None if value.is_empty() => Shown::Nothing,
            None => Shown::Doubted(value),
        })
    }

    /// The user and the database, cut to the length of a name. Of several, the last counts.
    pub(crate) fn names(&self) -> Option<(&str, &str)> {
        let name = |wanted: &str| {
            let (_, name) = self.parameters.iter().rfind(|(name, _)| name == wanted)?;
            Some(&name[..name.floor_char_boundary(LONGEST_NAME)]).filter(|it| !it.is_empty())
        };
        name("user").map(|user| (user, name("database").unwrap_or(user)))
    }

    /// What the caller may bind its password to.
    pub fn end_point(&self) -> Option<&[u8]> {
        self.certificate.as_ref()?.end_point()
    }
}

impl Connection {
    /// Sends the replies so far, and waits for the next step of a SASL exchange.
    pub async fn sasl_response(&mut self) -> Result<Body, NoSession> {
        self.flush().await?;
        let limit = |kind| match kind {
            b'p' | decode::TERMINATE => Ok(decode::MAX_SMALL_MESSAGE),
            _ => Err(violation(format!("expected SASL response, got message type {kind}"))),
        };
        match self.receive(|input| decode::frame(input, limit)).await?? {
            (decode::TERMINATE, _) => Err(NoSession::Over),
            (_, body) => Ok(body),
        }
    }
}

/// Answers a request for encryption.
async fn answer(connection: &mut Connection, answer: u8) -> Result<(), NoSession> {
    // Whatever was sent behind the request would otherwise pass for part of the encrypted stream.
    if answer == b'S' && connection.has_unread_input() {
        Err(violation("received unencrypted data after SSL request"))?;
    }
    connection.output.push(answer);
    Ok(connection.flush().await?)
}
