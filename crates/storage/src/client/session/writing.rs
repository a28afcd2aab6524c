//! Writing blocks to the root or to a team.
//!
//! A team's write needs a majority, and each awaited server unless the map has passed that over since
//! (rule 8). The pages go to one server, which relays them. If that fails, they go to each.

use std::pin::pin;
use std::time::Duration;

use baton_host::{rare, timeout};
use baton_model::Page;
use futures::future::{Either, select};

use super::Session;
use crate::Error;
use crate::client::round::{Fan, Round};
use crate::map::ServerId;
use crate::protocol::{Answer, MAX_WRITE, Relay, Request};

/// After this long, a relayed write is sent to each server instead.
const RELAY_PATIENCE: Duration = Duration::from_secs(3);

impl Session {
    /// Succeeds once storage durably holds each page's version or a later one.
    pub async fn write_blocks(&self, pages: Vec<Page>) -> Result<(), Error> {
        let write = async |fan: &Fan, part: &[Page]| {
            let _turn = self.0.write_window.acquire_many(part.len() as u32).await;
            if !Box::pin(self.write_through_one(fan, part)).await? {
                let request = Request::WriteBlocks(part.to_vec(), self.vector_clock().frontier());
                self.on_all_awaited(fan, request).await?;
            }
            Ok(())
        };
        self.0.writes.on_each(&pages, |page| page.id, MAX_WRITE, write).await.map(drop)
    }

    /// Says whether it has succeeded.
    async fn write_through_one(&self, fan: &Fan, pages: &[Page]) -> Result<bool, Error> {
        let Some(team) = fan.team() else { return Ok(false) };
        let may_relay =
            |&seat: &usize| team.awaited[seat].is_some() && fan.lanes()[seat].is_connected();
        let Some(seat) = fan.in_turn_for(pages[0].id).into_iter().find(may_relay) else {
            return Ok(false);
        };
        let (first, awaited) = (team.voters[seat].id, team.awaited.iter().flatten());
        let request = Request::Relay(Box::new(Relay {
            life: self.life(),
            pages: pages.to_vec(),
            frontier: self.vector_clock().frontier(),
            onward: team.voters.iter().map(|it| it.id).filter(|&id| id != first).collect(),
            awaited: awaited.clone().map(|it| it.server).collect(),
        }));
        let lost = timeout(RELAY_PATIENCE, self.until_silent(first));
        let confirmed = match select(pin!(fan.ask(seat, request)), pin!(lost)).await {
            Either::Left((Ok(Answer::Relayed(by)), _)) if by.len() >= team.quorum() => by,
            Either::Left((Err(error @ (Error::Fenced | Error::OldMap(_))), _)) => {
                return Err(error);
            }
            _ => {
                rare!("storage-relay-fails");
                return Ok(false);
            }
        };
        rare!("storage-write-is-relayed");
        for &missing in awaited.filter(|it| !confirmed.contains(&it.server)) {
            self.0.recovery.pass_over(missing).await?;
        }
        Ok(true)
    }

    /// Resolves when a majority has carried out `request`, and each server that is still awaited.
    pub(super) async fn on_all_awaited(&self, fan: &Fan, request: Request) -> Result<Round, Error> {
        let mut round = fan.on_majority(request).await?;
        let Some(team) = fan.team() else { return Ok(round) };
        for (seat, awaited) in team.awaited.iter().enumerate() {
            let answer = |round: &mut Round| round.answers().find(|&(by, _)| by == seat).map(drop);
            if let Some(awaited) = awaited.filter(|_| answer(&mut round).is_none()) {
                let given_up = Box::pin(async {
                    let _ =
                        timeout(fan.link().chart.lag(), self.until_silent(awaited.server)).await;
                    self.0.recovery.pass_over(awaited).await
                });
                select(pin!(round.until(answer)), given_up).await.factor_first().0?;
            }
        }
        Ok(round)
    }

    async fn until_silent(&self, server: ServerId) {
        let ask = async |request| self.reads().servers.ask(server, request).await;
        self.0.link.chart.until_silent(ask).await;
    }
}
