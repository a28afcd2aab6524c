//! From an accepted socket to a session: TLS, the startup packet, and the password.

use std::sync::Arc;

use baton_host::TcpStream;
use baton_sql::{Disconnected, Engine, ScramVerifier, Session};
use baton_values::{SqlError, SqlState, sql_error};
use ring::hmac;

use crate::Config;
use crate::admission::Pass;
use crate::connection::Connection;
use crate::decode::{self, Body, Opening, violation};
use crate::encode::{self, Authentication};
use crate::handshake::Handshakes;
use crate::scram;

/// The prefix of startup parameters that ask for extensions of the protocol.
const PROTOCOL_OPTION: &str = "_pq_.";
const LONGEST_NAME: usize = 63;

pub struct Login {
    pub engine: Arc<Engine>,
    config: Config,
    /// Makes up verifiers for users who don't exist.
    decoy_key: hmac::Key,
    handshakes: Handshakes,
}

/// Why a connection gets no session.
enum NoSession {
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
    /// Trouble in the cluster may not affect another node.
    fn from(mut error: SqlError) -> Self {
        if error.state.is_trouble_of_cluster() {
            error.state = SqlState::CANNOT_CONNECT_NOW;
        }
        Self::Refused(error)
    }
}

impl Login {
    pub fn new(engine: Arc<Engine>, config: Config) -> Self {
        let decoy_key = hmac::Key::new(hmac::HMAC_SHA256, config.decoy_key.as_bytes());
        Self { engine, config, decoy_key, handshakes: Handshakes::new() }
    }

    pub async fn run(&self, socket: TcpStream, pass: &mut Pass) -> Option<(Connection, Session)> {
        let mut connection = Connection::new(socket.clone());
        let attempt = self.greet(&mut connection, socket, pass);
        match baton_host::timeout(self.config.login_timeout, attempt).await.ok()? {
            Ok(session) => return Some((connection, session)),
            Err(NoSession::Over) => connection.close().await,
            Err(NoSession::Refused(error)) => {
                pass.log_refusal(&error);
                connection.refuse(error).await;
            }
        }
        None
    }

    async fn greet(
        &self,
        connection: &mut Connection,
        socket: TcpStream,
        pass: &mut Pass,
    ) -> Result<Session, NoSession> {
        let (mut asked_for_gss, mut asked_for_tls, mut tls) = (false, false, None);
        let (minor_version, mut parameters) = loop {
            match connection.receive(decode::opening).await?? {
                Opening::Startup { minor_version, parameters } => {
                    break (minor_version, parameters);
                }
                Opening::Cancel(key) => {
                    self.engine.cancel(key).await;
                    return Err(NoSession::Over);
                }
                Opening::Gss if !asked_for_gss && tls.is_none() => {
                    asked_for_gss = true;
                    answer(connection, b'N').await?;
                }
                Opening::Tls if !asked_for_tls => {
                    (asked_for_tls, tls) =
                        (true, self.config.tls.as_ref().map(|tls| tls.current()));
                    answer(connection, if tls.is_some() { b'S' } else { b'N' }).await?;
                    if let Some(tls) = &tls {
                        let stream = self.handshakes.accept(tls.config.clone(), socket.clone());
                        *connection = Connection::new(stream.await.map_err(|_| Disconnected)?);
                    }
                }
                Opening::Gss | Opening::Tls => Err(violation("encryption was asked for twice"))?,
            }
        };
        if self.config.tls.is_some() && tls.is_none() && !self.config.allow_plain {
            let error = sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "this node requires TLS");
            Err(error.with_hint("Connect with sslmode=require."))?;
        }

        let is_option = |(name, _): &mut (String, String)| name.starts_with(PROTOCOL_OPTION);
        let options: Vec<_> = parameters.extract_if(.., is_option).map(|(name, _)| name).collect();
        if minor_version > 0 || !options.is_empty() {
            encode::negotiate_version(&mut connection.output, &options);
        }
        // The session is for this very user, whom no other parameter can replace.
        let user = parameters.extract_if(.., |(name, _)| name == "user").last();
        let Some((_, user)) = user.filter(|(_, user)| !user.is_empty()) else {
            let message = "no PostgreSQL user name specified in startup packet";
            return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}").into());
        };
        let end_point = tls.as_ref().and_then(|tls| tls.end_point());
        let proved = self.authenticate(connection, &user, end_point).await?;
        pass.take_seat()?;
        let client = Some(socket.peer_addr());
        let session = self.engine.connect(&user, Some(&proved), client, &parameters).await?;
        encode::authentication(&mut connection.output, Authentication::Ok, &[]);
        Ok(session)
    }

    /// An unknown user goes through the same steps as a wrong password, and gets the same error.
    /// Returns the verifier that the client has matched.
    async fn authenticate(
        &self,
        connection: &mut Connection,
        user: &str,
        end_point: Option<&[u8]>,
    ) -> Result<ScramVerifier, NoSession> {
        let verifier = self.engine.verifier(user).await?.unwrap_or_else(|| self.decoy(user));
        let mechanisms = scram::mechanisms(end_point.is_some());
        let mut first = ask(connection, Authentication::Sasl, mechanisms).await?;
        let (mechanism, message) = (first.string()?, first.value()?.unwrap_or_default());
        first.end()?;

        let mut nonce = [0; 18];
        baton_host::fill_random(&mut nonce);
        let exchange = scram::Exchange::begin(&verifier, end_point, &mechanism, &message, &nonce)?;
        let last = ask(connection, Authentication::SaslContinue, exchange.challenge()).await?;
        let Some(signature) = exchange.finish(&last.0)? else {
            let user = &user[..user.floor_char_boundary(LONGEST_NAME)];
            let error = format!("password authentication failed for user \"{user}\"");
            return Err(SqlError::new(SqlState::INVALID_PASSWORD, error).into());
        };
        encode::authentication(&mut connection.output, Authentication::SaslFinal, &signature);
        Ok(verifier)
    }

    /// A verifier that no password matches, and whose salt is the same each time.
    fn decoy(&self, user: &str) -> ScramVerifier {
        let salt = hmac::sign(&self.decoy_key, user.as_bytes()).as_ref()[..16].to_vec();
        ScramVerifier { iterations: 4096, salt, stored_key: [0; 32], server_key: [0; 32] }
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

/// Sends one step of the SASL exchange, and waits for the client's response.
async fn ask(
    connection: &mut Connection,
    step: Authentication,
    data: &[u8],
) -> Result<Body, NoSession> {
    encode::authentication(&mut connection.output, step, data);
    connection.flush().await?;
    let limit = |kind| match kind {
        b'p' | decode::TERMINATE => Ok(decode::MAX_SMALL_MESSAGE),
        _ => Err(violation(format!("expected SASL response, got message type {kind}"))),
    };
    match connection.receive(|input| decode::frame(input, limit)).await?? {
        (decode::TERMINATE, _) => Err(NoSession::Over),
        (_, body) => Ok(body),
    }
}
