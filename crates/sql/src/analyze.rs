//! `ANALYZE`, and the task that keeps statistics fresh without it.

use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Catalog, Relation};
use baton_transactions::{Sight, TableLock, Timeouts, Wait};
use baton_values::{Oid, Result, sql_error};

use crate::engine::{Service, commit};
use crate::environment::Environment;

const PERIOD: Duration = Duration::from_secs(5);
/// How long it waits for a transaction that has run `ANALYZE`, or for a block, with the table's lock.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));

/// Analyzes these relations, or else all, as far as they are the user's own tables.
pub(crate) async fn run(env: &Environment, named: Vec<Relation>) -> Result<()> {
    let (access, warns) = (&env.access, !named.is_empty());
    let relations = if warns { named } else { access.all_relations(Sight::Latest).await?.to_vec() };
    let tables = relations.iter().filter(|it| matches!(it, Relation::Table(_)));
    for relation in tables.filter(|it| !access.is_anothers_temporary(it)) {
        if !access.directory().acts_as(access.role(), relation.owner) {
            if warns {
                let reason = "only table or database owner can analyze it";
                env.notice(sql_error!(WARNING, "skipping \"{}\" --- {reason}", relation.name));
            }
        } else if let Some(Relation::Table(table)) =
            access.by_oid(relation.oid, TableLock::AccessShare, Wait::Block).await?
        {
            access.analyze(&table).await?;
            for partition in table.partitions().filter(|_| warns) {
                access.analyze(&access.table(partition, TableLock::AccessShare).await?).await?;
            }
        }
    }
    Ok(())
}

/// Runs for as long as the life does.
pub(crate) async fn keep_fresh(service: Arc<Service>) {
    loop {
        baton_host::sleep(PERIOD).await;
        for catalog in service.catalogs() {
            for (table, leaves) in catalog.tables_to_watch(&service.database) {
                if let Err(error) = Box::pin(watch(&service, &catalog, table, leaves)).await {
                    tracing::debug!(table, cause = error.message, "statistics stay stale for now");
                }
                baton_host::yield_now().await;
            }
        }
    }
}

async fn watch(service: &Service, catalog: &Arc<Catalog>, table: Oid, leaves: f64) -> Result<()> {
    let access = service.begin_in(catalog);
    let transaction = access.transaction();
    transaction
        .connection()
        .set_timeouts(Timeouts { lock: Some(PATIENCE.0), ..Timeouts::default() });
    transaction.connection().start_request(Some(PATIENCE.1));
    access.watch(table, leaves).await.inspect_err(|_| transaction.rollback())?;
    match transaction.xid_if_assigned() {
        Some(_) => commit(&access).await,
        None => {
            transaction.rollback();
            Ok(())
        }
    }
}
