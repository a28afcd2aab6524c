//! The server's side of SCRAM-SHA-256 (RFC 5802, RFC 7677), with channel binding (RFC 5929).
//!
//! The server keeps derived keys and never stretches a password, so a log-in costs it two HMACs
//! and a hash, and a stampede of them can't starve anything.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use baton_sql::ScramVerifier;
use baton_values::{Result, SqlError, sql_error};
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

use crate::decode::violation;

const PLAIN: &[u8] = b"SCRAM-SHA-256";
const BOUND: &[u8] = b"SCRAM-SHA-256-PLUS";

/// The mechanisms on offer, as `AuthenticationSASL` lists them.
pub fn mechanisms(can_bind: bool) -> &'static [u8] {
    if can_bind { b"SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0" } else { b"SCRAM-SHA-256\0\0" }
}

/// An exchange that awaits the client's proof.
pub struct Exchange<'v> {
    verifier: &'v ScramVerifier,
    client_first_bare: String,
    server_first: String,
    /// How the client's last message must begin: with the channel binding and the whole nonce.
    binding: String,
    nonce: String,
}

fn malformed() -> SqlError {
    violation("malformed SCRAM message")
}

fn sign(key: &[u8], message: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes())
}

impl<'v> Exchange<'v> {
    /// Takes the client's first message. `end_point` is the hash of the server's certificate, if
    /// channel binding was offered.
    pub fn begin(
        verifier: &'v ScramVerifier,
        end_point: Option<&[u8]>,
        mechanism: &[u8],
        message: &[u8],
        server_nonce: &[u8],
    ) -> Result<Self> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (flag, rest) = message.split_once(',').ok_or_else(malformed)?;
        let bound_data = match (mechanism, flag, end_point) {
            (BOUND, "p=tls-server-end-point", Some(end_point)) => end_point,
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            // The client can bind, but was told that we can't: someone edited our offer.
            (PLAIN, "y", Some(_)) => {
                let message = "SCRAM channel binding negotiation error";
                return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}"));
            }
            (PLAIN, _, _) | (BOUND, _, Some(_)) => return Err(malformed()),
            _ => return Err(violation("client selected an invalid SASL authentication mechanism")),
        };
        let no_identity = || SqlError::unsupported("a SCRAM authorization identity");
        let bare = rest.strip_prefix(',').ok_or_else(no_identity)?;
        // The user is the one in the startup packet, whatever is named here.
        let mut attributes = bare.split(',');
        attributes.next().filter(|user| user.starts_with("n=")).ok_or_else(malformed)?;
        let client_nonce = attributes.next().and_then(|nonce| nonce.strip_prefix("r="));
        let is_printable = |nonce: &&str| nonce.bytes().all(|byte| byte.is_ascii_graphic());
        let client_nonce = client_nonce.filter(is_printable).ok_or_else(malformed)?;

        let nonce = format!("r={client_nonce}{}", BASE64.encode(server_nonce));
        let salt = BASE64.encode(&verifier.salt);
        let binding = BASE64.encode([flag.as_bytes(), b",,", bound_data].concat());
        Ok(Self {
            verifier,
            client_first_bare: bare.into(),
            server_first: format!("{nonce},s={salt},i={}", verifier.iterations),
            binding: format!("c={binding}"),
            nonce,
        })
    }

    pub fn challenge(&self) -> &[u8] {
        self.server_first.as_bytes()
    }

    /// Takes the client's last message. Returns the server's, or `None` for a wrong password.
    pub fn finish(&self, message: &[u8]) -> Result<Option<Vec<u8>>> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (without_proof, proof) = message.rsplit_once(",p=").ok_or_else(malformed)?;
        let proof = BASE64.decode(proof).ok().filter(|proof| proof.len() == 32);
        let mut client_key = proof.ok_or_else(malformed)?;
        let mut attributes = without_proof.split(',');
        if attributes.next() != Some(&self.binding) {
            let message = "SCRAM channel binding check failed";
            return Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "{message}"));
        }
        if attributes.next() != Some(&self.nonce) {
            return Err(violation("invalid SCRAM response: the nonce does not match"));
        }

        let signed = format!("{},{},{without_proof}", self.client_first_bare, self.server_first);
        let ScramVerifier { stored_key, server_key, .. } = self.verifier;
        let signature = sign(stored_key, &signed);
        client_key.iter_mut().zip(signature.as_ref()).for_each(|(byte, mask)| *byte ^= mask);
        let is_right = digest::digest(&digest::SHA256, &client_key).as_ref().ct_eq(stored_key);
        // It is made for a wrong password too, so that the time tells nothing before the brake allows.
        let answer = format!("v={}", BASE64.encode(sign(server_key, &signed))).into_bytes();
        Ok(bool::from(is_right).then_some(answer))
    }
}
