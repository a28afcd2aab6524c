//! Makes changed copies of JSON documents.

use std::collections::BTreeSet;

use crate::Type::{Bool, Int4, Json, Text};
use crate::array::json_index;
use crate::json::parse::{Outline, outline};
use crate::json::write_string;
use crate::limits::check_size;
use crate::registry::{Call, Registry};
use crate::{Jsonb, Result, SqlError, Type, Value, sql_error, written};

const JSONB: Type = Type::Jsonb;

/// What to do at the end of a path.
#[derive(Clone, Copy)]
enum Edit<'a> {
    Delete,
    Set { value: &'a Jsonb, create: bool },
    Insert { value: &'a Jsonb, after: bool },
}

fn refuse(message: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "{message}")
}

fn edit_array(items: &mut Vec<Jsonb>, index: i64, edit: Edit<'_>) {
    match (edit, json_index(index, items.len())) {
        (Edit::Delete, Some(at)) => drop(items.remove(at)),
        (Edit::Set { value, .. }, Some(at)) => items[at] = value.clone(),
        (Edit::Insert { value, after }, Some(at)) => {
            items.insert(at + usize::from(after), value.clone())
        }
        (Edit::Set { value, create: true } | Edit::Insert { value, .. }, None) => {
            items.insert(if index < 0 { 0 } else { items.len() }, value.clone());
        }
        (_, None) => {}
    }
}

fn edit_path(json: &mut Jsonb, path: &[Value], edit: Edit<'_>) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    if step.is_null() {
        return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "a path element is null"));
    }
    let step = step.as_str();
    match json {
        Jsonb::Array(items) => {
            let index = step.trim_start().parse::<i32>().map_err(|_| {
                sql_error!(
                    INVALID_TEXT_REPRESENTATION,
                    "path element is not an integer: \"{step}\""
                )
            })?;
            match json_index(index.into(), items.len()) {
                _ if rest.is_empty() => edit_array(items, index.into(), edit),
                Some(at) => edit_path(&mut items[at], rest, edit)?,
                None => {}
            }
        }
        Jsonb::Object(members) => match (Jsonb::find_key(members, step), edit) {
            (Ok(at), _) if !rest.is_empty() => edit_path(&mut members[at].1, rest, edit)?,
            (Ok(at), Edit::Delete) => drop(members.remove(at)),
            (Ok(at), Edit::Set { value, .. }) => members[at].1 = value.clone(),
            (Ok(_), Edit::Insert { .. }) => return Err(refuse("cannot replace existing key")),
            (Err(at), Edit::Set { value, create: true } | Edit::Insert { value, .. })
                if rest.is_empty() =>
            {
                members.insert(at, (step.into(), value.clone()));
            }
            (Err(_), _) => {}
        },
        _ => {}
    }
    Ok(())
}

/// A copy of the first argument, which must be an array or object.
fn container(c: &Call<'_>) -> Result<Jsonb> {
    Some(c.jsonb(0))
        .filter(|json| !json.is_scalar())
        .cloned()
        .ok_or_else(|| refuse("cannot change a scalar"))
}

fn edited(c: &Call<'_>, edit: Edit<'_>) -> Result<Value> {
    let mut json = container(c)?;
    let adds = matches!(edit, Edit::Set { create: true, .. } | Edit::Insert { .. });
    if adds || json.children().next().is_some() {
        edit_path(&mut json, &c.array(1).items, edit)?;
    }
    json.into_checked()
}

fn without_keys(c: &Call<'_>, keys: &[Value]) -> Result<Jsonb> {
    let mut json = container(c)?;
    let keys: BTreeSet<_> = keys.iter().collect();
    let is_listed = |text: &crate::Text| keys.contains(&Value::Text(text.clone()));
    match &mut json {
        Jsonb::Object(members) => members.retain(|member| !is_listed(&member.0)),
        Jsonb::Array(items) => {
            items.retain(|item| !matches!(item, Jsonb::String(text) if is_listed(text)))
        }
        _ => {}
    }
    Ok(json)
}

fn concatenate(a: &Jsonb, b: &Jsonb) -> Jsonb {
    fn items(json: &Jsonb) -> &[Jsonb] {
        if let Jsonb::Array(items) = json { items } else { std::slice::from_ref(json) }
    }
    match (a, b) {
        (Jsonb::Object(a), Jsonb::Object(b)) => Jsonb::object([&a[..], b].concat()),
        _ => Jsonb::Array([items(a), items(b)].concat()),
    }
}

fn strip_nulls(json: &Jsonb) -> Jsonb {
    match json {
        Jsonb::Array(items) => Jsonb::Array(items.iter().map(strip_nulls).collect()),
        Jsonb::Object(members) => {
            let kept = members.iter().filter(|member| member.1 != Jsonb::Null);
            Jsonb::Object(kept.map(|(key, value)| (key.clone(), strip_nulls(value))).collect())
        }
        scalar => scalar.clone(),
    }
}

/// Also drops the white space.
fn strip_written_nulls(text: &str) -> Result<String> {
    let join = |parts: Result<Vec<String>>| parts.map(|parts| parts.join(","));
    Ok(match outline(text)? {
        Outline::Array(items) => {
            format!("[{}]", join(items.into_iter().map(strip_written_nulls).collect())?)
        }
        Outline::Object(members) => {
            let kept = members.iter().filter(|member| member.1 != "null").map(|(key, value)| {
                Ok(format!(
                    "{}:{}",
                    written(|out| write_string(key, out)),
                    strip_written_nulls(value)?
                ))
            });
            format!("{{{}}}", join(kept.collect())?)
        }
        Outline::Scalar if text.contains('"') => Jsonb::parse(text)?.to_text(),
        Outline::Scalar => crate::trim_space(text).to_owned(),
    })
}

/// The spaces that `jsonb_pretty` puts before the parts of a document, which are at `depth`.
fn indentation(json: &Jsonb, depth: usize) -> usize {
    json.children().map(|child| 4 * depth + indentation(child, depth + 1)).sum()
}

pub fn register(r: &mut Registry) {
    for count in [3, 4] {
        let params = &[JSONB, Type::TEXT_ARRAY, JSONB, Bool][..count];
        r.add("jsonb_set", params, JSONB, |c| {
            edited(
                c,
                Edit::Set { value: c.jsonb(2), create: c.optional(3).is_none_or(Value::is_true) },
            )
        });
        r.add("jsonb_insert", params, JSONB, |c| {
            edited(
                c,
                Edit::Insert {
                    value: c.jsonb(2),
                    after: c.optional(3).is_some_and(Value::is_true),
                },
            )
        });
    }
    r.add("#-", &[JSONB, Type::TEXT_ARRAY], JSONB, |c| edited(c, Edit::Delete));
    r.add("-", &[JSONB, Text], JSONB, |c| without_keys(c, &c.args[1..]));
    r.add("-", &[JSONB, Type::TEXT_ARRAY], JSONB, |c| without_keys(c, &c.array(1).items));
    r.add("-", &[JSONB, Int4], JSONB, |c| {
        let Jsonb::Array(mut items) = container(c)? else {
            return Err(refuse("cannot delete from object using integer index"));
        };
        edit_array(&mut items, c.int(1), Edit::Delete);
        Ok(Jsonb::Array(items))
    });
    r.add("||", &[JSONB; 2], JSONB, |c| concatenate(c.jsonb(0), c.jsonb(1)).into_checked());
    r.add("jsonb_strip_nulls", &[JSONB], JSONB, |c| Ok(strip_nulls(c.jsonb(0))));
    r.add("json_strip_nulls", &[Json], Json, |c| strip_written_nulls(c.str(0)));
    r.add("jsonb_pretty", &[JSONB], Text, |c| {
        check_size(indentation(c.jsonb(0), 1))?;
        let text = written(|out| c.jsonb(0).write(Some(0), out));
        check_size(text.len()).map(|()| text)
    });
}
