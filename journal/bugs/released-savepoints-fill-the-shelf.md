# Versions that no savepoint needed counted against their limit

**Found by.** Testing

**Cases.** `rows/released-savepoints-fill-the-shelf`

**How it showed.** A load that released each batch's savepoint got `54000` at its 41st batch, though it never needed more than 2 MB of old versions.

**Cause.** A transaction's shelf gave up versions only in a rollback.

**Fix.** Each shelved version notes the step of the one that replaced it. Whenever the shelf has doubled, or grown by 2 MiB, it drops those that no live statement or
savepoint lies between. So the random model test, whose shelves are small, meets that too.

**Test.** `tests/cli/long_jobs.rs`: `only_versions_that_a_savepoint_still_needs_count_against_their_limit`.

**Cost.** The limit can be passed by up to 2 MiB before it is noticed.
