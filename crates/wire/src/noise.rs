//! Proves the secret and agrees on a connection's keys, by the Noise pattern `NNpsk0`.
//!
//! Each side sends one message: a key that it has made for this connection, and a tag that only a holder
//! of the secret can compute. The connection's keys depend on both of those keys, so someone who learns
//! the secret later can't read what they have recorded. Only the keys are taken from Noise, since its
//! own messages hold at most 64 KiB.

use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::WireError;
use crate::secret::Key;

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// A public key and a tag.
pub(crate) const PROOF: usize = 32 + 16;

pub(crate) struct Exchange(Box<HandshakeState>);

impl Exchange {
    /// A proof holds only for these `hellos`, whose nonces keep it from being replayed.
    pub fn new(secret: &Key, hellos: &[u8], is_dialer: bool) -> Self {
        let key = secret.derive("handshake", &[]);
        let build = || {
            let builder = Builder::with_resolver(PATTERN.parse()?, Box::new(Primitives));
            let builder = builder.psk(0, &key)?.prologue(hellos)?;
            if is_dialer { builder.build_initiator() } else { builder.build_responder() }
        };
        Self(Box::new(build().expect("the pattern's primitives are compiled in")))
    }

    pub fn prove(&mut self) -> [u8; PROOF] {
        let mut proof = [0; PROOF];
        self.0.write_message(&[], &mut proof).expect("it is this side's turn");
        proof
    }

    pub fn verify(&mut self, proof: &[u8; PROOF]) -> Result<(), WireError> {
        self.0.read_message(proof, &mut []).map(drop).map_err(|_| WireError::WrongSecret)
    }

    /// Once both proofs have passed: the key for what this side sends, and that for what it receives.
    pub fn keys(mut self) -> [[u8; 32]; 2] {
        let (dialers, listeners) = self.0.dangerously_get_raw_split();
        if self.0.is_initiator() { [dialers, listeners] } else { [listeners, dialers] }
    }
}

/// Randomness comes from the host, so that a simulated run repeats.
struct Primitives;

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Self))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

impl Random for Primitives {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        baton_host::fill_random(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair(hellos: [&[u8]; 2]) -> [Exchange; 2] {
        [0, 1].map(|side| Exchange::new(&crate::Secret::new("secret").own, hellos[side], side == 0))
    }

    fn agree() -> [[u8; 32]; 2] {
        let [mut dialer, mut listener] = pair([b"hellos"; 2]);
        listener.verify(&dialer.prove()).unwrap();
        dialer.verify(&listener.prove()).unwrap();
        let ([sent, received], theirs) = (dialer.keys(), listener.keys());
        assert_eq!(theirs, [received, sent]);
        [sent, received]
    }

    #[test]
    fn the_keys_do_not_follow_from_the_secret_and_the_hellos() {
        baton_simhost::run(1, async {
            let all = std::collections::BTreeSet::from_iter([agree(), agree()].concat());
            assert_eq!(all.len(), 4);
        });
    }

    #[test]
    fn a_proof_fails_if_a_hello_was_changed_on_its_way() {
        baton_simhost::run(1, async {
            let [mut dialer, mut listener] = pair([b"encrypt", b"do not"]);
            assert!(listener.verify(&dialer.prove()).is_err());
        });
    }
}
