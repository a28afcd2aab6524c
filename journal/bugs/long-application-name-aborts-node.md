# A long `application_name` stopped a node

**Found by.** Testing.

**Cases.** `guards/long-application-name-aborts-node`

**How it showed.** With a name of 64 MiB, the node failed an assertion when another listed its sessions.

**Cause.** The name was kept whole, and sent to whoever read `pg_stat_activity`.

**Fix.** It is cut to 63 bytes, as in PostgreSQL. `pg_stat_activity` also follows it through `RESET ALL` and rollbacks now, and
any setting's value must find room.

**Test.** sql `endings::an_application_name_is_cut_short_and_shown_only_while_it_stands`.

**Cost.** None.
