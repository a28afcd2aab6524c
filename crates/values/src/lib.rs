//! SQL types and values with PostgreSQL 15's meaning: codecs, casts, operators and functions.
//! Nothing here does I/O. The encoding is UTF-8, and text sorts by its bytes.

mod array;
mod bits;
mod cast;
mod char_order;
mod codec;
mod context;
mod ctype;
mod error;
mod extensions;
mod function;
mod functions;
mod inet;
mod json;
mod like_records;
mod limits;
pub mod meter;
mod number;
mod numeric;
mod overload;
mod pattern;
mod postgres;
mod quote;
mod registry;
mod revised;
mod row_type;
mod state;
mod template;
mod time;
mod types;
mod typmod;
mod value;

pub use array::{set_element, slice, subscript};
pub use cast::{Cast, CastContext, common_type};
pub use char_order::ORDER_KEY;
pub use codec::binary::{parse_binary, write_binary};
pub use codec::key::{SortOrder, encode_key};
pub use codec::row::{decode_row, decode_table_row, decode_whole_row, encode_row};
pub use codec::text::{check_utf8, parse_literal, parse_text, to_text, write_text};
pub use context::{Context, EnumType, NoSession};
pub use ctype::Ctype;
pub use error::{ErrorCause, ErrorFields, Result, SqlError};
pub use extensions::{EXTENSIONS, Extension};
pub use function::{
    Accumulator, Aggregate, BuiltIn, Comparison, Function, FunctionKind, LIKE_BOUND,
    LOCAL_TIME_BOUND, RECORD_FIELD, REQUIRE_CURRENT, Rows, SET_ELEMENT, SetFunction, Volatility,
    built_in_signatures, function_kind,
};
pub use functions::information::Dimensions;
pub use functions::transcendental::is_transcendental;
pub use json::Jsonb;
pub use like_records::LikeRecords;
pub use limits::{
    MAX_ARRAY_ITEMS, MAX_DEPTH, MAX_VALUE_SIZE, check_digits, check_kept, check_key, check_room,
    check_row, check_size, check_stored_row, row_size,
};
pub use number::parse_number_literal;
pub use numeric::Numeric;
pub use overload::{Overload, Signature, choose_overload, resolve_overload};
pub use postgres::Postgres;
pub use quote::{KeywordClass, keyword_class, quote_ident, quote_literal};
pub use revised::revised;
pub use row_type::{Reshape, RowField, RowType};
pub use state::SqlState;
pub use time::{Interval, IntervalStyle, TimeZone, timestamp_from_unix_micros};
pub use types::{Category, FIRST_USER_OID, Oid, ROW_TYPE_OFFSET, Type};
pub use typmod::{
    NO_TYPMOD, Typmod, always_fits, apply_typmod, exact_range, format_type, parse_type,
    unlimited_type_name,
};
pub use value::{Array, Record, Text, Value};

/// White space as C's `isspace` has it, which input functions allow around a value.
fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

fn trim_space(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Splits after the leading characters that `wanted` accepts.
fn split_while(text: &str, wanted: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|c| !wanted(c)).unwrap_or(text.len()))
}

/// Collects the text that `write` appends to a buffer.
fn written(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut out = Vec::new();
    write(&mut out);
    String::from_utf8(out).expect("text forms are UTF-8")
}
