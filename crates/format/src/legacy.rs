//! Reads the records of releases up to 0.6, which are postcard: fields by position, and variants by
//! their place in the enum. They are read into today's messages, whose later fields stay empty.
//!
//! Postcard writes unsigned numbers of every width but a byte's alike, and adds nothing for a tuple,
//! a struct or a map. So a message's fields have the right types already, and only their old order has
//! to be listed, with [`positions!`](crate::positions).

use crate::Malformed;

pub type Result<T> = std::result::Result<T, Malformed>;

/// A message, or a field of one, that an earlier release stored by position.
pub trait Positional: Sized {
    fn read(old: &mut Reader<'_>) -> Result<Self>;
}

/// What is left of a record.
pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    pub fn take<T: Positional>(&mut self) -> Result<T> {
        T::read(self)
    }

    /// An array, whose length was not stored.
    pub fn take_many<T: Positional>(&mut self, count: usize) -> Result<Vec<T>> {
        (0..count).map(|_| self.take()).collect()
    }
}

macro_rules! scalars {
    ($($ty:ty),+) => {$(
        impl Positional for $ty {
            fn read(old: &mut Reader<'_>) -> Result<Self> {
                let (value, rest) = postcard::take_from_bytes(old.0).map_err(Malformed::new)?;
                old.0 = rest;
                Ok(value)
            }
        }
    )+};
}

scalars!((), bool, u8, u32, u64, i32, i64, f32, String);

impl<T: Positional> Positional for Option<T> {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        old.take::<bool>()?.then(|| old.take()).transpose()
    }
}

impl<T: Positional> Positional for Vec<T> {
    fn read(old: &mut Reader<'_>) -> Result<Self> {
        let count = old.take::<u32>()?;
        old.take_many(count as usize)
    }
}

/// Lists the fields that messages had, in their old order. One from [`oneof!`](crate::oneof) names its
/// module, and lists its variants in their old order, each with its fields.
#[macro_export]
macro_rules! positions {
    ($($name:ident $(in $module:ident)? { $($listed:tt)* })+) => {$(
        impl $crate::legacy::Positional for $name {
            #[allow(clippy::needless_update, reason = "the message may gain fields")]
            fn read(old: &mut $crate::legacy::Reader<'_>) -> $crate::legacy::Result<Self> {
                $crate::positions!(@read old, $($module)? { $($listed)* })
            }
        }
    )+};
    (@read $old:ident, { $($field:ident),* $(,)? }) => {
        Ok(Self { $($field: $old.take()?,)* ..Default::default() })
    };
    (@read $old:ident, $module:ident { $($variant:ident { $($field:ident),* }),+ $(,)? }) => {{
        let (stored, mut places) = ($old.take::<u32>()?, 0..);
        $(if places.next() == Some(stored) {
            let fields = $module::$variant { $($field: $old.take()?,)* ..Default::default() };
            return Ok(Self { variant: Some($module::Variant::$variant(fields)) });
        })+
        Err($crate::Malformed::new(concat!("an unknown ", stringify!($module))))
    }};
}
