//! Relays a client's log-in. The proxy sees only SCRAM's messages, which don't give away the password.
//!
//! With the first node's voucher, every node asks the client the same questions. So if one fails in the
//! middle, the next is given the answers so far, and the client notices nothing.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use baton_continuity::{Blob, Claim, FromNode, FromProxy, Hello, KIND, PLAIN};
use baton_host::{TcpStream, now, rare, sleep, timeout_at};
use baton_model::LifeId;
use baton_pgwire::encode::{self, Authentication};
use baton_pgwire::{Connection, NoSession, Pass, Startup, Tls};
use baton_sql::{CancelKey, is_for_replication};
use baton_values::{SqlError, SqlState, sql_error};
use bytes::Bytes;
use futures::future::{Either, select};

use crate::Shared;
use crate::clients::this_task;
use crate::link::{Link, error_field, not_a_node};
use crate::nodes::{Node, Place};
use crate::session::{Event, Session};

/// Well within a stranger's fair time.
const EXCUSE_PERIOD: Duration = Duration::from_millis(500);
/// SCRAM asks two.
const MOST_QUESTIONS: usize = 2;

/// What a log-in has led to.
pub enum Admitted {
    Session(Box<LoggedIn>),
    Plain(Link),
}

pub struct LoggedIn {
    pub session: Session,
    pub link: Link,
    pub life: LifeId,
    pub key: CancelKey,
    /// What the node has asked for along with its greeting.
    pub keepalive: Option<baton_host::Keepalive>,
}

struct Login<'l> {
    shared: &'l Shared,
    client: &'l mut Connection,
    address: SocketAddr,
    startup: Startup,
    voucher: Option<Vec<u8>>,
    /// Each question of a node's, with the client's answer as a whole message.
    answered: Vec<(Bytes, Vec<u8>)>,
}

enum Failure {
    /// Another node may do better.
    OfNode(io::Error),
    Final(NoSession),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::OfNode(error)
    }
}

/// The time for which no node takes sessions is not held against the client.
pub async fn relay(
    shared: &Shared,
    client: &mut Connection,
    (socket, pass): (&TcpStream, &mut Pass),
    startup: Startup,
) -> Result<(Admitted, Place), NoSession> {
    let excuse = async {
        loop {
            sleep(EXCUSE_PERIOD).await;
            if !shared.nodes.has_open() {
                pass.excuse(socket);
            }
        }
    };
    match select(pin!(try_nodes(shared, client, socket.peer_addr(), startup)), pin!(excuse)).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right((never, _)) => never,
    }
}

async fn try_nodes(
    shared: &Shared,
    client: &mut Connection,
    address: SocketAddr,
    mut startup: Startup,
) -> Result<(Admitted, Place), NoSession> {
    startup.negotiate(client);
    if !shared.has_files() {
        return Err(sql_error!(CANNOT_CONNECT_NOW, "the proxy has no open files to spare").into());
    }
    startup.vouch_for_tls();
    if is_for_replication(&startup.parameters) {
        startup.parameters.push((PLAIN.to_owned(), "on".to_owned()));
    }
    let mut login = Login { shared, client, address, startup, voucher: None, answered: Vec::new() };
    let deadline = now() + shared.hold_time;
    let mut refusal =
        sql_error!(CANNOT_CONNECT_NOW, "the proxy has found no node that takes sessions");
    while let Ok(mut place) = timeout_at(deadline, shared.nodes.place(None)).await {
        match login.try_node(&place.node).await {
            Ok(admitted) => {
                if let Admitted::Session(logged_in) = &admitted {
                    shared.nodes.correct(&mut place, logged_in.life, &this_task().await);
                }
                return Ok((admitted, place));
            }
            Err(Failure::Final(no_session)) => return Err(no_session),
            Err(Failure::OfNode(error)) => {
                place.node.rest();
                refusal = refusal.with_detail(format!("Node {}: {error}.", place.node.id));
            }
        }
        if now() >= deadline {
            break;
        }
    }
    Err(refusal.into())
}

impl Login<'_> {
    async fn try_node(&mut self, node: &Node) -> Result<Admitted, Failure> {
        let shared = self.shared;
        let trust = || shared.trust.showing(shared.reception.tls().map(Tls::current).as_ref());
        let link = async {
            // A stream of changes fills its own packets, and its sender goes by its own connection's state.
            match is_for_replication(&self.startup.parameters) {
                true => Box::pin(Link::dial(&node.address, &trust())).await,
                false => Link::open(shared, node, trust).await,
            }
        };
        let mut link = shared.unless_lost(node, link).await?;
        // Binding would promise the client that nobody is in the middle, on the whole way.
        let end_point = self.startup.end_point().filter(|_| link.is_verified).map(Vec::from);
        let (key, client) = (shared.key.public(), Some(self.address));
        let hello = Hello::LogIn { key, client, end_point, has_voucher: self.voucher.is_some() };
        link.greet(&hello, &self.startup.parameters).await?;
        if let Some(voucher) = &self.voucher {
            let proof = shared.unless_lost(node, link.answer_challenge(&shared.key)).await?;
            let (claim, mut bytes) = (Claim { ticket: Blob(voucher), proof: Blob(&proof) }, vec![]);
            baton_continuity::encode(&FromProxy::Claim(claim), &mut bytes);
            link.send(&bytes).await?;
        }
        // The client gets these only with a session, since the next node would send them again.
        let (mut last_words, mut asked) = (Vec::new(), 0);
        loop {
            // In a storm the node may keep it waiting, and must learn if the client gives up.
            let heard = shared.unless_lost(node, link.receive());
            let heard =
                if asked == 0 { self.client.unless_deserted(heard).await } else { Ok(heard.await) };
            let (kind, body) = heard.map_err(|gone| Failure::Final(gone.into()))??;
            let is = |step: Authentication| body.starts_with(&(step as u32).to_be_bytes());
            match kind {
                b'E' => return Err(refusal(&body)),
                // A node of 0.8.0 declines the word on the client's TLS.
                b'v' => {}
                KIND if let Some(FromNode::Voucher(it)) = baton_continuity::decode(&body) => {
                    self.voucher = Some(it.0.into());
                }
                b'R' if is(Authentication::SaslFinal) => {
                    encode::plain(&mut last_words, kind, &body)
                }
                b'R' if is(Authentication::Ok) => {
                    encode::plain(&mut last_words, kind, &body);
                    let admitted = match is_for_replication(&self.startup.parameters) {
                        true => Admitted::Plain(link),
                        false => Admitted::Session(
                            shared.unless_lost(node, await_seat(shared, link)).await?.into(),
                        ),
                    };
                    self.client.output.extend(last_words);
                    return Ok(admitted);
                }
                b'R' if asked < MOST_QUESTIONS => {
                    link.send(self.answer(asked, body).await?).await?;
                    asked += 1;
                }
                _ => return Err(not_a_node().into()),
            }
        }
    }

    async fn answer(&mut self, number: usize, question: Bytes) -> Result<&[u8], Failure> {
        if number == self.answered.len() {
            encode::plain(&mut self.client.output, b'R', &question);
            let (body, mut message) = (self.client.sasl_response().await, Vec::new());
            encode::plain(&mut message, b'p', &body.map_err(Failure::Final)?.0);
            self.answered.push((question, message));
        } else if self.answered[number].0 == question {
            rare!("proxy: a log-in goes on on another node");
        } else {
            let error = sql_error!(CANNOT_CONNECT_NOW, "a node was lost during the log-in");
            return Err(Failure::Final(error.into()));
        }
        Ok(&self.answered[number].1)
    }
}

fn refusal(body: &[u8]) -> Failure {
    let field = |code| Some(error_field(body, code)).filter(|text| !text.is_empty());
    match SqlState::from_code(&error_field(body, b'C')) {
        None | Some(SqlState::CANNOT_CONNECT_NOW) => {
            io::Error::other(error_field(body, b'M')).into()
        }
        Some(state) => {
            let mut error = SqlError::new(state, error_field(body, b'M'));
            (error.detail, error.hint) = (field(b'D'), field(b'H'));
            Failure::Final(NoSession::Refused(error))
        }
    }
}

async fn await_seat(shared: &Shared, mut link: Link) -> io::Result<LoggedIn> {
    let (mut session, mut keepalive) = (Session::new(&shared.budget, now()), None);
    loop {
        session.receive_replies(&link.input.split());
        match session.next_event(now()) {
            Some(Event::Seated(life, key)) => {
                return Ok(LoggedIn { session, link, life, key, keepalive });
            }
            Some(Event::Keepalive(wanted)) => keepalive = Some(wanted),
            Some(Event::Leaving | Event::Over(_)) => return Err(io::Error::other("it is leaving")),
            None => link.fill().await?,
        }
    }
}
