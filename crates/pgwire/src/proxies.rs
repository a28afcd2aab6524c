//! The tickets by which a proxy resumes a session, or takes a log-in to another node.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use baton_continuity::{
    Blob, Challenge, Claim, FromNode, FromProxy, KIND, MAX_MESSAGE_BYTES, PublicKey,
};
use baton_host::planted;
use baton_sql::{Client, Engine, Identity, Refusal, Reply, Requests, Resumption, Session};
use baton_values::sql_error;
use baton_wire::Secret;
use serde::{Deserialize, Serialize};

use crate::admission::Pass;
use crate::connection::{Connection, Proxied};
use crate::decode::{self, Body, violation};
use crate::opening::NoSession;

/// How long a refusal waits for its proxy.
const ECHO_TIME: Duration = Duration::from_millis(500);

/// Makes and checks tickets. Each names a session, and the key of the proxy that may resume it.
pub struct Tickets(pub Arc<Secret>);

/// What a ticket is for.
#[derive(Serialize, Deserialize)]
enum Subject {
    Session(Identity),
    /// One that is half done, with the node's part of its nonce.
    LogIn([u8; 18]),
}

/// How a proxy shows that it has the key that a ticket names.
#[derive(Clone, Copy)]
pub enum Claimant<'c> {
    /// It must answer a challenge, for the certificate with this end point.
    Shown(&'c [u8]),
    /// It has proved this key for its whole trunk.
    OnTrunk(PublicKey),
}

fn invalid_claim() -> NoSession {
    sql_error!(INVALID_PASSWORD, "the ticket or its proof is not valid").into()
}

impl Tickets {
    pub fn sealer(&self, key: PublicKey) -> impl Fn(&Identity) -> Vec<u8> + use<> {
        let secret = self.0.clone();
        move |identity| secret.seal(&(key, Subject::Session(identity.clone())))
    }

    /// Lets the holder of `key` have another node use this nonce. Nobody else may choose one, or a
    /// recording of a log-in would be as good as its password.
    pub fn vouch(&self, connection: &mut Connection, key: PublicKey, nonce: [u8; 18]) {
        let voucher = self.0.seal(&(key, Subject::LogIn(nonce)));
        baton_continuity::encode(&FromNode::Voucher(Blob(&voucher)), &mut connection.output);
    }

    pub async fn redeem(
        &self,
        connection: &mut Connection,
        claimant: Claimant<'_>,
    ) -> Result<(PublicKey, [u8; 18]), NoSession> {
        match self.hear_claim(connection, claimant).await? {
            (key, Subject::LogIn(nonce), _) => Ok((key, nonce)),
            _ => Err(invalid_claim()),
        }
    }

    /// Returns the proxy's key, what its ticket is for, and the ticket.
    async fn hear_claim(
        &self,
        connection: &mut Connection,
        claimant: Claimant<'_>,
    ) -> Result<(PublicKey, Subject, Vec<u8>), NoSession> {
        let challenge = match claimant {
            Claimant::Shown(_) => Some(challenge(connection).await?),
            Claimant::OnTrunk(_) => None,
        };
        let body = receive(connection, decode::MAX_SMALL_MESSAGE).await?;
        let claim = read_claim(&body)?;
        let is_held = |key: &PublicKey| match claimant {
            Claimant::Shown(own) => challenge.is_some_and(|it| key.accepts(claim.proof.0, it, own)),
            Claimant::OnTrunk(proved) => proved == *key || planted!("trunk-takes-any-ticket"),
        };
        (self.0.open::<(PublicKey, Subject)>(&mut claim.ticket.0.to_vec()))
            .filter(|(key, _)| is_held(key))
            .map(|(key, subject)| (key, subject, claim.ticket.0.to_vec()))
            .ok_or_else(invalid_claim)
    }

    pub async fn resume(
        &self,
        engine: &Arc<Engine>,
        connection: &mut Connection,
        claimant: Claimant<'_>,
        pass: &mut Pass,
    ) -> Result<Session, NoSession> {
        let (key, Subject::Session(identity), ticket) =
            self.hear_claim(connection, claimant).await?
        else {
            return Err(invalid_claim());
        };
        let body = receive(connection, MAX_MESSAGE_BYTES).await?;
        let Some(FromProxy::Resume(resume)) = baton_continuity::decode(&body.0) else {
            return Err(violation("expected the state of a session to resume").into());
        };
        pass.take_seat()?;
        connection.proxied = Some(Proxied::new(key, resume.answered));
        let kept = Resumption::new(resume, &ticket)?;
        match engine.resume(identity, kept, self.sealer(key)).await? {
            Ok(session) => Ok(session),
            Err(refusal) => {
                refuse(connection, refusal).await;
                Err(NoSession::Over)
            }
        }
    }
}

/// Only a proxy that is there to hear of a refusal can't have resumed the session elsewhere.
async fn refuse(connection: &mut Connection, refusal: Refusal) {
    let Refusal { why, is_in_doubt, promise, .. } = refusal;
    let mut requests = Requests::default();
    connection.interject(&FromNode::Promise(promise));
    let word = poll_fn(|cx| connection.poll_word(cx, promise, &mut requests));
    if let Ok(Ok(word)) = baton_host::timeout(ECHO_TIME, word).await {
        refusal.end_session(word).await;
    }
    if !is_in_doubt {
        let fatal = sql_error!(ADMIN_SHUTDOWN, "terminating connection because its node was lost");
        connection.reply(Reply::Fatal(&fatal.with_detail(why)));
    }
    connection.end_session(is_in_doubt).await;
}

/// Fails unless the caller has `key`. `end_point` is that of the certificate which it was shown.
pub async fn hear_proof(
    connection: &mut Connection,
    key: PublicKey,
    end_point: &[u8],
) -> Result<(), NoSession> {
    let challenge = challenge(connection).await?;
    let body = receive(connection, decode::MAX_SMALL_MESSAGE).await?;
    let is_proved = key.accepts(read_claim(&body)?.proof.0, challenge, end_point);
    is_proved.then_some(()).ok_or_else(invalid_claim)
}

async fn challenge(connection: &mut Connection) -> Result<Challenge, NoSession> {
    let challenge = Challenge::generate();
    baton_continuity::encode(&FromNode::Challenge(challenge), &mut connection.output);
    connection.flush().await?;
    Ok(challenge)
}

fn read_claim(body: &Body) -> Result<Claim<'_>, NoSession> {
    match baton_continuity::decode(&body.0) {
        Some(FromProxy::Claim(claim)) => Ok(claim),
        _ => Err(violation("expected a proxy's claim to a session").into()),
    }
}

async fn receive(connection: &mut Connection, longest: usize) -> Result<Body, NoSession> {
    let limit = |kind| match kind {
        KIND => Ok(longest),
        _ => Err(violation(format!("expected a proxy's message, got message type {kind}"))),
    };
    Ok(connection.receive(|input| decode::frame(input, limit)).await??.1)
}
