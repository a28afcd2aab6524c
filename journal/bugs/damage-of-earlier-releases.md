# Finding and mending what 18f433c damaged

**How it showed.** The changelog's steps were tried on folders that the program of 18f433c had damaged, by
`races/orphan-when-child-key-moves`, `races/cascade-skips-new-index`, `core/tree-grows-past-255-levels` (300 rows, and all 1,022) and
`core/vacuum-frees-a-savepoints-value`.

**Fix.** `VALIDATE CONSTRAINT` named the orphan, and `baton check` the index, which `REINDEX` mended. The tree of 300 rows could be read and
written, and `VACUUM FULL` took the database from 11,431 blocks to 627. The tree whose level had wrapped could only be dropped, and a
look-up by key in it still finds nothing without an error. Of the 35 rows beside freed values, the 20 sound ones were copied by key. `baton
check` passed after each. The step for lost constraints was not tried.
