# A dump gave a domain the default of its base

**Found by:** testing.

**Cases:** `restores/dump-drops-a-null-default`

**How it showed:** New rows got 25 in the copy, and NULL in the original.

**Cause:** A domain with no default showed none, and so took that of its base when it was made again. That also happens after `DROP DEFAULT`, or if the base gets its default later.

**Fix:** Such a domain shows the default `NULL` while its base has one. Nothing stored changes, so this covers existing domains too.

**Test:** `a_domain_shows_that_it_lacks_the_default_of_its_base` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** None.
