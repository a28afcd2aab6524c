//! One SQL value, and the order of values.
//!
//! A value carries enough to be compared, hashed and stored without its type. Types that
//! compare alike share a variant, so an `int8` parameter finds an `int4` key unconverted.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use crate::meter::spend_bytes;
use crate::{Interval, Jsonb, Numeric, Type};

/// A string that is inline up to 15 bytes and shared beyond. Derefs to `str`.
pub type Text = ecow::EcoString;

/// `Eq`, `Ord` and `Hash` are those of ORDER BY and GROUP BY: NULL equals NULL and sorts last,
/// NaN equals NaN and sorts after numbers, and `1.0` equals `1.00`. But see [`Type::compare`].
#[derive(Clone, Debug, Default)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// `int2`, `int4`, `int8`, `oid`, the OID aliases and `xid`.
    Int(i64),
    /// `float8`, or a `float4` widened.
    Float(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `json`, `unknown`, and `void` (empty).
    Text(Text),
    /// `char(n)`, with its padding, which comparisons ignore.
    Bpchar(Text),
    /// `bytea`, and in forms that sort as they do, bit strings, `inet` and `cidr`.
    Bytea(Arc<[u8]>),
    Uuid([u8; 16]),
    /// Days since 2000-01-01. The extremes are the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01, in UTC for `timestamptz`. The extremes are the infinities.
    Timestamp(i64),
    Interval(Interval),
    Jsonb(Arc<Jsonb>),
    /// A position in an [`crate::EnumType`].
    Enum(i64),
    Xid8(u64),
    /// An array, `int2vector` or `oidvector`.
    Array(Arc<Array>),
    Record(Arc<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Array {
    pub items: Vec<Value>,
    /// The first item's subscript: usually 1, and 0 in `int2vector` and `oidvector`.
    pub lower: i32,
}

#[derive(Clone, Debug)]
pub struct Record {
    /// Each field's name and type. `ROW(...)` calls them `f1`, `f2` and so on.
    pub shape: Arc<[(Text, Type)]>,
    pub fields: Vec<Value>,
}

impl Record {
    fn cmp_fields(&self, other: &Record) -> Ordering {
        let fields = self.shape.iter().zip(self.fields.iter().zip(&other.fields));
        let unequal = fields.map(|((_, ty), (a, b))| ty.compare(a, b)).find(|it| it.is_ne());
        unequal.unwrap_or(self.fields.len().cmp(&other.fields.len()))
    }
}

macro_rules! accessors {
    ($($name:ident: $pattern:pat => $value:expr, $ty:ty;)+) => {$(
        /// Panics on any other kind of value, NULL included: the binder has checked the types.
        #[inline]
        #[track_caller]
        pub fn $name(&self) -> $ty {
            match self {
                $pattern => $value,
                other => panic!("{} called on {other:?}", stringify!($name)),
            }
        }
    )+};
}

impl Value {
    /// What a function that returns `void` returns.
    pub const VOID: Value = Value::Text(Text::new());

    pub fn text(text: impl Into<Text>) -> Value {
        Value::Text(text.into())
    }

    /// An array whose subscripts start at 1.
    pub fn array(items: Vec<Value>) -> Value {
        Value::Array(Arc::new(Array { items, lower: 1 }))
    }

    /// An `int2vector` or `oidvector`.
    pub fn vector(items: Vec<Value>) -> Value {
        Value::Array(Arc::new(Array { items, lower: 0 }))
    }

    pub fn record(shape: Arc<[(Text, Type)]>, fields: Vec<Value>) -> Value {
        assert_eq!(shape.len(), fields.len(), "a record's fields must match its shape");
        Value::Record(Arc::new(Record { shape, fields }))
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// Whether a condition holds: neither false nor NULL.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Value::Bool(true))
    }

    accessors! {
        as_bool: Value::Bool(value) => *value, bool;
        as_int: Value::Int(value) => *value, i64;
        as_float: Value::Float(value) => *value, f64;
        as_numeric: Value::Numeric(value) => value, &Numeric;
        as_str: Value::Text(value) | Value::Bpchar(value) => value, &str;
        as_bytes: Value::Bytea(value) => value, &[u8];
        as_date: Value::Date(value) => *value, i32;
        as_micros: Value::Time(value) | Value::Timestamp(value) => *value, i64;
        as_interval: Value::Interval(value) => *value, Interval;
        as_jsonb: Value::Jsonb(value) => value, &Jsonb;
        as_xid8: Value::Xid8(value) => *value, u64;
        as_array: Value::Array(value) => value, &Array;
        as_record: Value::Record(value) => value, &Record;
    }

    /// About how many bytes of memory the value keeps alive, itself included.
    #[inline]
    pub fn memory_size(&self) -> usize {
        match self {
            Value::Null | Value::Int(_) | Value::Timestamp(_) => size_of::<Value>(),
            _ => size_of::<Value>() + self.heap_size(),
        }
    }

    fn heap_size(&self) -> usize {
        let all = |values: &[Value]| 48 + values.iter().map(Value::memory_size).sum::<usize>();
        match self {
            Value::Text(text) | Value::Bpchar(text) if text.len() > Text::INLINE_LIMIT => {
                16 + text.len()
            }
            Value::Bytea(bytes) => 16 + bytes.len(),
            Value::Numeric(number) => number.heap_size(),
            Value::Jsonb(json) => json.memory_size(),
            Value::Array(array) => all(&array.items),
            Value::Record(record) => all(&record.fields),
            _ => 0,
        }
    }

    /// About how many bytes it takes, without what its parts point to.
    #[inline]
    pub(crate) fn flat_size(&self) -> usize {
        match self {
            Value::Text(text) | Value::Bpchar(text) => text.len(),
            Value::Bytea(bytes) => bytes.len(),
            Value::Array(array) => size_of_val(&array.items[..]),
            Value::Record(record) => size_of_val(&record.fields[..]),
            _ => 0,
        }
    }

    /// Orders values of different kinds, of which only NULL meets the others in a query.
    fn rank(&self) -> u8 {
        match self {
            Value::Bool(_) => 0,
            Value::Int(_) => 1,
            Value::Float(_) => 2,
            Value::Numeric(_) => 3,
            Value::Text(_) => 4,
            Value::Bpchar(_) => 5,
            Value::Bytea(_) => 6,
            Value::Uuid(_) => 7,
            Value::Date(_) => 8,
            Value::Time(_) => 9,
            Value::Timestamp(_) => 10,
            Value::Interval(_) => 11,
            Value::Jsonb(_) => 12,
            Value::Enum(_) => 13,
            Value::Xid8(_) => 14,
            Value::Array(_) => 15,
            Value::Record(_) => 16,
            Value::Null => 17,
        }
    }

    fn cmp_any(&self, other: &Value) -> Ordering {
        use Value::*;
        spend_bytes(self.flat_size().max(other.flat_size()));
        match (self, other) {
            (Bool(a), Bool(b)) => a.cmp(b),
            (Time(a), Time(b)) | (Timestamp(a), Timestamp(b)) | (Enum(a), Enum(b)) => a.cmp(b),
            (Float(a), Float(b)) => float_order(*a).cmp(&float_order(*b)),
            (Numeric(a), Numeric(b)) => a.cmp(b),
            (Text(a), Text(b)) => a.cmp(b),
            (Bpchar(a), Bpchar(b)) if a == b => Ordering::Equal,
            (Bpchar(a), Bpchar(b)) => unpadded(a).cmp(unpadded(b)),
            (Bytea(a), Bytea(b)) => a.cmp(b),
            (Uuid(a), Uuid(b)) => a.cmp(b),
            (Date(a), Date(b)) => a.cmp(b),
            (Interval(a), Interval(b)) => a.span().cmp(&b.span()),
            (Jsonb(a), Jsonb(b)) => a.cmp_documents(b),
            (Xid8(a), Xid8(b)) => a.cmp(b),
            (Array(a), Array(b)) => a.cmp(b),
            (Record(a), Record(b)) => a.cmp_fields(b),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

/// A `char(n)` without its padding.
pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// A number that sorts as the float does in SQL: the zeros are one, and NaN is the greatest.
pub(crate) fn float_order(value: f64) -> u64 {
    if value.is_nan() {
        return u64::MAX;
    }
    let bits = (value + 0.0).to_bits();
    if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Int(a), Value::Int(b)) | (Value::Timestamp(a), Value::Timestamp(b)) => a.cmp(b),
            (Value::Text(a), Value::Text(b)) if a.len() <= Text::INLINE_LIMIT => {
                spend_bytes(0);
                a.cmp(b)
            }
            (Value::Numeric(a), Value::Numeric(b)) => {
                spend_bytes(0);
                a.cmp(b)
            }
            _ => self.cmp_any(other),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Value) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Value) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        use Value::*;
        spend_bytes(self.flat_size());
        match self {
            Null => state.write_u8(0xff),
            Bool(value) => value.hash(state),
            Int(value) | Time(value) | Timestamp(value) | Enum(value) => value.hash(state),
            Float(value) => float_order(*value).hash(state),
            Numeric(value) => value.hash(state),
            Text(value) => value.hash(state),
            Bpchar(value) => unpadded(value).hash(state),
            Bytea(value) => value.hash(state),
            Uuid(value) => value.hash(state),
            Date(value) => value.hash(state),
            Interval(value) => value.span().hash(state),
            Jsonb(value) => value.hash(state),
            Xid8(value) => value.hash(state),
            Array(value) => value.hash(state),
            Record(value) => value.fields.hash(state),
        }
    }
}

macro_rules! conversions {
    ($($ty:ty => $variant:ident),+) => {$(
        impl From<$ty> for Value {
            #[inline]
            fn from(value: $ty) -> Value {
                Value::$variant(value.into())
            }
        }
    )+};
}

conversions!(
    bool => Bool, i16 => Int, i32 => Int, u32 => Int, i64 => Int, f64 => Float,
    Numeric => Numeric, &str => Text, String => Text, Text => Text, Vec<u8> => Bytea,
    &[u8] => Bytea, Interval => Interval, Jsonb => Jsonb
);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}
