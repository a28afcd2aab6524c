//! Why a connection could not be made, or has ended.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection was closed")]
    Closed,
    #[error("the other side did not answer in time")]
    Timeout,
    #[error("the other side has another secret: set the same BATON_SECRET on both")]
    WrongSecret,
    #[error("the other side is not a Baton {expected} port: check the address")]
    WrongProtocol { expected: &'static str },
    #[error(
        "the other side speaks version {theirs} of the {protocol} protocol and this program \
         version {ours}: run the same release of Baton on both"
    )]
    WrongVersion { protocol: &'static str, ours: u32, theirs: u32 },
    #[error(transparent)]
    WrongLevel(#[from] baton_model::WrongLevel),
    #[error("a message was damaged: {0}")]
    Damaged(String),
}

impl WireError {
    /// Whether trying again is pointless until an operator has acted.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::WrongSecret
                | Self::WrongProtocol { .. }
                | Self::WrongVersion { .. }
                | Self::WrongLevel(_)
        )
    }
}
