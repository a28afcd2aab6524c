//! A backup's access to storage: it reads blocks and logs, belongs to no life, and writes nothing.

mod blocks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use baton_host::{planted, timeout, wall_clock};
use baton_model::{LifeId, Lsn, Timestamp};
use bytes::Bytes;
use futures::future::select;

use super::link::Link;
use super::round::{Fan, Round};
use super::routing::Router;
use crate::Error;
use crate::hold::{Accounts, End, Positions, Wanted};
use crate::protocol::{Answer, ForBackup, LEASE, MAX_PAUSE, Purpose, Request};
use crate::ticks::Reading;

/// How long one mirror may take over a read before another is asked.
const LOG_PATIENCE: Duration = Duration::from_millis(100);
/// The longest that the first attempt at a cut may hold commits up. It doubles with each failure.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// A cut that took longer has no time to go by. This process or storage stood still in its midst.
const LEAST_PRECISE: Duration = Duration::from_millis(750);
/// How often a read that gets no answer asks whether an epoch has begun.
const EPOCH_POLL: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);

/// The logs at one moment: with every append that was confirmed before it, and none that was sent
/// after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub last_life: LifeId,
    pub ends: Positions,
    /// Above every timestamp that had been issued.
    pub clock: Timestamp,
    /// The moment lies in here, by this machine's clock.
    pub during: Range<SystemTime>,
}

/// Its connections live on the thread that made it.
pub struct Follower {
    /// Names this backup's hold.
    id: u64,
    /// The epoch in which it began. Once storage is in another, it fails with [`Error::NewEpoch`].
    epoch: OnceLock<LifeId>,
    logs: Fan,
    blocks: Router,
}

impl Follower {
    pub(super) fn open(link: &Arc<Link>) -> Self {
        let (logs, blocks) =
            (Fan::open(None, link, Purpose::Backup), Router::open(None, link, Purpose::Backup));
        Self { id: baton_host::random_u64(), epoch: OnceLock::new(), logs, blocks }
    }

    pub fn hold_id(&self) -> u64 {
        self.id
    }

    /// Whether another follower's hold is here. A copy of the folders from before it began lacks it.
    pub async fn finds_hold(&self, id: u64) -> Result<bool, Error> {
        let round = self.logs.on_majority(Request::Backup(ForBackup::IsHeld(id))).await?;
        Ok(round.answers().any(|(_, answer)| matches!(answer, Answer::Held(true))))
    }

    /// Has the logs held, and returns all of them that the stored blocks may lack.
    pub async fn begin(&self) -> Result<Wanted, Error> {
        Ok(self.accounts(ForBackup::Begin(self.id)).await?.unstored())
    }

    /// Has only `wanted` held from now on, and says how far each of those logs has got. A hold lapses
    /// unless this is called every few seconds.
    pub async fn hold(&self, wanted: &Wanted) -> Result<BTreeMap<LifeId, End>, Error> {
        let accounts = self.renew(wanted).await?;
        let end = |life| Ok((life, accounts.settled(life).ok_or(Error::NotHeld(life))?));
        wanted.lives(accounts.last_life()).map(end).collect()
    }

    /// Ends the hold, which would otherwise last until it lapses. If this succeeds, all that was read
    /// is of one epoch.
    pub async fn release(&self) -> Result<(), Error> {
        self.accounts(ForBackup::Release(self.id)).await.map(drop)
    }

    /// Finds a cut of the wanted logs, and waits until it is settled.
    pub async fn cut(&self, wanted: &Wanted) -> Result<Cut, Error> {
        let mut limit = FIRST_PAUSE;
        loop {
            let began = wall_clock();
            if let Some(paused) = self.pause(limit).await? {
                return self.settle(wanted, paused, began).await;
            }
            baton_host::sleep(limit).await;
            limit = MAX_PAUSE.min(2 * limit);
            self.accounts(ForBackup::Hold(self.id, wanted.clone())).await?;
        }
    }

    /// One attempt at a cut, cheap enough to repeat for ever. A lone server is not paused. Mirrors are,
    /// for the shortest limit, and only if they answer fast enough for that to succeed.
    pub async fn try_cut(&self, wanted: &Wanted) -> Result<Option<Cut>, Error> {
        let asked = baton_host::now();
        let before = self.accounts(ForBackup::Look).await?;
        let began = wall_clock();
        let at_one_moment = if before.quorum == 1 {
            let now = self.accounts(ForBackup::Look).await?;
            // A log that was retired just now may have grown since the others' ends were read.
            let is_known = |life| {
                now.longest(life) < Lsn(u64::MAX)
                    || !matches!(before.settled(life), Some(End::AtLeast(_)))
            };
            (now.quorum == 1 && wanted.lives(now.last_life()).all(is_known)).then_some(now)
        } else if asked.elapsed() < FIRST_PAUSE || planted!("archive-pauses-from-afar") {
            self.pause(FIRST_PAUSE).await?
        } else {
            None
        };
        let Some(accounts) = at_one_moment else { return Ok(None) };
        let cut = self.settle(wanted, accounts, began).await?;
        let is_precise = cut.during.end.duration_since(began).is_ok_and(|it| it < LEAST_PRECISE);
        Ok((is_precise || planted!("archive-names-a-vague-cut")).then_some(cut))
    }

    /// Waits until the logs are settled as far as they reached at one moment since `began`.
    async fn settle(
        &self,
        wanted: &Wanted,
        paused: Accounts,
        began: SystemTime,
    ) -> Result<Cut, Error> {
        let (last_life, during) = (paused.last_life(), began..wall_clock());
        loop {
            let (now, mut ends) = (self.renew(wanted).await?, Positions::new());
            for life in wanted.lives(last_life) {
                let longest = paused.longest(life);
                ends.extend(match now.settled(life).ok_or(Error::NotHeld(life))? {
                    // What a fence cut off was never confirmed, so nothing depends on it.
                    End::Final(end) => Some((life, end.min(longest))),
                    End::AtLeast(end) => (end >= longest).then_some((life, longest)),
                });
            }
            if ends.len() == wanted.lives(last_life).count() {
                let value = now.all.iter().map(|account| account.clock).max().unwrap_or_default();
                let clock = Reading { value, seat: 0 }.timestamp();
                return Ok(Cut { last_life, ends, clock, during });
            }
            baton_host::sleep(RETRY).await;
        }
    }

    /// The accounts of a majority that all confirmed nothing at one moment, if it came to that.
    ///
    /// Without the pause, one mirror could be read before an append and the next after one that
    /// depends on it.
    async fn pause(&self, limit: Duration) -> Result<Option<Accounts>, Error> {
        let token = baton_host::random_u64();
        let limit = if planted!("backup-cut-without-a-pause") { Duration::ZERO } else { limit };
        let paused = self.logs.on_majority(Request::Backup(ForBackup::Pause(token, limit))).await;
        let mut resumed = self.logs.ask_all(Request::Backup(ForBackup::Resume(token)));
        let paused = paused?;
        let lasted = resumed.until(|resumed| {
            let answer = |(seat, _)| resumed.answers().find(|&(of, _)| of == seat);
            let answers: Option<Vec<_>> = paused.answers().map(answer).collect();
            Some(answers?.iter().all(|(_, answer)| matches!(answer, Answer::Resumed(true))))
        });
        let accounts = self.accounts_in(&paused)?;
        let lasted = timeout(MAX_PAUSE, lasted).await.unwrap_or(Ok(false))?;
        let is_cut = lasted || planted!("backup-cut-without-a-pause");
        Ok(is_cut.then_some(accounts))
    }

    /// Renews the hold, and gives accounts that show how far the logs are settled. If the first two
    /// differ, one may be of a mirror that has fallen behind, so the third is given time to answer.
    async fn renew(&self, wanted: &Wanted) -> Result<Accounts, Error> {
        let request = Request::Backup(ForBackup::Hold(self.id, wanted.clone()));
        let mut round = self.logs.on_majority(request).await?;
        let first = self.accounts_in(&round)?;
        if first
            .all
            .iter()
            .any(|it| (&it.ends, &it.served) != (&first.all[0].ends, &first.all[0].served))
        {
            let has_all = |round: &mut Round| {
                let connected = self.logs.lanes().iter().filter(|it| it.is_connected()).count();
                (round.answers().count() >= connected).then_some(())
            };
            // The majority's answers stand, whatever becomes of the third.
            let _ = timeout(LOG_PATIENCE, round.until(has_all)).await;
        }
        self.accounts_in(&round)
    }

    async fn accounts(&self, request: ForBackup) -> Result<Accounts, Error> {
        self.accounts_in(&self.logs.on_majority(Request::Backup(request)).await?)
    }

    fn accounts_in(&self, round: &Round) -> Result<Accounts, Error> {
        let account = |(_, answer): (_, &Answer)| match answer {
            Answer::Account(account)
                if account.epoch == *self.epoch.get_or_init(|| account.epoch) =>
            {
                Ok((**account).clone())
            }
            Answer::Account(_) => Err(Error::NewEpoch),
            other => other.mismatched(),
        };
        let all = round.answers().map(account).collect::<Result<_, _>>()?;
        Ok(Accounts { all, quorum: round.quorum() })
    }

    /// The whole appends that begin in `range`, which is settled and at most [`MAX_LOG_READ`] long.
    ///
    /// [`MAX_LOG_READ`]: crate::MAX_LOG_READ
    pub async fn read_log(&self, life: LifeId, range: Range<Lsn>) -> Result<Vec<Bytes>, Error> {
        let request = |_| Request::Backup(ForBackup::ReadHeld(life, range.clone()));
        // An epoch may have cut the range off, and the mirrors would only say that they are behind.
        let new_epoch = pin!(async {
            loop {
                baton_host::sleep(EPOCH_POLL).await;
                self.accounts(ForBackup::Look).await?;
            }
        });
        let read = pin!(self.logs.on_any(LOG_PATIENCE, request));
        // If those that answer lack it, one that is down might not. But by now its hold has lapsed.
        let answer = timeout(2 * LEASE, select(read, new_epoch)).await;
        match answer.map_or(Err(Error::NotHeld(life)), |first| first.factor_first().0)? {
            Answer::Appends(_, appends) => Ok(appends),
            other => other.mismatched(),
        }
    }
}
