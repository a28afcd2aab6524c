//! From a startup packet to a session: the user, the rule for it, and its proof.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::Arc;

use baton_continuity::{Hello, OPTION, PLAIN, PublicKey};
use baton_host::TcpStream;
use baton_model::Level;
use baton_sql::{Attempt, Credentials, Engine, ScramVerifier, Session, is_for_replication};
use baton_values::{SqlError, SqlState, sql_error};
use baton_wire::Secret;
use ring::hmac;

use crate::admission::Pass;
use crate::authorities::Shown;
use crate::brake::{Account, Brake};
use crate::connection::{Connection, Proxied};
use crate::decode::{Body, violation};
use crate::encode::{self, Authentication};
use crate::opening::{Arrival, NoSession, Reception, Startup};
use crate::proxies::{self, Claimant, Tickets};
use crate::rules::{Applicant, Demand};
use crate::trunk::{Loans, Trunked};
use crate::watchers::Watchers;
use crate::{Config, LoginRules, ProxyCertificates, scram};

pub struct Login {
    pub engine: Arc<Engine>,
    pub watchers: Watchers,
    pub loans: Loans,
    pub reception: Reception,
    /// See [`Config::decoy_key`].
    decoy_key: String,
    tickets: Tickets,
    proxies: ProxyCertificates,
    rules: LoginRules,
    brake: Brake,
}

/// What a connection has been let in as.
pub enum Caller {
    Client(Session),
    /// A proxy that follows the cluster's views.
    /// With whether both ends have level 3.
    Watcher(PublicKey, bool),
    Trunk(Trunked),
}

impl Login {
    pub fn new(engine: Arc<Engine>, config: Config) -> Self {
        let decoy_key = config.decoy_key.clone();
        let random = || Secret::new(&format!("{:?}", random::<32>()));
        let tickets = Tickets(config.ticket_key.clone().unwrap_or_else(random).into());
        let (proxies, watchers) = (config.proxies.clone(), Watchers::new(config.login_timeout));
        let (rules, brake) = (config.rules.clone(), Brake::new(decoy_key.clone()));
        let (reception, loans) = (Reception::new(config), Loans::default());
        Self { engine, watchers, loans, reception, decoy_key, tickets, proxies, rules, brake }
    }

    pub async fn run(&self, socket: TcpStream, pass: &mut Pass) -> Option<(Connection, Caller)> {
        let peer = socket.peer_addr();
        let attempt = RefCell::new(Attempt { client: Some(peer), ..Attempt::default() });
        let serve = async |connection: &mut Connection, arrival, pass: &mut Pass| match arrival {
            Arrival::Startup(startup) => {
                let caller = self.log_in(connection, startup, peer, pass, &attempt).await?;
                if let Caller::Client(session) = &caller {
                    session.audit_entry(&attempt.borrow());
                }
                Ok(caller)
            }
            Arrival::Cancel(key) => {
                // A cut may have delayed it, and the session has then gone on elsewhere.
                match pass.trunk().is_some_and(|it| it.is_fourth) {
                    true => self.engine.cancel_seat(key),
                    false => self.engine.cancel(key).await,
                }
                Err(NoSession::Over)
            }
        };
        let on_startup = |startup: &Startup| {
            let attempt = &mut *attempt.borrow_mut();
            (attempt.user, attempt.database) =
                startup.names().map(|(user, database)| (user.into(), database.into())).unzip();
        };
        let on_refusal = |error: &SqlError| self.engine.audit_refusal(&attempt.borrow(), error);
        self.reception.run_watched(&socket, pass, serve, on_startup, on_refusal).await
    }

    async fn log_in(
        &self,
        connection: &mut Connection,
        mut startup: Startup,
        peer: SocketAddr,
        pass: &mut Pass,
        attempt: &RefCell<Attempt>,
    ) -> Result<Caller, NoSession> {
        let hello = startup.parameters.extract_if(.., |(name, _)| name == OPTION).last();
        let has = |level| hello.as_ref().is_some_and(|it| Hello::is_of_level(&it.1, level));
        let (is_third, is_fourth) = (has(Level::THIRD), has(Level::FOURTH));
        let hello = hello.map(|(_, value)| read_hello(&value));
        attempt.borrow_mut().via = hello.as_ref().map(|_| peer);
        let own = startup.end_point().map(<[u8]>::to_vec);
        let claimant = match pass.trunk() {
            Some(trunk) => Claimant::OnTrunk(trunk.key),
            None => Claimant::Shown(own.as_deref().unwrap_or_default()),
        };
        let (proxy, client, end_point, nonce) = match hello.transpose()? {
            None => (None, Some(peer), own, random()),
            Some(Hello::LogIn { key, has_voucher, client, end_point }) => {
                // If the proxy's word were enough, anyone in the middle could call itself one.
                let is_known = |it: &Vec<u8>| Some(it) == own.as_ref() || self.proxies.has(it);
                let (key, nonce) = if has_voucher {
                    self.tickets.redeem(connection, claimant).await?
                } else {
                    let nonce = random();
                    self.tickets.vouch(connection, key, nonce);
                    (key, nonce)
                };
                (Some(key), client, end_point.filter(is_known), nonce)
            }
            Some(Hello::Resume) => {
                let resumed = self.tickets.resume(&self.engine, connection, claimant, pass).await;
                return resumed.map(Caller::Client);
            }
            Some(Hello::Watch(_) | Hello::Trunk(_)) if pass.trunk().is_some() => {
                return Err(violation("a channel can be neither a watch nor a trunk").into());
            }
            Some(Hello::Watch(key)) => return Ok(Caller::Watcher(key, is_third)),
            Some(Hello::Trunk(key)) => {
                proxies::hear_proof(connection, key, own.as_deref().unwrap_or_default()).await?;
                let (uses_tls, shown) =
                    (startup.certificate.is_some(), startup.shown.map(|it| *it));
                return Ok(Caller::Trunk(Trunked { key, uses_tls, shown, is_fourth }));
            }
        };
        attempt.borrow_mut().client = client;
        let applicant =
            applicant(&mut startup, &self.proxies, peer, client.filter(|_| proxy.is_some()));
        startup.negotiate(connection);
        let (applicant, uses_tls) = (applicant?, startup.certificate.is_some());
        let is_plain = startup.parameters.extract_if(.., |(name, _)| name == PLAIN).count() > 0;
        let proxy = match is_for_replication(&startup.parameters) {
            true if proxy.is_some() && !is_plain => {
                return Err(SqlError::unsupported("replication through a proxy of 0.8.0").into());
            }
            true => None,
            false => proxy,
        };
        pass.await_turn(connection, || self.engine.pressure()).await?;
        let credentials = self.engine.credentials(&applicant.user).await?;
        let demand = self.demand(&applicant, &credentials)?;
        if !startup.is_listed_proxy && uses_tls != applicant.uses_tls {
            // Anybody can pose as a proxy, so its word on TLS lifts no rule for its own connection. It has
            // no certificate that counts, so both rules can ask only for the password.
            self.demand(&Applicant { uses_tls, ..applicant.clone() }, &credentials)?;
        }
        attempt.borrow_mut().method = Some(demand.method());
        let mut proved = None;
        if demand.password {
            let (user, claimed) = (&applicant.user, client.map(|it| it.ip()));
            let verifier = credentials.verifier.unwrap_or(self.decoy(user).await?);
            let looks = (&startup.parameters, startup.shown.as_deref().map(AsRef::<[u8]>::as_ref));
            let account = self.brake.account(user, (applicant.address, claimed), looks);
            let signature = prove(connection, &verifier, end_point.as_deref(), nonce).await?;
            self.judge(connection, (user, account), signature, pass).await?;
            proved = Some(verifier);
        }
        pass.take_seat()?;
        let mut session = self
            .engine
            .connect(&applicant.user, proved.as_ref(), client, &startup.parameters)
            .await?;
        if let Some(key) = proxy {
            connection.proxied = Some(Proxied::new(key, 0));
            session = session.behind_proxy(proved.as_ref(), self.tickets.sealer(key));
        }
        encode::authentication(&mut connection.output, Authentication::Ok, &[]);
        Ok(Caller::Client(session))
    }

    /// Fails unless a rule lets the client in, and it has the certificate that the rule asks for.
    fn demand(&self, applicant: &Applicant, credentials: &Credentials) -> Result<Demand, SqlError> {
        const NO_CERTIFICATE: &str = "connection requires a valid client certificate";
        let Applicant { user, database, address, uses_tls, shown } = applicant;
        let message = match self.rules.demand(applicant, |group| credentials.is_member(group)) {
            Some(demand) if demand.is_certificate_enough(applicant) => return Ok(demand),
            Some(_) => match shown {
                Shown::Nothing => NO_CERTIFICATE.to_owned(),
                Shown::Doubted(cause) => format!("{NO_CERTIFICATE}: {cause}"),
                Shown::Certified(_) => {
                    format!("certificate authentication failed for user \"{user}\"")
                }
            },
            None => format!(
                "no log-in rule admits user \"{user}\" to database \"{database}\" from {address} {} TLS",
                if *uses_tls { "with" } else { "without" }
            ),
        };
        Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message))
    }

    /// An unknown user goes through the same steps as a wrong password, and gets the same error.
    async fn judge(
        &self,
        connection: &mut Connection,
        (user, account): (&str, Account),
        signature: Option<Vec<u8>>,
        pass: &mut Pass,
    ) -> Result<(), SqlError> {
        // In a storm, one who waits here must not keep others from their turn.
        if !self.brake.judge(account, signature.is_some(), || pass.end_turn()).await {
            let message = format!("too many wrong passwords for user \"{user}\" from this address");
            return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message));
        }
        let Some(signature) = signature else {
            let error = format!("password authentication failed for user \"{user}\"");
            return Err(SqlError::new(SqlState::INVALID_PASSWORD, error));
        };
        encode::authentication(&mut connection.output, Authentication::SaslFinal, &signature);
        Ok(())
    }

    /// A verifier that no password matches, and whose salt is the same each time.
    async fn decoy(&self, user: &str) -> Result<ScramVerifier, SqlError> {
        let key = self.engine.decoy_key(&self.decoy_key).await?;
        let key = hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes());
        let salt = hmac::sign(&key, user.as_bytes()).as_ref()[..16].to_vec();
        Ok(ScramVerifier { iterations: 4096, salt, stored_key: [0; 32], server_key: [0; 32] })
    }
}

/// Runs the exchange but for its last word. Gives our signature if the password is right.
async fn prove(
    connection: &mut Connection,
    verifier: &ScramVerifier,
    end_point: Option<&[u8]>,
    nonce: [u8; 18],
) -> Result<Option<Vec<u8>>, NoSession> {
    let mechanisms = scram::mechanisms(end_point.is_some());
    let mut first = ask(connection, Authentication::Sasl, mechanisms).await?;
    let (mechanism, message) = (first.string()?, first.value()?.unwrap_or_default());
    first.end()?;

    let exchange = scram::Exchange::begin(verifier, end_point, &mechanism, &message, &nonce)?;
    let last = ask(connection, Authentication::SaslContinue, exchange.challenge()).await?;
    Ok(exchange.finish(&last.0)?)
}

/// `behind` is the client of a caller that says that it is a proxy.
fn applicant(
    startup: &mut Startup,
    proxies: &ProxyCertificates,
    peer: SocketAddr,
    behind: Option<SocketAddr>,
) -> Result<Applicant, SqlError> {
    let word = startup.take_word_on_tls();
    let is_valid = || startup.shown.as_deref().is_some_and(|it| proxies.has_valid(it.as_ref()));
    let (address, tls) = match (behind, word) {
        // Its word on the address still counts, or a rule that rejects that address would lapse.
        (Some(client), Some(Shown::Certified(_))) if startup.is_listed_proxy && !is_valid() => (
            client.ip(),
            Some(Shown::Doubted("the proxy's own has expired, or is not valid yet".into())),
        ),
        (Some(client), word) if startup.is_listed_proxy => (client.ip(), word),
        // The certificate of a proxy is none of its clients'.
        (Some(_), word) => {
            (peer.ip(), startup.certificate.as_ref().and(word).map(|_| Shown::Nothing))
        }
        (None, _) => (peer.ip(), startup.certificate.as_ref().map(|_| startup.judged.clone())),
    };
    let Some((user, database)) = startup.names().map(|it| (it.0.to_owned(), it.1.to_owned()))
    else {
        let message = "no PostgreSQL user name specified in startup packet";
        return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}"));
    };
    // The session is for this very user and database, which no other parameter can replace.
    startup.parameters.retain(|(name, _)| name != "user" && name != "database");
    startup.parameters.push(("database".into(), database.clone()));
    Ok(Applicant {
        user,
        database,
        address,
        uses_tls: tls.is_some(),
        shown: tls.unwrap_or_default(),
    })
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
