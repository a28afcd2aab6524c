//! Turns a password into the verifier that is stored in its place (RFC 5802).

use std::num::NonZeroU32;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use baton_catalog::ScramVerifier;
use ring::{digest, hmac, pbkdf2};
use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

/// As in PostgreSQL, a password that is already a verifier is taken as it is.
pub(crate) async fn verifier(password: &str) -> ScramVerifier {
    if let Some(verifier) = parse(password) {
        return verifier;
    }
    let mut salt = vec![0; 16];
    baton_host::fill_random(&mut salt);
    let password = prepare(password).unwrap_or_else(|| password.to_owned());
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

/// As `pg_authid` shows it, and as [`verifier`] takes it back.
pub(crate) fn spell(
    ScramVerifier { iterations, salt, stored_key, server_key }: &ScramVerifier,
) -> String {
    let [salt, stored, server] =
        [&salt[..], stored_key, server_key].map(|it| BASE64_STANDARD.encode(it));
    format!("SCRAM-SHA-256${iterations}:{salt}${stored}:{server}")
}

/// SASLprep as PostgreSQL and libpq do it: they judge the characters before normalizing them, where
/// RFC 4013 judges them after. A password that fails is used as it stands.
fn prepare(password: &str) -> Option<String> {
    const PROHIBITED: [fn(char) -> bool; 9] = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    let spaced =
        password.chars().map(|c| if tables::non_ascii_space_character(c) { ' ' } else { c });
    let mapped: String = spaced.filter(|&c| !tables::commonly_mapped_to_nothing(c)).collect();
    let is_prohibited = mapped.contains(|c| PROHIBITED.iter().any(|class| class(c)));
    let mixes_directions = mapped.contains(tables::bidi_r_or_al)
        && (mapped.contains(tables::bidi_l)
            || !mapped.starts_with(tables::bidi_r_or_al)
            || !mapped.ends_with(tables::bidi_r_or_al));
    (!mapped.is_empty() && !is_prohibited && !mixes_directions).then(|| mapped.nfkc().collect())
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

#[cfg(test)]
mod tests {
    use super::prepare;

    #[test]
    fn characters_are_judged_before_they_are_normalized() {
        assert_eq!(prepare("pay\u{a0}day\u{ad}\u{2168}").as_deref(), Some("pay dayIX"));
        // This mixes directions only once it is normalized.
        assert_eq!(prepare("a\u{2135}b").as_deref(), Some("a\u{5d0}b"));
        // Two are newer than Unicode 3.2. The rest are deprecated, empty, and of two directions.
        for kept in ["\u{32ff}5", "pay\u{1d43}day", "a\u{340}b", "\u{ad}", "a\u{5d0}\u{a0}"] {
            assert_eq!(prepare(kept), None, "{kept:?}");
        }
    }
}
