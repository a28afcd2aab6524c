//! A statement looks its names up in the latest definitions. This keeps an older snapshot from reading one
//! relation under a name that stood for another at its time.

use baton_model::Timestamp;
use baton_transactions::{Error, Sight};
use baton_values::{Oid, Result};

use crate::access::NEVER;
use crate::store::{self, Store};
use crate::{Access, Directory, OrSqlError, Relation, Schema};

impl Access {
    /// Fails if others have put `found` in the place of what the name stood for at the plan's snapshot.
    /// A view may take a view's place in a schema of the same name, as it does when it is replaced.
    pub async fn require_no_swap(
        &self,
        qualifier: Option<&str>,
        name: &str,
        found: &Relation,
    ) -> Result<()> {
        if !matches!(found, Relation::Table(_) | Relation::View(_)) || found.is_temporary() {
            return Ok(());
        }
        let defined = self.cached(|cache| Some(cache.relations.get(&found.oid)?.since));
        let mut since = defined.unwrap_or(NEVER).max(self.schemas_since().await?);
        let earlier = self.schemas_for(qualifier)?.into_iter().take_while(|it| *it != found.schema);
        let earlier = earlier.filter(|it| !Schema::is_system(*it) && !Schema::is_temporary(*it));
        let passed = Vec::from_iter(earlier.map(|schema| store::name_key(schema, name)));
        if self.had_any_name(&passed, self.planned_snapshot()).await? {
            since = NEVER;
        }
        if let Some(recording) = &mut *self.recording.borrow_mut() {
            recording.passed_over.extend(passed);
        }
        let Some(snapshot) = self.snapshot_before(since) else { return Ok(()) };
        let is_other = match self.named_at(qualifier, name, Some(snapshot)).await? {
            Some((former, _)) if former.oid == found.oid => false,
            Some((Relation::View(_), schema)) if matches!(found, Relation::View(_)) => {
                schema != self.directory().schema_name(found.schema)
            }
            Some((former, _)) => matches!(former, Relation::Table(_) | Relation::View(_)),
            None => false,
        };
        // If the last commit left the name to something else, the swap is this transaction's own.
        if is_other
            && self.named_at(qualifier, name, None).await?.is_some_and(|it| it.0.oid == found.oid)
        {
            return Err(Error::SnapshotTooOld).or_sql();
        }
        Ok(())
    }

    /// Whether a snapshot shows any of the names with these keys. A name that has been given up leaves no
    /// date behind, and no lock has a version for it, so each run at a snapshot must ask again.
    pub(crate) async fn had_any_name(
        &self,
        keys: &[Vec<u8>],
        at: Option<Timestamp>,
    ) -> Result<bool> {
        if at.is_some() {
            for key in keys {
                if Box::pin(self.committed::<Oid>(key, at)).await?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// No earlier than the last change of the schemas.
    async fn schemas_since(&self) -> Result<Timestamp> {
        let Some(version) = self.directory.borrow().0 else { return Ok(NEVER) };
        match self.cached(|cache| cache.schemas_since) {
            Some((cached, since)) if cached == version => return Ok(since),
            _ => {}
        }
        let read = async |statement: baton_transactions::Statement| {
            let store = Store::new(statement.clone(), self.database());
            match store.get_dated::<Directory>(store::DIRECTORY_KEY, Sight::Snapshot).await? {
                Some((_, Some(committed))) => Ok(committed),
                Some((_, None)) => statement.snapshot().await.or_sql(),
                None => Ok(Timestamp::default()),
            }
        };
        let since = self.transaction().as_onlooker(None, read).await.or_sql()??;
        self.remember(|cache| cache.schemas_since = Some((version, since)));
        Ok(since)
    }

    /// With its schema's name. Without this transaction's changes, at a snapshot or else as last committed.
    async fn named_at(
        &self,
        qualifier: Option<&str>,
        name: &str,
        at: Option<Timestamp>,
    ) -> Result<Option<(Relation, String)>> {
        let viewpoint = self.viewpoint();
        let read = async |statement| {
            let store = Store::new(statement, self.database());
            let then = store.stored_directory(Sight::Snapshot).await?;
            let path = viewpoint.search_path.iter().filter_map(|it| self.schema_in_path(&then, it));
            let schemas = match qualifier {
                Some(schema) => Vec::from_iter(then.schema_named(schema).map(|it| it.oid)),
                None => path.collect(),
            };
            for schema in schemas {
                let key = store::name_key(schema, name);
                if let Some((oid, _)) = store.get_dated::<Oid>(&key, Sight::Snapshot).await? {
                    let found = store.get_dated(&store::relation_key(oid), Sight::Snapshot).await?;
                    return Ok(
                        found.map(|(relation, _)| (relation, then.schema_name(schema).into()))
                    );
                }
            }
            Ok(None)
        };
        self.transaction().as_onlooker(at, read).await.or_sql()?
    }
}
