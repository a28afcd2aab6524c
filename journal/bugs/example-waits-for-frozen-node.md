# The Python example could wait for a frozen node for good

**Found by.** Testing.

**Cases.** `clients/example-waits-for-frozen-node`

**How it showed.** If the node froze just after a `40P01`, `pay.py` never paid.

**Cause.** It cancelled its watchdog, and only then did psycopg send `ROLLBACK`.

**Fix.** It closes the connection first.

**Test.** `tests/clients/test_riding_through.py`: `test_the_python_example_leaves_a_node_that_freezes_after_an_error`.

**Cost.** None.
