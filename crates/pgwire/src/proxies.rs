//! The tickets by which a proxy resumes a session, or takes a log-in to another node.

use std::sync::Arc;

use baton_continuity::{Blob, Challenge, FromNode, FromProxy, KIND, MAX_MESSAGE_BYTES, PublicKey};
use baton_sql::{Client, Engine, Identity, Reply, Resumption, Session};
use baton_values::{SqlState, sql_error};
use baton_wire::Secret;
use serde::{Deserialize, Serialize};

use crate::admission::Pass;
use crate::connection::{Connection, Proxied};
use crate::decode::{self, Body, violation};
use crate::opening::NoSession;

/// Makes and checks tickets. Each names a session, and the key of the proxy that may resume it.
pub struct Tickets(pub Arc<Secret>);

/// What a ticket is for.
#[derive(Serialize, Deserialize)]
enum Subject {
    Session(Identity),
    /// One that is half done, with the node's part of its nonce.
    LogIn([u8; 18]),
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
        end_point: &[u8],
    ) -> Result<(PublicKey, [u8; 18]), NoSession> {
        match self.hear_claim(connection, end_point).await? {
            (key, Subject::LogIn(nonce), _) => Ok((key, nonce)),
            _ => Err(invalid_claim()),
        }
    }

    /// Returns the proxy's key, what its ticket is for, and the ticket.
    async fn hear_claim(
        &self,
        connection: &mut Connection,
        end_point: &[u8],
    ) -> Result<(PublicKey, Subject, Vec<u8>), NoSession> {
        let challenge = Challenge::generate();
        send(connection, &FromNode::Challenge(challenge)).await?;
        let body = receive(connection, decode::MAX_SMALL_MESSAGE).await?;
        let Some(FromProxy::Claim(claim)) = baton_continuity::decode(&body.0) else {
            return Err(violation("expected a proxy's claim to a session").into());
        };
        (self.0.open::<(PublicKey, Subject)>(&mut claim.ticket.0.to_vec()))
            .filter(|(key, _)| key.accepts(claim.proof.0, challenge, end_point))
            .map(|(key, subject)| (key, subject, claim.ticket.0.to_vec()))
            .ok_or_else(invalid_claim)
    }

    /// `end_point` is that of the certificate which the proxy was shown.
    pub async fn resume(
        &self,
        engine: &Arc<Engine>,
        connection: &mut Connection,
        end_point: &[u8],
        pass: &mut Pass,
    ) -> Result<Session, NoSession> {
        let (key, Subject::Session(identity), ticket) =
            self.hear_claim(connection, end_point).await?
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
        let is_in_doubt = kept.is_in_doubt();
        match engine.resume(identity, kept, self.sealer(key)).await {
            // Any other node would say the same.
            Err(error) if error.state == SqlState::INVALID_AUTHORIZATION_SPECIFICATION => {
                if !is_in_doubt {
                    let fatal = sql_error!(
                        ADMIN_SHUTDOWN,
                        "terminating connection because its node was lost"
                    );
                    connection.reply(Reply::Fatal(&fatal.with_detail(error.message.clone())));
                }
                connection.end_session(is_in_doubt).await;
                Err(NoSession::Over)
            }
            resumed => Ok(resumed?),
        }
    }
}

async fn send(connection: &mut Connection, message: &FromNode<'_>) -> Result<(), NoSession> {
    baton_continuity::encode(message, &mut connection.output);
    Ok(connection.flush().await?)
}

async fn receive(connection: &mut Connection, longest: usize) -> Result<Body, NoSession> {
    let limit = |kind| match kind {
        KIND => Ok(longest),
        _ => Err(violation(format!("expected a proxy's message, got message type {kind}"))),
    };
    Ok(connection.receive(|input| decode::frame(input, limit)).await??.1)
}
