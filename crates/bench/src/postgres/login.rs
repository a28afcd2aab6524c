//! Connecting and logging in.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_pgwire::scram_client::{BOUND, Binding, Exchange, PLAIN, Password};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use ring::digest::Digest;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_postgres::config::{ChannelBinding, Config, Host, SslMode};

use super::{Connection, Failure, tls};

/// How long [`Servers::on_any`] keeps trying.
const PATIENCE: Duration = Duration::from_secs(60);

/// The hosts of one URL, and how to log in to them.
pub struct Servers {
    hosts: Vec<(String, u16)>,
    user: String,
    database: String,
    password: Password,
    channel_binding: ChannelBinding,
    may_use_tls: bool,
    /// Set by the URL, or by a server that refuses a plain connection.
    uses_tls: AtomicBool,
}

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
        let password = match config.get_password() {
            Some(password) => Some(password.to_vec()),
            None => baton_secrets::Name::ClientPassword.get()?.map(String::into_bytes),
        };
        let must_bind = config.get_channel_binding() == ChannelBinding::Require;
        if must_bind && config.get_ssl_mode() == SslMode::Disable {
            bail!("channel_binding=require needs TLS, which sslmode=disable forbids");
        }
        Ok(Self {
            hosts,
            database: config.get_dbname().unwrap_or(&user).to_owned(),
            user,
            password: Password::new(password.unwrap_or_default()),
            channel_binding: config.get_channel_binding(),
            may_use_tls: config.get_ssl_mode() != SslMode::Disable,
            uses_tls: AtomicBool::new(must_bind || config.get_ssl_mode() == SslMode::Require),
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
        let (mut connection, end_point) = if uses_tls {
            let stream = tls::start(socket, name).await?;
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let end_point = certificate.and_then(|it| baton_pgwire::end_point_of(it));
            (Connection::over(Box::new(stream)), end_point)
        } else {
            (Connection::over(Box::new(socket)), None)
        };
        let parameters = [("user", &*self.user), ("database", &*self.database)];
        frontend::startup_message(parameters, &mut connection.outgoing)?;

        let refuse = |why: &str| Err(Failure::Unexpected(why.into()));
        let must_bind = self.channel_binding == ChannelBinding::Require;
        let (mut exchange, mut is_proved) = (None::<Exchange>, false);
        loop {
            let message = connection.receive().await?;
            let out = &mut connection.outgoing;
            match (message, &mut exchange) {
                (Message::AuthenticationSasl(offer), None) => {
                    let is_offered = offer.mechanisms().any(|name| Ok(name == BOUND))?;
                    let binding = self.binding(end_point, is_offered);
                    let begun = exchange.insert(Exchange::new(binding, nonce()));
                    if must_bind && !begun.is_bound() {
                        return refuse("the server does not offer channel binding");
                    }
                    let mechanism = if begun.is_bound() { BOUND } else { PLAIN };
                    frontend::sasl_initial_response(
                        mechanism,
                        begun.first_message().as_bytes(),
                        out,
                    )?;
                }
                (Message::AuthenticationSaslContinue(challenge), Some(exchange)) => {
                    let challenge = String::from_utf8_lossy(challenge.data());
                    let Some(proof) = exchange.prove(&self.password, &challenge) else {
                        return refuse("a malformed SCRAM challenge");
                    };
                    frontend::sasl_response(proof.as_bytes(), out)?;
                }
                (Message::AuthenticationSaslFinal(last), Some(exchange)) => {
                    is_proved = exchange.is_proved_by(last.data());
                }
                (
                    Message::AuthenticationCleartextPassword
                    | Message::AuthenticationMd5Password(_),
                    _,
                ) => {
                    return refuse("only SCRAM passwords are supported");
                }
                (Message::ErrorResponse(response), _) => {
                    return Err(Failure::from_response(&response));
                }
                // A server may ask for no password at all, unless the URL wants it to prove itself.
                (Message::ReadyForQuery(_), begun)
                    if !is_proved && (must_bind || begun.is_some()) =>
                {
                    return refuse("the server did not prove that it knows the password");
                }
                (Message::ReadyForQuery(_), _) => return Ok(connection),
                _ => {}
            }
        }
    }

    fn binding(&self, end_point: Option<Digest>, is_offered: bool) -> Binding {
        match end_point.filter(|_| self.channel_binding != ChannelBinding::Disable) {
            Some(hash) if is_offered => Binding::Certificate(hash),
            Some(_) => Binding::NotOffered,
            None => Binding::None,
        }
    }
}

fn nonce() -> String {
    let random = ring::rand::generate::<[u8; 18]>(&ring::rand::SystemRandom::new());
    BASE64_STANDARD.encode(random.expect("the system has randomness").expose())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const OFFER: (u32, &str) = (10, "SCRAM-SHA-256\0\0");
    const CHALLENGE: (u32, &str) = (11, "r=NONCE,s=c2FsdA==,i=1");

    /// Sends these authentication messages, and then lets the client in.
    async fn impostor(
        mut client: impl super::super::Stream,
        script: &[(u32, &str)],
    ) -> io::Result<()> {
        let (mut heard, mut nonce) = ([0; 512], String::new());
        for &(kind, text) in script.iter().chain(&[(0, "")]) {
            if kind >= OFFER.0 {
                let count = client.read(&mut heard).await?;
                let said = String::from_utf8_lossy(&heard[..count]);
                nonce = said.split_once(",r=").map_or(nonce, |(_, rest)| rest.to_owned());
            }
            let text = text.replace("NONCE", &nonce);
            let head = [8 + text.len() as u32, kind].map(u32::to_be_bytes).concat();
            client.write_all(&[b"R", &head[..], text.as_bytes()].concat()).await?;
        }
        client.write_all(b"Z\0\0\0\x05I").await?;
        client.read_to_end(&mut Vec::new()).await.map(drop)
    }

    /// Why a client with these URL options refuses a server that doesn't know its password.
    fn refusal(options: &str, script: &[(u32, &str)]) -> Option<String> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("postgresql://a:b@{}?{options}", listener.local_addr().unwrap());
            let serve = async {
                let (mut client, _) = listener.accept().await?;
                client.read_u64().await?;
                client.write_all(b"S").await?;
                let tls = baton_pgwire::Tls::self_signed().unwrap();
                impostor(tls.current().accept(client).await?, script).await
            };
            let connect = async { Servers::parse(&url).unwrap().connect(0).await.err() };
            futures::future::join(connect, serve).await.0.map(|failure| failure.to_string())
        })
    }

    #[test]
    fn a_server_that_does_not_know_the_password_is_refused() {
        let unproved = Some("the server did not prove that it knows the password".to_owned());
        assert_eq!(refusal("sslmode=require", &[]), None);
        assert_eq!(refusal("sslmode=require", &[OFFER, CHALLENGE]), unproved);
        assert_eq!(refusal("sslmode=require", &[OFFER, CHALLENGE, (12, "v=c2FsdA==")]), unproved);
        let replayed = refusal("sslmode=require", &[OFFER, (11, "r=old,s=c2FsdA==,i=1")]);
        assert_eq!(replayed.unwrap(), "a malformed SCRAM challenge");
        assert_eq!(refusal("channel_binding=require", &[]), unproved);
        let unbound = refusal("channel_binding=require", &[OFFER]);
        assert_eq!(unbound.unwrap(), "the server does not offer channel binding");
        assert!(
            Servers::parse("postgresql://a@b?sslmode=disable&channel_binding=require").is_err()
        );
    }
}
