//! The small database that a generated one grows from.
//!
//! A storage server and a node run in this process for a moment, on a temporary folder. The node
//! creates the empty tables by SQL, and a backup gives their blocks. So the generator knows nothing
//! of how roles, definitions and sequences are stored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Context as _, Result};
use baton_backup::{Backup, Location, Sizes};
use baton_bench::Size;
use baton_catalog::{Relation, Table};
use baton_model::{BlockId, Level, LifeId, NodeId, Page, Timestamp};
use baton_node::Node;
use baton_sql::{Client, Disconnected, Reply, Request, Requests, SqlError};
use baton_storage::{Server, ServerConfig, Storage};
use baton_wire::Secret;
use serde::{Deserialize, Serialize};

pub const BLOCK_SIZE: usize = 8192;
const ANY_PORT: &str = "127.0.0.1:0";
const START_TIME: Duration = Duration::from_secs(60);

/// All that machines must share to build parts of one database.
#[derive(Serialize, Deserialize)]
pub struct Template {
    pub size: Size,
    pub(crate) pages: BTreeMap<BlockId, Page>,
    pub(crate) last_life: LifeId,
    pub(crate) level: Level,
    pub(crate) clock: Timestamp,
    relations: Vec<Vec<u8>>,
}

impl Template {
    /// `password` becomes the superuser's.
    pub async fn create(size: Size, password: String) -> Result<Self> {
        let folder = tempfile::tempdir().context("cannot make a temporary folder")?;
        let secret = Secret::new(&format!("{:032x}", random_u128()));
        let tiny =
            ServerConfig::tiny(folder.path().join("data"), ANY_PORT, secret.clone(), BLOCK_SIZE);
        let config = ServerConfig { dependencies: baton_log::Append::dependencies, ..tiny };
        let server = Server::start(config).await?;
        let address = server.local_addr().to_string();

        let mut membership =
            baton_membership::Config::new(NodeId(1), &address, ANY_PORT, secret.clone());
        membership.sql = ANY_PORT.into();
        let mut config = baton_node::Config::new(membership);
        config.first_password = Some(password);
        let node = Node::start(config).await?;
        let serving = async {
            while !node.engine().is_serving() {
                baton_host::sleep(Duration::from_millis(5)).await;
            }
        };
        baton_host::timeout(START_TIME, serving).await.ok().context("the node did not start")?;
        let query = Request::Query(baton_bench::definitions(size).into());
        let mut script = Script { query: Some(query), is_answered: false, error: None };
        node.engine().connect("baton", None, None, &[]).await?.serve(&mut script).await;
        script.error.map_or(Ok(()), Err).context("cannot create the tables")?;
        let relations = baton_sql::relations(node.engine()).await?;
        let relations = relations.iter().map(Relation::to_bytes).collect();
        node.leave().await;

        let store = Location::Folder(folder.path().join("backup")).create()?;
        let storage = Storage::connect(&address, &secret).await?;
        baton_backup::take(&storage, &store, Sizes::default(), &|_, _| {}).await?;
        let (backup, mut pages) = (Backup::open(store).await?, BTreeMap::new());
        let keep = async |batch: Vec<Page>| {
            pages.extend(batch.into_iter().map(|page| (page.id, page)));
            Ok(())
        };
        backup.rebuild(&|_, _| {}, keep).await?;
        let (last_life, clock) = (backup.manifest.last_life, backup.manifest.clock);
        Ok(Self { size, pages, last_life, clock, level: backup.manifest.level(), relations })
    }

    pub(crate) fn tables(&self) -> Result<Vec<Arc<Table>>> {
        let mut tables = Vec::new();
        for bytes in &self.relations {
            if let Relation::Table(table) = Relation::from_bytes(bytes)? {
                tables.push(table);
            }
        }
        Ok(tables)
    }
}

fn random_u128() -> u128 {
    let mut bytes = [0; 16];
    baton_host::fill_random(&mut bytes);
    u128::from_le_bytes(bytes)
}

/// A client that sends one query, and leaves.
struct Script {
    query: Option<Request>,
    is_answered: bool,
    error: Option<SqlError>,
}

impl Client for Script {
    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        into: &mut Requests,
    ) -> Poll<Result<(), Disconnected>> {
        match self.query.take() {
            Some(query) => into.push_back(query),
            None if self.is_answered => return Poll::Ready(Err(Disconnected)),
            // Leaving now would cancel the query. The session asks again once it has answered.
            None => return Poll::Pending,
        }
        Poll::Ready(Ok(()))
    }

    fn reply(&mut self, reply: Reply<'_>) {
        match reply {
            Reply::Error(error) | Reply::Fatal(error) => self.error = Some(error.clone()),
            Reply::ReadyForQuery(_) => self.is_answered = self.query.is_none(),
            _ => {}
        }
    }

    fn buffered(&self) -> usize {
        0
    }

    fn retract(&mut self, _: usize) {}

    fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        Poll::Ready(Ok(()))
    }
}
