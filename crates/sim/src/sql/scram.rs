//! The client's half of SCRAM-SHA-256 (RFC 5802). Library clients draw a nonce that no seed
//! controls, and stretch the password anew for each connection, which would dominate a run.

use std::cell::RefCell;
use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac, pbkdf2};

pub const PASSWORD: &str = "simulated";

type Key = [u8; 32];

thread_local! {
    /// The last salt and count of rounds, and the key that they gave.
    static STRETCHED: RefCell<Option<((String, NonZeroU32), Key)>> = const { RefCell::new(None) };
}

fn sign(key: &[u8], message: &[u8]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
}

fn stretch(salt: &str, rounds: NonZeroU32) -> Key {
    let recipe = (salt.to_owned(), rounds);
    STRETCHED.with_borrow_mut(|last| {
        last.take_if(|(known, _)| *known != recipe);
        let fresh = || {
            let salt = BASE64.decode(salt).expect("the salt is base64");
            let mut key = Key::default();
            pbkdf2::derive(
                pbkdf2::PBKDF2_HMAC_SHA256,
                rounds,
                &salt,
                PASSWORD.as_bytes(),
                &mut key,
            );
            (recipe, key)
        };
        last.get_or_insert_with(fresh).1
    })
}

pub struct Scram {
    greeting: String,
}

impl Scram {
    pub fn new() -> Self {
        Self { greeting: format!("n=,r={:016x}", baton_host::random_u64()) }
    }

    pub fn first(&self) -> Vec<u8> {
        format!("n,,{}", self.greeting).into_bytes()
    }

    pub fn answer(&self, challenge: &[u8]) -> Vec<u8> {
        let challenge = String::from_utf8_lossy(challenge);
        let field = |name| {
            let found = challenge.split(',').find_map(|field| field.strip_prefix(name));
            found.expect("the challenge is complete")
        };
        let rounds = field("i=").parse().expect("the rounds are a number");
        let key = sign(&stretch(field("s="), rounds), b"Client Key");
        let answer = format!("c=biws,r={}", field("r="));
        let transcript = format!("{},{challenge},{answer}", self.greeting);
        let signature =
            sign(digest::digest(&digest::SHA256, key.as_ref()).as_ref(), transcript.as_bytes());
        let proof: Key = std::array::from_fn(|at| key.as_ref()[at] ^ signature.as_ref()[at]);
        format!("{answer},p={}", BASE64.encode(proof)).into_bytes()
    }
}
