# The clean-up of wide temporary tables could abort a node

**Found by:** a new test of memory, which scales what sessions keep.

**How it showed:** Twenty sessions with 25 temporary tables of 1,500 columns each ended together, and their node of 256 MiB aborted. With two each, it aborted in one run of four after the clean-ups had begun to share one list.

**Cause:** A drop listed all tables whole. A transaction that had changed a definition shared only what the cached list had, and a full node empties its caches. So each of the four clean-ups could decode its own copy of all tables, for each of its lists.

**Fix:** All lists share each committed version, and have [only outlines](large-functions-lock-out-the-catalog.md) past one allowance for the process.

**Test:** `test_the_end_of_wide_temporary_tables_stops_no_node`, which also waits until the tables are gone.

**Cost:** See there.
