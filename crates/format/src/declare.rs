//! Declares messages together with their conversions.

/// Declares `prost` messages, each for the type that it stores. Fields pair up by name. A tuple, or a
/// struct that is to be flattened, gives its pattern in brackets.
///
/// ```
/// struct Account {
///     id: u64,
///     limits: Vec<(String, i64)>,
/// }
///
/// baton_format::message! {
///     StoredAccount for Account {
///         #[prost(uint64, tag = 1)] id: u64,
///         #[prost(message, repeated, tag = 2)] limits: Vec<StoredLimit>,
///     }
///     StoredLimit for (String, i64) [(currency, most)] {
///         #[prost(string, tag = 1)] currency: String,
///         #[prost(sint64, tag = 2)] most: i64,
///     }
/// }
///
/// let mut bytes = Vec::new();
/// let account = Account { id: 7, limits: vec![("EUR".into(), -5)] };
/// baton_format::encode::<StoredAccount, _>(&account, &mut bytes);
/// let read: Account = baton_format::decode::<StoredAccount, _>(&bytes).unwrap();
/// assert_eq!((read.id, read.limits), (account.id, account.limits));
/// ```
#[macro_export]
macro_rules! message {
    ($($(#[$doc:meta])* $name:ident for $live:ty $([$($shape:tt)+])? { $($fields:tt)* })+) => {$(
        $crate::message!(@declare $(#[$doc])* $name { $($fields)* });
        $crate::message!(@convert $name, $live, [$($($shape)+)?] { $($fields)* });
    )+};
    (@declare $(#[$doc:meta])* $name:ident { $($(#[$attribute:meta])+ $field:ident: $ty:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, ::prost::Message)]
        pub struct $name {
            $($(#[$attribute])+ pub $field: $ty,)*
        }
    };
    (@convert $name:ident, $live:ty, [] { $($(#[$attribute:meta])+ $field:ident: $ty:ty,)* }) => {
        const _: () = {
            type Live = $live;
            $crate::message!(@convert $name, $live, [Live { $($field),* }] {
                $($(#[$attribute])+ $field: $ty,)*
            });
        };
    };
    (@convert $name:ident, $live:ty, [$($shape:tt)+] {
        $($(#[$attribute:meta])+ $field:ident: $ty:ty,)*
    }) => {
        impl $crate::Stores<$live> for $name {
            fn store(live: &$live) -> Self {
                let $($shape)+ = live;
                Self { $($field: $crate::Stores::store($field),)* }
            }

            fn load(self) -> ::core::result::Result<$live, $crate::Malformed> {
                $(let $field = $crate::Stores::load(self.$field)?;)*
                Ok($($shape)+)
            }
        }
    };
}

/// Declares the message that stores an enum. Each variant gets a number, and a message of its own in
/// the named module, so that it can gain fields too.
#[macro_export]
macro_rules! oneof {
    ($($name:ident in $module:ident for $live:ty {$(
        $tag:tt => $variant:ident [$($shape:tt)+] { $($(#[$attribute:meta])+ $field:ident: $ty:ty,)* }
    )+})+) => {$(
        pub mod $module {
            #[allow(unused_imports, reason = "only some variants hold other messages")]
            use super::*;

            $($crate::message!(@declare $variant { $($(#[$attribute])+ $field: $ty,)* });)+

            #[derive(Clone, ::prost::Oneof)]
            pub enum Variant {
                $(#[prost(message, tag = $tag)] $variant($variant),)+
            }

            #[derive(Clone, ::prost::Message)]
            pub struct $name {
                #[prost(oneof(Variant), tags($($tag),+))]
                pub variant: Option<Variant>,
            }
        }
        pub use $module::$name;

        impl $crate::Stores<$live> for $name {
            fn store(live: &$live) -> Self {
                let variant = match live {$(
                    $($shape)+ => $module::Variant::$variant($module::$variant {
                        $($field: $crate::Stores::store($field),)*
                    }),
                )+};
                Self { variant: Some(variant) }
            }

            fn load(self) -> ::core::result::Result<$live, $crate::Malformed> {
                match self.variant {
                    $(Some($module::Variant::$variant($module::$variant { $($field),* })) => {
                        $(let $field = $crate::Stores::load($field)?;)*
                        Ok($($shape)+)
                    })+
                    None => Err($crate::Malformed::new(concat!("an unknown ", stringify!($live)))),
                }
            }
        }
    )+};
}

/// Gives each variant of an enum without fields the code that stores it, as a `uint32`.
#[macro_export]
macro_rules! codes {
    ($($live:ident { $($variant:ident = $code:literal),+ $(,)? })+) => {$(
        impl $crate::Stores<$live> for u32 {
            fn store(live: &$live) -> Self {
                match live {
                    $($live::$variant => $code,)+
                }
            }

            fn load(self) -> ::core::result::Result<$live, $crate::Malformed> {
                match self {
                    $($code => Ok($live::$variant),)+
                    _ => Err($crate::Malformed::new(concat!("an unknown ", stringify!($live)))),
                }
            }
        }
    )+};
}

#[cfg(test)]
mod tests {
    use crate::{Malformed, decode, encode};

    #[derive(Debug, PartialEq)]
    enum Shape {
        Point,
        Circle(u32),
    }

    message! {
        Old for (u32,) [(id,)] {
            #[prost(uint32, tag = 1)] id: u32,
        }
        New for (u32, Option<Shape>) [(id, shape)] {
            #[prost(uint32, tag = 1)] id: u32,
            #[prost(message, optional, tag = 2)] shape: Option<StoredShape>,
        }
    }

    oneof! {
        StoredShape in shape for Shape {
            1 => Point [Shape::Point] {}
            2 => Circle [Shape::Circle(radius)] { #[prost(uint32, tag = 1)] radius: u32, }
        }
    }

    #[test]
    fn a_record_from_before_a_field_reads_without_it() {
        let mut bytes = Vec::new();
        encode::<Old, _>(&(7,), &mut bytes);
        assert_eq!(decode::<New, _>(&bytes), Ok((7, None)));
    }

    #[test]
    fn a_variant_that_holds_only_zeros_is_still_told_from_the_others() {
        for shape in [Shape::Point, Shape::Circle(0)] {
            let (record, mut bytes) = ((0, Some(shape)), Vec::new());
            encode::<New, _>(&record, &mut bytes);
            assert_eq!(decode::<New, _>(&bytes), Ok(record));
        }
    }

    #[test]
    fn an_unknown_variant_is_refused() {
        let third_variant = [3 << 3 | 2, 0];
        let read = decode::<StoredShape, Shape>(&third_variant);
        assert_eq!(read, Err(Malformed::new("an unknown Shape")));
    }
}
