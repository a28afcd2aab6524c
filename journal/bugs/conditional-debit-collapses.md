# A debit with a condition made pipelines on hot rows collapse

**Found by:** an earlier benchmark, and testing.

**Cases:** `histories/k3-conditional-debit-collapses`

**How it showed:** Offered 900 payments a second, eight nodes served 185, and waits reached 19 s.

**Cause:** An update with a condition reads its row before it locks it, and fetched the leaf for that as a newcomer would. So it gave up a leaf that it had gathered, and waited for its return with its first row locked.

**Fix:** That fetch resumes the gathered leaf, as the write does. If it must wait, it does so as one that blocks others. The case then served 836 and 828 a second, with no wait above 0.9 s, in an optimized debug build on a busy machine. Without the condition it served 865.

**Test:** `crates/transactions/tests/transactions/crowds.rs`: `pipelines_that_test_their_rows_first_keep_their_leaves`.

**Cost:** None.
