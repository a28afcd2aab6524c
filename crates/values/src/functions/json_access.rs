//! Looks inside `json` and `jsonb`: members, paths, containment, and their parts as rows.

use std::collections::BTreeSet;

use crate::Type::{Bool, Int4, Json, Text};
use crate::array::json_index;
use crate::json::containment::contains;
use crate::json::parse::{Outline, outline};
use crate::registry::{Call, Registry};
use crate::{
    CastContext, Context, Jsonb, Result, RowType, SqlError, Type, Value, parse_literal, parse_text,
    sql_error,
};

const JSONB: Type = Type::Jsonb;

/// A part of a document of either type.
#[derive(Clone, Copy)]
enum Node<'a> {
    Written(&'a str),
    Tree(&'a Jsonb),
}

/// A step into a document. The text of a path's step may be a key or an index.
#[derive(Clone, Copy)]
enum Step<'a> {
    Key(&'a str),
    Index(i64),
    Either(&'a str),
}

fn not_an_object() -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "a row can be populated only from a JSON object")
}

impl<'a> Node<'a> {
    fn of(value: &'a Value) -> Node<'a> {
        match value {
            Value::Jsonb(json) => Node::Tree(json),
            text => Node::Written(text.as_str()),
        }
    }

    fn items(self) -> Result<Option<Vec<Node<'a>>>> {
        Ok(match self {
            Node::Tree(Jsonb::Array(items)) => Some(items.iter().map(Node::Tree).collect()),
            Node::Written(text) if let Outline::Array(items) = outline(text)? => {
                Some(items.into_iter().map(Node::Written).collect())
            }
            _ => None,
        })
    }

    fn members(self) -> Result<Option<Vec<(crate::Text, Node<'a>)>>> {
        Ok(match self {
            Node::Tree(Jsonb::Object(members)) => {
                Some(members.iter().map(|(key, value)| (key.clone(), Node::Tree(value))).collect())
            }
            Node::Written(text) if let Outline::Object(members) = outline(text)? => {
                Some(members.into_iter().map(|(key, value)| (key, Node::Written(value))).collect())
            }
            _ => None,
        })
    }

    fn step(self, step: Step<'_>) -> Result<Option<Node<'a>>> {
        let (key, index) = match step {
            Step::Key(key) => (Some(key), None),
            Step::Index(index) => (None, Some(index)),
            Step::Either(text) => (Some(text), text.parse().ok()),
        };
        let place = |length| json_index(index?, length);
        Ok(match self {
            Node::Tree(Jsonb::Array(items)) => place(items.len()).map(|at| Node::Tree(&items[at])),
            // The `->` operator takes a scalar for an array of one.
            Node::Tree(json) if json.is_scalar() && key.is_none() => place(1).map(|_| self),
            Node::Tree(json) => key.and_then(|key| json.member(key)).map(Node::Tree),
            Node::Written(text) => match outline(text)? {
                Outline::Array(items) => place(items.len()).map(|at| items[at]),
                Outline::Object(members) => members
                    .iter()
                    .rfind(|member| Some(member.0.as_str()) == key)
                    .map(|member| member.1),
                Outline::Scalar => None,
            }
            .map(Node::Written),
        })
    }

    /// As a column of `json_to_record`.
    fn into_column(self, cx: &dyn Context, ty: Type, typmod: i32) -> Result<Value> {
        let text = self.into_value(Text)?;
        match (self.items()?, self, ty) {
            _ if text.is_null() => Ok(text),
            (Some(items), _, Type::Array(_)) => {
                let element = ty.element().expect("an array type");
                if items.first().map_or(Ok(None), |first| first.items())?.is_some() {
                    return Err(crate::array::multidimensional());
                }
                let items = items.into_iter().map(|item| item.into_column(cx, element, typmod));
                crate::Array::collect(items, 1)
            }
            (None, _, Type::Array(_)) if self.members()?.is_some() => {
                Err(sql_error!(INVALID_TEXT_REPRESENTATION, "expected JSON array"))
            }
            (Some(_), _, Type::Composite(_)) => Err(not_an_object()),
            (None, _, Type::Composite(_)) if self.members()?.is_some() => {
                self.populate(cx, ty, &Value::Null)
            }
            (_, Node::Tree(json), Json | JSONB) => parse_text(cx, ty, &json.to_text()),
            (_, Node::Written(json), Json | JSONB) => parse_text(cx, ty, json),
            _ => parse_literal(cx, ty, typmod, text.as_str(), CastContext::Assignment),
        }
    }

    /// The row `base`, with an object's members in place of the fields of their names.
    fn populate(self, cx: &dyn Context, ty: Type, base: &Value) -> Result<Value> {
        let row = match ty {
            Type::Composite(relation) => RowType::of(cx, relation)?,
            Type::Record => return Err(SqlError::unsupported("populating an anonymous record")),
            _ => {
                return Err(sql_error!(DATATYPE_MISMATCH, "the first argument must be a row type"));
            }
        };
        let members = self.members()?.ok_or_else(not_an_object)?;
        let field = |(at, (name, ty)): (usize, &(crate::Text, Type))| {
            crate::meter::spend(members.len());
            let old = if base.is_null() { base } else { &base.as_record().fields[at] };
            match members.iter().rfind(|(key, _)| key == name) {
                Some((_, member)) if ty.is_row() && member.members()?.is_some() => {
                    member.populate(cx, *ty, old)
                }
                Some((_, member)) => member.into_column(cx, *ty, row.fields[at].typmod),
                None => Ok(old.clone()),
            }
        };
        let fields = row.shape.iter().enumerate().map(field).collect::<Result<_>>()?;
        Value::record(row.shape.clone(), fields).checked()
    }

    /// As JSON, or as text, in which a string has no quotes and `null` is NULL.
    fn into_value(self, ty: Type) -> Result<Value> {
        Ok(match (self, ty) {
            (Node::Tree(Jsonb::Null) | Node::Written("null"), Text) => Value::Null,
            (Node::Tree(Jsonb::String(text)), Text) => text.clone().into(),
            (Node::Tree(json), Text) => json.to_text().into(),
            (Node::Tree(json), _) => json.clone().into(),
            (Node::Written(text), Text) if text.starts_with('"') => {
                Node::Tree(&Jsonb::parse(text)?).into_value(Text)?
            }
            (Node::Written(text), _) => text.into(),
        })
    }
}

/// Follows steps from the first argument. A NULL step leads nowhere.
fn follow<'a>(c: &Call<'_>, steps: impl IntoIterator<Item = Option<Step<'a>>>) -> Result<Value> {
    let mut node = match Node::of(&c.args[0]) {
        Node::Written(text) => Node::Written(crate::trim_space(text)),
        tree => tree,
    };
    for step in steps {
        match step.map(|step| node.step(step)).transpose()?.flatten() {
            Some(next) => node = next,
            None => return Ok(Value::Null),
        }
    }
    node.into_value(c.result)
}

fn follow_path(c: &Call<'_>, path: &[Value]) -> Result<Value> {
    follow(c, path.iter().map(|step| (!step.is_null()).then(|| Step::Either(step.as_str()))))
}

fn wrong_kind(wanted: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "this function needs a JSON {wanted}")
}

fn items<'a>(c: &Call<'a>) -> Result<Vec<Node<'a>>> {
    Node::of(&c.args[0]).items()?.ok_or_else(|| wrong_kind("array"))
}

fn members<'a>(c: &Call<'a>) -> Result<Vec<(crate::Text, Node<'a>)>> {
    Node::of(&c.args[0]).members()?.ok_or_else(|| wrong_kind("object"))
}

fn kind(value: &Value) -> &'static str {
    match Node::of(value) {
        Node::Tree(json) => json.kind(),
        Node::Written(text) => match crate::trim_space(text).as_bytes()[0] {
            b'{' => "object",
            b'[' => "array",
            b'"' => "string",
            b't' | b'f' => "boolean",
            b'n' => "null",
            _ => "number",
        },
    }
}

fn string_of(json: &Jsonb) -> Option<&str> {
    if let Jsonb::String(text) = json { Some(text.as_str()) } else { None }
}

/// Whether a string is a key, an array's item, or the whole document.
fn has_key(json: &Jsonb, key: &str) -> bool {
    let is_key = |json: &Jsonb| string_of(json) == Some(key);
    match json {
        Jsonb::Array(items) => items.iter().any(is_key),
        _ => is_key(json) || json.member(key).is_some(),
    }
}

fn tests(r: &mut Registry) {
    for (name, whole, part) in [("@>", 0, 1), ("<@", 1, 0)] {
        r.add(name, &[JSONB; 2], Bool, move |c| contains(c.jsonb(whole), c.jsonb(part)));
    }
    for name in ["?", "jsonb_exists"] {
        r.add(name, &[JSONB, Text], Bool, |c| Ok(has_key(c.jsonb(0), c.str(1))));
    }
    for (name, all) in
        [("?|", false), ("jsonb_exists_any", false), ("?&", true), ("jsonb_exists_all", true)]
    {
        r.add(name, &[JSONB, Type::TEXT_ARRAY], Bool, move |c| {
            let keys = c.array(1).items.iter().filter(|key| !key.is_null());
            // An array is not sorted, and reading all of it for each key could take minutes.
            let strings: Option<BTreeSet<_>> = match c.jsonb(0) {
                Jsonb::Array(items) => Some(items.iter().filter_map(string_of).collect()),
                _ => None,
            };
            let mut found = keys.map(|key| match &strings {
                Some(strings) => strings.contains(key.as_str()),
                None => has_key(c.jsonb(0), key.as_str()),
            });
            Ok(if all { found.all(|found| found) } else { found.any(|found| found) })
        });
    }
}

pub fn register(r: &mut Registry) {
    tests(r);
    for ty in [Json, JSONB] {
        let name = |suffix: &str| super::json_name(ty, suffix);
        for (result, arrow, path, suffix) in [(ty, "->", "#>", ""), (Text, "->>", "#>>", "_text")] {
            r.add(arrow, &[ty, Text], result, |c| follow(c, [Some(Step::Key(c.str(1)))]));
            r.add(arrow, &[ty, Int4], result, |c| follow(c, [Some(Step::Index(c.int(1)))]));
            r.add(path, &[ty, Type::TEXT_ARRAY], result, |c| follow_path(c, &c.array(1).items));
            r.add(name(&format!("extract_path{suffix}")), &[ty, Text], result, |c| {
                follow_path(c, &c.args[1..])
            })
            .variadic();
            r.add_set(name(&format!("array_elements{suffix}")), &[ty], result, |c| {
                Ok(items(c)?.into_iter().map(|item| item.into_value(c.result)).collect::<Vec<_>>())
            })
            .columns = vec![("value", result)];
            let columns = [("key", Text), ("value", result)];
            super::catalog::add_rows(r, name(&format!("each{suffix}")), &[ty], columns, move |c| {
                members(c)?
                    .into_iter()
                    .map(|(key, value)| Ok([key.into(), value.into_value(result)?]))
                    .collect()
            });
        }
        r.add_set(name("object_keys"), &[ty], Text, |c| {
            Ok(members(c)?.into_iter().map(|member| Ok(member.0.into())).collect::<Vec<_>>())
        });
        r.add(crate::RECORD_FIELD, &[ty, Text, Type::AnyElement, Int4], Type::AnyElement, |c| {
            let Some(key) = c.optional(0).and(c.optional(1)) else { return Ok(None) };
            let found = members(c)?.into_iter().rfind(|member| member.0 == key.as_str());
            let typmod = c.optional(3).map_or(crate::NO_TYPMOD, |it| it.as_int() as i32);
            found.map(|member| member.1.into_column(c.cx, c.result, typmod)).transpose()
        })
        .takes_nulls()
        .stable();
        // Those for `json` also take a flag, which PostgreSQL ignores.
        let flagged = [Type::AnyElement, ty, Type::Bool];
        for row_and_json in [&flagged[..2]].into_iter().chain((ty == Json).then_some(&flagged[..]))
        {
            r.add(name("populate_record"), row_and_json, Type::AnyElement, |c| {
                match c.optional(1) {
                    Some(json) => Node::of(json).populate(c.cx, c.result, &c.args[0]),
                    None => Ok(c.args[0].clone()),
                }
            })
            .takes_nulls()
            .stable();
            r.add_set(name("populate_recordset"), row_and_json, Type::AnyElement, |c| {
                let objects =
                    c.optional(1).map_or(Ok(Some(Vec::new())), |it| Node::of(it).items())?;
                let objects = objects.ok_or_else(|| {
                    sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "rows can be populated only from a JSON array"
                    )
                })?;
                Ok(objects
                    .into_iter()
                    .map(|it| it.populate(c.cx, c.result, &c.args[0]))
                    .collect::<Vec<_>>())
            })
            .takes_nulls()
            .stable();
        }
        r.add(name("array_length"), &[ty], Int4, |c| Ok(items(c)?.len() as i64));
        r.add(name("typeof"), &[ty], Text, |c| Ok(kind(&c.args[0])));
    }
}
