//! Results that a release has changed, while indexes may hold the earlier ones.

use baton_model::{Level, Levels};

use crate::Context;

/// Gives the result that holds from `level` on, which is `now`. Until stored values have been checked, it tells
/// the context if that differs from the result `before`, so that no unique index gets both.
pub fn revised<T: PartialEq, E>(
    cx: &dyn Context,
    level: Level,
    now: T,
    before: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    if cx.checked_level() >= level {
        return Ok(now);
    }
    // Only a test plays an earlier release.
    if Levels::ours().newest < level {
        return before();
    }
    // What an earlier release refused is in no index.
    if before().is_ok_and(|before| before != now) {
        cx.note_revised(level);
    }
    Ok(now)
}
