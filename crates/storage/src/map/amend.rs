//! The ways in which a map changes.
//!
//! A seat moves in three steps, and a team has one move at a time. The planner names a newcomer, which
//! copies in advance. The newcomer is *seated*, under a new generation, and makes a last pass over a
//! majority of the holders, each of which first stops serving the old generation. The root then
//! *records* that pass. Only from then does the newcomer vote, and may the leaver free the blocks.
//!
//! An empty or older folder is a new server, so these steps are also how a server is rebuilt.

use baton_host::planted;
use serde::{Deserialize, Serialize};

use super::{Awaited, Map, MapServer, Move, ServerId, SliceId, Standing, Team};
use crate::seats::Incarnation;

/// Each may be repeated, or arrive late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    Enrol(Enrolment),
    /// Moves all of a server's seats to the others.
    Drain(ServerId),
    Seat(Vec<MoveName>),
    Record(Vec<MoveName>),
    /// Gives the seats back to the leavers, because the newcomers have stalled.
    Undo(Vec<MoveName>),
    /// Has writes wait for a server.
    Await(ServerId),
    Complete(Awaited),
    PassOver(Vec<Awaited>),
}

/// Adds a folder to the map, or says where it runs now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub folder: u64,
    pub address: String,
    pub zone: String,
    pub replaces: Option<ServerId>,
    /// Zero for a new folder, which needs an ID before it can claim one.
    pub incarnation: Incarnation,
}

/// One step of one move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveName {
    /// Any of the team's. A team is neither split nor merged while it has a move.
    pub slice: SliceId,
    pub generation: u64,
    pub newcomer: ServerId,
}

impl Map {
    /// The next map, or none if the amendment changes nothing. An error is for the operator.
    pub fn amended(&self, amendment: &Amendment) -> Result<Option<Self>, String> {
        let mut next = Self { number: self.number + 1, ..self.clone() };
        let number = next.number;
        match amendment {
            Amendment::Enrol(enrolment) => next.enrol(enrolment)?,
            Amendment::Drain(server) => next.dismiss(*server, None)?,
            Amendment::Seat(moves) => next.step(moves, false, |team| team.swap_seat(number)),
            Amendment::Record(moves) => next.step(moves, true, |team| team.moving = None),
            Amendment::Undo(moves) => next.step(moves, true, |team| team.swap_seat(number)),
            Amendment::Await(server) => next.begin_to_await(*server),
            Amendment::Complete(awaited) => next.call_complete(*awaited),
            Amendment::PassOver(all) => all.iter().for_each(|&it| next.pass_over(it)),
        }
        next.plan();
        next.pass_over_new_voters(self);
        let is_same = (&next.servers, &next.teams, &next.slices)
            == (&self.servers, &self.teams, &self.slices);
        Ok((!is_same).then_some(next))
    }

    fn enrol(&mut self, enrolment: &Enrolment) -> Result<(), String> {
        let Enrolment { folder, address, zone, replaces, incarnation } = enrolment.clone();
        let mut server = MapServer {
            folder,
            address,
            zone,
            standing: Standing::Active,
            incarnation,
            enrolled_in: self.number,
            awaited_since: 0,
            is_complete: false,
        };
        let id = match self.with_folder(folder) {
            Some(id) if incarnation <= self.server(id).incarnation => return Ok(()),
            Some(id) => {
                if !planted!("slices-restart-in-the-same-generation") {
                    // Whoever writes to the new run must know of it, and so keeps others from reading the last.
                    self.begin_generation_of(id);
                }
                // A folder that returns in place of its heir takes its seats back.
                match self.server(id).standing {
                    Standing::Leaving { heir: Some(heir) } if replaces == Some(heir) => {}
                    standing => server.standing = standing,
                }
                self.servers[usize::from(id.0)] = server;
                id
            }
            None if self.servers.len() >= usize::from(u16::MAX) => {
                return Err(format!("a database can have {} block servers in all", u16::MAX));
            }
            None => {
                self.servers.push(server);
                ServerId(self.servers.len() as u16 - 1)
            }
        };
        self.check_zone(id)?;
        let is_active = self.server(id).standing == Standing::Active;
        match replaces.filter(|&other| other != id && is_active) {
            Some(other) => self.dismiss(other, Some(id)),
            None => Ok(()),
        }
    }

    /// A last pass is void in the new generation, so a leaver votes until its newcomer is ready again.
    pub(super) fn begin_generation_of(&mut self, id: ServerId) {
        for team in self.teams.iter_mut().filter(|team| team.involves(id)) {
            team.generation = self.number;
            if team.moving.is_some_and(|it| it.is_seated) {
                team.swap_seat(self.number);
            }
        }
    }

    /// A folder whose address this one has taken runs there no longer, so its zone says nothing. If the two
    /// were swapped, it is about to take this one's.
    fn check_zone(&self, id: ServerId) -> Result<(), String> {
        let teams = self.teams.iter().filter(|team| team.seats_to_come().any(|seat| seat == id));
        let mut fellows = teams.flat_map(Team::seats_to_come).filter(|&other| {
            let is_displaced = self.server(other).address == self.server(id).address;
            other != id && (!is_displaced || planted!("zones-count-a-displaced-folder"))
        });
        match fellows.find(|&other| self.share_a_zone(id, other)).map(|other| self.server(other)) {
            Some(MapServer { address, zone, .. }) => Err(format!(
                "this folder has copies of the same blocks as the server at {address}, so it can't be \
                 in the zone {zone} too: give another --zone"
            )),
            None => Ok(()),
        }
    }

    fn dismiss(&mut self, id: ServerId, heir: Option<ServerId>) -> Result<(), String> {
        let server = self.servers.get_mut(usize::from(id.0)).ok_or("there is no such server")?;
        if server.standing != Standing::Gone {
            server.standing = Standing::Leaving { heir };
        }
        let was_its_heir =
            |it: &&mut MapServer| it.standing == Standing::Leaving { heir: Some(id) };
        for earlier in self.servers.iter_mut().filter(was_its_heir) {
            earlier.standing = Standing::Leaving { heir };
        }
        let mut teams =
            self.teams.iter().filter(|team| team.seats_to_come().any(|seat| seat == id));
        match teams.any(|team| self.candidates(team, id).next().is_none()) {
            true => Err(format!(
                "no other server could take the blocks of {}, since each of a block's copies needs a \
                 zone of its own: first start another in its zone",
                self.server(id).address
            )),
            false => Ok(()),
        }
    }

    /// Changes the teams whose moves are still at the step that was named.
    fn step(&mut self, moves: &[MoveName], is_seated: bool, change: impl Fn(&mut Team)) {
        for name in moves {
            let Some(&index) = self.slices.get(usize::from(name.slice.0)) else { continue };
            let team = &mut self.teams[usize::from(index)];
            let is_named = |it: Move| (it.newcomer, it.is_seated) == (name.newcomer, is_seated);
            if team.generation == name.generation && team.moving.is_some_and(is_named) {
                change(team);
            }
        }
    }
}

impl Team {
    /// Hands the moving seat to whichever of the two servers lacks it.
    pub(super) fn swap_seat(&mut self, generation: u64) {
        let Move { leaver, newcomer, is_seated } = self.moving.as_mut().expect("a seat is moving");
        let (from, to) = if *is_seated { (*newcomer, *leaver) } else { (*leaver, *newcomer) };
        *self.seats.iter_mut().find(|seat| **seat == from).expect("it has the seat") = to;
        self.seats.sort_unstable();
        (*is_seated, self.generation) = (!*is_seated, generation);
    }

    /// The seats as they will be after any move.
    pub fn seats_to_come(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        let stays = |seat: &ServerId| self.moving.is_none_or(|it| it.leaver != *seat);
        self.voters().filter(stays).chain(self.newcomer())
    }
}
