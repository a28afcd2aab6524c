//! The client. It reconnects and resends by itself, so an outage of storage is only a delay.

mod lane;
mod link;
mod session;

use std::sync::Arc;

use baton_model::{BlockId, LifeId, View};
use baton_wire::Secret;

use crate::protocol::{Answer, Purpose, Request, ToServer};
use crate::{Contact, Error, Joiner, Roster, Swap, Verification};
use lane::Lane;
use link::Link;

pub use link::ConnectError;
pub use session::Session;

/// The part of storage that no fence stops: the view, and the requests to join.
///
/// Its connection lives on the thread that made it, and sends the server a heartbeat for the life
/// of the newest [`Session`]. It closes when the last clone is dropped.
#[derive(Clone)]
pub struct Storage {
    link: Arc<Link>,
    lane: Arc<Lane>,
}

impl Storage {
    /// Makes one attempt to connect. From then on the client accepts only this database, at this
    /// point in its history or a later one.
    pub async fn connect(address: &str, secret: &Secret) -> Result<Self, ConnectError> {
        let link = Arc::new(Link::new(address, secret));
        let connection = link.connect(Purpose::Membership).await?;
        let lane = Arc::new(Lane::over(connection, &link, Purpose::Membership));
        Ok(Self { link, lane })
    }

    pub fn block_size(&self) -> usize {
        self.link.known().block_size
    }

    /// Whether the connection is up. A silent one counts as up for two seconds.
    pub fn is_connected(&self) -> bool {
        self.lane.is_connected()
    }

    /// Why attempts to reconnect fail, until one succeeds.
    pub fn trouble(&self) -> Option<String> {
        self.link.known().trouble.clone()
    }

    /// The latest roster that the server has pushed.
    pub fn roster(&self) -> Roster {
        self.link.known().roster.clone()
    }

    /// Waits until the roster differs from `known`.
    pub async fn watch(&self, known: &Roster) -> Roster {
        baton_host::until(&self.link.roster_changed, || {
            let roster = &self.link.known().roster;
            let same = roster.view.number == known.view.number && roster.joiners == known.joiners;
            (!same).then(|| roster.clone())
        })
        .await
    }

    /// The current view, by a round trip.
    pub async fn view(&self) -> Arc<View> {
        // The server pushes a new view ahead of any later answer.
        self.contacts().await;
        self.roster().view
    }

    /// Installs `next` if its number follows the current view's, and exactly `joiners` are asking
    /// to join (rule 4).
    pub async fn swap_view(&self, next: View, joiners: &[Joiner]) -> Result<Swap, Error> {
        match self.lane.call(Request::SwapView(next, joiners.to_vec())).await? {
            Answer::Swapped(true) => Ok(Swap::Installed),
            Answer::Swapped(false) => Ok(Swap::Outdated(self.roster())),
            other => mismatched(&other),
        }
    }

    /// Keeps asking to join, across reconnections, until admitted or called with `None`.
    pub fn ask_to_join(&self, joiner: Option<Joiner>) {
        self.link.known().joiner.clone_from(&joiner);
        self.lane.tell(&ToServer::Join(joiner));
    }

    /// How well storage hears each member, by one cheap round trip.
    pub async fn contacts(&self) -> Vec<Contact> {
        match self.lane.call(Request::Contacts).await.expect("contacts are never refused") {
            Answer::Contacts(contacts) => contacts,
            other => mismatched(&other),
        }
    }

    /// Has the server read every stored block and log back from its disk, and check it.
    pub async fn verify(&self) -> Result<Verification, Error> {
        let mut all = Verification::default();
        let mut request = Some(Request::VerifyLogs);
        while let Some(current) = request {
            let (found, next) = match self.lane.call(current).await? {
                Answer::Verified(found, next) => (found, next),
                other => mismatched(&other),
            };
            all.blocks += found.blocks;
            all.problems.extend(found.problems);
            request = next.map(|from: BlockId| Request::VerifyBlocks(from));
        }
        Ok(all)
    }

    /// Opens the connections of an admitted life, on the workers.
    pub fn session(&self, life: LifeId) -> Session {
        self.link.known().life = Some(life);
        self.lane.tell(&ToServer::Heartbeat(Some(life)));
        Session::open(&self.link, life)
    }
}

#[track_caller]
fn mismatched(answer: &Answer) -> ! {
    panic!("storage gave the answer to another kind of request: {answer:?}")
}
