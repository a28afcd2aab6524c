//! `pgcrypto`'s raw `encrypt` and `decrypt`, for AES.

use aes::cipher::block_padding::{NoPadding, Padding, Pkcs7};
use aes::cipher::{BlockModeDecrypt, BlockModeEncrypt, KeyInit, KeyIvInit};

use super::failure;
use crate::Type::{Bytea, Text};
use crate::registry::{Call, Registry};
use crate::{Result, SqlError, sql_error};

pub const BLOCK: usize = 16;

/// Computes `$work` with `$cipher` standing for the AES that takes this key.
macro_rules! with_aes {
    ($key:expr, $cipher:ident => $work:expr) => {
        match $key.len() {
            16 => {
                type $cipher = aes::Aes128;
                $work
            }
            24 => {
                type $cipher = aes::Aes192;
                $work
            }
            _ => {
                type $cipher = aes::Aes256;
                $work
            }
        }
    };
}

pub(super) use with_aes;

struct Job<'a> {
    encrypts: bool,
    data: &'a [u8],
    key: Vec<u8>,
    /// `None` if the blocks are not chained.
    iv: Option<Vec<u8>>,
}

impl Job<'_> {
    fn run<P: Padding>(&self) -> Option<Vec<u8>> {
        let Self { data, key, .. } = self;
        with_aes!(key, Aes => match (self.encrypts, &self.iv) {
            (true, Some(iv)) => {
                Some(cbc::Encryptor::<Aes>::new_from_slices(key, iv).ok()?.encrypt_padded_vec::<P>(data))
            }
            (true, None) => Some(ecb::Encryptor::<Aes>::new_from_slice(key).ok()?.encrypt_padded_vec::<P>(data)),
            (false, Some(iv)) => {
                cbc::Decryptor::<Aes>::new_from_slices(key, iv).ok()?.decrypt_padded_vec::<P>(data).ok()
            }
            (false, None) => ecb::Decryptor::<Aes>::new_from_slice(key).ok()?.decrypt_padded_vec::<P>(data).ok(),
        })
    }
}

/// Cut short, or filled up with zeros.
fn resized(bytes: &[u8], length: usize) -> Vec<u8> {
    bytes.iter().copied().chain(std::iter::repeat(0)).take(length).collect()
}

/// Reads `algorithm[-mode][/pad:padding]`, and says whether blocks are chained, and whether padded.
fn method(written: &str) -> Result<(bool, bool)> {
    let invalid = |why| sql_error!(INVALID_PARAMETER_VALUE, "Cannot use \"{written}\": {why}");
    let lower = written.to_ascii_lowercase();
    let mut parts = lower.split('/');
    let is_chained = match parts.next().unwrap_or_default() {
        "aes" | "aes-cbc" | "aes-128-cbc" | "rijndael" | "rijndael-cbc" => true,
        "aes-ecb" | "aes-128-ecb" | "rijndael-ecb" => false,
        other
            if ["bf", "blowfish", "des", "3des", "cast5"]
                .iter()
                .any(|it| other.starts_with(it)) =>
        {
            return Err(SqlError::unsupported(format_args!("the cipher \"{other}\"")));
        }
        _ => return Err(invalid("No such cipher algorithm")),
    };
    let is_padded = parts.try_fold(true, |is_padded, option| match option {
        "" => Ok(is_padded),
        "pad:pkcs" | "pad:none" => Ok(option == "pad:pkcs"),
        _ => Err(invalid("Unknown option")),
    })?;
    Ok((is_chained, is_padded))
}

/// The arguments are the data, a key, perhaps an initial value, and a method.
fn apply(c: &Call<'_>, encrypts: bool) -> Result<Vec<u8>> {
    let (is_chained, is_padded) = method(c.str(c.args.len() - 1))?;
    let key = resized(c.bytes(1), c.bytes(1).len().next_multiple_of(8).clamp(16, 32));
    let iv = is_chained.then(|| resized(if c.args.len() == 4 { c.bytes(2) } else { &[] }, BLOCK));
    let job = Job { encrypts, data: c.bytes(0), key, iv };
    let is_whole = job.data.len().is_multiple_of(BLOCK);
    let result = match is_padded {
        true if encrypts || is_whole && !job.data.is_empty() => job.run::<Pkcs7>(),
        false if job.data.is_empty() => Some(Vec::new()),
        false if is_whole => job.run::<NoPadding>(),
        _ => None,
    };
    result.ok_or_else(|| match encrypts {
        true => failure("encrypt error: Encryption failed"),
        false => failure("decrypt error: Decryption failed"),
    })
}

pub fn register(r: &mut Registry) {
    for (name, with_iv, encrypts) in
        [("encrypt", "encrypt_iv", true), ("decrypt", "decrypt_iv", false)]
    {
        r.add(name, &[Bytea, Bytea, Text], Bytea, move |c| apply(c, encrypts));
        r.add(with_iv, &[Bytea, Bytea, Bytea, Text], Bytea, move |c| apply(c, encrypts));
    }
}
