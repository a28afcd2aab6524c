//! The cluster's shared secret, and the proofs and keys that come from it.
//!
//! While the secret is being replaced, a process also accepts a second one. It proves and seals with its
//! own alone, so every process must accept the new secret before the first one uses it.

use std::sync::Arc;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::frame::{decode, encode};

const PROOF: usize = 32;

#[derive(Clone)]
pub struct Secret {
    pub(crate) own: Arc<Key>,
    other: Option<Arc<Key>>,
    pub(crate) encrypt_loopback: bool,
}

pub(crate) struct Key {
    root: hmac::Key,
    datagrams: LessSafeKey,
}

impl Secret {
    pub fn new(text: &str) -> Self {
        Self { own: Key::new(text), other: None, encrypt_loopback: false }
    }

    /// Also accepts what is proved or sealed with the secret `text`.
    #[must_use]
    pub fn also_accepting(self, text: &str) -> Self {
        Self { other: Some(Key::new(text)), ..self }
    }

    /// A secret for one lesser purpose, which is replaced along with this one.
    #[must_use]
    pub fn for_purpose(&self, purpose: &str) -> Self {
        let lesser = |key: &Arc<Key>| Key::new(&key.token(purpose));
        Self { own: lesser(&self.own), other: self.other.as_ref().map(lesser), ..*self }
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
        let nonce = *self.own.derive("nonce", &datagram).first_chunk().expect("a hash is longer");
        let unique = Nonce::assume_unique_for_key(nonce);
        let sealed =
            self.own.datagrams.seal_in_place_append_tag(unique, Aad::empty(), &mut datagram);
        sealed.expect("a datagram is within AES-GCM's limit");
        datagram.extend(nonce);
        datagram
    }

    /// The message in `datagram`, if an accepted secret has sealed it. It is decrypted where it lies.
    pub fn open<'a, T: Deserialize<'a>>(&self, datagram: &'a mut [u8]) -> Option<T> {
        // A failed attempt wipes the bytes, so the second secret is tried on a copy.
        let other = self.other.as_ref().filter(|key| key.open(&mut datagram.to_vec()).is_some());
        decode(other.unwrap_or(&self.own).open(datagram)?).ok()
    }

    /// A password for one lesser purpose, from which the secret cannot be worked out.
    pub fn token(&self, purpose: &str) -> String {
        self.own.token(purpose)
    }

    /// Compares in constant time.
    pub fn is_token(&self, purpose: &str, offered: &str) -> bool {
        self.accepted().any(|key| {
            let expected = key.derive("comparison", key.token(purpose).as_bytes());
            hmac::verify(&key.root, &labelled("comparison", offered.as_bytes()), &expected).is_ok()
        })
    }

    pub(crate) fn accepted(&self) -> impl Iterator<Item = &Arc<Key>> {
        std::iter::once(&self.own).chain(&self.other)
    }
}

impl Key {
    fn new(text: &str) -> Arc<Self> {
        let root = hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes());
        let derived = hmac::sign(&root, &labelled("datagram", &[]));
        let cipher = UnboundKey::new(&AES_256_GCM, derived.as_ref()).expect("it has 256 bits");
        Arc::new(Self { root, datagrams: LessSafeKey::new(cipher) })
    }

    fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (sealed, nonce) = datagram.split_last_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        self.datagrams.open_in_place(nonce, Aad::empty(), sealed).ok()
    }

    fn token(&self, purpose: &str) -> String {
        let bytes = self.derive("token", purpose.as_bytes());
        bytes[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// A value that only holders of the secret can compute, and that is different for each purpose.
    pub(crate) fn derive(&self, purpose: &str, input: &[u8]) -> [u8; PROOF] {
        let tag = hmac::sign(&self.root, &labelled(purpose, input));
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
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
    fn a_second_secret_is_accepted_and_never_used() {
        let [old, new] = ["old", "new"].map(|text| Secret::new(text).for_purpose("tickets"));
        let both = Secret::new("old").also_accepting("new").for_purpose("tickets");
        for one in [&old, &new] {
            assert_eq!(both.open(&mut one.seal(&7)), Some(7));
            assert!(both.is_token("page", &one.token("page")));
        }
        assert_eq!([old, new].map(|one| one.open(&mut both.seal(&7))), [Some(7), None]);
        assert_eq!(both.open::<i32>(&mut Secret::new("old").seal(&7)), None);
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
