//! SQL types, with PostgreSQL's OIDs, names and categories.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Oid = u32;

/// The catalog numbers its own objects from here. An enum takes two: itself, then its array.
pub const FIRST_USER_OID: Oid = 16384;

/// The catalog's own numbers stay below this. A relation's row type has the relation's OID plus
/// this, so that an OID alone tells what kind of type it is, to a stored row as to a client's `Parse`.
pub const ROW_TYPE_OFFSET: Oid = 1 << 30;

/// The group within which types convert without being asked (`pg_type.typcategory`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Numeric = b'N',
    Pseudo = b'P',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    BitString = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

struct Facts {
    name: &'static str,
    sql_name: &'static str,
    length: i16,
    category: Category,
}

macro_rules! types {
    ($($(#[$doc:meta])* $ty:ident: $oid:literal, $array:literal, $name:literal, $sql:literal, $length:literal, $category:ident;)+) => {
        /// A type without its modifier. `Display` gives the name that error messages use.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(into = "TypeOid", try_from = "TypeOid")]
        pub enum Type {
            $($(#[$doc])* $ty,)+
            /// A user's enum, by its OID, which must be even: its array type has the next OID.
            Enum(Oid),
            /// The row type of a table, a view or a `CREATE TYPE ... AS`, by that relation's OID.
            Composite(Oid),
            /// A one-dimensional array, by its element type's OID. See [`Type::array`].
            Array(Oid),
        }

        impl Type {
            /// Every built-in type that is not an array of another.
            pub const BUILT_IN: &[Type] = &[$(Type::$ty),+];

            pub const fn oid(self) -> Oid {
                match self {
                    $(Type::$ty => $oid,)+
                    Type::Enum(oid) => oid,
                    Type::Composite(relation) => relation + ROW_TYPE_OFFSET,
                    Type::Array(element) => array_oid(element),
                }
            }

            /// OIDs from [`FIRST_USER_OID`] up are taken for enums, row types and their arrays,
            /// unchecked. Only the catalog can tell a domain's OID from an enum's.
            pub fn from_oid(oid: Oid) -> Option<Type> {
                match oid {
                    $($oid => Some(Type::$ty),)+
                    ROW_TYPE_OFFSET.. if oid % 2 == 0 => Some(Type::Composite(oid - ROW_TYPE_OFFSET)),
                    FIRST_USER_OID.. if oid % 2 == 0 => Some(Type::Enum(oid)),
                    FIRST_USER_OID.. => Some(Type::Array(oid - 1)),
                    _ => Type::BUILT_IN.iter().filter_map(|ty| ty.array()).find(|ty| ty.oid() == oid),
                }
            }

            const fn facts(self) -> Facts {
                let (name, sql_name, length, category) = match self {
                    $(Type::$ty => ($name, $sql, $length, Category::$category),)+
                    Type::Enum(_) => ("enum", "enum", 4, Category::Enum),
                    Type::Composite(_) => ("record", "record", -1, Category::Composite),
                    Type::Array(_) => ("array", "array", -1, Category::Array),
                };
                Facts { name, sql_name, length, category }
            }
        }

        /// Zero where there is no such array.
        const fn array_oid(element: Oid) -> Oid {
            match element {
                $($oid => $array,)+
                FIRST_USER_OID.. => element.saturating_add(1),
                _ => 0,
            }
        }
    };
}

types! {
    Bool: 16, 1000, "bool", "boolean", 1, Boolean;
    Bytea: 17, 1001, "bytea", "bytea", -1, User;
    /// The catalogs' one-byte `"char"`. SQL's `char(n)` is [`Type::Bpchar`].
    Char: 18, 1002, "char", "\"char\"", 1, Internal;
    Name: 19, 1003, "name", "name", 64, String;
    Int8: 20, 1016, "int8", "bigint", 8, Numeric;
    Int2: 21, 1005, "int2", "smallint", 2, Numeric;
    Int2Vector: 22, 1006, "int2vector", "int2vector", -1, Array;
    Int4: 23, 1007, "int4", "integer", 4, Numeric;
    RegProc: 24, 1008, "regproc", "regproc", 4, Numeric;
    Text: 25, 1009, "text", "text", -1, String;
    Oid: 26, 1028, "oid", "oid", 4, Numeric;
    Xid: 28, 1011, "xid", "xid", 4, User;
    OidVector: 30, 1013, "oidvector", "oidvector", -1, Array;
    Json: 114, 199, "json", "json", -1, User;
    /// An expression in a catalog, which Baton keeps as SQL text.
    NodeTree: 194, 0, "pg_node_tree", "pg_node_tree", -1, Internal;
    Cidr: 650, 651, "cidr", "cidr", -1, Network;
    Float4: 700, 1021, "float4", "real", 4, Numeric;
    Float8: 701, 1022, "float8", "double precision", 8, Numeric;
    /// A quoted literal, a bare NULL or an untyped parameter, until its place gives it a type.
    Unknown: 705, 0, "unknown", "unknown", -2, Unknown;
    Inet: 869, 1041, "inet", "inet", -1, Network;
    AclItem: 1033, 1034, "aclitem", "aclitem", 12, User;
    /// SQL's blank-padded `char(n)`.
    Bpchar: 1042, 1014, "bpchar", "character", -1, String;
    Varchar: 1043, 1015, "varchar", "character varying", -1, String;
    Date: 1082, 1182, "date", "date", 4, DateTime;
    Time: 1083, 1183, "time", "time without time zone", 8, DateTime;
    Timestamp: 1114, 1115, "timestamp", "timestamp without time zone", 8, DateTime;
    Timestamptz: 1184, 1185, "timestamptz", "timestamp with time zone", 8, DateTime;
    Interval: 1186, 1187, "interval", "interval", 16, Timespan;
    Bit: 1560, 1561, "bit", "bit", -1, BitString;
    Varbit: 1562, 1563, "varbit", "bit varying", -1, BitString;
    Numeric: 1700, 1231, "numeric", "numeric", -1, Numeric;
    /// The name of a cursor.
    RefCursor: 1790, 2201, "refcursor", "refcursor", -1, User;
    RegProcedure: 2202, 2207, "regprocedure", "regprocedure", 4, Numeric;
    RegClass: 2205, 2210, "regclass", "regclass", 4, Numeric;
    RegType: 2206, 2211, "regtype", "regtype", 4, Numeric;
    Record: 2249, 2287, "record", "record", -1, Pseudo;
    /// In a signature: takes any argument as it is, unknown included.
    Any: 2276, 0, "any", "\"any\"", 4, Pseudo;
    AnyArray: 2277, 0, "anyarray", "anyarray", -1, Pseudo;
    Void: 2278, 0, "void", "void", 4, Pseudo;
    /// The result of a function that only a trigger can call.
    Trigger: 2279, 0, "trigger", "trigger", 4, Pseudo;
    AnyElement: 2283, 0, "anyelement", "anyelement", 4, Pseudo;
    AnyNonArray: 2776, 0, "anynonarray", "anynonarray", 4, Pseudo;
    Uuid: 2950, 2951, "uuid", "uuid", 16, User;
    /// Its values are [`Value::Xid8`](crate::Value::Xid8).
    PgLsn: 3220, 3221, "pg_lsn", "pg_lsn", 8, User;
    AnyEnum: 3500, 0, "anyenum", "anyenum", 4, Pseudo;
    Jsonb: 3802, 3807, "jsonb", "jsonb", -1, User;
    /// The result of a function that only an event trigger can call.
    EventTrigger: 3838, 0, "event_trigger", "event_trigger", 4, Pseudo;
    RegNamespace: 4089, 4090, "regnamespace", "regnamespace", 4, Numeric;
    RegRole: 4096, 4097, "regrole", "regrole", 4, Numeric;
    Xid8: 5069, 271, "xid8", "xid8", 8, User;
    AnyCompatible: 5077, 0, "anycompatible", "anycompatible", 4, Pseudo;
    AnyCompatibleArray: 5078, 0, "anycompatiblearray", "anycompatiblearray", -1, Pseudo;
}

impl Type {
    pub const TEXT_ARRAY: Type = Type::Array(Type::Text.oid());

    /// The array of this type, if there is one.
    pub const fn array(self) -> Option<Type> {
        match self {
            Type::Array(_) => None,
            _ if array_oid(self.oid()) == 0 => None,
            _ => Some(Type::Array(self.oid())),
        }
    }

    /// The element type of an array, `int2vector` or `oidvector`.
    pub fn element(self) -> Option<Type> {
        match self {
            Type::Array(element) => Type::from_oid(element),
            Type::Int2Vector => Some(Type::Int2),
            Type::OidVector => Some(Type::Oid),
            _ => None,
        }
    }

    /// `pg_type.typname` of a type in [`Type::BUILT_IN`]. An array's is `_` and its element's.
    pub const fn name(self) -> &'static str {
        self.facts().name
    }

    pub(crate) const fn sql_name(self) -> &'static str {
        self.facts().sql_name
    }

    /// `pg_type.typlen`: the size in bytes, or a negative number if that varies.
    pub const fn length(self) -> i16 {
        self.facts().length
    }

    pub const fn category(self) -> Category {
        self.facts().category
    }

    /// Whether overload resolution favours this type within its category.
    pub const fn is_preferred(self) -> bool {
        use Type::*;
        matches!(self, Bool | Text | Float8 | Oid | Timestamptz | Interval | Inet | Varbit)
    }

    /// Whether it is text, or an array of that.
    pub fn is_collatable(self) -> bool {
        self.element().unwrap_or(self).category() == Category::String
    }

    /// The name of the function that does `in`, `out`, `recv` or `send` for it.
    pub fn codec_name(self, verb: &str) -> String {
        use Category::{BitString, Composite, DateTime, Network, Pseudo};
        use Type::{Array, Enum, Interval, Json, Jsonb, NodeTree, Numeric, PgLsn, Uuid};
        let is_separated =
            matches!(self.category(), DateTime | Pseudo | Composite | Network | BitString)
                || matches!(
                    self,
                    Array(_)
                        | Enum(_)
                        | Interval
                        | Numeric
                        | Uuid
                        | Json
                        | Jsonb
                        | NodeTree
                        | PgLsn
                );
        [self.name(), verb].join(if is_separated { "_" } else { "" })
    }

    /// Whether its values are records, of a named type or not.
    pub const fn is_row(self) -> bool {
        matches!(self, Type::Record | Type::Composite(_))
    }

    /// The relation whose rows this type holds, alone or in an array.
    pub fn relation(self) -> Option<Oid> {
        match self {
            Type::Composite(relation) => Some(relation),
            Type::Array(element) => element.checked_sub(ROW_TYPE_OFFSET),
            _ => None,
        }
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    /// Whether this is an OID that reads and prints as its object's name.
    pub const fn is_oid_alias(self) -> bool {
        use Type::*;
        matches!(self, RegClass | RegType | RegProc | RegProcedure | RegNamespace | RegRole)
    }

    /// Whether its values, or its elements, may stand for relations or routines. A statement must list
    /// those before it can read or print one.
    pub fn names_listed_objects(self) -> bool {
        use Type::*;
        matches!(self.element().unwrap_or(self), RegClass | RegType | RegProc | RegProcedure)
    }

    /// Whether values may be sorted, grouped, made distinct and indexed. `json` may not.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Type::Json | Type::Void)
    }

    /// For asking which of two values is the greater. PostgreSQL's transaction IDs rise with time,
    /// which is the only reason to ask, and Baton's do not.
    pub fn require_meaningful_order(self) -> crate::Result<()> {
        if self.element().unwrap_or(self) != Type::Xid8 {
            return Ok(());
        }
        let hint = "Transaction IDs are not in time order. The values of txid_current() are.";
        Err(crate::SqlError::unsupported("ordering by xid8").with_hint(hint))
    }

    pub(crate) fn require_order(self) -> crate::Result<()> {
        if self.is_ordered() {
            return Ok(());
        }
        Err(crate::sql_error!(
            UNDEFINED_FUNCTION,
            "could not identify an equality operator for type {self}"
        ))
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, self.element()) {
            (Type::Array(_), Some(element)) => write!(f, "{element}[]"),
            _ => f.write_str(self.sql_name()),
        }
    }
}

/// A type is stored as its OID, which never changes.
#[derive(Serialize, Deserialize)]
struct TypeOid(Oid);

impl From<Type> for TypeOid {
    fn from(ty: Type) -> Self {
        Self(ty.oid())
    }
}

impl TryFrom<TypeOid> for Type {
    type Error = &'static str;

    fn try_from(oid: TypeOid) -> Result<Self, Self::Error> {
        Type::from_oid(oid.0).ok_or("not the OID of a type")
    }
}
