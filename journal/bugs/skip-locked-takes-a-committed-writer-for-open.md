# SKIP LOCKED took a committed writer for open, and panicked

**Found by:** [the attack on posts and lock groups](../attack-on-posts-and-groups.md), before any release.

**How it showed:** Fifteen workers on three nodes locked six rows, half of them with `SKIP LOCKED`, and then updated them. After about 20,000 commits a node panicked with
"a writer that is Open lies below another".

**Cause:** A statement remembers who was open at its first question. One of those then queued its commit, and another on its node wrote over it and committed too. A queued
commit keeps its entry among the lockers, so `strangers_to_survey` noted it as open again, under a version that was known to be committed.

**Fix:** The survey leaves out a writer that has been written over, and the visit asks about it as about any writer.

**Test:** transactions `skipping::a_writer_that_was_open_at_the_survey_has_committed_once_it_is_written_over`, which meets the panic with the bug planted. It puts the unstamped cell back by hand,
since the leaf is otherwise stamped first. sessions `shared_locks::workers_that_skip_locked_rows_lose_no_update` meets it in about one seed of eight.
