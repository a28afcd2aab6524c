//! What a process outside any life asks about the block servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Storage;
use super::chart::KnownTeam;
use super::round::Fan;
use crate::map::{Amendment, Map, ServerId};
use crate::protocol::{Answer, Request};
use crate::status::LastCheckIn;
use crate::{Condition, Error, Spread};

/// A server that has not checked in for this long is away.
const SILENCE: Duration = Duration::from_secs(2);
/// How long one mirror may take to get an amendment decided, before another is asked to.
const AMEND_PATIENCE: Duration = Duration::from_millis(200);
const POLL: Duration = Duration::from_millis(100);
const FIRST_PACKET: Duration = Duration::from_secs(5);

/// The last check-in of each server, at a majority of the root.
#[derive(Default)]
pub struct Heard(BTreeMap<ServerId, LastCheckIn>);

impl Heard {
    pub async fn ask(root: &Fan) -> Result<Self, Error> {
        let round = root.on_majority(Request::LastCheckIns).await?;
        let lists = round.answers().map(|(_, answer)| match answer {
            Answer::LastCheckIns(all) => all.iter().copied(),
            other => other.mismatched(),
        });
        let mut all = Vec::from_iter(lists.flatten());
        all.sort_by_key(|last| std::cmp::Reverse(last.age));
        Ok(Self(all.into_iter().map(|last| (last.server, last)).collect()))
    }

    fn has(&self, server: ServerId) -> bool {
        self.condition(server).is_some()
    }

    fn condition(&self, server: ServerId) -> Option<Condition> {
        self.0.get(&server).filter(|last| last.age < SILENCE).map(|last| last.condition)
    }

    pub fn has_majority_of(&self, team: &KnownTeam) -> bool {
        team.has_majority(|voter| self.has(voter.id))
    }
}

impl Fan {
    /// Has the root apply an amendment, and learns of the resulting map. An error is for the operator.
    pub async fn amend(&self, amendment: Amendment) -> Result<(), String> {
        self.try_to_amend(amendment).await.map_err(refusal)
    }

    pub(super) async fn try_to_amend(&self, amendment: Amendment) -> Result<(), Error> {
        let request = |_| Request::AmendMap(Box::new(amendment.clone()));
        self.learn_map(&self.on_any(AMEND_PATIENCE, request).await?);
        Ok(())
    }

    /// Learns of a map that is at least as new as any that was decided before this call.
    pub async fn settle_map(&self) -> Result<(), String> {
        let no_change = Request::AmendMap(Box::new(Amendment::Seat(Vec::new())));
        let round = self.on_majority(no_change).await.map_err(refusal)?;
        round.answers().for_each(|(_, answer)| self.learn_map(answer));
        Ok(())
    }

    fn learn_map(&self, answer: &Answer) {
        let Answer::Map(map) = answer else { answer.mismatched() };
        self.link().chart.learn(map);
    }
}

fn refusal(error: Error) -> String {
    match error {
        Error::Invalid(why) => why,
        other => other.to_string(),
    }
}

impl Storage {
    /// The latest map that the root has pushed, if the database is spread.
    pub fn map(&self) -> Option<Arc<Map>> {
        self.link.chart.layout().map(|layout| layout.map.clone())
    }

    /// The block servers as the root hears them. All count as unreachable if the root doesn't answer.
    pub async fn spread(&self) -> Option<Spread> {
        self.map()?;
        let heard = self.heard(super::inspect::PATIENCE).await;
        let spread = Spread::new(&*self.map()?, |server| heard.as_ref()?.condition(server));
        Some(Spread { is_known: heard.is_some(), ..spread })
    }

    /// Like [`Self::spread`], but counts only the check-ins from now on, and waits for them.
    pub async fn spread_afresh(&self) -> Option<Spread> {
        let began = baton_host::now();
        loop {
            self.map()?;
            baton_host::sleep(POLL).await;
            let waited = began.elapsed();
            let mut heard = self.heard(super::inspect::PATIENCE).await.unwrap_or_default();
            heard.0.retain(|_, last| last.age < waited);
            let spread = Spread::new(&*self.map()?, |server| heard.condition(server));
            if waited >= SILENCE || spread.servers.iter().all(|it| it.condition.is_some()) {
                return Some(spread);
            }
        }
    }

    /// Has the server's seats moved to the others, and does not wait for that. An error is for the operator.
    pub async fn drain(&self, server: ServerId) -> Result<(), String> {
        self.fan.amend(Amendment::Drain(server)).await
    }

    async fn heard(&self, patience: Duration) -> Option<Heard> {
        baton_host::timeout(patience, Heard::ask(&self.fan)).await.ok()?.ok()
    }

    /// Whether new connections carry full packets to and from a majority of each team that the root hears.
    pub(super) async fn paths_to_teams_work(&self, patience: Duration) -> bool {
        let Some(layout) = self.link.chart.layout() else { return true };
        let Some(heard) = self.heard(patience).await else {
            return false;
        };
        let mut teams = Vec::from_iter(layout.teams.iter().filter(|it| heard.has_majority_of(it)));
        let servers = layout.servers.iter().filter(|server| heard.has(server.id));
        let tests =
            servers.map(async |it| (it.id, self.link.path_works(&it.address, patience).await));
        let (mut tests, mut reached) = (FuturesUnordered::from_iter(tests), BTreeSet::new());
        while !teams.is_empty()
            && let Some((server, works)) = tests.next().await
        {
            reached.extend(works.then_some(server));
            teams.retain(|team| !team.has_majority(|voter| reached.contains(&voter.id)));
        }
        teams.is_empty()
    }

    /// In a large network the first packet to a machine can take seconds. So a node dials the block servers
    /// before it joins, while nobody waits for it.
    pub async fn dial_block_servers(&self) {
        self.paths_to_teams_work(FIRST_PACKET).await;
    }
}
