//! What the consumers of the change feed got, against what was committed.

use super::notifications::whole_commits_in_one_order;
use super::{Checker, Verdict, require};
use crate::history::History;

pub fn consumers_get_whole_commits_in_order(history: &History) -> Verdict {
    whole_commits_in_one_order(history, &history.streamed, Checker::Feed)?;
    for writes in &history.streamed {
        let mut latest = None;
        for attempt in writes.iter().filter_map(|write| history.get(write.writer)) {
            if let (Some((began, other)), Some(acknowledged)) = (latest, attempt.acknowledged()) {
                let id = attempt.id;
                require!(
                    Checker::Feed,
                    acknowledged >= began,
                    "{id} came after {other}, which began once it was over"
                );
            }
            latest = latest.max(Some((attempt.began, attempt.id)));
        }
    }
    Ok(())
}
