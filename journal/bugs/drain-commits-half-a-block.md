# Half of a block committed behind a drain's refusal

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `drain-commits-half-a-block`, `drain-splits-a-block-behind-pgbouncer`

**How it showed.** A drain refused `BEGIN` and a debit. The credit behind the next `Sync` then committed alone if a `SET` or a `SELECT` with
no `FROM` came before it: pgJDBC made 16 half payments in 10 drains. PgBouncer sent the rest of a refused block to other nodes, where each
statement committed by itself. No release had it.

**Cause.** [The repair of drains](drain-leaves-commits-in-doubt.md) left a refused session open and idle, and still let resets through.

**Fix.** Nothing runs after a refusal, and its `ReadyForQuery` shows a failed block, so that a pooler keeps the client on that connection.

**Test.** `crates/sql/tests/sessions/lives.rs`: `nothing_runs_behind_a_drains_refusal`, and the status in
`a_drain_lets_the_rest_of_a_call_through_and_ends_its_refusal_with_ready_for_query`.

**Cost.** None.
