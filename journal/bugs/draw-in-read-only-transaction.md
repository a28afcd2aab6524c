# A read-only transaction draws from a lasting sequence

**Found by:** tests of suspected faults.

**Cases:** `suspects/accepted_draw_in_read_only_transaction.sql`.

**How it shows:** An insert into a temporary table used up an invoice number through its default.

**Cause:** Only a spelled-out `nextval` asked whether the transaction may write.

**Fix:** The function that draws asks.

**Tests:** sessions `settings::a_read_only_transaction_draws_from_no_lasting_sequence_through_a_default`.

**Cost:** None.
