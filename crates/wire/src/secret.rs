//! The cluster's shared secret, and the proofs and keys that come from it.

use std::sync::Arc;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::frame::{decode, encode};

const PROOF: usize = 32;

#[derive(Clone)]
pub struct Secret {
    key: hmac::Key,
    datagrams: Arc<LessSafeKey>,
    pub(crate) encrypt_loopback: bool,
}

impl Secret {
    pub fn new(text: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes());
        let derived = hmac::sign(&key, &labelled("datagram", &[]));
        let cipher = UnboundKey::new(&AES_256_GCM, derived.as_ref()).expect("it has 256 bits");
        Self { key, datagrams: Arc::new(LessSafeKey::new(cipher)), encrypt_loopback: false }
    }

    /// Encrypts every connection made with this secret, even one that stays on the machine.
    #[must_use]
    pub fn encrypting_loopback(self) -> Self {
        Self { encrypt_loopback: true, ..self }
    }

    /// Encrypts and authenticates a message that is to travel outside a connection.
    ///
    /// All processes share the key, so no counter can serve as the nonce. It is a keyed hash of the
    /// message, and so repeats only with the message itself.
    pub fn seal(&self, message: &impl Serialize) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(256);
        encode(message, &mut datagram);
        let nonce = *self.derive("nonce", &datagram).first_chunk().expect("a hash is longer");
        let unique = Nonce::assume_unique_for_key(nonce);
        let sealed = self.datagrams.seal_in_place_append_tag(unique, Aad::empty(), &mut datagram);
        sealed.expect("a datagram is within AES-GCM's limit");
        datagram.extend(nonce);
        datagram
    }

    /// The message in `datagram`, if it was sealed with this secret. It is decrypted where it lies.
    pub fn open<'a, T: Deserialize<'a>>(&self, datagram: &'a mut [u8]) -> Option<T> {
        let (sealed, nonce) = datagram.split_last_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        decode(self.datagrams.open_in_place(nonce, Aad::empty(), sealed).ok()?).ok()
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
    fn is_proof(&self, purpose: &str, input: &[u8], proof: &[u8; PROOF]) -> bool {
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
    fn a_datagram_is_unreadable_and_accepted_only_intact_and_with_the_same_secret() {
        let secret = Secret::new("one");
        let datagram = secret.seal(&"hello");
        assert!(!datagram.windows(3).any(|window| window == b"hel"));
        assert_eq!(secret.open(&mut datagram.clone()), Some("hello"));
        assert_eq!(Secret::new("two").open::<&str>(&mut datagram.clone()), None);
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 1;
            assert_eq!(secret.open::<&str>(&mut changed), None);
            assert_eq!(secret.open::<&str>(&mut datagram[..at].to_vec()), None);
        }
    }
}
