//! Bounds on one value, so that no expression can exhaust a node's memory or stack.

use crate::{Result, sql_error};

/// The most bytes in a string or `bytea` that a function makes.
pub const MAX_VALUE_SIZE: usize = 64 << 20;
pub const MAX_ARRAY_ITEMS: usize = 4 << 20;
/// How deep JSON, and records within records, may nest.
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
