//! `pgcrypto`'s hashes, message authentication codes and random values.

use hmac::{EagerHash, Hmac, KeyInit, Mac};

use super::{failure, random_bytes, random_uuid};
use crate::Type::{Bytea, Int4, Text, Uuid};
use crate::registry::{Call, Registry};
use crate::{Result, SqlError, Value, sql_error};

const MAX_RANDOM_BYTES: i64 = 1024;
/// The starts of the names of the other hashes that PostgreSQL gets from OpenSSL.
const LACKING: [&str; 7] = ["sha3", "sha512", "shake", "blake2", "ripemd", "rmd", "sm3"];

/// The bytes of a `text` or a `bytea`.
pub fn data(value: &Value) -> &[u8] {
    match value {
        Value::Bytea(bytes) => bytes,
        text => text.as_str().as_bytes(),
    }
}

fn hash_with<D: EagerHash>(message: &[u8], key: Option<&[u8]>) -> Vec<u8> {
    let Some(key) = key else { return D::digest(message).to_vec() };
    let mac = Hmac::<D>::new_from_slice(key).expect("a key may have any length");
    mac.chain_update(message).finalize().into_bytes().to_vec()
}

/// The arguments are a message, perhaps a key, and the name of a hash.
fn hash(c: &Call<'_>) -> Result<Vec<u8>> {
    let name = c.str(c.args.len() - 1);
    let hash = match name
        .to_ascii_lowercase()
        .replacen("sha2-", "sha", 1)
        .replacen("sha-", "sha", 1)
        .as_str()
    {
        "md5" => hash_with::<md5::Md5>,
        "sha1" => hash_with::<sha1::Sha1>,
        "sha224" => hash_with::<sha2::Sha224>,
        "sha256" => hash_with::<sha2::Sha256>,
        "sha384" => hash_with::<sha2::Sha384>,
        "sha512" => hash_with::<sha2::Sha512>,
        other if LACKING.iter().any(|start| other.starts_with(start)) => {
            return Err(SqlError::unsupported(format_args!("the hash \"{name}\"")));
        }
        _ => {
            let message = format!("Cannot use \"{name}\": No such hash algorithm");
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"));
        }
    };
    Ok(hash(data(&c.args[0]), (c.args.len() == 3).then(|| data(&c.args[1]))))
}

pub fn register(r: &mut Registry) {
    for ty in [Text, Bytea] {
        r.add("digest", &[ty, Text], Bytea, hash);
        r.add("hmac", &[ty, ty, Text], Bytea, hash);
    }
    r.add("gen_random_uuid", &[], Uuid, |c| Ok(random_uuid(c.cx))).volatile().takes_nulls();
    r.add("gen_random_bytes", &[Int4], Bytea, |c| match c.int(0) {
        count @ 1..=MAX_RANDOM_BYTES => Ok(random_bytes(c.cx, count as usize)),
        _ => Err(failure("Length not in range")),
    })
    .volatile();
}
