# The follower stopped at a value that takes over a second to read

**Found by:** a tester of `baton follow`.

**Cases:** `moves/large-value-stops-the-stream`

**How it showed:** An array of four million timestamps in the stream stopped the follower with "computing one row takes more than 1s". The first copy takes the same value.

**Cause:** `statement` in `crates/follow/src/table.rs` sends each value as `text` and casts it in the query, even with `Form::Singly`. A cast has one second, where reading a parameter has 30.

**Fix:** With `Form::Singly`, each value is bound as its own type.

**Test:** `test_a_value_that_is_slow_to_read_is_streamed` in `tests/clients/test_follow_obstacles.py`. On a machine that casts it within a second, it would pass without the fix.
