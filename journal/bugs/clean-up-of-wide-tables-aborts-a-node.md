# The clean-up of wide temporary tables can abort a node

**Found by:** a new test of memory, which scales what sessions keep.

**How it showed:** Twenty sessions with 25 temporary tables of 1,500 columns each ended together, and their node of 256 MiB aborted. With two each, it aborted in one run of four after the clean-ups had begun to share one list.

**Cause:** A drop lists all tables, and these don't fit, or only just. Why the refusal of such a list comes too late here is not traced. Memory that other workers have freed may not be at hand.

**Fix:** Open. List relations without their whole definitions, as [large functions](large-functions-lock-out-the-catalog.md) need too.

**Test:** `test_the_end_of_wide_temporary_tables_stops_no_node`, which is expected to fail.
