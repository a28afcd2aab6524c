# The follower stops at a value that takes over a second to read

**Found by:** a tester of `baton follow`.

**Cases:** `moves/large-value-stops-the-stream`

**How it showed:** An array of four million timestamps in the stream stopped the follower with "computing one row takes more than 1s". The first copy takes the same value.

**Cause:** Read, and not proved by a patch. `statement` in `crates/follow/src/table.rs` sends each value as `text` and casts it in the query, even with `Form::Singly`. A cast has one second, where reading a parameter has 30.

**Fix:** Open, and not yet tried. With `Form::Singly`, each value should be bound as its own type.

**Test:** None in CI. The case rests on the machine's speed.
