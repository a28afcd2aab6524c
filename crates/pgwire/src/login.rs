//! From a startup packet to a session: the user and the password.

use std::net::SocketAddr;
use std::sync::Arc;

use baton_continuity::{Hello, OPTION, PublicKey};
use baton_host::TcpStream;
use baton_sql::{Engine, ScramVerifier, Session};
use baton_values::{SqlError, SqlState, sql_error};
use baton_wire::Secret;
use ring::hmac;

use crate::admission::Pass;
use crate::connection::{Connection, Proxied};
use crate::decode::{Body, violation};
use crate::encode::{self, Authentication};
use crate::opening::{Arrival, NoSession, Reception, Startup};
use crate::proxies::Tickets;
use crate::watchers::Watchers;
use crate::{Config, ProxyCertificates, scram};

const LONGEST_NAME: usize = 63;

pub struct Login {
    pub engine: Arc<Engine>,
    pub watchers: Watchers,
    reception: Reception,
    /// See [`Config::decoy_key`].
    decoy_key: String,
    tickets: Tickets,
    proxies: ProxyCertificates,
}

/// What a connection has been let in as.
pub enum Caller {
    Client(Session),
    /// A proxy that follows the cluster's views.
    /// With whether it can read shares.
    Watcher(PublicKey, bool),
}

impl Login {
    pub fn new(engine: Arc<Engine>, config: Config) -> Self {
        let decoy_key = config.decoy_key.clone();
        let random = || Secret::new(&format!("{:?}", random::<32>()));
        let tickets = Tickets(config.ticket_key.clone().unwrap_or_else(random).into());
        let (proxies, watchers) = (config.proxies.clone(), Watchers::new(config.login_timeout));
        Self { engine, watchers, reception: Reception::new(config), decoy_key, tickets, proxies }
    }

    pub async fn run(&self, socket: TcpStream, pass: &mut Pass) -> Option<(Connection, Caller)> {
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
    ) -> Result<Caller, NoSession> {
        let hello = startup.parameters.extract_if(.., |(name, _)| name == OPTION).last();
        let reads_shares = hello.as_ref().is_some_and(|it| Hello::is_of_third_level(&it.1));
        let hello = hello.map(|(_, value)| read_hello(&value));
        let own = startup.end_point().map(<[u8]>::to_vec);
        let (proxy, client, end_point, nonce) = match hello.transpose()? {
            None => (None, Some(client), own, random()),
            Some(Hello::LogIn { key, has_voucher, client, end_point }) => {
                // If the proxy's word were enough, anyone in the middle could call itself one.
                let is_known = |it: &Vec<u8>| Some(it) == own.as_ref() || self.proxies.has(it);
                let (key, nonce) = if has_voucher {
                    self.tickets.redeem(connection, own.as_deref().unwrap_or_default()).await?
                } else {
                    let nonce = random();
                    self.tickets.vouch(connection, key, nonce);
                    (key, nonce)
                };
                (Some(key), client, end_point.filter(is_known), nonce)
            }
            Some(Hello::Resume) => {
                let own = own.unwrap_or_default();
                let resumed = self.tickets.resume(&self.engine, connection, &own, pass).await;
                return resumed.map(Caller::Client);
            }
            Some(Hello::Watch(key)) => return Ok(Caller::Watcher(key, reads_shares)),
        };
        startup.negotiate(connection);
        // The session is for this very user, whom no other parameter can replace.
        let user = startup.parameters.extract_if(.., |(name, _)| name == "user").last();
        let Some((_, user)) = user.filter(|(_, user)| !user.is_empty()) else {
            let message = "no PostgreSQL user name specified in startup packet";
            return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}").into());
        };
        let proved = self.authenticate(connection, &user, end_point.as_deref(), nonce).await?;
        pass.take_seat()?;
        let mut session =
            self.engine.connect(&user, Some(&proved), client, &startup.parameters).await?;
        if let Some(key) = proxy {
            connection.proxied = Some(Proxied::new(key, 0));
            session = session.behind_proxy(&proved, self.tickets.sealer(key));
        }
        encode::authentication(&mut connection.output, Authentication::Ok, &[]);
        Ok(Caller::Client(session))
    }

    /// An unknown user goes through the same steps as a wrong password, and gets the same error.
    /// Returns the verifier that the client has matched.
    async fn authenticate(
        &self,
        connection: &mut Connection,
        user: &str,
        end_point: Option<&[u8]>,
        nonce: [u8; 18],
    ) -> Result<ScramVerifier, NoSession> {
        let verifier = self.engine.verifier(user).await?.unwrap_or(self.decoy(user).await?);
        let mechanisms = scram::mechanisms(end_point.is_some());
        let mut first = ask(connection, Authentication::Sasl, mechanisms).await?;
        let (mechanism, message) = (first.string()?, first.value()?.unwrap_or_default());
        first.end()?;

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
    async fn decoy(&self, user: &str) -> Result<ScramVerifier, SqlError> {
        let key = self.engine.decoy_key(&self.decoy_key).await?;
        let key = hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes());
        let salt = hmac::sign(&key, user.as_bytes()).as_ref()[..16].to_vec();
        Ok(ScramVerifier { iterations: 4096, salt, stored_key: [0; 32], server_key: [0; 32] })
    }
}

fn read_hello(value: &str) -> Result<Hello, SqlError> {
    let unreadable = || violation(format!("the startup option {OPTION} is malformed"));
    let hello = Hello::parse(value).ok_or_else(unreadable)?;
    hello.map_err(|wrong_level| sql_error!(FEATURE_NOT_SUPPORTED, "{wrong_level}"))
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    baton_host::fill_random(&mut bytes);
    bytes
}

/// Sends one step of the SASL exchange, and waits for the client's response.
async fn ask(
    connection: &mut Connection,
    step: Authentication,
    data: &[u8],
) -> Result<Body, NoSession> {
    encode::authentication(&mut connection.output, step, data);
    connection.sasl_response().await
}
