# A node that started just after `baton finalize` left indexes unused for good

**Found by.** Tests of the guard of indexes on functions.

**Cases.** `repairs/late-node-leaves-index-in-doubt`

**How it showed.** No query used an index on a function, though the upgrade had checked it.

**Cause.** Until the last index had been checked, a starting node doubted them all again. Nothing checked those a second time.

**Fix.** Once the checks are noted as done, no node doubts an index, and each checks those that are still in doubt.

**Test.** sql `rolls::a_node_that_starts_amid_the_check_of_code_leaves_no_index_in_doubt`.

**Cost.** Each node lists the definitions once more.
