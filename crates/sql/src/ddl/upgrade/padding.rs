//! Gives back their meaning to the checks and indexes on a column that was `char`, and whose type a release up
//! to 0.6 changed. Without the casts that such a change now writes, they count trailing spaces.
//!
//! No record has the old type. But each literal keeps the type that it first got, which was the column's.

use baton_catalog::{Key, Meaning, StoredSql, Table};
use baton_query::{Expression, Purpose};
use baton_transactions::{TableLock, Wait};
use baton_values::{Cast, NO_TYPMOD, Result, Type};

use super::{Pauses, require_fault_of_text};
use crate::ddl::{Draft, stored};

/// Where the literals begin that have become `char` with no cast.
fn padded_literals(sql: &StoredSql) -> Vec<usize> {
    let is_padded = |meaning: &Meaning| {
        matches!(meaning, Meaning::Constant { readings, is_cast: false }
            if matches!(readings[..], [(Type::Bpchar, _)]))
    };
    sql.marks().iter().filter(|it| is_padded(&it.meaning)).map(|it| it.bytes.start).collect()
}

/// The columns that may have been `char` when the text was stored.
fn candidates(table: &Table, sql: &StoredSql) -> Vec<usize> {
    let own = sql.binding.iter().flat_map(|it| &it.own_table).flat_map(|own| &own.columns);
    let is_unpadded = |at: &usize| matches!(table.columns[*at].ty, Type::Varchar | Type::Text);
    let has_literal = !padded_literals(sql).is_empty();
    own.map(|it| it.position).filter(|at| has_literal && is_unpadded(at)).collect()
}

pub(super) fn may_be_lost(table: &Table) -> bool {
    let checks = table.checks.iter().map(|check| &check.expression);
    let mut all = checks.chain(table.indexes.iter().flat_map(|index| index.expressions()));
    all.any(|sql| !candidates(table, sql).is_empty())
}

impl Draft<'_> {
    /// A check that some row then fails becomes `NOT VALID`, and an index is rebuilt if need be.
    pub(super) async fn mend_padding(&mut self, pauses: &mut Pauses) -> Result<()> {
        let (old, mut new) = (self.table.clone(), self.table.clone());
        for check in &mut new.checks {
            self.restore_casts(&mut check.expression, Purpose::Check).await?;
        }
        for index in
            new.indexes.iter_mut().filter(|it| it.state == baton_catalog::IndexState::Ready)
        {
            for part in &mut index.parts {
                if let Key::Expression { sql, .. } = &mut part.key {
                    self.restore_casts(sql, Purpose::IndexKey).await?;
                }
            }
            if let Some(sql) = &mut index.predicate {
                self.restore_casts(sql, Purpose::IndexPredicate).await?;
            }
        }
        if new == old {
            return Ok(());
        }
        self.env.access.by_oid(old.oid, TableLock::ShareRowExclusive, Wait::Block).await?;
        self.env.start_statement().await?;
        tracing::warn!(table = old.name, "a check or an index ignores trailing spaces again");
        self.table = new;
        for (at, check) in old.checks.iter().enumerate() {
            if check.validated && *check != self.table.checks[at] {
                self.test_check(at, false, pauses).await?;
            }
        }
        for (at, index) in old.indexes.iter().enumerate() {
            if *index != self.table.indexes[at] {
                self.check_index(at, true, pauses).await?;
            }
        }
        self.save().await
    }

    async fn restore_casts(&self, sql: &mut StoredSql, purpose: Purpose) -> Result<()> {
        match Box::pin(self.with_casts(sql, purpose)).await {
            Ok(Some(mended)) => *sql = mended,
            Ok(None) => {}
            Err(error) => drop(require_fault_of_text(error)?),
        }
        Ok(())
    }

    async fn with_casts(&self, sql: &StoredSql, purpose: Purpose) -> Result<Option<StoredSql>> {
        let literals = async |padded: &[usize]| -> Result<Vec<usize>> {
            let (fresh, _) = self.as_it_was(sql, padded).store(&sql.text, purpose, None).await?;
            Ok(padded_literals(&fresh))
        };
        // A column was `char` if that gives some literal its type, and none another.
        let (stored, mut padded) = (padded_literals(sql), Vec::new());
        for at in candidates(&self.table, sql) {
            let (with, without) = (literals(&[at]).await?, literals(&[]).await?);
            if with != without && with.iter().all(|it| stored.contains(it)) {
                padded.push(at);
            }
        }
        if padded.is_empty() || literals(&padded).await? != stored {
            return Ok(None);
        }
        let change = |&at: &usize| Cast { from: Type::Bpchar, to: self.table.columns[at].ty };
        let (old, changes) =
            (self.as_it_was(sql, &padded), Vec::from_iter(padded.iter().map(change)));
        let casts = Expression::string_casts(&**self.env, &old.snapshot(), sql, &changes).await?;
        let mut mended = sql.clone();
        stored::cast_operands(&mut mended, casts.unwrap_or_default());
        let (before, after) =
            (self.bind(sql, purpose, None).await?, self.bind(&mended, purpose, None).await?);
        Ok((before.ty() == after.ty()).then_some(mended))
    }

    /// The table with the names that the text has for its columns, and with the `padded` ones as `char`.
    fn as_it_was(&self, sql: &StoredSql, padded: &[usize]) -> Self {
        let mut old = Draft::of(self.env, &self.table);
        let columns = &mut old.table.columns;
        columns.iter_mut().for_each(|column| column.name.clear());
        for known in sql.binding.iter().flat_map(|it| &it.own_table).flat_map(|own| &own.columns) {
            columns[known.position].name = known.name.to_string();
        }
        for &at in padded {
            (columns[at].ty, columns[at].typmod, columns[at].domain) =
                (Type::Bpchar, NO_TYPMOD, None);
        }
        old
    }
}
