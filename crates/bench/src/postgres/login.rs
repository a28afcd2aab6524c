//! Connecting and logging in.

use std::io;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use parking_lot::Mutex;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use ring::{digest, hmac, pbkdf2};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_postgres::config::{Config, Host, SslMode};

use super::{Connection, Failure, Stream, tls};

/// How long [`Servers::on_any`] keeps trying.
const PATIENCE: Duration = Duration::from_secs(60);

/// The hosts of one URL, and how to log in to them.
pub struct Servers {
    hosts: Vec<(String, u16)>,
    user: String,
    database: String,
    password: Vec<u8>,
    may_use_tls: bool,
    /// Set by the URL, or by a server that refuses a plain connection.
    uses_tls: AtomicBool,
    /// The last salt and its key. Real clients stretch their passwords on their own machines, and
    /// doing it here for thousands would take the cores from the servers being measured.
    stretched: Mutex<Option<(Salt, hmac::Key)>>,
}

type Salt = (Vec<u8>, NonZeroU32);

impl Servers {
    pub fn parse(url: &str) -> Result<Self> {
        let config: Config = url.parse().context("the URL is not valid")?;
        let ports = config.get_ports();
        let mut hosts = Vec::new();
        for (index, host) in config.get_hosts().iter().enumerate() {
            let Host::Tcp(name) = host else { bail!("the URL must name TCP hosts") };
            hosts.push((name.clone(), *ports.get(index).or(ports.first()).unwrap_or(&5432)));
        }
        let user = config.get_user().filter(|_| !hosts.is_empty());
        let user = user.context("the URL must name a user and a host")?.to_owned();
        let password = config.get_password().map(<[u8]>::to_vec);
        let password = password.or_else(|| Some(std::env::var("PGPASSWORD").ok()?.into_bytes()));
        Ok(Self {
            hosts,
            database: config.get_dbname().unwrap_or(&user).to_owned(),
            user,
            password: password.unwrap_or_default(),
            may_use_tls: config.get_ssl_mode() != SslMode::Disable,
            uses_tls: AtomicBool::new(config.get_ssl_mode() == SslMode::Require),
            stretched: Mutex::default(),
        })
    }

    pub fn count(&self) -> usize {
        self.hosts.len()
    }

    pub async fn connect(&self, host: usize) -> Result<Connection, Failure> {
        let uses_tls = self.uses_tls.load(Relaxed);
        match self.log_in(host, uses_tls).await {
            Err(refusal) if !uses_tls && self.may_use_tls && refusal.has_code(&["28000"]) => {
                // A node that is only starting, or has just died, is worth another try.
                let telling = |second: Failure| match second {
                    Failure::Unexpected(_) => refusal,
                    second => second,
                };
                let connection = self.log_in(host, true).await.map_err(telling)?;
                self.uses_tls.store(true, Relaxed);
                Ok(connection)
            }
            other => other,
        }
    }

    /// Runs `work` on some host, from `first` on, until a fault no longer gets in its way.
    pub async fn on_any<T>(
        &self,
        first: usize,
        mut work: impl AsyncFnMut(&mut Connection) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut deadline = None;
        for host in (0..self.count()).cycle().skip(first % self.count()) {
            let connected = tokio::time::timeout(Duration::from_secs(5), self.connect(host)).await;
            let failure = match connected.unwrap_or_else(|late| Err(io::Error::from(late).into())) {
                Ok(mut connection) => match work(&mut connection).await {
                    Ok(done) => return Ok(done),
                    Err(failure) => failure,
                },
                Err(failure) => failure,
            };
            let is_late = Instant::now() > *deadline.get_or_insert(Instant::now() + PATIENCE);
            if is_late || !failure.is_passing() {
                return Err(failure);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        unreachable!("there is a host to cycle through")
    }

    async fn log_in(&self, host: usize, uses_tls: bool) -> Result<Connection, Failure> {
        let (name, port) = &self.hosts[host];
        let socket = TcpStream::connect((name.as_str(), *port)).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> =
            if uses_tls { Box::new(tls::start(socket, name).await?) } else { Box::new(socket) };
        let mut connection = Connection::over(stream);
        let parameters = [("user", &*self.user), ("database", &*self.database)];
        frontend::startup_message(parameters, &mut connection.outgoing)?;

        let hello = format!("n=,r={}", BASE64.encode(fastrand::u128(..).to_le_bytes()));
        loop {
            let message = connection.receive().await?;
            let out = &mut connection.outgoing;
            match message {
                Message::AuthenticationSasl(_) => {
                    let first = format!("n,,{hello}");
                    frontend::sasl_initial_response("SCRAM-SHA-256", first.as_bytes(), out)?;
                }
                Message::AuthenticationSaslContinue(challenge) => {
                    let proof = self.prove(&hello, &String::from_utf8_lossy(challenge.data()));
                    let malformed = || Failure::Unexpected("a malformed SCRAM challenge".into());
                    frontend::sasl_response(proof.ok_or_else(malformed)?.as_bytes(), out)?;
                }
                Message::AuthenticationCleartextPassword
                | Message::AuthenticationMd5Password(_) => {
                    return Err(Failure::Unexpected("only SCRAM passwords are supported".into()));
                }
                Message::ErrorResponse(response) => return Err(Failure::from_response(&response)),
                Message::ReadyForQuery(_) => return Ok(connection),
                _ => {}
            }
        }
    }

    /// The client's final message of RFC 5802.
    fn prove(&self, hello: &str, challenge: &str) -> Option<String> {
        let field = |name| challenge.split(',').find_map(|field| field.strip_prefix(name));
        let salt = (BASE64.decode(field("s=")?).ok()?, field("i=")?.parse().ok()?);
        let client_key = hmac::sign(&self.stretch(salt), b"Client Key");
        let stored_key = digest::digest(&digest::SHA256, client_key.as_ref());
        let reply = format!("c=biws,r={}", field("r=")?);
        let signature = hmac::sign(
            &hmac::Key::new(hmac::HMAC_SHA256, stored_key.as_ref()),
            format!("{hello},{challenge},{reply}").as_bytes(),
        );
        let proof = client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b);
        Some(format!("{reply},p={}", BASE64.encode(proof.collect::<Vec<_>>())))
    }

    fn stretch(&self, salt: Salt) -> hmac::Key {
        let mut last = self.stretched.lock();
        last.take_if(|(known, _)| *known != salt);
        let (_, key) = last.get_or_insert_with(|| {
            let mut key = [0; 32];
            pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, salt.1, &salt.0, &self.password, &mut key);
            (salt, hmac::Key::new(hmac::HMAC_SHA256, &key))
        });
        key.clone()
    }
}
