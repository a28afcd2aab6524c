//! The functions by which an event trigger learns what has fired it.

use std::sync::Arc;

use crate::Type::{self, Bool, Int4, Oid, Record, Text};
use crate::registry::{Call, Registry};
use crate::{Result, Value, sql_error};

const OBJECT: [(&str, Type); 3] = [("classid", Oid), ("objid", Oid), ("objsubid", Int4)];
const COMMAND: [(&str, Type); 6] = [
    ("command_tag", Text),
    ("object_type", Text),
    ("schema_name", Text),
    ("object_identity", Text),
    ("in_extension", Bool),
    // In PostgreSQL only C code can read this one. Here it is NULL.
    ("command", Text),
];
const DROPPED: [(&str, Type); 9] = [
    ("original", Bool),
    ("normal", Bool),
    ("is_temporary", Bool),
    ("object_type", Text),
    ("schema_name", Text),
    ("object_name", Text),
    ("object_identity", Text),
    ("address_names", Type::TEXT_ARRAY),
    ("address_args", Type::TEXT_ARRAY),
];

fn report(c: &Call<'_>, function: &str, event: &str) -> Result<Vec<Vec<Value>>> {
    c.cx.report_of(event).ok_or_else(|| {
        let message =
            format!("{function}() can only be called in a {event} event trigger function");
        sql_error!(EVENT_TRIGGER_PROTOCOL_VIOLATED, "{message}")
    })
}

pub fn register(r: &mut Registry) {
    let sets = [
        ("pg_event_trigger_ddl_commands", "ddl_command_end", &COMMAND[..]),
        ("pg_event_trigger_dropped_objects", "sql_drop", &DROPPED),
    ];
    for (name, event, columns) in sets {
        let columns = [&OBJECT, columns].concat();
        let shape: Arc<[_]> = columns.iter().map(|&(name, ty)| (name.into(), ty)).collect();
        r.add_set(name, &[], Record, move |c| {
            let shape = shape.clone();
            Ok(report(c, name, event)?
                .into_iter()
                .map(move |row| Ok(Value::record(shape.clone(), row))))
        })
        .stable()
        .columns = columns;
    }
    let scalars = [
        ("pg_event_trigger_table_rewrite_oid", Oid),
        ("pg_event_trigger_table_rewrite_reason", Int4),
    ];
    for (at, (name, ty)) in scalars.into_iter().enumerate() {
        r.add(name, &[], ty, move |c| Ok(report(c, name, "table_rewrite")?[0][at].clone()))
            .stable();
    }
}
