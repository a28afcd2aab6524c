//! Randomness. On the operating system it is fit for secrets, and costs a system call.

use crate::platform::with;

pub fn fill_random(bytes: &mut [u8]) {
    with(|platform| platform.fill_random(bytes));
}

pub fn random_u64() -> u64 {
    let mut bytes = [0; 8];
    fill_random(&mut bytes);
    u64::from_le_bytes(bytes)
}
