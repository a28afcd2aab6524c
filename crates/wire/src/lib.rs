//! Connections between Baton's own processes.
//!
//! Both ends prove the cluster's [`Secret`] in a versioned handshake of fixed size. After it,
//! postcard messages travel in frames, which are checksummed on loopback and encrypted elsewhere.
//! A connection has a [`Sender`] that any worker may use without waiting, and one [`Receiver`].

mod cipher;
mod error;
mod frame;
mod handshake;
mod lobby;
mod noise;
mod pace;
mod receiver;
mod secret;
mod sender;

pub use error::WireError;
pub use frame::{MAX_FRAME, decode, decode_each, encode};
pub use handshake::{HANDSHAKE_TIME, Path, Protocol, accept, connect, test_path};
pub use lobby::{Lobby, Stranger};
pub use pace::Pace;
pub use receiver::Receiver;
pub use secret::Secret;
pub use sender::{Layer, Sender};
