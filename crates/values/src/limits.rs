//! Bounds on one value, so that no expression can exhaust a node's memory or stack.

use baton_model::heap;

use crate::meter::{metered, spend_bytes};
use crate::{Jsonb, Result, SqlError, Value, sql_error};

/// The most bytes in a string or `bytea` that a function makes.
pub const MAX_VALUE_SIZE: usize = 64 << 20;
/// PostgreSQL makes no value of this many bytes.
const TOO_LARGE_FOR_POSTGRES: usize = 1 << 30;
pub const MAX_ARRAY_ITEMS: usize = 4 << 20;
/// How deep JSON may nest.
pub const MAX_DEPTH: usize = 200;

/// The most bytes in a row that is stored or sent.
const MAX_ROW_SIZE: usize = 1 << 30;
/// The most bytes in the values that one key is made of. Only padding makes a key of them short enough.
const MAX_KEY_INPUT: usize = 80 << 20;
/// The steps of changing the base of 23 of the longest numbers. That is far below a second.
const MAX_DIGIT_STEPS: usize = 1 << 26;
/// No numbers that fit in so many bytes take as long.
const FEW_DIGIT_BYTES: usize = 1 << 20;

/// Fails if work that needs about `bytes` is large, and the node's memory is running out.
#[inline]
pub fn check_room(bytes: usize) -> Result<()> {
    if heap::has_room(bytes) {
        return Ok(());
    }
    Err(sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("This node has no room for {bytes} more bytes.")))
}

/// Fails if a session's `things` take `bytes` in all, and the node has no room for it to keep them.
#[inline]
pub fn check_kept(bytes: usize, things: &str) -> Result<()> {
    if heap::may_keep(bytes) {
        return Ok(());
    }
    Err(sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("This node has no room for a session's {bytes} bytes of {things}.")))
}

/// Checks a row before it is encoded. Its values may share their memory, and their copies won't.
/// Gives its size.
#[inline]
pub fn check_row(row: &[Value]) -> Result<usize> {
    // Text takes up to twice the room, and is copied once.
    row_size(row).and_then(|bytes| check_room(4 * bytes).map(|()| bytes))
}

/// Fails if the row is too large for any node.
#[inline]
pub fn row_size(row: &[Value]) -> Result<usize> {
    let bytes = row.iter().map(Value::memory_size).sum::<usize>();
    if bytes > MAX_ROW_SIZE {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "a row may have at most {MAX_ROW_SIZE} bytes"
        ));
    }
    Ok(bytes)
}

/// [`check_row`] for one that goes into a table.
#[inline]
pub fn check_stored_row(row: &[Value]) -> Result<()> {
    if check_row(row)? < FEW_DIGIT_BYTES { Ok(()) } else { check_digits(row) }
}

/// Checks values that are to be stored together. A long number's base is changed whenever it is written or
/// read, which takes quadratic time, and nothing may refuse to read what has been stored.
pub fn check_digits<'v>(values: impl IntoIterator<Item = &'v Value>) -> Result<()> {
    fn of_json(json: &Jsonb) -> usize {
        match json {
            Jsonb::Number(number) => number.conversion_steps(),
            _ => json.children().map(of_json).sum(),
        }
    }
    fn steps(value: &Value) -> usize {
        match value {
            Value::Numeric(number) => number.conversion_steps(),
            Value::Jsonb(json) => of_json(json),
            Value::Array(array) => array.items.iter().map(steps).sum(),
            Value::Record(record) => record.fields.iter().map(steps).sum(),
            _ => 0,
        }
    }
    if values.into_iter().map(steps).sum::<usize>() <= MAX_DIGIT_STEPS {
        return Ok(());
    }
    Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "too many numbers with thousands of digits")
        .with_detail("A row, a key or a table's definition may have about 20 of the longest."))
}

/// Checks values before an index's key is made of them, which the meter can't stop.
#[inline]
pub fn check_key<'v>(values: impl IntoIterator<Item = &'v Value> + Clone) -> Result<()> {
    #[cold]
    fn check_bulky<'v>(values: impl IntoIterator<Item = &'v Value> + Clone) -> Result<()> {
        let bytes = values.clone().into_iter().map(Value::memory_size).sum::<usize>();
        if bytes > MAX_KEY_INPUT {
            let message = format!("the values of a key may have at most {MAX_KEY_INPUT} bytes");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        } else if bytes >= FEW_DIGIT_BYTES {
            check_digits(values)?;
        }
        // One row may have any number of keys.
        metered(|| check_room(4 * bytes).map(|()| spend_bytes(bytes)))
    }
    if values.clone().into_iter().any(Value::is_bulky) { check_bulky(values) } else { Ok(()) }
}

/// Fails if a string or `bytea` would be too long.
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_VALUE_SIZE {
        let message = "requested length too large";
        let error = match bytes {
            TOO_LARGE_FOR_POSTGRES.. => SqlError::shared_limit(message),
            _ => sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"),
        };
        return Err(error.with_detail(format!("A value may have at most {MAX_VALUE_SIZE} bytes.")));
    }
    check_room(bytes)
}

pub(crate) fn check_items(items: usize) -> Result<()> {
    if items > MAX_ARRAY_ITEMS {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "array size exceeds the maximum allowed ({MAX_ARRAY_ITEMS})"
        ));
    }
    check_room(items * size_of::<Value>())
}

pub(crate) fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(sql_error!(STATEMENT_TOO_COMPLEX, "a value may nest at most {MAX_DEPTH} deep"));
    }
    Ok(())
}

impl Value {
    /// Whether a function of it may take long. This is quick to tell, and errs towards yes.
    #[inline]
    pub fn is_bulky(&self) -> bool {
        const BYTES: usize = 4096;
        match self {
            Value::Text(text) | Value::Bpchar(text) => text.len() > BYTES,
            Value::Bytea(bytes) => bytes.len() > BYTES,
            Value::Numeric(number) => number.heap_size() > BYTES / 16,
            Value::Jsonb(_) | Value::Array(_) | Value::Record(_) => true,
            _ => false,
        }
    }

    /// Refuses a large value that has been made when the node had no room for it.
    #[inline]
    pub(crate) fn afforded(self) -> Result<Value> {
        if heap::is_full() { check_room(self.memory_size()).map(|()| self) } else { Ok(self) }
    }

    /// Checks an array or record that has been put together from other values.
    ///
    /// Parts are shared, so a small value can stand for a huge text: `ROW(x, x)` doubles it, and
    /// each level of nesting doubles its quotes. Bounding that text bounds the depth as well.
    pub fn checked(self) -> Result<Value> {
        fn weight(value: &Value) -> usize {
            let parts = match value {
                Value::Array(array) => &array.items,
                Value::Record(record) => &record.fields,
                _ => return value.memory_size(),
            };
            2 * (1 + parts.iter().map(weight).sum::<usize>())
        }
        check_size(weight(&self) / 4).map(|()| self)
    }
}
