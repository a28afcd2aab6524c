//! Finds the `rare!` marks and `planted!` bugs in the source tree that this was built from.

use std::collections::BTreeSet;
use std::path::Path;

pub fn rare_marks() -> BTreeSet<String> {
    arguments_of("rare")
}

pub fn planted_bugs() -> BTreeSet<String> {
    arguments_of("planted")
}

/// The planted bugs that no test names.
pub fn unclaimed_bugs() -> BTreeSet<String> {
    let (mut bugs, mut tests) = (planted_bugs(), sources("tests"));
    // Unit tests may switch bugs on too. What stands above the first of them is not a test.
    let sources = sources("src");
    let unit_tests = sources.iter().filter_map(|it| Some(it.split_once("#[test]")?.1.to_owned()));
    tests.extend(unit_tests.filter(|it| !it.contains(concat!("planted", "!("))));
    bugs.retain(|bug| !tests.iter().any(|test| test.contains(&format!("\"{bug}\""))));
    bugs
}

fn arguments_of(name: &str) -> BTreeSet<String> {
    let (sources, call) = (sources("src"), format!("{name}!("));
    let calls = sources.iter().flat_map(|source| source.split(&call).skip(1));
    let arguments = calls.filter_map(|rest| rest.trim_start().strip_prefix('"')?.split_once('"'));
    arguments.map(|(name, _)| name.to_owned()).collect()
}

/// The text of every file under this folder of each crate.
fn sources(folder: &str) -> Vec<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this crate has a parent");
    let mut paths: Vec<_> = entries(crates).map(|one| one.join(folder)).collect();
    let mut texts = Vec::new();
    while let Some(path) = paths.pop() {
        paths.extend(entries(&path));
        texts.extend(std::fs::read_to_string(&path));
    }
    texts
}

fn entries(directory: &Path) -> impl Iterator<Item = std::path::PathBuf> + use<> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
