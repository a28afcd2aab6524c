# A set that was stopped while it took a new ID never started again

**Found by:** testing.

**Cases:** `operator/up-wedged-by-another-port`

**How it showed:** `baton up` was run with another port and stopped at once. Back on the usual port, its mirrors held different databases.

**Cause:** Each mirror takes the new ID by itself, and one that was at its old address again never looked.

**Fix:** A mirror that doesn't vote follows a later renaming that names one of its own runs. A copy's renaming names only the copy's runs.
A rerun of the case failed again. By reading, a node had asked before the mirrors heard each other, and its exit stopped `baton up`. A client that
meets a half-renamed set now tries again.

**Test:** `crates/storage/tests/storage/renames.rs`. The planted bug `mirrors-at-home-miss-a-rename` is the old behaviour.
`a_client_that_meets_a_half_renamed_set_is_told_to_try_again` failed without the second part.

**Cost:** None.
