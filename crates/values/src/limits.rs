//! Bounds on one value, so that no expression can exhaust a node's memory or stack.

use crate::{Result, Value, sql_error};

/// The most bytes in a string or `bytea` that a function makes.
pub const MAX_VALUE_SIZE: usize = 64 << 20;
pub const MAX_ARRAY_ITEMS: usize = 4 << 20;
/// How deep JSON may nest.
pub const MAX_DEPTH: usize = 200;

pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_VALUE_SIZE {
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "requested length too large")
            .with_detail(format!("A value may have at most {MAX_VALUE_SIZE} bytes.")));
    }
    Ok(())
}

pub(crate) fn check_items(items: usize) -> Result<()> {
    if items > MAX_ARRAY_ITEMS {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "array size exceeds the maximum allowed ({MAX_ARRAY_ITEMS})"
        ));
    }
    Ok(())
}

pub(crate) fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(sql_error!(STATEMENT_TOO_COMPLEX, "a value may nest at most {MAX_DEPTH} deep"));
    }
    Ok(())
}

impl Value {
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
