//! When a write gives up on a block server, and how the root is told (rule 8).

use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{planted, rare, sleep, timeout};
use parking_lot::Mutex;

use super::chart::Chart;
use super::round::Fan;
use crate::Error;
use crate::map::{Amendment, Awaited};
use crate::protocol::Request;

/// How long a write waits before it asks whether a server is there at all, and then for the answer.
const DOUBT: Duration = Duration::from_millis(20);
/// How long it waits for a server that is there, once the others have confirmed it.
const LAG: Duration = Duration::from_millis(250);
/// The same among many servers. One or another is always stalling, and each new map goes to all of them.
const DOUBT_IN_A_CROWD: Duration = Duration::from_millis(750);
const LAG_IN_A_CROWD: Duration = Duration::from_secs(2);

/// The servers that writes have given up on. One amendment at a time names all of them.
#[derive(Default)]
pub struct Laggards {
    unreported: Mutex<BTreeSet<Awaited>>,
    reporting: tokio::sync::Mutex<()>,
}

impl Chart {
    /// Resolves if a server fails to answer a question that needs no disk. `ask` must not queue behind writes.
    pub async fn until_silent<T>(&self, ask: impl AsyncFn(Request) -> T) {
        let patience = if self.is_crowded() { DOUBT_IN_A_CROWD } else { DOUBT };
        let mut rest = patience;
        loop {
            sleep(rest).await;
            if timeout(patience, ask(Request::StoredVersions(Vec::new()))).await.is_err() {
                return;
            }
            rest *= 2;
        }
    }

    /// How long a write waits for the last of its team.
    pub fn lag(&self) -> Duration {
        if self.is_crowded() { LAG_IN_A_CROWD } else { LAG }
    }
}

impl Fan {
    /// On the root's fan. Afterwards this process knows, and tells its peers, of a map that has ended the wait.
    pub async fn pass_over(&self, awaited: Awaited) -> Result<(), Error> {
        let link = self.link();
        let Laggards { unreported, reporting } = &link.chart.laggards;
        unreported.lock().insert(awaited);
        let _turn = reporting.lock().await;
        while link.chart.still_has(awaited) && !planted!("writes-pass-a-server-over-in-silence") {
            rare!("storage-passes-a-server-over");
            let mut all = std::mem::take(&mut *unreported.lock());
            all.insert(awaited);
            self.try_to_amend(Amendment::PassOver(all.into_iter().collect())).await?;
        }
        link.vector_clock.hear_of_map(link.chart.number());
        Ok(())
    }
}
