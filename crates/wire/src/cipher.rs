//! Encrypts the frames of one direction of one connection, with a key that changes as it ages.
//!
//! Both ends count the same frames, so they change keys at the same one with no message. Each key is a
//! hash of the last, which is then forgotten.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use ring::hmac;

/// A key is changed after the frame that reaches either of these. AES-GCM is good for 2^24 records of
/// 16 KiB, which is 256 times as much.
const FRAMES_PER_KEY: u64 = 1 << 16;
const BYTES_PER_KEY: usize = 1 << 30;

pub(crate) struct Cipher {
    key: LessSafeKey,
    next_key: [u8; 32],
    frames: u64,
    bytes: usize,
}

impl Cipher {
    pub fn new(seed: &[u8; 32]) -> Self {
        let seed = hmac::Key::new(hmac::HMAC_SHA256, seed);
        let [key, next] = ["frames", "next"].map(|label| hmac::sign(&seed, label.as_bytes()));
        let key = UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("the key has 256 bits");
        let next_key = next.as_ref().try_into().expect("SHA-256 has 32 bytes");
        Self { key: LessSafeKey::new(key), next_key, frames: 0, bytes: 0 }
    }

    pub fn seal(&mut self, header: &[u8], message: &mut [u8]) -> Tag {
        let nonce = self.nonce_for(message.len());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), message);
        tag.expect("a frame is within AES-GCM's limit")
    }

    /// Decrypts a message that its tag follows, and says whether it is intact.
    pub fn open(&mut self, header: &[u8], sealed: &mut [u8]) -> bool {
        let nonce = self.nonce_for(sealed.len() - AES_256_GCM.tag_len());
        self.key.open_in_place(nonce, Aad::from(header), sealed).is_ok()
    }

    /// Counts a frame. Its nonce is its number under its key.
    fn nonce_for(&mut self, length: usize) -> Nonce {
        if self.frames >= FRAMES_PER_KEY || self.bytes >= BYTES_PER_KEY {
            *self = Self::new(&self.next_key);
        }
        (self.frames, self.bytes) = (self.frames + 1, self.bytes + length);
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.frames.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many frames of this length pass before the key changes. Each must open at the other end.
    fn frames_under_first_key(length: usize) -> u64 {
        let [mut sender, mut receiver] = [(); 2].map(|()| Cipher::new(&[7; 32]));
        let (first, mut frame) = (sender.next_key, vec![0; length + AES_256_GCM.tag_len()]);
        let has_changed = |_: &u64| {
            let (message, trailer) = frame.split_at_mut(length);
            trailer.copy_from_slice(sender.seal(b"header", message).as_ref());
            assert!(receiver.open(b"header", &mut frame));
            sender.next_key != first
        };
        (0..1 << 20).find(has_changed).expect("the key changes")
    }

    #[test]
    fn both_ends_change_keys_after_many_frames_or_many_bytes() {
        assert_eq!(frames_under_first_key(1), 65_536);
        assert_eq!(frames_under_first_key(1 << 20), 1024);
    }

    #[test]
    fn a_frame_under_an_earlier_key_cannot_be_replayed_when_its_nonce_comes_round() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Cipher::new(&[7; 32]));
        let mut first = sender.seal(b"", &mut []).as_ref().to_vec();
        receiver.frames = FRAMES_PER_KEY;
        assert!(!receiver.open(b"", &mut first));
    }
}
