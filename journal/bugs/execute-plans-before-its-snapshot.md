# A repeatable read can lose a partition that is being detached

A transaction goes on seeing a leaving partition if its snapshot is older than the `DETACH ... CONCURRENTLY`. That needs the snapshot to come before the first plan, as `Runner::start_query` has it.
SQL's `EXECUTE` checks its plan first, in `crates/sql/src/runner/command.rs`. By reading, so do `DECLARE` and `CREATE TABLE AS`.

1. A runs `PREPARE z AS SELECT p.* FROM p, r`, where `p` is partitioned, and executes it once.
2. B runs `BEGIN; LOCK r`.
3. A runs `BEGIN ISOLATION LEVEL REPEATABLE READ; EXECUTE z`, which waits.
4. C begins `ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY`.
5. B commits. A's result has the rows of `p1`, and a second `EXECUTE z` lacks them. PostgreSQL shows them both times.

The fix is to call `start_query` in those statements. It was found after the last change of code, and has no test.

A related failure is unexplained. Seed 2 of the simulator's workload `partitions` at 1a174d1d lost a partition between two ordinary queries. That code was then replaced by 9146df49, after which seeds 0 to 149 showed no such loss.
But the cause was never found, so it may only have become rarer.
