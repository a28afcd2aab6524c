//! SQL types and values with PostgreSQL 15's meaning: codecs, casts, operators and functions.
//! Nothing here does I/O. Collation is C, and the encoding is UTF-8.

mod context;
mod error;
mod outline;
mod state;
mod types;
mod value;

pub use context::{Context, EnumType, NoSession};
pub use error::{ErrorFields, Result, SqlError};
pub use outline::*;
pub use state::SqlState;
pub use types::{Category, FIRST_USER_OID, Oid, Type};
pub use value::{Array, Record, Text, Value};
