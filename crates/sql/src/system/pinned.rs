//! The OIDs of built-in functions, operators and casts.
//!
//! Rows and definitions can hold these numbers, so they are a format: `pinned.txt` only grows, and a
//! new built-in takes the next free number of its kind. All lie below the first OID of a user's object,
//! by which `pg_dump` knows to leave them out.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use baton_values::Oid;

/// Each line has an OID and then what it stands for, with types given by their own OIDs.
fn entries(list: &'static str) -> impl Iterator<Item = (&'static str, Oid)> {
    list.lines().map(|line| {
        let (oid, identity) = line.split_once(' ').expect("a line has two parts");
        (identity, oid.parse().expect("a line starts with an OID"))
    })
}

fn oid_of(identity: &str) -> Oid {
    static OIDS: LazyLock<BTreeMap<&str, Oid>> =
        LazyLock::new(|| entries(include_str!("pinned.txt")).collect());
    *OIDS.get(identity).unwrap_or_else(|| panic!("pinned.txt needs a line for {identity}"))
}

pub fn function(name: &str, inputs: impl Iterator<Item = Oid>) -> Oid {
    oid_of(&format!("{name}({})", Vec::from_iter(inputs.map(|ty| ty.to_string())).join(",")))
}

/// A prefix operator's `left` is zero.
pub fn operator(left: Oid, name: &str, right: Oid) -> Oid {
    oid_of(&format!("{left} {name} {right}"))
}

pub fn cast(from: Oid, to: Oid) -> Oid {
    oid_of(&format!("{from}::{to}"))
}
