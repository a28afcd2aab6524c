//! The format of a backup's objects: frames, each compressed and checked by itself.
//!
//! A frame is the length of its payload (4 bytes), a CRC-32C (4) and the payload, which is zstd. The
//! checksum also covers the object's name and the frame's offset, so a frame in the wrong place, or
//! from another backup, fails it too.

use baton_model::checksum;

use crate::{Error, Result};

const HEADER: usize = 8;
const ZSTD_LEVEL: i32 = 1;
/// Far above what any frame holds, so that damage cannot make a reader allocate much.
const MAX_CONTENTS: usize = 1 << 20;

fn seal(name: &str, offset: u64, payload: &[u8]) -> u32 {
    checksum(&[name.as_bytes(), &offset.to_le_bytes(), &checksum(payload).to_le_bytes()].concat())
}

/// Builds one object.
pub struct Writer<'a> {
    name: &'a str,
    frame_bytes: usize,
    contents: Vec<u8>,
    object: Vec<u8>,
    compressor: zstd::bulk::Compressor<'static>,
}

impl<'a> Writer<'a> {
    pub fn new(name: &'a str, frame_bytes: usize) -> Self {
        let compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        Self { name, frame_bytes, contents: Vec::new(), object: Vec::new(), compressor }
    }

    /// Adds an item, which stays within one frame.
    pub fn add(&mut self, item: &[u8]) {
        self.contents.extend_from_slice(item);
        if self.contents.len() >= self.frame_bytes {
            self.end_frame();
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        if !self.contents.is_empty() {
            self.end_frame();
        }
        self.object
    }

    /// Ends the object with an empty frame, so that a reader needs no length to know that it is whole.
    pub fn finish_with_mark(mut self) -> Vec<u8> {
        if !self.contents.is_empty() {
            self.end_frame();
        }
        self.end_frame();
        self.object
    }

    fn end_frame(&mut self) {
        assert!(self.contents.len() <= MAX_CONTENTS, "a frame of {} bytes", self.contents.len());
        let payload = self.compressor.compress(&self.contents).expect("zstd takes any bytes");
        let sum = seal(self.name, self.object.len() as u64, &payload);
        self.object.extend_from_slice(&(payload.len() as u32).to_le_bytes());
        self.object.extend_from_slice(&sum.to_le_bytes());
        self.object.extend_from_slice(&payload);
        self.contents.clear();
    }
}

/// Takes one object apart, as its bytes arrive.
pub struct Reader {
    name: String,
    length: u64,
    /// Where in the object the next frame starts.
    offset: u64,
    arrived: bytes::BytesMut,
}

impl Reader {
    pub fn new(name: String, length: u64) -> Self {
        Self { name, length, offset: 0, arrived: bytes::BytesMut::new() }
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        self.arrived.extend_from_slice(bytes);
    }

    pub fn is_finished(&self) -> bool {
        self.offset == self.length
    }

    /// The contents of the next frame, unless more must be fed first or the object is finished.
    pub fn next(&mut self) -> Result<Option<Vec<u8>>> {
        let Self { name, length, offset, arrived } = self;
        let damaged = || Error::damaged(format!("{name} fails its checksum at byte {offset}"));
        let field = |at: usize| Some(u32::from_le_bytes(*arrived.get(at..)?.first_chunk()?));
        let end = HEADER + field(0).unwrap_or(0) as usize;
        let Some(payload) = arrived.get(HEADER..end) else {
            let is_past_the_end = *offset < *length && *offset + end as u64 > *length;
            return if is_past_the_end { Err(damaged()) } else { Ok(None) };
        };
        if field(4) != Some(seal(name, *offset, payload)) {
            return Err(damaged());
        }
        let size = zstd::zstd_safe::get_frame_content_size(payload).ok().flatten();
        let size = size.filter(|&size| size <= MAX_CONTENTS as u64).ok_or_else(damaged)?;
        let contents = zstd::bulk::decompress(payload, size as usize).map_err(|_| damaged())?;
        bytes::Buf::advance(arrived, end);
        *offset += end as u64;
        Ok(Some(contents))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str, object: &[u8]) -> Result<Vec<u8>> {
        let (mut reader, mut all) = (Reader::new(name.into(), object.len() as u64), Vec::new());
        for piece in object.chunks(7) {
            reader.feed(piece);
            while let Some(contents) = reader.next()? {
                all.extend(contents);
            }
        }
        assert!(reader.is_finished());
        Ok(all)
    }

    #[test]
    fn every_flipped_bit_and_every_misplaced_frame_is_noticed() {
        let mut writer = Writer::new("a", 6);
        [b"one", b"two", b"six", b"ten"].into_iter().for_each(|item| writer.add(item));
        let object = writer.finish();
        assert_eq!(read("a", &object).unwrap(), b"onetwosixten");

        assert!(read("b", &object).is_err());
        let (first, second) = object.split_at(object.len() / 2);
        assert!(read("a", &[second, first].concat()).is_err());
        for bit in 0..object.len() * 8 {
            let mut flipped = object.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(read("a", &flipped).is_err(), "bit {bit}");
        }
    }
}
