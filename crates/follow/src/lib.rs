//! `baton follow`: copies a live database of PostgreSQL or Baton, and keeps the copy up to date until the cut-over.
//!
//! A move goes through the phases of its [progress row](progress): the [schema] is tried and made, the rows are
//! [copied](copy), the indexes are built, the stream is [applied](apply), and the move is [finished](finish). All that
//! must last is on the target, so a follower may die at any moment, and every run starts by reading that row.
//!
//! It speaks only PostgreSQL's protocol, to both sides, and knows nothing of Baton's engine.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it is a client of real servers"
)]

mod apply;
mod back;
mod catalog;
mod client;
mod compare;
mod copy;
mod failure;
mod finish;
mod pairs;
mod progress;
mod promotion;
mod record;
mod rights;
mod schema;
mod sequences;
mod source;
mod sql;
mod table;
mod trust;
mod turn;
mod watch;

use std::cell::Cell;
use std::fmt::Display;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

use self::apply::{Standing, apply};
pub use self::client::{Address, Tls};
use self::client::{Connection, Purpose, Server, Side};
use self::compare::Moment;
use self::failure::stop;
pub use self::failure::{Failure, Result};
use self::progress::{Phase, Progress};
use self::source::Snapshot;
use self::sql::list;
use self::turn::Turns;

/// How long a server may be out of reach before it has ever answered, and for a goal that someone waits for.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const VISITORS_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// Only lists what stands in the way.
    Check,
    Follow,
    Compare,
    Finish {
        compares: bool,
        accepts_schema: bool,
        keeps_way_back: bool,
    },
    /// Removes the slot, the publication and the record of the move.
    Abandon,
}

#[derive(Clone)]
pub struct Options {
    pub goal: Goal,
    /// How many sessions of the target work at once.
    pub jobs: usize,
    pub pg_dump: PathBuf,
    /// A script to use in place of `pg_dump`'s.
    pub schema: Option<String>,
    pub tls: Tls,
    /// Shows the operator a line.
    pub say: fn(&dyn Display),
}

struct Follower {
    source: Rc<Server>,
    target: Rc<Server>,
    options: Options,
    /// How long an outage is waited out.
    patience: Cell<Duration>,
    /// The source's process that last held its residence.
    residence: Cell<Option<u32>>,
}

/// Failures in a row that may pass.
#[derive(Default)]
struct Outage {
    /// When the first came, and the last.
    span: Option<(Instant, Instant)>,
    said: String,
}

/// Works towards the goal, through any failure that may pass. It may be dropped at any moment.
pub async fn run(source: Address, target: Address, options: Options) -> Result<()> {
    if source.hosts.len() > 1 {
        stop!("the source's URL must name one host");
    }
    let follower = Follower {
        source: Server::new(source, Side::Source, options.tls)?,
        target: Server::new(target, Side::Target, options.tls)?,
        options,
        patience: FIRST_PATIENCE.into(),
        residence: None.into(),
    };
    let mut outage = Outage::default();
    while let Err(failure) = follower.attempt().await {
        outage.wait_out(&follower, failure).await?;
    }
    Ok(())
}

impl Outage {
    /// Returns the failure if it won't pass, or hasn't in time.
    async fn wait_out(&mut self, follower: &Follower, failure: Failure) -> Result<()> {
        if !failure.is_passing() {
            return Err(failure);
        }
        let now = Instant::now();
        let goes_on = self.span.filter(|(_, last)| now < *last + VISITORS_PATIENCE);
        let lasted = now - self.span.insert((goes_on.map_or(now, |it| it.0), now)).0;
        if lasted > follower.patience.get() {
            return Err(Failure::lasting(failure));
        }
        if goes_on.is_none() || self.said != failure.to_string() {
            self.said = failure.to_string();
            follower.say(format_args!("{failure}; trying again"));
        }
        tokio::time::sleep((lasted / 8).clamp(Duration::from_millis(20), Duration::from_secs(2)))
            .await;
        Ok(())
    }
}

impl Follower {
    fn say(&self, line: impl Display) {
        (self.options.say)(&line);
    }

    /// The last line of a run that has reached its goal.
    fn conclude(&self, line: impl Display) -> Result<()> {
        self.say(line);
        Ok(())
    }

    /// The same with its sides swapped.
    fn reversed(&self) -> Result<Self> {
        let server = |of: &Server, side| Server::new(of.address.clone(), side, self.options.tls);
        Ok(Self {
            source: server(&self.target, Side::Source)?,
            target: server(&self.source, Side::Target)?,
            options: self.options.clone(),
            patience: self.patience.clone(),
            residence: None.into(),
        })
    }

    async fn writer(&self, kept: Option<Connection>) -> Result<Connection> {
        match kept {
            Some(target) => Ok(target),
            None => self.target.connect(Purpose::Writing).await,
        }
    }

    async fn attempt(&self) -> Result<()> {
        let goal = self.options.goal;
        let mut source = self.source.connect(Purpose::Reading).await?;
        let mut target = self.target.connect(Purpose::Reading).await?;
        self.patience.set(if goal == Goal::Follow { Duration::MAX } else { VISITORS_PATIENCE });
        if matches!(goal, Goal::Check | Goal::Follow) {
            schema::set_up(self, &mut source, &mut target).await?;
        }
        let Some(mut progress) = Progress::read(&mut target).await? else {
            return match goal {
                Goal::Check => self.conclude("nothing stands in the way of the move"),
                _ => stop!("the target follows nothing: it has no table baton_follow.progress"),
            };
        };
        let identity = source::identity(self).await?;
        if identity != progress.source
            && (goal != Goal::Abandon || !source::is_same_database(&identity, &progress.source))
        {
            stop!(
                "the target follows another source ({}) than this one ({identity})",
                progress.source
            );
        }
        let mut turns = Turns::new(source, &progress);
        match (goal, progress.phase) {
            (Goal::Check, _) => return self.check_schemas(&mut turns.source, &mut target).await,
            (Goal::Abandon, _) => {
                return self.abandon(&mut progress, &mut turns, &mut target).await;
            }
            (Goal::Follow, Phase::Finished) if self.residence.get().is_none() => {
                stop!("this move was finished, so nothing more is applied")
            }
            (Goal::Follow, _) => return self.reside(progress, turns).await,
            (_, Phase::Copying | Phase::Building) => {
                stop!(
                    "the first copy has not ended: run `baton follow` until it prints \"following\""
                )
            }
            (_, Phase::Following | Phase::Finished) => turns.visit().await?,
        }
        self.claim(&mut progress).await?;
        if goal == Goal::Compare {
            return self.compare(&progress, &mut turns).await;
        }
        let last_line = if progress.phase == Phase::Finished {
            "finished: the cut-over had been made already. The target may take writes, unless you have moved back since"
        } else {
            finish::finish(self, &mut progress, &mut turns.source).await?;
            "finished: the target has everything, and may take writes"
        };
        finish::tidy(self, &progress, &mut turns.source).await?;
        self.conclude(last_line)
    }

    /// Shuts out every earlier follower, and takes over the record if 0.9.0 has made it.
    async fn claim(&self, progress: &mut Progress) -> Result<()> {
        let mut target = self.target.connect(Purpose::Reading).await?;
        Progress::end_writers(&mut target).await?;
        progress.claim(&mut target).await?;
        if !record::is_old(&mut target).await? {
            return Ok(());
        }
        let mut target = self.writer(None).await?;
        target.run("BEGIN").await?;
        let has_open_steps = record::has_open_steps(&mut target).await?;
        record::upgrade(&mut target).await?;
        if has_open_steps && self.options.goal != Goal::Abandon {
            schema::require_known_steps(self, &mut target).await?;
        }
        progress.commit(&mut target).await
    }

    /// Follows until the move is finished.
    async fn reside(&self, mut progress: Progress, mut turns: Turns) -> Result<()> {
        turns.reside(&self.residence).await?;
        loop {
            turns.take().await?;
            self.claim(&mut progress).await?;
            if progress.phase == Phase::Finished {
                return self.conclude("finished: another command has made the cut-over");
            }
            if progress.phase == Phase::Copying {
                copy::copy(self, &mut progress).await?;
            }
            self.level_tables(&mut progress).await?;
            if progress.phase == Phase::Building {
                self.build(&mut progress).await?;
            }
            let standing = Standing::new(&progress);
            tokio::select! {
                ending = apply(self, &progress, &standing, None) => return ending,
                knock = watch::watch(self, &progress, &standing, &mut turns) => knock?,
            }
            self.say("standing aside for a comparison or the cut-over");
            turns.stand_aside().await?;
        }
    }

    /// The target shows one commit, and constraints hold, only once all tables have reached the moment of the last
    /// that was copied.
    async fn level_tables(&self, progress: &mut Progress) -> Result<()> {
        let (standing, last) = (Standing::new(progress), copy::last_position(self).await?);
        if last > progress.position {
            self.say("bringing the tables that were copied first up to the others");
            apply(self, progress, &standing, Some(last)).await?;
            progress.position = standing.position();
        }
        Ok(())
    }

    async fn build(&self, progress: &mut Progress) -> Result<()> {
        schema::build(self, progress).await?;
        progress.phase = Phase::Following;
        let mut target = self.writer(None).await?;
        target.run("BEGIN").await?;
        schema::record_target_versions(&mut target).await?;
        progress.store(&mut target).await?;
        target.run("COMMIT").await.map(drop)
    }

    async fn check_schemas(&self, source: &mut Connection, target: &mut Connection) -> Result<()> {
        let (accepted, new) =
            schema::Outline::read(source).await?.sorted_differences(source, target).await?;
        schema::note_accepted(self, &accepted);
        match new {
            none if none.is_empty() => self.conclude("the move has begun, and the schemas agree"),
            differences => stop!(
                "the move has begun, and the schemas differ:\n- {}",
                list(differences, "\n- ")
            ),
        }
    }

    /// It needs the turn only until the target has been brought to the source's snapshot.
    async fn compare(&self, progress: &Progress, turns: &mut Turns) -> Result<()> {
        let snapshot = if progress.phase == Phase::Finished {
            Snapshot::take(self.source.connect(Purpose::Reading).await?).await?
        } else {
            let (snapshot, position) = Snapshot::of_slot(self, None).await?;
            apply(self, progress, &Standing::new(progress), Some(position)).await?;
            self.say(format_args!("comparing at {position}"));
            snapshot
        };
        let moment = Moment::new(self, snapshot).await?;
        turns.leave().await?;
        let mut differences = moment.schemas(self).await?;
        let verdict = moment.rows(self, |_| true).await?;
        verdict.record(&mut self.target.connect(Purpose::Reading).await?).await?;
        differences.extend(verdict.differences);
        if !differences.is_empty() {
            stop!("the two sides differ:\n- {}", list(differences, "\n- "));
        }
        self.conclude(format_args!("equal: {} rows in {} tables", verdict.rows, verdict.tables))
    }

    async fn abandon(
        &self,
        progress: &mut Progress,
        turns: &mut Turns,
        target: &mut Connection,
    ) -> Result<()> {
        turns.reside(&self.residence).await?;
        turns.visit().await?;
        self.claim(progress).await?;
        source::release(self, progress.id).await?;
        // A cut-over that failed, or was not tidied up, may have prepared a way back that has no record.
        let way_back = progress.way_back(target).await?;
        if target.is_baton
            && !(progress.phase == Phase::Finished
                && back::is_open(&mut turns.source, way_back).await?)
        {
            source::release(&self.reversed()?, way_back).await?;
        }
        target.run("DROP SCHEMA baton_follow CASCADE").await?;
        self.conclude("the source has no slot or publication for this target any more. The target keeps its tables")
    }
}
