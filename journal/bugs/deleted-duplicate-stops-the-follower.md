# Deleting one of two equal rows can stop the follower

**Found by:** a tester of the operator's tools.

**Cases:** `deleted-duplicate-stops-the-follower`

**How it showed:** A table with no key had two equal rows that broke a later `NOT VALID` check. The source deleted one, and the follower stopped with that check's error.

**Cause:** Nothing in Baton's SQL tells equal rows apart, so the follower deletes them all and inserts the others again.

**Fix:** None yet. It needs `ctid` or `WHERE CURRENT OF`. A counter in the deletion's condition would rest on the order and number of its evaluations. Drop the check on the target until the row is gone.

**Test:** `test_one_of_two_equal_rows_that_break_a_later_check_is_deleted` in `tests/clients/test_follow_obstacles.py` is expected to fail.
