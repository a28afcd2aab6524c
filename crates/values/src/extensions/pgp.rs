//! `pgcrypto`'s encryption under a password, as OpenPGP messages (RFC 4880).
//!
//! A message is a packet that says how the key follows from the password, and then an encrypted
//! one. That holds a random block, a packet of data that may be compressed, and a hash of both.

use aes::cipher::KeyIvInit;
use miniz_oxide::{deflate, inflate};
use sha1::{Digest, Sha1};

use super::ciphers::{BLOCK, with_aes};
use super::hashes::data;
use super::{failure, random_bytes};
use crate::Type::{Bytea, Text};
use crate::meter::spend_bytes;
use crate::registry::{Call, Registry};
use crate::{MAX_VALUE_SIZE, Result, SqlError, Type, Value, check_size, check_utf8};

// The tags of packets.
const SESSION_KEY: u8 = 3;
const COMPRESSED: u8 = 8;
const UNPROTECTED: u8 = 9;
const LITERAL: u8 = 11;
const PROTECTED: u8 = 18;

/// The start of the packet that holds the hash.
const HASH_HEADER: [u8; 2] = [0xD3, HASH_BYTES as u8];
const HASH_BYTES: usize = 20;
/// OpenPGP's numbers for AES with keys of 16, 24 and 32 bytes start here.
const AES_128: u8 = 7;
const SHA_1: u8 = 2;
const ITERATED: u8 = 3;

fn corrupt() -> SqlError {
    failure("Wrong key or corrupt data")
}

/// How many bytes are hashed to make a key, as one byte gives that.
fn hashed_bytes(count: u8) -> usize {
    (16 + usize::from(count & 15)) << ((count >> 4) + 6)
}

fn derive_key<D: Digest>(password: &[u8], salt: &[u8], hashed: usize, length: usize) -> Vec<u8> {
    let salted = [salt, password].concat();
    let (hashed, run) = (hashed.max(salted.len()), salted.repeat(1 + 4096 / salted.len()));
    let part = |zeros: usize| {
        let mut hash = D::new().chain_update(vec![0; zeros]);
        for done in (0..hashed).step_by(run.len()) {
            spend_bytes(run.len());
            hash.update(&run[..run.len().min(hashed - done)]);
        }
        hash.finalize().to_vec()
    };
    (0..).flat_map(part).take(length).collect()
}

/// Reads the body of a [`SESSION_KEY`] packet.
fn key_of(packet: &[u8], password: &[u8]) -> Result<Vec<u8>> {
    let (cipher, hash, salt, hashed) = match *packet {
        [4, cipher, 0, hash] => (cipher, hash, &[][..], 0),
        [4, cipher, 1, hash, ref salt @ ..] if salt.len() == 8 => (cipher, hash, salt, 0),
        [4, cipher, ITERATED, hash, ref salt @ .., count] if salt.len() == 8 => {
            (cipher, hash, salt, hashed_bytes(count))
        }
        [4, ..] if packet.len() > BLOCK => {
            return Err(SqlError::unsupported("an OpenPGP message with a separate session key"));
        }
        _ => return Err(corrupt()),
    };
    let length = match cipher.checked_sub(AES_128) {
        Some(size @ 0..=2) => 16 + 8 * usize::from(size),
        _ => return Err(SqlError::unsupported("an OpenPGP cipher other than AES")),
    };
    let derive = match hash {
        1 => derive_key::<md5::Md5>,
        SHA_1 => derive_key::<Sha1>,
        8 => derive_key::<sha2::Sha256>,
        9 => derive_key::<sha2::Sha384>,
        10 => derive_key::<sha2::Sha512>,
        _ => return Err(corrupt()),
    };
    Ok(derive(password, salt, hashed, length))
}

fn packet(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let mut packet = vec![0xC0 | tag];
    match parts.iter().map(|part| part.len()).sum::<usize>() {
        length @ ..192 => packet.push(length as u8),
        length @ ..8384 => packet.extend((length as u16 - 192 + (192 << 8)).to_be_bytes()),
        length => packet.extend([0xFF].into_iter().chain((length as u32).to_be_bytes())),
    }
    parts.iter().for_each(|part| packet.extend(*part));
    packet
}

/// Takes a packet's tag and body. Its header has one of two formats, and its body may come in parts.
fn take_packet(rest: &mut &[u8]) -> Option<(u8, Vec<u8>)> {
    let number = |rest: &mut &[u8], bytes: usize| {
        Some(rest.split_off(..bytes)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
    };
    let first = *rest.split_off_first().filter(|it| **it >= 0x80)?;
    if first < 0xC0 {
        let length = if first & 3 == 3 { rest.len() } else { number(rest, 1 << (first & 3))? };
        return Some((first >> 2 & 15, rest.split_off(..length)?.to_vec()));
    }
    let mut body = Vec::new();
    loop {
        let (length, is_last) = match number(rest, 1)? {
            length @ ..192 => (length, true),
            high @ ..224 => (((high - 192) << 8) + number(rest, 1)? + 192, true),
            0xFF => (number(rest, 4)?, true),
            power => (1 << (power & 31), false),
        };
        spend_bytes(length);
        body.extend(rest.split_off(..length)?);
        if is_last {
            return Some((first & 0x3F, body));
        }
    }
}

struct Options {
    cipher: u8,
    compression: u8,
    level: u8,
    /// See [`hashed_bytes`].
    count: Option<u8>,
}

/// The password, and the options that follow it.
fn options<'a>(c: &Call<'a>) -> Result<(&'a [u8], Options)> {
    let illegal = || failure("Illegal argument to function");
    let mut options = Options { cipher: AES_128, compression: 0, level: 6, count: None };
    let written = c.optional(2).map_or("", Value::as_str).to_ascii_lowercase();
    for option in written.split_terminator(',') {
        spend_bytes(option.len());
        let (name, value) = option.split_once('=').ok_or_else(illegal)?;
        match (name.trim(), value.trim()) {
            ("cipher-algo", "aes" | "aes128") => options.cipher = AES_128,
            ("cipher-algo", "aes192") => options.cipher = AES_128 + 1,
            ("cipher-algo", "aes256") => options.cipher = AES_128 + 2,
            ("compress-algo", it) if let Ok(it @ 0..=2) = it.parse() => options.compression = it,
            ("compress-level", it) if let Ok(it @ 0..=9) = it.parse() => options.level = it,
            ("s2k-count", it) if let Ok(least @ 1024..=65_011_712) = it.parse::<usize>() => {
                options.count = (0..=u8::MAX).find(|count| hashed_bytes(*count) >= least);
            }
            ("convert-crlf" | "disable-mdc" | "sess-key", "0")
            | ("unicode-mode", "0" | "1")
            | ("s2k-mode", "3")
            | ("s2k-digest-algo", "sha1") => {}
            (
                "cipher-algo" | "convert-crlf" | "disable-mdc" | "sess-key" | "s2k-mode"
                | "s2k-digest-algo" | "s2k-cipher-algo",
                _,
            ) => return Err(SqlError::unsupported(format_args!("the option {}", option.trim()))),
            _ => return Err(illegal()),
        }
    }
    Some((c.str(1).as_bytes(), options))
        .filter(|(password, _)| !password.is_empty())
        .ok_or_else(illegal)
}

fn encrypt(c: &Call<'_>) -> Result<Vec<u8>> {
    /// Compression can't be interrupted, and takes about a tenth of a second for this much.
    const MAX_COMPRESSED: usize = 2 << 20;
    let (password, Options { cipher, compression, level, count }) = options(c)?;
    let mut salt_and_count = random_bytes(c.cx, 9);
    salt_and_count[8] = count.unwrap_or(96 + salt_and_count[8] % 32);
    let key_packet = [&[4, cipher, ITERATED, SHA_1], &salt_and_count[..]].concat();
    let kind = if c.types[0] == Text { b't' } else { b'b' };
    // It has no file name and no date.
    let literal = packet(LITERAL, &[&[kind, 0, 0, 0, 0, 0], data(&c.args[0])]);
    let content = match compression {
        _ if literal.len() > MAX_COMPRESSED => literal,
        1 => packet(COMPRESSED, &[&[1], &deflate::compress_to_vec(&literal, level)]),
        2 => packet(COMPRESSED, &[&[2], &deflate::compress_to_vec_zlib(&literal, level)]),
        _ => literal,
    };
    let (random, key) = (random_bytes(c.cx, BLOCK), key_of(&key_packet, password)?);
    let mut secret = [&random, &random[BLOCK - 2..], &content, &HASH_HEADER].concat();
    secret.extend(Sha1::digest(&secret));
    with_aes!(key, Aes => cfb_mode::Encryptor::<Aes>::new_from_slices(&key, &[0; BLOCK])
        .expect("the key fits")
        .encrypt(&mut secret));
    let message =
        [packet(SESSION_KEY, &[&key_packet]), packet(PROTECTED, &[&[1], &secret])].concat();
    check_size(message.len()).map(|()| message)
}

/// The kind and the data of the [`LITERAL`] packet among decrypted bytes, if their hash is right.
fn literal_in(secret: &[u8]) -> Option<(u8, Vec<u8>)> {
    let (hashed, hash) = secret.split_last_chunk::<HASH_BYTES>()?;
    (Sha1::digest(hashed)[..] == *hash).then_some(())?;
    let mut found = take_packet(&mut hashed.get(BLOCK + 2..)?.strip_suffix(&HASH_HEADER)?)?;
    if found.0 == COMPRESSED {
        let expanded = match found.1.split_first()? {
            (0, plain) => plain.to_vec(),
            (1, zip) => inflate::decompress_to_vec_with_limit(zip, MAX_VALUE_SIZE).ok()?,
            (2, zlib) => inflate::decompress_to_vec_zlib_with_limit(zlib, MAX_VALUE_SIZE).ok()?,
            _ => return None,
        };
        found = take_packet(&mut &expanded[..])?;
    }
    let (LITERAL, [kind, name_length, rest @ ..]) = (found.0, &found.1[..]) else { return None };
    Some((*kind, rest.get(usize::from(*name_length) + 4..)?.to_vec()))
}

fn decrypt(c: &Call<'_>) -> Result<Value> {
    let ((password, _), mut rest) = (options(c)?, c.bytes(0));
    let (key, mut secret) = match take_packet(&mut rest).zip(take_packet(&mut rest)) {
        Some(((SESSION_KEY, key), (PROTECTED, mut body))) if body.starts_with(&[1]) => {
            (key_of(&key, password)?, body.split_off(1))
        }
        Some((_, (UNPROTECTED, _))) => {
            return Err(SqlError::unsupported("an OpenPGP message without a hash"));
        }
        _ => return Err(corrupt()),
    };
    with_aes!(key, Aes => cfb_mode::Decryptor::<Aes>::new_from_slices(&key, &[0; BLOCK])
        .expect("the key fits")
        .decrypt(&mut secret));
    match (literal_in(&secret).ok_or_else(corrupt)?, c.result) {
        ((_, bytes), Bytea) => Ok(bytes.into()),
        ((b't' | b'u', bytes), _) => check_utf8(&bytes).map(Value::text),
        _ => Err(failure("Not text data")),
    }
}

pub fn register(r: &mut Registry) {
    for count in [2, 3] {
        r.add("pgp_sym_encrypt", &[Text; 3][..count], Bytea, encrypt).volatile();
        r.add("pgp_sym_encrypt_bytea", &[Bytea, Text, Text][..count], Bytea, encrypt).volatile();
        r.add("pgp_sym_decrypt", &[Bytea, Text, Text][..count], Text, decrypt);
        r.add("pgp_sym_decrypt_bytea", &[Bytea, Text, Text][..count], Bytea, decrypt);
    }
    // Each with its parameters, and how many of those it needs.
    let lacking: [(_, &[Type], _, _); 8] = [
        ("pgp_pub_encrypt", &[Text, Bytea, Text], 2, Bytea),
        ("pgp_pub_encrypt_bytea", &[Bytea, Bytea, Text], 2, Bytea),
        ("pgp_pub_decrypt", &[Bytea, Bytea, Text, Text], 2, Text),
        ("pgp_pub_decrypt_bytea", &[Bytea, Bytea, Text, Text], 2, Bytea),
        ("pgp_key_id", &[Bytea], 1, Text),
        ("armor", &[Bytea], 1, Text),
        ("armor", &[Bytea, Type::TEXT_ARRAY, Type::TEXT_ARRAY], 3, Text),
        ("dearmor", &[Text], 1, Bytea),
    ];
    for (name, params, least, result) in lacking {
        (least..=params.len()).for_each(|count| r.lacks_giving(name, &params[..count], result));
    }
}
