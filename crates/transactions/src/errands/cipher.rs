//! Encrypts the reply in a receipt, under a key that is never stored (journal/encrypted-receipts.md).
//!
//! A reply may hold what is in no table: a decrypted value, or a setting with a key. Receipts reach
//! logs, backups and archives, and only one party ever needs to read each:
//!
//! - That of a session behind a proxy is read by the node that resumes it. Its key comes from the
//!   session's ticket, which only the proxy keeps.
//! - That of a direct client's errand is read by its origin, which makes up a key for it.
//!
//! An encrypted reply is [`ENCRYPTED`], the text under ChaCha20-Poly1305, its tag and its nonce. Below
//! the third level, replies are stored as they are.

use std::cell::Cell;
use std::fmt;

use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};

/// No reply or notification of an earlier level begins so. Each begins with a number, and this is a zero
/// with a needless byte.
pub(crate) const ENCRYPTED: &[u8] = b"\x80\0";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReceiptKey([u8; 32]);

/// A key with a nonce that it has not had. It is used up by one reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    key: ReceiptKey,
    nonce: [u8; 12],
}

/// Gives out the envelopes of one key.
pub(crate) struct Envelopes {
    key: ReceiptKey,
    /// It starts at random, so that no nonce comes twice even if a key does.
    next_nonce: Cell<u128>,
}

pub(super) fn is_in_the_clear(stored: &[u8]) -> bool {
    !stored.is_empty() && !stored.starts_with(ENCRYPTED)
}

impl ReceiptKey {
    /// Nobody can guess a ticket, since it is sealed and names a key that its proxy made as it started.
    pub fn of_ticket(ticket: &[u8]) -> Self {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"receipts"), ticket);
        Self(key.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("it has 256 bits"))
    }

    /// The reply that a receipt has stored. `None` if it is encrypted under another key.
    pub(crate) fn open(&self, stored: Bytes) -> Option<Bytes> {
        let Some(encrypted) = stored.strip_prefix(ENCRYPTED) else { return Some(stored) };
        let (text, nonce) = encrypted.split_last_chunk::<NONCE_LEN>()?;
        let (mut text, nonce) = (text.to_vec(), Nonce::assume_unique_for_key(*nonce));
        let length = self.cipher().open_in_place(nonce, Aad::empty(), &mut text).ok()?.len();
        text.truncate(length);
        Some(text.into())
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(..)")
    }
}

impl Envelope {
    /// One whose key is used for nothing else.
    pub(crate) fn random() -> Self {
        let mut key = [0; 32];
        baton_host::fill_random(&mut key);
        Self { key: ReceiptKey(key), nonce: [0; NONCE_LEN] }
    }

    pub(crate) fn key(&self) -> ReceiptKey {
        self.key
    }

    /// What a receipt is to store.
    pub(crate) fn enclose(self, reply: &[u8]) -> Vec<u8> {
        if baton_host::planted!("receipt-in-the-clear") {
            return reply.to_vec();
        }
        baton_host::observe!("written-at", 3);
        let mut stored = Vec::with_capacity(reply.len() + 32);
        stored.extend_from_slice(ENCRYPTED);
        stored.extend_from_slice(reply);
        let (nonce, text) =
            (Nonce::assume_unique_for_key(self.nonce), &mut stored[ENCRYPTED.len()..]);
        let tag = self.key.cipher().seal_in_place_separate_tag(nonce, Aad::empty(), text);
        stored.extend_from_slice(tag.expect("a reply is within the cipher's limit").as_ref());
        // Its high bytes come last and seldom change, so a receipt that replaces another doesn't log them.
        stored.extend_from_slice(&self.nonce);
        stored
    }
}

impl Envelopes {
    pub fn new(key: ReceiptKey) -> Self {
        let mut first = [0; 16];
        baton_host::fill_random(&mut first[..NONCE_LEN]);
        Self { key, next_nonce: u128::from_le_bytes(first).into() }
    }

    pub fn next(&self) -> Envelope {
        let nonce = self.next_nonce.replace(self.next_nonce.get() + 1).to_le_bytes();
        Envelope { key: self.key, nonce: *nonce.first_chunk().expect("it is longer") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_opens_only_intact_and_with_its_own_ticket() {
        baton_simhost::run(1, async {
            let [key, other] = [b"one", b"two"].map(|ticket| ReceiptKey::of_ticket(ticket));
            let stored = Envelopes::new(key).next().enclose(b"a card number");
            assert!(!is_in_the_clear(&stored) && !stored.windows(4).any(|it| it == b"card"));
            assert_eq!(key.open(stored.clone().into()).unwrap(), "a card number");
            assert_eq!(other.open(stored.clone().into()), None);
            for at in ENCRYPTED.len()..stored.len() {
                let mut changed = stored.clone();
                changed[at] ^= 1;
                assert_eq!(key.open(changed.into()), None);
                assert_eq!(key.open(stored[..at].to_vec().into()), None);
            }
        });
    }

    #[test]
    fn no_nonce_comes_twice_even_if_a_ticket_does() {
        baton_simhost::run(1, async {
            let sessions = [(); 2].map(|()| Envelopes::new(ReceiptKey::of_ticket(b"the same")));
            let nonces = sessions.iter().flat_map(|it| (0..1000).map(|_| it.next().nonce));
            assert_eq!(std::collections::BTreeSet::from_iter(nonces).len(), 2000);
        });
    }

    #[test]
    fn a_reply_of_an_earlier_level_is_read_as_it_is() {
        for first in [0, 1, 127, 128, 1 << 14, u64::MAX] {
            let mut stored = Vec::new();
            baton_wire::encode(&(first, 0), &mut stored);
            assert!(is_in_the_clear(&stored));
            assert_eq!(ReceiptKey([7; 32]).open(stored.clone().into()).unwrap(), stored);
        }
    }
}
