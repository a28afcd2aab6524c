//! Deals the slices out, and then chooses the moves that empty leaving servers and fill new ones.
//!
//! A server's *load* is the number of slices that it will hold when all moves have ended. The root
//! plans after each amendment, so a drain goes on by itself however often its servers restart.

use std::collections::BTreeMap;

use super::{Map, Move, SLICES, ServerId, Standing, Team};

/// With three copies, each server starts in this many teams. More would rebuild it from more disks at
/// once, and make it likelier that two failures meet in one slice (journal/block-servers.md).
const TEAMS_OF_A_SERVER: usize = 8;
/// A server is given slices while it has less than this share of an even load, in percent.
const LEAST_SHARE: usize = 90;

impl Map {
    pub(super) fn plan(&mut self) {
        if self.is_dealt() {
            self.cancel_moves_to_leavers();
            self.merge_teams();
            let mut planner = Planner::new(self);
            planner.empty_leavers();
            planner.fill_light_servers();
        } else {
            self.deal();
        }
        for id in Vec::from_iter(self.present().filter(|&id| !self.is_active(id))) {
            if !self.teams.iter().any(|team| team.involves(id)) {
                self.servers[usize::from(id.0)].standing = Standing::Gone;
            }
        }
    }

    pub(super) fn is_active(&self, id: ServerId) -> bool {
        self.server(id).standing == Standing::Active
    }

    fn active(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        self.present().filter(|&id| self.is_active(id))
    }

    /// How many zones the active servers are in.
    pub fn zones(&self) -> usize {
        let first_in_zone = |id| self.active().find(|&other| self.share_a_zone(id, other));
        self.active().filter(|&id| first_in_zone(id) == Some(id)).count()
    }

    /// The servers that could take `leaver`'s seat.
    pub(super) fn candidates(
        &self,
        team: &Team,
        leaver: ServerId,
    ) -> impl Iterator<Item = ServerId> {
        self.active().filter(move |&id| self.may_replace(id, team, leaver))
    }

    fn may_replace(&self, id: ServerId, team: &Team, leaver: ServerId) -> bool {
        id != leaver && team.seats_to_come().all(|it| it == leaver || !self.share_a_zone(id, it))
    }

    /// Does nothing while there are too few servers or zones.
    fn deal(&mut self) {
        let servers = self.active().count();
        if servers < self.wanted {
            return;
        }
        let each = if self.copies == 1 { 1 } else { TEAMS_OF_A_SERVER };
        let count = (servers * each).div_ceil(self.copies).min(SLICES);
        let (mut teams, mut loads) = (Vec::new(), vec![0; self.servers.len()]);
        for index in 0..count {
            let mut seats = Vec::new();
            while seats.len() < self.copies {
                let is_apart = |&id: &ServerId| !seats.iter().any(|&it| self.share_a_zone(id, it));
                let rank = |id: &ServerId| (loads[usize::from(id.0)], shuffle(index, *id));
                let Some(id) = self.active().filter(is_apart).min_by_key(rank) else { return };
                loads[usize::from(id.0)] += (SLICES - index).div_ceil(count);
                seats.push(id);
            }
            seats.sort_unstable();
            teams.push(Team { generation: self.number, seats, moving: None });
        }
        self.teams = teams;
        self.slices = (0..SLICES).map(|slice| (slice % count) as u16).collect();
        // Whole teams may leave a server light. Nothing is stored yet, so its moves end at once.
        while Planner::new(self).fill_light_servers() {
            for team in self.teams.iter_mut().filter(|team| team.moving.is_some()) {
                team.swap_seat(self.number);
                team.moving = None;
            }
        }
        self.merge_teams();
    }

    fn cancel_moves_to_leavers(&mut self) {
        for index in 0..self.teams.len() {
            if let Some(it) = self.teams[index].moving.filter(|it| !self.is_active(it.newcomer)) {
                if it.is_seated {
                    self.teams[index].swap_seat(self.number);
                }
                self.teams[index].moving = None;
            }
        }
    }

    /// Joins the teams that have come to have the same seats. A generation may always be raised.
    fn merge_teams(&mut self) {
        let (mut teams, mut settled) = (Vec::<Team>::new(), BTreeMap::new());
        let mut place = |team: Team| {
            let index = match team.moving {
                None => *settled.entry(team.seats.clone()).or_insert(teams.len()),
                Some(_) => teams.len(),
            };
            match teams.get_mut(index) {
                Some(same) => same.generation = same.generation.max(team.generation),
                None => teams.push(team),
            }
            index as u16
        };
        let places = Vec::from_iter(self.teams.drain(..).map(&mut place));
        self.slices.iter_mut().for_each(|team| *team = places[usize::from(*team)]);
        self.teams = teams;
    }
}

/// Breaks ties differently for each team, so that the same three servers don't always meet.
fn shuffle(team: usize, server: ServerId) -> u64 {
    let stir = |bits: u64| (bits ^ bits >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    stir(stir((team as u64) << 16 | u64::from(server.0)))
}

struct Planner<'a> {
    map: &'a mut Map,
    /// How many slices each team has.
    sizes: Vec<usize>,
    loads: Vec<usize>,
    has_spare_zone: bool,
}

impl<'a> Planner<'a> {
    fn new(map: &'a mut Map) -> Self {
        let (mut sizes, mut loads) = (vec![0; map.teams.len()], vec![0; map.servers.len()]);
        map.slices.iter().for_each(|&team| sizes[usize::from(team)] += 1);
        for (team, size) in map.teams.iter().zip(&sizes) {
            team.seats_to_come().for_each(|seat| loads[usize::from(seat.0)] += size);
        }
        Self { has_spare_zone: map.zones() > map.copies, map, sizes, loads }
    }

    fn load(&self, id: ServerId) -> usize {
        self.loads[usize::from(id.0)]
    }

    /// Each seat of the teams that have no move.
    fn settled_seats(&self) -> impl Iterator<Item = (usize, ServerId)> + '_ {
        let settled = self.map.teams.iter().enumerate().filter(|(_, team)| team.moving.is_none());
        settled.flat_map(|(index, team)| team.seats.iter().map(move |&seat| (index, seat)))
    }

    fn empty_leavers(&mut self) {
        while let Some((team, count, moving)) = self.next_to_leave() {
            self.begin(team, count, moving);
        }
    }

    fn next_to_leave(&self) -> Option<(usize, usize, Move)> {
        self.settled_seats().find_map(|(team, leaver)| {
            let Standing::Leaving { heir } = self.map.server(leaver).standing else { return None };
            let candidates = Vec::from_iter(self.map.candidates(&self.map.teams[team], leaver));
            let (newcomer, count) = match heir.filter(|heir| candidates.contains(heir)) {
                Some(heir) => (heir, SLICES),
                None => {
                    let lightest = *candidates.iter().min_by_key(|&&id| self.load(id))?;
                    let all = candidates.iter().chain([&leaver]).map(|&id| self.load(id));
                    let even = all.sum::<usize>().div_ceil(candidates.len());
                    (lightest, even - self.load(lightest))
                }
            };
            Some((team, count, Move { leaver, newcomer, is_seated: false }))
        })
    }

    /// Says whether it began a move.
    fn fill_light_servers(&mut self) -> bool {
        let mut has_begun = false;
        for newcomer in Vec::from_iter(self.map.active()) {
            let even = self.even_load(newcomer);
            if self.load(newcomer) * 100 >= even * LEAST_SHARE {
                continue;
            }
            while let Some((team, leaver)) =
                self.seats_open_to(newcomer).max_by_key(|&(_, seat)| self.load(seat))
                && self.load(newcomer) < even
                && self.load(leaver) > even
            {
                let count = (even - self.load(newcomer)).min(self.load(leaver) - even);
                self.begin(team, count, Move { leaver, newcomer, is_seated: false });
                has_begun = true;
            }
        }
        has_begun
    }

    fn seats_open_to(&self, id: ServerId) -> impl Iterator<Item = (usize, ServerId)> + '_ {
        let is_open =
            move |&(team, seat): &(usize, _)| self.map.may_replace(id, &self.map.teams[team], seat);
        self.settled_seats().filter(is_open)
    }

    /// The mean load of the servers that `id` could trade seats with. If there are only as many zones
    /// as copies, each zone has every slice, however many servers it has.
    fn even_load(&self, id: ServerId) -> usize {
        let map = &*self.map;
        let peers = map.active().filter(|&it| self.has_spare_zone || map.share_a_zone(id, it));
        peers.clone().map(|it| self.load(it)).sum::<usize>() / peers.count()
    }

    /// Moves up to `count` of a team's slices. The rest stay a team without a move.
    fn begin(&mut self, mut team: usize, count: usize, moving: Move) {
        if count < self.sizes[team] {
            let part = self.map.teams.len();
            let slices = self.map.slices.iter_mut().filter(|its| usize::from(**its) == team);
            // They are evenly spaced, since a small database uses only the lowest.
            let size = self.sizes[team];
            let taken = slices.enumerate().filter(|(index, _)| index * count % size < count);
            taken.for_each(|(_, its)| *its = part as u16);
            self.map.teams.push(self.map.teams[team].clone());
            self.sizes[team] -= count;
            self.sizes.push(count);
            team = part;
        }
        self.map.teams[team].moving = Some(moving);
        self.loads[usize::from(moving.leaver.0)] -= self.sizes[team];
        self.loads[usize::from(moving.newcomer.0)] += self.sizes[team];
    }
}
