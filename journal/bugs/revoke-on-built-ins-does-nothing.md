# A `REVOKE` on all built-in objects succeeded and did nothing

**Found by.** Testing.

**Cases.** `roles/revoke-on-built-ins-does-nothing`

**How it showed.** After `REVOKE ... ON ALL FUNCTIONS IN SCHEMA pg_catalog`, everybody could still call them.

**Cause.** It listed only stored objects.

**Fix.** A `REVOKE` gets `0A000` for a system schema. A `GRANT` is still accepted, since scripts for monitoring roles have one.

**Test.** sql `rights::privileges_on_all_built_ins_are_refused_as_those_on_one_are`.

**Cost.** None.
