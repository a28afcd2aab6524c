# A brief table lock turns additions into a convoy

**Found by:** a tester of the system's limits.

**Cases:** `peaks/brief-ddl-makes-additions-a-convoy`

**How it showed:** Query strings added to one account 1,000 times a second, at a round trip of 7 ms. After an `ADD COLUMN` of about a second, they made under 100 a second for 10 to 14 s. On a cold cluster at 21 ms, 400 clients made 10 a second for 29 s with no DDL. Prepared pipelines recovered within a second.

**Cause:** Read, and not proved by a patch. `try_to_plan` in `crates/sql/src/session/planning.rs` gives up after 50 ms, and `open_string` then runs the string with no tail, route or prefetch. So each transaction that arrived during the wait locks the hot row, and fetches its next leaf while it holds that lock.

**Fix:** Open, and not yet tried. The string should be planned again once its first statement has the table's lock, before it locks a row.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
