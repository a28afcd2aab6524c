# A large parameter got `54000`

**Found by.** Testing, after [the meter](statements-hold-their-worker.md) was added.

**Cases.** None. The tests below have the statements.

**How it showed.** An array of four million timestamps could be stored and copied, but not sent as a parameter.

**Cause.** All of a `Bind` was read in one turn of the worker, which may last a second.

**Fix.** A `Bind` with 4 MiB or more is read a parameter at a time, and one of that length on another thread, as a field of `COPY` is. It is kept out
of errands and prefetching, which would read it in one turn. Arrays of enums or of OID aliases need the catalog, and keep the limit of a second.

**Test.** `metering::a_parameter_may_be_as_large_as_a_stored_value`.

**Cost.** One pass over the lengths of a `Bind`'s parameters.
