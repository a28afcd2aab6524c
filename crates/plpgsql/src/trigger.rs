//! The variables that a trigger's function starts with, and the row that it gives back.

use baton_catalog::{ParameterMode, Routine, Timing};
use baton_query::{CallTypes, Environment, Firing};
use baton_values::{RowType, Type, Value};

use crate::Signature;
use crate::signature::{Kind, Parameter, shown_name};

/// They follow `NEW` and `OLD`, in the order of [`trigger_arguments`].
const VARIABLES: [(&str, Type); 10] = [
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
    ("tg_argv", Type::TEXT_ARRAY),
];

fn input(name: Option<&str>, ty: Type) -> Parameter {
    Parameter { name: name.map(Into::into), ty: ty.into(), mode: ParameterMode::In }
}

impl Signature {
    /// The result among `types` is that of `NEW` and `OLD`, and its columns are the transition tables.
    pub fn of_trigger(env: &dyn Environment, routine: &Routine, types: &CallTypes) -> Self {
        let (row, tables) = (types.result, types.columns.as_deref().unwrap_or_default());
        let variables = [("new", row), ("old", row)].into_iter().chain(VARIABLES);
        let variables = variables.map(|(name, ty)| input(Some(name), ty));
        Self {
            kind: Kind::Trigger,
            parameters: variables.chain(tables.iter().map(|(_, ty)| input(None, *ty))).collect(),
            tables: tables
                .iter()
                .map(|(name, _)| name.clone())
                .zip(2 + VARIABLES.len()..)
                .collect(),
            result: row.into(),
            ..Self::of_event_trigger(env, routine)
        }
    }

    /// Its arguments are the event's name and the command's tag.
    pub fn of_event_trigger(env: &dyn Environment, routine: &Routine) -> Self {
        Self {
            name: routine.name.as_str().into(),
            shown: format!("{}()", shown_name(env, routine)),
            parameters: ["tg_event", "tg_tag"].map(|name| input(Some(name), Type::Text)).into(),
            may_commit: false,
            ..Self::anonymous()
        }
    }
}

pub fn trigger_arguments(env: &dyn Environment, firing: &Firing, row: &RowType) -> Vec<Value> {
    let Firing { trigger, relation, .. } = firing;
    let record = |values: Option<&[Value]>| {
        let live =
            |values: &[Value]| row.fields.iter().map(|it| values[it.position].clone()).collect();
        values.map_or(Value::Null, |values| Value::record(row.shape.clone(), live(values)))
    };
    let (operation, _) = firing.event.iter_names().next().expect("an event has fired it");
    let arguments: Vec<_> = trigger.arguments.iter().map(|it| Value::text(it.as_str())).collect();
    let tables = trigger.transition_tables().into_iter().zip(firing.tables.iter().flatten());
    let mut values = vec![
        record(firing.new),
        record(firing.old),
        Value::text(trigger.name.as_str()),
        Value::text(trigger.timing.words()),
        Value::text(if trigger.for_each_row { "ROW" } else { "STATEMENT" }),
        Value::text(operation),
        relation.oid.into(),
        Value::text(relation.name.as_str()),
        Value::text(relation.name.as_str()),
        Value::text(env.access().directory().schema_name(relation.schema)),
        Value::Int(arguments.len() as i64),
        if arguments.is_empty() { Value::Null } else { Value::vector(arguments) },
    ];
    values.extend(tables.filter_map(|(name, rows)| name.map(|_| rows.clone())));
    values
}

/// The row that the function has `returned`, as wide as those that it was given.
pub fn trigger_result(firing: &Firing, row: &RowType, returned: &Value) -> Option<Vec<Value>> {
    let (Value::Record(record), Some(given)) = (returned, firing.new.or(firing.old)) else {
        return None;
    };
    (firing.trigger.timing != Timing::After).then(|| {
        let mut values = vec![Value::Null; given.len()];
        for (field, value) in row.fields.iter().zip(&record.fields) {
            values[field.position] = value.clone();
        }
        values
    })
}
