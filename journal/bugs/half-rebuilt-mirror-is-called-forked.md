# A half-rebuilt mirror was called forked after all three restarted

**Found by:** the simulator, at seed 3014915 of 388f378 with `--stack blocks`.

**How it showed:** All three mirrors stopped while one was being rebuilt, and that one held an append which the others lacked. It came back `forked`, though no
disk was rolled back. The other two served. The append was never confirmed, so nothing was lost.

**Cause:** That mirror founds the epoch that gives its seat up (`await_voters`). The others then noted their restart without it, and its append was past the note.

**What was ruled out:** Such a mirror can't simply be let in, or refilled. It confirms appends from the moment that it has its seat, so it may have the only
copy of a commit that a rolled-back disk has lost, and blocks that build on it.

**Fix:** It founds the epoch only once it is not ahead of the other two. Until then it sends them the appends that they lack (`filling.rs`), as they would have
copied from a whole mirror. What counts as a fork is unchanged. A commit that a rolled-back disk lost, and this mirror still has, is now kept.

**Test:** In `crates/storage/tests/storage/false_forks.rs`, `a_half_rebuilt_mirror_with_an_unconfirmed_append_is_rebuilt_after_all_have_restarted` and
`a_commit_that_only_a_half_rebuilt_mirror_still_has_is_kept`. The simulator has the workload `filling-mirrors`.

**Cost:** A new request between mirrors, `HandOver`.
