# A number that was never a transaction's ID was called `aborted`

**Found by:** an unmerged branch.

**Cases:** None.

**How it showed:** `pg_xact_status` called 0, 1 and 2 aborted. So did both it and `baton_outcome` for any small number, such as one
from `txid_current()`, and a client would then pay again.

**Cause:** Such a number reads as an ID of life 0, which never existed and so has no commits.

**Fix:** `pg_xact_status` gives PostgreSQL's answers for 0 to 2. Every other ID of life 0 gets `22023`.

**Test:** `crates/sql/tests/scripts/catalog_contents.sql`, and `a_number_that_is_no_transactions_id_has_no_outcome` in
`crates/sql/tests/sessions/observing.rs`.

**Cost:** None known. Speed was not measured.
