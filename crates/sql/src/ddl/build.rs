//! The parts of DDL that visit every row: rewriting a table, filling an index, checking rules.
//!
//! They read the latest rows, whatever the transaction's snapshot, under a lock that keeps writers
//! out or that makes writers obey the new rule already.

use std::sync::Arc;

use baton_catalog::{
    Check, ForeignKey, IndexKind, IndexState, OrSqlError, Pace, Rows, Scan, Table, TreeBuilder,
    Wanted, to_sql_error,
};
use baton_model::Timestamp;
use baton_query::{Purpose, TableExpressions, validate_foreign_key};
use baton_transactions::{Direction, Error, Sight, Statement};
use baton_values::{Result, Value, sql_error};

use super::Draft;
use super::refill::Refill;

/// For use under a lock that keeps writers out.
fn scan(table: &Arc<Table>, statement: &Statement, wanted: Wanted) -> Scan {
    Scan::new(table, statement, None, Direction::Forward, Sight::Latest, wanted)
}

impl Draft<'_> {
    /// Gives the table and its indexes new, empty trees, which no older snapshot may read. The old
    /// ones go at the commit.
    pub(super) async fn replace_trees(&mut self, clustered: bool) -> Result<()> {
        let transaction = self.env.transaction();
        for tree in self.table.trees() {
            transaction.drop_tree(tree).await.or_sql()?;
        }
        self.table.tree = transaction.create_tree().await.or_sql()?;
        for index in &mut self.table.indexes {
            index.tree = match index.kind {
                IndexKind::PrimaryKey if clustered => self.table.tree,
                _ => transaction.create_tree().await.or_sql()?,
            };
            (index.state, index.complete_since) = (IndexState::Ready, None);
        }
        for tree in self.table.trees() {
            transaction.deny_past(tree).await.or_sql()?;
        }
        self.table.columns.iter_mut().for_each(|column| column.missing = Value::Null);
        Ok(())
    }

    /// Copies the rows of `old` into new trees, in the order of the primary key if there is one.
    pub(super) async fn rewrite(
        &mut self,
        old: &Arc<Table>,
        refill: Option<&Refill>,
    ) -> Result<()> {
        super::require_not_in_use(self.env, "rewrite", old)?;
        // The new tree would show this transaction the latest rows, and not those of its snapshot.
        if !self.has_current_snapshot(old).await? {
            return Err(to_sql_error(Error::ConcurrentUpdate));
        }
        let _in_use = self.env.frames.using(old.oid);
        self.replace_trees(true).await?;
        self.save().await?;
        let (env, table, statement) = (&**self.env, self.snapshot(), self.env.statement());
        let expressions = TableExpressions::bind(env, &table).await?;
        let mut builder =
            TreeBuilder::new(Rows::new(&table, &statement), None, &expressions).await?;
        let mut rows = scan(old, &statement, Wanted::ALL);
        let mut row = vec![Value::Null; old.columns.len()];
        while rows.next_into(&mut row).await? {
            if let Some(refill) = refill {
                refill.apply(env, &mut row).await?;
            }
            self.check_not_null(&row)?;
            builder.push(rows.key(), &row).await?;
        }
        builder.finish().await?;
        for (at, _) in table.secondary_indexes() {
            self.load_index(&table, at).await?;
        }
        Ok(())
    }

    /// Fills `indexes[at]`, whose tree is new. The time that it stores decides only whether this
    /// transaction may read the index: for others, the catalog raises it to that of the commit.
    pub(super) async fn fill_index(&mut self, at: usize) -> Result<()> {
        let (table, transaction) = (self.snapshot(), self.env.transaction());
        let has_current_snapshot = self.has_current_snapshot(&table).await?;
        let loaded = self.load_index(&table, at).await?;
        let own = transaction.snapshot_if_taken().filter(|_| has_current_snapshot);
        self.table.indexes[at].complete_since = Some(own.unwrap_or(loaded));
        Ok(())
    }

    /// Returns the oldest snapshot with which this transaction may read the index.
    async fn load_index(&self, table: &Arc<Table>, at: usize) -> Result<Timestamp> {
        let (index, statement) = (&table.indexes[at], self.env.statement());
        let expressions = TableExpressions::bind(&**self.env, table).await?;
        let mut builder =
            TreeBuilder::new(Rows::new(table, &statement), Some(at), &expressions).await?;
        let wanted = Wanted::for_entries(table, index);
        let (mut rows, mut row) =
            (scan(table, &statement, wanted), vec![Value::Null; table.columns.len()]);
        while rows.next_into(&mut row).await? {
            builder.push(rows.key(), &row).await?;
            while let Some(key) = rows.next_at_hand(&mut row)? {
                builder.push(key, &row).await?;
            }
        }
        builder.finish().await
    }

    /// Whether this transaction sees the table's latest rows.
    async fn has_current_snapshot(&self, table: &Table) -> Result<bool> {
        let env = self.env;
        Ok(env.transaction().snapshot_if_taken().is_none()
            || Rows::new(table, &env.statement()).snapshot_is_current().await?)
    }

    fn check_not_null(&self, row: &[Value]) -> Result<()> {
        let table = &self.table;
        match table
            .columns
            .iter()
            .zip(row)
            .find(|(column, value)| column.not_null && value.is_null())
        {
            Some((column, _)) => {
                let error = sql_error!(
                    NOT_NULL_VIOLATION,
                    "column \"{}\" of relation \"{}\" contains null values",
                    column.name,
                    table.name
                );
                Err(self.env.access.naming(table, error).with_column(&column.name))
            }
            None => Ok(()),
        }
    }

    /// Makes sure that no row has NULL in these columns, which have just become `NOT NULL`. No row
    /// is read if valid checks say so already.
    pub(super) async fn verify_not_null(&self, columns: &[usize]) -> Result<()> {
        let mut unproven = columns.to_vec();
        for check in self.table.checks.iter().filter(|check| check.validated) {
            if check.columns_used.iter().any(|column| unproven.contains(column)) {
                let condition = self.bind(&check.expression, Purpose::Check, None).await?;
                unproven.retain(|column| !condition.forbids_null(*column));
            }
        }
        if unproven.is_empty() { Ok(()) } else { self.verify_rows(&[]).await }
    }

    /// Checks every row against `NOT NULL` and against `checks`.
    pub(super) async fn verify_rows(&self, checks: &[Check]) -> Result<()> {
        let mut conditions = Vec::new();
        for check in checks {
            conditions.push(self.bind(&check.expression, Purpose::Check, None).await?);
        }
        let _validating = self.env.frames.validating();
        self.each_row(async |row| {
            self.check_not_null(row)?;
            for (Check { name, .. }, condition) in checks.iter().zip(&conditions) {
                if condition.eval(&**self.env, row).await? == Value::Bool(false) {
                    let table = &self.table.name;
                    let message = format!(
                        "check constraint \"{name}\" of relation \"{table}\" is violated by some row"
                    );
                    let error = sql_error!(CHECK_VIOLATION, "{message}").with_constraint(name);
                    return Err(self.env.access.naming(&self.table, error));
                }
            }
            Ok(())
        }).await
    }

    pub(super) async fn each_row(&self, visit: impl AsyncFn(&[Value]) -> Result<()>) -> Result<()> {
        // Writers may go on, so the rows are read at one snapshot, whose labels are all known.
        let statement = self.env.transaction().fresh_statement().await.or_sql()?;
        self.each_row_in(statement, visit).await
    }

    pub(super) async fn each_row_in(
        &self,
        statement: baton_transactions::Statement,
        visit: impl AsyncFn(&[Value]) -> Result<()>,
    ) -> Result<()> {
        self.env.access.refresh().await?;
        let table = self.snapshot();
        let mut rows =
            Scan::new(&table, &statement, None, Direction::Forward, Sight::Snapshot, Wanted::ALL);
        let mut row = vec![Value::Null; table.columns.len()];
        let mut pace = Pace::start();
        while rows.next_into(&mut row).await? {
            pace.step(&self.env.connection).await?;
            visit(&row).await?;
        }
        Ok(())
    }

    pub(super) async fn verify_foreign_key(&self, key: &ForeignKey) -> Result<()> {
        validate_foreign_key(&**self.env, &self.snapshot(), key).await
    }
}
