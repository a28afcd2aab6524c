# An addition that waited for its row credited another account

**Found by:** testing.

**Cases:** `hot-rows/rerun-tail-pays-another-row`, `hot-rows/waiting-addition-pays-another-row`, `review/tail-pays-a-renumbered-row`, `schema/debit-misses-a-moved-row`

**How it showed:** A payment waited for Bob's account, whose holder gave its key to Cy's. Cy's was credited, where PostgreSQL says `UPDATE 0`. A debit whose row left its partition got `UPDATE 0` in place of `40001`.

**Cause:** The [mark](key-taken-again.md) of a wait belonged to one request, and a statement makes several. An addition that fell back to the lock, and a tail that was run again, began with none. An addition whose bounds were in doubt never took one. A look at the latest version also decided that a row was absent after a wait.

**Fix:** The transaction keeps each statement's mark (`transactions/src/marks.rs`), and every try asks for it. When a tail is undone, its marks go to the statements that have the same places in the second run. One mark for the whole pipeline would hide the new row from later statements. A statement with a mark posts nothing, since a holder adds to whichever row has the key.

**Test:** `crates/proxy/tests/proxied/forms/mod.rs`: `every_form_of_a_waiting_payment_ends_the_same`. Before the fix, 38 of the 224 payments of its first seed differed from the plain form, on their own node and forwarded.

**Cost:** An addition whose bounds are in doubt takes a tick, and fetches its leaf for each further look, where it used to post.
