# A pipeline passes over a row that has left the partition which it names

**Found by:** the comparison of forms, once a change of code had given its seeds other races.

**Cases:** None.

**How it showed:** A pipeline of three updates named a partition. The second waited for a row, whose holder moved it to another partition and committed after 250 ms. It got `UPDATE 0`, and the debit before it committed. Sent statement by statement, the payment gets `40001`.

**Cause:** Not traced, nor is it known whether 0.7.0 does the same. The answer is that of an update which began after the holder's commit, so the tail may have been run again.

**Fix:** Open. Not attempted.

**Test:** proxy `forms::a_pipeline_is_refused_if_its_row_leaves_the_partition_that_it_names`, which is expected to fail. `every_form_of_a_waiting_payment_ends_the_same` leaves this one difference to it.

**Cost:** None yet.
