//! The variables that a trigger's function starts with, and the row that it gives back.

use baton_catalog::{ParameterMode, Routine, Timing};
use baton_query::{Environment, Firing};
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

impl Signature {
    /// `row` is the type of `NEW` and `OLD`.
    pub fn of_trigger(env: &dyn Environment, routine: &Routine, row: Type) -> Self {
        let parameter = |(name, ty): (&str, Type)| Parameter {
            name: Some(name.into()),
            ty: ty.into(),
            mode: ParameterMode::In,
        };
        let variables = [("new", row), ("old", row)].into_iter().chain(VARIABLES);
        Self {
            name: routine.name.as_str().into(),
            shown: format!("{}()", shown_name(env, routine)),
            kind: Kind::Trigger,
            parameters: variables.map(parameter).collect(),
            result: row.into(),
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
    vec![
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
    ]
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
