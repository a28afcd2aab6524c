//! What listeners heard, against what was committed.

use baton_model::HashMap;

use super::{Checker, Verdict, require};
use crate::history::{History, Register};

pub fn listeners_hear_whole_commits_in_one_order(history: &History) -> Verdict {
    whole_commits_in_one_order(history, &history.heard, Checker::Notifications)
}

/// Each list has the writes that one client was told of, with none left out between its first and its last.
pub(super) fn whole_commits_in_one_order(
    history: &History,
    lists: &[Vec<Register>],
    checker: Checker,
) -> Verdict {
    let mut successors = HashMap::default();
    for heard in lists {
        let commits = Vec::from_iter(heard.chunk_by(|a, b| a.writer == b.writer));
        for &Register { key, version, writer } in heard {
            let made = history.get(writer).filter(|attempt| history.committed(attempt));
            let mut writes = made.iter().flat_map(|attempt| &attempt.writes);
            let is_true =
                writes.any(|it| it.key == key && it.version.is_none_or(|it| it == version));
            require!(checker, is_true, "{writer} did not commit version {version} of {key}");
        }
        for pair in commits.windows(2) {
            let (first, next) = (pair[0][0].writer, pair[1][0].writer);
            let is_whole = history.get(first).is_some_and(|it| it.writes.len() == pair[0].len());
            require!(checker, is_whole, "only {:?} of {first} came together", pair[0]);
            let other = *successors.entry(first).or_insert(next);
            require!(checker, other == next, "both {other} and {next} came after {first}");
        }
    }
    Ok(())
}
