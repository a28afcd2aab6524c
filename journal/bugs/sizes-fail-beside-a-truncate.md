# Size functions got `40001` beside a `TRUNCATE`

**Found by:** testing.

**Cases:** `outages/sizes-fail-beside-a-truncate`

**How it showed:** About one call in a hundred of `pg_database_size` and `pg_total_relation_size` failed while another node truncated a table.

**Cause:** They measure trees without a lock, and passed on the error of a tree that was dropped meanwhile.

**Fix:** They read that table's definition again, and measure its new trees. A dropped table gives null, and adds nothing to its database. A lock would make a monitor wait behind migrations.

**Test:** sessions `sizes::a_size_is_given_though_its_trees_are_replaced_meanwhile`.

**Cost:** None.
