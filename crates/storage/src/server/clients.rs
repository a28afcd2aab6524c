//! Who is connected, who asks to join, and the view that they have been shown.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::Instant;
use baton_host::observe;
use baton_model::{LifeId, View};
use baton_wire::Sender;

use super::health::Health;
use crate::protocol::{Answer, Purpose, SILENT_BEATS, ToClient};
use crate::{Contact, Error, Joiner, Roster};

/// The sending side of one connection.
pub struct Client {
    pub id: u64,
    pub purpose: Purpose,
    pub sender: Sender,
    pub health: Arc<Health>,
}

impl Client {
    pub fn send(&self, message: &ToClient) {
        self.sender.send(&(self.health.progress(), message));
    }
}

/// The way to answer one request. One that a fence overtakes is dropped unanswered: its sender
/// gets [`ToClient::Fenced`] once the view that fences it is durable.
pub struct Replier {
    pub client: Arc<Client>,
    pub call: u64,
}

impl Replier {
    pub fn reply(self, result: Result<Answer, Error>) {
        self.client.send(&ToClient::Answer(self.call, result));
    }
}

struct Connection {
    client: Arc<Client>,
    joiner: Option<Joiner>,
    silent_beats: u32,
}

struct Heard {
    at: Instant,
    /// The connection of the last heartbeat.
    over: Option<u64>,
}

#[derive(Default)]
pub struct Clients {
    roster: Roster,
    connections: BTreeMap<u64, Connection>,
    heard: BTreeMap<LifeId, Heard>,
}

impl Clients {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn connected(&mut self, client: Arc<Client>) {
        if client.purpose.life().is_some_and(|life| super::is_fenced(&self.roster.view, life)) {
            client.send(&ToClient::Fenced);
        }
        self.connections.insert(client.id, Connection { client, joiner: None, silent_beats: 0 });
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

    /// Shows everyone a view that is durable, and tells the lives that it fences.
    pub fn show(&mut self, view: Arc<View>) {
        view.lives().for_each(|life| observe!("view-member", life.0.into()));
        view.unretired.iter().for_each(|life| observe!("view-unretired", life.0.into()));
        observe!("view", view.last_life.0.into());
        self.heard.retain(|&life, _| view.has(life));
        for life in view.lives() {
            self.heard.entry(life).or_insert(Heard { at: baton_host::now(), over: None });
        }
        for Connection { client, .. } in self.connections.values() {
            if client.purpose.life().is_some_and(|life| super::is_fenced(&view, life)) {
                client.send(&ToClient::Fenced);
            }
        }
        self.roster.view = view.clone();
        self.push_roster(Some(view));
    }

    fn push_roster(&mut self, new_view: Option<Arc<View>>) {
        for connection in self.connections.values_mut() {
            connection.joiner.take_if(|joiner| joiner.is_admitted_by(&self.roster.view));
        }
        let mut joiners: Vec<_> =
            self.connections.values().filter_map(|connection| connection.joiner.clone()).collect();
        joiners.sort();
        joiners.dedup();
        if new_view.is_none() && joiners == self.roster.joiners {
            return;
        }
        self.roster.joiners.clone_from(&joiners);
        let message = ToClient::Roster(new_view, joiners);
        for Connection { client, .. } in self.connections.values() {
            if client.purpose == Purpose::Membership {
                client.send(&message);
            }
        }
    }

    /// Tells every client that the server is alive, and drops those whose heartbeats have stopped.
    pub fn beat(&mut self, disk_full: bool) {
        for Connection { client, silent_beats, .. } in self.connections.values_mut() {
            client.send(&ToClient::Beat { disk_full });
            if client.purpose == Purpose::Membership {
                *silent_beats += 1;
                if *silent_beats > SILENT_BEATS {
                    client.sender.close();
                }
            }
        }
    }

    pub fn close_all(&self) {
        self.connections.values().for_each(|connection| connection.client.sender.close());
    }
}
