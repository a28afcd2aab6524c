//! The map of a spread database: which block servers hold which blocks.
//!
//! Consecutive blocks form an *extent*, and an extent's number modulo 4,096 is its *slice*. The slices
//! that have the same servers form a *team*. Each server has a *seat* in it, and an operation is done
//! when a majority of the seats has answered. The servers agree on nothing among themselves: the map is
//! part of the root's decree, and changes only by an [`Amendment`].
//!
//! There is no I/O here.

mod amend;
mod completeness;
mod plan;
mod slices;

use std::collections::BTreeSet;

use baton_model::{BlockId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::seats::Incarnation;
pub use amend::{Amendment, Enrolment, MoveName};
pub use completeness::Awaited;
pub use slices::{
    ExtentSize, FIRST_OF_THE_LIVES, OF_THE_LIVES, SLICES, SYSTEM_AREA, SliceId, SliceSet,
};

/// Names one folder of blocks, for good. It is an index into [`Map::servers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u16);

/// What the sender of a request to a block server knew. The answers that make up a majority must all
/// be to requests of one generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub view: ViewNumber,
    /// The number of the map by which it chose the server.
    pub map: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Map {
    /// From 1. It rises with each amendment.
    pub number: u64,
    /// One or three.
    pub copies: usize,
    /// The slices are dealt out once this many servers have enrolled, in enough zones.
    pub wanted: usize,
    pub extent_size: ExtentSize,
    pub servers: Vec<MapServer>,
    /// Empty until the slices are dealt out. Teams are split and merged, so an index lasts for one map.
    pub teams: Vec<Team>,
    /// The index of each slice's team.
    pub slices: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapServer {
    /// The ID in its folder's control record, which no other database's map has.
    pub folder: u64,
    /// Where it last ran. Empty for a seeded folder that has yet to run.
    pub address: String,
    /// Empty for a server that is a zone of its own.
    pub zone: String,
    pub standing: Standing,
    /// That of its latest run. An earlier run may go on for long, on a copy of the folder that the root
    /// can't reach, and its address need not differ. So callers tell them apart by this.
    pub incarnation: Incarnation,
    /// The number of the map in which that run enrolled.
    pub enrolled_in: u64,
    /// The number of the map since which every write has waited for it, or zero.
    pub awaited_since: u64,
    /// It also has all the writes from before that map, so its word is enough for a read.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    Active,
    /// Its seats are moving to others, and to its heir wherever the zones allow.
    Leaving {
        heir: Option<ServerId>,
    },
    /// It has left all of its teams, and never returns.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Team {
    /// At least the number of the map in which its seats last changed, or one of its servers started.
    /// Servers refuse requests that were made by an older one.
    pub generation: u64,
    pub seats: Vec<ServerId>,
    pub moving: Option<Move>,
}

/// One seat on its way from one server to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    pub leaver: ServerId,
    pub newcomer: ServerId,
    /// Until then the newcomer copies in advance. From then it has the seat, but no vote.
    pub is_seated: bool,
}

impl Team {
    pub fn quorum(&self) -> usize {
        crate::seats::quorum(self.seats.len())
    }

    /// The servers whose answers count.
    pub fn voters(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        self.seats.iter().copied().filter(|&seat| self.newcomer() != Some(seat))
    }

    /// The voters, as they were before any move that is under way. Every majority of them has each
    /// confirmed write.
    pub fn holders(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        self.voters().chain(self.moving.filter(|it| it.is_seated).map(|it| it.leaver))
    }

    pub fn newcomer(&self) -> Option<ServerId> {
        self.moving.map(|it| it.newcomer)
    }

    /// Whether `server` must keep the team's blocks.
    pub fn involves(&self, server: ServerId) -> bool {
        self.holders().chain(self.newcomer()).any(|it| it == server)
    }
}

impl Map {
    /// That of a new database, which waits for `wanted` servers.
    pub fn new(copies: usize, wanted: usize, extent_size: ExtentSize) -> Self {
        assert!(
            [1, 3].contains(&copies) && wanted >= copies,
            "{copies} copies on {wanted} servers"
        );
        let (servers, teams, slices) = Default::default();
        Self { number: 1, copies, wanted, extent_size, servers, teams, slices }
    }

    /// That of a database whose folders are written offline. It depends on nothing but the arguments. If
    /// the servers divide by three, server *n* may run in zone *n* modulo 3.
    pub fn seeded(database: u64, copies: usize, count: usize, extent_size: ExtentSize) -> Self {
        let zones = if count.is_multiple_of(copies) { copies } else { count };
        let server = |index: usize| MapServer {
            folder: database.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(index as u64),
            address: String::new(),
            zone: (index % zones).to_string(),
            standing: Standing::Active,
            incarnation: Incarnation::default(),
            enrolled_in: 0,
            awaited_since: 0,
            is_complete: false,
        };
        let servers = (0..count).map(server).collect();
        let mut map = Self { servers, ..Self::new(copies, count, extent_size) };
        map.plan();
        map.servers.iter_mut().for_each(|server| server.zone.clear());
        map
    }

    pub fn is_dealt(&self) -> bool {
        !self.teams.is_empty()
    }

    pub fn server(&self, id: ServerId) -> &MapServer {
        &self.servers[usize::from(id.0)]
    }

    /// The servers that are not gone.
    pub fn present(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        let all = (0..self.servers.len() as u16).map(ServerId);
        all.filter(|&id| self.server(id).standing != Standing::Gone)
    }

    pub fn with_folder(&self, folder: u64) -> Option<ServerId> {
        self.servers.iter().position(|it| it.folder == folder).map(|index| ServerId(index as u16))
    }

    /// The server that last ran at `address`. One that is being replaced there comes second.
    pub fn at_address(&self, address: &str) -> Option<ServerId> {
        self.all_at(address).max_by_key(|&id| (self.is_active(id), self.server(id).enrolled_in))
    }

    /// The server that an operator means to drain or replace at `address`. If another has moved there
    /// since, that is the one which is missing.
    pub fn to_dismiss_at(&self, address: &str) -> Option<ServerId> {
        self.all_at(address).min_by_key(|&id| (!self.is_active(id), self.server(id).enrolled_in))
    }

    fn all_at(&self, address: &str) -> impl Iterator<Item = ServerId> {
        self.present().filter(move |&id| self.server(id).address == address)
    }

    /// None for a block that stays on the root.
    pub fn slice_of(&self, block: BlockId) -> Option<SliceId> {
        self.extent_size.slice_of(block)
    }

    /// None until the slices are dealt out.
    pub fn team(&self, slice: SliceId) -> Option<&Team> {
        self.slices.get(usize::from(slice.0)).map(|&index| &self.teams[usize::from(index)])
    }

    /// The slices of the teams that are `chosen`.
    pub fn slices_where(&self, chosen: impl Fn(&Team) -> bool) -> SliceSet {
        let chosen = Vec::from_iter(self.teams.iter().map(chosen));
        let slices = (0..).map(SliceId).zip(&self.slices);
        slices.filter(|&(_, &team)| chosen[usize::from(team)]).map(|(slice, _)| slice).collect()
    }

    /// The newest of the teams whose blocks `id` must keep.
    pub fn generation_of(&self, id: ServerId) -> u64 {
        let teams = self.teams.iter().filter(|team| team.involves(id));
        teams.map(|team| team.generation).max().unwrap_or_default()
    }

    /// The other servers that hold any slice which `id` must keep.
    pub fn sources_of(&self, id: ServerId) -> Vec<ServerId> {
        let holders = self.teams.iter().filter(|team| team.involves(id)).flat_map(Team::holders);
        Vec::from_iter(BTreeSet::from_iter(holders.filter(|&holder| holder != id)))
    }

    /// The slices that `source` holds and `id` must keep.
    pub fn slices_from(&self, source: ServerId, id: ServerId) -> SliceSet {
        self.slices_where(|team| team.involves(id) && team.holders().any(|it| it == source))
    }

    /// The slices of the team with this index.
    pub fn slices_of(&self, team: usize) -> impl Iterator<Item = SliceId> + '_ {
        let slices = (0..).map(SliceId).zip(&self.slices);
        slices.filter(move |&(_, &its)| usize::from(its) == team).map(|(slice, _)| slice)
    }

    fn share_a_zone(&self, one: ServerId, other: ServerId) -> bool {
        let zone = &self.server(one).zone;
        one == other || !zone.is_empty() && *zone == self.server(other).zone
    }
}

#[cfg(test)]
mod tests;
