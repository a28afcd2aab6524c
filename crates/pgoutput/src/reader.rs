//! Takes the fields of a message in turn.

use bytes::{Buf, Bytes};

use crate::{Lsn, Malformed, Time};

pub(crate) struct Reader(pub Bytes);

impl Reader {
    /// Reads all of `bytes` as one thing.
    pub fn whole<T>(
        bytes: Bytes,
        read: impl FnOnce(&mut Self) -> Result<T, Malformed>,
    ) -> Result<T, Malformed> {
        let mut reader = Self(bytes);
        let thing = read(&mut reader)?;
        reader.0.is_empty().then_some(thing).ok_or(Malformed::Long)
    }

    pub fn u8(&mut self) -> Result<u8, Malformed> {
        self.0.try_get_u8().map_err(|_| Malformed::Short)
    }

    pub fn u16(&mut self) -> Result<u16, Malformed> {
        self.0.try_get_u16().map_err(|_| Malformed::Short)
    }

    pub fn u32(&mut self) -> Result<u32, Malformed> {
        self.0.try_get_u32().map_err(|_| Malformed::Short)
    }

    pub fn lsn(&mut self) -> Result<Lsn, Malformed> {
        self.0.try_get_u64().map(Lsn).map_err(|_| Malformed::Short)
    }

    pub fn time(&mut self) -> Result<Time, Malformed> {
        self.0.try_get_i64().map(Time).map_err(|_| Malformed::Short)
    }

    pub fn bytes(&mut self, count: usize) -> Result<Bytes, Malformed> {
        (count <= self.0.len()).then(|| self.0.split_to(count)).ok_or(Malformed::Short)
    }

    pub fn name(&mut self) -> Result<String, Malformed> {
        let length = self.0.iter().position(|byte| *byte == 0).ok_or(Malformed::Short)?;
        let name = self.0.split_to(length + 1);
        String::from_utf8(name[..length].to_vec()).map_err(|_| Malformed::Name)
    }
}
