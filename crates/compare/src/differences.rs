//! Collects the answers that differ, so that a few of each kind can be shown.

use std::collections::BTreeMap;

use crate::client::Answer;

/// Reports, under the SQLSTATEs that the servers gave.
#[derive(Default)]
pub struct Differences(BTreeMap<String, Vec<String>>);

impl Differences {
    pub fn add(&mut self, subject: &str, expected: &Answer, actual: &Answer) {
        let kind = format!("{} in PostgreSQL, {} in Baton", expected.state(), actual.state());
        self.0.entry(kind).or_default().push(format!(
            "{subject}\n  PostgreSQL: {}\n  Baton:      {}\n",
            expected.contrast(actual),
            actual.contrast(expected)
        ));
    }

    /// Prints the shortest `show` of each kind, and gives the number of all.
    pub fn print(mut self, show: usize) -> usize {
        for (kind, reports) in &mut self.0 {
            println!("== {} with {kind}\n", reports.len());
            reports.sort_by_key(String::len);
            reports.iter().take(show).for_each(|report| println!("{report}"));
        }
        self.0.values().map(Vec::len).sum()
    }
}
