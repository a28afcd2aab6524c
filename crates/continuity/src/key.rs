//! The key that a proxy makes as it starts. A ticket names it, and so is of no use to anyone else.
//!
//! A proof covers the certificate that the proxy was shown, so that a false node can't pass it on to
//! a real one.

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

pub struct ProxyKey(Ed25519KeyPair);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge([u8; 32]);

fn random() -> [u8; 32] {
    let mut bytes = [0; 32];
    baton_host::fill_random(&mut bytes);
    bytes
}

impl Challenge {
    pub fn generate() -> Self {
        Self(random())
    }

    fn with(self, end_point: &[u8]) -> Vec<u8> {
        [&self.0, end_point].concat()
    }
}

impl ProxyKey {
    pub fn generate() -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&random()).expect("any 32 bytes are a seed"))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("it has 32 bytes"))
    }

    /// `end_point` is the `tls-server-end-point` of the node's certificate, or empty if there is none.
    pub fn prove(&self, challenge: Challenge, end_point: &[u8]) -> Vec<u8> {
        self.0.sign(&challenge.with(end_point)).as_ref().to_vec()
    }
}

impl PublicKey {
    pub fn accepts(&self, proof: &[u8], challenge: Challenge, end_point: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(&challenge.with(end_point), proof).is_ok()
    }
}
