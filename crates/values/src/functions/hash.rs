//! `hashtext`, with which applications turn names into the keys of advisory locks.
//!
//! Programs on different databases must agree on those keys, so this gives PostgreSQL's numbers. They
//! are those of Bob Jenkins's `lookup3` on a little-endian machine, with another start and ending.

use crate::Type::{Int4, Int8, Text};
use crate::registry::Registry;

type State = [u32; 3];

fn mix(state: &mut State) {
    for (round, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [this, next, last] = [0, 1, 2].map(|offset| (round + offset) % 3);
        state[this] = state[this].wrapping_sub(state[last]) ^ state[last].rotate_left(bits);
        state[last] = state[last].wrapping_add(state[next]);
    }
}

fn add(state: &mut State, block: &[u8; 12]) {
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*bytes));
    }
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        state[0] = state[0].wrapping_add((seed >> 32) as u32);
        state[1] = state[1].wrapping_add(seed as u32);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        add(&mut state, block);
        mix(&mut state);
    }
    // The lowest byte of the last word stays empty.
    let mut last = [0; 12];
    rest.iter().enumerate().for_each(|(at, byte)| last[at + at / 8] = *byte);
    add(&mut state, &last);
    for (round, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (this, last) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[this] = (state[this] ^ last).wrapping_sub(last.rotate_left(bits));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

pub fn register(r: &mut Registry) {
    r.add("hashtext", &[Text], Int4, |c| Ok(hash(c.str(0).as_bytes(), 0) as i32));
    r.add("hashtextextended", &[Text, Int8], Int8, |c| {
        Ok(hash(c.str(0).as_bytes(), c.int(1).cast_unsigned()).cast_signed())
    });
}
