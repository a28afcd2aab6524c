# A `COPY` that loses its node shifts later answers

**Found by.** Tests of the proxy, of the ledger and of the clients.

**Cases.** `proxy/copy-shifts-later-answers`, `proxy/copy-sent-ahead-gets-57014`, `ledger/proxied-copy-is-called-cancelled`, `proxy/failed-copy-silences-a-listener`,
`drivers/executemany-silences-a-listener`, `drivers/executemany-leaves-its-session-busy`

**How it showed.** After a kill during a `COPY FROM` in the extended protocol, each query got the answer of the one before. A client that sent its data ahead got `57014`, which nobody retries,
or was reset though it had committed. And with no fault, a listener heard nothing after a `COPY` had failed on a bad line.

**Cause.** Only the loop that loads rows knew that a `COPY` ignores `Sync`. A session that failed outside that loop answered the `Sync` before the data as well as the one behind it.
A timeout did the same on a direct connection. Data that the proxy had not kept became the client's own `CopyFail`. The note of `CopyInResponse` repeated the last promise, so a commit
could follow a note that the proxy never got. And the data behind an error began an exchange that nothing ended, as a lone `Flush` did.

**Fix.** `session/copying.rs` has these rules for live and resumed sessions alike. A `COPY` that fails before its data rolls back at once, but keeps its error until the data begins, as PostgreSQL does.
The mark has a stage for that. Until level 2 such a session ends with its node instead. Lost data has a request of its own. The first note within a request makes a new promise.
Requests that have no answer are dropped between exchanges.

**Test.** `crates/proxy/tests/proxied/copies.rs`.

**Cost.** One more echo for each `COPY FROM` and each long result. A client that sends no data hears of a timeout only when it does.
