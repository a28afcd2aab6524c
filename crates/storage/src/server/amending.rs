//! Changing the map. Each change is a decree with the same view, so it restarts no recovery.
//!
//! A change of view must wait for a decree that is under way. So amendments are gathered, and all that
//! have arrived meanwhile share the next decree.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{blocking, until};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::clients::Replier;
use super::service::Service;
use crate::Error;
use crate::map::{Amendment, Map};
use crate::protocol::Answer;

/// The rest after each decree.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Amendments {
    waiting: Mutex<Vec<(Amendment, Replier)>>,
    arrived: Notify,
}

impl Amendments {
    pub fn push(&self, amendment: Amendment, replier: Replier) {
        self.waiting.lock().push((amendment, replier));
        self.arrived.notify_waiters();
    }
}

/// A map, and why each of the amendments that led to it was refused, if it was.
type Amended = (Arc<Map>, Vec<Option<String>>);

impl Service {
    pub async fn keep_amending(self: Arc<Self>) {
        let Amendments { waiting, arrived } = &self.amendments;
        loop {
            let take = || Some(std::mem::take(&mut *waiting.lock())).filter(|all| !all.is_empty());
            let (amendments, repliers): (Vec<_>, Vec<_>) =
                until(arrived, take).await.into_iter().unzip();
            let amended = self.amend(amendments.into()).await;
            for (index, replier) in repliers.into_iter().enumerate() {
                replier.reply(match &amended {
                    Ok((map, refusals)) => match refusals[index].clone() {
                        Some(refusal) => Err(Error::Invalid(refusal)),
                        None => Ok(Answer::Map(map.clone())),
                    },
                    Err(error) => Err(error.clone()),
                });
            }
            baton_host::sleep(PAUSE).await;
        }
    }

    /// Amendments that change nothing take no decree. So the map may be old, but not on a majority.
    async fn amend(self: &Arc<Self>, amendments: Arc<[Amendment]>) -> Result<Amended, Error> {
        let unspread = || Error::Invalid("this database was made without block servers".to_owned());
        loop {
            self.settle_view().await;
            let (last, amendments) = (self.decree(), amendments.clone());
            let map = last.map.clone().ok_or_else(unspread)?;
            // Planning for hundreds of servers would hold up this worker's commits.
            let (map, refusals) = blocking(move || apply(map, &amendments)).await;
            if last.map.as_ref() == Some(&map) || self.swap_map(&last, &map).await? {
                return Ok((map, refusals));
            }
        }
    }
}

fn apply(mut map: Arc<Map>, amendments: &[Amendment]) -> Amended {
    let mut refusals = Vec::new();
    for amendment in amendments {
        let next = map.amended(amendment);
        refusals.push(next.as_ref().err().cloned());
        map = next.ok().flatten().map_or(map, Arc::new);
    }
    (map, refusals)
}
