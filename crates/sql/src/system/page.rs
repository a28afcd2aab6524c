//! What the cluster page shows of Baton's own views.

use std::sync::Arc;

use baton_values::{Result, Value};
use serde_json::{Map, Value as Json};

use super::{all_rows, definitions};
use crate::{Engine, Session};

const SHOWN: usize = 5;

/// The rows of a view that have the highest sum of these columns, with their numbers and texts.
pub async fn leading_rows(engine: &Arc<Engine>, view: &str, by: &[&str]) -> Result<Vec<Json>> {
    let view = definitions().into_iter().find(|table| table.name == view).expect("it is declared");
    let env = Session::observer(engine).await?;
    env.begin();
    env.start_statement().await?;
    let found = all_rows(&env, &env.statement(), view.oid, None).await;
    env.end();
    let object = |row: Vec<Value>| {
        let values = row.into_iter().map(|value| match value {
            Value::Text(text) => Json::from(&*text),
            Value::Int(number) => number.into(),
            Value::Float(number) => number.into(),
            _ => Json::Null,
        });
        Json::from(Map::from_iter(view.columns.iter().map(|it| it.name.to_string()).zip(values)))
    };
    let weight = |row: &[Value]| {
        let weighed = view.columns.iter().zip(row).filter(|(it, _)| by.contains(&&*it.name));
        weighed.fold(0.0, |sum: f64, (_, value)| match *value {
            Value::Int(number) => sum + number as f64,
            Value::Float(number) => sum + number,
            _ => sum,
        })
    };
    let mut rows = Vec::from_iter(found?.into_iter().map(|row| (weight(&row), row)));
    rows.sort_by(|a, b| b.0.total_cmp(&a.0));
    Ok(rows.into_iter().take(SHOWN).map(|(_, row)| object(row)).collect())
}
