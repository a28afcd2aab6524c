//! The client's side of SCRAM-SHA-256 (RFC 5802), with channel binding (RFC 5929).
//!
//! It serves the benchmark and the simulator. The stock implementation stretches the password for every
//! connection, which would take the cores from the servers under test, and no seed controls its nonce.

use std::num::NonZeroU32;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use parking_lot::Mutex;
use ring::{digest, hmac, pbkdf2};

pub const PLAIN: &str = "SCRAM-SHA-256";
pub const BOUND: &str = "SCRAM-SHA-256-PLUS";

type Salt = (Vec<u8>, NonZeroU32);

pub struct Password {
    text: Vec<u8>,
    /// The last salt and its key.
    stretched: Mutex<Option<(Salt, hmac::Key)>>,
}

/// What the proof is tied to.
pub enum Binding {
    None,
    /// The client could bind, and the server did not offer to. One that did sees that it was cut out.
    NotOffered,
    Certificate(digest::Digest),
}

pub struct Exchange {
    binding: Binding,
    nonce: String,
    /// The server's key and what it must sign, once the client has sent its proof.
    awaited: Option<(hmac::Key, String)>,
}

impl Password {
    pub fn new(text: Vec<u8>) -> Self {
        Self { text, stretched: Mutex::default() }
    }

    fn stretch(&self, salt: Salt) -> hmac::Key {
        let mut last = self.stretched.lock();
        last.take_if(|(known, _)| *known != salt);
        let (_, stretched) = last.get_or_insert_with(|| {
            let mut bytes = [0; 32];
            pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, salt.1, &salt.0, &self.text, &mut bytes);
            (salt, key(bytes))
        });
        stretched.clone()
    }
}

impl Exchange {
    /// `nonce` is random text without a comma.
    pub fn new(binding: Binding, nonce: String) -> Self {
        Self { binding, nonce, awaited: None }
    }

    pub fn is_bound(&self) -> bool {
        matches!(self.binding, Binding::Certificate(_))
    }

    pub fn first_message(&self) -> String {
        format!("{}n=,r={}", self.header().0, self.nonce)
    }

    /// The client's final message, unless the challenge is malformed or belongs to another exchange.
    pub fn prove(&mut self, password: &Password, challenge: &str) -> Option<String> {
        let field = |name| challenge.split(',').find_map(|field| field.strip_prefix(name));
        let nonce = field("r=").filter(|nonce| nonce.starts_with(&self.nonce))?;
        let stretched =
            password.stretch((BASE64.decode(field("s=")?).ok()?, field("i=")?.parse().ok()?));
        let (header, bound_data) = self.header();
        let channel = BASE64.encode([header.as_bytes(), bound_data].concat());
        let reply = format!("c={channel},r={nonce}");
        let transcript = format!("n=,r={},{challenge},{reply}", self.nonce);

        let client_key = hmac::sign(&stretched, b"Client Key");
        let stored_key = key(digest::digest(&digest::SHA256, client_key.as_ref()));
        let signature = hmac::sign(&stored_key, transcript.as_bytes());
        let proof = client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b);
        self.awaited = Some((key(hmac::sign(&stretched, b"Server Key")), transcript));
        Some(format!("{reply},p={}", BASE64.encode(proof.collect::<Vec<_>>())))
    }

    /// Whether the server's final message shows that it knows the password too.
    pub fn is_proved_by(&self, message: &[u8]) -> bool {
        let signature = message.strip_prefix(b"v=").and_then(|text| BASE64.decode(text).ok());
        self.awaited.as_ref().zip(signature).is_some_and(|((key, transcript), signature)| {
            hmac::verify(key, transcript.as_bytes(), &signature).is_ok()
        })
    }

    fn header(&self) -> (&'static str, &[u8]) {
        match &self.binding {
            Binding::None => ("n,,", &[]),
            Binding::NotOffered => ("y,,", &[]),
            Binding::Certificate(hash) => ("p=tls-server-end-point,,", hash.as_ref()),
        }
    }
}

fn key(bytes: impl AsRef<[u8]>) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, bytes.as_ref())
}
