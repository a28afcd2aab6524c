//! The contents of a block at one version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BlockId, Version};

/// A stored block starts with its checksum (4 bytes), format (4), ID (8) and version (8), all
/// little-endian. The rest is the page's body.
pub const BLOCK_HEADER: usize = 24;
const FORMAT: u32 = 1;
/// How the body of a lost page begins. No kind of block does.
const LOST: &[u8] = b"\xFFthe contents of this block are lost";

/// The CRC-32C that guards blocks, log appends and messages.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// One version of one block. Clones share the body, and a change copies it only while it is
/// shared, so a reader, a past image or a write in flight never holds up a writer.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    pub id: BlockId,
    pub version: Version,
    #[serde(with = "shared_bytes")]
    body: Arc<[u8]>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("block {block} is damaged: {cause}")]
pub struct DamagedBlock {
    pub block: BlockId,
    pub cause: String,
}

impl DamagedBlock {
    /// The block that this error's text names. Nodes pass on only the text.
    pub fn named_by(text: &str) -> Option<BlockId> {
        text.strip_prefix("block ")?.split_once(" is damaged: ")?.0.parse().ok().map(BlockId)
    }
}

impl Page {
    /// A block that has never been changed.
    pub fn blank(id: BlockId, block_size: usize) -> Self {
        Self::new(id, Version(0), &vec![0; block_size - BLOCK_HEADER])
    }

    /// Stands for a version whose contents no disk has any more. Storage stores it like any other
    /// page, and reads it as damaged, until a write of that version or a later one replaces it.
    pub fn lost(id: BlockId, version: Version, block_size: usize) -> Self {
        let mut page = Self { version, ..Self::blank(id, block_size) };
        page.body_mut()[..LOST.len()].copy_from_slice(LOST);
        page
    }

    pub fn is_lost(&self) -> bool {
        self.body.starts_with(LOST)
    }

    pub fn new(id: BlockId, version: Version, body: &[u8]) -> Self {
        Self { id, version, body: body.into() }
    }

    #[inline]
    pub fn body(&self) -> &[u8] {
        &self.body
    }

    pub fn body_mut(&mut self) -> &mut [u8] {
        Arc::make_mut(&mut self.body)
    }

    /// Writes the stored form into `block`, which is one block long.
    pub fn encode(&self, block: &mut [u8]) {
        block[4..8].copy_from_slice(&FORMAT.to_le_bytes());
        block[8..16].copy_from_slice(&self.id.0.to_le_bytes());
        block[16..BLOCK_HEADER].copy_from_slice(&self.version.0.to_le_bytes());
        block[BLOCK_HEADER..].copy_from_slice(&self.body);
        let sum = checksum(&block[4..]);
        block[..4].copy_from_slice(&sum.to_le_bytes());
    }

    /// Verifies and reads the stored form of whichever block `block` says it is. An error names
    /// `expected`, and the caller compares the IDs if it knows which block it read.
    pub fn decode(expected: BlockId, block: &[u8]) -> Result<Self, DamagedBlock> {
        let damaged = |cause: String| DamagedBlock { block: expected, cause };
        let Some((header, body)) = block.split_first_chunk::<BLOCK_HEADER>() else {
            return Err(damaged("it is shorter than its header".into()));
        };
        let field = |at: usize, len: usize| {
            header[at..at + len].iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
        };
        if field(0, 4) != u64::from(checksum(&block[4..])) {
            return Err(damaged("its checksum is wrong".into()));
        }
        if field(4, 4) != u64::from(FORMAT) {
            return Err(damaged(format!("its format is {}, not {FORMAT}", field(4, 4))));
        }
        Ok(Self::new(BlockId(field(8, 8)), Version(field(16, 8)), body))
    }
}

impl std::fmt::Debug for Page {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "block {} v{}", self.id, self.version)
    }
}

/// Serializes a body as one run of bytes, where serde's default would visit each byte.
mod shared_bytes {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(body: &Arc<[u8]>, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(body)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<[u8]>, D::Error> {
        <&[u8]>::deserialize(from).map(Arc::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_is_noticed() {
        let page = Page::new(BlockId(7), Version(3), &[5; 40]);
        let mut block = [0; 64];
        page.encode(&mut block);
        assert_eq!(Page::decode(page.id, &block), Ok(page.clone()));
        for bit in 0..block.len() * 8 {
            let mut flipped = block;
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(Page::decode(page.id, &flipped).is_err(), "bit {bit}");
        }
    }
}
