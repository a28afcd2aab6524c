//! Subscripts and slices.

use std::sync::Arc;

use crate::limits::{MAX_VALUE_SIZE, check_items, check_size};
use crate::meter::spend_bytes;
use crate::{Array, Jsonb, Result, SqlError, Value, sql_error};

pub(crate) fn multidimensional() -> SqlError {
    SqlError::unsupported("an array of more than one dimension")
}

/// The place of a JSON array's item. A negative index counts from the end.
pub(crate) fn json_index(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { index + length as i64 } else { index };
    usize::try_from(index).ok().filter(|index| *index < length)
}

impl Array {
    /// Checks the size and the bounds. An empty array has no bounds, so all are equal.
    pub(crate) fn checked(items: Vec<Value>, lower: i32) -> Result<Value> {
        check_bounds(lower, items.len())?;
        let lower = if items.is_empty() { 1 } else { lower };
        Value::Array(Arc::new(Array { items, lower })).checked()
    }

    /// The last item's subscript.
    pub fn upper(&self) -> i64 {
        i64::from(self.lower) + self.items.len() as i64 - 1
    }

    /// The same bounds around converted items.
    pub(crate) fn map(&self, convert: impl Fn(Value) -> Result<Value>) -> Result<Value> {
        Array::collect(self.items.iter().cloned().map(convert), self.lower)
    }

    /// Checks the size as the items come, since each may be far larger than what it is made from.
    pub(crate) fn collect(items: impl Iterator<Item = Result<Value>>, lower: i32) -> Result<Value> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        for item in items {
            let item = item?;
            let size = item.memory_size();
            bytes += size;
            spend_bytes(size);
            check_size(bytes / 2)?;
            all.push(item);
        }
        Array::checked(all, lower)
    }
}

impl Jsonb {
    /// One step of a path: a key, or the text of an index.
    pub(crate) fn step(&self, step: &str) -> Option<&Jsonb> {
        match self {
            Jsonb::Array(items) => Some(&items[json_index(step.parse().ok()?, items.len())?]),
            _ => self.member(step),
        }
    }
}

/// `base[index]` on an array, a jsonb or a `name`, whose bytes are `"char"`s from 0.
/// NULL where there is no such element.
pub fn subscript(base: &Value, index: &Value) -> Value {
    match (base, index) {
        (Value::Array(array), Value::Int(index)) => {
            let place = usize::try_from(index.saturating_sub(array.lower.into())).ok();
            place.and_then(|place| array.items.get(place)).cloned().into()
        }
        (Value::Text(name), Value::Int(index @ 0..64)) => {
            crate::codec::text::char_from_byte(name.bytes().nth(*index as usize).unwrap_or(0))
        }
        (Value::Jsonb(json), Value::Int(index)) => json.step(&index.to_string()).cloned().into(),
        (Value::Jsonb(json), Value::Text(key)) => json.step(key).cloned().into(),
        _ => Value::Null,
    }
}

/// `array[from:to]`; a bound that is left out is `None`.
pub fn slice(array: &Value, from: Option<&Value>, to: Option<&Value>) -> Value {
    if array.is_null() || from.is_some_and(Value::is_null) || to.is_some_and(Value::is_null) {
        return Value::Null;
    }
    let array = array.as_array();
    spend_bytes(size_of_val(&array.items[..]));
    let wanted = from.map_or(i64::MIN, Value::as_int)..=to.map_or(i64::MAX, Value::as_int);
    let items = array.items.iter().zip(i64::from(array.lower)..);
    Value::array(items.filter(|item| wanted.contains(&item.1)).map(|item| item.0.clone()).collect())
}

/// `SET array[index] = item`.
pub(crate) fn assign_element(array: &Value, index: &Value, item: Value) -> Result<Value> {
    let mut array = array.clone();
    set_element(&mut array, index, item)?;
    array.checked()
}

/// Changes an array in place, unless it is shared or this fails. It grows to reach `index`, with
/// NULLs in between. A loop may fill it item by item, so its whole size is checked only if items
/// like this one would make it too large.
pub fn set_element(array: &mut Value, index: &Value, item: Value) -> Result<()> {
    let &Value::Int(index) = index else {
        return Err(sql_error!(
            NULL_VALUE_NOT_ALLOWED,
            "array subscript in assignment must not be null"
        ));
    };
    let index = crate::number::fit_integer(Some(index), crate::Type::Int4)?;
    let old = match array {
        Value::Array(old) if !old.items.is_empty() => old,
        _ => return Array::checked(vec![item], index as i32).map(|new| *array = new),
    };
    let (lower, upper) = (index.min(old.lower.into()), index.max(old.upper()));
    let length = (upper - lower + 1) as usize;
    check_bounds(lower as i32, length)?;
    if item.memory_size() * length > 2 * MAX_VALUE_SIZE {
        check_size(old.items.iter().chain([&item]).map(Value::memory_size).sum::<usize>() / 2)?;
    }
    let Array { items, lower: old_lower } = Arc::make_mut(old);
    if lower < i64::from(*old_lower) {
        let added = (i64::from(std::mem::replace(old_lower, lower as i32)) - lower) as usize;
        items.splice(..0, std::iter::repeat_n(Value::Null, added));
    }
    items.resize(length, Value::Null);
    items[(index - lower) as usize] = item;
    Ok(())
}

fn check_bounds(lower: i32, length: usize) -> Result<()> {
    check_items(length)?;
    if lower.checked_add(length as i32).is_none() {
        return Err(crate::SqlError::shared_limit(format!(
            "array lower bound is too large: {lower}"
        )));
    }
    Ok(())
}
