# Journal

Each entry records one design decision or one measurement: the problem, what was tried, and why the design is as it is. Figures are those of the time. Entries use [the code's words](../docs/internals/README.md#glossary).

[`bugs/`](bugs) has a file for each bug: how it showed, its cause, its fix and its test. Its *Cases* name the scripts that first showed it, most of which were not kept here once it had a test. [The open ones](#open-bugs) are listed at the end.

## Measurements

Those of earlier releases are superseded by [performance](../docs/performance.md).

- [Where the time goes after the cures](where-the-time-goes-now.md)
- [Where the time goes in 0.9.0](where-the-time-goes.md)
- [The baseline](baseline.md)
- [60,000 a second on sixteen machines](sixteen-machines.md)
- [Throughput, as measured before 0.7.0](measured-throughput.md)
- [Pauses, as measured before 0.7.0](measured-pauses.md)
- [What mirrors, encryption, the proxy and block servers cost](measured-costs.md)
- [What the repairs cost](cost-of-the-repairs.md)
- [What the repairs after 0.7.0 cost](cost-of-the-second-repairs.md)
- [Two deaths, and a long dead log, at 16 nodes](pauses-after-the-repairs.md)
- [What the splits and the first hot-row changes cost](cost-of-the-splits.md)
- [The figures of 0.7.0 and 0.8.0](figures-of-0.7.0.md)
- [0.9.0 and 0.7.0 against earlier releases](against-earlier-releases.md)
- [Scaling out over a slow network](scale-out.md)
- [What skew cost on sixteen machines](skew.md)
- [Two terabytes](two-terabytes.md)
- [A benchmark of billions of rows](large-benchmark.md)
- [Ten month-end reports](month-end-reports.md)

## Membership, locks and recovery

- [Membership by gossiped consent](membership-by-gossiped-consent.md)
- [Sick nodes](gray-failure.md)
- [Slow nodes](laggards.md)
- [The backlog after a kill with full caches](full-caches.md)
- [Pacing by congestion](pace-by-congestion.md)
- [The blocks' chain](the-blocks-chain.md)
- [An idle cluster rests](idle-cost.md)
- [The lock protocol, and how it is rebuilt](lock-protocol.md)
- [Who reads a dead node's log](pass-one.md)
- [Bounding a log, and its recovery](long-logs.md)
- [Where the pause goes](failover-pause.md)
- [Huge pages, faulted in ahead](huge-pages.md)
- [A compact heap for nodes with little to spare](compact-heap.md)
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

## Replication

- [Publishing changes](publishing.md)
- [A feed that keeps up](a-feed-that-keeps-up.md)
- [Moving in from PostgreSQL](following.md)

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
- [A commit in one tick and one append](second-ticks.md)
- [A patient quorum](patient-quorum.md)
- [One time for the cluster](cluster-time.md)
- [One batch and one driver](one-batch.md)
- [Routing by what happens](routing-by-what-happens.md)
- [One sequence for every update](one-update.md)

## Hot rows

- [Hot rows: send the work, and gather the rest](hot-rows.md). *Its baton and its counting of misses are superseded by homes.*
- [Homes for hot leaves, on 16 machines](placement.md)
- [Posts](posts.md)
- [An application's defaults](own-posts.md)
- [Posting to cold leaves too](scattering.md)
- [Additions](additions.md). *Its reservations, late locks and rule about conditions are superseded by reservable columns.*
- [Folding additions in any order](folding.md)
- [Hot rows under overload](hot-rows-under-overload.md)
- [Reservable columns, and running a tail again](reservable.md)
- [Lock groups](lock-groups.md)
- [Foreign keys that write nothing](blankets.md)
- [One line for each lock](lines.md)
- [Short holds](short-holds.md)
- [Reading at the last tick](early-reads.md)
- [Pipelines that queue behind each other for good](convoys.md). *Its limit was reverted, and is superseded by additions and lines.*
- [A worker that never reached the head of its queue](skip-locked.md)
- [Moving sessions to their hot rows](moving-sessions.md)
- [Gathering sessions on one node](gathering.md)
- [A warm successor](warm-successor.md)
- [The applications' pauses](application-pauses.md)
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
- [The proxy](proxy.md). *Its connection for each session, and its spare ones, are superseded by trunks.*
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
- [First pages, and joins by range](first-pages.md)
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
- [The audit of 0.9.0](audit-of-0.9.0.md)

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

## Open bugs

These are the files of the [known issues](../docs/known-issues.md). Some are mostly fixed, and say what is left. The files `bugs/leads-*.md` list suspicions that nobody has followed up.

- [The ID of an attempt that failed early passes to another transaction](bugs/unused-next-id-passes-on.md)
- [A copy of a server's folder wrote into the original's archive](bugs/copy-writes-into-the-archive.md)
- [lib/pq can pay twice behind any other proxy](bugs/other-proxies-hide-a-reset.md)
- [Bulk loads abort a node that has the memory that the manual asks for](bugs/bulk-loads-abort-a-node.md)
- [A library's panic during DDL stops the node](bugs/library-panic-in-ddl-stops-the-node.md)
- [Backups hold the rows of temporary tables](bugs/temporary-tables-reach-backups.md)
- [Deleting one of two equal rows can stop the follower](bugs/deleted-duplicate-stops-the-follower.md)
- [The follower wrote to whatever had the name](bugs/renamed-table-gets-anothers-rows.md)
- [PostgreSQL's planner ran an owner's functions with the follower's rights](bugs/planner-lends-the-followers-rights.md)
- [A check's function can set a sequence, and leave a lock with the follower](bugs/check-leaves-a-lock.md)
- [The follower stops at a check that the table's owner can't run](bugs/owner-cannot-run-its-check.md)
- [The first queue of thousands of clients passes 5 s](bugs/first-queues-pass-five-seconds.md)
- [A slow node keeps its clients, and a briefly silent one loses them](bugs/slow-nodes-keep-their-clients.md)
- [Splits stalled one node after another, after an eviction on busy disks](bugs/splits-stall-after-an-eviction.md)
- [A node that was starved just after it had joined halved the cluster's rate](bugs/starved-newcomer-halves-the-rate.md)
- [A pace came back on idle links that are short of packets](bugs/pace-lingers-on-idle-links.md)
- [Waits like the audit's pass 5 s when messages are slow](bugs/audit-waits-pass-five-seconds.md)
- [Hot blocks of a dead log that did not fit each cost a reading of it](bugs/unfitting-log-of-updates-stalls.md)
- [A cold start with five dead logs that don't fit took ten seconds](bugs/cold-start-rereads-five-dead-logs.md)
- [Readers walk through a bulk load that they cannot see](bugs/readers-walk-a-bulk-load.md)
- [A dead owner's tenants ran on every node](bugs/dead-owners-tenants-run-everywhere.md)
- [Trials left a backlog that passed for the pause](bugs/trials-leave-a-backlog.md)
- [A node's stuck worker can delay another node's writer twice](bugs/stuck-worker-delays-a-writer-twice.md)
- [A cancel waits for a worker that is within a built-in function](bugs/cancel-waits-for-a-busy-worker.md)
- [A lost block of Baton's own trees keeps every node from starting](bugs/lost-system-block-stops-every-node.md)
- [Block servers that ran idle beside an older root stop the right one](bugs/idle-servers-stop-the-right-root.md)
- [One rotten block keeps a lagging mirror from voting](bugs/one-rotten-block-stops-a-lagging-mirror.md)
- [A full disk's last room goes to the wrong work](bugs/last-room-goes-by-tree.md)
- [A large delete leaves too little room to truncate many partitions](bugs/truncate-of-many-partitions-needs-room.md)
- [A small database on a full disk runs out of ballast, and commits wait](bugs/journal-keeps-the-ballast.md)
- [A full copy-on-write disk holds up a failover](bugs/full-copy-on-write-disk-holds-up-a-failover.md)
- [A drain waits for a new block server that has died](bugs/drain-waits-for-a-dead-newcomer.md)
- [A dropped table can leave a block behind](bugs/dropped-table-leaves-a-lock-block.md)
- [Some proxied sessions end with their node](bugs/some-sessions-end-with-their-node.md)
- [An idle session that is on no node for 65 s loses its temporary objects](bugs/absent-session-loses-its-temporaries.md)
- [A monitor ends an idle session that has long been on no node](bugs/monitor-ends-an-absent-session.md)
- [A stop closes behind a commit's reply that its client has yet to read](bugs/stop-closes-behind-an-unread-reply.md)
- [A rerun takes a pipeline's whole time off each statement's timeout](bugs/rerun-charges-each-statement-for-all.md)
- [A hand-back spends some of `transaction_timeout`](bugs/forwarding-spends-transaction-timeout.md)
- [After a decline, an update missed a row that its transaction had just read](bugs/second-run-misses-a-row-it-saw.md)
- [A pipeline's additions were made again after a later commit, yet it missed a new row](bugs/rerun-tail-follows-a-later-commit.md)
- [A change of type is refused under a value that is read as two types](bugs/retype-refuses-a-value-of-two-types.md)
- [A view's column is computed for rows that the query keeps from it](bugs/guarded-column-of-a-view-fails.md)
- [A client never hears of HAProxy's lost reset](bugs/proxys-lost-reset-strands-its-clients.md)
- [HAProxy cuts off a slow reader](bugs/haproxy-cuts-a-slow-reader.md)
- [HAProxy sent a cancel to a frozen node](bugs/cancel-goes-to-a-frozen-node.md)
- [HAProxy 2.6 won't start as an ordinary user with no `USER`](bugs/proxy-wont-start-unless-user-is-set.md)
- [`baton finalize` overwrote right generated values](bugs/finalize-overwrites-generated-values.md)
- [`baton check` misses shifted functions beside a generated column](bugs/check-misses-shifted-functions.md)
- [A change between `char`, `varchar` and `text` changed how a check treated spaces](bugs/retype-changes-padding.md)
- [A slot's creation or drop reports an error, and has happened](bugs/failed-slot-creation-leaves-a-slot.md)
- [The audit log has no replication commands](bugs/audit-misses-replication-commands.md)
- [A vanished client keeps its locks if bytes to it are unacknowledged](bugs/vanished-client-keeps-its-locks.md)
- [Backups take a database for a copy after all its disks were replaced in turn](bugs/replaced-disks-end-the-increments.md)
- [The parts of a restore refuse their plan while the archive runs](bugs/plan-of-a-running-archive-is-refused.md)
- [At 60,000 a second, the feed stayed behind after faults](bugs/feed-stays-behind-after-faults.md)
- [A node accepts a row that no node of its size can stream](bugs/accepted-row-blocks-the-stream.md)
- [Publishing makes an update of a huge row fail](bugs/published-row-cannot-be-updated.md)
- [A consumer that confirms ahead of its stream gets an error of damage](bugs/early-confirmation-looks-like-damage.md)
- [A temporary slot outlasts an error of its session](bugs/temporary-slot-outlasts-an-error.md)
- [A stream shows as a transaction that never ends](bugs/stream-holds-the-outbox-mark.md)
- [A slot in doubt raises no alert](bugs/slot-in-doubt-raises-no-alert.md)
- [A consumer that is far behind shows as `streaming`](bugs/lagging-consumer-looks-caught-up.md)
- [A slot's exported snapshot is in no view, and under no timeout](bugs/exported-snapshot-shows-nowhere.md)
- [The cluster page blames the surviving node, and has other faults](bugs/page-blames-the-surviving-node.md)
- [A busy listener is reset as if it still held locks](bugs/busy-listener-is-cut-off.md)
- [A proxied listener that pauses in a long result loses its place](bugs/slow-listener-loses-its-place.md)
- [A proxied listener with many channels ends when a reply is lost](bugs/listener-of-many-channels-ends.md)
- [A moment's shortage in the proxy keeps a session from ever moving](bugs/passing-shortage-dooms-a-session.md)
- [An update can't return the parameter that it stores in a `varchar`](bugs/returned-parameter-is-refused.md)
- [A missing form of a function looks like a typing mistake](bugs/refused-forms-look-like-typos.md)
- [A cancelled statement runs again if it was pipelined behind a commit](bugs/cancel-behind-a-commit-runs-again.md)
- [A damaged block set the time back](bugs/damaged-time-sets-the-clock-back.md)
- [One role could make the audit log lose others' entries](bugs/one-denial-floods-the-audit-log.md)
- [Damage to notes that nobody needed lost every slot, or ended all backups](bugs/spent-notes-lose-every-slot.md)
- [Publishing starved, and held others up while it waited](bugs/publishing-waits-while-it-holds-others-up.md)
- [One role's definitions made the catalogs unreadable](bugs/many-routines-close-the-catalogs.md)
