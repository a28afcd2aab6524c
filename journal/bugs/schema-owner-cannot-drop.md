# A schema's owner could not drop what others own in it

**Found by:** the comparison `migrations`.

**Cases:** None.

**How it showed:** `DROP TABLE`, `VIEW`, `SEQUENCE`, `INDEX` and `TYPE` gave the schema's owner `42501`, where PostgreSQL lets it drop
them. The same run showed that an index could be renamed to its own name.

**Cause:** Only the object's owner was accepted.

**Fix:** `require_right_to_drop` accepts the schema's owner too.

**Test:** `crates/sql/tests/scripts/rights_to_names.sql`, and `baton-compare migrations`.

**Cost:** None known. Speed was not measured.
