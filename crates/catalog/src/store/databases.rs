//! How several databases share the root tree.
//!
//! The first database's keys are as the table in the parent module gives them. Any other's have `x` and
//! its OID in front, unless they are about the whole cluster.

use std::borrow::Cow;
use std::ops::Bound;

use baton_transactions::{Direction, Sight};
use baton_values::Result;

use super::{DIRECTORY_KEY, SETTINGS_KEY, STAMP_PREFIX, Store};
use crate::{Database, Directory, FIRST_DATABASE, OrSqlError};

const DATABASE_PREFIX: u8 = b'x';
/// The first bytes of the keys that are about the whole cluster.
const SHARED: &[u8] = b"ijklmstuvxyz";

impl Store {
    pub(super) fn placed<'k>(&self, key: &'k [u8]) -> Cow<'k, [u8]> {
        match self.database == FIRST_DATABASE || SHARED.contains(&key[0]) {
            true => key.into(),
            false => [&[DATABASE_PREFIX], &self.database.to_be_bytes()[..], key].concat().into(),
        }
    }

    fn of_first(&self) -> Self {
        Self::new(self.statement.clone(), FIRST_DATABASE)
    }

    /// Without the transaction's postponed changes.
    pub async fn stored_directory(&self, sight: Sight) -> Result<Directory> {
        let mut directory: Directory =
            self.of_first().get_in(DIRECTORY_KEY, sight).await?.unwrap_or_default();
        if self.database != FIRST_DATABASE {
            let own = self
                .get_in(DIRECTORY_KEY, sight)
                .await?
                .unwrap_or_else(Directory::of_empty_database);
            directory = Directory { roles: directory.roles, databases: directory.databases, ..own };
        }
        // A session can't drop its own database, so only an earlier release stores an empty list.
        if directory.databases.is_empty() {
            directory.databases = Database::initial(baton_values::Ctype::C);
        }
        let settings = self.get_in(SETTINGS_KEY, sight).await?.unwrap_or_default();
        Ok(Directory { settings, database: self.database, ..directory })
    }

    pub async fn put_directory(&self, old: &Directory, new: &Directory) -> Result<()> {
        self.put_own_directory(new).await?;
        if self.database != FIRST_DATABASE
            && (&new.roles, &new.databases) != (&old.roles, &old.databases)
        {
            let (first, roles, databases) =
                (self.of_first(), new.roles.clone(), new.databases.clone());
            let its_own = first.stored_directory(Sight::Latest).await?;
            first.put_own_directory(&Directory { roles, databases, ..its_own }).await?;
        }
        if new.settings != old.settings {
            self.put(SETTINGS_KEY, &new.settings).await?;
        }
        Ok(())
    }

    pub async fn put_own_directory(&self, directory: &Directory) -> Result<()> {
        let mut own = directory.without_temporary();
        if self.database != FIRST_DATABASE {
            (own.roles, own.databases) = Default::default();
        }
        self.put(DIRECTORY_KEY, &own).await
    }

    /// The keys of the database's records, apart from its directory and its stamps.
    pub async fn own_keys(&self) -> Result<Vec<Vec<u8>>> {
        let (first, last) = (self.placed(&[0]).into_owned(), self.placed(&[u8::MAX]).into_owned());
        let (prefix, mut keys) = (first.len() - 1, Vec::new());
        let (from, to) = (Bound::Included(first), Bound::Included(last));
        let mut scan = self.statement.scan(self.tree, from, to, Direction::Forward, Sight::Latest);
        while let Some(entry) = scan.next().await.or_sql()? {
            let key = &entry.key[prefix..];
            if !SHARED.contains(&key[0]) && key != DIRECTORY_KEY && key[0] != STAMP_PREFIX {
                keys.push(key.to_vec());
            }
        }
        Ok(keys)
    }

    /// Removes all of the database's records, but for what they hold for the whole cluster.
    pub async fn clear(&self) -> Result<()> {
        for key in self.own_keys().await? {
            self.delete(&key).await?;
        }
        for stamp in self.list(STAMP_PREFIX, Sight::Latest).await? {
            self.delete(&super::stamp_key(&[STAMP_PREFIX], stamp)).await?;
        }
        if self.database != FIRST_DATABASE {
            return self.delete(DIRECTORY_KEY).await;
        }
        let Directory { roles, databases, .. } = self.stored_directory(Sight::Latest).await?;
        self.put_own_directory(&Directory { roles, databases, ..Directory::of_empty_database() })
            .await
    }
}
