//! Finding the servers of a block, and the connections to them.
//!
//! Connections belong to servers, and the teams share them. An operation that meets a newer map starts
//! again, so all the answers that it counts are of one generation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use baton_host::rare;
use baton_model::BlockId;
use baton_wire::Pace;
use futures::future::try_join_all;
use parking_lot::{Mutex, MutexGuard};

use super::chart::Layout;
use super::lane::{Lane, Peer};
use super::link::Link;
use super::round::Fan;
use crate::Error;
use crate::map::{ServerId, Stamp, Standing};
use crate::protocol::{Answer, Purpose, Request};

/// A lane to each block server of the link's map, which is opened when it is first needed.
pub struct Servers {
    link: Arc<Link>,
    /// The lanes are dealt out among these.
    workers: Option<Range<usize>>,
    purpose: Purpose,
    is_paced: bool,
    pace: Option<Pace>,
    opened: Mutex<Opened>,
}

#[derive(Default)]
struct Opened {
    layout: Option<Arc<Layout>>,
    lanes: BTreeMap<ServerId, Arc<Lane>>,
    /// One for each team.
    fans: Vec<Option<Fan>>,
    is_closed: bool,
}

impl Servers {
    /// The answers are read on `worker`, or else on the thread that first needs the lane.
    pub fn new(worker: Option<usize>, link: &Arc<Link>, purpose: Purpose) -> Self {
        let workers = worker.map(|worker| worker..worker + 1);
        Self {
            link: link.clone(),
            workers,
            purpose,
            is_paced: false,
            pace: None,
            opened: Mutex::default(),
        }
    }

    /// Has each server's answers read on one of these workers instead.
    pub fn shared_by(self, workers: Range<usize>) -> Self {
        Self { workers: Some(workers), ..self }
    }

    /// For requests that no client waits for. They gather for a while, and then leave together.
    pub fn paced(self) -> Self {
        Self { is_paced: true, ..self }
    }

    pub fn keeping(self, pace: &Pace) -> Self {
        Self { pace: Some(pace.clone()), ..self }
    }

    /// Asks one server of the map, once.
    pub async fn ask(&self, server: ServerId, request: Request) -> Result<Answer, Error> {
        let stamp = Stamp { map: self.link.chart.number(), ..self.link.vector_clock.newest() };
        self.ask_under(stamp, server, request).await
    }

    /// The same, with another sender's stamp.
    pub async fn ask_under(
        &self,
        stamp: Stamp,
        server: ServerId,
        request: Request,
    ) -> Result<Answer, Error> {
        let lane = self.lane(&mut self.current(), server);
        lane.call(Arc::new(request), Some(stamp)).await.1
    }

    pub fn is_connected(&self, server: ServerId) -> bool {
        self.lane(&mut self.current(), server).is_connected()
    }

    /// Opens all the lanes that the teams need.
    pub fn fans(&self) -> Vec<Fan> {
        let opened = &mut *self.current();
        (0..opened.fans.len()).map(|team| self.fan(opened, team)).collect()
    }

    pub fn is_closed(&self) -> bool {
        self.opened.lock().is_closed
    }

    pub fn close(&self) {
        let mut opened = self.opened.lock();
        opened.is_closed = true;
        opened.lanes.values().for_each(|lane| lane.close());
    }

    fn current(&self) -> MutexGuard<'_, Opened> {
        let mut opened = self.opened.lock();
        if opened.layout.as_ref().map_or(0, |it| it.map.number) < self.link.chart.number() {
            let new = self.link.chart.layout().expect("the chart has a number");
            opened.fans = vec![None; new.teams.len()];
            if let Some(old) = opened.layout.replace(new.clone()) {
                opened.lanes.retain(|&id, _| {
                    let index = usize::from(id.0);
                    Arc::ptr_eq(&old.servers[index], &new.servers[index])
                        && new.map.server(id).standing != Standing::Gone
                });
            }
        }
        opened
    }

    fn lane(&self, opened: &mut Opened, server: ServerId) -> Arc<Lane> {
        let Opened { layout, lanes, is_closed, .. } = opened;
        let open = || {
            let known = &layout.as_ref().expect("a map named it").servers[usize::from(server.0)];
            let worker =
                self.workers.as_ref().map(|all| all.start + usize::from(server.0) % all.len());
            let peer = Peer::Blocks { server: known.clone(), is_paced: self.is_paced };
            let lane = Lane::open(worker, &self.link, peer, self.purpose);
            self.pace.iter().for_each(|pace| lane.set_pace(pace));
            is_closed.then(|| lane.close());
            Arc::new(lane)
        };
        lanes.entry(server).or_insert_with(open).clone()
    }

    fn fan(&self, opened: &mut Opened, index: usize) -> Fan {
        if let Some(fan) = &opened.fans[index] {
            return fan.clone();
        }
        let team = opened.layout.as_ref().expect("a map has the team").teams[index].clone();
        let lanes = team.voters.iter().map(|voter| self.lane(opened, voter.id)).collect();
        opened.fans[index].insert(Fan::of_team(&self.link, team, lanes)).clone()
    }
}

/// The way to every block, whether the root has it or a team.
pub struct Router {
    pub root: Fan,
    pub servers: Servers,
}

impl Router {
    pub fn open(worker: Option<usize>, link: &Arc<Link>, purpose: Purpose) -> Self {
        Self {
            root: Fan::open(worker, link, purpose),
            servers: Servers::new(worker, link, purpose),
        }
    }

    pub fn fan(&self, block: BlockId) -> Fan {
        self.fan_of(&mut self.servers.current(), block).1
    }

    /// Runs `operation` on the servers of a block. It must be fit to be repeated.
    pub async fn on<T>(
        &self,
        block: BlockId,
        operation: impl AsyncFn(&Fan) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.by_newest_map(async || operation(&self.fan(block)).await).await
    }

    /// The same, side by side, for each part of up to `most` of the `items` that share their servers.
    pub async fn on_each<I: Clone, T>(
        &self,
        items: &[I],
        block_of: fn(&I) -> BlockId,
        most: usize,
        operation: impl AsyncFn(&Fan, &[I]) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        self.by_newest_map(async || {
            let groups = self.group(items, block_of);
            let parts =
                groups.iter().flat_map(|(fan, all)| all.chunks(most).map(move |it| (fan, it)));
            try_join_all(parts.map(|(fan, part)| operation(fan, part))).await
        })
        .await
    }

    fn group<I: Clone>(&self, items: &[I], block_of: fn(&I) -> BlockId) -> Vec<(Fan, Vec<I>)> {
        let (mut opened, mut groups) = (self.servers.current(), BTreeMap::new());
        for item in items {
            let (team, fan) = self.fan_of(&mut opened, block_of(item));
            groups.entry(team).or_insert((fan, Vec::new())).1.push(item.clone());
        }
        groups.into_values().collect()
    }

    fn fan_of(&self, opened: &mut Opened, block: BlockId) -> (Option<usize>, Fan) {
        let team = opened.layout.as_ref().and_then(|layout| layout.team_of(block));
        (team, team.map_or_else(|| self.root.clone(), |team| self.servers.fan(opened, team)))
    }

    /// Another member may have written by a map that this process has only heard of. The servers of an
    /// older one need not know that, if a copy of one's folder has taken its place.
    pub async fn by_newest_map<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let link = self.root.link();
        let mut least = link.vector_clock.newest().map;
        loop {
            link.chart.until_number(least).await;
            match attempt().await {
                Err(Error::OldMap(newer)) => least = newer,
                result => return result,
            }
            rare!("storage-request-meets-a-newer-map");
        }
    }
}
