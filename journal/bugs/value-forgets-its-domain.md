# A value lost its domain on its way through a query or a routine

**Found by.** Testing.

**Cases.** `routines/wrong_record_forgets_its_domain.sql`, `routines/wrong_record_field_skips_its_rules.sql`, `routines/refused_missing_row_meets_domain.sql`

**How it showed.** A call chose the base type's overload, and an assignment to a record's field was neither rounded nor checked. A query that found no row got `23502`.

**Cause.** Records' shapes, functions' outputs, PL/pgSQL's operands and merged columns kept a bare type. So did `UNION`, `VALUES`, subqueries and window functions.

**Fix.** They all carry the domain. A value that has its domain is not checked again, nor is a missing row. Since a body may now compute otherwise, `ddl/upgrade/code.rs` guards the indexes on such code during an upgrade from 0.7.

**Test.** sql `scripts::declared_types`, `declared_types::a_plan_follows_the_domains_of_a_records_fields` and `rolls::an_index_on_code_that_has_changed_its_meaning_is_not_read_until_the_level_is_raised`. The comparison's `code` nests such expressions at random.

**Cost.** Queries do without a guarded index until the upgrade is finalized.
