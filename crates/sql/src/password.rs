//! Turns a password into the verifier that is stored in its place (RFC 5802).

use std::num::NonZeroU32;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use baton_catalog::ScramVerifier;
use ring::{digest, hmac, pbkdf2};

const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

/// As in PostgreSQL, a password that is already a verifier is taken as it is.
pub(crate) async fn verifier(password: &str) -> ScramVerifier {
    if let Some(verifier) = parse(password) {
        return verifier;
    }
    let mut salt = vec![0; 16];
    baton_host::fill_random(&mut salt);
    let password = stringprep::saslprep(password).unwrap_or(password.into()).into_owned();
    baton_host::blocking(move || {
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, ITERATIONS, &salt, password.as_bytes(), &mut salted);
        let sign =
            |message: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &salted), message);
        let stored_key = digest::digest(&digest::SHA256, sign(b"Client Key").as_ref());
        let key = |bytes: &[u8]| bytes.try_into().expect("SHA-256 gives 32 bytes");
        let (stored_key, server_key) =
            (key(stored_key.as_ref()), key(sign(b"Server Key").as_ref()));
        ScramVerifier { iterations: ITERATIONS.get(), salt, stored_key, server_key }
    })
    .await
}

/// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`, which psql's `\password` sends.
fn parse(text: &str) -> Option<ScramVerifier> {
    let (parameters, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
    let ((iterations, salt), (stored, server)) =
        (parameters.split_once(':')?, keys.split_once(':')?);
    let decode = |text: &str| BASE64_STANDARD.decode(text).ok();
    Some(ScramVerifier {
        iterations: iterations.parse().ok()?,
        salt: decode(salt)?,
        stored_key: decode(stored)?.try_into().ok()?,
        server_key: decode(server)?.try_into().ok()?,
    })
}
