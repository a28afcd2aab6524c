//! The shell around the protocol machine: turns datagrams, storage's answers and the time into
//! events, and carries out the effects. It has a thread to itself, so that load can't starve it.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use baton_host::{UdpSocket, spawn};
use baton_model::View;
use baton_storage::{Joiner, Storage};
use futures::future::{Either, join, join_all, select};
use tokio::sync::mpsc;

use crate::acquaintances::Acquaintances;
use crate::datagrams::Datagrams;
use crate::membership::Shared;
use crate::protocol::{Effect, Event, Machine, PathTests};
use crate::watchdog::PathToStorage;
use crate::{EndReason, Life, port, watchdog};

struct Driver {
    shared: Arc<Shared>,
    storage: Storage,
    datagrams: Datagrams,
    path: Rc<PathToStorage>,
}

pub(crate) async fn run(
    shared: Arc<Shared>,
    storage: Storage,
    socket: UdpSocket,
    mut inbox: mpsc::UnboundedReceiver<Event>,
) {
    let config = &shared.config;
    let (sql, peer) = (config.sql.clone(), config.peer.clone());
    let me = Joiner {
        node: config.node,
        token: baton_host::random_u64(),
        sql,
        peer,
        levels: baton_model::Levels::ours(),
    };
    let mut machine = Machine::new(me, config, storage.roster());
    let started = baton_host::now();
    spawn(follow_roster(shared.clone(), storage.clone()));
    spawn(storage.clone().keep_time());
    spawn(watchdog::run(shared.clone()));

    let senders = Acquaintances::new(storage.clone());
    let datagrams = Datagrams::new(socket, config.secret.clone(), senders);
    let mut driver = Driver { shared, storage, datagrams, path: Rc::default() };
    let mut effects = Vec::new();
    loop {
        let next = async {
            match select(pin!(inbox.recv()), pin!(driver.datagrams.recv())).await {
                Either::Left((event, _)) => event.expect("`shared` holds a sender"),
                Either::Right((heartbeat, _)) => Event::Heartbeat(heartbeat),
            }
        };
        let event = baton_host::timeout_at(started + machine.wake_at(), next).await;
        // Nobody is called silent while their heartbeat waits in the socket.
        let waiting = std::iter::from_fn(|| driver.datagrams.try_recv()).map(Event::Heartbeat);
        let waiting = waiting.take(baton_model::MAX_MEMBERS * 32);
        let waiting = waiting.chain([event.unwrap_or(Event::Timer)]);
        for event in waiting.chain(std::iter::from_fn(|| inbox.try_recv().ok())) {
            if let Event::Heartbeat(heartbeat) = &event {
                driver.shared.peers.lock().hear(heartbeat, &driver.shared.view.borrow());
            }
            machine.handle(started.elapsed(), event, &mut effects);
        }
        if machine.act(&mut effects) {
            driver.publish(&machine);
        }
        effects.drain(..).for_each(|effect| driver.carry_out(effect));
        // This thread also talks to storage and answers calls, however many heartbeats come.
        baton_host::yield_now().await;
    }
}

async fn follow_roster(shared: Arc<Shared>, storage: Storage) {
    let mut roster = storage.roster();
    loop {
        shared.view.send_if_modified(|view| {
            let is_new = roster.view.number > view.number;
            if is_new {
                log_view(&roster.view);
                *view = roster.view.clone();
            }
            is_new
        });
        shared.tell(Event::Roster(roster.clone()));
        roster = storage.watch(&roster).await;
    }
}

fn log_view(view: &View) {
    let nodes: Vec<_> = view.members.iter().map(|member| member.node.0).collect();
    let unretired: Vec<_> = view.unretired.iter().map(|life| life.0).collect();
    tracing::info!(view = %view.number, ?nodes, ?unretired, "new view");
}

/// A life and `Shared` hold each other, and a simulated process must free its memory when killed.
impl Drop for Driver {
    fn drop(&mut self) {
        if let Some(life) = self.shared.life.send_replace(None) {
            life.forget_handlers();
        }
    }
}

impl Driver {
    fn publish(&self, machine: &Machine) {
        let (shared, is_cut_off) = (&self.shared, machine.is_cut_off());
        *shared.sickness.lock() = machine.sickness();
        shared.healthy.store(machine.is_healthy(), Ordering::Relaxed);
        shared.cut_off.send_if_modified(|was| std::mem::replace(was, is_cut_off) != is_cut_off);
        if shared.is_resting.swap(machine.is_resting(), Ordering::Relaxed) && !machine.is_resting()
        {
            shared.peers.lock().end_rest(shared.config.timing.doubt());
            shared.rest_ended.notify_waiters();
        }
    }

    /// A test append is small. It would pass a path that loses large packets for all nodes, and show
    /// the first to meet that fault that it alone is to blame. So large packets must pass too.
    fn test_log(&self) {
        let Some(life) = self.shared.life.borrow().clone() else { return };
        let timing = self.shared.config.timing;
        let worked_within = |time| self.path.worked_at.get().is_some_and(|at| at.elapsed() < time);
        if !worked_within(timing.hiccup()) {
            self.path.test(life.storage(), timing);
        }
        let teams_worked_within = |time| {
            life.storage().block_servers() == 0
                || self.path.teams_worked_at.get().is_some_and(|at| at.elapsed() < time)
        };
        if !teams_worked_within(timing.hiccup()) {
            self.path.test_teams(life.storage(), timing);
        }
        if worked_within(timing.silence) && teams_worked_within(timing.silence) {
            life.test_log();
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let (shared, storage) = (self.shared.clone(), self.storage.clone());
        match effect {
            Effect::Send { heartbeat, to } => self.datagrams.send(&heartbeat, to),
            Effect::AskContacts => {
                spawn(async move { shared.tell(Event::Contacts(storage.contacts().await)) });
            }
            Effect::AskToJoin(joiner) => storage.ask_to_join(joiner),
            Effect::Probe { token, peer } => spawn(async move {
                let path = port::test_path(&peer, &shared.config).await;
                shared.tell(Event::Probed { token, path });
            }),
            Effect::ProbeJoiner { token, peer } => spawn(async move {
                let works = port::probe(&peer, &shared.config).await;
                shared.tell(Event::JoinerProbed { token, works });
            }),
            Effect::HeartbeatsBlocked { node, peer } => tracing::warn!(
                "node {node} asks to join and answers at {peer}, but heartbeats don't pass both ways: \
                 let UDP pass between the nodes' --peer addresses"
            ),
            Effect::TestPaths { peers, storage_too } => spawn(async move {
                let config = &shared.config;
                let members = join_all(peers.iter().map(|peer| port::test_path(peer, config)));
                let storage_fails =
                    async { storage_too && !storage.paths_work(config.timing.silence).await };
                let (members, storage_fails) = join(members, storage_fails).await;
                shared.tell(Event::PathsTested(PathTests { members, storage_fails }));
            }),
            Effect::TestLog => self.test_log(),
            Effect::Swap { next, joiners } => spawn(async move {
                // Whichever offer wins, the roster brings the news.
                if let Err(error) = storage.swap_view(next, &joiners).await {
                    tracing::warn!(%error, "storage refused the next view");
                }
                shared.tell(Event::SwapFinished);
            }),
            Effect::Admitted(id, view) => {
                tracing::info!(life = %id, view = %view.number, "joined the cluster");
                let life = Life::new(id, view, &storage, shared.clone());
                shared.life.send_replace(Some(life));
            }
            Effect::Ended(reason) => {
                let life = shared.life.send_replace(None).expect("only a life can end");
                match reason {
                    EndReason::Left => tracing::info!(life = %life.id(), "left the cluster"),
                    _ => tracing::warn!(life = %life.id(), %reason, "this life has ended"),
                }
                storage.note_end_of_life();
                life.end_for(reason);
            }
            Effect::IdTaken { peer } => tracing::error!(
                "node {} is already running at {peer}, so this process waits: stop one of them, \
                 or give this one another --id",
                shared.config.node
            ),
        }
    }
}
