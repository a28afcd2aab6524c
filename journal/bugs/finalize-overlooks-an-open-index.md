# `baton finalize` never checked an index that was still being built

**Found by:** testing.

**Cases:** `levels/finalize-overlooks-an-open-index`

**How it showed:** An index on a power of a float, which was begun before `baton finalize` and committed after it, missed rows and took duplicates.

**Cause:** The checks list the committed definitions, once.

**Fix:** A transaction or a concurrent build that began before the level rose gets `40001` at its commit, if it has changed a table or a domain that those checks would list. `CREATE DATABASE` gets `55006` if its template has such tables and the checks were not done.

**Test:** sql `raised_level::a_migration_that_is_open_meanwhile_leaves_nothing_unchecked` and `no_copy_of_a_template_escapes_the_checks`.

**Cost:** Such a migration must be run again.
