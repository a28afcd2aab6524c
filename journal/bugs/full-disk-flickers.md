# A passing lack of room is taken for a lasting one, and the reverse

**Found by:** testing.

**Cases:** `power/full-disk-breaks-a-prompt-archive`, `power/full-disk-refuses-transaction-ids`, `power/full-server-refuses-its-freed-room`, `upkeep/held-log-refuses-inserts`, `upkeep/freed-server-stays-unhealthy`

**How it showed:** On a full disk, prompt backups failed and `pg_current_xact_id()` got needless `53100`s. The log held for a stalled archive refused inserts. A block server did not use room that it had freed, and stayed unhealthy after room was made.

**Cause:** `is_disk_full` is true for a moment whenever the journal wants a segment, and false when a reservation fails. Its callers each guessed which it meant. Only the next reservation cleared `is_tight`, and `allocate` needed a whole ballast even for a vacant place.

**Fix:** A hold ends for lack of room only if it alone has kept the same segment for a second, whether the journal or a reservation wants that room. An ID is refused only after 3 s without room, and a transaction waits at its first write even if it has an ID. A server that has refused a reservation looks for room twice a second. Vacant places need no ballast.

**Test:** `crates/backup/tests/backup/full_disks.rs`, `a_payment_gets_its_id_while_the_journal_waits_for_a_checkpoint`, `a_server_finds_by_itself_that_it_has_room_again` and `a_full_server_takes_slices_back_into_the_places_that_they_left`. Each fails with a planted bug that brings the old behaviour back.

**Cost:** On a full disk, a backup that stalls can hold up new writers once, for about 2 s in place of half a second.
