//! The on-disk framing that tells a torn write from a damaged one (rule 3).
//!
//! A disk writes each 512-byte sector whole or not at all. So every sector of a frame carries its
//! own checksum and the frame's stamp: after a torn write each sector is still sound, and some
//! belong to an older frame, whereas damage leaves a sector that fails its checksum.
//!
//! A sector is a CRC-32C (4 bytes), the stamp's run (4) and place (8), the sector's index in the
//! frame (4), the length of the whole payload (4), and 488 bytes of it. All are little-endian.

use baton_host::disk::{ALIGNMENT, AlignedBuffer};
use baton_model::checksum;

pub const SECTOR: usize = 512;
const HEADER: usize = 24;
const ROOM: usize = SECTOR - HEADER;

/// Names one attempt to write one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The server's run, which tells a second attempt from a first that a crash cut short.
    pub run: u32,
    /// The frame's position or serial number.
    pub place: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sector {
    Blank,
    Damaged,
    Sound { stamp: Stamp, index: usize, payload_len: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The frame was never written, or only in part.
    Torn,
    Damaged,
}

/// The size on disk of a frame with this much payload.
pub fn size(payload_len: usize) -> usize {
    (payload_len.div_ceil(ROOM) * SECTOR).next_multiple_of(ALIGNMENT)
}

pub fn seal(stamp: Stamp, payload: &[u8]) -> AlignedBuffer {
    assert!(!payload.is_empty(), "an empty frame would have no sector to find");
    let payload_len = u32::try_from(payload.len()).expect("a frame is under 4 GiB");
    let mut frame = AlignedBuffer::zeroed(size(payload.len()));
    for (index, (sector, part)) in frame.chunks_mut(SECTOR).zip(payload.chunks(ROOM)).enumerate() {
        sector[4..8].copy_from_slice(&stamp.run.to_le_bytes());
        sector[8..16].copy_from_slice(&stamp.place.to_le_bytes());
        sector[16..20].copy_from_slice(&(index as u32).to_le_bytes());
        sector[20..HEADER].copy_from_slice(&payload_len.to_le_bytes());
        sector[HEADER..HEADER + part.len()].copy_from_slice(part);
        let sum = checksum(&sector[4..]);
        sector[..4].copy_from_slice(&sum.to_le_bytes());
    }
    frame
}

/// Examines each whole sector of `bytes`.
pub fn sectors(bytes: &[u8]) -> impl Iterator<Item = Sector> {
    bytes.chunks_exact(SECTOR).map(|sector| {
        let word = |at: usize| u32::from_le_bytes(*sector[at..].first_chunk().expect("a word"));
        if word(0) == checksum(&sector[4..]) {
            let place = u64::from(word(8)) | u64::from(word(12)) << 32;
            let stamp = Stamp { run: word(4), place };
            Sector::Sound { stamp, index: word(16) as usize, payload_len: word(20) as usize }
        } else if sector == [0; SECTOR] {
            Sector::Blank
        } else {
            Sector::Damaged
        }
    })
}

/// The highest place that any sound sector of `bytes` names.
pub fn highest_place(bytes: &[u8]) -> Option<u64> {
    let place = |sector| match sector {
        Sector::Sound { stamp, .. } => Some(stamp.place),
        Sector::Blank | Sector::Damaged => None,
    };
    sectors(bytes).filter_map(place).max()
}

/// The stamp and payload length of the frame that `bytes` start with.
pub fn peek(bytes: &[u8]) -> Result<(Stamp, usize), Flaw> {
    match sectors(bytes).next() {
        Some(Sector::Sound { stamp, index: 0, payload_len }) => Ok((stamp, payload_len)),
        Some(Sector::Damaged) => Err(Flaw::Damaged),
        _ => Err(Flaw::Torn),
    }
}

/// Verifies the frame that `bytes` start with, and returns its payload.
pub fn unseal(bytes: &[u8]) -> Result<(Stamp, Vec<u8>), Flaw> {
    let (stamp, payload_len) = peek(bytes)?;
    let frame = bytes.get(..payload_len.div_ceil(ROOM) * SECTOR).ok_or(Flaw::Torn)?;
    for (index, sector) in sectors(frame).enumerate() {
        if sector != (Sector::Sound { stamp, index, payload_len }) {
            return Err(if sector == Sector::Damaged { Flaw::Damaged } else { Flaw::Torn });
        }
    }
    let mut payload = Vec::with_capacity(frame.len());
    frame.chunks(SECTOR).for_each(|sector| payload.extend_from_slice(&sector[HEADER..]));
    payload.truncate(payload_len);
    Ok((stamp, payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { run: 7, place: 1 << 40 };
    const PAYLOAD: [u8; 1400] = [9; 1400];

    #[test]
    fn every_flipped_bit_is_damage() {
        let mut frame = seal(STAMP, &PAYLOAD);
        assert_eq!(unseal(&frame), Ok((STAMP, PAYLOAD.to_vec())));
        for bit in 0..3 * SECTOR * 8 {
            frame[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal(&frame), Err(Flaw::Damaged), "bit {bit}");
            frame[bit / 8] ^= 1 << (bit % 8);
        }
    }

    #[test]
    fn every_mix_of_old_and_new_sectors_is_torn() {
        let new = seal(STAMP, &PAYLOAD);
        let earlier_attempt = seal(Stamp { run: 6, ..STAMP }, &PAYLOAD);
        for old in [earlier_attempt, AlignedBuffer::zeroed(new.len())] {
            for written in 0b001..0b111 {
                let source = |index: usize| if written >> index & 1 == 1 { &new } else { &old };
                let mix = (0..3).map(|index| &source(index)[index * SECTOR..][..SECTOR]);
                assert_eq!(unseal(&mix.collect::<Vec<_>>().concat()), Err(Flaw::Torn));
            }
        }
    }
}
