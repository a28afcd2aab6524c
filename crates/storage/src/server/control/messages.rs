//! The messages that store the control record. `baton_format` has the rules for changing them.

use std::ops::Range;
use std::sync::Arc;

use baton_format::{Malformed, Stores, message};
use baton_model::{Assignment, Level, Levels, LifeId, Lsn, Member, View, ViewNumber};

use super::{LogStarts, Record};
use crate::agreement::{Acceptor, Ballot, Decree};
use crate::check_in::FolderRecord;
use crate::epoch::{Epoch, Reach};
use crate::history::{History, Progress, Run, Witness};
use crate::hold::Wanted;
use crate::map::{ExtentSize, Map, MapServer, Move, ServerId, Standing, Team};
use crate::origin::Origin;
use crate::restarts::{Restart, Restarts};
use crate::seats::{Incarnation, Seat, Seats};
use crate::server::blocks::{Root, Tally};
use crate::server::check_ins::Folders;
use crate::server::holds::{Hold, Holds};
use crate::server::mirror::{Copied, Lineage, Place};

impl Stores<Incarnation> for u64 {
    fn store(incarnation: &Incarnation) -> Self {
        incarnation.0
    }

    fn load(self) -> Result<Incarnation, Malformed> {
        Ok(Incarnation(self))
    }
}

impl Stores<ServerId> for u32 {
    fn store(server: &ServerId) -> Self {
        server.0.into()
    }

    fn load(self) -> Result<ServerId, Malformed> {
        self.load().map(ServerId)
    }
}

#[derive(Clone, prost::Message)]
pub struct StoredStanding {
    #[prost(bool, tag = 1)]
    pub is_leaving: bool,
    #[prost(uint32, optional, tag = 2)]
    pub heir: Option<u32>,
    #[prost(bool, tag = 3)]
    pub is_gone: bool,
}

impl Stores<Standing> for StoredStanding {
    fn store(standing: &Standing) -> Self {
        match standing {
            Standing::Active => Self::default(),
            Standing::Leaving { heir } => {
                Self { is_leaving: true, heir: Stores::store(heir), is_gone: false }
            }
            Standing::Gone => Self { is_gone: true, ..Self::default() },
        }
    }

    fn load(self) -> Result<Standing, Malformed> {
        Ok(match self {
            Self { is_gone: true, .. } => Standing::Gone,
            Self { is_leaving: true, heir, .. } => Standing::Leaving { heir: heir.load()? },
            _ => Standing::Active,
        })
    }
}

/// A message for each bucket would double the size of the record, which every change of view writes.
#[derive(Clone, prost::Message)]
pub struct StoredBuckets {
    #[prost(uint32, repeated, tag = 1)]
    pub masters: Vec<u32>,
    #[prost(uint32, repeated, tag = 2)]
    pub epochs: Vec<u32>,
}

impl Stores<Vec<Assignment>> for StoredBuckets {
    fn store(buckets: &Vec<Assignment>) -> Self {
        let (masters, epochs) = buckets.iter().map(|it| (it.master.0, it.epoch.0)).unzip();
        Self { masters, epochs }
    }

    fn load(self) -> Result<Vec<Assignment>, Malformed> {
        if self.masters.len() != self.epochs.len() {
            return Err(Malformed::new("its buckets have more masters or more epochs"));
        }
        let assign =
            |(master, epoch)| Assignment { master: LifeId(master), epoch: ViewNumber(epoch) };
        Ok(self.masters.into_iter().zip(self.epochs).map(assign).collect())
    }
}

/// A hold counts as renewed when the server starts.
#[derive(Clone, prost::Message)]
pub struct StoredHold {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(message, required, tag = 2)]
    pub wanted: StoredWanted,
}

impl Stores<(u64, Hold)> for StoredHold {
    fn store((id, hold): &(u64, Hold)) -> Self {
        Self { id: *id, wanted: Stores::store(&hold.wanted) }
    }

    fn load(self) -> Result<(u64, Hold), Malformed> {
        Ok((self.id, Hold::new(self.wanted.load()?)))
    }
}

impl StoredRecord {
    /// The highest that the folder may have been written at.
    pub fn level(&self) -> Level {
        let StoredAcceptor { decree, accepted, .. } = &self.acceptor;
        Level(accepted.as_ref().map_or(decree, |vote| &vote.decree).view.level)
    }
}

message! {
    StoredRecord for Record {
        #[prost(message, required, tag = 1)] history: StoredHistory,
        #[prost(message, required, tag = 2)] progress: StoredProgress,
        #[prost(uint64, tag = 3)] block_size: u64,
        #[prost(uint64, tag = 4)] segment_size: u64,
        #[prost(uint64, tag = 5)] block_files: u64,
        #[prost(message, optional, tag = 6)] versions: Option<StoredRoot>,
        #[prost(message, required, tag = 7)] place: StoredPlace,
        #[prost(message, required, tag = 8)] acceptor: StoredAcceptor,
        #[prost(message, repeated, tag = 9)] cursors: Vec<StoredSeen>,
        #[prost(uint64, tag = 10)] ceiling: u64,
        #[prost(message, required, tag = 11)] log_starts: StoredLogStarts,
        #[prost(message, required, tag = 12)] holds: StoredHolds,
        #[prost(message, required, tag = 13)] lineage: StoredLineage,
        #[prost(message, required, tag = 14)] copied: StoredCopied,
        #[prost(message, optional, tag = 15)] origin: Option<StoredOrigin>,
        #[prost(message, repeated, tag = 16)] witnesses: Vec<StoredSeen>,
        #[prost(uint64, tag = 17)] rebuilt_in: u64,
        #[prost(message, repeated, tag = 18)] trims: Vec<StoredPosition>,
        #[prost(bool, tag = 19)] is_unchecked: bool,
        #[prost(message, required, tag = 20)] restarts: StoredRestarts,
        #[prost(string, optional, tag = 21)] arriving_at: Option<String>,
        #[prost(string, repeated, tag = 22)] moved_from: Vec<String>,
        #[prost(uint64, repeated, tag = 23)] awaited_blocks: Vec<u64>,
        #[prost(message, repeated, tag = 24)] folders: Vec<StoredFolder>,
        #[prost(message, optional, tag = 25)] backlog: Option<StoredLogStarts>,
        #[prost(uint64, repeated, tag = 26)] left_behind: Vec<u64>,
    }

    StoredHistory for History {
        #[prost(uint64, tag = 1)] folder: u64,
        #[prost(message, repeated, tag = 2)] runs: Vec<StoredRun>,
    }
    StoredRun for Run {
        #[prost(uint32, tag = 1)] id: u32,
        #[prost(message, required, tag = 2)] began_at: StoredProgress,
    }
    StoredProgress for Progress {
        #[prost(uint64, tag = 1)] control: u64,
        #[prost(uint64, tag = 2)] journal: u64,
        #[prost(uint64, tag = 3)] blocks: u64,
    }
    StoredSeen for Option<Witness> [witness] {
        #[prost(message, optional, tag = 1)] witness: Option<StoredWitness>,
    }
    StoredWitness for Witness {
        #[prost(uint64, tag = 1)] incarnation: u64,
        #[prost(uint64, tag = 2)] folder: u64,
        #[prost(message, required, tag = 3)] run: StoredRun,
        #[prost(message, required, tag = 4)] progress: StoredProgress,
    }
    StoredRoot for Root [Root { tally: Tally { batch, digest }, filed }] {
        #[prost(uint64, tag = 1)] batch: u64,
        #[prost(uint64, tag = 2)] digest: u64,
        #[prost(uint64, tag = 3)] filed: u64,
    }

    StoredPlace for Place [Place { database, seat, seats: Seats(seats), claimed, is_whole, restored_in }] {
        #[prost(uint64, optional, tag = 1)] database: Option<u64>,
        #[prost(uint64, optional, tag = 2)] seat: Option<u64>,
        #[prost(message, repeated, tag = 3)] seats: Vec<StoredSeat>,
        #[prost(uint64, tag = 4)] claimed: u64,
        #[prost(bool, tag = 5)] is_whole: bool,
        #[prost(uint64, tag = 6)] restored_in: u64,
    }
    StoredSeat for Seat {
        #[prost(uint64, tag = 1)] incarnation: u64,
        #[prost(string, tag = 2)] address: String,
    }
    StoredLineage for Lineage {
        #[prost(bool, tag = 1)] is_doubted: bool,
        #[prost(bool, tag = 2)] is_forked: bool,
        #[prost(message, repeated, tag = 3)] epochs: Vec<StoredEpoch>,
        #[prost(string, repeated, tag = 4)] listed: Vec<String>,
        #[prost(message, repeated, tag = 5)] moved_together: Vec<StoredWitness>,
    }
    StoredEpoch for Epoch {
        #[prost(uint64, tag = 1)] id: u64,
        #[prost(uint64, tag = 2)] without: u64,
        #[prost(message, required, tag = 3)] vacancy: StoredSeat,
        #[prost(message, repeated, tag = 4)] founders: Vec<StoredWitness>,
        #[prost(message, required, tag = 5)] reach: StoredReach,
        #[prost(uint32, tag = 6)] last_life: u32,
    }
    StoredReach for Reach {
        #[prost(uint64, tag = 1)] decree: u64,
        #[prost(message, required, tag = 2)] missing: StoredWanted,
    }
    StoredCopied for Copied {
        #[prost(uint32, tag = 1)] view: u32,
        #[prost(message, required, tag = 2)] unstored: StoredWanted,
        #[prost(uint32, tag = 3)] departed: u32,
    }
    StoredOrigin for Origin {
        #[prost(uint64, tag = 1)] database: u64,
        #[prost(message, required, tag = 2)] history: StoredHistory,
        #[prost(uint64, tag = 3)] decree: u64,
        #[prost(string, repeated, tag = 4)] mirrors: Vec<String>,
    }
    StoredRestarts for Restarts [Restarts(restarts)] {
        #[prost(message, repeated, tag = 1)] restarts: Vec<StoredRestart>,
    }
    StoredRestart for Restart {
        #[prost(message, repeated, tag = 1)] runs: Vec<StoredRun>,
        #[prost(message, required, tag = 2)] reach: StoredReach,
    }

    StoredAcceptor for Acceptor {
        #[prost(message, required, tag = 1)] decree: StoredDecree,
        #[prost(message, required, tag = 2)] promised: StoredBallot,
        #[prost(message, optional, tag = 3)] accepted: Option<StoredVote>,
        #[prost(uint32, repeated, tag = 4)] sealed: Vec<u32>,
    }
    StoredBallot for Ballot {
        #[prost(uint32, tag = 1)] round: u32,
        #[prost(uint64, tag = 2)] nonce: u64,
    }
    StoredVote for (Ballot, Arc<Decree>) [(ballot, decree)] {
        #[prost(message, required, tag = 1)] ballot: StoredBallot,
        #[prost(message, required, tag = 2)] decree: StoredDecree,
    }
    StoredDecree for Decree {
        #[prost(uint64, tag = 1)] number: u64,
        #[prost(message, required, tag = 2)] view: StoredView,
        #[prost(message, repeated, tag = 3)] ended: Vec<StoredExtent>,
        #[prost(message, optional, tag = 4)] map: Option<StoredMap>,
    }
    StoredView for View {
        #[prost(uint32, tag = 1)] number: u32,
        #[prost(message, repeated, tag = 2)] members: Vec<StoredMember>,
        #[prost(message, required, tag = 3)] buckets: StoredBuckets,
        #[prost(uint32, repeated, tag = 4)] unretired: Vec<u32>,
        #[prost(uint32, tag = 5)] last_life: u32,
        #[prost(uint32, tag = 6)] level: u32,
    }
    StoredLevels for Levels {
        #[prost(uint32, tag = 1)] oldest: u32,
        #[prost(uint32, tag = 2)] newest: u32,
    }
    StoredMember for Member {
        #[prost(uint32, tag = 1)] life: u32,
        #[prost(uint32, tag = 2)] node: u32,
        #[prost(uint32, tag = 3)] slot: u32,
        #[prost(uint32, tag = 4)] admitted: u32,
        #[prost(uint64, tag = 5)] token: u64,
        #[prost(string, tag = 6)] sql: String,
        #[prost(string, tag = 7)] peer: String,
        #[prost(message, required, tag = 8)] levels: StoredLevels,
    }

    StoredMap for Map [Map { number, copies, wanted, extent_size: ExtentSize(extent), servers, teams, slices }] {
        #[prost(uint64, tag = 1)] number: u64,
        #[prost(uint64, tag = 2)] copies: u64,
        #[prost(uint64, tag = 3)] wanted: u64,
        #[prost(uint64, tag = 4)] extent: u64,
        #[prost(message, repeated, tag = 5)] servers: Vec<StoredServer>,
        #[prost(message, repeated, tag = 6)] teams: Vec<StoredTeam>,
        #[prost(uint32, repeated, tag = 7)] slices: Vec<u32>,
    }
    StoredServer for MapServer {
        #[prost(uint64, tag = 1)] folder: u64,
        #[prost(string, tag = 2)] address: String,
        #[prost(string, tag = 3)] zone: String,
        #[prost(message, required, tag = 4)] standing: StoredStanding,
        #[prost(uint64, tag = 5)] incarnation: u64,
        #[prost(uint64, tag = 6)] enrolled_in: u64,
        #[prost(uint64, tag = 7)] awaited_since: u64,
        #[prost(bool, tag = 8)] is_complete: bool,
    }
    StoredTeam for Team {
        #[prost(uint64, tag = 1)] generation: u64,
        #[prost(uint32, repeated, tag = 2)] seats: Vec<u32>,
        #[prost(message, optional, tag = 3)] moving: Option<StoredMove>,
    }
    StoredMove for Move {
        #[prost(uint32, tag = 1)] leaver: u32,
        #[prost(uint32, tag = 2)] newcomer: u32,
        #[prost(bool, tag = 3)] is_seated: bool,
    }
    StoredFolders for Folders [Folders(folders)] {
        #[prost(message, repeated, tag = 1)] folders: Vec<StoredFolder>,
    }
    StoredFolder for (ServerId, FolderRecord) [(server, FolderRecord { claimed, reached })] {
        #[prost(uint32, tag = 1)] server: u32,
        #[prost(uint64, tag = 2)] claimed: u64,
        #[prost(message, optional, tag = 3)] reached: Option<StoredWitness>,
    }

    StoredLogStarts for LogStarts {
        #[prost(uint64, tag = 1)] journal: u64,
        #[prost(uint64, tag = 2)] limit: u64,
        #[prost(message, repeated, tag = 3)] lives: Vec<StoredPosition>,
    }
    StoredHolds for Holds {
        #[prost(message, repeated, tag = 1)] holds: Vec<StoredHold>,
        #[prost(message, repeated, tag = 2)] finals: Vec<StoredPosition>,
    }
    StoredWanted for Wanted {
        #[prost(message, repeated, tag = 1)] from: Vec<StoredPosition>,
        #[prost(uint32, tag = 2)] last_life: u32,
    }
    StoredPosition for (LifeId, Lsn) [(life, lsn)] {
        #[prost(uint32, tag = 1)] life: u32,
        #[prost(uint64, tag = 2)] lsn: u64,
    }
    StoredExtent for (LifeId, Range<Lsn>) [(life, Range { start, end })] {
        #[prost(uint32, tag = 1)] life: u32,
        #[prost(uint64, tag = 2)] start: u64,
        #[prost(uint64, tag = 3)] end: u64,
    }
}
