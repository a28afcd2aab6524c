//! Changing the view: this mirror as a proposer and as a voter in [`crate::agreement`].
//!
//! Any mirror proposes when a node asks it to. A voter that is left with a decree half made finishes
//! it, so that no life stays sealed. A proposer reaches its own vote by the network, like the others.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{random_u64, rare, until_true};
use baton_model::{Level, View};
use futures::future::{Either, select};
use parking_lot::{Mutex, Once};

use super::service::Service;
use crate::agreement::{Ballot, Decree, Objection, Promise};
use crate::client::Round;
use crate::map::Map;
use crate::protocol::{Answer, Request};
use crate::{Error, Joiner};

/// The longest pause after a first lost ballot. It doubles with each further one.
const BACK_OFF: Duration = Duration::from_millis(10);
/// How long a decree may stay half made before someone starts afresh. This doubles too.
const PATIENCE: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub struct Proposer {
    turn: tokio::sync::Mutex<()>,
    /// The view that the last promise was asked for.
    wish: Mutex<Option<Arc<View>>>,
    told_of_distrust: Once,
}

impl Service {
    /// Installs `next` unless the view or the joiners have changed, and says whether it is the view.
    pub async fn swap_view(
        self: &Arc<Self>,
        next: Arc<View>,
        joiners: Vec<Joiner>,
    ) -> Result<bool, Error> {
        let _turn = self.proposer.turn.lock().await;
        loop {
            let last = self.decree();
            let number = last.view.number.next();
            if last.view == next {
                return Ok(true);
            } else if next.number > number
                || !self.may_follow(&last)
                || self.awaits_block_servers(&last, &next)
            {
                return Err(Error::Behind);
            }
            self.check_followers(last.view.level, next.level)?;
            if next.number < number || joiners != self.clients.lock().joiners() {
                return Ok(false);
            }
            check_succession(&last.view, &next).map_err(|rule| Error::Invalid(rule.to_owned()))?;
            self.decide(&last, &next, &last).await;
        }
    }

    /// A new level would stop a backup or an archive that lacks it, and only storage knows of those.
    fn check_followers(&self, level: Level, next: Level) -> Result<(), Error> {
        if next <= level || level == Level::UNSET || self.holds.lock().all_support(next) {
            return Ok(());
        }
        Err(Error::OldFollower(next))
    }

    /// Proposes `map` in the decree after `last`, and says whether it is the map.
    pub async fn swap_map(
        self: &Arc<Self>,
        last: &Arc<Decree>,
        map: &Arc<Map>,
    ) -> Result<bool, Error> {
        let _turn = self.proposer.turn.lock().await;
        if !self.may_follow(last) {
            return Err(Error::Behind);
        }
        let basis = Decree { map: Some(map.clone()), ..Decree::clone(last) };
        self.decide(last, &last.view, &basis).await;
        Ok(self.decree().map == basis.map)
    }

    /// An epoch's cut comes first. A new database waits for its whole set, so that it never has just one copy.
    fn may_follow(&self, last: &Decree) -> bool {
        self.last_skipped_life() <= last.view.last_life
            && (last.view.number.0 > 0 || self.link.mirrors() >= self.link.seeds.len())
    }

    /// Only an admission waits for block servers. They alone can tell whether the root was rolled back.
    fn awaits_block_servers(&self, last: &Decree, next: &View) -> bool {
        let Some(map) = &last.map else { return false };
        let is_untrusted =
            next.last_life > last.view.last_life && !self.check_ins.is_trusted_in(map);
        if is_untrusted {
            self.proposer.told_of_distrust.call_once(|| {
                tracing::info!(
                    "no node is admitted until half of the block servers have checked in"
                );
            });
        }
        is_untrusted || !map.is_dealt()
    }

    /// Waits until any decree that this mirror has accepted is settled one way or the other.
    pub async fn settle_view(&self) {
        let acceptor = self.fence.read().clone();
        let number = acceptor.decree.number + u64::from(acceptor.accepted.is_some());
        until_true(&self.changed, || self.decree().number >= number).await;
    }

    pub async fn finish_abandoned_decrees(self: Arc<Self>) {
        // One that a restart interrupted is not waited for.
        let mut patience = if self.fence.read().is_open() { Duration::ZERO } else { PATIENCE };
        loop {
            let is_due = || {
                let is_open = self.fence.read().is_open();
                is_open
                    || self.awaits_cut()
                    || self.view_after_acceptance().is_some()
                    || self.awaits_rise() && self.may_follow(&self.decree())
            };
            until_true(&self.changed, || self.mirroring.votes() && is_due()).await;
            let last = self.decree();
            if baton_host::timeout(patience, self.outdated(&last)).await.is_err() {
                let _turn = self.proposer.turn.lock().await;
                rare!("storage-finishes-an-abandoned-decree");
                self.finish_decree(&last).await;
            }
            patience = PATIENCE;
        }
    }

    async fn finish_decree(self: &Arc<Self>, last: &Arc<Decree>) {
        if self.last_skipped_life() > last.view.last_life {
            let (cut, outdated) = (pin!(self.cut_for_epoch(last)), pin!(self.outdated(last)));
            if let Either::Left((Some((view, ended)), _)) = select(cut, outdated).await {
                self.decide(last, &view, &Decree { ended, ..Decree::clone(last) }).await;
            }
            return;
        }
        if self.link.levels.are_past(last.view.level) {
            return self.decide(last, &self.risen(&last.view), last).await;
        }
        let wish = self.view_after_acceptance().or_else(|| self.proposer.wish.lock().clone());
        let wish = wish.filter(|wish| {
            wish.number == last.view.number.next() && check_succession(&last.view, wish).is_ok()
        });
        self.decide(last, wish.as_ref().unwrap_or(&last.view), last).await;
    }

    async fn outdated(&self, last: &Decree) {
        until_true(&self.changed, || self.decree().number > last.number).await;
    }

    /// Proposes `next` until some decree follows `last`. The `basis` gives the map and the extents of
    /// ended logs, and the voters say where any others end.
    async fn decide(self: &Arc<Self>, last: &Arc<Decree>, next: &Arc<View>, basis: &Decree) {
        let attempts = async {
            let mut highest = 0;
            for failures in 0.. {
                highest = highest.max(self.fence.read().promised.round) + 1;
                let ballot = Ballot { round: highest, nonce: random_u64() };
                let factor = 1 << MAX_DOUBLINGS.min(failures);
                match self.attempt(last, basis, next, ballot, PATIENCE * factor).await {
                    Some(Objection::HasDecree(decree)) => self.vote(|votes| votes.learn(&decree)),
                    Some(Objection::Promised(rival)) => highest = highest.max(rival.round),
                    None => {}
                }
                let share = (random_u64() % 1000) as u32;
                baton_host::sleep(BACK_OFF * factor * share / 1000).await;
            }
        };
        select(pin!(self.outdated(last)), pin!(attempts)).await;
    }

    /// One ballot. The second phase has a time limit, as the only copy of a log's end may be gone.
    async fn attempt(
        self: &Arc<Self>,
        last: &Arc<Decree>,
        basis: &Decree,
        next: &Arc<View>,
        ballot: Ballot,
        limit: Duration,
    ) -> Option<Objection> {
        let ask_all = |request| self.agreement.ask_all(self.link.witnessed(request));
        let mut round = ask_all(Request::Prepare(ballot, last.clone(), next.clone()));
        if let Some(objection) = poll(&mut round).await {
            rare!("storage-ballot-lost");
            return Some(objection);
        }
        let promises = round.answers().map(|(_, answer)| match answer {
            Answer::Promised(promise) => promise,
            other => other.mismatched(),
        });
        let proposal = basis.follower(next, &promises.collect::<Vec<_>>());
        let mut round = ask_all(Request::Accept(ballot, proposal.clone()));
        let objection = baton_host::timeout(limit, poll(&mut round)).await.ok()?;
        if objection.is_none() {
            self.vote(|votes| votes.learn(&proposal));
            ask_all(Request::Learn(proposal));
        }
        objection
    }

    pub async fn promise(
        self: &Arc<Self>,
        ballot: Ballot,
        last: &Arc<Decree>,
        next: Arc<View>,
    ) -> Answer {
        let lives = last.evicted_by(&next);
        let accepted = self.vote(|votes| {
            votes.promise(last, ballot, &lives)?;
            *self.proposer.wish.lock() = Some(next);
            Ok(votes.accepted.clone())
        });
        let accepted = match accepted {
            Ok(accepted) => accepted,
            Err(objection) => return Answer::Objected(objection),
        };
        self.blocks.fenced_writes_ended().await;
        // A server on its own is also the proposer, so nobody outlives it who relies on the promise.
        if self.link.mirrors() > 1 {
            self.save().await;
        }
        let mut logs = self.logs.extents();
        logs.retain(|life, _| lives.contains(life));
        Answer::Promised(Promise { accepted, logs })
    }

    pub async fn accept(
        self: &Arc<Self>,
        ballot: Ballot,
        proposal: &Arc<Decree>,
    ) -> Result<Answer, Error> {
        let acceptor = self.fence.read().clone();
        if proposal.number > acceptor.decree.number + 1 {
            return Err(Error::Behind);
        }
        for (life, end) in acceptor.must_hold(proposal) {
            if !self.logs.holds(life, end) {
                rare!("storage-accept-waits-for-a-log");
                self.mirroring.logs.hurry();
                let copied = baton_host::timeout(PATIENCE, self.logs.until_held(life, end));
                copied.await.map_err(|_| Error::Behind)?;
            }
        }
        if let Err(objection) = self.vote(|votes| votes.accept(ballot, proposal)) {
            return Ok(Answer::Objected(objection));
        }
        self.save().await;
        Ok(Answer::Done)
    }
}

/// Waits for a majority's votes, or for one objection.
async fn poll(round: &mut Round) -> Option<Objection> {
    let outcome = round.until(|round| {
        let objection = round.answers().find_map(|(_, answer)| match answer {
            Answer::Objected(objection) => Some(objection.clone()),
            _ => None,
        });
        (objection.is_some() || round.answers().count() >= round.quorum()).then_some(objection)
    });
    outcome.await.expect("a vote is never refused")
}

/// Refuses a view that would bring back a fenced life, a deleted log or an earlier level.
fn check_succession(current: &View, next: &View) -> Result<(), &'static str> {
    let is_new = |life| current.last_life < life && life <= next.last_life;
    if next.last_life < current.last_life {
        return Err("a view may not forget lives");
    }
    if next.level < current.level {
        return Err("a view may not lower the level");
    }
    if !next.members.iter().all(|member| member.levels.supports(next.level)) {
        return Err("a view may have only members that support its level");
    }
    if !next.lives().all(|life| current.has(life) || is_new(life)) {
        return Err("a view may admit only new lives");
    }
    let has_log = |life| current.has(life) || current.unretired.contains(&life);
    if !next.unretired.iter().all(|&life| has_log(life) && !next.has(life)) {
        return Err("a view may list as unretired only the logs of fenced lives that still exist");
    }
    Ok(())
}
