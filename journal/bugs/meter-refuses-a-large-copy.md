# The meter refused to load a large array

**Found by.** A lead from testing, in [the meter](statements-hold-their-worker.md), before it was released

**Cases.** None.

**How it showed.** `COPY` of a `timestamptz[]` of 65 MB got `54000`, though such a value can be stored, and must be fit to be dumped and loaded.

**Cause.** A field was read, and a value written, in one turn of the worker.

**Fix.** Long fields and huge rows are converted on another thread, which may take 30 s. With that much time, a `jsonb` of numbers with long texts doubled its buffer past the cap on memory, as `scale` found, so such a buffer now asks for room first. Enums, records and OID aliases need the session's catalog, so each such value still
has one second. So has a parameter, and a literal in a statement's text.

**Test.** `tests/cli/huge_rows.rs`: `the_largest_array_of_times_is_dumped_and_loaded_in_the_sessions_zone`. `crates/sql/tests/sessions/metering.rs`:
`a_row_may_take_longer_to_send_than_to_compute`.

**Cost.** One more copy of such a field. A cancel is noticed after the conversion.
