//! Transaction IDs.

use baton_model::LifeId;
use serde::{Deserialize, Serialize};

/// Names a transaction that writes or locks: its life in the top 24 bits, then a serial number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Xid(pub u64);

impl Xid {
    const SERIAL_BITS: u32 = 40;

    pub fn new(life: LifeId, serial: u64) -> Self {
        assert!(serial < 1 << Self::SERIAL_BITS, "life {life} has used up its IDs");
        Self(u64::from(life.0) << Self::SERIAL_BITS | serial)
    }

    /// `None` if a part is out of range.
    pub fn from_parts(life: u64, serial: u64) -> Option<Self> {
        let first = life.checked_mul(1 << Self::SERIAL_BITS)?;
        (serial < 1 << Self::SERIAL_BITS).then_some(Self(first | serial))
    }

    pub fn life(self) -> LifeId {
        LifeId((self.0 >> Self::SERIAL_BITS) as u32)
    }

    pub fn serial(self) -> u64 {
        self.0 & ((1 << Self::SERIAL_BITS) - 1)
    }
}

impl std::fmt::Display for Xid {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
