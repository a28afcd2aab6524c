# A built-in function could not be cancelled

**Found by:** the project's own comparison, with `baton-compare greed`.

**How it showed:** A cancel or a statement's timeout took effect only after the row that was being computed, which may take a second.

**Cause:** The meter, which can stop any long computation, looked only at the heap and the processor time.

**Fix:** Within an expression, an aggregate or a function in `FROM`, it also asks whether the session has been interrupted.
A cancel request that arrives at the busy worker itself is still [read only when that turn ends](cancel-waits-for-a-busy-worker.md).

**Test:** `metering::a_cancel_stops_a_built_in_function`.

**Cost:** A thread-local flag is set and restored around each expression.
