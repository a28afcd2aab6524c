//! Long messages are compressed before they leave a machine, since blocks fill a network long before
//! they fill a processor.
//!
//! A packed message is its original length and its compressed length (4 bytes each, little-endian),
//! an LZ4 block, and zeros up to a multiple of [`GRAIN`].

use crate::MAX_FRAME;

/// An eavesdropper learns only to this many bytes how well a message compressed.
const GRAIN: usize = 512;
const LENGTHS: usize = 8;
/// Room that has grown past this is given back.
const KEPT: usize = 2 << 20;

/// Room for one message at a time.
#[derive(Default)]
pub(crate) struct Packer(Vec<u8>);

impl Packer {
    /// The packed form of `message`, if that is shorter.
    pub fn pack(&mut self, message: &[u8]) -> Option<&[u8]> {
        if message.len() <= GRAIN {
            return None;
        }
        let room =
            self.room(LENGTHS + lz4_flex::block::get_maximum_output_size(message.len()) + GRAIN);
        let length =
            lz4_flex::block::compress_into(message, &mut room[LENGTHS..]).expect("it has room");
        let end = (LENGTHS + length).next_multiple_of(GRAIN);
        room[..4].copy_from_slice(&(message.len() as u32).to_le_bytes());
        room[4..LENGTHS].copy_from_slice(&(length as u32).to_le_bytes());
        room[LENGTHS + length..end].fill(0);
        (end < message.len()).then_some(&room[..end])
    }

    /// `None` if it is malformed.
    pub fn unpack(&mut self, packed: &[u8]) -> Option<&[u8]> {
        let (original, rest) = packed.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let [original, length] = [original, length].map(|it| u32::from_le_bytes(*it) as usize);
        let room = self.room(Some(original).filter(|&length| length <= MAX_FRAME)?);
        (lz4_flex::block::decompress_into(rest.get(..length)?, room).ok()? == original)
            .then_some(room)
    }

    fn room(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length || self.0.len() > KEPT.max(2 * length) {
            self.0 = vec![0; length];
        }
        &mut self.0[..length]
    }
}
