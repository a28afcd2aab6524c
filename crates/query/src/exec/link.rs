//! One foreign key with both its tables: how to find a parent, and how to report a missing one.

use std::sync::Arc;

use baton_catalog::{Column, ForeignKey, KeyRange, OrSqlError, RowKey, Rows, Scan, Table, Wanted};
use baton_transactions::{
    Approach, Direction, Isolation, RowLock, Sight, Statement, TableLock, Wait,
};
use baton_values::{Cast, CastContext, Result, SqlError, Type, Value, quote_ident, sql_error};

use super::writer::show;
use crate::Environment;

/// The table that a key's values were taken from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Child,
    Parent,
}

pub(super) struct Link<'a> {
    env: &'a dyn Environment,
    child: &'a Table,
    pub key: &'a ForeignKey,
    parent: Arc<Table>,
}

/// Whether two types have an equality of their own, so that neither is cast to the other.
fn are_kin(a: Type, b: Type) -> bool {
    use Type::*;
    let families: [&[Type]; 4] = [
        &[Int2, Int4, Int8],
        &[Float4, Float8],
        &[Date, Timestamp, Timestamptz],
        &[Text, Varchar, Name],
    ];
    a == b || families.iter().any(|family| family.contains(&a) && family.contains(&b))
}

/// The type as which a child's value is compared with its parent's, unless the two are kin. A parent's
/// value is one of that type as it is.
fn compared_as(parent: Type) -> Type {
    match parent {
        Type::Varchar => Type::Text,
        Type::Cidr => Type::Inet,
        other => other,
    }
}

/// Whether a column of one type can be given a foreign key to a column of another. Earlier releases
/// also allowed arrays of different types, and those keys go on working.
pub fn can_refer(child: Type, parent: Type) -> bool {
    let cast = Cast::find(child, compared_as(parent), CastContext::Implicit);
    are_kin(child, parent) || cast.is_some() && parent.element().is_none()
}

/// A built-in type in SQL. The quotes keep a keyword's modifier away: a bare `bit` means `bit(1)`.
fn without_modifier(ty: Type) -> String {
    match ty {
        Type::Array(_) if let Some(element) = ty.element() => without_modifier(element) + "[]",
        _ => format!("pg_catalog.\"{}\"", ty.name()),
    }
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

    /// The name of one of the child's columns, for use in SQL.
    pub fn child_column(&self, at: usize) -> String {
        quote_ident(&self.child.columns[self.key.columns[at]].name)
    }

    /// The condition that a child has the parent whose key is in the first parameters.
    pub fn child_conditions(&self) -> String {
        let equation = |(at, (child, parent)): (usize, (&Column, &Column))| {
            let (column, number, ty) = (self.child_column(at), at + 1, compared_as(parent.ty));
            if are_kin(child.ty, parent.ty) {
                return format!("{column} = ${number}");
            }
            format!("{column}::{ty} = ${number}::{ty}", ty = without_modifier(ty))
        };
        let pairs = self.columns(Side::Child).zip(self.columns(Side::Parent));
        pairs.enumerate().map(equation).collect::<Vec<_>>().join(" AND ")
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

    /// A value as a column of type `to` would hold it, unless no value of that type equals it.
    fn convert(&self, value: &Value, from: Type, to: Type) -> Result<Option<Value>> {
        // Integers compare as they are, even one that is beyond the parent's range.
        if from == to || from.is_integer() && to.is_integer() {
            return Ok(Some(value.clone()));
        }
        if !are_kin(from, to) {
            return Cast { from, to: compared_as(to) }.apply(self.env, value.clone()).map(Some);
        }
        let converted = Cast { from, to }.apply(self.env, value.clone());
        // A cast to the narrower of two kindred types may round, or find the value out of range.
        let narrows = to == Type::Name || Cast::find(from, to, CastContext::Implicit).is_none();
        let back = Cast { from: to, to: from };
        let is_same = |it: &Value| back.apply(self.env, it.clone()).is_ok_and(|it| it == *value);
        Ok(converted.ok().filter(|converted| !narrows || is_same(converted)))
    }

    /// The position of the parent's index, and the values to seek in it, if any could be there.
    fn sought(&self, values: &[Value], side: Side) -> Result<Option<(usize, Vec<Value>)>> {
        let (parent, (source, source_columns)) = (&self.parent, self.side(side));
        let index = parent.indexes.iter().position(|index| index.oid == self.key.parent_index);
        let index = index.ok_or_else(|| {
            sql_error!(DATA_CORRUPTED, "constraint \"{}\" has lost its index", self.key.name)
        })?;
        let mut prefix = Vec::new();
        for column in parent.indexes[index].parts.iter().filter_map(|part| part.column()) {
            let at = self.key.parent_columns.iter().position(|own| *own == column);
            let at = at.expect("the index is on the key");
            let (from, to) = (source.columns[source_columns[at]].ty, parent.columns[column].ty);
            let Some(value) = self.convert(&values[at], from, to)? else { return Ok(None) };
            prefix.push(value);
        }
        baton_values::check_key(&prefix)?;
        Ok(Some((index, prefix)))
    }

    async fn look_up(
        &self,
        statement: &Statement,
        range: KeyRange<'_>,
        sight: Sight,
    ) -> Result<Option<RowKey>> {
        let mut entries = Scan::new(
            &self.parent,
            statement,
            Some(range),
            Direction::Forward,
            sight,
            Wanted::NONE,
        );
        Ok(entries.next_into(&mut []).await?.then(|| entries.key().clone()))
    }

    /// Whether a child with these values has a parent at the snapshot, which is not locked.
    pub async fn has_parent(&self, statement: &Statement, values: &[Value]) -> Result<bool> {
        let Some((at, prefix)) = self.sought(values, Side::Child)? else { return Ok(false) };
        let range = KeyRange::with_prefix(at, &prefix);
        Ok(self.look_up(statement, range, Sight::Snapshot).await?.is_some())
    }

    /// Locks the parent of the child that this transaction has at this key, if it still has one.
    pub async fn check_row(&self, statement: &Statement, row: &[u8]) -> Result<()> {
        let (rows, wanted) = (Rows::new(self.child, statement), self.key.columns.iter().copied());
        let wanted = wanted.collect();
        let Some(found) = rows.get(row, Sight::Latest, wanted).await? else { return Ok(()) };
        let values = pick(&found, &self.key.columns);
        if !self.needs_parent(&values)?
            || self.lock_parent(&values, Side::Child, Wait::Block).await?
        {
            return Ok(());
        }
        Err(self.violation(&values, Side::Child))
    }

    /// Locks the parent with this key, and says whether it has. If that goes during a wait, a new row
    /// that has its key by then doesn't count, as in PostgreSQL.
    pub async fn lock_parent(&self, values: &[Value], side: Side, wait: Wait) -> Result<bool> {
        let Some((at, prefix)) = self.sought(values, side)? else { return Ok(false) };
        let (range, transaction) =
            (KeyRange::with_prefix(at, &prefix), self.env.access().transaction());
        // At read committed, it takes a snapshot only to keep hold of a row that it waits for.
        let (statement, index) = (&transaction.statement(), &self.parent.indexes[at]);
        let is_fresh = transaction.isolation() == Isolation::ReadCommitted;
        let key = if index.tree == self.parent.tree {
            let key = Rows::new(&self.parent, statement).key(&prefix);
            if transaction.share_key_unseen(index.tree, &key).or_sql()? {
                return Ok(true);
            }
            key
        } else {
            // An index that is newer than the snapshot can still say which row to try.
            let is_newer = transaction.snapshot_if_taken() < index.complete_since;
            let sight = if is_fresh || is_newer { Sight::Latest } else { Sight::Snapshot };
            let found = self.look_up(statement, range, sight).await?;
            let Some(key) = found else { return Ok(false) };
            key
        };
        let approach = |sight| Approach { sight, lock: RowLock::KeyShare, wait };
        if self.lock_if_in(statement, &key, range, approach(Sight::ByKey)).await? {
            return Ok(true);
        }
        // The parent may have got another primary key, and only a snapshot's row can be followed.
        if is_fresh
            && wait == Wait::Block
            && index.tree != self.parent.tree
            && let Some(key) = Box::pin(self.look_up(statement, range, Sight::Snapshot)).await?
            && Box::pin(self.lock_if_in(statement, &key, range, approach(Sight::Snapshot))).await?
        {
            return Ok(true);
        }
        Ok(false)
    }

    /// Locks a row of the parent, and says whether it is still there and has the range's values.
    async fn lock_if_in(
        &self,
        statement: &Statement,
        key: &[u8],
        range: KeyRange<'_>,
        approach: Approach,
    ) -> Result<bool> {
        let rows = Rows::new(&self.parent, statement);
        if baton_host::planted!("rule-22-parent-not-locked") {
            return Ok(rows.get(key, Sight::Latest, Wanted::NONE).await?.is_some());
        }
        let locked = rows.lock(key, approach).await?;
        let columns = self.parent.indexes[range.index].parts.iter().filter_map(|it| it.column());
        Ok(locked.is_some_and(|locked| columns.map(|at| &locked.row[at]).eq(range.prefix)))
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
        self.env.access().naming(self.child, error).with_constraint(name)
    }
}
