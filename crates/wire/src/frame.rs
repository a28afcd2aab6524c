//! A frame is the message's length (4 bytes, little-endian), the message, and a trailer that guards
//! both: a CRC-32C, or an AES-256-GCM tag ([`crate::cipher`]).
//!
//! Clients decide how long some messages are, so no length is an error. A message that is too long for
//! one frame is cut into several, and the highest bit of the length marks all but the last of them.
//!
//! Nothing is compressed. Someone who can write rows beside a secret and watch the network would learn
//! from the lengths how alike the two are.

use baton_model::checksum;
use ring::aead::AES_256_GCM;
use serde::{Deserialize, Serialize};

use crate::WireError;
use crate::cipher::Cipher;

/// The most bytes of a message that one frame holds.
pub const MAX_FRAME: usize = 64 << 20;
pub(crate) const HEADER: usize = 4;
/// By default, a buffer that frames have grown past this shrinks again once they have been used.
pub(crate) const KEPT_SIZE: usize = 4 << 20;
/// The bit of a header which says that the message goes on in the next frame.
const CONTINUES: u32 = 1 << 31;

/// Appends the encoding of `message`. That of a tuple is its parts' encodings, one after another.
pub fn encode(message: &(impl Serialize + ?Sized), out: &mut Vec<u8>) {
    postcard::to_io(message, out).expect("a message's type must suit postcard");
}

/// Reads messages that were encoded one after another.
pub fn decode_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, WireError>> {
    std::iter::from_fn(move || {
        let taken = postcard::take_from_bytes(
            Some(std::mem::take(&mut bytes)).filter(|it| !it.is_empty())?,
        );
        let taken = taken.map_err(|error| WireError::Damaged(error.to_string()));
        Some(taken.map(|(message, rest)| {
            bytes = rest;
            message
        }))
    })
}

/// Reads one whole message. It may borrow from `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, WireError> {
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => Err(WireError::Damaged(format!("{} bytes follow it", rest.len()))),
        Err(error) => Err(WireError::Damaged(error.to_string())),
    }
}

/// Guards the frames of one direction of one connection.
pub(crate) enum Guard {
    Checksum,
    Cipher(Box<Cipher>),
}

impl Guard {
    pub fn cipher(key: &[u8; 32]) -> Self {
        Self::Cipher(Box::new(Cipher::new(key)))
    }

    /// Appends the frames of the message that `write` appends.
    pub fn append(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend([0; HEADER]);
        write(out);
        let rest = out.split_off(out.len().min(start + HEADER + MAX_FRAME));
        let mut pieces = rest.chunks(MAX_FRAME);
        self.seal(out, start, pieces.len() > 0);
        while let Some(piece) = pieces.next() {
            let start = out.len();
            out.extend([0; HEADER]);
            out.extend_from_slice(piece);
            self.seal(out, start, pieces.len() > 0);
        }
    }

    /// Fills in the header at `start`, and appends the trailer.
    fn seal(&mut self, out: &mut Vec<u8>, start: usize, continues: bool) {
        let (header, message) = out[start..].split_at_mut(HEADER);
        let length = message.len() as u32 | if continues { CONTINUES } else { 0 };
        header.copy_from_slice(&length.to_le_bytes());
        match self {
            Self::Checksum => out.extend(checksum(&out[start..]).to_le_bytes()),
            Self::Cipher(cipher) => {
                let tag = cipher.seal(header, message);
                out.extend_from_slice(tag.as_ref());
            }
        }
    }

    /// The size of the whole frame that begins with `header`.
    pub fn frame_size(&self, header: [u8; HEADER]) -> Result<usize, WireError> {
        match (u32::from_le_bytes(header) & !CONTINUES) as usize {
            length @ ..=MAX_FRAME => Ok(HEADER + length + self.trailer()),
            length => Err(WireError::Damaged(format!("it claims to have {length} bytes"))),
        }
    }

    /// Verifies a whole frame, decrypts it where it lies, and returns its message.
    pub fn open<'a>(&mut self, frame: &'a mut [u8]) -> Result<&'a [u8], WireError> {
        let end = frame.len() - self.trailer();
        let is_intact = match self {
            Self::Checksum => frame[end..] == checksum(&frame[..end]).to_le_bytes(),
            Self::Cipher(cipher) => {
                let (header, rest) = frame.split_at_mut(HEADER);
                cipher.open(header, rest)
            }
        };
        match is_intact {
            true => Ok(&frame[HEADER..end]),
            false => Err(WireError::Damaged("its checksum is wrong".into())),
        }
    }

    fn trailer(&self) -> usize {
        match self {
            Self::Checksum => size_of::<u32>(),
            Self::Cipher(_) => AES_256_GCM.tag_len(),
        }
    }
}

/// Whether the frame's message goes on in the next frame.
pub(crate) fn continues(frame: &[u8]) -> bool {
    frame.first_chunk().is_some_and(|&header| u32::from_le_bytes(header) & CONTINUES != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GUARDS: [fn() -> Guard; 2] = [|| Guard::Checksum, || Guard::cipher(&[7; 32])];

    fn frame(guard: &mut Guard) -> Vec<u8> {
        let mut frame = Vec::new();
        guard.append(&mut frame, |out| out.extend(b"pay 100"));
        frame
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        for guard in GUARDS {
            let frame = frame(&mut guard());
            assert_eq!(guard().open(&mut frame.clone()).unwrap(), b"pay 100");
            for bit in 0..frame.len() * 8 {
                let mut flipped = frame.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert!(guard().open(&mut flipped).is_err(), "bit {bit}");
            }
        }
    }

    #[test]
    fn an_encrypted_frame_is_unreadable_and_cannot_be_replayed() {
        let frame = frame(&mut GUARDS[1]());
        assert!(!frame.windows(3).any(|window| window == b"pay"));
        let mut guard = GUARDS[1]();
        assert!(guard.open(&mut frame.clone()).is_ok());
        assert!(guard.open(&mut frame.clone()).is_err());
    }

    #[test]
    fn a_frames_length_says_nothing_of_what_its_message_holds() {
        let noise: Vec<_> =
            (0..2048u32).flat_map(|n| checksum(&n.to_le_bytes()).to_le_bytes()).collect();
        let lengths = [vec![7; 8192], noise[..4096].repeat(2), noise].map(|message| {
            let mut frame = Vec::new();
            GUARDS[1]().append(&mut frame, |out| out.extend(&message));
            frame.len()
        });
        assert_eq!(lengths, [lengths[0]; 3]);
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_header() {
        let header = |length: usize| (length as u32).to_le_bytes();
        assert!(Guard::Checksum.frame_size(header(MAX_FRAME)).is_ok());
        assert!(Guard::Checksum.frame_size(header(MAX_FRAME + 1)).is_err());
    }
}
