//! How far a move has got, which is one row of its [record](crate::record).
//!
//! Invariant: whatever a follower writes to the target commits together with a check of the progress row.
//! Each follower raises the row's epoch as it starts, so an earlier one can commit nothing more. Each batch of
//! changes moves the row's position from where the last one left it, so none is applied twice or out of turn.

use baton_pgoutput::{Lsn, Time};

use crate::client::{Connection, WRITER};
use crate::failure::stop;
use crate::sql::{literal, parse};
use crate::{Failure, Result, record};

/// For a move, or for its way back.
const NEW_ID: &str = "('x' || left(gen_random_uuid()::text, 7))::bit(28)::int";

const COLUMNS: &str = "id, source, phase, epoch, publication, coalesce(lsn, 0)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Copying,
    /// All tables are copied, but perhaps at different moments, and indexes are missing.
    Building,
    /// The target is a prefix of the source.
    Following,
    Finished,
}

const PHASES: [(Phase, &str); 4] = [
    (Phase::Copying, "copying"),
    (Phase::Building, "building"),
    (Phase::Following, "following"),
    (Phase::Finished, "finished"),
];

#[derive(Clone, Debug)]
pub struct Progress {
    /// Tells this move from others of the same source.
    pub id: i32,
    /// As [`crate::source::identity`] gave it.
    pub source: String,
    pub phase: Phase,
    pub epoch: i64,
    /// As [`crate::source::publication`] gave it, once there is one.
    pub publication: String,
    /// The target has every transaction that committed before this. It is zero until the slot exists.
    pub position: Lsn,
}

/// Tells a transaction of the source's from one that had the same place in another history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commit {
    pub end: Lsn,
    pub time: Time,
}

/// Of the slot and the publication of the move that has this ID.
pub fn name_of(id: i32) -> String {
    format!("baton_follow_{id}")
}

pub fn overtaken() -> Failure {
    Failure::lasting("another follower has taken over")
}

impl Progress {
    pub async fn create(target: &mut Connection, source: &str) -> Result<()> {
        record::create(target).await?;
        let source = literal(source);
        let row =
            format!("INSERT INTO baton_follow.progress VALUES ({NEW_ID}, {source}, 'copying', 0)");
        target.run(&row).await.map(drop)
    }

    pub async fn read(target: &mut Connection) -> Result<Option<Self>> {
        if !record::exists(target).await? {
            return Ok(None);
        }
        Self::from_row(target.one(&format!("SELECT {COLUMNS} FROM baton_follow.progress")).await?)
            .map(Some)
    }

    fn from_row([id, source, phase, epoch, publication, position]: [String; 6]) -> Result<Self> {
        let Some(&(phase, _)) = PHASES.iter().find(|(_, name)| *name == phase) else {
            stop!("baton_follow.progress has the phase {phase:?}, which this release does not know")
        };
        let (id, epoch, position) = (parse(&id)?, parse(&epoch)?, Lsn(parse(&position)?));
        Ok(Self { id, source, phase, epoch, publication, position })
    }

    /// An earlier follower that is frozen or cut off may hold locks. No client can pass for a superuser's session.
    pub async fn end_writers(target: &mut Connection) -> Result<()> {
        let sql = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()
                 AND application_name = '{WRITER}' AND usesysid IN (SELECT oid FROM pg_roles WHERE rolsuper)"
        );
        target.run(&sql).await.map(drop)
    }

    /// Shuts out every earlier follower.
    pub async fn claim(&mut self, target: &mut Connection) -> Result<()> {
        let sql = format!(
            "UPDATE baton_follow.progress SET epoch = epoch + 1 WHERE id = {} RETURNING {COLUMNS}",
            self.id
        );
        *self = Self::from_row(target.rows(&sql).await?.pop().ok_or_else(overtaken)?)?;
        Ok(())
    }

    /// The name of its slot and of its publication.
    pub fn name(&self) -> String {
        name_of(self.id)
    }

    /// The ID of the way back that was last prepared. 0.9.0 gave that the move's own.
    pub async fn way_back(&self, target: &mut Connection) -> Result<i32> {
        let sql = format!(
            "SELECT coalesce(way_back, id) FROM baton_follow.progress WHERE {}",
            self.is_ours()
        );
        let [id] = target.rows(&sql).await?.pop().ok_or_else(overtaken)?;
        parse(&id)
    }

    /// Each attempt at the cut-over has its own, so one that was given up for dead can't touch another's slot.
    pub async fn new_way_back(&self, target: &mut Connection) -> Result<i32> {
        let sql = format!(
            "UPDATE baton_follow.progress SET way_back = {NEW_ID} WHERE {} RETURNING way_back",
            self.is_ours()
        );
        let [id] = target.rows(&sql).await?.pop().ok_or_else(overtaken)?;
        parse(&id)
    }

    fn is_ours(&self) -> String {
        format!("id = {} AND epoch = {}", self.id, self.epoch)
    }

    /// Commits the open transaction, unless another follower has started.
    pub async fn commit(&self, target: &mut Connection) -> Result<()> {
        let sql = format!("SELECT FROM baton_follow.progress WHERE {} FOR SHARE", self.is_ours());
        match target.run(&sql).await? {
            1 => target.run("COMMIT").await.map(drop),
            _ => Err(overtaken()),
        }
    }

    /// Stores the phase, the publication and the position.
    pub async fn store(&self, target: &mut Connection) -> Result<()> {
        let sql = format!(
            "UPDATE baton_follow.progress SET phase = '{}', publication = {}, lsn = {} WHERE {}",
            PHASES[self.phase as usize].1,
            literal(&self.publication),
            self.position.0,
            self.is_ours()
        );
        (target.run(&sql).await? == 1).then_some(()).ok_or_else(overtaken)
    }

    /// Locks the row, and returns its position. Whoever has sent a `COMMIT` holds that lock, so this settles
    /// the outcome of a commit whose reply was lost.
    pub async fn lock(&self, target: &mut Connection) -> Result<Lsn> {
        let sql =
            format!("SELECT lsn FROM baton_follow.progress WHERE {} FOR UPDATE", self.is_ours());
        let [position] = target.rows(&sql).await?.pop().ok_or_else(overtaken)?;
        parse(&position).map(Lsn)
    }

    /// The last transaction that was applied.
    pub async fn last_commit(&self, target: &mut Connection) -> Result<Option<Commit>> {
        let sql = format!(
            "SELECT commit_lsn, (extract(epoch FROM committed_at) * 1000000)::bigint
             FROM baton_follow.progress WHERE {} AND lsn = {}",
            self.is_ours(),
            self.position.0
        );
        match target.rows(&sql).await?.pop().ok_or_else(overtaken)? {
            [end, _] if end.is_empty() => Ok(None),
            [end, time] => {
                let (end, time) = (Lsn(parse(&end)?), Time::from_unix_micros(parse(&time)?));
                Ok(Some(Commit { end, time }))
            }
        }
    }

    /// The compare-and-swap of the position, which must change one row.
    pub fn advance(&self, from: Lsn, to: Lsn, last: Option<Commit>) -> String {
        let last = last.map_or(String::new(), |Commit { end: Lsn(end), time: Time(time) }| {
            format!(
                ", commit_lsn = {end}, committed_at = timestamptz '2000-01-01 00:00+00' + interval '{time} microseconds'"
            )
        });
        let (from, to, is_ours) = (from.0, to.0, self.is_ours());
        format!(
            "UPDATE baton_follow.progress SET lsn = {to}{last} WHERE {is_ours} AND lsn = {from}"
        )
    }
}
