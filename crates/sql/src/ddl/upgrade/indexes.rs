//! Mends the indexes whose expressions may give other values than when an earlier release filled
//! them: see [`Revision`]. Releases before 0.3 also kept an index's entries when its table got a
//! column, or a column became `timestamptz`.

use baton_catalog::{
    Index, IndexState, Meaning, OrSqlError, Relation, Revision, Rows, Scan, StoredSql, Table,
    Wanted,
};
use baton_query::TableExpressions;
use baton_transactions::{Direction, Sight};
use baton_values::{Result, SqlError, SqlState, Type};

use super::{lock, require_fault_of_text};
use crate::ddl::refill::may_read_whole_row;
use crate::ddl::{Draft, Env};

pub(super) async fn mend(env: &Env, revisions: &[Revision], may_rebuild: bool) -> Result<()> {
    for listed in &env.access.readable_relations().await?.0 {
        if !matches!(listed, Relation::Table(table) if !suspects(table, revisions).is_empty()) {
            continue;
        }
        let Some(Relation::Table(table)) = lock(env, listed).await? else { continue };
        // A table with a text that no longer binds can't be written, and has been warned of.
        if let Err(error) = TableExpressions::bind(&**env, &table).await
            && error.state != SqlState::DATA_CORRUPTED
        {
            require_fault_of_text(error)?;
            continue;
        }
        let mut draft = Draft::of(env, &table);
        // A build reads only the columns that the index lists, and those releases added no new ones.
        match draft.follow_whole_rows().await {
            Ok(widened) if widened.is_empty() => {}
            Ok(_) => draft.save().await?,
            Err(error) => drop(require_fault_of_text(error)?),
        }
        for at in suspects(&table, revisions) {
            tracing::info!(index = table.indexes[at].name, "checking an earlier release's index");
            let mend = async |draft: &mut Draft<'_>| match draft.index_agrees(at).await? {
                true => Ok(()),
                false => draft.mend_index(at, may_rebuild).await,
            };
            match Box::pin(draft.attempt(mend)).await? {
                Ok(()) => {}
                Err(error) if error.state == SqlState::DISK_FULL && may_rebuild => {
                    return Err(error);
                }
                Err(error) => draft.set_aside(at, &error.message).await?,
            }
        }
    }
    Ok(())
}

/// Checking an index reads its table before any node serves, so those that can't differ are spared.
fn suspects(table: &Table, revisions: &[Revision]) -> Vec<usize> {
    let is_suspect = |index: &Index, sql: &StoredSql| {
        revisions.iter().any(|revision| may_differ(*revision, table, index, sql))
    };
    let suspects = table.secondary_indexes().filter(|(_, index)| {
        index.state == IndexState::Ready && index.expressions().any(|sql| is_suspect(index, sql))
    });
    suspects.map(|(at, _)| at).collect()
}

fn may_differ(revision: Revision, table: &Table, index: &Index, sql: &StoredSql) -> bool {
    let text = sql.text.to_lowercase();
    let mentions = |words: &[&str]| words.iter().any(|word| text.contains(word));
    let reads =
        |test: fn(Type) -> bool| index.columns_used.iter().any(|at| test(table.columns[*at].ty));
    match revision {
        Revision::ZonesAndWholeRows => {
            let count = |kind: fn(&Meaning) -> bool| {
                sql.marks().iter().filter(|it| kind(&it.meaning)).count()
            };
            let combines = count(|it| matches!(it, Meaning::OwnColumn(_))) > 1
                || count(|it| matches!(it, Meaning::Constant { .. })) > 0;
            mentions(&["zone", "timestamptz", "msk", "sgt"])
                || may_read_whole_row(sql)
                || combines && reads(|ty| ty == Type::Timestamptz)
        }
        Revision::CharsAndCases => {
            // The subscripts of a `name` are `"char"`s.
            reads(|ty| !ty.sorts_as_stored())
                || mentions(&["\"char\"", ".char", "_char"])
                || mentions(&["["])
                    && (mentions(&["name"]) || reads(|ty| ty.element().unwrap_or(ty) == Type::Name))
                || text.split("case").skip(1).any(|rest| !rest.trim_start().starts_with("when"))
        }
    }
}

/// Whether it is a row's values that keep it out of an index, which must not keep the rest of the
/// database from being served.
fn is_fault_of_row(error: &SqlError) -> bool {
    !error.state.is_trouble_of_cluster() && error.state != SqlState::DATA_CORRUPTED
}

impl Draft<'_> {
    /// Undoes `work` if it fails, and returns its error inside. The outer one ends the upgrade.
    async fn attempt(
        &mut self,
        work: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<Result<()>> {
        let (transaction, before) = (self.env.transaction(), self.table.clone());
        let savepoint = transaction.savepoint();
        let Err(error) = work(self).await else { return Ok(Ok(())) };
        if error.state == SqlState::ADMIN_SHUTDOWN
            || transaction.rollback_to(&savepoint).await.is_err()
        {
            return Err(error);
        }
        self.env.access.rolled_back();
        self.table = before;
        Ok(Err(error))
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

    async fn index_agrees(&self, at: usize) -> Result<bool> {
        let mut alone = self.table.clone();
        for (other, _) in self.table.secondary_indexes().filter(|(other, _)| *other != at) {
            alone.indexes[other].state = IndexState::Abandoned;
        }
        let expressions = TableExpressions::bind(&**self.env, &self.snapshot()).await?;
        match Rows::new(&alone, &self.env.statement()).verify(&expressions).await {
            // The trouble may be the index's own, which a rebuild ends.
            Err(error) if error.state != SqlState::ADMIN_SHUTDOWN => Ok(false),
            problems => Ok(problems?.is_empty()),
        }
    }

    async fn mend_index(&mut self, at: usize, may_rebuild: bool) -> Result<()> {
        let index = self.table.indexes[at].name.clone();
        if !may_rebuild {
            return self.set_aside(at, "the disk has no room to rebuild it").await;
        }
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
