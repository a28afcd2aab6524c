//! Mends the indexes whose expressions may give other values than when an earlier release filled
//! them: see [`Revision`]. Releases before 0.3 also kept an index's entries when its table got a
//! column, or a column became `timestamptz`.

use baton_catalog::{
    Index, IndexState, Meaning, OrSqlError, Relation, Revision, Rows, Scan, StoredSql, Table,
    Wanted,
};
use baton_query::TableExpressions;
use baton_transactions::{Direction, Sight, TableLock, Wait};
use baton_values::{Result, SqlError, SqlState, Type};

use super::require_fault_of_text;
use crate::ddl::refill::may_read_whole_row;
use crate::ddl::{Draft, Env};

pub(super) async fn mend(env: &Env, revisions: &[Revision], may_rebuild: bool) -> Result<()> {
    for listed in env.access.all_relations(Sight::Latest).await?.iter() {
        if !matches!(listed, Relation::Table(table) if !suspects(table, revisions).is_empty()) {
            continue;
        }
        let locked = env.access.by_oid(listed.oid, TableLock::AccessExclusive, Wait::Block).await?;
        let Some(Relation::Table(table)) = locked else { continue };
        // A table with a text that no longer binds can't be written, and has been warned of.
        if let Err(error) = TableExpressions::bind(&**env, &table).await {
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
            if !draft.index_agrees(at).await? {
                Box::pin(draft.mend_index(at, may_rebuild)).await?;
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
    async fn index_agrees(&self, at: usize) -> Result<bool> {
        let mut alone = self.table.clone();
        for (other, _) in self.table.secondary_indexes().filter(|(other, _)| *other != at) {
            alone.indexes[other].state = IndexState::Abandoned;
        }
        let expressions = TableExpressions::bind(&**self.env, &self.snapshot()).await?;
        match Rows::new(&alone, &self.env.statement()).verify(&expressions).await {
            Err(error) if !error.state.is_trouble_of_cluster() => Ok(false),
            problems => Ok(problems?.is_empty()),
        }
    }

    async fn mend_index(&mut self, at: usize, may_rebuild: bool) -> Result<()> {
        let index = self.table.indexes[at].name.clone();
        // It may well be right, and its entries are then all that refuses a duplicate.
        if let Some(damage) = self.find_damage().await? {
            self.table.indexes[at].state = IndexState::Building;
            tracing::warn!(
                index,
                cause = damage.message,
                "an index could not be checked, and no query will use it: \
                 run REINDEX once its table can be read"
            );
            return self.save().await;
        }
        if !may_rebuild {
            self.table.indexes[at].state = IndexState::Building;
            tracing::warn!(
                index,
                "an index disagrees with its table, and no query will use it: \
                 make room on the disk and run REINDEX"
            );
            return self.save().await;
        }
        match self.rebuild_index(at).await {
            Ok(()) => tracing::warn!(index, "an index disagreed with its table, and was rebuilt"),
            Err(error) if is_fault_of_row(&error) => {
                self.fill_as_far_as_possible(at).await?;
                tracing::warn!(
                    index,
                    cause = error.message,
                    "an index does not fit its table's rows, and no query will use it: \
                     mend those rows and run REINDEX"
                );
            }
            Err(error) => return Err(error),
        }
        self.save().await
    }

    async fn find_damage(&self) -> Result<Option<SqlError>> {
        let (table, statement) = (self.snapshot(), self.env.statement());
        let mut scan =
            Scan::new(&table, &statement, None, Direction::Forward, Sight::Latest, Wanted::ALL);
        loop {
            match scan.next().await {
                Ok(Some(_)) => baton_query::end_long_turn().await,
                Err(error) if error.state == SqlState::DATA_CORRUPTED => return Ok(Some(error)),
                end => return end.map(|_| None),
            }
        }
    }

    /// The wrong index has let in rows that the right one refuses. They stay, since only their owner
    /// can choose among them, and the index goes on refusing any more.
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
        Ok(())
    }
}
