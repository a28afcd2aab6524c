# Journal

Each entry records one design decision or one measurement: the problem, what was tried, and why the design is as it is. Figures are those of the time, and [performance](../docs/performance.md) has the current ones. Entries use [the code's words](../docs/internals/README.md#glossary).

[`bugs/`](bugs) has a file for each bug: how it showed, its cause, its fix and its test.

## Measurements

- [First pages, and joins by range](first-pages.md)
- [Ten month-end reports](month-end-reports.md)
- [The baseline](baseline.md)
- [60,000 a second on sixteen machines](sixteen-machines.md)
- [Throughput, as measured before 0.7.0](measured-throughput.md)
- [Pauses, as measured before 0.7.0](measured-pauses.md)
- [What mirrors, encryption, the proxy and block servers cost](measured-costs.md)
- [What the repairs cost](cost-of-the-repairs.md)
- [What the repairs after 0.7.0 cost](cost-of-the-second-repairs.md)
- [Two deaths, and a long dead log, at 16 nodes](pauses-after-the-repairs.md)
- [What the splits and the first hot-row changes cost](cost-of-the-splits.md)
- [0.7.0 against earlier releases](against-earlier-releases.md)
- [Scaling out over a slow network](scale-out.md)
- [Pacing by congestion](pace-by-congestion.md)
- [Sparing a slow node](laggards.md)
- [What skew cost on sixteen machines](skew.md)
- [Two terabytes](two-terabytes.md)
- [A benchmark of billions of rows](large-benchmark.md)
- [Ten month-end reports](month-end-reports.md)

## Membership, locks and recovery

- [Membership by gossiped consent](membership-by-gossiped-consent.md)
- [Sick nodes](gray-failure.md)
- [An idle cluster rests](idle-cost.md)
- [The lock protocol, and how it is rebuilt](lock-protocol.md)
- [Who reads a dead node's log](pass-one.md)
- [Bounding a log, and its recovery](long-logs.md)
- [Where the pause goes](failover-pause.md)
- [Huge pages, faulted in ahead](huge-pages.md)
- [How threads share a block](pages-and-latches.md)
- [A cache smaller than its working set](tiny-caches.md)

## Storage and backups

- [How storage lays out logs and blocks](storage-layout.md)
- [What held storage back](storage-pace.md)
- [Mirrors without a leader](mirrors.md)
- [Telling a lost write from one that was never made](block-versions.md)
- [Copies, older folders and the sole survivor](copies-and-older-folders.md)
- [A way out of a full disk](full-disk.md)
- [Block servers](block-servers.md)
- [A block server on one core](block-server-pace.md)
- [Three copies for the packets of one](lone-reads.md)
- [The root and the nodes of a spread database](spread-clients.md)
- [A root that is older than its block servers](older-root.md)
- [Backup](backup.md)
- [The archive, and backups in parts](archive.md)
- [A check that all nodes share](shared-check.md)
- [Moving in from PostgreSQL](following.md)
- [Publishing changes](publishing.md)

## Trees and transactions

- [Trees that trust no parent](trees.md)
- [Long keys](long-keys.md)
- [Decisions in the transaction layer](transactions.md)
- [A row's write in three parts](row-write-split.md)
- [Updating a row beside a big value](big-values.md)
- [Sequences in time order](sequences.md)
- [What a dead node leaves behind](vacuum.md)
- [Costs that grew too fast](growing-costs.md)
- [The commit as a state machine](commit-machine.md)
- [A patient quorum](patient-quorum.md)
- [One time for the cluster](cluster-time.md)
- [One batch and one driver](one-batch.md)
- [Routing by what happens](routing-by-what-happens.md)
- [One sequence for every update](one-update.md)

## Hot rows

- [Hot rows: send the work, and gather the rest](hot-rows.md)
- [Homes for hot leaves, on 16 machines](placement.md)
- [Posts](posts.md)
- [An application's defaults](own-posts.md)
- [Posting to cold leaves too](scattering.md)
- [Additions](additions.md)
- [Folding additions in any order](folding.md)
- [Reservable columns, and running a tail again](reservable.md)
- [Lock groups](lock-groups.md)
- [Foreign keys that write nothing](blankets.md)
- [One line for each lock](lines.md)
- [Short holds](short-holds.md)
- [Reading at the last tick](early-reads.md)
- [Pipelines that queue behind each other for good](convoys.md)
- [A worker that never reached the head of its queue](skip-locked.md)
- [Moving sessions to their hot rows](moving-sessions.md)
- [Gathering sessions on one node](gathering.md)
- [A warm successor](warm-successor.md)
- [Making three full nodes faster than one](territories.md)
- [Showing the hottest rows and blocks](hot-spots.md)

## Processor time

- [Throughput with many connections](throughput.md)
- [Where a transaction's time goes](processor-time.md)
- [Building the release by a profile](profile-guided-builds.md)
- [Counting instructions in CI](counting-instructions.md)
- [A cheaper path](cheaper-path.md)

## Sessions, the proxy and security

- [Our own codec for the PostgreSQL protocol](protocol.md)
- [Holding replies back](replies.md)
- [Splitting the session](session-split.md)
- [Resuming a session on another node](resuming.md)
- [The proxy](proxy.md)
- [Trunks: many sessions on one connection](trunks.md)
- [The locks of a proxy whose machine is gone](vanished-proxies.md)
- [Connections that have not proved themselves](strangers.md)
- [Overload ends by itself](the-door.md)
- [Signing TLS handshakes on other threads](tls-handshakes.md)
- [Encrypting the cluster's own traffic](wire-encryption.md)
- [What a panic costs](panics.md)
- [Encrypting receipts](encrypted-receipts.md)

## SQL

- [One parser of our own](parser.md)
- [Values that describe themselves](values.md)
- [The catalog and its cache](catalog.md)
- [How views and expressions are stored](stored-sql.md)
- [The planner and the executor](queries.md)
- [How often a subquery runs, and what a re-check computes](subquery-rules.md)
- [Statistics, and plans for values](statistics.md)
- [Spilling](spilling.md)
- [Statements that want too much](greedy-statements.md)
- [GIN](gin.md)
- [The grammar of routines, triggers and PL/pgSQL](grammar-of-routines.md)
- [Routines and users' types in the catalog](routines-and-types.md)
- [Frames and the PL/pgSQL interpreter](interpreter.md)
- [Users' code inside a statement](calls-and-triggers.md)
- [Notifications](notifications.md)
- [Temporary tables](temporary-tables.md)
- [Several databases](databases.md)
- [Row security](row-security.md)
- [Least privilege with no superuser](least-privilege.md)
- [Log-in rules and the audit log](log-ins-and-audit.md)
- [Partitions](partitions.md)
- [Counting statements](counting-statements.md)
- [Six real applications](real-applications.md)

## Formats and upgrades

- [Numbered fields for catalog and control records](numbered-records.md)
- [Levels, so that an upgrade needs no stop](levels.md)
- [Rehearsing an upgrade, and replacing the secret](rehearsing-upgrades.md)
- [Checking an earlier release's rows beside the clients](upgrading-beside-clients.md)
- [Rolling past a changed result](changed-results.md)

## Tests and audits

- [How the cluster is simulated](simulator.md)
- [Results of the large checks](measured-checks.md)
- [The promises, listed again](promises-compared.md)
- [What became of the narrowed promises](narrowed-promises.md)
- [Changed tests, checked by a model that wrote none of them](changed-tests.md)
- [The audit of 0.7.0](audit-of-0.7.0.md)

## Attacks on new mechanisms

- [An attack on additions](attack-on-additions.md)
- [An attack on archives](attack-on-archives.md)
- [An attack on the block servers](attack-on-block-servers.md)
- [An attack on plans, indexes and databases](attack-on-plans-and-databases.md)
- [An attack on posts and lock groups](attack-on-posts-and-groups.md)
- [An attack on short holds and the session](attack-on-replies.md)
- [An attack on reservable columns, folding in any order, and lines](attack-on-reservable-columns-and-lines.md)
- [An attack on partitions and row security](attack-on-partitions-and-policies.md)
- [An attack on routines, triggers and users' types](attack-on-routines.md)
- [An attack on storage, the formats and the shared check](attack-on-storage-and-formats.md)
- [An attack on the rules for subqueries](attack-on-subqueries.md)
- [An attack on the proxy](attack-on-the-proxy.md)
- [An attack on upgrades, the second secret and the proxy's gaps](attack-on-upgrades.md)
