//! Values as bytes: the two wire formats, and the two stored formats.

pub(crate) mod binary;
pub(crate) mod bytes;
mod composite;
pub(crate) mod key;
pub(crate) mod row;
pub(crate) mod text;
