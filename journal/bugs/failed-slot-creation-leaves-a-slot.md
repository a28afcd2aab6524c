# A slot's creation or drop reports an error, and has happened

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/failed-slot-creation-leaves-a-slot`, `clients/rerun-denies-a-slot-that-exists`

**How it showed:** Under load, 49 of 609 calls of `pg_create_logical_replication_slot` that got `57014` had made their slot, and 43 of 288 such drops had dropped theirs. Through the proxy, a call whose node died before its reply arrived got `40001`, though the slot existed. Guarantee 7 says that an error means an abort. A forgotten slot slows the writers and keeps up to 64 GB.

**Cause:** Read, and not proved by a patch. `on_feed` in `crates/sql/src/replication/slots.rs` lets a timeout or a cancel end the whole operation, even while its commit is being stored. And `require_first_run` in `replication/functions.rs` refuses every second run without knowing what the first did. That also covers drops, `baton_resume_slot` and messages outside a transaction.

**Fix:** Open, and not yet tried. Only the waits before the commit should be interruptible. A second run should answer from the slot's row, or else reset the connection.

**Test:** `tests/cases/clients/failed-slot-creation-leaves-a-slot`, which is expected to fail. `rerun-denies-a-slot-that-exists` is run by hand.
