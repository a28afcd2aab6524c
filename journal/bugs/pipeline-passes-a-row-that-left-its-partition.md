# A pipeline passes over a row that has left the partition which it names

**Found by:** the comparison of forms, once a change of code had given its seeds other races.

**Cases:** `audited/pipeline-passes-a-departed-row`

**How it showed:** A pipeline of two or three updates named a partition. The second waited for a row, whose holder moved it to another partition and committed after 250 ms. It got `UPDATE 0`, and the debit before it committed. Sent statement by statement, the payment gets `40001`. 0.7.0 does it too.

**Cause:** The update did get `40001`. But the session took every conflict in a tail for the fault of its additions, and ran the tail again. The second run looked for its mark's row, saw that it had moved, and did not ask where to. It then failed only if another row had the key.

**Fix:** No tail is run again once it has lost track of a row, on its own node or in an errand. A second run that has another cause follows its row's moves first, and gets `40001` if they lead out of the table.

**Test:** proxy `forms::every_form_of_a_waiting_payment_ends_the_same`, whose every seed now has the race of two updates. sessions `errands_after_waits::a_second_run_does_not_pass_a_row_that_has_left_its_partition`, with a planted bug.

**Cost:** One more look at a leaf in a second run whose row has moved.
