# A slot that was made again began where the old one had ended

**Found by:** tests with real consumers.

**Cases:** `abroad/new-slot-hides-a-gap`

**How it showed:** Debezium's slot was dropped, 100 payments committed, and the slot was made again. It had Debezium's stored position, so
Debezium saw no gap, and went on with 3 of 103 payments.

**Cause:** Commits take no room in the stream while no slot would get them.

**Fix:** Each new slot first appends an empty transaction of no database, of 32 bytes. It does so always, since lost slots and other
databases' slots leave the same hole. 0.9.0's senders pass over it.

**Test:** `a_slot_that_is_made_again_begins_past_all_that_its_consumer_has_had` in `crates/sql/tests/sessions/feed_losses.rs`.

**Cost:** The position moves when a slot is made.
