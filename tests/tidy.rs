//! Keeps the tree tidy, so that reviews can be about design.

#![allow(clippy::disallowed_methods, reason = "it reads the repository")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
/// Past this, a file has a second idea that wants a name.
const MAX_LINES: usize = 600;

/// The paths and texts of the project's files with this extension.
fn files(extension: &str) -> Vec<(PathBuf, String)> {
    let top =
        ["CHANGELOG.md", "README.md", "crates", "docs", "examples", "journal", "src", "tests"];
    let mut unvisited = Vec::from(top.map(|name| Path::new(ROOT).join(name)));
    let mut found = Vec::new();
    while let Some(path) = unvisited.pop() {
        if path.is_dir() && !path.ends_with("target") && !path.ends_with("node_modules") {
            unvisited.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == extension) {
            let text = fs::read_to_string(&path).unwrap();
            found.push((path, text));
        }
    }
    assert!(!found.is_empty());
    found
}

/// Each piece of `text` that follows `open`, up to the next `close`.
fn between<'t>(text: &'t str, open: &'t str, close: &'t [char]) -> impl Iterator<Item = &'t str> {
    text.split(open).skip(1).filter_map(move |rest| Some(rest.split_once(close)?.0))
}

fn has_heading(page: &Path, anchor: &str) -> bool {
    let anchor_of = |heading: &str| {
        let is_dropped = |c: char| !c.is_alphanumeric() && !" -_".contains(c);
        heading.replace(is_dropped, "").trim().replace(' ', "-").to_lowercase()
    };
    let text = fs::read_to_string(page).unwrap();
    text.lines().any(|line| line.starts_with('#') && anchor_of(line) == anchor)
}

#[test]
fn modules_state_their_purpose_and_stay_short() {
    let mut faults = Vec::new();
    for (path, text) in files("rs") {
        if !text.starts_with("//!") {
            faults.push(format!("{} has no opening comment", path.display()));
        }
        if text.lines().count() > MAX_LINES {
            faults.push(format!("{} has over {MAX_LINES} lines", path.display()));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// The file and the anchor of each link from a page into the project.
fn links<'t>(page: &Path, text: &'t str) -> impl Iterator<Item = (PathBuf, &'t str)> {
    between(text, "](", &[')']).filter(|link| !link.contains("://")).map(|link| {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        (if file.is_empty() { page.into() } else { page.with_file_name(file) }, anchor)
    })
}

#[test]
fn links_in_the_docs_lead_somewhere() {
    let mut broken = Vec::new();
    for (page, text) in files("md") {
        for (target, anchor) in links(&page, &text) {
            if !target.exists() || !anchor.is_empty() && !has_heading(&target, anchor) {
                broken.push(format!("{}#{anchor} in {}", target.display(), page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn links_in_the_release_archive_stay_within_it() {
    let root = Path::new(ROOT).canonicalize().unwrap();
    let script = fs::read_to_string(root.join("scripts/release")).unwrap();
    let shipped = between(&script, "shipped=(", &[')']).next().unwrap();
    let is_shipped = |path: &Path| {
        let is_listed =
            |path: PathBuf| shipped.split(' ').any(|it| path.starts_with(root.join(it)));
        path.canonicalize().is_ok_and(is_listed)
    };
    let pages = Vec::from_iter(files("md").into_iter().filter(|(page, _)| is_shipped(page)));
    let targets = pages.iter().flat_map(|(page, text)| links(page, text));
    let missing = Vec::from_iter(targets.filter(|(target, _)| !is_shipped(target)));
    assert!(!pages.is_empty() && missing.is_empty(), "scripts/release leaves out {missing:#?}");
}

#[test]
fn the_tests_that_hold_the_guarantees_exist() {
    let code = files("rs");
    let functions: BTreeSet<_> =
        code.iter().flat_map(|(_, text)| between(text, "fn ", &['(', '<'])).collect();
    let page = fs::read_to_string(Path::new(ROOT).join("tests/guarantees.md")).unwrap();
    let quoted = page.split('`').skip(1).step_by(2).filter_map(|name| name.rsplit("::").next());
    // A test's name is a sentence, and so is longer than any function or setting of SQL's.
    let tests: Vec<_> =
        quoted.filter(|name| name.matches('_').count() > 3 && !name.contains(' ')).collect();
    let missing: Vec<_> = tests.iter().filter(|name| !functions.contains(**name)).collect();
    assert!(!tests.is_empty() && missing.is_empty(), "{missing:#?}");
}

/// A loop over any of them could hold a worker until its node is evicted.
#[test]
fn every_list_of_the_syntax_tree_is_tried_at_scale() {
    let tried = fs::read_to_string(format!("{ROOT}/crates/compare/src/scale_lists.txt")).unwrap();
    let tried = tried.lines().filter_map(|line| line.strip_prefix("#   "));
    let tried = BTreeSet::from_iter(tried.flat_map(str::split_whitespace).map(str::to_owned));
    let parts =
        ["ast", "statement", "plpgsql/tree.rs"].map(|it| format!("{ROOT}/crates/syntax/src/{it}"));
    let word = |text: &str| {
        text.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap().to_owned()
    };
    let (mut lists, mut owner) = (BTreeSet::new(), None);
    for (_, text) in files("rs").iter().filter(|it| parts.iter().any(|part| it.0.starts_with(part)))
    {
        for line in text.lines() {
            if let Some(rest) = line.strip_prefix("pub struct ").or(line.strip_prefix("pub enum "))
            {
                owner = line.ends_with('{').then(|| word(rest));
            } else if line == "}" {
                owner = None;
            } else if let Some(owner) = owner.as_ref().filter(|_| line.contains("Vec<")) {
                lists.insert(format!("{owner}.{}", word(line.trim().trim_start_matches("pub "))));
            }
        }
    }
    let odd = Vec::from_iter(lists.symmetric_difference(&tried));
    assert!(odd.is_empty(), "scale_lists.txt and the syntax tree differ in {odd:?}");
}

/// The name of the bug's file in each mark of an open bug.
fn marked_bugs() -> BTreeSet<String> {
    let code = [files("rs"), files("py")].concat();
    let lines =
        code.iter().flat_map(|(_, text)| text.split("\n@").chain(text.split("#[baton_bugs::")));
    let marks = lines.filter_map(|rest| rest.strip_prefix("open_bug(")?.split('"').nth(1));
    let cases = fs::read_to_string(format!("{ROOT}/tests/cases/open.txt")).unwrap();
    marks
        .chain(cases.lines().filter_map(|line| line.split(' ').nth(1)))
        .map(str::to_owned)
        .collect()
}

#[test]
fn an_expected_failure_names_its_bug_or_shows_that_a_fault_is_noticed() {
    let mut faults = Vec::from_iter(marked_bugs());
    assert!(!faults.is_empty(), "no mark was found");
    faults.retain(|bug| !Path::new(&format!("{ROOT}/journal/bugs/{bug}.md")).exists());
    for (_, text) in files("rs") {
        let mut lines = text.lines().map(str::trim);
        while lines.any(|line| line.starts_with("#[should_panic")) {
            let test = lines.find(|line| line.starts_with("fn "));
            faults.extend(test.filter(|it| !it.contains("_noticed")).map(str::to_owned));
        }
    }
    for (path, text) in files("py") {
        if text.contains("xfail") && !path.ends_with("clients/bugs.py") {
            faults.push(path.display().to_string());
        }
    }
    assert!(faults.is_empty(), "see `open_bug` in docs/internals/testing.md: {faults:#?}");
}

/// The files in `journal/bugs/` that the comment behind a known issue names.
fn bugs_of(issue: &str) -> impl Iterator<Item = &str> {
    let comment = issue.split_once("<!--").and_then(|(_, rest)| rest.strip_suffix("-->"));
    comment.unwrap_or_default().split_whitespace()
}

fn known_issues() -> Vec<String> {
    let page = fs::read_to_string(format!("{ROOT}/docs/known-issues.md")).unwrap();
    page.lines().filter(|line| line.starts_with("- ")).map(str::to_owned).collect()
}

#[test]
fn each_marked_bug_is_a_known_issue_and_each_of_those_has_a_mark() {
    let (issues, bugs) = (known_issues(), marked_bugs());
    let named = BTreeSet::from_iter(issues.iter().flat_map(|it| bugs_of(it)));
    let unlisted = Vec::from_iter(bugs.iter().filter(|bug| !named.contains(bug.as_str())));
    assert!(unlisted.is_empty(), "no known issue names {unlisted:#?}");
    let is_marked = |issue: &str| bugs_of(issue).any(|bug| bugs.contains(bug));
    let admits = |issue: &str| issue.split(" <!--").next().unwrap().ends_with("*(no test)*");
    let untested = issues.iter().filter(|it| !is_marked(it) && !admits(it));
    assert_eq!(Vec::from_iter(untested), [&""; 0], "remove these, or say that they have no test");
}

/// Its links are checked, so each of those bugs also has a file.
#[test]
fn the_journal_lists_the_bugs_of_the_known_issues_as_open() {
    let index = fs::read_to_string(format!("{ROOT}/journal/README.md")).unwrap();
    let section = index.split("\n## ").find(|it| it.starts_with("Open bugs")).unwrap();
    let open = BTreeSet::from_iter(between(section, "](bugs/", &['.']));
    let issues = known_issues();
    let named = BTreeSet::from_iter(issues.iter().flat_map(|it| bugs_of(it)));
    let odd = Vec::from_iter(open.symmetric_difference(&named));
    assert!(odd.is_empty(), "journal/README.md and docs/known-issues.md differ in {odd:?}");
}
