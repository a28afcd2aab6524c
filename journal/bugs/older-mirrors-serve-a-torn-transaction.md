# Three older mirrors served a part of a transaction

**Found by:** a tester of the operator's tools.

**Cases:** `older-mirrors-serve-a-torn-transaction`

**How it showed:** Three mirrors were put back by accident, to before one transaction whose blocks the block servers held as their last batch. Nobody exited, 31 of its 120 updates were served, and `baton check` found nothing. 0.9.0 did the same.

**Cause:** A folder learns that a batch is on record only with its next one, so the older root's record still fitted. Mirrors that have all restarted excuse earlier witnesses. That left the batch's frontier, for which the server's check-in waited. But the other servers let a node in, the old life's log was retired, and a retired log holds any position. The same went for two mirrors after `baton abandon --trust-folders`, and for a server that had only been frozen.

**Fix:** To keep each retired log's end is not enough, since a root that has gone on gives out the same views, lives and positions again. The mirrors already note how far they had got at each restart of all, and at each epoch, and a rebuilt one takes those notes over. Before a server trusts a new run, it finds the notes that are later than its last permit, and disputes the root if the permit reaches beyond one (`slices/permits.rs`). A note has no view's number, so it also does so if two mirrors lack what it saw of them before such a restart. Nothing new is stored.

`baton check` can't name a state that is torn already. The logs that its blocks were ahead of are gone, and each block is sound by itself.

**Test:** storage's `slices/permits.rs`, with the planted bug `slices-trust-a-lost-permit`.

**Cost:** A block server surveys the mirrors whenever it meets a new run of one, which adds a connection's round trips to that check-in. A dispute has one more field. If two mirrors are put back at once, a server that was running, or whose last batch had missed its record, exits even if the third had everything.
