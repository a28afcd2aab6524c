//! The extensions that can be installed, and their functions.
//!
//! All are built in. Installing one makes a routine in the catalog for each of its functions, which
//! is the only way to call them, so names, privileges and dependencies work as for any routine.

mod ciphers;
mod hashes;
mod passwords;
mod pgp;
mod uuids;

use std::sync::LazyLock;

use crate::registry::Registry;
use crate::{BuiltIn, Context, SqlError, sql_error};

pub(crate) use uuids::random_uuid;

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    pub(crate) registry: LazyLock<Registry>,
}

/// In the order of their names.
pub static EXTENSIONS: [Extension; 4] = [
    Extension {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        registry: LazyLock::new(|| {
            Registry::of(&[hashes::register, passwords::register, ciphers::register, pgp::register])
        }),
    },
    // Its view and its function are there without it, but migrations and dumps ask for it.
    Extension {
        name: "pg_stat_statements",
        version: "1.10",
        comment: "what each kind of statement has cost",
        registry: LazyLock::new(|| Registry::of(&[])),
    },
    Extension {
        name: Extension::PLPGSQL,
        version: "1.0",
        comment: "PL/pgSQL procedural language",
        registry: LazyLock::new(|| Registry::of(&[])),
    },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        registry: LazyLock::new(|| Registry::of(&[uuids::register])),
    },
];

impl Extension {
    /// The one that every database has.
    pub const PLPGSQL: &str = "plpgsql";

    pub fn named(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|it| it.name == name)
    }

    /// Each with the names of its parameters, if they have any.
    pub fn functions(&self) -> Vec<(BuiltIn, &'static [&'static str])> {
        let mut all = Vec::from_iter(self.registry.scalars.with_parameter_names());
        all.sort_by_key(|(function, _)| function.name);
        all
    }
}

fn random_bytes(cx: &dyn Context, count: usize) -> Vec<u8> {
    std::iter::repeat_with(|| cx.random_u64().to_le_bytes()).flatten().take(count).collect()
}

fn failure(message: &str) -> SqlError {
    sql_error!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "{message}")
}
