//! One foreign key with both its tables: how to find a parent, and how to report a missing one.

use std::sync::Arc;

use baton_catalog::{Column, ForeignKey, KeyRange, Rows, Scan, Table, Wanted};
use baton_transactions::{
    Approach, Direction, Isolation, RowLock, Sight, Statement, TableLock, Wait,
};
use baton_values::{Cast, CastContext, Result, SqlError, Value, quote_ident, sql_error};

use super::writer::{naming, show};
use crate::Environment;

/// The table that a key's values were taken from.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Child,
    Parent,
}

pub(super) struct Link<'a> {
    env: &'a dyn Environment,
    child: &'a Table,
    key: &'a ForeignKey,
    parent: Arc<Table>,
}

pub(super) fn pick(row: &[Value], columns: &[usize]) -> Vec<Value> {
    columns.iter().map(|column| row[*column].clone()).collect()
}

impl<'a> Link<'a> {
    pub async fn new(
        env: &'a dyn Environment,
        child: &'a Table,
        key: &'a ForeignKey,
    ) -> Result<Self> {
        Ok(Self {
            env,
            child,
            key,
            parent: env.access().table(key.parent, TableLock::RowShare).await?,
        })
    }

    fn side(&self, side: Side) -> (&Table, &[usize]) {
        match side {
            Side::Child => (self.child, &self.key.columns),
            Side::Parent => (&self.parent, &self.key.parent_columns),
        }
    }

    pub fn columns(&self, side: Side) -> impl Iterator<Item = &Column> + Clone {
        let (table, columns) = self.side(side);
        columns.iter().map(|column| &table.columns[*column])
    }

    /// `column = value` for each of the child's columns.
    pub fn equations(&self, value: &dyn Fn(usize) -> String) -> Vec<String> {
        let equation = |(at, column): (usize, &Column)| {
            format!("{} = {}", quote_ident(&column.name), value(at))
        };
        self.columns(Side::Child).enumerate().map(equation).collect()
    }

    pub fn needs_parent(&self, values: &[Value]) -> Result<bool> {
        let nulls = values.iter().filter(|value| value.is_null()).count();
        if self.key.match_full && nulls > 0 && nulls < values.len() {
            let error = self.violation(values, Side::Child);
            return Err(error
                .with_detail("MATCH FULL does not allow mixing of null and nonnull key values."));
        }
        Ok(nulls == 0)
    }

    /// Locks the parent with this key, and says whether there is one.
    pub async fn lock_parent(
        &self,
        statement: &Statement,
        values: &[Value],
        side: Side,
    ) -> Result<bool> {
        let (parent, (source, source_columns)) = (&self.parent, self.side(side));
        let at = parent.indexes.iter().position(|index| index.oid == self.key.parent_index);
        let at = at.ok_or_else(|| {
            sql_error!(DATA_CORRUPTED, "constraint \"{}\" has lost its index", self.key.name)
        })?;
        let (columns, mut prefix) =
            (parent.indexes[at].key_columns().unwrap_or_default(), Vec::new());
        for column in &columns {
            let at = self
                .key
                .parent_columns
                .iter()
                .position(|own| own == column)
                .expect("the index is on the key");
            let (from, to) = (source.columns[source_columns[at]].ty, parent.columns[*column].ty);
            // Integers compare as they are, even one that is beyond the parent's range.
            let converts = from != to && !(from.is_integer() && to.is_integer());
            prefix.push(
                match converts.then(|| Cast::find(from, to, CastContext::Assignment)).flatten() {
                    Some(cast) => cast.apply(self.env, values[at].clone())?,
                    None => values[at].clone(),
                },
            );
        }
        let is_fresh = statement.transaction().isolation() == Isolation::ReadCommitted;
        let (rows, sight) =
            (Rows::new(parent, statement), if is_fresh { Sight::Latest } else { Sight::Snapshot });
        let key = if parent.indexes[at].tree == parent.tree {
            rows.key(&prefix)
        } else {
            let range = Some(KeyRange::with_prefix(at, &prefix));
            let mut entries =
                Scan::new(parent, statement, range, Direction::Forward, sight, Wanted::NONE);
            if entries.next().await?.is_none() {
                return Ok(false);
            }
            entries.key().clone()
        };
        if baton_host::planted!("rule-22-parent-not-locked") {
            return Ok(rows.get(&key, sight, Wanted::NONE).await?.is_some());
        }
        let locked =
            rows.lock(&key, Approach { sight, lock: RowLock::KeyShare, wait: Wait::Block }).await?;
        Ok(locked.is_some_and(|locked| pick(&locked.row, &columns) == prefix))
    }

    pub fn violation(&self, values: &[Value], side: Side) -> SqlError {
        let (name, child, parent) = (&self.key.name, &self.child.name, &self.parent.name);
        let names: Vec<_> = self.columns(side).map(|column| column.name.as_str()).collect();
        let shown = show(self.env, self.side(side).0, self.columns(side).zip(values));
        let key = shown
            .map_or("Key".to_owned(), |values| format!("Key ({})=({values})", names.join(", ")));
        let error = match side {
            Side::Child => sql_error!(
                FOREIGN_KEY_VIOLATION,
                "insert or update on table \"{child}\" violates foreign key constraint \"{name}\""
            )
            .with_detail(format!("{key} is not present in table \"{parent}\".")),
            Side::Parent => sql_error!(
                FOREIGN_KEY_VIOLATION,
                "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{child}\""
            )
            .with_detail(format!("{key} is still referenced from table \"{child}\".")),
        };
        naming(self.env, self.child, error).with_constraint(name)
    }
}
