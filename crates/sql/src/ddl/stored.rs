//! Makes the SQL that definitions hold: defaults, checks, index expressions and views' queries.
//!
//! The binder gives it its meaning (see [`StoredSql`]). What it refers to is then kept from being
//! dropped until the transaction ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use baton_catalog::stored_sql;
use baton_catalog::{Declared, Mark, Meaning, Named, Relation, Source, StoredSql, Table};
use baton_query::{Expression, Purpose};
use baton_syntax::read_name;
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, Type, Value};

use super::{Draft, Env, column_position, no_relation};
use crate::environment::Consulted;

impl Draft<'_> {
    /// An expression over the table as it is to be stored, and as it will be bound from that.
    pub(super) async fn store(
        &self,
        text: &str,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<(StoredSql, Expression)> {
        let table = self.row_for(purpose);
        let sql = expression(self.env, table.as_ref(), text, purpose, target).await?;
        let bound = self.bind(&sql, purpose, target).await?;
        Ok((sql, bound))
    }

    pub(super) async fn bind(
        &self,
        sql: &StoredSql,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<Expression> {
        Expression::stored(&**self.env, self.row_for(purpose).as_ref(), sql, purpose, target).await
    }

    fn row_for(&self, purpose: Purpose) -> Option<Arc<Table>> {
        (purpose != Purpose::Default).then(|| self.snapshot())
    }

    /// Another table's expression, over this table's columns of the same names.
    pub(super) async fn adopt(&self, sql: &StoredSql, from: &Table) -> Result<StoredSql> {
        let mut sql = sql.clone();
        let own = sql.binding.as_mut().and_then(|it| Arc::make_mut(it).own_table.as_mut());
        if let Some(Source { oid, columns, .. }) = own {
            *oid = self.table.oid;
            for column in columns {
                column.position =
                    column_position(&self.table, &from.columns[column.position].name)?;
            }
        }
        pin_objects(self.env, &sql).await.map(|()| sql)
    }
}

pub(super) async fn expression(
    env: &Env,
    table: Option<&Arc<Table>>,
    text: &str,
    purpose: Purpose,
    target: Option<Declared>,
) -> Result<StoredSql> {
    settled(env, || Expression::define(&**env, table, text, purpose, target)).await
}

pub(super) async fn settled<F: Future<Output = Result<StoredSql>>>(
    env: &Env,
    define: impl Fn() -> F,
) -> Result<StoredSql> {
    env.consulted.take();
    let mut sql = define().await;
    // A `regproc` or a `regtype` in it can be read only with the listing.
    if env.consulted.get() == Consulted::RelationNames && !env.has_listing() {
        env.listing().await?;
        sql = define().await;
    }
    settle(env, sql?).await
}

pub(super) async fn query(env: &Env, text: &str) -> Result<StoredSql> {
    settle(env, baton_query::define_query(&**env, text).await?).await
}

/// Finds the relations that `regclass` constants name, and pins all that the text refers to.
pub(super) async fn settle(env: &Env, mut sql: StoredSql) -> Result<StoredSql> {
    let binding = Arc::make_mut(sql.binding.as_mut().expect("it has just been bound"));
    for mark in &mut binding.marks {
        let Meaning::Constant { readings, .. } = &mut mark.meaning else { continue };
        for (ty, value) in readings {
            match value {
                Value::Array(names) if ty.element() == Some(Type::RegClass) => {
                    for name in &mut Arc::make_mut(names).items {
                        find_relation(env, name).await?;
                    }
                }
                name if *ty == Type::RegClass => find_relation(env, name).await?,
                _ => {}
            }
        }
    }
    pin_objects(env, &sql).await.map(|()| sql)
}

/// Replaces the text of a `regclass` by its value.
async fn find_relation(env: &Env, value: &mut Value) -> Result<()> {
    let Value::Text(text) = value else { return Ok(()) };
    if let Ok(oid) = text.parse::<Oid>() {
        *value = oid.into();
        return Ok(());
    }
    let name = read_name(&env.database.name, text)?;
    let found = env.access.find(name.qualifier(), &name.name, TableLock::AccessShare, Wait::Block);
    *value = match found.await?.ok_or_else(|| no_relation(&name))? {
        Named::Relation(relation) => relation.oid.into(),
        Named::Index(table, at) => table.indexes[at].oid.into(),
    };
    Ok(())
}

async fn pin_objects(env: &Env, sql: &StoredSql) -> Result<()> {
    for oid in sql.objects() {
        let is_called = sql.marks().iter().any(|mark| mark.meaning == Meaning::Routine(oid));
        // A constant may be the number of an index, or of nothing.
        if is_called
            || env.access.directory().has(oid)
            || env.access.find_routine(oid).await?.is_some()
        {
            env.access.pin(oid).await?;
        } else {
            env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?;
        }
    }
    Ok(())
}

/// Whether a definition's SQL has this among its [`StoredSql::objects`].
pub(super) fn refers_to(relation: &Relation, object: Oid) -> bool {
    stored_sql(relation).iter().any(|sql| sql.objects().contains(&object))
}

/// Whether an expression names a column of its table, and doesn't only read the whole row.
/// `columns_used` are those that it reads either way.
pub(super) fn names_column(sql: &StoredSql, columns_used: &[usize], column: usize) -> bool {
    match sql.binding.as_ref().and_then(|binding| binding.own_table.as_ref()) {
        Some(own) => own.columns.iter().any(|named| named.position == column),
        None => columns_used.contains(&column),
    }
}

/// Puts a cast around each mention of a column of the expression's table.
pub(super) fn cast_column(sql: &mut StoredSql, column: usize, ty: Type) {
    let Some(own) = sql.binding.as_ref().and_then(|it| it.own_table.as_ref()) else { return };
    let mentions = sql.marks().iter().filter(
        |mark| matches!(mark.meaning, Meaning::OwnColumn(at) if own.columns[at].position == column),
    );
    cast_operands(sql, mentions.map(|mark| (mark.bytes.clone(), ty)).collect());
}

/// Puts a cast around each of these stretches, of which each comes after those within it.
pub(super) fn cast_operands(sql: &mut StoredSql, casts: Vec<(Range<usize>, Type)>) {
    let binding = Arc::make_mut(sql.binding.as_mut().expect("it has just been bound"));
    let mut insertions = BTreeMap::<usize, String>::new();
    for (bytes, ty) in casts {
        let name = baton_values::unlimited_type_name(&baton_values::NoSession, ty);
        let is_a_name = binding.marks.iter().any(|mark| mark.bytes == bytes);
        let (open, close) = if is_a_name { ("(", "") } else { ("((", ")") };
        *insertions.entry(bytes.start).or_default() += open;
        *insertions.entry(bytes.end).or_default() += &format!("{close}::{name})");
    }
    for (at, text) in insertions.into_iter().rev() {
        sql.text.insert_str(at, &text);
        for Mark { bytes, .. } in binding.marks.iter_mut().filter(|mark| mark.bytes.start >= at) {
            *bytes = bytes.start + text.len()..bytes.end + text.len();
        }
    }
}

/// Replaces a stretch that has no mark.
pub(super) fn replace_text(sql: &mut StoredSql, bytes: Range<usize>, text: &str) {
    let binding = Arc::make_mut(sql.binding.as_mut().expect("it has just been bound"));
    let moved = |at: usize| if at < bytes.end { at } else { at - bytes.len() + text.len() };
    for Mark { bytes, meaning } in &mut binding.marks {
        *bytes = moved(bytes.start)..moved(bytes.end);
        if let Meaning::Implied(it) = meaning {
            for starts in [&mut it.expanded, &mut it.needed_whole, &mut it.targets] {
                *starts = starts.iter().copied().map(moved).collect();
            }
        }
    }
    sql.text.replace_range(bytes, text);
}
