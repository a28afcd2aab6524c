# Journal

Each file is one design decision: the problem, what was tried, and why the design is as it is. Figures are those of the time.
[`bugs/`](bugs) has a file for each bug: who found it, how it showed, its cause, its fix and its test.

- [An attack on additions](attack-on-additions.md)
- [An attack on reservable columns, folding in any order, and lines](attack-on-reservable-columns-and-lines.md)
- [An attack on the block servers](attack-on-block-servers.md)
- [An attack on posts and lock groups](attack-on-posts-and-groups.md)
- [An attack on short holds and the session](attack-on-replies.md)
- [An attack on storage, the formats and the shared check](attack-on-storage-and-formats.md)
- [Statistics, and plans for values](statistics.md)
- [Ten month-end reports](month-end-reports.md)
- [Spilling](spilling.md)
- [Backup](backup.md)
- [The archive, and backups in parts](archive.md)
- [The baseline](baseline.md)
- [Updating a row beside a big value](big-values.md)
- [Block servers](block-servers.md)
- [A block server on one core](block-server-pace.md)
- [A root that is older than its block servers](older-root.md)
- [Two terabytes](two-terabytes.md)
- [The root and the nodes of a spread database](spread-clients.md)
- [Telling a lost write from one that was never made](block-versions.md)
- [The catalog and its cache](catalog.md)
- [Tests that were changed, and their check](changed-tests.md)
- [The promises, listed again](promises-compared.md)
- [What the splits and the first hot-row changes cost](cost-of-the-splits.md)
- [What the repairs cost](cost-of-the-repairs.md)
- [Copies, older folders and the sole survivor](copies-and-older-folders.md)
- [Where the pause goes](failover-pause.md)
- [A way out of a full disk](full-disk.md)
- [The grammar of routines, triggers and PL/pgSQL](grammar-of-routines.md)
- [Frames and the PL/pgSQL interpreter](interpreter.md)
- [Sick nodes](gray-failure.md)
- [Statements that want too much](greedy-statements.md)
- [Hot rows: send the work, and gather the rest](hot-rows.md)
- [Showing the hottest rows and blocks](hot-spots.md)
- [Huge pages, faulted in ahead](huge-pages.md)
- [Levels, so that an upgrade needs no stop](levels.md)
- [An idle cluster rests](idle-cost.md)
- [The lock protocol, and how it is rebuilt](lock-protocol.md)
- [Long keys](long-keys.md)
- [Bounding a log, and its recovery](long-logs.md)
- [Membership by gossiped consent](membership-by-gossiped-consent.md)
- [Mirrors without a leader](mirrors.md)
- [Routines and users' types in the catalog](routines-and-types.md)
- [Numbered fields for catalog and control records](numbered-records.md)
- [How threads share a block](pages-and-latches.md)
- [What a panic costs](panics.md)
- [One parser of our own](parser.md)
- [Who reads a dead node's log](pass-one.md)
- [Homes for hot leaves, on 16 machines](placement.md)
- [Posts](posts.md)
- [Additions](additions.md)
- [Folding additions in any order](folding.md)
- [What skew cost on sixteen machines](skew.md)
- [Posting to cold leaves too](scattering.md)
- [Costs that grew too fast](growing-costs.md)
- [Reservable columns, and running a tail again](reservable.md)
- [Where a transaction's time goes](processor-time.md)
- [Our own codec for the PostgreSQL protocol](protocol.md)
- [The planner and the executor](queries.md)
- [Holding replies back](replies.md)
- [Splitting the session](session-split.md)
- [Signing TLS handshakes on other threads](tls-handshakes.md)
- [Scaling out over a slow network](scale-out.md)
- [Sequences in time order](sequences.md)
- [Short holds](short-holds.md)
- [How the cluster is simulated](simulator.md)
- [How storage lays out logs and blocks](storage-layout.md)
- [What held storage back](storage-pace.md)
- [How views and expressions are stored](stored-sql.md)
- [Connections that have not proved themselves](strangers.md)
- [How often a subquery runs, and what a re-check computes](subquery-rules.md)
- [A row's write in three parts](row-write-split.md)
- [Lock groups](lock-groups.md)
- [A worker that never reached the head of its queue](skip-locked.md)
- [Pipelines that queue behind each other for good](convoys.md)
- [An attack on those rules](attack-on-subqueries.md)
- [Throughput with many connections](throughput.md)
- [A cache smaller than its working set](tiny-caches.md)
- [Decisions in the transaction layer](transactions.md)
- [A benchmark of billions of rows](large-benchmark.md)
- [A check that all nodes share](shared-check.md)
- [Trees that trust no parent](trees.md)
- [What a dead node leaves behind](vacuum.md)
- [Values that describe themselves](values.md)
- [Encrypting the cluster's own traffic](wire-encryption.md)
- [Resuming a session on another node](resuming.md)
- [One line for each lock](lines.md)
- [Moving sessions to their hot rows](moving-sessions.md)
- [The proxy](proxy.md)
- [An attack on routines, triggers and users' types](attack-on-routines.md)
- [An attack on plans, indexes and databases](attack-on-plans-and-databases.md)
- [An attack on the proxy](attack-on-the-proxy.md)
- [Users' code inside a statement](calls-and-triggers.md)
- [Notifications](notifications.md)
- [Temporary tables](temporary-tables.md)
- [Several databases](databases.md)
- [Rehearsing an upgrade, and replacing the secret](rehearsing-upgrades.md)
- [Checking an earlier release's rows beside the clients](upgrading-beside-clients.md)
- [An attack on upgrades, the second secret and the proxy's gaps](attack-on-upgrades.md)
- [GIN](gin.md)
- [Six real applications](real-applications.md)
- [Counting statements](counting-statements.md)
- [Row security](row-security.md)
