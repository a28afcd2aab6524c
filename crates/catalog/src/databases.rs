//! Locks, copies and empties whole databases.
//!
//! A database's lock is shared by all databases, as a role's is. A log-in holds it in a weak mode while
//! its session is being listed. So whoever holds it strongly and then finds no session has it to itself.

use std::sync::Arc;

use baton_transactions::{Direction, Sight, Statement, TableLock, Tree, Wait};
use baton_values::{Oid, Result, sql_error};

use crate::routines::name_lock;
use crate::store::{self, Store};
use crate::{Access, Catalog, Directory, OrSqlError, Privileges, Relation};

impl Access {
    /// The OID of the one that it serves.
    pub fn database(&self) -> Oid {
        self.catalog().database
    }

    /// A way into any database for the same transaction. It shares no cache with other sessions.
    pub async fn visit(&self, database: Oid) -> Result<Self> {
        let visitor = Self::new(Catalog::new(database, self.catalog().virtual_tables().to_vec()));
        visitor.set_transaction(Some(self.transaction()));
        visitor.refresh().await.map(|()| visitor)
    }

    /// Fails with `42501` unless the session's role has these on its database.
    pub fn require_on_database(&self, wanted: Privileges) -> Result<()> {
        let directory = self.directory();
        match directory.own_database() {
            Some(it) if !directory.allows(self.role(), wanted, it.owner, &it.acl) => Err(
                sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for database {}", it.name),
            ),
            _ => Ok(()),
        }
    }

    pub async fn lock_database(&self, database: Oid, mode: TableLock) -> Result<()> {
        self.transaction().lock_table(database.into(), mode, Wait::Block).await.or_sql()?;
        self.refresh().await
    }

    /// Makes whoever gives a database this name wait until the transaction ends.
    pub async fn hold_database_name(&self, name: &str) -> Result<()> {
        let (lock, mode) = (name_lock(name.as_bytes()), TableLock::ShareUpdateExclusive);
        self.transaction().lock_table(lock, mode, Wait::Block).await.or_sql()?;
        self.refresh().await
    }

    /// Gives a new database this `directory`, and copies of all else that a template has. Nobody may be
    /// using the template.
    pub async fn copy_database(
        &self,
        template: Oid,
        new: Oid,
        directory: &Directory,
    ) -> Result<()> {
        let transaction = self.transaction();
        let statement = transaction.fresh_statement().await.or_sql()?;
        let (from, to) =
            (Store::new(statement.clone(), template), Store::new(statement.clone(), new));
        to.put_own_directory(directory).await?;
        for key in from.own_keys().await? {
            if key[0] != store::RELATION_PREFIX {
                from.copy_to(&to, &key).await?;
                continue;
            }
            let mut relation = from.get(&key).await?.expect("it was listed");
            match &mut relation {
                Relation::Table(table) => {
                    let table = Arc::make_mut(table);
                    let rows = table.tree;
                    // The new database has no slot.
                    table.publishing.audiences.clear();
                    table.tree = copy_tree(&statement, rows).await?;
                    for index in &mut table.indexes {
                        index.tree = match index.tree == rows {
                            true => table.tree,
                            false => copy_tree(&statement, index.tree).await?,
                        };
                    }
                }
                Relation::Sequence(sequence) => {
                    let connection = transaction.connection();
                    let state = connection.sequence_state(&sequence.counter()).await.or_sql()?;
                    Arc::make_mut(sequence).counter = self.new_oid().await?.into();
                    connection.set_value(&sequence.counter(), state).await.or_sql()?;
                }
                Relation::View(_) | Relation::Virtual(_) | Relation::Composite(_) => {}
            }
            to.put(&key, &relation).await?;
        }
        to.stamp().await
    }

    /// Removes all that is in a database which nobody is using. The directory must be locked.
    pub async fn empty_database(&self, database: Oid) -> Result<()> {
        let store = Store::new(self.transaction().statement(), database);
        for key in store.own_keys().await?.iter().filter(|key| key[0] == store::RELATION_PREFIX) {
            if let Some(relation) = store.get_large(key, Sight::Latest).await? {
                self.free(&relation).await?;
            }
        }
        store.clear().await
    }
}

async fn copy_tree(statement: &Statement, tree: Tree) -> Result<Tree> {
    let copy = async {
        let (transaction, all) = (statement.transaction(), || std::ops::Bound::Unbounded);
        let new = transaction.create_tree().await?;
        let mut loader = transaction.load(new).await?;
        let mut rows = statement.scan(tree, all(), all(), Direction::Forward, Sight::Snapshot);
        while let Some(row) = rows.next().await? {
            loader.push(row.key, row.value).await?;
        }
        loader.finish().await.map(|()| new)
    };
    copy.await.or_sql()
}
