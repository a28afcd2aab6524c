//! What a sample says about a table's rows. It only guides the planner, so it may be stale or lost.
//!
//! Each node samples the large tables that it uses, and keeps what it finds in memory. Statistics quote
//! values, which must not outlast their erasure. So only a table's size is stored, as its [`Survey`],
//! and a newer one tells the other nodes to sample again. No writer counts anything: a node notices
//! from the inner blocks in its cache that a table has outgrown its survey.

mod column;
mod sample;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use baton_model::HashMap;
use baton_transactions::{Database, Sight, TableLock, Wait};
use baton_values::{Oid, Result};
use parking_lot::{Mutex, RwLock};

pub use column::ColumnStatistics;

use crate::store;
use crate::{Access, Catalog, Relation, Table};

/// A smaller table is sampled only by `ANALYZE`.
const FEWEST_LEAVES: f64 = 16.0;
/// A sample is stale once its table has grown or shrunk by this factor.
const STALE_FACTOR: f64 = 1.3;
/// It is also stale after a time, which doubles with each sample that finds much the same number of rows.
/// So rows that were not yet committed are soon counted.
const LIFETIMES: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(3600));

/// The size of a table, and when that was found.
#[derive(Clone, Debug, PartialEq)]
pub struct Survey {
    pub table: Oid,
    /// The ID of the tree that was sampled.
    pub(crate) tree: u64,
    pub rows: f64,
    pub leaves: f64,
    /// In microseconds since 1970.
    pub taken: u64,
    pub(crate) lifetime_seconds: u64,
}

#[derive(Debug)]
pub struct TableStatistics {
    pub survey: Survey,
    columns: Vec<ColumnStatistics>,
    /// The sample may have rows that were not committed, so it may guide plans but not be shown.
    is_private: bool,
}

/// Those that one node's plans use.
#[derive(Default)]
pub(crate) struct KnownStatistics {
    tables: RwLock<HashMap<Oid, Arc<TableStatistics>>>,
    /// What [`Catalog::tables_to_watch`] last gave, with their partitions.
    pub(crate) watched: Mutex<Vec<Oid>>,
    changes: AtomicU64,
}

fn now() -> u64 {
    baton_host::wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn are_alike(one: f64, other: f64) -> bool {
    one.max(other) <= STALE_FACTOR * one.min(other)
}

impl Survey {
    pub fn is_of(&self, table: &Table) -> bool {
        self.tree == table.tree.id.0
    }

    fn is_stale(&self, leaves: f64) -> bool {
        let age = Duration::from_micros(now().abs_diff(self.taken));
        age.as_secs() >= self.lifetime_seconds || !are_alike(self.leaves, leaves)
    }
}

impl TableStatistics {
    pub fn column(&self, table: &Table, at: usize) -> Option<&ColumnStatistics> {
        let found = &self.columns[self.columns.binary_search_by_key(&at, |it| it.column).ok()?];
        table
            .columns
            .get(at)
            .filter(|column| !column.dropped && column.ty == found.ty)
            .and(Some(found))
    }
}

impl Catalog {
    pub fn statistics(&self, table: &Table) -> Option<Arc<TableStatistics>> {
        self.statistics.tables.read().get(&table.oid).filter(|it| it.survey.is_of(table)).cloned()
    }

    /// Differs whenever [`Self::statistics`] may.
    pub fn statistics_version(&self) -> u64 {
        self.statistics.changes.load(Ordering::Acquire)
    }

    /// The large tables that this node has been using, with a guess at their leaves. It reads nothing.
    pub fn tables_to_watch(&self, database: &Database) -> Vec<(Oid, f64)> {
        let (definitions, known) = (self.committed.read(), &mut *self.statistics.tables.write());
        known.retain(|table, _| definitions.relations.contains_key(table));
        let guess = |oid| match &definitions.relations.get(&oid)?.relation {
            Relation::Table(table) => database.forest().guess_leaves(table.tree),
            _ => None,
        };
        let sized = definitions.relations.values().filter_map(|cached| {
            let Relation::Table(table) = &cached.relation else { return None };
            let leaves = table.with_partitions().filter_map(guess).reduce(|a, b| a + b)?;
            let earlier = known.get(&table.oid).filter(|it| it.survey.is_of(table));
            let most = earlier.map_or(leaves, |it| it.survey.leaves.max(leaves));
            (most >= FEWEST_LEAVES && !table.is_temporary()).then_some((table, leaves))
        });
        let sized = Vec::from_iter(sized);
        *self.statistics.watched.lock() =
            sized.iter().flat_map(|(table, _)| table.with_partitions()).collect();
        sized.iter().map(|(table, leaves)| (table.oid, *leaves)).collect()
    }

    fn adopt(&self, statistics: TableStatistics) -> Arc<TableStatistics> {
        let statistics = Arc::new(statistics);
        self.statistics.tables.write().insert(statistics.survey.table, statistics.clone());
        self.statistics.changes.fetch_add(1, Ordering::Release);
        statistics
    }
}

impl Access {
    /// Samples a table whose lock is held, and stores its survey.
    pub async fn analyze(&self, table: &Arc<Table>) -> Result<()> {
        let (earlier, mut found) = (self.survey(table).await?, self.sample(table, now()).await?);
        let survey = &mut found.survey;
        if let Some(earlier) = earlier
            && are_alike(earlier.rows, survey.rows)
            && are_alike(earlier.leaves, survey.leaves)
        {
            survey.lifetime_seconds = LIFETIMES.1.as_secs().min(2 * earlier.lifetime_seconds);
        }
        self.store().put(&store::survey_key(table.oid), &self.catalog().adopt(found).survey).await
    }

    /// Brings this node's statistics of a table with about so many leaves up to date.
    pub async fn watch(&self, table: Oid, leaves: f64) -> Result<()> {
        let Some(Relation::Table(seen)) = self.last_seen(table) else { return Ok(()) };
        let fresh = self.survey(&seen).await?.filter(|survey| !survey.is_stale(leaves));
        if fresh.as_ref().is_some_and(|survey| self.sample_behind(&seen, survey).is_some()) {
            return Ok(());
        }
        self.refresh().await?;
        match self.by_oid(table, TableLock::AccessShare, Wait::Later).await? {
            Some(Relation::Table(table)) if fresh.is_some() => {
                self.statistics(&table).await.map(drop)
            }
            Some(Relation::Table(table)) => self.analyze(&table).await,
            _ => Ok(()),
        }
    }

    /// Those that may be shown of a table that has a survey. Its lock is held.
    pub async fn statistics(&self, table: &Arc<Table>) -> Result<Option<Arc<TableStatistics>>> {
        let Some(survey) = self.survey(table).await? else { return Ok(None) };
        Ok(Some(match self.sample_behind(table, &survey) {
            Some(known) => known,
            None => self.catalog().adopt(self.sample(table, survey.taken).await?),
        }))
    }

    /// The sample of committed rows that this node has taken for a survey.
    fn sample_behind(&self, table: &Table, survey: &Survey) -> Option<Arc<TableStatistics>> {
        self.catalog()
            .statistics(table)
            .filter(|it| it.survey.taken == survey.taken && !it.is_private)
    }

    async fn sample(&self, table: &Arc<Table>, taken: u64) -> Result<TableStatistics> {
        let sample::Findings { rows, leaves, columns } = sample::examine(self, table).await?;
        let (tree, lifetime_seconds) = (table.tree.id.0, LIFETIMES.0.as_secs());
        let survey = Survey { table: table.oid, tree, rows, leaves, taken, lifetime_seconds };
        let is_private = self.transaction().xid_if_assigned().is_some()
            && !baton_host::planted!("statistics-show-uncommitted-rows");
        Ok(TableStatistics { survey, columns, is_private })
    }

    async fn survey(&self, table: &Table) -> Result<Option<Survey>> {
        let stored = self.store().get::<Survey>(&store::survey_key(table.oid)).await?;
        Ok(stored.filter(|survey| survey.is_of(table)))
    }

    /// Those of all tables, in the order of their OIDs.
    pub async fn surveys(&self) -> Result<Vec<Survey>> {
        self.store().list(store::SURVEY_PREFIX, Sight::Latest).await
    }
}
