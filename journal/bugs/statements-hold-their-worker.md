# One statement could abort or evict its node

**Found by.** Testing

**Cases.** `guards/padding-aborts-node`, `guards/expansion-aborts-node`, `guards/short-calls-evict-node`, `guards/planning-evicts-node`

**How it showed.** A cast to `char(10000000)[]` or 300 bytes of `row((x).*)` used up the node's memory. `factorial(32177)`, `btrim` with a long set, 5,000 `EXISTS`
and many other texts within the limits held the worker for over 2 s, and the node left the cluster.

**Cause.** Binding, planning and function calls don't yield, and looked at neither the clock nor the heap.

**Fix.** One meter (`crates/values/src/meter.rs`). Loops count steps, and every 65,536 the meter looks at the heap and at the thread's processor time. Past a
limit it unwinds to the enclosing pure region, which returns `53200` or `54000`. The binder, the planner, expressions, aggregates, set-returning functions, sorts
and the conversion of values to and from text are such regions. A thread that is short of a core gives up a large computation earlier, with `53000`: in trials on
a busy machine, one second of processor time took over two by the clock, and the node was still evicted.

What had no need to be slow now works: `factorial`, the trims, `jsonb - text[]`, and `CREATE TYPE` with many labels. Arrays and `jsonb_pretty` check their
size before they have grown. `LOCK` visits each view once. `quote_literal` nested 40 deep, which the fuzzer sends, showed that quoting had to count its steps too. A made-up name takes only the columns that fit in it, which `scale` found with an index of 70,000 keys.

Tens of thousands of aggregates were then [refused](many-aggregates-are-refused.md) for the binder's time.

**Test.** `crates/sql/tests/sessions/metering.rs`, and `baton-compare scale`, which CI runs on three nodes under a cap on memory.
Each test there was seen to fail with its repair switched off. Two repairs at first only made their test slower, so `CREATE TYPE` now runs under the meter, and
an array's early check has a test of its own. Without the meter or the single visits of `LOCK`, the test of the views that double does not end.

**Cost.** An addition for each operation of an expression, and a system call for each worker every 10 ms. A row whose calls took between one and two seconds
on small values used to pass, and now gets `54000`.
