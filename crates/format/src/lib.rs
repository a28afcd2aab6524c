//! Stores catalog and control records with numbered fields, as Protocol Buffers.
//!
//! Each stored type has a `prost` message, which [`message!`] or [`oneof!`] declares together with
//! its conversions. The types that the program works with can therefore change freely, and the
//! compiler reports a field or a variant that has been given no place in its message.
//!
//! The rules for changing a released message:
//!
//! 1. A number keeps its type and meaning for good, and is never used again.
//! 2. A new field takes a new number. Older records lack it, and read as if it were zero or empty, so
//!    that value must mean what those records meant.
//! 3. A program that doesn't know a field drops it when it rewrites the record. So a new field, variant
//!    or code is written only from a new [level](baton_model::Levels) on.
//!
//! [`legacy`] reads the records of releases up to 0.6 into the same messages.

mod convert;
mod declare;
pub mod legacy;

/// Why a record cannot be read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(String);

impl Malformed {
    pub fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

/// `Self` is how a `Live` is stored.
pub trait Stores<Live>: Sized {
    fn store(live: &Live) -> Self;
    fn load(self) -> Result<Live, Malformed>;
}

/// Appends `live` as the message `M`.
pub fn encode<M: prost::Message + Stores<Live>, Live>(live: &Live, out: &mut Vec<u8>) {
    M::store(live).encode(out).expect("a vector grows as needed");
}

/// Reads what [`encode`] wrote.
pub fn decode<M: prost::Message + Default + Stores<Live>, Live>(
    bytes: &[u8],
) -> Result<Live, Malformed> {
    M::decode(bytes).map_err(Malformed::new)?.load()
}
