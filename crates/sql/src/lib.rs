//! SQL sessions. The public API, ahead of its bodies.
#![allow(unused_variables)]

mod client;

use std::sync::Arc;

pub use baton_catalog::ScramVerifier;
use baton_values::Result;
pub use baton_values::SqlError;
pub use client::*;

pub struct Config {
    pub node: baton_model::NodeId,
    pub first_password: Option<String>,
}
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Statistics {
    pub sessions: u64,
    pub commits: u64,
    pub rollbacks: u64,
    pub latency: [u64; 24],
}
pub struct Engine;
pub struct Attached;
pub struct Session;

impl Engine {
    pub fn new(config: Config) -> Arc<Self> {
        unimplemented!()
    }
    pub fn attach(
        self: &Arc<Self>,
        life: &Arc<baton_membership::Life>,
        cache: &baton_cache::Cache,
        database: &baton_transactions::Database,
    ) -> Attached {
        unimplemented!()
    }
    pub fn is_serving(&self) -> bool {
        unimplemented!()
    }
    pub fn statistics(&self) -> Statistics {
        unimplemented!()
    }
    pub async fn drain(&self) {
        unimplemented!()
    }
    pub async fn verifier(&self, user: &str) -> Result<Option<ScramVerifier>> {
        unimplemented!()
    }
    pub async fn connect(self: &Arc<Self>, parameters: &[(String, String)]) -> Result<Session> {
        unimplemented!()
    }
    pub fn cancel(&self, key: CancelKey) {
        unimplemented!()
    }
}
impl Attached {
    /// Call after `Life::start` and `Database::open`. Returns once sessions are admitted.
    pub async fn serve(self) -> Result<()> {
        unimplemented!()
    }
}
impl Session {
    pub async fn serve(self, client: &mut dyn Client) {
        unimplemented!()
    }
}
pub async fn check_indexes(engine: &Arc<Engine>) -> Result<Vec<String>> {
    unimplemented!()
}
