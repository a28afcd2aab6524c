//! `pgcrypto`'s `crypt` and `gen_salt`, for bcrypt.

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use blowfish::Blowfish;

use super::random_bytes;
use crate::Type::{Int4, Text};
use crate::meter::spend;
use crate::registry::{Call, Registry};
use crate::{Result, SqlError, Value, sql_error};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::BCRYPT,
    GeneralPurposeConfig::new()
        .with_encode_padding(false)
        .with_decode_padding_mode(DecodePaddingMode::RequireNone)
        .with_decode_allow_trailing_bits(true),
);
const PREFIX: &str = "$2a$";
const COSTS: std::ops::RangeInclusive<i64> = 4..=31;
const DEFAULT_COST: i64 = 6;
/// What the two key schedules of one round count as.
const STEPS_PER_ROUND: usize = 16 << 10;

/// The rounds are run here and not by a library, because the meter must be able to stop them.
fn bcrypt(password: &str, cost: i64, salt: &[u8]) -> Vec<u8> {
    let key = Vec::from_iter(password.bytes().chain([0]).take(72));
    let mut cipher = Blowfish::bc_init_state();
    cipher.salted_expand_key(salt, &key);
    for _ in 0..1_u32 << cost {
        spend(STEPS_PER_ROUND);
        cipher.bc_expand_key(&key);
        cipher.bc_expand_key(salt);
    }
    let blocks = b"OrpheanBeholderScryDoubt".as_chunks().0.as_chunks::<2>().0.iter();
    let words = blocks.flat_map(|block| {
        (0..64).fold(block.map(u32::from_be_bytes), |block, _| cipher.bc_encrypt(block))
    });
    words.flat_map(u32::to_be_bytes).take(23).collect()
}

fn setting(cost: i64, salt: &[u8]) -> String {
    format!("{PREFIX}{cost:02}${}", BASE64.encode(salt))
}

fn only_bcrypt() -> SqlError {
    SqlError::unsupported("a password hash other than bcrypt ($2a$)")
        .with_hint("Use gen_salt('bf').")
}

fn crypt(c: &Call<'_>) -> Result<String> {
    if c.str(1).len() >= 2 && !c.str(1).starts_with(PREFIX) {
        return Err(only_bcrypt());
    }
    let read = || {
        let (cost, rest) = c.str(1).strip_prefix(PREFIX)?.split_at_checked(2)?;
        let cost = cost.parse().ok().filter(|it| COSTS.contains(it) && !cost.starts_with('+'))?;
        Some((cost, BASE64.decode(rest.strip_prefix('$')?.get(..22)?).ok()?))
    };
    let (cost, salt) = read().ok_or_else(|| sql_error!(INVALID_PARAMETER_VALUE, "invalid salt"))?;
    Ok(setting(cost, &salt) + &BASE64.encode(bcrypt(c.str(0), cost, &salt)))
}

fn gen_salt(c: &Call<'_>) -> Result<String> {
    let cost = c.optional(1).map(Value::as_int).filter(|it| *it != 0).unwrap_or(DEFAULT_COST);
    match c.str(0).to_ascii_lowercase().as_str() {
        "bf" if COSTS.contains(&cost) => Ok(setting(cost, &random_bytes(c.cx, 16))),
        "bf" => Err(sql_error!(INVALID_PARAMETER_VALUE, "gen_salt: Incorrect number of rounds")),
        "des" | "xdes" | "md5" | "sha256crypt" | "sha512crypt" => Err(only_bcrypt()),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "gen_salt: Unknown salt algorithm")),
    }
}

pub fn register(r: &mut Registry) {
    r.add("crypt", &[Text; 2], Text, crypt);
    r.add("gen_salt", &[Text], Text, gen_salt).volatile();
    r.add("gen_salt", &[Text, Int4], Text, gen_salt).volatile();
}
