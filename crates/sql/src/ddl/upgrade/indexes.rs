//! Mends the indexes whose expressions may give other values than when an earlier release filled
//! them.

use baton_catalog::{IndexState, OrSqlError, Rows, Scan, Semantics, Wanted};
use baton_query::TableExpressions;
use baton_syntax::SettingScope;
use baton_transactions::{Direction, Sight, TableLock, Wait};
use baton_values::{Result, SqlError, SqlState, quote_ident};

use super::Pauses;
use crate::ddl::Draft;

/// Whether it is a row's values that keep it out of an index, which must not keep the rest of the
/// database from being served.
fn is_fault_of_row(error: &SqlError) -> bool {
    !error.state.is_trouble_of_cluster() && error.state != SqlState::DATA_CORRUPTED
}

impl Draft<'_> {
    pub(super) async fn check_index(
        &mut self,
        at: usize,
        has_room: bool,
        pauses: &mut Pauses,
    ) -> Result<()> {
        tracing::info!(index = self.table.indexes[at].name, "checking an earlier release's index");
        let mend = async |draft: &mut Self| {
            draft.table.indexes[at].state = IndexState::Ready;
            match draft.index_agrees(at).await? {
                true => draft.note_agreement(at).await,
                false => draft.mend_index(at, has_room).await,
            }
        };
        match self.persist(pauses, mend).await? {
            Ok(()) => Ok(()),
            Err(error) if error.state == SqlState::DISK_FULL && has_room => Err(error),
            Err(error) => self.set_aside(at, &error.message).await,
        }
    }

    /// The index keeps its entries. They may well be right, and then tell a duplicate for what it is.
    async fn set_aside(&mut self, at: usize, cause: &str) -> Result<()> {
        let index = &mut self.table.indexes[at];
        index.state = if index.is_unique() { IndexState::Doubted } else { IndexState::Building };
        tracing::warn!(
            index = index.name,
            cause,
            "an index may disagree with its table, and no query will use it. If it is unique, it \
             takes no new key: remove the cause and run REINDEX"
        );
        self.save().await
    }

    pub(super) async fn note_agreement(&mut self, at: usize) -> Result<()> {
        let checked_at = self.env.statement().snapshot().await.or_sql()?;
        let index = &mut self.table.indexes[at];
        (index.computed_by, index.complete_since) = (Semantics::CURRENT, Some(checked_at));
        self.save().await
    }

    async fn index_agrees(&self, at: usize) -> Result<bool> {
        match self.compare_index(at).await {
            // The trouble may be the index's own, which a rebuild ends.
            Err(error) if error.state != SqlState::ADMIN_SHUTDOWN => Ok(false),
            outcome => outcome,
        }
    }

    pub(super) async fn compare_index(&self, at: usize) -> Result<bool> {
        let mut alone = self.table.clone();
        for (other, _) in self.table.secondary_indexes().filter(|(other, _)| *other != at) {
            alone.indexes[other].state = IndexState::Abandoned;
        }
        let expressions = TableExpressions::bind(&**self.env, &self.snapshot()).await?;
        loop {
            return match Rows::new(&alone, &self.env.statement()).verify(&expressions).await {
                Err(error)
                    if error.state.code().starts_with("42") && self.widen_path(at).await? =>
                {
                    continue;
                }
                problems => Ok(problems?.is_empty()),
            };
        }
    }

    /// A body may rely on the path of the sessions that write the table. So this appends the schemas of the
    /// table and of the index's functions. False if the path has them all.
    async fn widen_path(&self, at: usize) -> Result<bool> {
        let (access, mut schemas) = (&self.env.access, vec![self.table.schema]);
        for oid in self.table.indexes[at].expressions().flat_map(|sql| sql.objects()) {
            schemas.extend(access.find_routine(oid).await?.map(|routine| routine.schema));
        }
        let (directory, before) = (access.directory(), access.viewpoint());
        let names = schemas.iter().map(|oid| directory.schema_name(*oid).to_owned());
        let missing = Vec::from_iter(names.filter(|name| !before.search_path.contains(name)));
        let path =
            Vec::from_iter(before.search_path.iter().chain(&missing).map(|it| quote_ident(it)));
        self.env.set("search_path", Some(&path.join(", ")), SettingScope::Session)?;
        Ok(access.viewpoint().search_path != before.search_path)
    }

    async fn mend_index(&mut self, at: usize, has_room: bool) -> Result<()> {
        let index = self.table.indexes[at].name.clone();
        if !has_room {
            return self.set_aside(at, "the disk has no room to rebuild it").await;
        }
        // Readers go on, since none of them uses this index.
        self.env.access.by_oid(self.table.oid, TableLock::ShareRowExclusive, Wait::Block).await?;
        match self.attempt(async |draft| draft.rebuild_index(at).await).await? {
            Ok(()) => tracing::warn!(index, "an index disagreed with its table, and was rebuilt"),
            Err(error) if is_fault_of_row(&error) => {
                self.fill_as_far_as_possible(at).await?;
                tracing::warn!(
                    index,
                    cause = error.message,
                    "an index does not fit its table's rows, and no query will use it. If it is \
                     unique, it takes no new key: mend those rows and run REINDEX"
                );
            }
            Err(error) => return Err(error),
        }
        self.save().await
    }

    /// The wrong index has let in rows that the right one refuses. They stay, since only their owner
    /// can choose among them. They get no entry, so a unique index can't tell that a key is free.
    async fn fill_as_far_as_possible(&mut self, at: usize) -> Result<()> {
        let (index, transaction) = (&mut self.table.indexes[at], self.env.transaction());
        transaction.drop_tree(index.tree).await.or_sql()?;
        index.tree = transaction.create_tree().await.or_sql()?;
        index.state = IndexState::Building;
        let (table, statement) = (self.snapshot(), self.env.statement());
        let expressions = TableExpressions::bind(&**self.env, &table).await?;
        let mut scan =
            Scan::new(&table, &statement, None, Direction::Forward, Sight::Latest, Wanted::ALL);
        while let Some(row) = scan.next().await? {
            match Rows::new(&table, &statement).backfill(at, scan.key(), &row, &expressions).await {
                Err(error) if !is_fault_of_row(&error) => return Err(error),
                _ => {}
            }
        }
        if self.table.indexes[at].is_unique() {
            self.table.indexes[at].state = IndexState::Doubted;
        }
        Ok(())
    }
}
