//! Operators and functions on arrays.

use std::collections::BTreeSet;

use super::printing::join;
use crate::Type::{AnyArray, AnyCompatible, AnyCompatibleArray, AnyElement, Bool, Int4, Text};
use crate::limits::{check_items, check_size};
use crate::registry::{Call, Registry};
use crate::{Array, Result, Type, Value, sql_error, to_text};

const INTEGERS: Type = Type::Array(Int4.oid());
const LIST: Type = AnyCompatibleArray;

/// The items of an array that may be NULL.
fn items(array: &Value) -> &[Value] {
    if array.is_null() { &[] } else { &array.as_array().items }
}

/// Joins lists under the lower bound of `bounds`.
fn joined(first: &[Value], second: &[Value], bounds: &Value) -> Result<Value> {
    check_items(first.len() + second.len())?;
    let lower = if items(bounds).is_empty() { 1 } else { bounds.as_array().lower };
    Array::checked([first, second].concat(), lower)
}

fn concatenate(c: &Call<'_>) -> Result<Value> {
    match (&c.args[0], &c.args[1]) {
        (Value::Null, only) | (only, Value::Null) => Ok(only.clone()),
        (a, b) => joined(items(a), items(b), if items(a).is_empty() { b } else { a }),
    }
}

/// For each of `wanted`, whether `array` has it. NULL is never found.
fn found_in<'a>(array: &'a Array, wanted: &'a Array) -> impl Iterator<Item = bool> {
    let held: BTreeSet<_> = array.items.iter().filter(|item| !item.is_null()).collect();
    wanted.items.iter().map(move |item| held.contains(item))
}

/// The subscripts of the first argument at which the second is found.
fn positions<'a>(c: &'a Call<'_>) -> impl Iterator<Item = i64> + 'a {
    let lower = c.optional(0).map_or(1, |array| array.as_array().lower.into());
    items(&c.args[0]).iter().zip(lower..).filter(|item| *item.0 == c.args[1]).map(|item| item.1)
}

/// The first argument, if it has the dimension that the second names.
fn dimension<'a>(c: &Call<'a>) -> Option<&'a Array> {
    Some(c.array(0)).filter(|array| !array.items.is_empty() && c.int(1) == 1)
}

fn fill(c: &Call<'_>) -> Result<Value> {
    let single = |index: usize| match c.args.get(index).map(|list| (list.is_null(), items(list))) {
        None | Some((false, [])) => Ok(None),
        Some((false, [Value::Int(only)])) => Ok(Some(*only)),
        Some((false, [_, _, ..])) => Err(crate::array::multidimensional()),
        _ => Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "dimensions and bounds cannot be null")),
    };
    if c.optional(2).is_some() && single(1)?.is_some() != single(2)?.is_some() {
        return Err(sql_error!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts"));
    }
    let count = usize::try_from(single(1)?.unwrap_or(0)).unwrap_or(usize::MAX);
    check_items(count)?;
    check_size(count * (c.args[0].memory_size() - size_of::<Value>()))?;
    Array::checked(vec![c.args[0].clone(); count], single(2)?.unwrap_or(1) as i32)
}

/// The pieces of `string_to_array`. A NULL separator splits into characters.
fn split(c: &Call<'_>) -> Result<Option<Vec<Value>>> {
    let Some(text) = c.optional(0).map(Value::as_str) else { return Ok(None) };
    let pieces: Box<dyn Iterator<Item = &str>> = match c.optional(1).map(Value::as_str) {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        None => Box::new(text.split_inclusive(|_| true)),
        Some("") => Box::new(std::iter::once(text)),
        Some(separator) => Box::new(text.split(separator)),
    };
    let null = c.optional(2).map(Value::as_str);
    let pieces = pieces.map(|piece| Value::from((Some(piece) != null).then_some(piece)));
    let pieces: Vec<_> = pieces.take(crate::MAX_ARRAY_ITEMS + 1).collect();
    check_items(pieces.len()).map(|()| Some(pieces))
}

fn to_string(c: &Call<'_>) -> Result<Option<String>> {
    let (Some(array), Some(separator)) = (c.optional(0), c.optional(1)) else { return Ok(None) };
    let element = c.types[0].element().expect("an array type");
    let parts = items(array).iter().filter_map(|item| match item {
        Value::Null => c.optional(2).map(|null| null.as_str().to_owned()),
        _ => Some(to_text(c.cx, element, item)),
    });
    join(parts, separator.as_str()).map(Some)
}

fn bounds(r: &mut Registry) {
    r.add("cardinality", &[AnyArray], Int4, |c| Ok(c.array(0).items.len() as i64));
    r.add("array_ndims", &[AnyArray], Int4, |c| Ok(c.array(0).items.first().map(|_| 1)));
    r.add("array_dims", &[AnyArray], Text, |c| {
        let array = c.array(0);
        Ok(array.items.first().map(|_| format!("[{}:{}]", array.lower, array.upper())))
    });
    r.add("array_length", &[AnyArray, Int4], Int4, |c| {
        Ok(dimension(c).map(|array| array.items.len() as i64))
    });
    r.add("array_lower", &[AnyArray, Int4], Int4, |c| Ok(dimension(c).map(|array| array.lower)));
    r.add("array_upper", &[AnyArray, Int4], Int4, |c| Ok(dimension(c).map(Array::upper)));
}

/// Compares items, which arrays of `json` can't do.
fn comparing<T>(c: &Call<'_>, result: T) -> Result<T> {
    c.types[0].require_order()?;
    crate::LikeRecords::require(&c.args[..2]).map(|()| result)
}

fn searches(r: &mut Registry) {
    for (name, whole, part) in [("@>", 0, 1), ("<@", 1, 0)] {
        r.add(name, &[AnyArray; 2], Bool, move |c| {
            comparing(c, found_in(c.array(whole), c.array(part)).all(|found| found))
        });
    }
    r.add("&&", &[AnyArray; 2], Bool, |c| {
        comparing(c, found_in(c.array(0), c.array(1)).any(|found| found))
    });
    for count in [2, 3] {
        r.add("array_position", &[LIST, AnyCompatible, Int4][..count], Int4, |c| {
            if !items(&c.args[0]).is_empty() && c.args.get(2).is_some_and(Value::is_null) {
                return Err(sql_error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "initial position must not be null"
                ));
            }
            let from = c.optional(2).map_or(i64::MIN, Value::as_int);
            comparing(c, positions(c).find(|position| *position >= from))
        })
        .takes_nulls();
        let name = if count == 2 { "array_remove" } else { "array_replace" };
        r.add(name, &[LIST, AnyCompatible, AnyCompatible][..count], LIST, |c| {
            let kept = items(&c.args[0]).iter();
            let kept =
                kept.filter_map(|item| if *item == c.args[1] { c.args.get(2) } else { Some(item) });
            let kept: Vec<_> = kept.cloned().collect();
            comparing(c, c.optional(0).map(|array| joined(&kept, &[], array)).transpose()?)
        })
        .takes_nulls();
    }
    r.add("array_positions", &[LIST, AnyCompatible], INTEGERS, |c| {
        comparing(c, c.optional(0).map(|_| Value::array(positions(c).map(Value::Int).collect())))
    })
    .takes_nulls();
}

fn sets(r: &mut Registry) {
    r.add_set("unnest", &[AnyArray], AnyElement, |c| {
        Ok(c.array(0).items.clone().into_iter().map(Ok))
    });
    for count in [2, 3] {
        r.add_set("generate_subscripts", &[AnyArray, Int4, Bool][..count], Int4, |c| {
            let (lower, upper) =
                dimension(c).map_or((1, 0), |array| (array.lower.into(), array.upper()));
            let reverse = c.optional(2).is_some_and(Value::is_true);
            Ok((lower..=upper)
                .map(move |at| Ok(Value::Int(if reverse { lower + upper - at } else { at }))))
        });
        r.add_set("string_to_table", &[Text; 3][..count], Text, |c| {
            Ok(split(c)?.into_iter().flatten().map(Ok))
        })
        .takes_nulls();
    }
}

pub fn register(r: &mut Registry) {
    bounds(r);
    searches(r);
    sets(r);
    for [append, prepend, cat] in [["||"; 3], ["array_append", "array_prepend", "array_cat"]] {
        r.add(append, &[LIST, AnyCompatible], LIST, |c| {
            joined(items(&c.args[0]), &c.args[1..], &c.args[0])
        })
        .takes_nulls();
        r.add(prepend, &[AnyCompatible, LIST], LIST, |c| {
            joined(&c.args[..1], items(&c.args[1]), &c.args[1])
        })
        .takes_nulls();
        r.add(cat, &[LIST, LIST], LIST, concatenate).takes_nulls();
    }
    for count in [2, 3] {
        r.add("array_fill", &[AnyElement, INTEGERS, INTEGERS][..count], AnyArray, fill)
            .takes_nulls();
        r.add("array_to_string", &[AnyArray, Text, Text][..count], Text, to_string)
            .takes_nulls()
            .stable();
        r.add("string_to_array", &[Text; 3][..count], Type::TEXT_ARRAY, |c| {
            Ok(split(c)?.map(Value::array))
        })
        .takes_nulls();
    }
    r.add(crate::SET_ELEMENT, &[AnyArray, Int4, AnyElement], AnyArray, |c| {
        crate::array::assign_element(&c.args[0], &c.args[1], c.args[2].clone())
    })
    .takes_nulls();
    r.add("trim_array", &[AnyArray, Int4], AnyArray, |c| {
        let items = &c.array(0).items;
        let kept = usize::try_from(c.int(1)).ok().and_then(|cut| items.len().checked_sub(cut));
        kept.map(|kept| Value::array(items[..kept].to_vec())).ok_or_else(|| {
            let most = items.len();
            sql_error!(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and {most}"
            )
        })
    });
}
