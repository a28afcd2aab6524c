//! Wipes the replies that receipts held in the clear below the third level, once for each database.

use std::sync::Arc;
use std::time::Duration;

use baton_model::Level;

use super::cipher::is_in_the_clear;
use crate::Result;
use crate::database::NodeState;
use crate::database::system::SEQUENCES;

/// The key in [`SEQUENCES`] that says that none is left. Those of sequences have eight bytes.
const WIPED: &[u8] = b"no clear replies";
/// A session whose node died as the level rose has this long to be resumed with its reply. Later, its
/// client is reset, as when a reply was too long to keep.
const GRACE: Duration = Duration::from_secs(10);
const LOOK_AGAIN: Duration = Duration::from_secs(1);
const TRY_AGAIN: Duration = Duration::from_secs(60);

impl NodeState {
    /// Whether a reply may be stored in the clear, since some programs could read no other.
    pub(crate) fn allows_clear_replies(&self) -> bool {
        self.life.view().level < Level::THIRD
    }

    /// Call this once no block holds such a reply. It does nothing while more can be written.
    pub(crate) async fn note_no_clear_replies(&self) -> Result<()> {
        if !self.allows_clear_replies() {
            self.forest().put(SEQUENCES, WIPED, &[]).await?;
        }
        Ok(())
    }

    async fn has_clear_replies(&self) -> Result<bool> {
        Ok(self.forest().read(SEQUENCES, WIPED).await?.get(WIPED).is_none())
    }

    pub(crate) async fn wipe_clear_replies(self: &Arc<Self>) -> Result<()> {
        self.life.wait_for_view(|view| view.level >= Level::THIRD).await?;
        while let Err(error) = self.see_clear_replies_wiped().await {
            self.carry_on(Err(error))?;
            baton_host::sleep(TRY_AGAIN).await;
        }
        Ok(())
    }

    /// The oldest member wipes the blocks. Each then empties its log, which has the replies too.
    async fn see_clear_replies_wiped(self: &Arc<Self>) -> Result<()> {
        let due = baton_host::now() + GRACE;
        while self.has_clear_replies().await? {
            baton_host::sleep_until(due.max(baton_host::now() + LOOK_AGAIN)).await;
            if self.life.view().lives().next() == Some(self.id) && self.has_clear_replies().await? {
                self.wipe_remains(&self.forget_replies(is_in_the_clear).await?).await?;
                self.note_no_clear_replies().await?;
            }
        }
        if baton_host::now() >= due {
            self.cache.checkpoint().await?;
            tracing::info!("the replies that earlier releases stored in the clear are wiped");
        }
        Ok(())
    }
}
