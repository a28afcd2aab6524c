//! What the cluster page shows of Baton's own views.

use std::sync::Arc;

use baton_values::{Result, Value};
use futures::TryStreamExt;
use serde_json::{Map, Value as Json};

use super::definitions;
use crate::{Engine, Session};

/// The rows of a view, with their numbers and texts.
pub async fn rows_as_json(engine: &Arc<Engine>, view: &str) -> Result<Vec<Json>> {
    let view = definitions().into_iter().find(|table| table.name == view).expect("it is declared");
    let env = Session::observer(engine).await?;
    env.begin();
    env.start_statement().await?;
    let found = super::rows(&env, &env.statement(), view.oid, None).try_concat().await;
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
    Ok(found?.into_iter().map(object).collect())
}
