//! The client. It reconnects and resends by itself, so an outage of the root is only a delay.

mod abandon;
mod block_servers;
mod chart;
mod clock;
mod discovery;
mod follower;
mod hedging;
mod inspect;
mod laggards;
mod lane;
mod link;
mod milestone;
mod pedigree;
mod reading;
mod round;
mod routing;
mod session;
mod timekeeping;

use std::sync::Arc;
use std::time::Duration;

use baton_host::until;
use baton_model::{Level, Levels, LifeId, View, ViewNumber, WrongLevel};
use baton_wire::Secret;

use crate::protocol::{Answer, Purpose, Request, ToServer};
use crate::seats::quorum;
use crate::{Contact, Error, Joiner, Roster, Swap};

pub use abandon::AbandonError;
pub use chart::Destination;
pub use clock::Ticker;
pub use discovery::Fingerprint;
pub(crate) use discovery::find_database;
pub use follower::{Cut, Follower};
pub use link::ConnectError;
pub(crate) use link::{Known, Link};
pub use milestone::Milestone;
pub use pedigree::Pedigree;
pub use reading::Found;
pub(crate) use round::{Fan, Round};
pub(crate) use routing::Servers;
pub use session::{Session, WRITES_IN_FLIGHT};

/// How long one mirror may take to get a view decided before another is asked to.
const SWAP_PATIENCE: Duration = Duration::from_millis(40);

/// The part of storage that no fence stops: the view, and the requests to join.
///
/// Its connections live on the thread that made it, and send each mirror a heartbeat for the life
/// of the newest [`Session`]. They close when the last clone is dropped.
#[derive(Clone)]
pub struct Storage {
    link: Arc<Link>,
    fan: Fan,
}

impl Storage {
    /// Makes one attempt to reach `addresses`, which commas separate, and learns of the other
    /// mirrors from those that answer. From then on the client accepts only this database, at this
    /// point in its history or a later one.
    pub async fn connect(addresses: &str, secret: &Secret) -> Result<Self, ConnectError> {
        let seeds = addresses.split(',').map(str::to_owned).collect();
        let link = Arc::new(Link::new(seeds, secret));
        discovery::find_database(&link).await?;
        link.levels.require(link.known().roster.view.level, "the cluster")?;
        Ok(Self { fan: Fan::open(None, &link, Purpose::Membership), link })
    }

    /// The database's random ID. The copies of a lone server's folder share it.
    #[expect(clippy::misnamed_getters, reason = "only storage goes by the ID that a set takes")]
    pub fn database(&self) -> u64 {
        self.link.known().first_database
    }

    /// What this process supports.
    pub fn levels(&self) -> Levels {
        self.link.levels
    }

    pub fn block_size(&self) -> usize {
        self.link.known().block_size
    }

    /// Why attempts to reconnect fail, while too few succeed to make a majority.
    pub fn trouble(&self) -> Option<String> {
        let known = self.link.known();
        let troubles = known.mirrors.iter().filter_map(|mirror| mirror.trouble.clone());
        troubles.into_iter().nth(known.seats.len() - quorum(known.seats.len()))
    }

    /// The latest roster that the mirrors have pushed.
    pub fn roster(&self) -> Roster {
        self.link.known().roster.clone()
    }

    /// Waits until the roster differs from `known`.
    pub async fn watch(&self, known: &Roster) -> Roster {
        until(&self.link.roster_changed, || {
            let roster = &self.link.known().roster;
            let same = roster.view.number == known.view.number && roster.joiners == known.joiners;
            (!same).then(|| roster.clone())
        })
        .await
    }

    /// Waits until the view has a level that this program lacks. If it was not connected when the level
    /// rose, it learns that from a majority of the mirrors refusing it.
    pub async fn outdated(&self) -> WrongLevel {
        until(&self.link.roster_changed, || {
            let Known { roster, mirrors, seats, .. } = &*self.link.known();
            let mut refusals = mirrors.iter().filter_map(|mirror| mirror.outdated);
            let seen = self.link.levels.require(roster.view.level, "the cluster").err();
            seen.or_else(|| refusals.nth(quorum(seats.len()) - 1))
        })
        .await
    }

    /// The current view, by a round trip.
    pub async fn view(&self) -> Arc<View> {
        // A mirror pushes a new view ahead of any later answer.
        self.fan.on_majority(Request::SettleView).await.expect("the view is never refused");
        self.roster().view
    }

    /// Installs `next` if its number follows the current view's, and exactly `joiners` are asking
    /// to join (rule 4).
    pub async fn swap_view(&self, next: View, joiners: &[Joiner]) -> Result<Swap, Error> {
        let (next, mut joiners, roster) = (Arc::new(next), joiners.to_vec(), self.roster());
        joiners.sort();
        if joiners != roster.joiners || next.number > roster.view.number.next() {
            return Ok(Swap::Outdated(roster));
        }
        if roster.view.level != Level::UNSET && next.level > roster.view.level {
            // A follower's hold is only sure to be on a majority, so a majority must allow the level.
            // No mirror installs a view with an old number.
            let trial = Arc::new(View { number: ViewNumber(0), ..View::clone(&next) });
            self.fan.on_majority(Request::SwapView(trial, Vec::new())).await?;
        }
        // Each mirror checks the part of the list that came from it.
        let request = |seat: usize| {
            let mut heard = self.link.known().mirrors[seat].joiners.clone();
            heard.retain(|joiner| joiners.contains(joiner));
            Request::SwapView(next.clone(), heard)
        };
        match self.fan.on_any(SWAP_PATIENCE, request).await? {
            Answer::Swapped(true) => Ok(Swap::Installed),
            Answer::Swapped(false) => Ok(Swap::Outdated(self.roster())),
            other => other.mismatched(),
        }
    }

    /// Keeps asking to join, across reconnections, until admitted or called with `None`.
    pub fn ask_to_join(&self, joiner: Option<Joiner>) {
        self.link.known().joiner.clone_from(&joiner);
        self.tell(&ToServer::Join(joiner));
    }

    /// How well storage hears each member, by one cheap round trip to a majority. A member is as
    /// well heard as by the best of those.
    pub async fn contacts(&self) -> Vec<Contact> {
        let round = self.fan.on_majority(Request::Contacts).await;
        let round = round.expect("contacts are never refused");
        let lists = round.answers().map(|(_, answer)| match answer {
            Answer::Contacts(contacts) => contacts.iter().copied(),
            other => other.mismatched(),
        });
        let mut contacts: Vec<_> = lists.flatten().collect();
        contacts.sort_by_key(|contact| (contact.life, contact.closed, contact.silent_for));
        contacts.dedup_by_key(|contact| contact.life);
        contacts
    }

    /// Whether new connections carry full packets to and from a majority of the mirrors, and of each team.
    pub async fn paths_work(&self, patience: Duration) -> bool {
        self.link.paths_work(patience).await && self.paths_to_teams_work(patience).await
    }

    /// Opens the connections of a backup.
    pub fn follow(&self) -> Follower {
        Follower::open(&self.link)
    }

    /// Opens the connections of an admitted life, on the workers.
    pub fn session(&self, life: LifeId) -> Session {
        let voucher = {
            let known = &mut *self.link.known();
            known.lives.retain(|&earlier| !known.decree.view.fences(earlier));
            known.lives.push(life);
            known.life = Some(life);
            known.voucher()
        };
        self.tell(&ToServer::Vouch(voucher));
        self.tell(&ToServer::Heartbeat(Some(life)));
        Session::open(&self.link, life)
    }

    /// Storage then loses the life as it would a dead process's, so those outside the view can evict it.
    pub fn note_end_of_life(&self) {
        self.link.known().life = None;
    }

    fn tell(&self, message: &ToServer) {
        self.fan.lanes().iter().for_each(|lane| lane.tell(message));
    }
}
