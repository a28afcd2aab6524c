# Levels, so that an upgrade needs no stop

**The problem.** Baton's point is that a crash costs a blink, yet every release said "stop every node and storage server". Handshakes and heartbeats demanded equal versions, though the step to peer version 7
had only added two fields to one message. Starting a new program also raised the folder's format at once, so there was no way back. A mechanism for this must ship one release before it helps, so this release
has one level, and its tests play programs with other ranges.

**The limit.** A rolling upgrade can't cost less than one restart of each process, and finalizing one change of view. Nothing is added to a transaction's path. A heartbeat has two bytes more.

**Options.** They were weighed on paper.

| Option | Why not |
| --- | --- |
| Protocol Buffers for every message | It rewrites every type on the hot path, and does nothing about a changed meaning |
| A version agreed for each link, with translation | Logs, blocks and receipts outlive links: an old node may recover a new one's log |
| The old program bundled in the new, and all switch together | No trial on one node, and no way back |
| Raising the level by itself once all support it | It takes away the way back at the moment when the operator knows least |
| One level in the view, raised by a command | Chosen. A receiver already adopts the sender's view before it reads a message, so nobody can get a message above the level that it knows |

**Where a program is refused.** The first design checked the view's level only after connecting. But a program that is too old may be unable to decode the view. So a listener leaves the levels that the view has
passed out of its hello, and the handshake fails. That verdict can stop a process, so it is given only after the secret has been proved. The control record's level and the manifest's are read before the
rest, because an unknown variant or field would otherwise be reported as damage.

**A race that the first version lost.** A test puts one process back to the old program within 8 ms of `baton finalize`. In one of its first 16 runs the old node connected before the level rose, and its later
connections were refused. It never saw the new view, so it touched nothing, but it waited for good. The same would have happened to any old node that was cut off during the upgrade. A node now exits
when a majority of the mirrors refuse it as too old. A mirror with data exits if both others do. One refusal is not enough, or a stray server at a mirror's address could stop the set.

Acceptors don't refuse a level that they lack. A proposer repeats its ballot until some decree is decided, so a refusal would hold up every later change of view. An old acceptor exits instead.

**Unknown messages.** Two decoders in the cache, two for forwarded transactions and the choice of a channel panicked. A life that gets a message which it can't read now ends, since its sender may be waiting and only a new view
tells it not to. A forwarded transaction that can't be read is declined. A reply that can't be read closes the client's connection, because an error would pass for an abort.

**Frozen types.** The types that are sent are private, spread over the crates, and many borrow from their buffer, so tracing them at run time would have needed a hook in each crate. `tests/levels.rs` reads
their declarations with `syn` instead. Level 1 is recorded when it is released, and until then the test of the real tree only checks that it finds the types.

**Encodings by hand** have no declaration. A folder made by this release would show only that it is still read, and not that an old node can read what a new one writes. Exact bytes in a test show both, but
only for the formats that somebody thought of, so just cells, additions and shortcuts have them. For all the rest, the release records a digest of some 230 functions and keys. That also fails on a harmless rewrite,
and misses a function that only pushes single bytes.

[A rehearsal](rehearsing-upgrades.md) tests all this, and [rows are checked in the background](upgrading-beside-clients.md).

**Tests that had passed by luck.** The handshake draws more random bytes, which changes every simulated run. Three tests then failed, and each failed as well without the change once only its seed was varied.

| Test | Without the change | What was done |
| --- | --- | --- |
| `a_load_that_one_node_serves_does_not_crawl_on_eight` | 13 of 60 seeds had a wait of over 5 s (25 of 60 with it) | Nothing. It is a real collapse of hot rows. The test passed again after other work on holds |
| `a_backup_that_waits_for_an_epoch_holds_only_what_its_cut_leaves` | 1 of 60 even seeds never came to an epoch (4 of 60 with it), and the test needs three particular ones to | Nothing, since later commits moved the seeds again |
| `whatever_three_mirrors_reported_survives` | Seed 333, and no other of 360 | The test was wrong. A mirror that restarts while another's disk is empty can lead to an epoch, which ends every life by design, and its load stopped at that. It now goes on, and checks the logs that the epoch ended. An epoch in any other round still fails it |
