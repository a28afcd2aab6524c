//! The rest of the public API, whose bodies are on their way.
#![allow(unused_variables, clippy::ptr_arg)]

use crate::*;
use std::cmp::Ordering;

/// A type modifier in PostgreSQL's encoding (`atttypmod`), or [`NO_TYPMOD`].
pub type Typmod = i32;
pub const NO_TYPMOD: Typmod = -1;

/// Reads a built-in type's name as SQL writes it: `int`, `pg_catalog.int4`, `varchar(10)`,
/// `numeric(10, 2)[]`, `TIMESTAMP(3) WITH TIME ZONE`, `"char"`. `None` if it names no built-in
/// type (try the enums), and `0A000` if it names one of PostgreSQL's that Baton lacks.
pub fn parse_type(name: &str) -> Result<Option<(Type, Typmod)>> {
    unimplemented!()
}
/// SQL's `format_type`, such as `character varying(10)`.
pub fn format_type(cx: &dyn Context, ty: Type, typmod: Typmod) -> String {
    unimplemented!()
}
/// Fits a value to a modifier: pads or checks a length, rounds a number or a time.
/// Only an explicit cast may cut a string short.
pub fn apply_typmod(value: Value, ty: Type, typmod: Typmod, context: CastContext) -> Result<Value> {
    unimplemented!()
}

/// Checks that bytes from a client are UTF-8 without a NUL (`22021`).
pub fn check_utf8(bytes: &[u8]) -> Result<&str> {
    unimplemented!()
}
pub fn parse_text(cx: &dyn Context, ty: Type, text: &str) -> Result<Value> {
    unimplemented!()
}
pub fn parse_binary(cx: &dyn Context, ty: Type, bytes: &[u8]) -> Result<Value> {
    unimplemented!()
}
/// Appends the text form of a value that is not NULL.
pub fn write_text(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    unimplemented!()
}
/// Appends the binary form of a value that is not NULL.
pub fn write_binary(cx: &dyn Context, ty: Type, value: &Value, out: &mut Vec<u8>) {
    unimplemented!()
}
/// The text form of a value that is not NULL.
pub fn to_text(cx: &dyn Context, ty: Type, value: &Value) -> String {
    unimplemented!()
}
/// Types an unquoted number as `int4`, `int8` or `numeric`. A minus sign may lead.
pub fn parse_number_literal(text: &str) -> Result<(Type, Value)> {
    unimplemented!()
}
/// Quotes a name if SQL needs it to be.
pub fn quote_ident(name: &str) -> String {
    unimplemented!()
}
pub fn quote_literal(text: &str) -> String {
    unimplemented!()
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct SortOrder {
    pub descending: bool,
    pub nulls_first: bool,
}
impl SortOrder {
    pub const ASCENDING: Self = Self { descending: false, nulls_first: false };
    pub const DESCENDING: Self = Self { descending: true, nulls_first: true };
    pub fn compare(self, a: &Value, b: &Value) -> Ordering {
        unimplemented!()
    }
}
/// Appends one column of a key. Bytes compare as [`SortOrder::compare`] does, equal values give
/// equal bytes, and no encoding is a prefix of another. The first byte is 0x00 for a NULL that
/// sorts first, 0xFE for one that sorts last, and between them otherwise. It is never 0xFF, so
/// `prefix + [0xFF]` is above every key that extends `prefix` by whole columns.
pub fn encode_key(value: &Value, order: SortOrder, out: &mut Vec<u8>) {
    unimplemented!()
}

/// Appends a row, which describes itself. Give a dropped column as NULL.
pub fn encode_row<'a>(values: impl IntoIterator<Item = &'a Value>, out: &mut Vec<u8>) {
    unimplemented!()
}
/// Sets `out[i]` for each stored column `i < out.len()` for which `wanted(i)`, leaving the rest.
/// Returns how many of `out`'s columns the row has: those beyond were added after it was written.
pub fn decode_row(
    bytes: &[u8],
    wanted: impl Fn(usize) -> bool,
    out: &mut [Value],
) -> Result<usize> {
    unimplemented!()
}
/// Every column of a row.
pub fn decode_whole_row(bytes: &[u8]) -> Result<Vec<Value>> {
    unimplemented!()
}
impl serde::Serialize for Value {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        unimplemented!()
    }
}
impl<'de> serde::Deserialize<'de> for Value {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        unimplemented!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

/// A conversion between two types. Follow it with [`apply_typmod`] where there is a modifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
}
impl Cast {
    /// `None` if `context` allows no such cast. `unknown` casts to everything, by parsing.
    pub fn find(from: Type, to: Type, context: CastContext) -> Option<Cast> {
        unimplemented!()
    }
    /// NULL stays NULL.
    pub fn apply(&self, cx: &dyn Context, value: Value) -> Result<Value> {
        unimplemented!()
    }
    /// Whether every value stays as it is (`int4` to `int8`, `varchar` to `text`).
    pub fn is_identity(&self) -> bool {
        unimplemented!()
    }
    pub fn volatility(&self) -> Volatility {
        unimplemented!()
    }
}
/// The type of the branches of `construct` (UNION, CASE, VALUES...); `text` if all are unknown.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    unimplemented!()
}

/// One overload. Its types may be pseudo-types such as [`Type::AnyElement`].
#[derive(Clone, Copy, Debug)]
pub struct Signature<'a> {
    pub params: &'a [Type],
    pub result: Type,
    /** The last parameter repeats, one or more times. */
    pub variadic: bool,
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overload {
    /** Which candidate. */
    pub index: usize,
    /** Cast each argument to this, implicitly. */
    pub arg_types: Vec<Type>,
    pub result: Type,
}
/// Picks among the overloads of a function as PostgreSQL does (`42883`, `42725`).
pub fn resolve_overload(
    name: &str,
    args: &[Type],
    candidates: &[Signature<'_>],
) -> Result<Overload> {
    unimplemented!()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}
impl Comparison {
    pub fn holds(self, ordering: Ordering) -> bool {
        unimplemented!()
    }
}

/// A resolved operator or scalar function. Equal when they compute the same thing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    pub name: &'static str,
    /// Cast each argument to this, implicitly.
    pub arg_types: Vec<Type>,
    pub result: Type,
    /// Whether a NULL argument makes the result NULL. [`Function::call`] sees to that.
    pub strict: bool,
    pub volatility: Volatility,
    /// Set if the function is exactly this test of `Value::cmp` on its two cast arguments, so
    /// that an index, a hash or a sort can serve it.
    pub comparison: Option<Comparison>,
}
impl Function {
    /// A prefix operator has one argument. `<>` is not spelled `!=`. LIKE is `~~`, ILIKE `~~*`,
    /// their negations `!~~` and `!~~*`. SQL's special forms are PostgreSQL's functions:
    /// `like_escape`, `similar_to_escape`, `extract(text, x)`, `timezone(zone, x)`, `btrim`,
    /// `substring`, `position(string, part)`, `overlay`; and `current_date`, `localtime`,
    /// `localtimestamp` and `now`.
    pub fn operator(name: &str, args: &[Type]) -> Result<Function> {
        unimplemented!()
    }
    pub fn scalar(name: &str, args: &[Type]) -> Result<Function> {
        unimplemented!()
    }
    pub fn call(&self, cx: &dyn Context, args: &[Value]) -> Result<Value> {
        unimplemented!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FunctionKind {
    Scalar,
    Set,
    Aggregate,
}
/// What kind of function this crate has by that name. COALESCE, NULLIF, GREATEST, LEAST and the
/// pure window functions are the executor's.
pub fn function_kind(name: &str) -> Option<FunctionKind> {
    unimplemented!()
}

/// One value for each row: a record if the function has [`SetFunction::columns`].
pub type Rows = Box<dyn Iterator<Item = Result<Value>>>;
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetFunction {
    pub name: &'static str,
    pub arg_types: Vec<Type>,
    pub result: Type,
    /// The named output columns. With none or one, rows are plain values and not records.
    pub columns: &'static [(&'static str, Type)],
    pub volatility: Volatility,
}
impl SetFunction {
    pub fn resolve(name: &str, args: &[Type]) -> Result<SetFunction> {
        unimplemented!()
    }
    pub fn call(&self, cx: &dyn Context, args: &[Value]) -> Result<Rows> {
        unimplemented!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregate {
    pub name: &'static str,
    pub arg_types: Vec<Type>,
    pub result: Type,
}
impl Aggregate {
    /// `count(*)` is `count` with no arguments.
    pub fn resolve(name: &str, args: &[Type]) -> Result<Aggregate> {
        unimplemented!()
    }
    pub fn start(&self) -> Box<dyn Accumulator> {
        unimplemented!()
    }
}
/// One group's state. It skips NULLs itself where the aggregate does.
pub trait Accumulator {
    fn update(&mut self, cx: &dyn Context, args: &[Value]) -> Result<()>;
    /// The result so far. More rows may follow, as in a window.
    fn finish(&self) -> Result<Value>;
}

/// `base[index]` on an array or jsonb. NULL where there is no such element.
pub fn subscript(base: &Value, index: &Value) -> Value {
    unimplemented!()
}
/// `array[from:to]`; a bound that is left out is `None`.
pub fn slice(array: &Value, from: Option<&Value>, to: Option<&Value>) -> Value {
    unimplemented!()
}
/// `SET array[index] = item`.
pub fn assign_element(array: &Value, index: &Value, item: Value) -> Result<Value> {
    unimplemented!()
}

/// The session's time zone. The default is UTC. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct TimeZone {}
impl TimeZone {
    /// Reads a value of the `TimeZone` setting (`22023`).
    pub fn parse(name: &str) -> Result<TimeZone> {
        unimplemented!()
    }
    pub fn name(&self) -> &str {
        unimplemented!()
    }
}
/// The number in a [`Value::Timestamp`], from microseconds since 1970.
pub const fn timestamp_from_unix_micros(micros: i64) -> i64 {
    micros - 946_684_800_000_000
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
impl Interval {
    pub(crate) fn span(self) -> i128 {
        unimplemented!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Numeric {}
impl Numeric {
    pub(crate) fn heap_size(&self) -> usize {
        0
    }
}
impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        unimplemented!()
    }
}
#[derive(Clone, Debug, Hash)]
pub struct Jsonb {}
impl Jsonb {
    pub(crate) fn memory_size(&self) -> usize {
        0
    }
    pub(crate) fn cmp_documents(&self, other: &Jsonb) -> Ordering {
        unimplemented!()
    }
}
