# The upgrade didn't test a domain's check against old rows

**Found by:** testing, as a lead.

**How it showed:** A domain's check stayed valid though its function now refused a stored value, so a dump of that table would not load.

**Cause:** [The upgrade](upgrade-trusts-changed-code.md) listed only the checks of tables.

**Fix:** It lists those of domains too. One that a value fails becomes `NOT VALID`, which a dump adds after the rows. So does one that can't be tested, because the domain is stored within an array or a row.

**Test:** sql `raised_level::a_domains_check_is_tested_against_old_rows`.

**Cost:** `baton finalize` reads the tables of each such domain.
