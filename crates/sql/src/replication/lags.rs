//! How far each slot is behind, for the metrics and the page.

use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_transactions::feed::{Stage, Unsealed};
use baton_values::SqlError;
use serde::Serialize;

use super::keep_size;
use crate::Engine;

/// A node that is cut off still answers for its other figures.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize)]
pub struct SlotLag {
    pub name: String,
    pub is_lost: bool,
    /// With the changes that are not in the stream yet.
    pub bytes: u64,
    /// It is lost beyond this, unless there is no bound.
    pub most_bytes: Option<u64>,
}

impl Engine {
    /// The changes that have committed on this node, and are not in the stream yet.
    pub fn unsealed(&self) -> Unsealed {
        self.service().map(|it| it.database.unsealed_notes()).unwrap_or_default()
    }

    /// Empty if this node can't tell.
    pub async fn slot_lags(&self) -> Vec<SlotLag> {
        let Some(service) = self.service().filter(|it| it.database.known_end_of_feed() > 0) else {
            return Vec::new();
        };
        let read = async {
            let access = service.begin();
            let Some(feed) = access.transaction().feed().await.or_sql()? else {
                return Ok(Vec::new());
            };
            access.refresh().await?;
            let (directory, slots) = (access.directory(), feed.slots().await.or_sql()?);
            let unsealed = feed.unsealed_bytes().await.or_sql()?;
            let lags =
                slots.into_iter().filter(|it| it.stage != Stage::Reserved).map(|slot| SlotLag {
                    is_lost: slot.stage != Stage::Ready,
                    bytes: slot.lag(feed.end()) + unsealed,
                    most_bytes: keep_size(&directory, slot.database)
                        .filter(|most| *most < u64::MAX),
                    name: slot.name,
                });
            Ok::<_, SqlError>(Vec::from_iter(lags))
        };
        baton_host::timeout(PATIENCE, read).await.ok().and_then(Result::ok).unwrap_or_default()
    }
}
