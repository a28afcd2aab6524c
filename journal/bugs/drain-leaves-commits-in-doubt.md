# A drain failed calls that had committed, and hid its `57P01`

**Found by.** Testing.

**Cases.** `clients/drain-leaves-commits-in-doubt`, `operator/drain-leaves-psycopg-in-doubt`

**How it showed.** On SIGTERM, asyncpg's pool and psycopg's pipelines raised errors for payments that were made. psycopg also
reported a bare closed connection for statements that had not run.

**Cause.** A drain refused any statement outside a block, also a pool's reset and a read behind a `COMMIT`. It then closed at
once, and some drivers report an error only at `ReadyForQuery`.

**Fix.** A drain refuses only at the start of an exchange, and lets resets through. `ReadyForQuery` follows its first `57P01`. The
severity stays `FATAL`, by which Go's drivers know to discard the connection.

**Test.** sql `lives::a_drain_lets_the_rest_of_a_call_through_and_ends_its_refusal_with_ready_for_query`.

**Cost.** A drain takes its whole grace of 2 s if a client keeps sending only such resets, or `SELECT 1`.
