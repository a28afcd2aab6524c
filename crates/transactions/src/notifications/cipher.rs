//! Encrypts stored notifications, from the third level on, so that no backup or archive shows them.
//!
//! Any node may have to read one, even after all have restarted, so the key comes from the cluster's secret.

use baton_host::planted;
use baton_membership::Life;
use baton_model::Level;
use baton_wire::Secret;
use bytes::Bytes;

use super::rows::take_first;
use crate::errands::cipher::ENCRYPTED;
use crate::{Error, Result};

/// How much of a transaction's notifications is encrypted as one *frame*, which ends with a piece.
pub(super) const FRAME_BYTES: usize = 16 << 10;

pub(super) struct Cipher(Secret);

impl Cipher {
    pub fn of(life: &Life) -> Self {
        Self(life.secret().for_purpose("notifications"))
    }

    pub fn is_due(level: Level) -> bool {
        level >= Level::THIRD && !planted!("notifications-in-the-clear")
    }

    /// Only a transaction's first piece tells, since the others may begin anywhere in a payload.
    pub fn has_encrypted(first_piece: &[u8]) -> bool {
        first_piece.starts_with(ENCRYPTED)
    }

    /// The `unique` number makes the frame differ from all others, even if its text doesn't.
    pub fn encrypt(&self, unique: u64, text: &[u8]) -> Vec<u8> {
        baton_host::observe!("written-at", 3);
        let (sealed, mut frame) =
            (self.0.seal(&(unique, Bytes::copy_from_slice(text))), ENCRYPTED.to_vec());
        baton_wire::encode(&Bytes::from(sealed), &mut frame);
        frame
    }

    /// `None` if the frame goes on in the next piece. One whose secret has been given up counts as trimmed.
    pub fn decrypt(&self, frame: &[u8]) -> Result<Option<Bytes>> {
        let mut rest = frame.get(ENCRYPTED.len()..).unwrap_or_default();
        let Some(sealed) = take_first::<Bytes>(&mut rest)? else { return Ok(None) };
        let opened = self.0.open::<(u64, Bytes)>(&mut sealed.to_vec());
        opened.map(|(_, text)| Some(text)).ok_or(Error::SnapshotTooOld)
    }
}
