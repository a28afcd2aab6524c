//! The cluster's shared secret, and the proofs and keys that come from it.

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::frame::{decode, encode};

pub(crate) const PROOF: usize = 32;

#[derive(Clone)]
pub struct Secret {
    key: hmac::Key,
    pub(crate) encrypt_loopback: bool,
}

impl Secret {
    pub fn new(text: &str) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes()), encrypt_loopback: false }
    }

    /// Encrypts every connection made with this secret, even one that stays on the machine.
    #[must_use]
    pub fn encrypting_loopback(self) -> Self {
        Self { encrypt_loopback: true, ..self }
    }

    /// A message and the proof of its origin, to travel outside a connection. It is not encrypted.
    pub fn sign(&self, message: &impl Serialize) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(256);
        encode(message, &mut datagram);
        datagram.extend(self.derive("datagram", &datagram));
        datagram
    }

    /// The message in `datagram`, if it was signed with this secret.
    pub fn verify<'a, T: Deserialize<'a>>(&self, datagram: &'a [u8]) -> Option<T> {
        let (message, proof) = datagram.split_last_chunk::<PROOF>()?;
        self.is_proof("datagram", message, proof).then(|| decode(message).ok())?
    }

    /// A password for one lesser purpose, from which the secret cannot be worked out.
    pub fn token(&self, purpose: &str) -> String {
        let bytes = self.derive("token", purpose.as_bytes());
        bytes[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Compares in constant time.
    pub fn is_token(&self, purpose: &str, offered: &str) -> bool {
        let expected = self.derive("comparison", self.token(purpose).as_bytes());
        self.is_proof("comparison", offered.as_bytes(), &expected)
    }

    /// A value that only holders of the secret can compute, and that is different for each purpose.
    pub(crate) fn derive(&self, purpose: &str, input: &[u8]) -> [u8; PROOF] {
        let tag = hmac::sign(&self.key, &labelled(purpose, input));
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Compares in constant time.
    pub(crate) fn is_proof(&self, purpose: &str, input: &[u8], proof: &[u8; PROOF]) -> bool {
        hmac::verify(&self.key, &labelled(purpose, input), proof).is_ok()
    }
}

fn labelled(purpose: &str, input: &[u8]) -> Vec<u8> {
    [purpose.as_bytes(), &[0], input].concat()
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_opens_only_its_own_purpose() {
        let secret = Secret::new("one");
        assert!(secret.is_token("page", &secret.token("page")));
        assert!(!secret.is_token("page", &secret.token("other")));
        assert!(!secret.is_token("page", &Secret::new("two").token("page")));
        assert!(!secret.is_token("page", ""));
    }

    #[test]
    fn a_datagram_is_accepted_only_intact_and_with_the_same_secret() {
        let secret = Secret::new("one");
        let datagram = secret.sign(&"hello");
        assert_eq!(secret.verify(&datagram), Some("hello"));
        assert_eq!(Secret::new("two").verify::<&str>(&datagram), None);
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 1;
            assert_eq!(secret.verify::<&str>(&changed), None);
            assert_eq!(secret.verify::<&str>(&datagram[..at]), None);
        }
    }
}
