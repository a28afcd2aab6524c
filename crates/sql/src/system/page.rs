//! What the cluster page shows of Baton's own views.

use std::sync::Arc;

use baton_values::{Result, Value};
use serde::Serialize;

use super::{all_rows, definitions};
use crate::{Engine, Session};

/// A row of `baton_hot_rows`.
#[derive(Serialize)]
pub struct HotRow {
    table: Option<String>,
    index: Option<String>,
    key: Option<String>,
    locks_per_s: f64,
    waits_per_s: f64,
}

/// The rows that the whole cluster locks most, hottest first.
pub async fn hot_rows(engine: &Arc<Engine>) -> Result<Vec<HotRow>> {
    let view = definitions().into_iter().find(|table| table.name == "baton_hot_rows");
    let env = Session::observer(engine).await?;
    env.begin();
    env.start_statement().await?;
    let found = all_rows(&env, view.expect("it is declared").oid, None).await;
    env.end();
    let text = |value: &Value| match value {
        Value::Text(text) => Some(text.to_string()),
        _ => None,
    };
    let row = |row: Vec<Value>| match &row[..] {
        [table, index, key, Value::Float(locks), Value::Float(waits), ..] => HotRow {
            table: text(table),
            index: text(index),
            key: text(key),
            locks_per_s: *locks,
            waits_per_s: *waits,
        },
        _ => unreachable!("`tables.txt` declares these columns"),
    };
    Ok(found?.into_iter().map(row).collect())
}
