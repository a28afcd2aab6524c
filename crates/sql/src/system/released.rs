//! Has each release record what it has built in. See [`Facility`].

use std::collections::BTreeSet;

use baton_catalog::Facility;
use baton_model::Levels;
use baton_values::{BuiltIn, Type};

use crate::environment::Environment;

/// Those that no release has recorded.
fn new_facilities() -> BTreeSet<String> {
    let (functions, tables) = (BuiltIn::all(), super::definitions());
    let mut all = Vec::from_iter(Type::BUILT_IN.iter().copied().map(Facility::Type));
    all.extend(functions.iter().map(|it| Facility::Call(it.name, &it.params)));
    all.extend(Environment::all_functions().map(|it| Facility::Call(it.name, it.params)));
    for table in &tables {
        all.push(Facility::Table(table));
        all.extend((0..table.columns.len()).map(|at| Facility::Column(table, at)));
    }
    all.iter().filter(|it| it.released_at().is_none()).map(Facility::to_string).collect()
}

#[test]
#[allow(clippy::disallowed_methods, reason = "it writes to the repository")]
fn a_release_has_recorded_all_that_it_has_built_in() {
    let new = new_facilities();
    if std::env::var_os("RECORD_LEVEL").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../catalog/src/released.txt");
        let mut record = std::fs::read_to_string(path).unwrap();
        record.extend(new.iter().map(|it| format!("{} {it}\n", Levels::SUPPORTED.newest)));
        return std::fs::write(path, record).unwrap();
    }
    assert!(!new.contains("lower(text)") && !new.contains("column pg_class.relname"));
    let is_unreleased = env!("CARGO_PKG_VERSION").ends_with("-dev");
    assert!(is_unreleased || new.is_empty(), "record these with RECORD_LEVEL=1: {new:?}");
}
