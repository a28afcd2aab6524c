//! Who is connected, who asks to join, and the view and the seats that they have been shown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_host::Instant;
use baton_host::observe;
use baton_model::LifeId;
use baton_wire::Sender;
use tokio::sync::oneshot;

use super::buffers::{Account, Buffers, Promise};
use super::health::Health;
use super::mirror::Place;
use crate::agreement::Decree;
use crate::history::History;
use crate::protocol::{Answer, Greeting, Purpose, SILENT_BEATS, ToClient};
use crate::seats::{Incarnation, Seats};
use crate::{Contact, Error, Joiner};

/// One connection.
pub struct Client {
    pub id: u64,
    pub purpose: Purpose,
    pub sender: Sender,
    pub health: Arc<Health>,
    pub account: Arc<Account>,
}

impl Client {
    pub fn new(
        id: u64,
        purpose: Purpose,
        sender: Sender,
        health: Arc<Health>,
        buffers: &Arc<Buffers>,
    ) -> Arc<Self> {
        let account = Account::open(buffers, purpose);
        Arc::new(Self { id, purpose, sender, health, account })
    }

    pub fn send(&self, message: &ToClient) {
        self.sender.send(&(self.health.progress(), message));
    }

    fn tell_if_fenced(&self, decree: &Decree) {
        let is_fenced = self.purpose.life().is_some_and(|life| decree.view.fences(life));
        if is_fenced && !baton_host::planted!("rule-1-no-fence") {
            self.send(&ToClient::Fenced);
        }
    }
}

/// The way to answer one request. One that a fence overtakes is dropped unanswered: its sender
/// gets [`ToClient::Fenced`] once the view that fences it is durable.
pub enum Replier {
    Client {
        client: Arc<Client>,
        call: u64,
        _room: Promise,
    },
    /// A task of this server.
    Own(oneshot::Sender<Result<Answer, Error>>),
}

impl Replier {
    pub fn reply(self, result: Result<Answer, Error>) {
        match self {
            Self::Client { client, call, .. } => client.send(&ToClient::Answer(call, result)),
            Self::Own(task) => drop(task.send(result)),
        }
    }
}

struct Connection {
    client: Arc<Client>,
    joiner: Option<Joiner>,
    silent_beats: u32,
    /// The bytes that had come by the last beat.
    received: u64,
}

struct Heard {
    at: Instant,
    /// The connection of the last heartbeat.
    over: Option<u64>,
}

#[derive(Default)]
pub struct Clients {
    decree: Arc<Decree>,
    /// In order.
    joiners: Vec<Joiner>,
    seats: Seats,
    /// Whose answers these connections carry.
    incarnation: Incarnation,
    /// Until it is, only the other mirrors are served.
    is_seated: bool,
    connections: BTreeMap<u64, Connection>,
    heard: BTreeMap<LifeId, Heard>,
}

impl Clients {
    /// Those of a block server, which has no part in the view.
    pub fn of_block_server(incarnation: Incarnation) -> Self {
        Self { incarnation, is_seated: true, ..Self::default() }
    }

    pub fn decree(&self) -> &Arc<Decree> {
        &self.decree
    }

    pub fn joiners(&self) -> &[Joiner] {
        &self.joiners
    }

    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn is_seated(&self) -> bool {
        self.is_seated
    }

    pub fn set_seated(&mut self, is_seated: bool) {
        self.is_seated = is_seated;
        self.disconnect(|purpose| !is_seated && !purpose.is_between_mirrors());
    }

    /// Greets a client and adds it, unless the server has lost its seat meanwhile.
    pub fn welcome(&mut self, client: &Arc<Client>, history: &History) -> bool {
        if !self.is_seated && !client.purpose.is_between_mirrors() {
            return false;
        }
        let witness = history.witness(self.incarnation, client.health.progress());
        client.sender.send(&Greeting::Ok(witness));
        client.send(&ToClient::Seats(self.seats.clone()));
        if client.purpose == Purpose::Membership {
            client.send(&ToClient::Roster(Some(self.decree.clone()), self.joiners.clone()));
        }
        client.tell_if_fenced(&self.decree);
        let connection =
            Connection { client: client.clone(), joiner: None, silent_beats: 0, received: 0 };
        self.connections.insert(client.id, connection);
        true
    }

    pub fn disconnected(&mut self, id: u64) {
        self.connections.remove(&id);
        self.push_roster(None);
    }

    pub fn heartbeat(&mut self, id: u64, life: Option<LifeId>) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.silent_beats = 0;
        }
        if let Some(heard) = life.and_then(|life| self.heard.get_mut(&life)) {
            // A heartbeat on an abandoned connection can arrive after one on its replacement.
            *heard = Heard { at: baton_host::now(), over: heard.over.max(Some(id)) };
        }
    }

    pub fn asks_to_join(&mut self, id: u64, joiner: Option<Joiner>) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.joiner = joiner;
            self.push_roster(None);
        }
    }

    pub fn contacts(&self) -> Vec<Contact> {
        let contact = |(&life, heard): (&LifeId, &Heard)| Contact {
            life,
            closed: heard.over.is_some_and(|id| !self.connections.contains_key(&id)),
            silent_for: heard.at.elapsed(),
        };
        self.heard.iter().map(contact).collect()
    }

    /// Shows everyone the seats as they have been saved.
    pub fn show_seats(&mut self, place: &Place) {
        // A save that was stuck may be older than a claim that has been shown meanwhile.
        let mut seats = place.seats.clone();
        if seats.len() == self.seats.len() {
            seats.merge(&self.seats);
        }
        if self.seats == seats {
            return;
        }
        observe!("mirrors", seats.len() as u64);
        self.seats = seats;
        let message = ToClient::Seats(self.seats.clone());
        self.connections.values().for_each(|connection| connection.client.send(&message));
        let own = place.seat.map(|seat| self.seats.incarnation(seat));
        if own == Some(place.claimed) && self.incarnation != place.claimed {
            self.incarnation = place.claimed;
            self.disconnect(|_| true);
        }
    }

    /// Shows everyone a decree that is decided, and tells the lives that it fences.
    pub fn show(&mut self, decree: Arc<Decree>) {
        let view = &decree.view;
        view.lives().for_each(|life| observe!("view-member", life.0.into()));
        for (life, extent) in &decree.ended {
            observe!("view-unretired", life.0.into(), extent.end.0);
        }
        observe!("view-level", view.level.0.into());
        observe!("view", decree.number, view.last_life.0.into());
        self.heard.retain(|&life, _| view.has(life));
        for life in view.lives() {
            self.heard.entry(life).or_insert(Heard { at: baton_host::now(), over: None });
        }
        self.connections.values().for_each(|connection| connection.client.tell_if_fenced(&decree));
        self.decree = decree.clone();
        self.push_roster(Some(decree));
    }

    fn push_roster(&mut self, decree: Option<Arc<Decree>>) {
        for connection in self.connections.values_mut() {
            connection.joiner.take_if(|joiner| joiner.is_admitted_by(&self.decree.view));
        }
        let mut joiners: Vec<_> =
            self.connections.values().filter_map(|connection| connection.joiner.clone()).collect();
        joiners.sort();
        joiners.dedup();
        if decree.is_none() && joiners == self.joiners {
            return;
        }
        self.joiners.clone_from(&joiners);
        let message = ToClient::Roster(decree, joiners);
        for Connection { client, .. } in self.connections.values() {
            if client.purpose == Purpose::Membership {
                client.send(&message);
            }
        }
    }

    pub fn announce(&self, disk_full: bool) {
        let beat = ToClient::Beat { disk_full, hears_nothing: false };
        self.connections.values().for_each(|any| any.client.send(&beat));
    }

    /// Tells every client that the server is alive, and drops those whose heartbeats have stopped.
    pub fn beat(&mut self, disk_full: bool) {
        for Connection { client, silent_beats, received, .. } in self.connections.values_mut() {
            let before = std::mem::replace(received, client.sender.received());
            let hears_nothing = before == *received && client.account.is_listened_to.load(Relaxed);
            client.account.settle(&client.sender);
            client.send(&ToClient::Beat { disk_full, hears_nothing });
            if client.purpose == Purpose::Membership {
                *silent_beats += 1;
                if *silent_beats > SILENT_BEATS {
                    client.sender.close();
                }
            }
        }
    }

    pub fn disconnect(&self, chosen: impl Fn(Purpose) -> bool) {
        let clients = self.connections.values().map(|connection| &connection.client);
        clients.filter(|client| chosen(client.purpose)).for_each(|client| client.sender.close());
    }
}
