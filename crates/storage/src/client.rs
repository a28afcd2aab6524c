//! The client. It reconnects and resends by itself, so an outage of storage is only a delay.
#![allow(unused_variables, clippy::manual_async_fn)]

use std::ops::Range;
use std::sync::Arc;

use baton_model::{BlockId, LifeId, Lsn, Page, Timestamp, Version, View};
use bytes::Bytes;

use crate::{Contact, Error, Joiner, Roster, Swap};

#[derive(Debug, thiserror::Error)]
#[error("cannot connect to storage")]
pub struct ConnectError;

/// The unfenced part of storage. Its connection lives on the thread that made it.
#[derive(Clone)]
pub struct Storage;

impl Storage {
    pub fn block_size(&self) -> usize {
        unimplemented!()
    }
    /// Whether the connection is up, and the server answers its heartbeats.
    pub fn is_connected(&self) -> bool {
        unimplemented!()
    }
    /// The latest roster that the server has pushed.
    pub fn roster(&self) -> Roster {
        unimplemented!()
    }
    /// Waits until the roster differs from `known`.
    pub async fn watch(&self, known: &Roster) -> Roster {
        unimplemented!()
    }
    /// The current view, by a round trip.
    pub async fn view(&self) -> Arc<View> {
        unimplemented!()
    }
    /// Installs `next` if it follows the current view and exactly `joiners` are asking to join.
    pub async fn swap_view(&self, next: View, joiners: &[Joiner]) -> Result<Swap, Error> {
        unimplemented!()
    }
    /// Keeps asking to join, across reconnections, until admitted or called with `None`.
    pub fn ask_to_join(&self, joiner: Option<Joiner>) {
        unimplemented!()
    }
    /// How well storage hears each member, by one cheap round trip.
    pub async fn contacts(&self) -> Vec<Contact> {
        unimplemented!()
    }
    /// Opens the connections of an admitted life, on the workers.
    pub fn session(&self, life: LifeId) -> Session {
        unimplemented!()
    }
}

/// One life's access to storage.
#[derive(Clone)]
pub struct Session;

impl Session {
    pub fn life(&self) -> LifeId {
        unimplemented!()
    }
    pub fn block_size(&self) -> usize {
        unimplemented!()
    }
    /// Fails every present and future call with `Error::Fenced`.
    pub fn close(&self) {
        unimplemented!()
    }
    /// Whether the server is out of room. New writing transactions should then be refused.
    pub fn is_disk_full(&self) -> bool {
        unimplemented!()
    }
    pub async fn read_block(&self, id: BlockId) -> Result<Page, Error> {
        unimplemented!()
    }
    pub async fn write_blocks(&self, pages: Vec<Page>) -> Result<(), Error> {
        unimplemented!()
    }
    pub async fn stored_versions(&self, ids: Vec<BlockId>) -> Result<Vec<Version>, Error> {
        unimplemented!()
    }
    /// Sent when called. A log starts at `Lsn(0)`, and `at` is where the last append ended.
    pub fn append(
        &self,
        at: Lsn,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        async { unimplemented!() }
    }
    /// Drops the appends that end at or before `before`.
    pub async fn trim(&self, before: Lsn) -> Result<(), Error> {
        unimplemented!()
    }
    pub async fn log_extent(&self, life: LifeId) -> Result<Range<Lsn>, Error> {
        unimplemented!()
    }
    /// The whole appends that begin in `range`.
    pub async fn read_log(&self, life: LifeId, range: Range<Lsn>) -> Result<Vec<Bytes>, Error> {
        unimplemented!()
    }
    /// Sent when called. Returns the first of `count` fresh timestamps.
    pub fn tick(
        &self,
        count: u32,
    ) -> impl Future<Output = Result<Timestamp, Error>> + Send + use<> {
        async { unimplemented!() }
    }
}
