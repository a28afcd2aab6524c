//! Gives stored `regproc` and `regprocedure` values the OIDs that their built-in functions have now.
//!
//! Releases up to 0.6 numbered those functions otherwise, and a value doesn't say which numbers it
//! means. So they are translated only if no later release has served the database, and before this one
//! does. Each column then records [`Semantics::VOUCHED`], and `baton check` names those that don't.

use std::ops::RangeInclusive;
use std::sync::Arc;

use baton_catalog::{
    Column, ColumnDefault, Key, Meaning, Relation, Semantics, StoredSql, Table, View,
};
use baton_values::{Result, Type, Value};

use super::lock;
use crate::ddl::refill::Refill;
use crate::ddl::{Draft, Env};
use crate::environment::Environment;

const EARLIER_OIDS: RangeInclusive<i64> = 8000..=9017;
/// The functions that release 0.7.0 put in between, each of which moved all later ones up by one.
const INSERTED: [i64; 105] = [
    8184, 8185, 8186, 8187, 8188, 8189, 8190, 8191, 8192, 8193, 8194, 8195, 8196, 8197, 8198, 8199,
    8200, 8201, 8202, 8203, 8204, 8205, 8206, 8207, 8208, 8209, 8210, 8211, 8212, 8213, 8261, 8262,
    8266, 8267, 8268, 8271, 8275, 8279, 8290, 8320, 8365, 8411, 8438, 8439, 8440, 8441, 8442, 8443,
    8464, 8465, 8466, 8467, 8468, 8469, 8497, 8517, 8545, 8546, 8547, 8548, 8572, 8573, 8597, 8625,
    8633, 8653, 8685, 8689, 8698, 8699, 8701, 8710, 8711, 8724, 8756, 8757, 8788, 8789, 8790, 8791,
    8792, 8831, 8833, 8834, 8840, 8841, 8848, 8849, 8850, 8851, 8874, 8933, 8934, 8945, 8948, 8949,
    9005, 9006, 9031, 9035, 9044, 9045, 9047, 9084, 9085,
];

fn names_functions(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::RegProc | Type::RegProcedure)
}

/// A generated column is left to the check of its values.
fn stores_functions(column: &Column) -> bool {
    names_functions(column.ty) && !column.is_generated() && !column.dropped
}

fn is_untranslated(column: &Column) -> bool {
    stores_functions(column) && column.computed_by == Semantics::UNRECORDED
}

pub(in crate::ddl) fn translate(value: &mut Value) {
    match value {
        Value::Int(oid) if EARLIER_OIDS.contains(oid) => {
            *oid = INSERTED.iter().fold(*oid, |oid, inserted| oid + i64::from(*inserted <= oid));
        }
        Value::Array(array) => Arc::make_mut(array).items.iter_mut().for_each(translate),
        _ => {}
    }
}

fn translate_constants(sql: &mut StoredSql) {
    for mark in sql.binding.iter_mut().flat_map(|binding| &mut Arc::make_mut(binding).marks) {
        if let Meaning::Constant { readings, .. } = &mut mark.meaning {
            let values = readings.iter_mut().filter(|(ty, _)| names_functions(*ty));
            values.for_each(|(_, value)| translate(value));
        }
    }
}

fn translate_table(table: &mut Table) {
    for column in &mut table.columns {
        if is_untranslated(column) {
            translate(&mut column.missing);
            column.computed_by = Semantics::VOUCHED;
        }
        if let Some(ColumnDefault::Expression(sql) | ColumnDefault::Generated(sql)) =
            &mut column.default
        {
            translate_constants(sql);
        }
    }
    table.checks.iter_mut().for_each(|check| translate_constants(&mut check.expression));
    for index in &mut table.indexes {
        index.predicate.iter_mut().for_each(translate_constants);
        for part in &mut index.parts {
            if let Key::Expression { sql, .. } = &mut part.key {
                translate_constants(sql);
            }
        }
    }
}

/// `None` if there is nothing to translate.
fn translated(relation: &Relation) -> Option<Relation> {
    match relation {
        Relation::Table(old) => {
            let mut new = Table::clone(old);
            translate_table(&mut new);
            (new != **old).then(|| new.into())
        }
        Relation::View(old) => {
            let mut new = View::clone(old);
            translate_constants(&mut new.query);
            (new.query != old.query).then(|| new.into())
        }
        _ => None,
    }
}

/// Each relation that it changes takes the place of the listed one.
pub(super) async fn translate_all(env: &Env, relations: &mut [Relation]) -> Result<()> {
    for listed in relations.iter_mut().filter(|it| translated(it).is_some()) {
        let Some(old) = lock(env, listed).await? else { continue };
        match (&old, translated(&old)) {
            (Relation::Table(old), Some(Relation::Table(new))) => {
                let mut draft = Draft::of(env, old);
                if let Err(error) = draft.attempt(async |it| it.translate(old, &new).await).await? {
                    let (table, cause) = (&old.name, &error.message);
                    tracing::warn!(table, cause, "stored values name the wrong functions");
                }
                *listed = draft.table.into();
            }
            (_, Some(new)) => {
                env.access.save(new.clone()).await?;
                *listed = new;
            }
            (_, None) => {}
        }
    }
    Ok(())
}

impl Draft<'_> {
    /// An index with an expression or a predicate is checked later in any case.
    async fn translate(&mut self, old: &Arc<Table>, new: &Table) -> Result<()> {
        self.table = new.clone();
        let columns = old.live_columns().filter(|(_, it)| is_untranslated(it)).map(|(at, _)| at);
        match Vec::from_iter(columns) {
            columns if columns.is_empty() => self.save().await,
            columns => self.rewrite(old, Some(&Refill::translating(columns))).await,
        }
    }
}

/// For `baton check`.
pub(crate) async fn describe_untranslated(env: &Environment, table: &Table) -> Result<Vec<String>> {
    let mut columns = Vec::from_iter(table.columns.iter().filter(|it| stores_functions(it)));
    columns.retain(|it| it.computed_by != Semantics::VOUCHED);
    let may_be_mismarked = !columns.is_empty()
        && table.columns.iter().any(Column::is_generated)
        && env.access.was_served_by_0_5_or_0_6().await?;
    columns.retain(|it| may_be_mismarked || is_untranslated(it));
    Ok(Vec::from_iter(columns.into_iter().map(|Column { name, .. }| {
        format!(
            "column {name} of table {} may name other functions than it did before release 0.7.0: \
             correct its values, and then set its type again with ALTER TABLE",
            table.name
        )
    })))
}
