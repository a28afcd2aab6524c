# Messages and first slots waited for their own sessions

**Found by:** tests of the change feed, before its first release.

**Cases:** none.

**How it showed:** `pg_logical_emit_message` hung after its own transaction had changed a publication, and waited for as long as another's change did. A first slot hung after its own transaction had run a `DELETE` of no rows.

**Cause:** A message took the lock that guards publications, though it depends on none. A message outside a transaction and a new slot both work in transactions of their own, whose waits no search for deadlocks traces back to their session.

**Fix:** Messages have their own lock, which only a database's first and last slot take strongly, for 200 ms at a time. A slot whose transaction has used a table waits for 5 s at most, and then gets `55P03`.

**Tests:** `feed_definitions::a_message_and_a_change_of_a_publication_do_not_wait_for_each_other`, and `a_first_slot_gives_up_on_its_own_transaction_and_on_no_other`.

**Cost:** PostgreSQL makes that slot.
