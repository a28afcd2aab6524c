//! From a startup packet to a session: the user and the password.

use std::net::SocketAddr;
use std::sync::Arc;

use baton_host::TcpStream;
use baton_sql::{Engine, ScramVerifier, Session};
use baton_values::{SqlError, SqlState, sql_error};
use ring::hmac;

use crate::admission::Pass;
use crate::connection::Connection;
use crate::decode::{self, Body, violation};
use crate::encode::{self, Authentication};
use crate::opening::{Arrival, NoSession, Reception, Startup};
use crate::{Config, scram};

const LONGEST_NAME: usize = 63;

pub struct Login {
    pub engine: Arc<Engine>,
    reception: Reception,
    /// Makes up verifiers for users who don't exist.
    decoy_key: hmac::Key,
}

impl Login {
    pub fn new(engine: Arc<Engine>, config: Config) -> Self {
        let decoy_key = hmac::Key::new(hmac::HMAC_SHA256, config.decoy_key.as_bytes());
        Self { engine, reception: Reception::new(config), decoy_key }
    }

    pub async fn run(&self, socket: TcpStream, pass: &mut Pass) -> Option<(Connection, Session)> {
        let serve = async |connection: &mut Connection, arrival, pass: &mut Pass| match arrival {
            Arrival::Startup(startup) => {
                self.log_in(connection, startup, socket.peer_addr(), pass).await
            }
            Arrival::Cancel(key) => {
                self.engine.cancel(key).await;
                Err(NoSession::Over)
            }
        };
        self.reception.run(&socket, pass, serve).await
    }

    async fn log_in(
        &self,
        connection: &mut Connection,
        mut startup: Startup,
        client: SocketAddr,
        pass: &mut Pass,
    ) -> Result<Session, NoSession> {
        startup.negotiate(connection);
        // The session is for this very user, whom no other parameter can replace.
        let user = startup.parameters.extract_if(.., |(name, _)| name == "user").last();
        let Some((_, user)) = user.filter(|(_, user)| !user.is_empty()) else {
            let message = "no PostgreSQL user name specified in startup packet";
            return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}").into());
        };
        let proved = self.authenticate(connection, &user, startup.end_point()).await?;
        pass.take_seat()?;
        let session =
            self.engine.connect(&user, Some(&proved), Some(client), &startup.parameters).await?;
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
