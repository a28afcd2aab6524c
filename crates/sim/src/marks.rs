//! Finds the `rare!` marks and `planted!` bugs in the source tree that this was built from.

use std::collections::BTreeSet;
use std::path::Path;

pub fn rare_marks() -> BTreeSet<String> {
    arguments_of("rare!(")
}

pub fn planted_bugs() -> BTreeSet<String> {
    arguments_of("planted!(")
}

fn arguments_of(call: &str) -> BTreeSet<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this crate has a parent");
    let mut found = BTreeSet::new();
    let mut paths: Vec<_> = entries(crates).map(|one| one.join("src")).collect();
    paths.retain(|path| !path.starts_with(env!("CARGO_MANIFEST_DIR")));
    while let Some(path) = paths.pop() {
        paths.extend(entries(&path));
        let source = std::fs::read_to_string(&path).unwrap_or_default();
        let quoted =
            source.split(call).skip(1).filter_map(|rest| rest.trim_start().strip_prefix('"'));
        found.extend(quoted.filter_map(|rest| Some(rest.split_once('"')?.0.to_owned())));
    }
    found
}

fn entries(directory: &Path) -> impl Iterator<Item = std::path::PathBuf> + use<> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
